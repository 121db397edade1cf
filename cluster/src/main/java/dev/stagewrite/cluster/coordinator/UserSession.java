package dev.stagewrite.cluster.coordinator;

import dev.stagewrite.cluster.api.JobComparison;
import dev.stagewrite.cluster.api.JobKey;
import dev.stagewrite.cluster.api.JobProfile;
import dev.stagewrite.cluster.api.JobProgress;
import dev.stagewrite.cluster.api.JobService;
import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.cluster.api.SqlService;
import dev.stagewrite.cluster.api.SqlSubmission;
import dev.stagewrite.cluster.api.StatementResult;
import dev.stagewrite.cluster.api.SubmissionKey;
import dev.stagewrite.cluster.statement.StatementService;
import dev.stagewrite.core.storage.UserRights;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.planner.QueryExplanation;
import dev.stagewrite.planner.request.QueryRequest;
import dev.stagewrite.query.statement.SqlRequest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A coordinator as one user sees it. Every interface calls it. It checks the table of a request
 * against the user's rights, since the coordinator answers some requests from its memory. All other
 * locations are checked by the store of the request's {@link Environment}. Thread-safe.
 */
public final class UserSession implements JobService, SqlService {
  private final Coordinator coordinator;
  private final Environment environment;
  private final JobBackend backend;
  private final JobService jobs = new PermittedJobs();
  private final SqlService statements;

  /** {@code environment} has the user's rights. */
  UserSession(Coordinator coordinator, Environment environment, JobBackend backend) {
    this.coordinator = coordinator;
    this.environment = environment;
    this.backend = backend;
    this.statements =
        new StatementService(
            environment,
            jobs,
            isCancelled -> backend.createEvaluator(environment.getRights(), isCancelled),
            /* distributesQueries= */ true);
  }

  /** Returns an environment whose store refuses what the user may not access. */
  public Environment getEnvironment() {
    return environment;
  }

  /** Returns null for an administrator. */
  public @Nullable UserRights getRights() {
    return environment.getRights();
  }

  @Override
  public JobProgress submitJob(JobSubmission submission) {
    coordinator.checkActive();
    return jobs.submitJob(submission);
  }

  @Override
  public JobProgress awaitSubmission(SubmissionKey key) {
    coordinator.checkActive();
    return jobs.awaitSubmission(key);
  }

  @Override
  public JobProgress abortJob(JobKey key) {
    coordinator.checkActive();
    return jobs.abortJob(key);
  }

  @Override
  public QueryExplanation explainQuery(QueryRequest request) {
    coordinator.checkActive();
    return jobs.explainQuery(request);
  }

  @Override
  public List<String> listAbortedJobIds(SqlRequest script) {
    coordinator.checkActive();
    return statements.listAbortedJobIds(script);
  }

  @Override
  public StatementResult submitStatement(SqlSubmission submission) {
    coordinator.checkActive();
    return statements.submitStatement(submission);
  }

  /** Compares a request with the stored job that has its id. */
  public JobComparison compareJob(QueryRequest request) {
    coordinator.checkActive();
    return backend.compareJob(request, getRights());
  }

  /** Returns the profile of a running or stopped job. */
  public JobProfile getProfile(JobKey key) {
    coordinator.checkActive();
    environment.checkRead(key.table());
    return coordinator.getProfile(key);
  }

  /** Returns the cluster's status with only the jobs of the tables that the user may read. */
  public ClusterStatus readStatus() {
    ClusterStatus status = coordinator.readStatus();
    UserRights rights = getRights();
    return new ClusterStatus(
        status.name(),
        status.role(),
        status.epoch(),
        status.activeName(),
        status.jobs().stream()
            .filter(job -> rights == null || rights.canRead(job.progress().key().table()))
            .toList(),
        status.workers(),
        status.throughput());
  }

  /** Checks only the rights, so that a running statement outlasts a late renewal of the lease. */
  private final class PermittedJobs implements JobService {
    @Override
    public JobProgress submitJob(JobSubmission submission) {
      environment.checkWrite(submission.query().table());
      return coordinator.submitJob(submission.withRights(getRights()));
    }

    @Override
    public JobProgress awaitSubmission(SubmissionKey key) {
      environment.checkRead(key.table());
      return coordinator.awaitSubmission(key);
    }

    @Override
    public JobProgress abortJob(JobKey key) {
      environment.checkWrite(key.table());
      return coordinator.abortJob(key);
    }

    @Override
    public QueryExplanation explainQuery(QueryRequest request) {
      return coordinator.callManager(manager -> manager.explainQuery(request, getRights()));
    }
  }
}
