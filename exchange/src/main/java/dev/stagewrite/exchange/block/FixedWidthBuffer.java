package dev.stagewrite.exchange.block;

import dev.stagewrite.engine.NativeFunction;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Values of 1, 2, 4, 8 or 16 bytes, whatever they mean, as one or two sequences of signed words.
 */
final class FixedWidthBuffer extends ColumnBuffer {
  private final int widthBytes;
  private final NumberSequence[] appendedWords;

  /** A reader's decoded values, or those of a writer's last append. */
  private final long[][] words;

  private long[] vectorWords = new long[0];
  private int decodedCount;

  FixedWidthBuffer(int widthBytes) {
    this.widthBytes = widthBytes;
    this.words = new long[widthBytes > Long.BYTES ? 2 : 1][0];
    this.appendedWords = new NumberSequence[words.length];
    Arrays.setAll(appendedWords, unused -> new NumberSequence());
  }

  /** Returns the decoded values, or their low words. A NULL has none. */
  long[] getDecodedWords() {
    return words[0];
  }

  @Override
  long getSizeBytes() {
    long sizeBytes = (long) Long.BYTES * words.length * decodedCount;
    for (NumberSequence sequence : appendedWords) {
      sizeBytes += sequence.getSizeBytes();
    }
    return sizeBytes;
  }

  @Override
  long bindValues(ByteBuffer vector, int size) {
    ByteBuffer data =
        NativeFunction.VECTOR_GET_DATA.callForBuffer(vector, (long) widthBytes * size);
    // Row -1 reads the leading zeros.
    vectorWords = ensureCapacity(vectorWords, words.length * (size + 1));
    long[] target = vectorWords;
    switch (widthBytes) {
      case 1 -> {
        for (int row = 0; row < size; row++) {
          target[row + 1] = data.get(row);
        }
      }
      case 2 -> {
        for (int row = 0; row < size; row++) {
          target[row + 1] = data.getShort(2 * row);
        }
      }
      case 4 -> {
        for (int row = 0; row < size; row++) {
          target[row + 1] = data.getInt(4 * row);
        }
      }
      default -> data.asLongBuffer().get(target, words.length, words.length * size);
    }
    return data.capacity();
  }

  @Override
  void appendValues(int[] rows, int rowCount) {
    int stride = words.length;
    long[] source = vectorWords;
    for (int word = 0; word < stride; word++) {
      words[word] = ensureCapacity(words[word], rowCount);
      long[] target = words[word];
      for (int index = 0; index < rowCount; index++) {
        target[index] = source[stride * (rows[index] + 1) + word];
      }
      appendedWords[word].appendValues(target, rowCount);
    }
  }

  @Override
  void hashValues(long[] hashes, int start) {
    int count = getCount() - start;
    for (long[] values : words) {
      for (int row = 0; row < count; row++) {
        hashes[row] = combineHash(hashes[row], values[row]);
      }
    }
  }

  @Override
  void encodeValues(int[] rows, int start, int rowCount, BlockOutput output, CodecContext context) {
    long[] numbers = context.reserveNumbers(rowCount);
    for (NumberSequence sequence : appendedWords) {
      sequence.encodeValues(rows, start, rowCount, numbers, output);
    }
  }

  @Override
  void reserveDecodedRows(int rowCount) {
    Arrays.setAll(words, word -> ensureCapacity(words[word], rowCount));
  }

  @Override
  void decodeValues(BlockInput input, int valueCount, CodecContext context) {
    for (int word = 0; word < words.length; word++) {
      words[word] = ensureCapacity(words[word], decodedCount + valueCount);
      input.readNumbers(words[word], decodedCount, valueCount);
    }
    decodedCount += valueCount;
  }

  @Override
  void selectValues(
      ColumnBuffer source, int[] indexes, int start, int valueCount, CodecContext context) {
    for (int word = 0; word < words.length; word++) {
      words[word] = ensureCapacity(words[word], valueCount);
      long[] target = words[word];
      long[] values = ((FixedWidthBuffer) source).words[word];
      for (int index = 0; index < valueCount; index++) {
        target[index] = values[indexes[start + index]];
      }
    }
    decodedCount = valueCount;
  }

  @Override
  void fillValues(ByteBuffer vector, int size, int @Nullable [] positions, CodecContext context) {
    int stride = words.length;
    long[] source = words[0];
    if (positions != null || stride > 1) {
      source = context.reserveNumbers(stride * size);
      Arrays.fill(source, 0, stride * size, 0);
      for (int word = 0; word < stride; word++) {
        long[] values = words[word];
        for (int index = 0; index < decodedCount; index++) {
          source[stride * (positions == null ? index : positions[index]) + word] = values[index];
        }
      }
    }
    ByteBuffer data =
        NativeFunction.VECTOR_GET_DATA.callForBuffer(vector, (long) widthBytes * size);
    switch (widthBytes) {
      case 1 -> {
        for (int row = 0; row < size; row++) {
          data.put(row, (byte) source[row]);
        }
      }
      case 2 -> {
        for (int row = 0; row < size; row++) {
          data.putShort(2 * row, (short) source[row]);
        }
      }
      case 4 -> {
        for (int row = 0; row < size; row++) {
          data.putInt(4 * row, (int) source[row]);
        }
      }
      default -> data.asLongBuffer().put(source, 0, stride * size);
    }
  }

  @Override
  void clearValues() {
    for (NumberSequence sequence : appendedWords) {
      sequence.clear();
    }
    decodedCount = 0;
  }
}
