package dev.stagewrite.parquet.encoder;

import dev.stagewrite.engine.ColumnSource;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The values of a native vector or of a block on the heap, as words. A value of 16 bytes takes two
 * words, and every other one.
 */
final class VectorData {
  private final int widthBytes;
  private final boolean isUnsigned;

  private ByteBuffer vector = ByteBuffer.allocate(0);
  private ColumnSource.@Nullable Block block;
  private int[] integers = new int[0];
  private byte[] bytes = new byte[0];

  /** A copy of the vector for reads of scattered entries, which an array serves faster. */
  private long[] vectorWords = new long[0];

  private boolean hasVectorWords;

  VectorData(int widthBytes, boolean isUnsigned) {
    this.widthBytes = widthBytes;
    this.isUnsigned = isUnsigned;
  }

  int getWidthBytes() {
    return widthBytes;
  }

  void bindVector(ByteBuffer data) {
    vector = data;
    block = null;
    hasVectorWords = false;
  }

  void bindBlock(ColumnSource.Block values) {
    block = values;
  }

  /** Returns the words of all values. */
  long[] getWords() {
    if (block != null) {
      return block.words();
    }
    if (!hasVectorWords) {
      hasVectorWords = true;
      int wordCount = vector.capacity() / Math.min(widthBytes, Long.BYTES);
      vectorWords = vectorWords.length < wordCount ? new long[wordCount] : vectorWords;
      copyRange(0, vector.capacity() / widthBytes, vectorWords, 0);
    }
    return vectorWords;
  }

  /** Returns the length of a string of a native vector. */
  int getStringLength(int index) {
    return vector.getInt(16 * index);
  }

  /** Makes the strings of {@code target} from {@code start} independent of this source. */
  void copyStrings(ValueBuffer target, int start) {
    if (block == null) {
      target.copyExternalStrings(start);
    } else {
      target.copyExternalStrings(start, block.stringBytes());
    }
  }

  /**
   * Copies the entries that are not NULL to the values from {@code start}, and returns the index
   * after the last.
   */
  int readWords(Entries entries, long[] words, int start) {
    int count = entries.count();
    if (entries.isDense()) {
      copyRange(entries.indexes()[0], count, words, start);
      return start + count;
    }
    if (widthBytes == 16) {
      return gatherPairs(getWords(), entries.indexes(), count, words, start);
    }
    if (block != null && !block.hasNulls()) {
      gatherAllWords(getWords(), entries.indexes(), count, words, start);
      return start + count;
    }
    return gatherWords(getWords(), entries.indexes(), count, words, start);
  }

  private static void gatherAllWords(
      long[] source, int[] indexes, int count, long[] target, int start) {
    for (int entry = 0; entry < count; entry++) {
      target[start + entry] = source[indexes[entry]];
    }
  }

  private static int gatherWords(
      long[] source, int[] indexes, int count, long[] target, int start) {
    int end = start;
    for (int entry = 0; entry < count; entry++) {
      int index = indexes[entry];
      if (index >= 0) {
        target[end++] = source[index];
      }
    }
    return end;
  }

  private static int gatherPairs(
      long[] source, int[] indexes, int count, long[] target, int start) {
    int end = start;
    for (int entry = 0; entry < count; entry++) {
      int index = indexes[entry];
      if (index >= 0) {
        target[2 * end] = source[2 * index];
        target[2 * end++ + 1] = source[2 * index + 1];
      }
    }
    return end;
  }

  private void copyRange(int firstIndex, int count, long[] words, int start) {
    int wordsPerValue = widthBytes == 16 ? 2 : 1;
    int firstWord = wordsPerValue * firstIndex;
    if (block != null) {
      System.arraycopy(
          block.words(), firstWord, words, wordsPerValue * start, wordsPerValue * count);
    } else if (widthBytes >= Long.BYTES) {
      vector.asLongBuffer().get(firstWord, words, wordsPerValue * start, wordsPerValue * count);
    } else if (widthBytes == 4) {
      integers = integers.length < count ? new int[count] : integers;
      vector.asIntBuffer().get(firstIndex, integers, 0, count);
      widenIntegers(integers, count, isUnsigned ? 0xffffffffL : -1, words, start);
    } else if (widthBytes == 1) {
      bytes = bytes.length < count ? new byte[count] : bytes;
      vector.get(firstIndex, bytes, 0, count);
      widenBytes(bytes, count, isUnsigned ? 0xff : -1, words, start);
    } else {
      int mask = isUnsigned ? 0xffff : -1;
      for (int index = 0; index < count; index++) {
        words[start + index] = vector.getShort(2 * (firstIndex + index)) & mask;
      }
    }
  }

  private static void widenIntegers(int[] source, int count, long mask, long[] words, int start) {
    for (int index = 0; index < count; index++) {
      words[start + index] = source[index] & mask;
    }
  }

  private static void widenBytes(byte[] source, int count, int mask, long[] words, int start) {
    for (int index = 0; index < count; index++) {
      words[start + index] = source[index] & mask;
    }
  }
}
