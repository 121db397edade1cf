package dev.stagewrite.planner.adaptive;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.Stage;
import dev.stagewrite.plan.JobStages;
import dev.stagewrite.plan.StagePlan;
import dev.stagewrite.plan.StageSummary;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.IntPredicate;

/**
 * A query stage of an unfinished job, for a scheduler that has no coordinator.
 *
 * @param isRunnable whether the stage has missing batches, and all its dependencies are staged
 */
public record StageProgress(
    @JsonUnwrapped StageSummary summary, int stagedBatchCount, boolean isRunnable) {

  /**
   * Writes each stage record that is due, adds its batches to {@code missingIndexes}, and describes
   * all stages.
   *
   * @param missingIndexes the unstaged batches of the stages whose records {@code job} has read
   */
  public static List<StageProgress> advanceStages(Job job, BitSet missingIndexes) {
    IntPredicate isComplete =
        index ->
            job.getKnownBatchCount(index).isPresent()
                && countMissingBatches(job, index, missingIndexes) == 0;
    StageResolver resolver = new StageResolver(job);
    JobStages stages = new JobStages(job);
    List<StagePlan> plans = new ArrayList<>(stages.getPlan().stages());
    List<StageProgress> progress = new ArrayList<>();
    for (Stage stage : job.getPlan().stages()) {
      int index = progress.size();
      boolean isReady = stage.dependencies().stream().allMatch(isComplete::test);
      if (isReady && job.getKnownBatchCount(index).isEmpty()) {
        missingIndexes.set(
            stage.firstBatchIndex(), stage.firstBatchIndex() + resolver.resolveStage(index));
      }
      OptionalInt batchCount = job.getKnownBatchCount(index);
      if (batchCount.isPresent()) {
        plans.set(index, stages.readDecision(index).plan());
      }
      int missingCount = countMissingBatches(job, index, missingIndexes);
      progress.add(
          new StageProgress(
              StageSummary.of(
                  stages.getPlan().withStages(plans),
                  index,
                  stage.dependencies(),
                  stage.firstBatchIndex(),
                  batchCount.isPresent() ? batchCount.getAsInt() : null),
              batchCount.orElse(0) - missingCount,
              isReady && missingCount > 0));
    }
    return progress;
  }

  private static int countMissingBatches(Job job, int stageIndex, BitSet missingIndexes) {
    Stage stage = job.getPlan().stages().get(stageIndex);
    return missingIndexes
        .get(stage.firstBatchIndex(), stage.firstBatchIndex() + stage.reservedBatchCount())
        .cardinality();
  }
}
