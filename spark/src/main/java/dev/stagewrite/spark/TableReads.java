package dev.stagewrite.spark;

import static scala.jdk.javaapi.CollectionConverters.asJava;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.TableHead;
import dev.stagewrite.core.table.TableIdentity;
import java.lang.reflect.Method;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.hadoop.fs.Path;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotSummary;
import org.apache.spark.paths.SparkPath;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.connector.read.InputPartition;
import org.apache.spark.sql.execution.datasources.FileScanRDD;
import org.apache.spark.sql.execution.datasources.HadoopFsRelation;
import org.apache.spark.sql.execution.datasources.LogicalRelation;
import org.apache.spark.sql.execution.datasources.v2.DataSourceRDD;
import org.apache.spark.sql.execution.datasources.v2.DataSourceRDDPartition;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import org.apache.spark.sql.execution.ui.SQLExecutionUIData;

/** Finds the versions of one table that a scan read. Version 0 stands for an unknown one. */
record TableReads(TableIdentity identity, TableHead head) {
  /** A name with '#' is a metadata table. */
  private static final Pattern ICEBERG_SCAN =
      Pattern.compile("IcebergScan\\(table=([^#\\n]*?), schemaId=\\d+, snapshotId=(-?\\d+)");

  /** The groups are the first path of a scan and the number of its other paths. */
  private static final Pattern FILE_SCAN =
      Pattern.compile("Location: \\w+ \\[([^,\\]\\n]+)(?:, \\.\\.\\. (\\d+) entries)?");

  /** FILE_SCAN for any spark.sql.ui.explainMode but "formatted". The path may be truncated. */
  private static final Pattern INLINE_FILE_SCAN =
      Pattern.compile("Location: \\w+\\(\\d+ paths\\)\\[([^,\\]\\n]+)");

  private static final Pattern DATA_PATH = Pattern.compile("/data(/|$)");

  /** Takes a relation of this table, which {@code VERSION AS OF} may have pinned. */
  Stream<Long> listRelationVersions(DataSourceV2Relation relation) {
    return callGetter(relation.table(), "snapshotId").map(this::getVersion).stream();
  }

  /** Takes any relation. That of {@code TABLE.changes} has no properties. */
  Stream<Long> listChangelogVersions(DataSourceV2Relation relation) {
    if (!relation.table().getClass().getName().endsWith(".spark.source.SparkChangelogTable")) {
      return Stream.empty();
    }
    Object table = RddDigest.readField(relation.table(), "table");
    long endSnapshotId = relation.options().getLong("end-snapshot-id", -1);
    long endVersion =
        endSnapshotId == -1
            ? getLastCreatedVersion(relation.options().getLong("end-timestamp", Long.MAX_VALUE))
            : getVersion(endSnapshotId);
    return findLoadedVersion(table).map(version -> Math.min(version, endVersion)).stream();
  }

  /** Takes a table of Iceberg's runtime. Returns empty for another table. */
  private Optional<Long> findLoadedVersion(Object table) {
    return callGetter(table, "location")
        .filter(location -> RunningQuery.isTableRoot(identity, (String) location))
        .flatMap(location -> callGetter(table, "currentSnapshot"))
        .flatMap(snapshot -> callGetter(snapshot, "snapshotId"))
        .map(this::getVersion);
  }

  Stream<Long> listFileScanVersions(LogicalPlan operator) {
    return operator instanceof LogicalRelation scan
            && scan.relation() instanceof HadoopFsRelation files
            && asJava(files.location().rootPaths()).stream()
                .anyMatch(path -> containsPath(path.toString()))
        ? listFileVersions(
            Stream.of(files.inputFiles()).map(file -> SparkPath.fromUrlString(file).toPath()))
        : Stream.empty();
  }

  Stream<Long> listRddVersions(RDD<?> rdd) {
    if (rdd instanceof FileScanRDD scan) {
      return listFileVersions(
          asJava(scan.filePartitions()).stream()
              .flatMap(partition -> Stream.of(partition.files()))
              .map(file -> file.toPath()));
    }
    if (!(rdd instanceof DataSourceRDD)) {
      return Stream.empty();
    }
    return listInputPartitions(rdd)
        .findFirst()
        .filter(TableReads::isIcebergPartition)
        .flatMap(input -> callGetter(input, "table"))
        .flatMap(this::findLoadedVersion)
        .stream();
  }

  /** Takes a DataSourceRDD. */
  static Stream<InputPartition> listInputPartitions(RDD<?> scan) {
    return Stream.of(scan.partitions())
        .flatMap(
            partition -> asJava(((DataSourceRDDPartition) partition).inputPartitions()).stream());
  }

  static boolean isIcebergPartition(InputPartition input) {
    return input.getClass().getName().endsWith(".spark.source.SparkInputPartition");
  }

  /** Spark keeps only the text of an earlier execution's plan. */
  List<Long> listExecutionVersions(SQLExecutionUIData execution) {
    String plan = execution.physicalPlanDescription();
    return Stream.concat(
            ICEBERG_SCAN
                .matcher(plan)
                .results()
                .flatMap(
                    scan -> findVersion(scan.group(1), Long.parseLong(scan.group(2))).stream()),
            FILE_SCAN
                .matcher(plan)
                .results()
                .filter(scan -> isDataPath(scan.group(1)))
                .map(
                    scan ->
                        getFileScanVersion(
                            scan, getLastCreatedVersion(execution.submissionTime()))))
        .toList();
  }

  Stream<Long> listInlineFileScanVersions(SQLExecutionUIData execution) {
    return INLINE_FILE_SCAN
        .matcher(execution.physicalPlanDescription())
        .results()
        .filter(scan -> isDataPath(scan.group(1)))
        .map(scan -> getVersionAt(execution.submissionTime()));
  }

  /**
   * Returns the latest version up to {@code currentVersion} that can have had the files of {@code
   * scan}, a match of FILE_SCAN. One with exactly as many files is preferred.
   */
  private long getFileScanVersion(MatchResult scan, long currentVersion) {
    if (!scan.group(1).endsWith(".parquet")) {
      return currentVersion;
    }
    long firstVersion = listFileVersions(Stream.of(new Path(scan.group(1)))).findAny().orElse(0L);
    long lastVersion =
        head.metadata().snapshots().stream()
            .filter(snapshot -> firstVersion > 0 && snapshot.sequenceNumber() > firstVersion)
            .filter(TableReads::hasOnlyNewFiles)
            .map(snapshot -> snapshot.sequenceNumber() - 1)
            .reduce(currentVersion, Math::min);
    String fileCount =
        scan.group(2) == null ? "1" : Long.toString(Long.parseLong(scan.group(2)) + 1);
    long matchingVersion =
        getLatestVersion(
            snapshot ->
                snapshot.sequenceNumber() >= firstVersion
                    && snapshot.sequenceNumber() <= lastVersion
                    && fileCount.equals(
                        snapshot.summary().get(SnapshotSummary.TOTAL_DATA_FILES_PROP)));
    return matchingVersion == 0 ? lastVersion : matchingVersion;
  }

  private static boolean hasOnlyNewFiles(Snapshot snapshot) {
    return snapshot
        .summary()
        .getOrDefault(SnapshotSummary.ADDED_FILES_PROP, "0")
        .equals(snapshot.summary().get(SnapshotSummary.TOTAL_DATA_FILES_PROP));
  }

  /** Returns empty for another table, also for a dropped one at the same location. */
  private Optional<Long> findVersion(String tableName, long snapshotId) {
    boolean isOwnSnapshot =
        head.metadata().snapshot(snapshotId) != null
            || head.findSnapshotsWithExpiredParent().stream()
                .anyMatch(child -> child.parentId() == snapshotId || containsPath(tableName));
    return isOwnSnapshot ? Optional.of(getVersion(snapshotId)) : Optional.empty();
  }

  /** Returns the latest version that added one of {@code files}, whose paths contain job ids. */
  private Stream<Long> listFileVersions(Stream<Path> files) {
    Set<String> segments =
        files
            .map(file -> file.getParent().toString())
            .distinct()
            .filter(this::isDataPath)
            .flatMap(directory -> Stream.of(directory.replaceFirst(".*/data/", "").split("/", -1)))
            .collect(Collectors.toSet());
    return segments.isEmpty()
        ? Stream.empty()
        : Stream.of(
            getLatestVersion(
                snapshot -> segments.contains(snapshot.summary().get(TableHead.JOB_ID_PROPERTY))));
  }

  /** Returns the version that was current. Expiry removes the start of the snapshot log. */
  long getVersionAt(long timeMillis) {
    return head.metadata().snapshotLog().stream()
        .filter(entry -> entry.timestampMillis() <= timeMillis)
        .reduce((earlier, later) -> later)
        .map(entry -> getVersion(entry.snapshotId()))
        .orElseGet(() -> getLastCreatedVersion(timeMillis));
  }

  /** Includes rolled-back versions, which a DataFrame from before the rollback still reads. */
  private long getLastCreatedVersion(long timeMillis) {
    return getLatestVersion(snapshot -> snapshot.timestampMillis() <= timeMillis);
  }

  /**
   * Returns the highest version that was current from {@code startMillis} to {@code endMillis}. For
   * a period before all snapshots it returns the last expired version, or empty if there is none.
   */
  Optional<Long> findHighestVersion(long startMillis, long endMillis) {
    long highestVersion =
        head.metadata().snapshotLog().stream()
            .filter(
                entry ->
                    entry.timestampMillis() > startMillis && entry.timestampMillis() <= endMillis)
            .map(entry -> entry.snapshotId())
            .map(head.metadata()::snapshot)
            .filter(Objects::nonNull)
            .map(Snapshot::sequenceNumber)
            .reduce(getVersionAt(startMillis), Math::max);
    long lastExpiredVersion =
        head.metadata().snapshots().stream().mapToLong(Snapshot::sequenceNumber).min().orElse(1)
            - 1;
    return Optional.of(Math.max(highestVersion, lastExpiredVersion)).filter(version -> version > 0);
  }

  private long getVersion(Object snapshotId) {
    return getLatestVersion(snapshot -> snapshotId.equals(snapshot.snapshotId()));
  }

  private long getLatestVersion(Predicate<Snapshot> condition) {
    return head.metadata().snapshots().stream()
        .filter(condition)
        .mapToLong(Snapshot::sequenceNumber)
        .max()
        .orElse(0);
  }

  private boolean isDataPath(String path) {
    return DATA_PATH.matcher(path).find() && containsPath(path);
  }

  boolean containsPath(String path) {
    try {
      return path.contains("/") && identity.containsLocation(Location.parse(path));
    } catch (StagewriteException e) {
      return false; // The connector writes no table in that file system.
    }
  }

  /** The connector's own Iceberg classes are relocated, so it cannot name those of the runtime. */
  static Optional<Object> callGetter(Object target, String name) {
    try {
      Method getter = target.getClass().getMethod(name);
      getter.setAccessible(true);
      return Optional.ofNullable(getter.invoke(target));
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("Method '" + name + "' of " + target + " failed", e);
    }
  }
}
