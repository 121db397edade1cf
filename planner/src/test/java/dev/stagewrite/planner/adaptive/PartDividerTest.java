package dev.stagewrite.planner.adaptive;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.planner.adaptive.ExchangeDivider.Interval;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PartDividerTest {
  @Test
  void boundsDivideNoPartitionOfTheCoarserSource() {
    long[] fineBytes = repeatSize(128, 300);
    Arrays.fill(fineBytes, 120, 128, 100);
    PartDivider divider = new PartDivider(List.of(fineBytes, repeatSize(32, 700)));

    assertThat(divider.divideParts(0, 128, (double) divider.sumSizeBytes() / 8))
        .hasSize(8)
        .allMatch(parts -> parts.end() % 4 == 0);
  }

  @Test
  void smallSourceOfFewPartitionsDoesNotLimitTheIntervalCount() {
    PartDivider divider = new PartDivider(List.of(repeatSize(128, 1000), repeatSize(8, 100)));

    assertThat(divider.divideParts(0, 128, (double) divider.sumSizeBytes() / 10)).hasSize(10);
  }

  @Test
  void skewedPartIsAnIntervalOfItsOwn() {
    long[] fineBytes = repeatSize(128, 300);
    Arrays.fill(fineBytes, 40, 44, 0);
    fineBytes[41] = 100_000;
    PartDivider divider = new PartDivider(List.of(fineBytes, repeatSize(32, 700)));

    assertThat(divider.divideParts(0, 128, (double) divider.sumSizeBytes() / 8))
        .anyMatch(parts -> parts.first() == 41 && parts.end() == 42);
  }

  @Test
  void intervalsCoverEachPartOnce() {
    for (int seed = 0; seed < 2000; seed++) {
      Random random = new Random(seed * 7919L);
      int baseCount = 1 + random.nextInt(9);
      PartDivider divider =
          new PartDivider(
              Stream.generate(() -> (long) baseCount << random.nextInt(5))
                  .limit(1 + random.nextInt(3))
                  .map(count -> random.longs(count + random.nextInt(8) / 7, 0, 1000).toArray())
                  .toList());
      int first = random.nextBoolean() ? 0 : random.nextInt(divider.getPartCount());
      int end = divider.getPartCount();

      int nextPart = first;
      for (Interval parts : divider.divideParts(first, end, 1.0 + random.nextInt(20_000))) {
        assertThat(parts.first()).as("seed %d", seed).isEqualTo(nextPart).isLessThan(parts.end());
        nextPart = parts.end();
      }
      assertThat(nextPart).as("seed %d", seed).isEqualTo(end);
    }
  }

  private static long[] repeatSize(int partitionCount, long sizeBytes) {
    return LongStream.generate(() -> sizeBytes).limit(partitionCount).toArray();
  }
}
