package dev.stagewrite.cli.job;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.CommitResult;
import dev.stagewrite.core.job.Fragment;
import dev.stagewrite.core.job.Job;
import java.util.Optional;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The result of {@code job run-batch} and {@code job stage}.
 *
 * @param version present if the job is already committed, in which case nothing was staged
 * @param areFilesUsed for {@code job stage}, whether the batch consists of this call's files
 * @param hasSameRows if they were not used, whether the batch has their rows; null if unknown
 */
record StagingSummary(
    String jobId,
    int stagedBatchCount,
    long rowCount,
    @Nullable Long version,
    @Nullable Boolean areFilesUsed,
    @Nullable Boolean hasSameRows) {
  static StagingSummary ofCommitted(CommitResult result) {
    return new StagingSummary(result.jobId(), 0, 0, result.version(), null, null);
  }

  StagingSummary withUnusedFiles(@Nullable Boolean areRowsEqual) {
    return new StagingSummary(jobId, stagedBatchCount, rowCount, version, false, areRowsEqual);
  }

  /** Stages each batch of the inclusive range that has no record yet. */
  static StagingSummary stageBatches(
      Job job, int firstIndex, int lastIndex, IntFunction<Optional<Fragment>> stageBatch) {
    job.checkBatchIndex(firstIndex);
    job.checkBatchIndex(lastIndex);
    long rowCount = 0;
    for (int index = firstIndex; index <= lastIndex; index++) {
      rowCount += stageUnlessRecorded(job, index, stageBatch).sumRowCounts();
    }
    return new StagingSummary(job.getId(), lastIndex - firstIndex + 1, rowCount, null, null, null);
  }

  /** Returns the record of a batch, which {@code stageBatch} creates if there is none. */
  static Fragment stageUnlessRecorded(
      Job job, int index, IntFunction<Optional<Fragment>> stageBatch) {
    return job.findFragment(index, null)
        .or(() -> stageBatch.apply(index))
        .orElseThrow(
            () ->
                StagewriteException.of(
                    ErrorCode.FAILURE, "The record of batch %d was deleted", index));
  }
}
