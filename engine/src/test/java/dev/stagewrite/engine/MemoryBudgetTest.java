package dev.stagewrite.engine;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MemoryBudgetTest {
  /** The resident memory of a worker's two JVMs beside the engines and their heap. */
  private static final long MEASURED_OVERHEAD_BYTES = 340_000_000;

  @ParameterizedTest
  @ValueSource(longs = {768, 1024, 1536, 2048, 3072, 4096, 32_768})
  void sharesLeaveTheOverheadOfBothJvms(long machineMebibytes) {
    long machineBytes = machineMebibytes << 20;
    long engineBytes = MemoryBudget.computeEngineBytes(machineBytes);
    long fetchedBytes = MemoryBudget.computeFetchedBytes(machineBytes);

    assertThat(engineBytes).isGreaterThan(100_000_000);
    assertThat(fetchedBytes).isNotNegative();
    assertThat(engineBytes + fetchedBytes + machineBytes / 4 + MEASURED_OVERHEAD_BYTES)
        .isLessThan(machineBytes);
  }

  @ParameterizedTest
  @ValueSource(longs = {3584, 4096, 32_768})
  void largeMachineKeepsItsFractions(long machineMebibytes) {
    long machineBytes = machineMebibytes << 20;

    assertThat(MemoryBudget.computeEngineBytes(machineBytes)).isEqualTo(machineBytes / 2);
    assertThat(MemoryBudget.computeFetchedBytes(machineBytes)).isEqualTo(machineBytes / 8);
  }
}
