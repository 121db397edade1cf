package dev.stagewrite.cluster.api;

import java.util.function.Consumer;

/** What a client asks of a coordinator, in process or over HTTP. */
public interface JobService {
  /** Opens or resumes a job and starts running it. Idempotent. */
  JobProgress submitJob(JobSubmission submission);

  /** Returns a job's progress, after waiting a short time for the job to end. */
  JobProgress awaitProgress(JobKey key);

  /**
   * Submits a job, reports its progress until it ends, and returns its final progress or throws its
   * failure.
   */
  default JobProgress runJob(JobSubmission submission, Consumer<JobProgress> listener) {
    JobProgress progress = submitJob(submission);
    while (progress.result() == null && progress.failure() == null) {
      listener.accept(progress);
      progress = awaitProgress(progress.key());
    }
    if (progress.failure() != null) {
      throw progress.failure().toException();
    }
    listener.accept(progress);
    return progress;
  }
}
