package dev.stagewrite.core.status;

import org.jspecify.annotations.Nullable;

/**
 * The status of one job. A null component is unknown or does not apply.
 *
 * @param openedAt in ISO 8601 form
 * @param deadline when cleanup may abort the unfinished job, in ISO 8601 form
 * @param missingBatches the first intervals of batch indexes that are not staged
 */
public record JobSummary(
    String jobId,
    Status status,
    String openedAt,
    @Nullable String deadline,
    @Nullable String mode,
    @Nullable Long baseVersion,
    @Nullable Long version,
    @Nullable Integer batchCount,
    @Nullable Integer stagedBatchCount,
    @Nullable Long rowCount,
    @Nullable Long fileCount,
    @Nullable Long sizeBytes,
    @Nullable String missingBatches,
    @Nullable String abortReason) {
  /** The phases of a job as users see them. */
  public enum Status {
    OPEN,
    COMMITTING,
    COMMITTED,
    /** Committed, and since undone by a rollback. */
    ROLLED_BACK,
    /** Committed, but another engine has expired the snapshots that would show a rollback. */
    ROLLBACK_UNKNOWN,
    ABORTED
  }
}
