package dev.stagewrite.parquet.encoder;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Random;
import org.junit.jupiter.api.Test;

class EncodingsTest {
  @Test
  void packsEveryWidthLeastSignificantBitFirst() {
    Random random = new Random(1);
    for (int width = 1; width <= 64; width++) {
      for (int count : new int[] {1, 7, 8, 9, 64, 83}) {
        long base = random.nextLong();
        long[] values = new long[count + 3];
        BitSet expected = new BitSet();
        for (int index = 0; index < count; index++) {
          long value = random.nextLong() >>> (64 - width);
          values[index + 3] = base + value;
          for (int bit = 0; bit < width; bit++) {
            expected.set(index * width + bit, (value >>> bit & 1) != 0);
          }
        }
        ByteSink sink = new ByteSink();
        Encodings.packBits(values, 3, count, base, width, sink);
        assertThat(Arrays.copyOf(sink.getBytes(), sink.getSize()))
            .as("width %d, count %d", width, count)
            .isEqualTo(Arrays.copyOf(expected.toByteArray(), (count * width + 7) / 8));
      }
    }
  }
}
