package dev.stagewrite.core.commit;

import dev.stagewrite.core.job.CommitResult;
import dev.stagewrite.core.job.Fragment;
import dev.stagewrite.core.job.JobPlan;
import org.jspecify.annotations.Nullable;

/**
 * A number of staged batches, and what they would publish. An intermediate batch counts only in
 * {@code batchCount}.
 */
public record StagedTotals(int batchCount, long rowCount, long fileCount, long sizeBytes) {
  /** The totals of no batches. */
  public static final StagedTotals ZERO = new StagedTotals(0, 0, 0, 0);

  /** Returns the totals of one batch. */
  public static StagedTotals of(JobPlan plan, Fragment fragment) {
    return !plan.isPublished(fragment.batchIndex())
        ? new StagedTotals(1, 0, 0, 0)
        : new StagedTotals(
            1, fragment.sumRowCounts(), fragment.files().size(), fragment.sumSizeBytes());
  }

  CommitResult toResult(String jobId, long version, @Nullable Long removedRowCount) {
    return new CommitResult(
        jobId, version, batchCount, rowCount, fileCount, sizeBytes, removedRowCount);
  }

  /** Returns the sum of both totals. */
  public StagedTotals addTotals(StagedTotals other) {
    return new StagedTotals(
        batchCount + other.batchCount,
        rowCount + other.rowCount,
        fileCount + other.fileCount,
        sizeBytes + other.sizeBytes);
  }
}
