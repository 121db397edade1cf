package dev.stagewrite.parquet.scan;

import static dev.stagewrite.engine.StringLayout.MAXIMUM_INLINE_BYTES;
import static dev.stagewrite.parquet.scan.StringValidator.HIGH_BITS;
import static dev.stagewrite.parquet.scan.StringValidator.MAXIMUM_RANGE_BYTES_PER_STRING;

import dev.stagewrite.engine.NativeMemory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Validates the strings of a vector, and moves those that are not inline to native memory, where
 * they stay until the next chunk.
 */
final class StringHeap implements AutoCloseable {
  private final NativeMemory memory = new NativeMemory();
  private final StringValidator validator = new StringValidator();

  /** The vector's rows whose second word is an offset into {@link #bytes}. */
  private final int[] externalRows;

  private final int[] positions;
  private int externalCount;

  /**
   * A separately copied string follows a zero byte, so that a sequence is valid UTF-8 only if each
   * is.
   */
  private byte[] bytes = new byte[0];

  private int sizeBytes;

  /** For each value of a block, the offset of its copy or 0, so that it is copied only once. */
  private int[] offsetsByIndex = new int[0];

  StringHeap(int capacity) {
    externalRows = new int[capacity];
    positions = new int[capacity];
  }

  int getSizeBytes() {
    return sizeBytes;
  }

  /**
   * Returns true if the strings from {@code start} to {@code end} need no copy and no validation.
   */
  static boolean isInlineAscii(long[] words, int start, int end) {
    for (int row = start; row < end; row++) {
      if (getSpecialBits(words[2 * row], words[2 * row + 1]) != 0) {
        return false;
      }
    }
    return true;
  }

  /** Returns 0 only for the two words of an inline ASCII string. */
  private static long getSpecialBits(long first, long second) {
    return ((first | second) & HIGH_BITS) | ((MAXIMUM_INLINE_BYTES - (int) first) >>> 31);
  }

  /**
   * Adds the strings of the {@code count} block rows from {@code rows[start]}, which were gathered
   * into {@code words} from {@code firstRow}.
   */
  void addStrings(
      Values values, int[] indexes, int[] rows, int start, int count, long[] words, int firstRow)
      throws IOException {
    if (addAsciiRange(values.getStringBytes(), words, firstRow, firstRow + count)) {
      return;
    }
    if (offsetsByIndex.length < values.getCount()) {
      offsetsByIndex = new int[values.getCount()];
    }
    int firstOffset = sizeBytes;
    int specialCount = findSpecialStrings(words, firstRow, count);
    for (int special = 0; special < specialCount; special++) {
      int index = indexes[rows[start + positions[special]]];
      if (offsetsByIndex[index] == 0) {
        offsetsByIndex[index] = copyString(values, index);
      }
      int row = firstRow + positions[special];
      if ((int) words[2 * row] > MAXIMUM_INLINE_BYTES) {
        words[2 * row + 1] = offsetsByIndex[index];
        externalRows[externalCount++] = row;
      }
    }
    for (int special = 0; special < specialCount; special++) {
      offsetsByIndex[indexes[rows[start + positions[special]]]] = 0;
    }
    validator.checkUtf8(ByteBuffer.wrap(bytes, firstOffset, sizeBytes - firstOffset));
  }

  /**
   * Adds the strings of the rows from {@code start} to {@code end} with one copy of the range of
   * {@code source} that holds them. Returns false, and adds nothing, unless they and that range are
   * ASCII and they fill enough of it.
   */
  private boolean addAsciiRange(byte[] source, long[] words, int start, int end) {
    int[] rows = externalRows;
    int rowCount = externalCount;
    long inlineBits = 0;
    for (int row = start; row < end; row++) {
      long first = words[2 * row];
      int externalMask = (MAXIMUM_INLINE_BYTES - (int) first) >> 31;
      inlineBits |= (first | words[2 * row + 1]) & ~(long) externalMask;
      rows[rowCount] = row;
      rowCount -= externalMask;
    }
    int rangeStart = Integer.MAX_VALUE;
    int rangeEnd = 0;
    for (int index = externalCount; index < rowCount; index++) {
      int offset = (int) words[2 * rows[index] + 1];
      rangeStart = Math.min(rangeStart, offset);
      rangeEnd = Math.max(rangeEnd, offset + (int) words[2 * rows[index]]);
    }
    int length = rangeEnd - rangeStart;
    if ((inlineBits & HIGH_BITS) != 0
        || length > MAXIMUM_RANGE_BYTES_PER_STRING * (rowCount - externalCount)
        || !StringValidator.isAscii(source, rangeStart, rangeEnd)) {
      return false;
    }
    int shift = sizeBytes - rangeStart;
    reserveBytes(length);
    System.arraycopy(source, rangeStart, bytes, rangeStart + shift, length);
    for (int index = externalCount; index < rowCount; index++) {
      words[2 * rows[index] + 1] += shift;
    }
    externalCount = rowCount;
    return true;
  }

  private void reserveBytes(int length) {
    sizeBytes += length;
    if (sizeBytes > bytes.length) {
      bytes = Arrays.copyOf(bytes, sizeBytes + sizeBytes / 2);
    }
  }

  private int findSpecialStrings(long[] words, int firstRow, int count) {
    int specialCount = 0;
    for (int position = 0; position < count; position++) {
      int row = firstRow + position;
      long bits = getSpecialBits(words[2 * row], words[2 * row + 1]);
      positions[specialCount] = position;
      specialCount += (int) ((bits | -bits) >>> 63);
    }
    return specialCount;
  }

  private int copyString(Values values, int index) {
    int offset = sizeBytes + 1;
    reserveBytes(1 + values.getLength(index));
    bytes[offset - 1] = 0;
    values.copyString(index, bytes, offset);
    return offset;
  }

  /** Replaces the strings' offsets in {@code words} by pointers. */
  void flushStrings(long[] words) {
    if (externalCount > 0) {
      long address = memory.storeBytes(bytes, sizeBytes);
      for (int index = 0; index < externalCount; index++) {
        words[2 * externalRows[index] + 1] += address;
      }
    }
    externalCount = 0;
    sizeBytes = 0;
  }

  @Override
  public void close() {
    memory.close();
  }
}
