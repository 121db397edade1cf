package dev.stagewrite.exchange.block;

import static dev.stagewrite.engine.StringLayout.MAXIMUM_INLINE_BYTES;

import dev.stagewrite.engine.NativeFunction;
import dev.stagewrite.engine.NativeMemory;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Results of DuckDB's {@code create_sort_key}, which are never NULL and compare bytewise. */
public final class SortKeys {
  private final BlockOutput content = new BlockOutput();
  private int[] offsets = new int[1];
  private long[] vectorWords = new long[0];
  private int count;

  int getCount() {
    return count;
  }

  long getSizeBytes() {
    return content.getSize() + (long) Integer.BYTES * count;
  }

  int getLength(int row) {
    return offsets[row + 1] - offsets[row];
  }

  /**
   * Appends the keys of a BLOB vector, each cut after {@code maximumLength}, which is at least 8.
   */
  public void appendVector(ByteBuffer vector, int rowCount, int maximumLength) {
    vectorWords = ColumnBuffer.ensureCapacity(vectorWords, 2 * rowCount);
    NativeFunction.VECTOR_GET_DATA
        .callForBuffer(vector, 16L * rowCount)
        .asLongBuffer()
        .get(vectorWords, 0, 2 * rowCount);
    offsets = ColumnBuffer.ensureCapacity(offsets, count + rowCount + 1);
    int end = content.getSize();
    for (int row = 0; row < rowCount; row++) {
      end = Math.addExact(end, Math.min(maximumLength, (int) vectorWords[2 * row]));
      offsets[count + row + 1] = end;
    }
    byte[] bytes = content.reserveBytes(end - content.getSize());
    for (int row = 0; row < rowCount; row++) {
      long first = vectorWords[2 * row];
      long second = vectorWords[2 * row + 1];
      int start = offsets[count + row];
      if ((int) first <= MAXIMUM_INLINE_BYTES) {
        BlockOutput.INTS.set(bytes, start, (int) (first >>> 32));
        BlockOutput.LONGS.set(bytes, start + Integer.BYTES, second);
      } else {
        int lastOffset = getLength(count + row) - Long.BYTES;
        for (long offset = 0; offset < lastOffset; offset += Long.BYTES) {
          BlockOutput.LONGS.set(
              bytes, start + (int) offset, NativeMemory.readWord(second + offset));
        }
        BlockOutput.LONGS.set(
            bytes, start + lastOffset, NativeMemory.readWord(second + lastOffset));
      }
    }
    content.setSize(end);
    count += rowCount;
  }

  /** Returns 8 bytes of a key from {@code offset} as a big-endian word, padded with zeros. */
  public long getWord(int row, int offset) {
    int end = offsets[row + 1];
    int start = offsets[row] + offset;
    if (end - start >= Long.BYTES) {
      return Long.reverseBytes((long) BlockOutput.LONGS.get(content.getBytes(), start));
    }
    return start < end ? getPartialWord(start, end - start) : 0;
  }

  private long getPartialWord(int start, int length) {
    return Long.reverseBytes(
        (long) BlockOutput.LONGS.get(content.getBytes(), start)
            & StringDictionary.createByteMask(length));
  }

  /** Compares a key with {@code other}. */
  public int compareKey(int row, byte[] other) {
    return Arrays.compareUnsigned(
        content.getBytes(), offsets[row], offsets[row + 1], other, 0, other.length);
  }

  /** Removes all keys, and keeps the memory. */
  public void clear() {
    content.setSize(0);
    count = 0;
  }
}
