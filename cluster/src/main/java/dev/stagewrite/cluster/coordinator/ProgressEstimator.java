package dev.stagewrite.cluster.coordinator;

import dev.stagewrite.cluster.api.StageProgress;
import dev.stagewrite.cluster.scheduling.JobStatistics;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Estimates the bytes that each stage of a job reads. It starts from the planner's estimates, and
 * corrects them by what the stage and its dependencies have measured so far.
 */
final class ProgressEstimator {
  /**
   * The planner's estimates of the stored sizes that a stage reads and writes.
   *
   * @param readFraction the share of its batches' input that it fetches, which is below 1 for a
   *     scan of few columns
   * @param isOptional whether it usually gets no batches, so that it counts only once it has some
   */
  record PlannedSizes(long inputBytes, long outputBytes, double readFraction, boolean isOptional) {
    static final PlannedSizes UNKNOWN = new PlannedSizes(0, 0, 1, true);
  }

  private ProgressEstimator() {}

  /** Returns {@code stages} with their sizes. All lists are by stage index. */
  static List<StageProgress> addSizes(
      List<StageProgress> stages,
      List<PlannedSizes> planned,
      List<JobStatistics.StageSizes> measured) {
    double[] outputErrorBytes = new double[stages.size()];
    List<StageProgress> results = new ArrayList<>();
    for (StageProgress stage : stages) {
      PlannedSizes plan = planned.get(stage.stageIndex());
      JobStatistics.StageSizes sizes = measured.get(stage.stageIndex());
      double estimatedBytes =
          Math.max(
              0,
              (double) plan.inputBytes()
                  + stage.dependencies().stream()
                      .mapToDouble(index -> outputErrorBytes[index])
                      .sum());
      double measuredBytes = (double) sizes.inputBytes() * plan.readFraction();
      int batchCount = Objects.requireNonNullElse(stage.batchCount(), 1);
      double stagedBytes =
          stage.stagedBatchCount()
              * (sizes.batchCount() > 0
                  ? measuredBytes / sizes.batchCount()
                  : estimatedBytes / Math.max(1, batchCount));
      // The largest batches run first, so an extrapolation from the staged ones is too high. It
      // replaces the estimate only late in the stage.
      double missingFraction =
          batchCount == 0 ? 0 : 1 - (double) stage.stagedBatchCount() / batchCount;
      double stagedFraction = 1 - missingFraction;
      double countWeight = stagedFraction * stagedFraction;
      double expectedBytes =
          stagedBytes
              + (1 - countWeight) * Math.max(0, estimatedBytes - stagedBytes)
              + stagedFraction * missingFraction * stagedBytes;
      double outputRatio =
          measuredBytes > 0
              ? (double) sizes.outputBytes() / measuredBytes
              : (double) plan.outputBytes() / (double) Math.max(1, plan.inputBytes());
      // The dependent of a stage without batches reads that stage's input.
      if (!plan.equals(PlannedSizes.UNKNOWN)) {
        outputErrorBytes[stage.stageIndex()] =
            (batchCount == 0 ? estimatedBytes : expectedBytes * outputRatio)
                - (double) plan.outputBytes();
      }
      results.add(
          plan.isOptional() && stage.batchCount() == null
              ? stage
              : stage.withInputBytes(Math.round(expectedBytes), Math.round(stagedBytes)));
    }
    return results;
  }
}
