package dev.stagewrite.core;

/** The kinds of failure that callers handle differently, each with its process exit code. */
public enum ErrorCode {
  /** Any failure without a more specific code. */
  FAILURE(1, true),
  /** The store did not answer, or asked for a retry. A write may or may not have been applied. */
  STORE_UNAVAILABLE(1, true),
  /** The store or the file system has refused access. A grant can make the same call succeed. */
  ACCESS_DENIED(1, true),
  /** A pinned object is missing or has a different ETag. */
  OBJECT_CHANGED(7, false),
  /** The job was aborted and can never commit. */
  JOB_ABORTED(7, false),
  /** A statement was published earlier, but a rollback, a restore or a drop has undone it. */
  JOB_UNDONE(2, false),
  /** Invalid usage, query or input. Nothing was published. */
  INVALID_INPUT(2, false),
  /** The commit was refused because some batches have no fragment record. */
  FRAGMENTS_MISSING(3, true),
  /** The commit was refused because the table changed. */
  CONFLICT(4, false),
  /** The commit may or may not have happened. Committing the job again resolves it. */
  OUTCOME_UNKNOWN(5, true),
  /** Stored data differs from what was recorded. */
  VERIFICATION_MISMATCH(6, false),
  /** A rerun gave other rows than the job, and the query allows several results. */
  RESULT_NOT_DETERMINED(8, false),
  /** A batch read a value or a file that the query cannot process, as in a failed cast. */
  DATA_ERROR(7, false),
  /** A stored record or manifest is damaged, or contradicts another. */
  CORRUPT_DATA(7, false),
  /** A stored record has a version or a property that this release does not know. */
  UNSUPPORTED_FORMAT(7, false);

  private final int exitCode;
  private final boolean isRetryable;

  ErrorCode(int exitCode, boolean isRetryable) {
    this.exitCode = exitCode;
    this.isRetryable = isRetryable;
  }

  public int getExitCode() {
    return exitCode;
  }

  /** Returns whether the same call can succeed later, with no change to its arguments or inputs. */
  public boolean isRetryable() {
    return isRetryable;
  }

  /**
   * Returns whether the failure is an answer about the object or the request: it is missing,
   * damaged, invalid or denied. Any other failure may be temporary and shows nothing, so a caller
   * must not continue as if the object were absent.
   */
  public boolean isConclusive() {
    return this != FAILURE && this != STORE_UNAVAILABLE && this != OUTCOME_UNKNOWN;
  }
}
