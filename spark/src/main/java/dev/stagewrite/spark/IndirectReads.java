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
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.spark.SparkContext;
import org.apache.spark.rdd.ParallelCollectionRDD;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.catalyst.plans.logical.LocalRelation;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.execution.QueryExecution;
import org.apache.spark.sql.execution.SQLExecution;
import org.apache.spark.sql.execution.SQLExecutionRDD;
import org.apache.spark.sql.execution.ui.SQLExecutionUIData;
import org.apache.spark.status.api.v1.StageData;
import scala.util.Success;

/**
 * Finds the versions of its own table from which an overwrite's rows derive: by time travel, file
 * paths, an RDD, a checkpoint or {@code collect()}.
 *
 * <p>Local rows have no lineage. They are attributed to the application's latest execution that
 * returned rows of the table to the driver.
 */
final class IndirectReads {
  /** The actions match the first frame of an execution's call site. */
  private static final Pattern CHECKPOINT_ACTION =
      Pattern.compile(".*Dataset\\.(checkpoint|localCheckpoint)\\(");

  private static final Pattern COLLECT_ACTION =
      Pattern.compile(
          ".*Dataset\\.(\\$anonfun\\$)?(collect|head|first|take|tail|reduce|to\\w+Iterator|rdd|javaRDD|toJavaRDD)");

  private static final Pattern RDD_ACTION =
      Pattern.compile(".*Dataset\\.(rdd|javaRDD|toJavaRDD)\\b");

  private static final Pattern FOREACH_ACTION = Pattern.compile(".*Dataset\\.foreach");

  private static final Pattern SQL_CALL_SITE = Pattern.compile(".*SparkSession\\.sql\\(");

  /** A stream gives all executions of its thread this call site, which hides their actions. */
  private static final Pattern STREAM_CALL_SITE = Pattern.compile(".*DataStreamWriter\\.");

  /** Matches the text of a plan that returns no rows to the driver. */
  private static final Pattern WRITE_PLAN =
      Pattern.compile(
          "(?m)^[^A-Za-z\\n]*(AppendData|Overwrite\\w+|ReplaceData|Write\\w+|\\w+TableAsSelect|Execute)\\b");

  /** Matches the text of a plan that exceeded spark.sql.maxPlanStringLength. */
  private static final Pattern TRUNCATED_PLAN =
      Pattern.compile("Truncated plan of | more characters");

  private static final Pattern COLLECTING_PLAN = Pattern.compile("BroadcastExchange|Subquery");

  /** In the call site of a stage that an exchange or a subquery started. */
  private static final String EXCHANGE_FRAME = "withThreadLocalCaptured";

  /** A thread may overwrite a table several times with the results of one read. */
  private static final ThreadLocal<Map<TableVersion, Long>> SUCCESSOR_BY_VERSION =
      ThreadLocal.withInitial(HashMap::new);

  private final TableReads table;
  private final Set<Long> versions = new HashSet<>();

  private final Map<Long, Set<Integer>> rddIdsByExecution = new HashMap<>();
  private Map<Integer, StageData> stageById = Map.of();

  /** The executions that can have computed a checkpoint, latest first. */
  private List<SQLExecutionUIData> checkpoints = List.of();

  private record TableVersion(String location, String uuid, long version) {
    TableVersion(TableHead head, long version) {
      this(head.metadata().location(), head.metadata().uuid(), version);
    }
  }

  /** The {@code description} of a micro-batch contains the id of its stream. */
  private record PossibleRead(long version, String description) {}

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
    RunningQuery.listRelations().flatMap(table::listChangelogVersions).forEach(reads.versions::add);
    // The files of one version may be divided among several scans.
    PlanNodes.listOperators(query)
        .flatMap(table::listFileScanVersions)
        .max(Comparator.naturalOrder())
        .ifPresent(reads.versions::add);
    rdds.stream().flatMap(table::listRddVersions).forEach(reads.versions::add);
    boolean hasLocalRows =
        PlanNodes.listOperators(query).anyMatch(LocalRelation.class::isInstance)
            || rdds.stream().anyMatch(ParallelCollectionRDD.class::isInstance);
    if (hasLocalRows
        || rdds.stream().anyMatch(rdd -> rdd.isCheckpointed() || rdd instanceof SQLExecutionRDD)) {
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
    List<StageData> stages = SchedulerHistory.listStages(session.sparkContext());
    stageById =
        stages.stream()
            .collect(
                Collectors.toMap(StageData::stageId, stage -> stage, (latest, earlier) -> latest));
    checkpoints = executions.stream().filter(matchAction(CHECKPOINT_ACTION)).toList();
    // The broadcasts and subqueries of a micro-batch are not in the lineage of its RDD.
    addMicroBatchRead(executions, rdds.stream().map(RDD::id).collect(Collectors.toSet()));
    boolean canHaveCollectedRows = hasLocalRows;
    List<SQLExecutionUIData> sources = resolveCheckpoints(checkpointIds);
    Set<Integer> checkpointInputIds = listCheckpointInputIds(sources, checkpointIds);
    for (SQLExecutionUIData execution : sources) {
      versions.addAll(table.listExecutionVersions(execution));
      String plan = execution.physicalPlanDescription();
      canHaveCollectedRows |= plan.contains("LocalTableScan") || plan.contains("ExistingRDD");
    }
    // A lazy checkpoint is computed after its execution, so no stage links the two.
    if (!checkpointIds.isEmpty()) {
      addLatestRead(checkpoints.stream());
    }
    if (canHaveCollectedRows) {
      List<SQLExecutionUIData> collects =
          executions.stream().filter(matchAction(COLLECT_ACTION)).toList();
      // The actions of another thread's stream, which may return no rows, must not hide a
      // collect().
      if (session.sparkContext().getLocalProperty(MicroBatchWrites.BATCH_ID_PROPERTY) == null) {
        addLatestRead(collects.stream().filter(execution -> !isInStream(execution)));
      }
      addLatestRead(collects.stream());
      sources.addAll(collects);
    }
    addMicroBatchRead(executions, checkpointInputIds);
    // The broadcasts and subqueries of a DataFrame's RDD ran before it, and are not in its lineage.
    int lastSqlRddId =
        rdds.stream().filter(SQLExecutionRDD.class::isInstance).mapToInt(RDD::id).max().orElse(-1);
    addLatestRead(
        executions.stream()
            .filter(execution -> RDD_ACTION.matcher(execution.details()).lookingAt())
            .filter(
                execution -> COLLECTING_PLAN.matcher(execution.physicalPlanDescription()).find())
            .filter(execution -> listRddIds(execution).stream().anyMatch(id -> id < lastSqlRddId)));
    if (!versions.isEmpty()) {
      return;
    }
    StageScans scans = new StageScans(session, table, stages);
    Stream<Integer> scanIdsOfExecutions =
        sources.stream()
            .filter(IndirectReads::scansRdd)
            .flatMap(
                execution -> Stream.concat(Stream.of(execution), listInputCheckpoints(execution)))
            .flatMap(this::listStages)
            .flatMap(scans::listScanRddIds);
    // PySpark's df.rdd and the actions of an RDD start no execution.
    Set<Object> sqlStageIds = new HashSet<>();
    executions.forEach(execution -> sqlStageIds.addAll(asJava(execution.stages())));
    List<StageData> otherStages =
        stages.stream()
            .filter(
                stage ->
                    !sqlStageIds.contains(stage.stageId()) && stage.submissionTime().isDefined())
            .toList();
    Stream.of(
            scanIdsOfExecutions,
            checkpointIds.stream().flatMap(scans::listAncestorScanIds),
            listBroadcastScanIds(scans, otherStages, lastSqlRddId),
            listCollectedScanIds(
                scans,
                canHaveCollectedRows
                    ? otherStages.stream()
                        .filter(stage -> !stage.name().startsWith("foreach"))
                        .toList()
                    : List.of()))
        .flatMap(scanIds -> scanIds)
        .max(Comparator.naturalOrder())
        .flatMap(scans::findVersion)
        .ifPresent(versions::add);
    if (versions.isEmpty()) {
      rdds.stream()
          .filter(scans::isEmptyScan)
          .map(rdd -> findLastEndMillis(executions, rdd).orElse(rdd.sparkContext().startTime()))
          .forEach(timeMillis -> versions.add(table.getVersionAt(timeMillis)));
    }
    if (versions.isEmpty() && canHaveCollectedRows) {
      addPossibleRead(executions, scans, otherStages);
    }
  }

  /**
   * Adds the latest read by {@code foreach}, which can return values in accumulators, or by a
   * micro-batch with an action. Most return no rows, so the reader's own commits are no conflict.
   */
  private void addPossibleRead(
      List<SQLExecutionUIData> executions, StageScans scans, List<StageData> otherStages) {
    List<SQLExecutionUIData> rddCollects =
        executions.stream()
            .filter(execution -> !isMicroBatch(execution) && scansRdd(execution))
            .filter(matchAction(COLLECT_ACTION))
            .toList();
    Stream<PossibleRead> executionReads =
        executions.stream()
            .filter(
                execution ->
                    isMicroBatch(execution)
                        || FOREACH_ACTION.matcher(execution.details()).lookingAt())
            .flatMap(
                execution ->
                    table.listExecutionVersions(execution).stream()
                        .filter(
                            version ->
                                !isMicroBatch(execution)
                                    || rddCollects.stream()
                                        .anyMatch(action -> isRunningAtStart(execution, action))
                                    || listStages(execution).anyMatch(scans::hasSqlRdd))
                        .max(Comparator.naturalOrder())
                        .map(version -> new PossibleRead(version, execution.description()))
                        .stream());
    Optional<PossibleRead> stageRead =
        listCollectedScanIds(scans, otherStages)
            .max(Comparator.naturalOrder())
            .flatMap(scans::findVersion)
            .map(version -> new PossibleRead(version, ""));
    Stream.concat(executionReads.limit(1), stageRead.stream())
        .max(
            Comparator.comparing(
                    (PossibleRead read) -> read.version() == table.head().getCurrentVersion())
                .thenComparingLong(PossibleRead::version))
        .or(
            () ->
                executions.stream()
                    .flatMap(
                        execution ->
                            listFallbackVersions(execution, scans).max(Long::compare).stream())
                    .findFirst()
                    .map(version -> new PossibleRead(version, "")))
        .filter(
            read ->
                OwnCommits.hasOtherChange(
                    table.head(), read.version(), read.description()::contains))
        .ifPresent(read -> versions.add(read.version()));
  }

  /** Returns the reads that count only if there is no other, so that they cannot hide one. */
  private Stream<Long> listFallbackVersions(SQLExecutionUIData execution, StageScans scans) {
    String plan = execution.physicalPlanDescription();
    if (COLLECT_ACTION.matcher(execution.details()).lookingAt()) {
      return Stream.concat(
          table.listInlineFileScanVersions(execution),
          TRUNCATED_PLAN.matcher(plan).find()
              ? listStages(execution)
                  .flatMap(scans::listScanRddIds)
                  .flatMap(rddId -> scans.findVersion(rddId).stream())
              : Stream.empty());
    }
    // A SQL script collects each query in a root execution, unlike the query of CACHE TABLE.
    boolean isScriptQuery =
        SQL_CALL_SITE.matcher(execution.details()).lookingAt()
            && execution.rootExecutionId() == execution.executionId()
            && !WRITE_PLAN.matcher(plan).find();
    return isScriptQuery ? table.listExecutionVersions(execution).stream() : Stream.empty();
  }

  /** A sink may run {@code action} on another thread, which has another root execution. */
  private static boolean isRunningAtStart(
      SQLExecutionUIData microBatch, SQLExecutionUIData action) {
    if (isInStream(action)) {
      return action.rootExecutionId() == microBatch.executionId();
    }
    return action.executionId() > microBatch.executionId()
        && (microBatch.completionTime().isEmpty()
            || action.submissionTime()
                <= microBatch.completionTime().get().toInstant().toEpochMilli());
  }

  /** Returns the RDDs of the stages that computed eager and lazy checkpoints. */
  private Set<Integer> listCheckpointInputIds(
      List<SQLExecutionUIData> eagerCheckpoints, Set<Integer> lazyCheckpointIds) {
    return Stream.concat(
            eagerCheckpoints.stream().flatMap(this::listStages),
            stageById.values().stream()
                .filter(stage -> !Collections.disjoint(lazyCheckpointIds, asJava(stage.rddIds()))))
        .flatMap(stage -> asJava(stage.rddIds()).stream())
        .map(Integer.class::cast)
        .collect(Collectors.toSet());
  }

  private void addMicroBatchRead(List<SQLExecutionUIData> executions, Set<Integer> rddIds) {
    addLatestRead(executions.stream().filter(execution -> isMicroBatchOf(execution, rddIds)));
  }

  /** Returns true if {@code execution} is a running micro-batch whose RDD is in {@code rddIds}. */
  private static boolean isMicroBatchOf(SQLExecutionUIData execution, Set<Integer> rddIds) {
    QueryExecution running = SQLExecution.getQueryExecution(execution.executionId());
    return running != null
        && isMicroBatch(execution)
        // toRdd() would execute the plan of a stream that has not called it.
        && RddDigest.readField(running.lazyToRdd(), "tryT") instanceof Success<?> result
        && rddIds.contains(((RDD<?>) result.value()).id());
  }

  /** Returns the end of the last execution before {@code rdd}, whose creation has no time. */
  private Optional<Long> findLastEndMillis(List<SQLExecutionUIData> executions, RDD<?> rdd) {
    return executions.stream()
        .filter(execution -> execution.completionTime().isDefined())
        .filter(execution -> !listRddIds(execution).isEmpty())
        .filter(execution -> Collections.max(listRddIds(execution)) < rdd.id())
        .map(execution -> execution.completionTime().get().toInstant().toEpochMilli())
        .max(Comparator.naturalOrder());
  }

  /** Returns the scans of those {@code stages} that can have returned rows to the driver. */
  private static Stream<Integer> listCollectedScanIds(StageScans scans, List<StageData> stages) {
    // Planning a DataFrame's RDD runs its exchanges, whose rows only a later action can return.
    int lastActionId =
        stages.stream()
            .filter(stage -> !stage.details().contains(EXCHANGE_FRAME))
            .mapToInt(StageData::stageId)
            .max()
            .orElse(-1);
    return stages.stream()
        .filter(stage -> stage.stageId() <= lastActionId)
        .flatMap(scans::listScanRddIds);
  }

  /** Returns the scans that can feed a broadcast or a subquery before the RDD {@code rddId}. */
  private static Stream<Integer> listBroadcastScanIds(
      StageScans scans, List<StageData> stages, int rddId) {
    List<StageData> exchangeStages =
        stages.stream().filter(stage -> stage.details().contains(EXCHANGE_FRAME)).toList();
    int lastCollectedId =
        exchangeStages.stream()
            .filter(stage -> stage.shuffleWriteRecords() == 0)
            .flatMap(stage -> asJava(stage.rddIds()).stream())
            .mapToInt(Integer.class::cast)
            .filter(id -> id < rddId)
            .max()
            .orElse(-1);
    return exchangeStages.stream()
        .flatMap(scans::listScanRddIds)
        .filter(id -> id <= lastCollectedId);
  }

  /**
   * Returns the executions that computed checkpoints, or the earlier checkpoints that those read.
   * Removes the ids that it resolves from {@code checkpointIds}.
   */
  private List<SQLExecutionUIData> resolveCheckpoints(Set<Integer> checkpointIds) {
    List<SQLExecutionUIData> found = new ArrayList<>();
    Set<Integer> ancestorIds = new HashSet<>(checkpointIds);
    for (SQLExecutionUIData execution : checkpoints) {
      Set<Integer> rddIds = listRddIds(execution);
      if (!rddIds.isEmpty() && ancestorIds.contains(Collections.max(rddIds))) {
        checkpointIds.remove(Collections.max(rddIds));
        ancestorIds.addAll(rddIds);
        found.add(execution);
      }
    }
    return found;
  }

  private Stream<SQLExecutionUIData> listInputCheckpoints(SQLExecutionUIData execution) {
    return scansRdd(execution)
        ? resolveCheckpoints(new HashSet<>(listRddIds(execution))).stream()
        : Stream.empty();
  }

  private static boolean scansRdd(SQLExecutionUIData execution) {
    return execution.physicalPlanDescription().contains("ExistingRDD");
  }

  private Stream<StageData> listStages(SQLExecutionUIData execution) {
    return asJava(execution.stages()).stream()
        .map(id -> stageById.get((Integer) id))
        .filter(Objects::nonNull);
  }

  private Set<Integer> listRddIds(SQLExecutionUIData execution) {
    return rddIdsByExecution.computeIfAbsent(
        execution.executionId(),
        id ->
            listStages(execution)
                .flatMap(stage -> asJava(stage.rddIds()).stream())
                .map(Integer.class::cast)
                .collect(Collectors.toSet()));
  }

  /** Does nothing if the query's lineage shows which version it read. */
  private void addLatestRead(Stream<SQLExecutionUIData> executions) {
    if (versions.isEmpty()) {
      executions
          .map(
              execution ->
                  Stream.concat(Stream.of(execution), listInputCheckpoints(execution))
                      .flatMap(source -> table.listExecutionVersions(source).stream())
                      .toList())
          .filter(found -> !found.isEmpty())
          .findFirst()
          .ifPresent(versions::addAll);
    }
  }

  /** The plan of a micro-batch is a root execution, and passes its rows only to its own sink. */
  private static boolean isOtherMicroBatch(SQLExecutionUIData execution) {
    String ownRootId =
        SparkContext.getOrCreate().getLocalProperty(SQLExecution.EXECUTION_ROOT_ID_KEY());
    return isMicroBatch(execution) && !Long.toString(execution.executionId()).equals(ownRootId);
  }

  private static boolean isMicroBatch(SQLExecutionUIData execution) {
    return execution.rootExecutionId() == execution.executionId() && isInStream(execution);
  }

  private static boolean isInStream(SQLExecutionUIData execution) {
    return STREAM_CALL_SITE.matcher(execution.details()).lookingAt();
  }

  private static Predicate<SQLExecutionUIData> matchAction(Pattern action) {
    return execution ->
        action.matcher(execution.details()).lookingAt()
            || (isInStream(execution)
                && !isOtherMicroBatch(execution)
                && !WRITE_PLAN.matcher(execution.physicalPlanDescription()).find());
  }
}
