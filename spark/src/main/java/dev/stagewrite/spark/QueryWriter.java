package dev.stagewrite.spark;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.CommitResult;
import dev.stagewrite.core.job.JobStateMachine;
import dev.stagewrite.core.table.Table;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.spark.SparkException;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.catalyst.plans.logical.AppendData;
import org.apache.spark.sql.catalyst.plans.logical.CollectMetrics;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.connector.write.BatchWrite;
import org.apache.spark.sql.execution.CommandExecutionMode;
import org.apache.spark.sql.execution.QueryExecution;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import scala.Option;

/**
 * Executes the query of one {@code save} call, and repeats it if its tasks may have read two
 * computations of their input. Under a committed job id, it compares the rows and writes nothing.
 */
final class QueryWriter {
  private static final Logger LOGGER = LoggerFactory.getLogger(QueryWriter.class);
  private static final int MAXIMUM_EXECUTION_COUNT = 4;
  private static final String STREAMING_PACKAGE = "org.apache.spark.sql.execution.streaming";

  /** The scheduler reports this failure without an error class. */
  private static final String ROLLBACK_FAILURE = "A shuffle map stage with indeterminate output";

  private final JobRequest request;
  private final JobClaim claim;
  private final String jobId;
  private final Dataset<Row> rows;
  private final LogicalPlan query;

  /** A copy, so that its settings affect no other query of the user's session. */
  private final SparkSession session;

  QueryWriter(JobRequest request, Dataset<Row> rows) {
    this.request = request;
    this.claim = new JobClaim(request);
    this.jobId = request.options().jobId();
    this.rows = rows;
    this.query = rows.queryExecution().analyzed();
    this.session = ((SparkSession) rows.sparkSession()).cloneSession();
    ShuffleGuard.enableChecksums(session.sessionState().conf());
  }

  void writeRows() {
    SchedulerHistory.loadHistory(session.sparkContext()); // Starts the recording.
    Instant queryTime = Instant.now().truncatedTo(ChronoUnit.MICROS);
    boolean isCommitted = false;
    try {
      for (int executionCount = 1; !isCommitted; executionCount++) {
        isCommitted = tryExecution(queryTime, executionCount);
      }
    } finally {
      if (!isCommitted && request.options().isJobIdGenerated()) {
        abortJob();
      }
    }
  }

  /** Throws unless the job committed the query's rows, or the user has waived that comparison. */
  void checkEndedJob() {
    CommitResult result = request.readCommit();
    if (!request.options().skipsCommittedJob()) {
      compareRows(result);
      advanceBase(result);
    } else if (PlanNodes.listInputRdds(query).stream()
        .anyMatch(rdd -> rdd.getClass().getName().startsWith(STREAMING_PACKAGE))) {
      // A stateful stream commits its state only if the micro-batch is consumed.
      rows.write().format("noop").mode("append").save();
    }
    LOGGER.warn(
        "job={} was already committed as version {}; nothing is written", jobId, result.version());
  }

  private void compareRows(CommitResult result) {
    ContentDigest expected =
        ContentDigest.ofCommit(result)
            .orElseThrow(
                () ->
                    describeReusedId(
                        result, ErrorCode.INVALID_INPUT, "without a digest of its rows", null));
    AtomicReference<ContentDigest> actual = new AtomicReference<>();
    CacheGuard caches;
    try {
      caches =
          executeQuery(
              expected.queryTime(),
              Instant.now(),
              unused -> new DigestWrite(expected.queryTime(), actual::set));
    } catch (Exception e) { // Scala throws the checked SparkException undeclared.
      throw describeReusedId(
          result,
          ErrorCode.FAILURE,
          "and the query failed while its rows were compared (" + e.getMessage() + ")",
          e);
    }
    ContentDigest digest = Objects.requireNonNull(actual.get());
    if (!digest.equals(expected)) {
      throw describeReusedId(
          result,
          ErrorCode.INVALID_INPUT,
          "with other rows (rowCount="
              + expected.rowCount()
              + " then, rowCount="
              + digest.rowCount()
              + " now)",
          null);
    }
    caches.pinCaches();
  }

  private StagewriteException describeReusedId(
      CommitResult result, ErrorCode code, String reason, @Nullable Throwable cause) {
    return new StagewriteException(
        code,
        String.format(
            Locale.ROOT,
            "Job '%s' was already committed as version %d, %s. This write published nothing. Give new rows their own job id. If this is a retry whose rows may differ, set if-committed=skip",
            jobId,
            result.version(),
            reason),
        cause);
  }

  /** Returns false if the query must be executed again. */
  private boolean tryExecution(Instant queryTime, int executionCount) {
    try {
      executeQuery(
          queryTime,
          queryTime,
          caches -> new JobWrite(request, claim, caches, queryTime, this::advanceBase));
      return true;
    } catch (Exception e) { // Scala throws the checked SparkException undeclared.
      if (listCauses(e).anyMatch(JobEndedException.class::isInstance)) {
        checkEndedJob();
        return true;
      }
      Optional<Throwable> inconsistency = findInconsistency(e);
      if (inconsistency.isEmpty()) {
        throw e;
      }
      String reason = inconsistency.get().getMessage();
      if (executionCount == MAXIMUM_EXECUTION_COUNT || hasObservation()) {
        throw new StagewriteException(
            ErrorCode.FAILURE,
            String.format(
                Locale.ROOT,
                "Job '%s' published nothing after executionCount=%d. Call unpersist() on its caches, build the DataFrame again and repeat the write; persist caches with a storage level that uses the disk. %s",
                jobId,
                executionCount,
                reason),
            e);
      }
      LOGGER.warn("job={} executionCount={} is repeated: {}", jobId, executionCount, reason);
      CacheGuard.clearUnpinnedCaches(session, query);
      return false;
    }
  }

  /** Runs the query into a sink, and returns the guard of the caches that it read. */
  private CacheGuard executeQuery(
      Instant queryTime, Instant currentTime, Function<CacheGuard, BatchWrite> sinkFactory) {
    return session.withActive(
        () -> {
          RddGraph.checkReaderCounts(session, query);
          CacheGuard caches = new CacheGuard(session, query);
          DataSourceV2Relation target =
              DataSourceV2Relation.create(
                  new ExecutionTable(request, () -> sinkFactory.apply(caches)),
                  Option.empty(),
                  Option.empty());
          LogicalPlan pinnedQuery = QueryClock.pinClock(session, query, queryTime, currentTime);
          planQuery(
                  session,
                  AppendData.byName(
                      target, pinnedQuery, scala.collection.immutable.Map$.MODULE$.empty()))
              .assertCommandExecuted();
          return caches;
        });
  }

  private void advanceBase(CommitResult result) {
    Table table = request.table();
    try {
      BaseVersions.ofApplication().recordCommit(table, table.loadHead(), result);
    } catch (StagewriteException e) {
      // Thrown, it would report a published write as failed.
      LOGGER.warn(
          "job={} is committed, but a later overwrite needs base-version: {}",
          jobId,
          e.getMessage());
    }
  }

  static QueryExecution planQuery(SparkSession session, LogicalPlan plan) {
    return session.sessionState().executePlan(plan, CommandExecutionMode.ALL());
  }

  private static Stream<Throwable> listCauses(Throwable failure) {
    return Stream.iterate(failure, Objects::nonNull, Throwable::getCause);
  }

  private static Optional<Throwable> findInconsistency(Throwable failure) {
    return listCauses(failure)
        .filter(
            cause ->
                cause instanceof InconsistentInputException
                    || (cause instanceof SparkException
                        && String.valueOf(cause.getMessage()).contains(ROLLBACK_FAILURE)))
        .findFirst();
  }

  /** An {@code Observation} keeps the partial metrics of the first execution. */
  private boolean hasObservation() {
    return PlanNodes.listOperators(query).anyMatch(CollectMetrics.class::isInstance);
  }

  /** Lets cleanup reclaim the files of a job that no rerun can name. */
  private void abortJob() {
    try {
      JobStateMachine stateMachine = new JobStateMachine(request.table(), jobId);
      if (stateMachine.findState().isPresent()) {
        stateMachine.abortJob("The Spark write failed");
      }
    } catch (StagewriteException e) {
      // Thrown, it would replace the write's own failure.
      LOGGER.warn(
          "job={} was not aborted; cleanup aborts it after its deadline: {}",
          jobId,
          e.getMessage());
    }
  }
}
