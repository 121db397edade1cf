package dev.stagewrite.executor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.plan.ExchangeRange;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PassSizerTest {
  private static final int PARTS_PER_COARSE_PARTITION = 4;
  private static final long PART_ROW_COUNT = 1000;

  /** A batch has 24 partitions of one source, 6 of another, and {@code wholeRowCount} more rows. */
  @ParameterizedTest
  @CsvSource({
    "15, 4000,      0,  6",
    " 5, 4000,      0,  3",
    "15,   10,      0, 15",
    "15, 4000,   3000,  3",
    "15, 4000, 100000,  1",
    " 0, 4000,      0,  1"
  })
  void passesShareFewRows(
      int maximumCount, long coarseRowCount, long wholeRowCount, int expectedCount) {
    ExchangeRange range = new ExchangeRange(0, 1, 0, 6 * PARTS_PER_COARSE_PARTITION, 128, 0);

    int passCount =
        PassSizer.limitRepeatedRows(
            maximumCount,
            6,
            count ->
                IntStream.range(0, count)
                    .mapToObj(index -> new Pass(index, count).selectRange(range))
                    .mapToLong(pass -> countRows(pass, coarseRowCount) + wholeRowCount)
                    .sum());

    assertThat(passCount).isEqualTo(expectedCount);
  }

  private static long countRows(ExchangeRange pass, long coarseRowCount) {
    int firstPartition = pass.firstPart() / PARTS_PER_COARSE_PARTITION;
    int lastPartition = (pass.endPart() - 1) / PARTS_PER_COARSE_PARTITION;
    return PART_ROW_COUNT * (pass.endPart() - pass.firstPart())
        + coarseRowCount * (lastPartition - firstPartition + 1);
  }
}
