package dev.stagewrite.spark;

import static scala.jdk.javaapi.CollectionConverters.asJava;

import dev.stagewrite.core.table.TableHead;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.spark.rdd.ParallelCollectionRDD;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.catalyst.plans.logical.LocalRelation;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.execution.ui.SQLExecutionUIData;
import org.apache.spark.status.api.v1.StageData;

/**
 * Finds the versions of its own table from which an overwrite's rows derive: by time travel, file
 * paths, an RDD, a checkpoint or {@code collect()}.
 *
 * <p>Local rows have no lineage. They are attributed to the application's latest execution that
 * returned rows of the table to the driver.
 */
final class IndirectReads {
  /** Both match the first frame of an execution's call site. */
  private static final Pattern CHECKPOINT_ACTION =
      Pattern.compile(".*Dataset\\.(checkpoint|localCheckpoint)\\(");

  private static final Pattern COLLECT_ACTION =
      Pattern.compile(
          ".*Dataset\\.(collect|head|first|take|tail|reduce|to\\w+Iterator|rdd|javaRDD|toJavaRDD)");

  /** A thread may overwrite a table several times with the results of one read. */
  private static final ThreadLocal<Map<TableVersion, Long>> SUCCESSOR_BY_VERSION =
      ThreadLocal.withInitial(HashMap::new);

  private final TableReads table;
  private final Set<Long> versions = new HashSet<>();

  private record TableVersion(String location, String uuid, long version) {
    TableVersion(TableHead head, long version) {
      this(head.metadata().location(), head.metadata().uuid(), version);
    }
  }

  private IndirectReads(TableReads table) {
    this.table = table;
  }

  /** Must run on the thread of the running {@code query}. */
  static Set<Long> findVersions(SparkSession session, LogicalPlan query, TableReads table) {
    IndirectReads reads = new IndirectReads(table);
    Set<RDD<?>> rdds = PlanNodes.listInputRdds(query, rdd -> true);
    RunningQuery.listRelations(table.identity())
        .flatMap(table::listRelationVersions)
        .forEach(reads.versions::add);
    // The files of one version may be divided among several scans.
    PlanNodes.listOperators(query)
        .flatMap(table::listFileScanVersions)
        .max(Comparator.naturalOrder())
        .ifPresent(reads.versions::add);
    rdds.stream().flatMap(table::listRddVersions).forEach(reads.versions::add);
    boolean hasLocalRows =
        PlanNodes.listOperators(query).anyMatch(LocalRelation.class::isInstance)
            || rdds.stream().anyMatch(ParallelCollectionRDD.class::isInstance);
    if (hasLocalRows || rdds.stream().anyMatch(RDD::isCheckpointed)) {
      reads.addExecutions(session, rdds, hasLocalRows);
    }
    return reads.versions;
  }

  /** Returns the version after which a change conflicts with a query that read {@code versions}. */
  static long getBaseVersion(TableHead head, Set<Long> versions) {
    return versions.stream()
        .mapToLong(
            version ->
                SUCCESSOR_BY_VERSION.get().getOrDefault(new TableVersion(head, version), version))
        // A query that also reads the current version has seen every commit.
        .filter(
            version ->
                version != head.getCurrentVersion() && !versions.contains(head.getCurrentVersion()))
        .min()
        .orElse(head.getCurrentVersion());
  }

  /** Records that this thread published {@code successor} from its reads of {@code versions}. */
  static void recordSuccessor(TableHead head, Set<Long> versions, long successor) {
    versions.forEach(
        version -> SUCCESSOR_BY_VERSION.get().put(new TableVersion(head, version), successor));
  }

  private void addExecutions(SparkSession session, Set<RDD<?>> rdds, boolean hasLocalRows) {
    SchedulerHistory.awaitStatusStore(session.sparkContext());
    List<SQLExecutionUIData> executions =
        new ArrayList<>(asJava(session.sharedState().statusStore().executionsList()));
    executions.sort(Comparator.comparingLong(SQLExecutionUIData::executionId).reversed());
    Set<Integer> checkpointIds =
        rdds.stream()
            .filter(RDD::isCheckpointed)
            .map(RDD::id)
            .collect(Collectors.toCollection(HashSet::new));
    boolean canHaveCollectedRows = hasLocalRows;
    for (SQLExecutionUIData execution : resolveCheckpoints(session, executions, checkpointIds)) {
      versions.addAll(table.listExecutionVersions(execution));
      String plan = execution.physicalPlanDescription();
      canHaveCollectedRows |= plan.contains("LocalTableScan") || plan.contains("ExistingRDD");
    }
    // A lazy checkpoint is computed after its execution, so no stage links the two.
    if (!checkpointIds.isEmpty()) {
      addLatestRead(executions, CHECKPOINT_ACTION);
    }
    if (canHaveCollectedRows) {
      addLatestRead(executions, COLLECT_ACTION);
    }
  }

  /**
   * Returns the executions that computed checkpoints, or the earlier checkpoints that those read.
   * Removes the ids that it resolves from {@code checkpointIds}.
   */
  private static List<SQLExecutionUIData> resolveCheckpoints(
      SparkSession session, List<SQLExecutionUIData> executions, Set<Integer> checkpointIds) {
    List<SQLExecutionUIData> found = new ArrayList<>();
    if (checkpointIds.isEmpty()) {
      return found;
    }
    List<StageData> stages = SchedulerHistory.listStages(session.sparkContext());
    Set<Integer> ancestorIds = new HashSet<>(checkpointIds);
    for (SQLExecutionUIData execution :
        executions.stream().filter(matchAction(CHECKPOINT_ACTION)).toList()) {
      List<Integer> rddIds =
          stages.stream()
              .filter(stage -> execution.stages().contains(stage.stageId()))
              .flatMap(stage -> asJava(stage.rddIds()).stream())
              .map(Integer.class::cast)
              .toList();
      if (!rddIds.isEmpty() && ancestorIds.contains(Collections.max(rddIds))) {
        checkpointIds.remove(Collections.max(rddIds));
        ancestorIds.addAll(rddIds);
        found.add(execution);
      }
    }
    return found;
  }

  /** Does nothing if the query's lineage shows which version it read. */
  private void addLatestRead(List<SQLExecutionUIData> executions, Pattern action) {
    if (versions.isEmpty()) {
      executions.stream()
          .filter(matchAction(action))
          .map(table::listExecutionVersions)
          .filter(found -> !found.isEmpty())
          .findFirst()
          .ifPresent(versions::addAll);
    }
  }

  private static Predicate<SQLExecutionUIData> matchAction(Pattern action) {
    return execution -> action.matcher(execution.details()).lookingAt();
  }
}
