package dev.stagewrite.input.text.csv;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Tests eight bytes at a time. A mask has the high bit of each matching byte. It may also have
 * those of later bytes, so only its first match is certain.
 */
final class ByteSearch {
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long LOW_BITS = 0x0101010101010101L;
  private static final long HIGH_BITS = 0x8080808080808080L;

  private ByteSearch() {}

  static long readWord(byte[] bytes, int index) {
    return (long) WORDS.get(bytes, index);
  }

  static long repeatByte(int value) {
    return LOW_BITS * (value & 0xFF);
  }

  /** Returns the mask of the bytes of {@code word} that equal those of {@code pattern}. */
  static long matchEqual(long word, long pattern) {
    long difference = word ^ pattern;
    return (difference - LOW_BITS) & ~difference & HIGH_BITS;
  }

  /** Returns the mask of the bytes below {@code limit}, and of those outside ASCII. */
  static long matchOutsideRange(long word, int limit) {
    return ((word - repeatByte(limit)) | word) & HIGH_BITS;
  }

  /** Returns the index in its word of the first match of {@code mask}. */
  static int findFirstMatch(long mask) {
    return Long.numberOfTrailingZeros(mask) >>> 3;
  }

  /**
   * Returns the index of the first byte from {@code start} that is in one of the patterns, below
   * {@code lowerLimit} or outside ASCII. It may stop earlier, in the last word before {@code end}.
   */
  static int skipOrdinaryBytes(
      byte[] bytes, int start, int end, long firstPattern, long secondPattern, int lowerLimit) {
    int index = start;
    for (; index <= end - Long.BYTES; index += Long.BYTES) {
      long word = readWord(bytes, index);
      long mask =
          matchEqual(word, firstPattern)
              | matchEqual(word, secondPattern)
              | matchOutsideRange(word, lowerLimit);
      if (mask != 0) {
        return index + findFirstMatch(mask);
      }
    }
    return index;
  }
}
