package dev.stagewrite.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.Parallelism;
import java.util.concurrent.atomic.LongAdder;
import org.junit.jupiter.api.Test;

/**
 * Runs seeds of the simulation. The properties {@code simulation.first-seed} and {@code
 * simulation.seed-count} choose them.
 */
class SimulationTest {
  private static final long FIRST_SEED = Long.getLong("simulation.first-seed", 0);
  private static final int SEED_COUNT = Integer.getInteger("simulation.seed-count", 5000);

  @Test
  void keepsPromisesUnderEverySeed() {
    LongAdder requestCount = new LongAdder();
    LongAdder versionCount = new LongAdder();
    Parallelism.ofThreads(Runtime.getRuntime().availableProcessors())
        .forEachIndex(
            SEED_COUNT,
            index -> {
              World world = new Simulation(FIRST_SEED + index).runSeed();
              requestCount.add(world.trace().size());
              versionCount.add(world.model().getPublishedVersions().size());
            });
    System.out.printf(
        "%d seeds from %d: %d events, %d versions, no violation%n",
        SEED_COUNT, FIRST_SEED, requestCount.sum(), versionCount.sum());
    assertThat(requestCount.sum()).isGreaterThan(SEED_COUNT);
  }

  @Test
  void repeatsTraceOfSameSeed() {
    for (long seed = FIRST_SEED; seed < FIRST_SEED + Math.min(20, SEED_COUNT); seed++) {
      assertThat(new Simulation(seed).runSeed().trace())
          .isEqualTo(new Simulation(seed).runSeed().trace());
    }
  }
}
