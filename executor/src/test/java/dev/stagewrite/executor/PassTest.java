package dev.stagewrite.executor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.plan.ExchangeRange;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PassTest {
  @ParameterizedTest
  @CsvSource({
    "0, 128, 128, 8192",
    "0, 512, 512, 4096",
    "3, 4, 7, 64",
    "100, 181, 16384, 5184",
    "0, 16384, 16384, 1048576",
    "16000, 16384, 16384, 7"
  })
  void passesAreAdjacentAndNotEmpty(int firstPart, int endPart, int partCount, int passCount) {
    ExchangeRange range = new ExchangeRange(0, 3, firstPart, endPart, partCount, 0);
    ExchangeRange first = new Pass(0, passCount).selectRange(range);
    assertThat(first.partCount()).isPositive();
    assertThat((long) first.firstPart() * partCount)
        .isEqualTo((long) firstPart * first.partCount());
    int nextPart = first.firstPart();
    for (int index = 0; index < passCount; index++) {
      ExchangeRange pass = new Pass(index, passCount).selectRange(range);
      assertThat(pass.firstPart()).isEqualTo(nextPart).isLessThan(pass.endPart());
      nextPart = pass.endPart();
    }
    assertThat((long) nextPart * partCount).isEqualTo((long) endPart * first.partCount());
  }
}
