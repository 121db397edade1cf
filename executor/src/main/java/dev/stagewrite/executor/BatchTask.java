package dev.stagewrite.executor;

import dev.stagewrite.core.job.Attempt;
import dev.stagewrite.core.job.Fragment;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.plan.BatchDescription;
import dev.stagewrite.plan.ReadMode;
import dev.stagewrite.plan.StageDecision;
import dev.stagewrite.plan.StageKind;
import dev.stagewrite.plan.StagePlan;
import dev.stagewrite.plan.TableSink;
import org.jspecify.annotations.Nullable;

/**
 * What one attempt has to do.
 *
 * @param isOnlyBatch whether the stage has no other batch
 * @param readsSingleCopies whether it reads a divided exchange that a worker's loss can destroy
 * @param lostRecord the batch's record, if the attempt is to replace the exchange data that it
 *     names
 * @param isRepetition whether the batch may have had an earlier attempt
 */
record BatchTask(
    int stageIndex,
    int batchIndex,
    StageDecision decision,
    BatchDescription description,
    boolean isOnlyBatch,
    boolean readsSingleCopies,
    @Nullable Fragment lostRecord,
    boolean isRepetition) {
  Attempt startAttempt(Job job) {
    Attempt attempt = job.startAttempt(batchIndex);
    if (isRepetition) {
      attempt.markAsRepetition();
    }
    return attempt;
  }

  StagePlan getStage() {
    return decision.plan();
  }

  /** Returns whether the batch can run in several passes, each over a part of its key hashes. */
  boolean isDivisible() {

    // Every pass would repeat the rows of a scan. A merge batch has no hash table.
    return getStage().kind() != StageKind.MERGE
        && description.splits().isEmpty()
        && getStage().listExchanges(ReadMode.PARTITIONED).stream()
            .anyMatch(source -> description.ranges().containsKey(source.viewName()));
  }

  /** Returns whether the batch reads sort ranges, which a pass cannot divide by a hash. */
  boolean readsSortRanges() {
    return getStage().sink() instanceof TableSink sink
        && sink.arrangement() == TableSink.Arrangement.SORT_RANGES;
  }
}
