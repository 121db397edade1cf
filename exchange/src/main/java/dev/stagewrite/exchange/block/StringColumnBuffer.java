package dev.stagewrite.exchange.block;

import dev.stagewrite.engine.NativeFunction;
import dev.stagewrite.engine.StringLayout;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Values of variable length, as indexes into a dictionary. A block has a dictionary of its own. */
final class StringColumnBuffer extends ColumnBuffer {
  private final StringDictionary dictionary = new StringDictionary();
  private int[] entries = new int[0];
  private long[] vectorWords = new long[0];
  private int decodedCount;

  /** The entries of the block that is being encoded. */
  private int[] blockEntries = new int[0];

  /** For each entry, its index in {@link #blockEntries} plus one, or 0. */
  private int[] blockIndexes = new int[0];

  /** Set while the vectors have an ENUM type. */
  private @Nullable EnumCodes enumCodes;

  /** The words, with pointers, to which the decoded entries refer; null until they are needed. */
  private long @Nullable [] exportedWords;

  /** Declares the next vectors to be ENUMs with {@code labels}, or strings if that is null. */
  void setEnumLabels(@Nullable List<byte[]> labels) {
    enumCodes = labels == null ? null : new EnumCodes(labels);
  }

  @Override
  long getSizeBytes() {
    return (long) Integer.BYTES * getCount() + dictionary.getSizeBytes();
  }

  @Override
  long bindValues(ByteBuffer vector, int size) {
    if (enumCodes != null) {
      return enumCodes.bindVector(vector, size, this);
    }
    long sizeBytes = 16L * size;
    // Row -1 reads the leading zeros, which are the empty string.
    vectorWords = ensureCapacity(vectorWords, 2 * size + 2);
    NativeFunction.VECTOR_GET_DATA
        .callForBuffer(vector, sizeBytes)
        .asLongBuffer()
        .get(vectorWords, 2, 2 * size);
    for (int row = 0; row < size; row++) {
      int length = (int) vectorWords[2 * row + 2];
      sizeBytes +=
          getValidityMask(row) & length & ((StringLayout.MAXIMUM_INLINE_BYTES - length) >> 31);
    }
    return sizeBytes;
  }

  @Override
  long measureRange(int start, int end) {
    if (enumCodes != null) {
      return super.measureRange(start, end);
    }
    long sizeBytes = 0;
    for (int row = start; row < end; row++) {
      if (getValidityMask(row) != 0) {
        sizeBytes += (int) vectorWords[2 * row + 2];
      }
    }
    return sizeBytes;
  }

  @Override
  void appendValues(int[] rows, int rowCount) {
    int start = getCount();
    entries = ensureCapacity(entries, start + rowCount);
    if (enumCodes != null) {
      enumCodes.addStrings(dictionary, rows, rowCount, entries, start);
    } else {
      dictionary.addStrings(vectorWords, rows, rowCount, entries, start);
    }
  }

  @Override
  void hashValues(long[] hashes, int start) {
    int count = getCount() - start;
    for (int row = 0; row < count; row++) {
      hashes[row] = combineHash(hashes[row], dictionary.getHash(entries[start + row]));
    }
  }

  @Override
  void encodeValues(int[] rows, int start, int rowCount, BlockOutput output, CodecContext context) {
    blockEntries = ensureCapacity(blockEntries, rowCount);
    blockIndexes = ensureCapacity(blockIndexes, dictionary.getCount());
    long[] indexes = context.reserveNumbers(rowCount);
    for (int index = 0; index < rowCount; index++) {
      indexes[index] = entries[rows[start + index]];
    }
    int entryCount = 0;
    for (int index = 0; index < rowCount; index++) {
      int entry = (int) indexes[index];
      if (blockIndexes[entry] == 0) {
        blockEntries[entryCount++] = entry;
        blockIndexes[entry] = entryCount;
      }
      indexes[index] = blockIndexes[entry] - 1L;
    }
    for (int index = 0; index < entryCount; index++) {
      blockIndexes[blockEntries[index]] = 0;
    }
    // Without repeated strings, the indexes have equal differences and need no bits.
    output.writeNumbers(indexes, rowCount);
    dictionary.encodeEntries(blockEntries, entryCount, output, context);
  }

  @Override
  void reserveDecodedRows(int rowCount) {
    entries = ensureCapacity(entries, rowCount);
  }

  @Override
  void decodeValues(BlockInput input, int valueCount, CodecContext context) {
    long[] indexes = context.reserveNumbers(valueCount);
    input.readNumbers(indexes, 0, valueCount);
    entries = ensureCapacity(entries, decodedCount + valueCount);
    int firstEntry = dictionary.getCount();
    for (int index = 0; index < valueCount; index++) {
      entries[decodedCount + index] = firstEntry + (int) indexes[index];
    }
    decodedCount += valueCount;
    dictionary.decodeEntries(input, context);
  }

  @Override
  void selectValues(
      ColumnBuffer source, int[] indexes, int start, int valueCount, CodecContext context) {
    StringColumnBuffer strings = (StringColumnBuffer) source;
    entries = ensureCapacity(entries, valueCount);
    for (int index = 0; index < valueCount; index++) {
      entries[index] = strings.entries[indexes[start + index]];
    }
    decodedCount = valueCount;
    exportedWords = strings.exportWords(context);
  }

  private long[] exportWords(CodecContext context) {
    if (exportedWords == null) {
      dictionary.exportHeap(context);
      exportedWords = dictionary.getWords();
    }
    return exportedWords;
  }

  @Override
  void fillValues(ByteBuffer vector, int size, int @Nullable [] positions, CodecContext context) {
    ByteBuffer data = NativeFunction.VECTOR_GET_DATA.callForBuffer(vector, 16L * size);
    long[] source = exportWords(context);
    long[] target = context.reserveNumbers(2 * size);
    if (positions != null) {
      Arrays.fill(target, 0, 2 * size, 0);
    }
    for (int index = 0; index < decodedCount; index++) {
      int position = positions == null ? index : positions[index];
      target[2 * position] = source[2 * entries[index]];
      target[2 * position + 1] = source[2 * entries[index] + 1];
    }
    data.asLongBuffer().put(target, 0, 2 * size);
  }

  @Override
  void clearValues() {
    dictionary.clear();
    if (enumCodes != null) {
      enumCodes.clearEntries();
    }
    exportedWords = null;
    decodedCount = 0;
  }
}
