package dev.stagewrite.parquet.scan;

import dev.stagewrite.engine.NativeFunction;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Collects the selected rows of a column's blocks, and stores them in a DuckDB vector. */
final class VectorWriter implements AutoCloseable {
  private final int widthBytes;
  private final long[] words;
  private final byte[] bytes;
  private final long[] validity;
  private final @Nullable StringHeap strings;
  private int rowCount;
  private boolean hasNulls;
  private boolean hasFlushedNulls;

  VectorWriter(int widthBytes, boolean isString, int capacity) {
    this.widthBytes = widthBytes;
    words = new long[widthBytes == 16 ? 2 * capacity : capacity];
    bytes = new byte[widthBytes == 1 ? capacity : 0];
    validity = new long[(capacity + 63) / 64];
    strings = isString ? new StringHeap(capacity) : null;
  }

  long getStringSizeBytes() {
    return strings == null ? 0 : strings.getSizeBytes();
  }

  /** Appends the {@code count} rows from {@code rows[start]} of {@code block}. */
  void appendRows(ColumnBlock block, int[] rows, int start, int count) throws IOException {
    Values values = block.getValues();
    int[] indexes = block.getIndexes();
    if (widthBytes == 16) {
      gatherPairs(values.getWords(), indexes, rows, start, count);
    } else {
      WordLoops.gatherWords(values.getWords(), indexes, rows, start, count, words, rowCount);
    }
    if (strings != null
        && !block.hasInlineAsciiDictionary()
        && !StringHeap.isInlineAscii(words, rowCount, rowCount + count)) {
      strings.addStrings(values, indexes, rows, start, count, words, rowCount);
    }
    if (block.hasNulls()) {
      markNulls(values.getCount(), indexes, rows, start, count);
    }
    rowCount += count;
  }

  private void gatherPairs(long[] source, int[] indexes, int[] rows, int start, int count) {
    long[] target = words;
    int firstWord = 2 * rowCount;
    for (int position = 0; position < count; position++) {
      int index = indexes[rows[start + position]];
      target[firstWord + 2 * position] = source[2 * index];
      target[firstWord + 2 * position + 1] = source[2 * index + 1];
    }
  }

  private void markNulls(int nullIndex, int[] indexes, int[] rows, int start, int count) {
    if (!hasNulls) {
      hasNulls = true;
      Arrays.fill(validity, -1L);
    }
    for (int position = 0; position < count; ) {
      int wordIndex = (rowCount + position) / 64;
      long nullBits = 0;
      for (int end = Math.min(count, 64 * wordIndex + 64 - rowCount); position < end; position++) {
        long nullBit = (nullIndex - 1L - indexes[rows[start + position]]) >>> 63;
        nullBits |= nullBit << (rowCount + position);
      }
      validity[wordIndex] &= ~nullBits;
    }
  }

  /**
   * Moves the rows, of which there is at least one, to a vector that is empty or {@code isReused}.
   */
  void flushRows(ByteBuffer vector, boolean isReused) {
    ByteBuffer data =
        NativeFunction.VECTOR_GET_DATA.callForBuffer(vector, (long) widthBytes * rowCount);
    if (strings != null) {
      strings.flushStrings(words);
    }
    if (widthBytes >= 8) {
      data.asLongBuffer().put(words, 0, widthBytes / 8 * rowCount);
    } else {
      putNarrowValues(data);
    }
    if (!hasNulls && isReused && hasFlushedNulls) {
      Arrays.fill(validity, -1L);
    }
    if (hasNulls || (isReused && hasFlushedNulls)) {
      NativeFunction.VECTOR_ENSURE_VALIDITY_WRITABLE.call(vector);
      NativeFunction.VECTOR_GET_VALIDITY
          .callForBuffer(vector, (long) Long.SIZE * validity.length)
          .asLongBuffer()
          .put(validity);
    }
    rowCount = 0;
    hasFlushedNulls = hasNulls;
    hasNulls = false;
  }

  private void putNarrowValues(ByteBuffer data) {
    if (widthBytes == 4) {
      int pairCount = rowCount / 2;
      data.putInt(4 * (rowCount - 1), (int) words[rowCount - 1]);
      for (int index = 0; index < pairCount; index++) {
        words[index] = (words[2 * index] & 0xffffffffL) | (words[2 * index + 1] << 32);
      }
      data.asLongBuffer().put(words, 0, pairCount);
    } else if (widthBytes == 2) {
      for (int row = 0; row < rowCount; row++) {
        data.putShort(2 * row, (short) words[row]);
      }
    } else {
      for (int row = 0; row < rowCount; row++) {
        bytes[row] = (byte) words[row];
      }
      data.put(0, bytes, 0, rowCount);
    }
  }

  @Override
  public void close() {
    if (strings != null) {
      strings.close();
    }
  }
}
