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
 */
record StagingSummary(String jobId, int stagedBatchCount, long rowCount, @Nullable Long version) {
  static StagingSummary ofCommitted(CommitResult result) {
    return new StagingSummary(result.jobId(), 0, 0, result.version());
  }

  /** Stages each batch of the inclusive range that has no record yet. */
  static StagingSummary stageBatches(
      Job job, int firstIndex, int lastIndex, IntFunction<Optional<Fragment>> stageBatch) {
    job.checkBatchIndex(firstIndex);
    job.checkBatchIndex(lastIndex);
    long rowCount = 0;
    for (int index = firstIndex; index <= lastIndex; index++) {
      int batchIndex = index;
      rowCount +=
          job.findFragment(index, null)
              .or(() -> stageBatch.apply(batchIndex))
              .orElseThrow(
                  () ->
                      StagewriteException.of(
                          ErrorCode.FAILURE, "The record of batch %d was deleted", batchIndex))
              .sumRowCounts();
    }
    return new StagingSummary(job.getId(), lastIndex - firstIndex + 1, rowCount, null);
  }
}
