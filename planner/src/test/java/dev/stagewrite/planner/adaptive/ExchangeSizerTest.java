package dev.stagewrite.planner.adaptive;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.plan.SizingSettings;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExchangeSizerTest {
  @ParameterizedTest
  @CsvSource({", 1, 1024", "380000000, 1, 1024", "380000000, 10, 1024", "10000000, 1, 6500"})
  void mergeHasSeveralRoundsWhateverTheRequestedSize(
      Long batchSizeBytes, long sizeScale, int expectedCount) {
    ExchangeSizer sizer = new ExchangeSizer(new SizingSettings(256, batchSizeBytes, 0, sizeScale));
    assertThat(sizer.chooseMergeCount(65_000_000_000L)).isEqualTo(expectedCount);
  }
}
