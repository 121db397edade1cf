package dev.stagewrite.cluster.api;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.planner.QueryExplanation;
import dev.stagewrite.planner.request.QueryRequest;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** What a client asks of a coordinator, in process or over HTTP. */
public interface JobService {
  /**
   * Opens, resumes or attaches to a job, and returns as {@link #awaitProgress} does. Repeat it
   * while the phase is PLANNING, because a failover loses a job that is not stored yet.
   */
  JobProgress submitJob(JobSubmission submission);

  /** Returns a job's progress, after waiting a short time for the job to end. */
  default JobProgress awaitProgress(JobKey key) {
    return awaitSubmission(SubmissionKey.of(key, null));
  }

  /**
   * Returns as {@link #awaitProgress} does, but never with the outcome of another submission. The
   * phase is NOT_RUNNING if the coordinator does not know this one and the job is stored. The
   * client then sends {@link JobSubmission#toResumeOnly}.
   */
  JobProgress awaitSubmission(SubmissionKey key);

  /** Aborts a job unless it is committed, and returns its outcome. */
  JobProgress abortJob(JobKey key);

  /** Plans a request and writes nothing. */
  QueryExplanation explainQuery(QueryRequest request);

  /**
   * Submits a job, reports its progress until it ends, and returns its final progress or throws its
   * failure. Each call is a new submission, with a new id.
   */
  default JobProgress runJob(JobSubmission request, Consumer<JobProgress> listener) {
    JobSubmission submission = request.withSubmissionId(JobSubmission.generateSubmissionId());
    JobProgress first = submitJob(submission);
    while (first.phase() == JobProgress.Phase.PLANNING) {
      listener.accept(first);
      first = submitJob(submission);
    }
    JobProgress outcome =
        awaitEnd(
            first,
            listener,
            () -> {
              JobProgress progress = awaitSubmission(submission.toSubmissionKey());
              return progress.phase() == JobProgress.Phase.NOT_RUNNING
                  ? submitJob(submission.toResumeOnly())
                  : progress;
            });
    if (submission.shouldCommit() && outcome.result() == null) {
      throw StagewriteException.of(
          ErrorCode.FAILURE,
          "Job '%s' has phase=%s, but a commit was requested. Repeat the submission",
          outcome.key().jobId(),
          outcome.phase());
    }
    return outcome;
  }

  /** Follows a job that another client submitted, as {@link #runJob} does. */
  default JobProgress followJob(JobKey key, Consumer<JobProgress> listener) {
    return awaitEnd(awaitProgress(key), listener, () -> awaitProgress(key));
  }

  private static JobProgress awaitEnd(
      JobProgress first, Consumer<JobProgress> listener, Supplier<JobProgress> poll) {
    JobProgress progress = first;
    while (!progress.hasEnded()) {
      listener.accept(progress);
      progress = poll.get();
    }
    if (progress.failure() != null) {
      throw progress.failure().toException();
    }
    if (progress.phase() == JobProgress.Phase.COMMITTED && progress.result() != null) {
      progress.result().checkDefect();
    }
    listener.accept(progress);
    return progress;
  }
}
