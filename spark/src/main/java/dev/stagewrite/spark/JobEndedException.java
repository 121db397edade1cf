package dev.stagewrite.spark;

/** Another process committed or aborted the job while this driver ran its query. */
final class JobEndedException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  JobEndedException(String jobId) {
    super("Job '" + jobId + "' was ended by another process");
  }
}
