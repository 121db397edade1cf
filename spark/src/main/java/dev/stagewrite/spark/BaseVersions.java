package dev.stagewrite.spark;

import dev.stagewrite.core.job.CommitResult;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableHead;
import dev.stagewrite.core.table.TableLayout;
import java.lang.management.ManagementFactory;
import java.lang.management.RuntimeMXBean;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.HistoryEntry;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.spark.SparkContext;
import org.jspecify.annotations.Nullable;

/**
 * The versions that the overwrites of one Spark application may replace. A base starts as the
 * version at the application's start, so no read of the current table by the application is older.
 * Each thread and stream advances its base only by its own commits. Thread-safe.
 */
final class BaseVersions {
  /** A version that the table no longer records. Every overwrite on it conflicts. */
  static final long UNKNOWN_VERSION = -1;

  /** Bounds the effect of a step of the driver's clock to the resolution of S3's clock. */
  private static final long MAXIMUM_INITIALIZATION_MILLIS = 1000;

  private static final long CLOCK_TICK_MILLIS = 1000;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  private static final String STREAM_ID_PROPERTY = "sql.streaming.queryId";
  private static final Map<SparkContext, BaseVersions> VERSIONS_BY_CONTEXT = new WeakHashMap<>();

  private final Map<TableKey, Long> startVersions = new ConcurrentHashMap<>();
  private final Map<Thread, Map<TableKey, Long>> basesByThread = new WeakHashMap<>();
  private final Map<String, Map<TableKey, Long>> basesByStreamId = new HashMap<>();
  private final long startUptimeMillis;

  /** A copy of a table has its UUID, and the successor of a dropped table has its location. */
  private record TableKey(String location, String uuid) {
    static TableKey of(TableHead head) {
      return new TableKey(head.metadata().location(), head.metadata().uuid());
    }
  }

  private BaseVersions(SparkContext context) {
    RuntimeMXBean runtime = ManagementFactory.getRuntimeMXBean();
    // The uptime includes the JVM's initialization, which precedes its reported start time.
    long initializationMillis =
        runtime.getStartTime() + runtime.getUptime() - System.currentTimeMillis();
    startUptimeMillis =
        context.startTime()
            - runtime.getStartTime()
            + Math.max(0, Math.min(initializationMillis, MAXIMUM_INITIALIZATION_MILLIS));
  }

  /** Returns the bases of the running application. */
  static synchronized BaseVersions ofApplication() {
    return VERSIONS_BY_CONTEXT.computeIfAbsent(SparkContext.getOrCreate(), BaseVersions::new);
  }

  /**
   * Returns the base of the calling thread or stream; 0 if the table did not exist at the start.
   */
  long getBaseVersion(Table table, TableHead head) {
    TableKey key = TableKey.of(head);
    long startVersion = startVersions.computeIfAbsent(key, unused -> findStartVersion(table, head));
    return getCallerBases().getOrDefault(key, startVersion);
  }

  /**
   * Advances the caller's base to the version of {@code result}, which has the caller's rows, if
   * its parent is the base or a compaction of it. {@code head} must be read after the commit.
   */
  void recordCommit(Table table, TableHead head, CommitResult result) {
    long version = result.version();
    if (head.hasPublished(result.jobId())
        && !head.isRolledBack(version)
        && followsVersion(head, version, getBaseVersion(table, head))) {
      getCallerBases().put(TableKey.of(head), version);
    }
  }

  /** Returns whether {@code snapshot} is {@code version}, or follows it only by compactions. */
  static boolean hasRowsOfVersion(TableHead head, @Nullable Snapshot snapshot, long version) {
    Snapshot ancestor = snapshot;
    while (ancestor != null
        && ancestor.sequenceNumber() > version
        && ancestor.parentId() != null
        && DataOperations.REPLACE.equals(ancestor.operation())) {
      ancestor = head.metadata().snapshot(ancestor.parentId());
    }
    return ancestor != null && ancestor.sequenceNumber() == version;
  }

  /** A full overwrite has no parent link, so the predecessor comes from the snapshot log. */
  private static boolean followsVersion(TableHead head, long version, long baseVersion) {
    List<HistoryEntry> log = head.metadata().snapshotLog();
    int index =
        log.stream().map(entry -> getVersion(head, entry.snapshotId())).toList().indexOf(version);
    return index > 0
        ? hasRowsOfVersion(
            head, head.metadata().snapshot(log.get(index - 1).snapshotId()), baseVersion)
        : version == 1 && baseVersion == 0;
  }

  /** Returns the version of a retained snapshot, or {@link #UNKNOWN_VERSION}. */
  static long getVersion(TableHead head, long snapshotId) {
    Snapshot snapshot = head.metadata().snapshot(snapshotId);
    return snapshot == null ? UNKNOWN_VERSION : snapshot.sequenceNumber();
  }

  private synchronized Map<TableKey, Long> getCallerBases() {
    String streamId = SparkContext.getOrCreate().getLocalProperty(STREAM_ID_PROPERTY);
    return streamId == null
        ? basesByThread.computeIfAbsent(Thread.currentThread(), unused -> new ConcurrentHashMap<>())
        : basesByStreamId.computeIfAbsent(streamId, unused -> new ConcurrentHashMap<>());
  }

  /**
   * Finds the last pointer update whose record predates the application. Only a pointer record is
   * written after the publication. The pointer's own modification time and the timestamps of the
   * metadata precede it, by as long as the writer is paused.
   */
  private long findStartVersion(Table table, TableHead head) {
    TableLayout layout = table.getLayout();
    // Without the record of a writer that crashed, every later application would be refused too.
    table.ensurePointerRecord(head);
    if (predatesApplication(table, layout.getPointerRecord(head.getNumber()))) {
      return head.getCurrentVersion();
    }
    List<TableMetadata.MetadataLogEntry> updates = head.metadata().previousFiles();
    long pointerNumber = head.getNumber();
    for (int index = updates.size() - 1; index >= 0; index--) {
      TableMetadata.MetadataLogEntry update = updates.get(index);
      Location file = layout.getMetadataPrefix().resolve(Location.parse(update.file()).getName());
      pointerNumber =
          TableHead.parseNumber(layout.findPointerValue(file).orElseThrow()).orElseThrow();
      if (predatesApplication(table, layout.getPointerRecord(pointerNumber))) {
        return head.metadata().snapshotLog().stream()
            .filter(entry -> entry.timestampMillis() <= update.timestampMillis())
            .map(entry -> getVersion(head, entry.snapshotId()))
            .reduce(UNKNOWN_VERSION, (earlier, later) -> later);
      }
    }
    return pointerNumber == 1 ? 0 : UNKNOWN_VERSION;
  }

  /**
   * Compares two durations, so that the store's clock need not agree with the driver's. An age is
   * most exact just after that clock's tick, so a close comparison is repeated for one tick.
   */
  private boolean predatesApplication(Table table, Location location) {
    RuntimeMXBean runtime = ManagementFactory.getRuntimeMXBean();
    long deadlineMillis = runtime.getUptime() + CLOCK_TICK_MILLIS;
    while (true) {
      boolean isLastTry = runtime.getUptime() > deadlineMillis;
      Duration objectAge = table.getStore().findObjectAge(location).orElse(null);
      if (objectAge == null) {
        return false;
      }
      // The uptime omits a suspension of the machine, and the wall clock can step back.
      long marginMillis =
          objectAge.toMillis()
              - Math.max(
                  runtime.getUptime() - startUptimeMillis,
                  System.currentTimeMillis() - SparkContext.getOrCreate().startTime());
      if (marginMillis > 0 || marginMillis < -CLOCK_TICK_MILLIS || isLastTry) {
        return marginMillis > 0;
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
  }
}
