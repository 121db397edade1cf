package dev.stagewrite.spark;

import static scala.jdk.javaapi.CollectionConverters.asJava;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.spark.SparkContext;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.execution.datasources.v2.DataSourceRDD;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import org.apache.spark.status.api.v1.JobData;
import org.apache.spark.status.api.v1.StageData;
import org.apache.spark.ui.scope.RDDOperationCluster;
import org.apache.spark.ui.scope.RDDOperationNode;

/**
 * Finds the Iceberg scans of one table in Spark's graphs of stages. These are the only record of a
 * scan that ran behind an RDD, and they have the table's name but no snapshot.
 */
final class StageScans {
  private static final String SCAN_PREFIX = "BatchScan ";
  private static final int MAXIMUM_TIMESTAMP_COUNT = 10_000;

  /** When certain RDD ids were allocated. An RDD with a higher id was created later. */
  private static final Map<SparkContext, NavigableMap<Integer, Long>> TIMESTAMPS_BY_CONTEXT =
      Collections.synchronizedMap(new WeakHashMap<>());

  private final SparkSession session;
  private final TableReads table;
  private final List<StageData> stages;
  private final NavigableMap<Integer, Long> timestampByRddId;
  private final Map<String, Boolean> isTargetByName = new HashMap<>();

  StageScans(SparkSession session, TableReads table, List<StageData> stages) {
    this.session = session;
    this.table = table;
    this.stages = stages;
    timestampByRddId =
        TIMESTAMPS_BY_CONTEXT.computeIfAbsent(
            session.sparkContext(), context -> new ConcurrentSkipListMap<>());
    timestampByRddId.put(session.sparkContext().newRddId(), System.currentTimeMillis());
    if (timestampByRddId.size() > MAXIMUM_TIMESTAMP_COUNT) {
      timestampByRddId.pollFirstEntry();
    }
  }

  /** Returns the ids of the RDDs that scan the table in {@code stage}. */
  Stream<Integer> listScanRddIds(StageData stage) {
    return findGraph(stage).stream().flatMap(this::listScanRddIds);
  }

  /** Returns true if {@code stage} computes the RDD of a DataFrame, unlike a query's own stages. */
  boolean hasSqlRdd(StageData stage) {
    return findGraph(stage).filter(StageScans::containsSqlRdd).isPresent();
  }

  private static boolean containsSqlRdd(RDDOperationCluster cluster) {
    return asJava(cluster.childNodes()).stream()
            .anyMatch(node -> node.name().equals("SQLExecutionRDD"))
        || asJava(cluster.childClusters()).stream().anyMatch(StageScans::containsSqlRdd);
  }

  private Optional<RDDOperationCluster> findGraph(StageData stage) {
    try {
      return Optional.of(
          session
              .sparkContext()
              .statusStore()
              .operationGraphForStage(stage.stageId())
              .rootCluster());
    } catch (NoSuchElementException e) {
      return Optional.empty(); // Spark has dropped the stage meanwhile.
    }
  }

  /** Returns the earlier scans of the first job that computed the checkpoint {@code rddId}. */
  Stream<Integer> listAncestorScanIds(int rddId) {
    Set<Object> stageIds =
        stages.stream()
            .filter(stage -> stage.rddIds().contains(rddId))
            .map(StageData::stageId)
            .collect(Collectors.toSet());
    return SchedulerHistory.listJobs(session.sparkContext()).stream()
        .filter(job -> asJava(job.stageIds()).stream().anyMatch(stageIds::contains))
        .min(Comparator.comparingInt(JobData::jobId))
        .stream()
        .flatMap(job -> stages.stream().filter(stage -> job.stageIds().contains(stage.stageId())))
        .flatMap(this::listScanRddIds)
        .filter(scanId -> scanId <= rddId);
  }

  /**
   * Returns the version that was current when a stage first computed the RDD {@code rddId}, or
   * empty if the stage read a dropped table of the same name. If the RDD may have been created
   * before a rollback, it returns the rolled-back version.
   */
  Optional<Long> findVersion(int rddId) {
    Map.Entry<Integer, Long> previous = timestampByRddId.lowerEntry(rddId);
    long earliestCreationMillis =
        previous == null ? session.sparkContext().startTime() : previous.getValue();
    return stages.stream()
        .filter(stage -> stage.rddIds().contains(rddId) && stage.submissionTime().isDefined())
        .map(stage -> stage.submissionTime().get().toInstant().toEpochMilli())
        .min(Long::compare)
        .flatMap(scanMillis -> table.findHighestVersion(earliestCreationMillis, scanMillis));
  }

  private Stream<Integer> listScanRddIds(RDDOperationCluster cluster) {
    return isTargetScope(cluster.name())
        ? asJava(cluster.childNodes()).stream()
            .map(RDDOperationNode::id)
            .min(Integer::compare)
            .stream()
        : asJava(cluster.childClusters()).stream().flatMap(this::listScanRddIds);
  }

  /** Returns true if {@code rdd} scans the table and no file matched, so it has no snapshot. */
  boolean isEmptyScan(RDD<?> rdd) {
    return rdd instanceof DataSourceRDD
        && rdd.getNumPartitions() == 0
        && rdd.scope().isDefined()
        && isTargetScope(rdd.scope().get().name());
  }

  private boolean isTargetScope(String name) {
    return name.startsWith(SCAN_PREFIX)
        && isTargetByName.computeIfAbsent(name.substring(SCAN_PREFIX.length()), this::isTarget);
  }

  private boolean isTarget(String tableName) {
    if (tableName.contains("/")) {
      // A name with '#' is a metadata table.
      return !tableName.contains("#") && table.containsPath(tableName);
    }
    try {
      return PlanNodes.listOperators(session.table(tableName).queryExecution().analyzed())
          .anyMatch(
              operator ->
                  operator instanceof DataSourceV2Relation relation
                      && RunningQuery.isTableRoot(
                          table.identity(), relation.table().properties().get("location")));
    } catch (Exception e) { // Scala throws the checked AnalysisException undeclared.
      return false; // No catalog knows the name, as for a source that is no table.
    }
  }
}
