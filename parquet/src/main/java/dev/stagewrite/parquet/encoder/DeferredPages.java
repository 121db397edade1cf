package dev.stagewrite.parquet.encoder;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The pages of an integer column chunk whose values lie in a narrow range, held until the number of
 * distinct values is known. A value is stored as its position in {@code base + position * step},
 * modulo 2^64.
 */
final class DeferredPages {
  private static final int POSITION_BITS = 24;
  private static final int PROBE_COUNT = 256;

  private final long base;
  private final long step;
  private final long inverseOddFactor;
  private final List<Page> pages = new ArrayList<>();
  private int lowestPosition = Integer.MAX_VALUE;
  private int highestPosition;
  private long valueCount;
  private long levelBytes;

  /**
   * One page.
   *
   * @param levels the encoded repetition and definition levels
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared; lists would box every value.
  record Page(int entryCount, byte[] levels, int[] positions) {}

  private DeferredPages(long centralValue, long step) {
    this.step = step;
    base = centralValue - (step << (POSITION_BITS - 1));
    inverseOddFactor =
        BigInteger.valueOf(step >> Long.numberOfTrailingZeros(step))
            .modInverse(BigInteger.ONE.shiftLeft(Long.SIZE))
            .longValue();
  }

  /**
   * Returns an empty instance for the range around the first few of {@code values}. Returns null if
   * there are too few or they mostly ascend, since PLAIN pages of those compress better than
   * dictionary ids.
   */
  static @Nullable DeferredPages createFor(ValueBuffer values) {
    if (values.getCount() < PROBE_COUNT) {
      return null;
    }
    long[] words = values.getWords();
    long step = 0;
    long lowest = words[0];
    long highest = words[0];
    int descentCount = 0;
    for (int index = 1; index < PROBE_COUNT; index++) {
      descentCount += words[index] < words[index - 1] ? 1 : 0;
      lowest = Math.min(lowest, words[index]);
      highest = Math.max(highest, words[index]);
      step = step == 1 ? 1 : findCommonDivisor(words[index] - words[0], step);
    }
    return descentCount < PROBE_COUNT / 16 || step >>> (Long.SIZE - POSITION_BITS) != 0
        ? null
        : new DeferredPages(lowest + (highest - lowest) / step / 2 * step, step);
  }

  private static long findCommonDivisor(long first, long second) {
    return second == 0 ? Math.abs(first) : findCommonDivisor(second, first % second);
  }

  List<Page> getPages() {
    return pages;
  }

  long getValueCount() {
    return valueCount;
  }

  long getRetainedBytes() {
    return levelBytes + Integer.BYTES * valueCount;
  }

  long estimateEncodedBytes() {
    return levelBytes
        + valueCount * Encodings.getBitWidth((long) highestPosition - lowestPosition) / Byte.SIZE;
  }

  /** Returns false, and adds nothing, if a value has no position. */
  boolean addPage(int entryCount, byte[] levels, ValueBuffer values) {
    int[] positions = new int[values.getCount()];
    if (!computePositions(values.getWords(), positions)) {
      return false;
    }
    pages.add(new Page(entryCount, levels, positions));
    valueCount += positions.length;
    levelBytes += levels.length;
    return true;
  }

  /** Divides by multiplying with the modular inverse. A remainder sets high bits of the result. */
  private boolean computePositions(long[] words, int[] positions) {
    int shift = Long.numberOfTrailingZeros(step);
    int lowest = lowestPosition;
    int highest = highestPosition;
    for (int index = 0; index < positions.length; index++) {
      long position = Long.rotateRight((words[index] - base) * inverseOddFactor, shift);
      if (position < lowest || position > highest) {
        if (position >>> POSITION_BITS != 0) {
          return false;
        }
        lowest = Math.min(lowest, (int) position);
        highest = Math.max(highest, (int) position);
      }
      positions[index] = (int) position;
    }
    lowestPosition = lowest;
    highestPosition = highest;
    return true;
  }

  /** Returns the distinct positions, or null if their bitmap would be larger than the pages. */
  @Nullable RankedBitmap collectPositions() {
    return highestPosition - lowestPosition > Integer.SIZE * valueCount
        ? null
        : new RankedBitmap(
            pages.stream().map(Page::positions).toList(), lowestPosition, highestPosition);
  }

  /** Replaces the content of {@code target} by the values of {@code positions}. */
  void restoreValues(int[] positions, ValueBuffer target) {
    target.clear();
    long[] words = target.reserveWords(positions.length);
    for (int index = 0; index < positions.length; index++) {
      words[index] = base + positions[index] * step;
    }
    target.setCount(positions.length);
  }
}
