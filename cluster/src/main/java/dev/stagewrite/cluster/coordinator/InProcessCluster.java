package dev.stagewrite.cluster.coordinator;

import dev.stagewrite.cluster.api.JobKey;
import dev.stagewrite.cluster.api.JobProgress;
import dev.stagewrite.cluster.api.JobService;
import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.cluster.api.SqlService;
import dev.stagewrite.cluster.api.SubmissionKey;
import dev.stagewrite.cluster.concurrent.SystemTaskRunner;
import dev.stagewrite.cluster.messages.RecordCache;
import dev.stagewrite.cluster.scheduling.EventCounters;
import dev.stagewrite.cluster.statement.StatementService;
import dev.stagewrite.cluster.worker.Worker;
import dev.stagewrite.cluster.worker.WorkerSettings;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.planner.QueryExplanation;
import dev.stagewrite.planner.request.QueryRequest;
import java.time.Duration;

/**
 * Runs jobs with the coordinator's and the worker's code in this process, without a lease or a
 * network. Threads and engines start as batches need them.
 */
public final class InProcessCluster implements JobService, AutoCloseable {
  private static final long EPOCH = 1;
  private static final Duration DRAIN_TIMEOUT = Duration.ofMinutes(1);
  private final JobBackend backend;
  private final JobManager manager;
  private final Worker worker;
  private final SqlService statements;

  /** Starts a coordinator and one worker. */
  public InProcessCluster(Environment uncached, WorkerSettings settings) {
    Environment environment = uncached.withStore(new RecordCache(uncached.store()));
    backend = new QueryBackend(environment);
    manager =
        new JobManager(
            environment,
            SystemTaskRunner.INSTANCE,
            backend,
            EPOCH,
            new EventCounters(),
            () -> true);
    worker = new Worker(environment, settings);
    worker.connectInProcess(manager.getScheduler(), EPOCH);
    statements =
        new StatementService(
            environment,
            manager,
            isCancelled -> backend.createEvaluator(null, isCancelled),
            /* distributesQueries= */ false);
  }

  public SqlService getStatements() {
    return statements;
  }

  @Override
  public JobProgress submitJob(JobSubmission submission) {
    return manager.submitJob(submission);
  }

  @Override
  public JobProgress awaitSubmission(SubmissionKey key) {
    return manager.awaitSubmission(key);
  }

  @Override
  public JobProgress abortJob(JobKey key) {
    return manager.abortJob(key);
  }

  @Override
  public QueryExplanation explainQuery(QueryRequest request) {
    return manager.explainQuery(request);
  }

  /** Stops the worker, then reclaims the losing attempts and the records of the jobs that ended. */
  @Override
  public void close() {
    worker.drainAttempts(DRAIN_TIMEOUT);
    worker.close();
    manager.stopManager();
    backend.close();
    manager.cleanEndedJobs();
  }
}
