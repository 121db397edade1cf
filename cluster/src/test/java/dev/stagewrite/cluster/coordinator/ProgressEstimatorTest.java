package dev.stagewrite.cluster.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.cluster.api.StageProgress;
import dev.stagewrite.cluster.scheduling.JobStatistics;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A scan of 1,000 bytes in 10 batches, whose output the planner estimates at 500 bytes. */
class ProgressEstimatorTest {
  private static List<StageProgress> estimateSizes(
      int batchCount, int stagedCount, JobStatistics.StageSizes measured) {
    return ProgressEstimator.addSizes(
        List.of(
            new StageProgress(
                0, "scan", List.of(), StageProgress.Status.RUNNING, batchCount, stagedCount),
            new StageProgress(1, "sum", List.of(0), StageProgress.Status.WAITING, null, 0)),
        List.of(
            new ProgressEstimator.PlannedSizes(1000, 500, 1, false),
            new ProgressEstimator.PlannedSizes(500, 1, 1, false)),
        List.of(measured, new JobStatistics.StageSizes(0, 0, 0)));
  }

  @Test
  void countsNoUndecidedStageForMergesOrHotKeys() {
    JobStatistics.StageSizes none = new JobStatistics.StageSizes(0, 0, 0);
    List<StageProgress> stages =
        ProgressEstimator.addSizes(
            List.of(
                new StageProgress(0, "scan", List.of(), StageProgress.Status.FINISHED, 1, 1),
                new StageProgress(1, "merge", List.of(0), StageProgress.Status.WAITING, null, 0),
                new StageProgress(2, "hot keys", List.of(1), StageProgress.Status.WAITING, null, 0),
                new StageProgress(3, "sum", List.of(1, 2), StageProgress.Status.WAITING, null, 0)),
            List.of(
                new ProgressEstimator.PlannedSizes(1000, 500, 1, false),
                new ProgressEstimator.PlannedSizes(500, 500, 1, true),
                ProgressEstimator.PlannedSizes.UNKNOWN,
                new ProgressEstimator.PlannedSizes(500, 1, 1, false)),
            List.of(new JobStatistics.StageSizes(1, 1000, 800), none, none, none));

    assertThat(stages).map(StageProgress::expectedInputBytes).containsExactly(1000L, 0L, 0L, 800L);
  }

  @Test
  void scanOfFewColumnsCountsWhatItFetches() {
    List<StageProgress> stages =
        ProgressEstimator.addSizes(
            List.of(new StageProgress(0, "scan", List.of(), StageProgress.Status.RUNNING, 10, 2)),
            List.of(new ProgressEstimator.PlannedSizes(1000, 500, 0.1, false)),
            List.of(new JobStatistics.StageSizes(2, 2000, 100)));

    assertThat(stages.get(0).stagedInputBytes()).isEqualTo(200);
    assertThat(stages.get(0).expectedInputBytes()).isEqualTo(1000);
  }

  @ParameterizedTest
  @CsvSource({
    "10, 0, 0, 0, 0, 0, 1000, 500",
    // The measured ratio of output to input replaces the planned one.
    "10, 2, 2, 200, 20, 200, 1000, 100",
    // A failover lost the measurements of some batches, or of all.
    "10, 4, 2, 200, 20, 400, 1000, 100",
    "10, 4, 0, 0, 0, 400, 1000, 500",
    // The first batches are the largest.
    "10, 2, 2, 500, 50, 500, 1060, 106",
    "10, 10, 10, 3000, 30, 3000, 3000, 30",
    "0, 0, 0, 0, 0, 0, 0, 1000"
  })
  void correctsThePlanByMeasurements(
      int batchCount,
      int stagedCount,
      int measuredCount,
      long inputBytes,
      long outputBytes,
      long expectedStagedBytes,
      long expectedScanBytes,
      long expectedSumBytes) {
    List<StageProgress> stages =
        estimateSizes(
            batchCount,
            stagedCount,
            new JobStatistics.StageSizes(measuredCount, inputBytes, outputBytes));

    assertThat(stages)
        .map(StageProgress::stagedInputBytes)
        .containsExactly(expectedStagedBytes, 0L);
    assertThat(stages)
        .map(StageProgress::expectedInputBytes)
        .containsExactly(expectedScanBytes, expectedSumBytes);
  }
}
