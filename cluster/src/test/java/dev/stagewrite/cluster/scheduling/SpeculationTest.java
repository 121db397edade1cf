package dev.stagewrite.cluster.scheduling;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Simulates a job of large batches that ends with small ones, as the planner writes it. */
class SpeculationTest {
  private static final int WORKER_COUNT = 64;
  private static final List<Long> INPUT_SIZES =
      IntStream.range(0, 8 * WORKER_COUNT)
          .mapToObj(index -> index < 4 * WORKER_COUNT ? 160_000_000L : 40_000_000L)
          .toList();

  private static SimulatedWorkers.Result runJob(
      IntToDoubleFunction slowdownOfWorker,
      double storeBytesPerWorkerSecond,
      double transferDeviation) {
    List<Double> slowdowns =
        IntStream.range(0, WORKER_COUNT).mapToDouble(slowdownOfWorker).boxed().toList();
    return new SimulatedWorkers(
            1, slowdowns, storeBytesPerWorkerSecond * WORKER_COUNT, transferDeviation)
        .runJob(INPUT_SIZES);
  }

  @Test
  void duplicatesUnderOnePercentOnSaturatedStoreWithUnevenWorkers() {
    assertThat(runJob(index -> 1 + index % 2, 25e6, 0.5).speculativeAttemptCount())
        .isLessThan(INPUT_SIZES.size() / 100);
  }

  @Test
  void duplicatesLargeBatchOfSlowWorkerBeforeSlotsAreIdle() {
    SimulatedWorkers.Result result = runJob(index -> index == 0 ? 10 : 1, 400e6, 0.1);
    assertThat(result.speculativeAttemptCount()).isBetween(1L, 3L);
    assertThat(result.wallSeconds()).isLessThan(1.1 * runJob(index -> 1, 400e6, 0.1).wallSeconds());
  }
}
