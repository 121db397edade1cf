package dev.stagewrite.flight;

import dev.stagewrite.cluster.api.JobKey;
import dev.stagewrite.cluster.api.JobProgress;
import dev.stagewrite.cluster.api.JobService;
import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.cluster.api.SqlService;
import dev.stagewrite.cluster.api.SqlSubmission;
import dev.stagewrite.cluster.api.StatementResult;
import dev.stagewrite.cluster.api.SubmissionKey;
import dev.stagewrite.cluster.coordinator.NotActiveException;
import dev.stagewrite.cluster.coordinator.UserSession;
import dev.stagewrite.cluster.http.CoordinatorClient;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.planner.QueryExplanation;
import dev.stagewrite.planner.request.QueryRequest;
import java.util.function.Function;

/**
 * Calls this coordinator while it is active, and otherwise the active one with the user's token.
 */
record ActiveCoordinator(ClientCall call, Function<String, CoordinatorClient> clientFactory)
    implements JobService, SqlService {
  @Override
  public JobProgress submitJob(JobSubmission submission) {
    return callJobs(jobs -> jobs.submitJob(submission));
  }

  @Override
  public JobProgress awaitSubmission(SubmissionKey key) {
    return callJobs(jobs -> jobs.awaitSubmission(key));
  }

  @Override
  public JobProgress abortJob(JobKey key) {
    return callJobs(jobs -> jobs.abortJob(key));
  }

  @Override
  public QueryExplanation explainQuery(QueryRequest request) {
    return callJobs(jobs -> jobs.explainQuery(request));
  }

  @Override
  public StatementResult submitStatement(SqlSubmission submission) {
    return callActive(
        session -> session.submitStatement(submission),
        client -> client.submitStatement(submission));
  }

  private <T> T callJobs(Function<JobService, T> operation) {
    return callActive(operation::apply, operation::apply);
  }

  /** The HTTP client repeats a request until a failover or an outage of the store has ended. */
  private <T> T callActive(
      Function<UserSession, T> localCall, Function<CoordinatorClient, T> remoteCall) {
    try {
      return localCall.apply(call.getSession());
    } catch (RuntimeException e) {
      if (!(e instanceof NotActiveException)
          && StagewriteException.getCodeOf(e) != ErrorCode.STORE_UNAVAILABLE) {
        throw e;
      }
      return remoteCall.apply(clientFactory.apply(call.getToken()));
    }
  }
}
