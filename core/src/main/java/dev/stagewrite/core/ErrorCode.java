package dev.stagewrite.core;

/** The kinds of failure that callers handle differently, each with its process exit code. */
public enum ErrorCode {
  /** Any failure without a more specific code. */
  FAILURE(1),
  /** The store did not answer, or asked for a retry. A write may or may not have been applied. */
  STORE_UNAVAILABLE(1),
  /** A pinned object is missing or has a different ETag. */
  OBJECT_CHANGED(1),
  /** The job was aborted and can never commit. */
  JOB_ABORTED(1),
  /** Invalid usage, query or input. Nothing was published. */
  INVALID_INPUT(2),
  /** The commit was refused because some batches have no fragment record. */
  FRAGMENTS_MISSING(3),
  /** The commit was refused because the table changed. */
  CONFLICT(4),
  /** The commit may or may not have happened. Committing the job again resolves it. */
  OUTCOME_UNKNOWN(5),
  /** Stored data differs from what was recorded. */
  VERIFICATION_MISMATCH(6);

  private final int exitCode;

  ErrorCode(int exitCode) {
    this.exitCode = exitCode;
  }

  public int getExitCode() {
    return exitCode;
  }
}
