package dev.stagewrite.parquet.scan;

import static dev.stagewrite.engine.StringLayout.MAXIMUM_INLINE_BYTES;

/**
 * The non-null values of a block, or a dictionary. A number takes one word, and a wide decimal two.
 * A string takes two in DuckDB's layout: a 4-byte length, then up to 12 bytes padded with zeros, or
 * else a 4-byte prefix and the offset of the whole string in {@link #stringBytes}.
 *
 * <p>The index {@link #getCount} stands for NULL. As a string it is empty.
 */
final class Values {
  private final int wordsPerValue;
  private long[] words = new long[0];
  private int count;
  private byte[] stringBytes = new byte[0];

  /** {@code vectorBytes} is the size of a value in a vector. */
  Values(int vectorBytes) {
    wordsPerValue = vectorBytes == 16 ? 2 : 1;
  }

  /** Discards the values, and returns the words that the caller fills with {@code newCount}. */
  long[] resetValues(int newCount) {
    count = newCount;
    int wordCount = (count + 1) * wordsPerValue;
    if (words.length < wordCount) {
      words = new long[wordCount + wordCount / 8];
    }
    words[wordCount - wordsPerValue] = 0;
    words[wordCount - 1] = 0;
    return words;
  }

  long[] getWords() {
    return words;
  }

  int getCount() {
    return count;
  }

  byte[] getStringBytes() {
    return stringBytes;
  }

  void setStringBytes(byte[] stringBytes) {
    this.stringBytes = stringBytes;
  }

  /** Stores a string. {@code bytes} must be readable for 12 bytes from {@code offset}. */
  static void setString(long[] words, int index, byte[] bytes, int offset, int length) {
    long prefix = PageInput.getLong(bytes, offset);
    long suffix = PageInput.getLong(bytes, offset + 4);
    // Each mask is shifted twice, because a shift by 64 bits would do nothing.
    int prefixShift = 4 * Math.min(length, 4);
    int suffixShift = 4 * length - prefixShift;
    words[2 * index] = length | ((prefix & ~(-1L << prefixShift << prefixShift)) << 32);
    words[2 * index + 1] =
        length > MAXIMUM_INLINE_BYTES ? offset : suffix & ~(-1L << suffixShift << suffixShift);
  }

  int getLength(int index) {
    return (int) words[2 * index];
  }

  byte[] getString(int index) {
    byte[] value = new byte[getLength(index)];
    copyString(index, value, 0);
    return value;
  }

  void copyString(int index, byte[] target, int offset) {
    int length = getLength(index);
    if (length > MAXIMUM_INLINE_BYTES) {
      System.arraycopy(stringBytes, (int) words[2 * index + 1], target, offset, length);
      return;
    }
    for (int position = 4; position < 4 + length; position++) {
      target[offset + position - 4] = (byte) (words[2 * index + position / 8] >>> (8 * position));
    }
  }
}
