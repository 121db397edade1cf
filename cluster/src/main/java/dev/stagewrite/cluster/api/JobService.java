package dev.stagewrite.cluster.api;

import dev.stagewrite.query.QueryRequest;
import dev.stagewrite.query.planner.QueryExplanation;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** What a client asks of a coordinator, in process or over HTTP. */
public interface JobService {
  /**
   * Opens, resumes or attaches to a job, and returns as {@link #awaitProgress} does. Idempotent.
   */
  JobProgress submitJob(JobSubmission submission);

  /** Returns a job's progress, after waiting a short time for the job to end. */
  JobProgress awaitProgress(JobKey key);

  /** Aborts a job unless it is committed, and returns its outcome. */
  JobProgress abortJob(JobKey key);

  /** Plans a request and writes nothing. */
  QueryExplanation explainQuery(QueryRequest request);

  /**
   * Submits a job, reports its progress until it ends, and returns its final progress or throws its
   * failure.
   */
  default JobProgress runJob(JobSubmission submission, Consumer<JobProgress> listener) {
    return awaitEnd(
        submitJob(submission),
        listener,
        () -> {
          JobProgress progress = awaitProgress(submission.toKey());
          // The previous coordinator failed before it registered the job.
          return progress.phase() == JobProgress.Phase.NOT_RUNNING
              ? submitJob(submission)
              : progress;
        });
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
    listener.accept(progress);
    return progress;
  }
}
