package dev.stagewrite.exchange.block;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RepeatFilterTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 1L << 32, -7919})
  void marksEveryRepeatedKeyAndFewOthers(long step) {
    long[] keys = LongStream.range(0, 100_003).map(index -> index * step).toArray();
    Random random = new Random(step);
    BitSet expected = new BitSet();
    for (int index = keys.length / 2; index < keys.length; index += 1 + random.nextInt(30)) {
      int original = random.nextInt(keys.length / 2);
      keys[index] = keys[original];
      expected.set(index);
      expected.set(original);
    }
    RepeatFilter filter = new RepeatFilter(keys.length);
    filter.addKeys(keys, keys.length);
    long[] bits = new long[keys.length / Long.SIZE + 1];
    filter.markRepeatedKeys(keys, keys.length, bits, 0);

    BitSet marked = BitSet.valueOf(bits);
    assertThat(expected.stream().filter(index -> !marked.get(index))).isEmpty();
    assertThat(marked.cardinality() - expected.cardinality()).isLessThan(keys.length / 25);
  }
}
