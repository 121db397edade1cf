package dev.stagewrite.parquet.encoder;

import static dev.stagewrite.engine.StringLayout.MAXIMUM_INLINE_BYTES;

import dev.stagewrite.engine.NativeMemory;
import java.util.Arrays;

/**
 * The non-null values of a column. A number takes one word. A byte string takes two, in DuckDB's
 * layout, so that a vector is copied in bulk: a 4-byte length, then up to 12 bytes padded with
 * zeros, or else a 4-byte prefix and the offset of the whole string in an external array. That
 * array is in the PLAIN encoding, so that consecutive strings reach a page in one copy.
 */
final class ValueBuffer {
  private final int wordsPerValue;
  private final ByteSink external = new ByteSink();
  private long[] words = new long[0];
  private int count;

  ValueBuffer(boolean isBinary) {
    wordsPerValue = isBinary ? 2 : 1;
  }

  boolean isBinary() {
    return wordsPerValue == 2;
  }

  int getCount() {
    return count;
  }

  void setCount(int count) {
    this.count = count;
  }

  long[] getWords() {
    return words;
  }

  long getSizeBytes() {
    return 8L * wordsPerValue * count + external.getSize();
  }

  long getCapacityBytes() {
    return 8L * words.length + external.getBytes().length;
  }

  void clear() {
    count = 0;
    external.setSize(0);
  }

  /** Returns the words, with room for {@code valueCount} more values. */
  long[] reserveWords(int valueCount) {
    int capacity = (count + valueCount) * wordsPerValue;
    if (capacity > words.length) {
      words = Arrays.copyOf(words, Math.max(capacity, 2 * words.length));
    }
    return words;
  }

  int getLength(int index) {
    return (int) words[2 * index];
  }

  /** Replaces the native pointers of the strings from {@code start} by copies. */
  void copyExternalStrings(int start) {
    for (int first = start; first < count; first += Long.SIZE) {
      for (long mask = findExternalStrings(first); mask != 0; mask &= mask - 1) {
        copyNativeString(first + Long.numberOfTrailingZeros(mask));
      }
    }
  }

  /**
   * Replaces the offsets into {@code source} of the strings from {@code start} by copies. Strings
   * that {@code source} has in the PLAIN encoding, with few bytes between them, take one copy.
   */
  void copyExternalStrings(int start, byte[] source) {
    int rangeStart = Integer.MAX_VALUE;
    int rangeEnd = 0;
    long plainBytes = 0;
    boolean isPlain = true;
    for (int index = start; index < count && isPlain; index++) {
      int length = getLength(index);
      if (length > MAXIMUM_INLINE_BYTES) {
        int offset = (int) words[2 * index + 1] - Integer.BYTES;
        isPlain = offset >= rangeEnd && (int) ByteSink.getLong(source, offset) == length;
        rangeStart = Math.min(rangeStart, offset);
        rangeEnd = offset + Integer.BYTES + length;
        plainBytes += Integer.BYTES + length;
      }
    }
    if (!isPlain || rangeEnd - rangeStart > 2 * plainBytes) {
      copySeparateStrings(start, source);
    } else if (plainBytes > 0) {
      long shift = (long) external.getSize() - rangeStart;
      external.writeBytes(source, rangeStart, rangeEnd - rangeStart);
      for (int index = start; index < count; index++) {
        words[2 * index + 1] += shift & ((MAXIMUM_INLINE_BYTES - getLength(index)) >> 31);
      }
    }
  }

  private void copySeparateStrings(int start, byte[] source) {
    for (int index = start; index < count; index++) {
      int length = getLength(index);
      if (length > MAXIMUM_INLINE_BYTES) {
        external.writeNumber(length, Integer.BYTES);
        int offset = external.getSize();
        external.writeBytes(source, (int) words[2 * index + 1], length);
        words[2 * index + 1] = offset;
      }
    }
  }

  /** Returns a mask of the 64 strings from {@code first}, in place of a branch for each. */
  private long findExternalStrings(int first) {
    long mask = 0;
    for (int index = Math.min(count, first + Long.SIZE) - 1; index >= first; index--) {
      mask = (mask << 1) | ((MAXIMUM_INLINE_BYTES - getLength(index)) >>> 31);
    }
    return mask;
  }

  private void copyNativeString(int index) {
    int length = getLength(index);
    byte[] bytes = external.reserveBytes(Integer.BYTES + length);
    int offset = external.getSize() + Integer.BYTES;
    ByteSink.setLong(bytes, offset - Integer.BYTES, length);
    long source = words[2 * index + 1];
    if (length <= 48) {
      // Overlapping words need no call, and few branches on the length.
      int last = length - Long.BYTES;
      copyNativeWord(source, bytes, offset, 0);
      copyNativeWord(source, bytes, offset, last / 2);
      copyNativeWord(source, bytes, offset, last);
      if (length > 24) {
        copyNativeWord(source, bytes, offset, 8);
        copyNativeWord(source, bytes, offset, 16);
        copyNativeWord(source, bytes, offset, last - 16);
        copyNativeWord(source, bytes, offset, last - 8);
      }
    } else {
      NativeMemory.copyToArray(source, bytes, offset, length);
    }
    external.setSize(offset + length);
    words[2 * index + 1] = offset;
  }

  private static void copyNativeWord(long source, byte[] target, int offset, int position) {
    ByteSink.setLong(target, offset + position, NativeMemory.readWord(source + position));
  }

  void addBytes(byte[] source, int offset, int length) {
    external.writeNumber(length, Integer.BYTES);
    int start = external.getSize();
    external.writeBytes(source, offset, length);
    byte[] bytes = external.getBytes();
    ByteSink.setLong(bytes, start + length, 0);
    ByteSink.setLong(bytes, start + length + 8, 0);
    boolean isInline = length <= MAXIMUM_INLINE_BYTES;
    reserveWords(1)[2 * count] = length | ByteSink.getLong(bytes, start) << 32;
    words[2 * count++ + 1] = isInline ? ByteSink.getLong(bytes, start + 4) : start;
    if (isInline) {
      external.setSize(start - Integer.BYTES);
    }
  }

  /** Adds the low {@code length} bytes, from 9 to 16, of a 128-bit number. */
  void addBigEndian(long high, long low, int length) {
    int shift = 8 * (16 - length);
    long head = Long.reverseBytes((high << shift) | (low >>> 1 >>> (63 - shift)));
    long tail = Long.reverseBytes(low << shift);
    reserveWords(1)[2 * count] = length | (head << 32);
    if (length <= MAXIMUM_INLINE_BYTES) {
      words[2 * count++ + 1] = (head >>> 32) | (tail << 32);
    } else {
      external.writeNumber(length, Integer.BYTES);
      words[2 * count++ + 1] = external.getSize();
      external.writeNumber(head, 8);
      external.writeNumber(tail, length - 8);
    }
  }

  void addValue(ValueBuffer source, int index) {
    if (isBinary() && source.getLength(index) > MAXIMUM_INLINE_BYTES) {
      addBytes(
          source.external.getBytes(), (int) source.words[2 * index + 1], source.getLength(index));
    } else {
      System.arraycopy(
          source.words,
          index * wordsPerValue,
          reserveWords(1),
          count++ * wordsPerValue,
          wordsPerValue);
    }
  }

  /** Returns the value at each of the numbers in {@code indexes}. */
  ValueBuffer selectValues(ValueBuffer indexes) {
    ValueBuffer selected = new ValueBuffer(isBinary());
    for (int position = 0; position < indexes.count; position++) {
      selected.addValue(this, (int) indexes.words[position]);
    }
    return selected;
  }

  /**
   * Writes the bytes of a string, and up to 12 bytes of padding after them. Returns the offset of
   * its end.
   */
  int copyString(int index, byte[] target, int offset) {
    long first = words[2 * index];
    long second = words[2 * index + 1];
    int length = (int) first;
    if (length <= MAXIMUM_INLINE_BYTES) {
      ByteSink.setLong(target, offset, first >>> 32);
      ByteSink.setLong(target, offset + 4, second);
    } else if (length <= 16) {
      ByteSink.setLong(target, offset, ByteSink.getLong(external.getBytes(), (int) second));
      ByteSink.setLong(target, offset + 8, ByteSink.getLong(external.getBytes(), (int) second + 8));
    } else {
      System.arraycopy(external.getBytes(), (int) second, target, offset, length);
    }
    return offset + length;
  }

  /**
   * Writes each string after its 4-byte length, and up to 12 bytes of padding. Returns the offset
   * of the end.
   */
  int copyWithLengths(byte[] target, int start) {
    int offset = start;
    for (int index = 0; index < count; ) {
      long first = words[2 * index];
      long second = words[2 * index++ + 1];
      if ((int) first <= MAXIMUM_INLINE_BYTES) {
        ByteSink.setLong(target, offset, first);
        ByteSink.setLong(target, offset + Long.BYTES, second);
        offset += Integer.BYTES + (int) first;
        continue;
      }
      int runStart = (int) second - Integer.BYTES;
      int runEnd = (int) second + (int) first;
      while (index < count
          && getLength(index) > MAXIMUM_INLINE_BYTES
          && (int) words[2 * index + 1] == runEnd + Integer.BYTES) {
        runEnd += Integer.BYTES + getLength(index++);
      }
      System.arraycopy(external.getBytes(), runStart, target, offset, runEnd - runStart);
      offset += runEnd - runStart;
    }
    return offset;
  }

  byte[] getString(int index) {
    byte[] padded = new byte[getLength(index) + MAXIMUM_INLINE_BYTES];
    return Arrays.copyOf(padded, copyString(index, padded, 0));
  }

  /** Returns up to {@code maximumLength} bytes of a string, which must exceed the inline length. */
  byte[] getTruncatedString(int index, int maximumLength) {
    int offset = (int) words[2 * index + 1];
    return getLength(index) <= maximumLength
        ? getString(index)
        : Arrays.copyOfRange(external.getBytes(), offset, offset + maximumLength);
  }

  /** Returns the first 8 bytes of a string, padded with zeros, as a big-endian number. */
  long getPrefix(int index) {
    long first = words[2 * index];
    long second = words[2 * index + 1];
    return Long.reverseBytes(
        (int) first <= MAXIMUM_INLINE_BYTES
            ? first >>> 32 | second << 32
            : ByteSink.getLong(external.getBytes(), (int) second));
  }

  /** Returns the 8 bytes after those of {@link #getPrefix}, in the same form. */
  long getSecondPrefix(int index) {
    long second = words[2 * index + 1];
    int length = getLength(index);
    return Long.reverseBytes(
        length <= MAXIMUM_INLINE_BYTES
            ? second >>> 32
            : ByteSink.getLong(external.getBytes(), (int) second + 8)
                & (-1L >>> (8 * Math.max(0, 16 - length))));
  }

  /** Compares two strings whose first and second prefixes are equal. */
  int compareSuffixes(int left, int right) {
    return Math.min(getLength(left), getLength(right)) > 16
        ? compareExternal(left, this, right)
        : Integer.compare(getLength(left), getLength(right));
  }

  /** Compares two strings that are not inline. */
  int compareExternal(int index, ValueBuffer other, int otherIndex) {
    byte[] bytes = external.getBytes();
    byte[] otherBytes = other.external.getBytes();
    int start = (int) words[2 * index + 1];
    int otherStart = (int) other.words[2 * otherIndex + 1];
    int last = Math.min(getLength(index), other.getLength(otherIndex)) - Long.BYTES;
    for (int offset = 0; ; offset = Math.min(offset + Long.BYTES, last)) {
      long word = ByteSink.getLong(bytes, start + offset);
      long otherWord = ByteSink.getLong(otherBytes, otherStart + offset);
      if (word != otherWord) {
        return Long.compareUnsigned(Long.reverseBytes(word), Long.reverseBytes(otherWord));
      }
      if (offset == last) {
        return Integer.compare(getLength(index), other.getLength(otherIndex));
      }
    }
  }

  /** Returns a 64-bit digest of a string that is not inline. */
  long hashExternal(int index) {
    byte[] bytes = external.getBytes();
    int start = (int) words[2 * index + 1];
    int last = start + getLength(index) - 8;
    long hash = ByteSink.getLong(bytes, start);
    for (int offset = start + 8; offset < last; offset += 8) {
      hash = Long.rotateLeft((hash ^ ByteSink.getLong(bytes, offset)) * 0x9e3779b97f4a7c15L, 29);
    }
    return hash ^ Long.reverseBytes(ByteSink.getLong(bytes, last));
  }
}
