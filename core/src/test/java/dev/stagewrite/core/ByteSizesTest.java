package dev.stagewrite.core;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ByteSizesTest {
  @ParameterizedTest
  @CsvSource({
    "0, 0 B",
    "999, 999 B",
    "1000, 1 kB",
    "999999, 1 MB",
    "1254000000, 1.25 GB",
    "40000000000000, 40 TB",
    "9223372036854775807, 9.22 EB"
  })
  void roundsToThreeDigits(long sizeBytes, String expected) {
    assertThat(ByteSizes.formatSize(sizeBytes)).isEqualTo(expected);
  }
}
