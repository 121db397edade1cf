package dev.stagewrite.spark;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.JobStateMachine;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.spark.SparkException;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.catalyst.plans.logical.AppendData;
import org.apache.spark.sql.catalyst.plans.logical.CollectMetrics;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.execution.CommandExecutionMode;
import org.apache.spark.sql.execution.QueryExecution;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import scala.Option;

/**
 * Executes the query of one {@code save} call, and repeats it if its tasks may have read two
 * computations of their input.
 */
final class QueryWriter {
  private static final Logger LOGGER = LoggerFactory.getLogger(QueryWriter.class);
  private static final int MAXIMUM_EXECUTION_COUNT = 4;
  private static final String STREAMING_PACKAGE = "org.apache.spark.sql.execution.streaming";

  /** The scheduler reports this failure without an error class. */
  private static final String ROLLBACK_FAILURE = "A shuffle map stage with indeterminate output";

  private final JobRequest request;
  private final String jobId;
  private final Dataset<Row> rows;
  private final LogicalPlan query;

  QueryWriter(JobRequest request, Dataset<Row> rows) {
    this.request = request;
    this.jobId = request.options().jobId();
    this.rows = rows;
    this.query = rows.queryExecution().analyzed();
  }

  /** Handles a job that has ended. Throws unless it committed the same query. */
  void skipWrite() {
    long version = request.checkCommittedQuery();
    MicroBatchWrites.recordWrite((SparkSession) rows.sparkSession(), request, query);
    LOGGER.warn("job={} was already committed as version {}; nothing is written", jobId, version);
    // A stateful stream commits its state only if the micro-batch is consumed.
    if (PlanNodes.listInputRdds(query, rdd -> true).stream()
        .anyMatch(rdd -> rdd.getClass().getName().startsWith(STREAMING_PACKAGE))) {
      rows.write().format("noop").mode("append").save();
    }
  }

  void writeRows() {
    // A copy, so that the settings affect no other query of the user's session.
    SparkSession session = ((SparkSession) rows.sparkSession()).cloneSession();
    ShuffleGuard.enableChecksums(session.sessionState().conf());
    SchedulerHistory.loadHistory(session.sparkContext()); // Starts the recording.
    boolean isCommitted = false;
    try {
      for (int executionCount = 1; !isCommitted; executionCount++) {
        isCommitted = tryExecution(session, executionCount);
      }
      MicroBatchWrites.recordWrite(session, request, query);
    } finally {
      if (!isCommitted && request.options().isJobIdGenerated()) {
        abortJob();
      }
    }
  }

  /** Returns false if the query must be executed again. */
  private boolean tryExecution(SparkSession session, int executionCount) {
    BroadcastCaches broadcastCaches = new BroadcastCaches(session, query);
    try {
      return session.withActive(
          () -> {
            executeQuery(session, broadcastCaches);
            return true;
          });
    } catch (Exception e) { // Scala throws the checked SparkException undeclared.
      Optional<Throwable> inconsistency = findInconsistency(e);
      if (inconsistency.isEmpty()) {
        throw e;
      }
      if (!broadcastCaches.isEmpty()) {
        throw BroadcastCaches.createRefusal(e);
      }
      String reason = inconsistency.get().getMessage();
      if (executionCount == MAXIMUM_EXECUTION_COUNT || hasObservation()) {
        throw new StagewriteException(
            ErrorCode.FAILURE,
            String.format(
                Locale.ROOT,
                "Job '%s' published nothing after executionCount=%d. Build the DataFrame again and repeat the write; persist caches with a storage level that uses the disk. %s",
                jobId,
                executionCount,
                reason),
            e);
      }
      LOGGER.warn("job={} executionCount={} is repeated: {}", jobId, executionCount, reason);
      // An RDD would keep reading the former buffers of a cleared cache.
      if (CacheGuard.findCachesReadByRdds(session, query).isEmpty()) {
        CacheGuard.clearCaches(session, query, cache -> true);
      }
      return false;
    }
  }

  private void executeQuery(SparkSession session, BroadcastCaches broadcastCaches) {
    CacheGuard caches = new CacheGuard(session, query);
    broadcastCaches.checkRowCounts(caches);
    DataSourceV2Relation target =
        DataSourceV2Relation.create(
            new ExecutionTable(request, caches, session, query), Option.empty(), Option.empty());
    planQuery(
            session,
            AppendData.byName(target, query, scala.collection.immutable.Map$.MODULE$.empty()))
        .assertCommandExecuted();
  }

  static QueryExecution planQuery(SparkSession session, LogicalPlan plan) {
    return session.sessionState().executePlan(plan, CommandExecutionMode.ALL());
  }

  private static Optional<Throwable> findInconsistency(Throwable failure) {
    return Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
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
