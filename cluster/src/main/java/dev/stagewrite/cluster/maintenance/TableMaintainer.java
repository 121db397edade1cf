package dev.stagewrite.cluster.maintenance;

import static org.apache.iceberg.TableProperties.MAX_SNAPSHOT_AGE_MS;
import static org.apache.iceberg.TableProperties.MAX_SNAPSHOT_AGE_MS_DEFAULT;
import static org.apache.iceberg.TableProperties.MIN_SNAPSHOTS_TO_KEEP;
import static org.apache.iceberg.TableProperties.MIN_SNAPSHOTS_TO_KEEP_DEFAULT;

import dev.stagewrite.cluster.api.InjectedFaults;
import dev.stagewrite.cluster.api.JobKey;
import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.cluster.coordinator.AutomaticCompactions;
import dev.stagewrite.cluster.coordinator.Coordinator;
import dev.stagewrite.cluster.coordinator.UserSession;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.TableProperties;
import dev.stagewrite.core.maintenance.GarbageCollector;
import dev.stagewrite.core.maintenance.GarbageReport;
import dev.stagewrite.core.maintenance.VersionManager;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.UserRights;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableHead;
import dev.stagewrite.plan.StageSummary;
import dev.stagewrite.planner.request.QueryRequest;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.StreamSupport;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.util.PropertyUtil;
import org.apache.iceberg.util.SnapshotUtil;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One visit to a table: expiry, cleanup and compaction (docs/automatic-maintenance.md). */
public final class TableMaintainer {
  private static final Logger LOGGER = LoggerFactory.getLogger(TableMaintainer.class);

  /**
   * The bytes that a compaction may rewrite for each byte added since the last one. Without a
   * limit, every small append would rewrite, and every version retain, a file of the target size.
   */
  private static final int WRITE_AMPLIFICATION_LIMIT = 4;

  /**
   * A change this old is compacted at any cost, so that deleted rows leave the files. Doing so
   * every night would undo the gain of deletion vectors.
   */
  private static final Duration MAXIMUM_COMPACTION_DELAY = Duration.ofDays(7);

  private final Coordinator coordinator;
  private final UserSession session;
  private final Table table;
  private final OpenJobs openJobs;

  /**
   * @param hasUsers whether the cluster has named users. A compaction then reads only the table's
   *     own location, because a user's manifest could make it copy the files of others.
   */
  public TableMaintainer(Coordinator coordinator, Table table, boolean hasUsers) {
    Location location = table.getLocation().resolveLinks();
    this.session =
        coordinator.openSession(
            hasUsers
                ? new UserRights(
                    AutomaticCompactions.USER_NAME,
                    List.of(),
                    List.of(location),
                    location,
                    List.of())
                : null);
    this.coordinator = coordinator;
    this.table = table;
    this.openJobs = new OpenJobs(coordinator, table);
  }

  /**
   * Expires versions and deletes unreferenced files. Returns false if it has yielded to another
   * job, so that the table needs another visit.
   */
  public boolean cleanTable() {
    return findMaintainedMetadata().map(this::cleanTable).orElse(true);
  }

  /** Returns as {@link #cleanTable()}. It waits for idle slots, which can take any time. */
  public boolean compactTable() {
    return findMaintainedMetadata().map(this::compactTable).orElse(true);
  }

  private Optional<TableMetadata> findMaintainedMetadata() {
    return table.findHead().filter(TableMaintainer::isMaintained).map(TableHead::metadata);
  }

  private static boolean isMaintained(TableHead head) {
    // After any change of its own, a backup would refuse the next copy.
    return !head.isUnchangedCopy()
        && head.metadata().currentSnapshot() != null
        && head.metadata().propertyAsBoolean(TableProperties.MAINTENANCE, false);
  }

  private boolean cleanTable(TableMetadata metadata) {
    boolean isExpired = table.isInCatalog() || expireVersions(metadata);
    GarbageReport report = new GarbageCollector(table).collectTable(false);
    LOGGER.info(
        "table={} was cleaned: deletedObjectCount={} failureCount={}",
        table.getLocation(),
        report.deletedObjectCount(),
        report.failureCount());
    return isExpired;
  }

  private boolean expireVersions(TableMetadata metadata) {
    return openJobs
        .findPinnedSnapshots()
        // A standby knows no job.
        .filter(isPinned -> coordinator.isActive())
        .map(
            isPinned ->
                new VersionManager(table)
                    .expireVersions(head -> getRetention(head, metadata.uuid(), isPinned), false))
        .isPresent();
  }

  /**
   * Reads the properties of the head that the expiry replaces, since they can change in a visit.
   */
  private static VersionManager.Retention getRetention(
      TableHead head, String tableUuid, Predicate<Snapshot> isPinned) {
    TableMetadata metadata = head.metadata();
    return isMaintained(head) && metadata.uuid().equals(tableUuid)
        ? new VersionManager.Retention(
            Duration.ofMillis(
                metadata.propertyAsLong(MAX_SNAPSHOT_AGE_MS, MAX_SNAPSHOT_AGE_MS_DEFAULT)),
            metadata.propertyAsInt(MIN_SNAPSHOTS_TO_KEEP, MIN_SNAPSHOTS_TO_KEEP_DEFAULT),
            isPinned)
        : VersionManager.Retention.KEEP_ALL;
  }

  private boolean compactTable(TableMetadata metadata) {
    // Those of a coordinator that stopped.
    openJobs.listStoredIds().stream()
        .filter(AutomaticCompactions::isAutomatic)
        .forEach(this::abortJob);
    List<Snapshot> changes = listChangesSinceCompaction(metadata);
    if (changes.isEmpty()) {
      return true;
    }
    if (!hasWorker() || openJobs.hasWriter()) {
      return false;
    }
    QueryRequest request =
        QueryRequest.ofCompaction(
            AutomaticCompactions.JOB_ID_PREFIX + table.getEnvironment().generateUuid(),
            table.getLocation());
    if (!isWorthwhile(session.explainQuery(request).stages(), changes, metadata)) {
      return true;
    }
    try {
      runJob(request, /* shouldCommit= */ false);
      if (openJobs.hasWriter()) {
        return false;
      }
      if (findMaintainedMetadata().isPresent()) {
        runJob(request, /* shouldCommit= */ true);
      }
      return true;
    } finally {
      // It does nothing to a committed job.
      abortJob(request.jobId());
    }
  }

  private boolean hasWorker() {
    return !coordinator.getStatus().workers().isEmpty();
  }

  /** Returns the newest first. */
  private static List<Snapshot> listChangesSinceCompaction(TableMetadata metadata) {
    return StreamSupport.stream(
            SnapshotUtil.ancestorsOf(metadata.currentSnapshot().snapshotId(), metadata::snapshot)
                .spliterator(),
            false)
        .takeWhile(snapshot -> !DataOperations.REPLACE.equals(snapshot.operation()))
        .toList();
  }

  private boolean isWorthwhile(
      List<StageSummary> stages, List<Snapshot> changes, TableMetadata metadata) {
    long rewrittenBytes =
        stages.stream().mapToLong(StageSummary::estimatedInputBytes).max().orElse(0);
    long addedBytes =
        changes.stream()
            .filter(snapshot -> snapshot.summary() != null)
            .mapToLong(
                snapshot ->
                    PropertyUtil.propertyAsLong(
                        snapshot.summary(), SnapshotSummary.ADDED_FILE_SIZE_PROP, 0))
            .sum();
    Snapshot oldest = changes.get(changes.size() - 1);
    // Expiry may have removed older changes, whose size is then unknown.
    boolean isHistoryCut =
        oldest.parentId() != null && metadata.snapshot(oldest.parentId()) == null;
    long delayMillis = table.getEnvironment().clock().millis() - oldest.timestampMillis();
    return rewrittenBytes > 0
        && (rewrittenBytes <= WRITE_AMPLIFICATION_LIMIT * addedBytes
            || isHistoryCut
            || delayMillis >= MAXIMUM_COMPACTION_DELAY.toMillis());
  }

  private void runJob(QueryRequest request, boolean shouldCommit) {
    session.runJob(
        new JobSubmission(request, shouldCommit, InjectedFaults.NONE)
            .withPriority(Integer.MIN_VALUE),
        progress -> {
          // It would otherwise hold up the other tables.
          if (!progress.hasEnded() && !hasWorker()) {
            throw StagewriteException.of(ErrorCode.FAILURE, "The cluster has no worker");
          }
        });
  }

  private void abortJob(String jobId) {
    coordinator.abortJob(new JobKey(table.getLocation(), jobId));
  }
}
