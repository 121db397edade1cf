package dev.stagewrite.parquet.scan;

import static dev.stagewrite.engine.StringLayout.MAXIMUM_INLINE_BYTES;

import java.io.IOException;
import org.apache.parquet.format.Type;

/** Decodes the plain encoding of every type but BOOLEAN. */
final class PlainDecoder implements ValueDecoder {
  private static final long JULIAN_DAY_OF_EPOCH = 2_440_588;

  private final ScanColumn column;
  private final PageInput input;

  PlainDecoder(ScanColumn column, PageInput input) {
    this.column = column;
    this.input = input;
  }

  @Override
  public void readValues(Values target, int count) throws IOException {
    Type type = column.element().getType();
    int storedBytes = column.getStoredBytes();
    input.checkRemainingBytes((long) count * storedBytes);
    long[] words = target.resetValues(count);
    if (column.isString()) {
      readStrings(words, count);
      target.setStringBytes(input.getBytes());
    } else if (type == Type.INT64 || type == Type.DOUBLE) {
      input.readLongs(words, count);
    } else {
      int offset = input.consumeBytes((long) count * storedBytes);
      switch (type) {
        case INT96 -> readInt96Timestamps(input.getBytes(), offset, words, count);
        case FIXED_LEN_BYTE_ARRAY -> readDecimals(input.getBytes(), offset, words, count);
        default -> readIntegers(input.getBytes(), offset, words, count);
      }
    }
    if (column.isInMilliseconds()) {
      convertMilliseconds(words, count);
    }
  }

  private static void readIntegers(byte[] bytes, int offset, long[] words, int count) {
    for (int index = 0; index < count; index++) {
      words[index] = (int) PageInput.getLong(bytes, offset + 4 * index);
    }
  }

  private void readStrings(long[] words, int count) throws IOException {
    for (int index = 0; index < count; index = readLoadedStrings(words, index, count)) {
      input.requireBytes(4);
      input.requireBytes(
          4 + (PageInput.getLong(input.getBytes(), input.getPosition()) & 0xffffffffL));
    }
  }

  /** Returns the index of the first string that is not completely in the input's buffer. */
  private int readLoadedStrings(long[] words, int start, int count) {
    int index = readEqualLengthStrings(words, start, count);
    byte[] bytes = input.getBytes();
    int offset = input.getPosition();
    int lastOffset = input.getLimit() - 4;
    for (; index < count; index++) {
      int length = (int) PageInput.getLong(bytes, offset);
      if (length < 0 || length > lastOffset - offset) {
        break;
      }
      Values.setString(words, index, bytes, offset + 4, length);
      offset += 4 + length;
    }
    input.setPosition(offset);
    return index;
  }

  /**
   * Reads inline strings while they have the length of the first, as codes do, and returns the next
   * index. Such a string is stored as in {@link Values}, except for the padding.
   */
  private int readEqualLengthStrings(long[] words, int start, int count) {
    byte[] bytes = input.getBytes();
    int offset = input.getPosition();
    int length = (int) PageInput.getLong(bytes, offset);
    if (length < 4 || length > MAXIMUM_INLINE_BYTES) {
      return start;
    }
    long suffixMask = length == 4 ? 0 : -1L >>> (8 * (MAXIMUM_INLINE_BYTES - length));
    int end = start + Math.min(count - start, (input.getLimit() - offset) / (4 + length));
    int index = start;
    for (; index < end; index++, offset += 4 + length) {
      long lengthAndPrefix = PageInput.getLong(bytes, offset);
      if ((int) lengthAndPrefix != length) {
        break;
      }
      words[2 * index] = lengthAndPrefix;
      words[2 * index + 1] = PageInput.getLong(bytes, offset + 8) & suffixMask;
    }
    input.setPosition(offset);
    return index;
  }

  private static void readInt96Timestamps(byte[] bytes, int offset, long[] words, int count) {
    for (int index = 0; index < count; index++) {
      long nanoseconds = PageInput.getLong(bytes, offset + 12 * index);
      long day = (PageInput.getLong(bytes, offset + 12 * index + 4) >>> 32) - JULIAN_DAY_OF_EPOCH;
      words[index] =
          Math.addExact(Math.multiplyExact(day, ScanTerm.MICROSECONDS_PER_DAY), nanoseconds / 1000);
    }
  }

  /** Converts to microseconds, except for the two values that DuckDB reads as infinite. */
  static void convertMilliseconds(long[] words, int count) {
    for (int index = 0; index < count; index++) {
      if (words[index] != Long.MAX_VALUE && words[index] != -Long.MAX_VALUE) {
        words[index] = Math.multiplyExact(words[index], 1000);
      }
    }
  }

  /** Reads big-endian two's complement numbers of 1 to 16 bytes. */
  private void readDecimals(byte[] bytes, int firstOffset, long[] words, int count)
      throws IOException {
    int length = column.getStoredBytes();
    boolean isWide = column.getVectorBytes() == 16;
    int unusedBits = Long.SIZE - 8 * column.getVectorBytes();
    for (int index = 0, offset = firstOffset; index < count; index++, offset += length) {
      long head = Long.reverseBytes(PageInput.getLong(bytes, offset)) >> (8 * (-length & 7));
      long low =
          length <= 8 ? head : Long.reverseBytes(PageInput.getLong(bytes, offset + length - 8));
      long high = length <= 8 ? head >> 63 : head;
      if (isWide) {
        words[2 * index] = low;
        words[2 * index + 1] = high;
      } else if (high == low >> 63 && low == low << unusedBits >> unusedBits) {
        words[index] = low;
      } else {
        throw new IOException("a value is out of range for " + column.getSqlType());
      }
    }
  }
}
