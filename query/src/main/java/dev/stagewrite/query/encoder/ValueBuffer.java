package dev.stagewrite.query.encoder;

import static dev.stagewrite.query.engine.StringLayout.MAXIMUM_INLINE_BYTES;

import dev.stagewrite.query.engine.NativeMemory;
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

  /** The size of the strings that refer to the external bytes of an earlier one. */
  private long sharedBytes;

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
    return 8L * wordsPerValue * count + external.getSize() + sharedBytes;
  }

  long getCapacityBytes() {
    return 8L * words.length + external.getBytes().length;
  }

  void clear() {
    count = 0;
    sharedBytes = 0;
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

  /** Returns whether most of the strings that are not inline share their bytes. */
  boolean hasSharedStrings() {
    return sharedBytes > external.getSize();
  }

  /** Replaces the native pointer of a string by a copy. */
  void copyNativeString(int index) {
    int length = getLength(index);
    byte[] bytes = external.reserveBytes(Integer.BYTES + length);
    int offset = external.getSize() + Integer.BYTES;
    ByteSink.setLong(bytes, offset - Integer.BYTES, length);
    long source = words[2 * index + 1];
    if (length <= 48) {
      // Overlapping words need no call, and no branch on the length.
      int last = length - Long.BYTES;
      for (int position = 0; position < 48; position += Long.BYTES) {
        int excess = position - last;
        int clamped = last + (excess & (excess >> 31));
        ByteSink.setLong(bytes, offset + clamped, NativeMemory.readWord(source + clamped));
      }
    } else {
      NativeMemory.copyToArray(source, bytes, offset, length);
    }
    external.setSize(offset + length);
    words[2 * index + 1] = offset;
  }

  /** Replaces the native pointer of a string by the offset of an equal one. */
  void shareString(int index, int equalIndex) {
    words[2 * index + 1] = words[2 * equalIndex + 1];
    sharedBytes += getLength(index);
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

  /** Returns the first 8 bytes of a string, padded with zeros, as a big-endian number. */
  long getPrefix(int index) {
    long first = words[2 * index];
    long second = words[2 * index + 1];
    return Long.reverseBytes(
        (int) first <= MAXIMUM_INLINE_BYTES
            ? first >>> 32 | second << 32
            : ByteSink.getLong(external.getBytes(), (int) second));
  }

  /** Compares two strings whose first 8 bytes are equal. */
  int compareSuffixes(int left, int right) {
    if (getLength(left) > MAXIMUM_INLINE_BYTES && getLength(right) > MAXIMUM_INLINE_BYTES) {
      return compareExternal(left, this, right);
    }
    int order = Integer.compareUnsigned(getBytes8To11(left), getBytes8To11(right));
    return order != 0 ? order : Integer.compare(getLength(left), getLength(right));
  }

  private int getBytes8To11(int index) {
    long second = words[2 * index + 1];
    return (int)
        Long.reverseBytes(
            getLength(index) <= MAXIMUM_INLINE_BYTES
                ? second
                : ByteSink.getLong(external.getBytes(), (int) second + 4));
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
