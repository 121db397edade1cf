package dev.stagewrite.query.input.scan;

import static dev.stagewrite.query.engine.StringLayout.MAXIMUM_INLINE_BYTES;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/**
 * Encodes the rows of a block as entries of equal length: a word with the key's hash above the row
 * number plus one, the order value, of which the smallest ranks first, and the key. Equal key words
 * mean equal keys. A row with a NULL or with a string that does not fit gets no entry.
 */
final class RankEntries {
  static final int ROW_WORD = 0;
  static final int ORDER_WORD = 1;
  static final int FIRST_KEY_WORD = 2;
  private static final int MAXIMUM_STRING_WORDS = 9;

  private final ColumnReader orderReader;
  private final List<ColumnReader> keyReaders;
  private final long orderMask;
  private final int[] keyWordCounts;
  private final int wordsPerEntry;
  private final long[] words;
  private final int[] rows = new int[ScanCursor.BLOCK_ROW_COUNT];
  private final long[] hashes = new long[ScanCursor.BLOCK_ROW_COUNT];
  private int count;

  /** Sizes the entries for the strings of the block that the readers have loaded. */
  RankEntries(ColumnReader orderReader, List<ColumnReader> keyReaders, boolean isDescending) {
    this.orderReader = orderReader;
    this.keyReaders = keyReaders;
    orderMask = isDescending ? -1 : 0;
    keyWordCounts = keyReaders.stream().mapToInt(RankEntries::countWords).toArray();
    wordsPerEntry = FIRST_KEY_WORD + Arrays.stream(keyWordCounts).sum();
    words = new long[wordsPerEntry * rows.length];
  }

  private static int countWords(ColumnReader reader) {
    int wordCount = reader.getColumn().getVectorBytes() == 16 ? 2 : 1;
    Values values = reader.getValues();
    for (int index = 0; reader.getColumn().isString() && index < values.getCount(); index++) {
      wordCount = Math.max(wordCount, (Integer.BYTES + values.getLength(index) + 7) / 8);
    }
    return Math.min(wordCount, MAXIMUM_STRING_WORDS);
  }

  int getWordsPerEntry() {
    return wordsPerEntry;
  }

  long[] getWords() {
    return words;
  }

  /** Encodes the loaded block, which starts at {@code firstRow}, and returns the entry count. */
  int encodeBlock(int firstRow, int rowCount) {
    System.arraycopy(ScanCursor.ALL_ROWS, 0, rows, 0, rowCount);
    count = rowCount;
    retainEncodableRows(orderReader, 1);
    for (int key = 0; key < keyReaders.size(); key++) {
      retainEncodableRows(keyReaders.get(key), keyWordCounts[key]);
    }
    encodeOrder(firstRow);
    for (int key = 0, offset = FIRST_KEY_WORD;
        key < keyReaders.size();
        offset += keyWordCounts[key++]) {
      encodeKey(keyReaders.get(key), offset, keyWordCounts[key]);
    }
    addHashes();
    return count;
  }

  private void addHashes() {
    Arrays.fill(hashes, 0, count, 0);
    for (int word = FIRST_KEY_WORD; word < wordsPerEntry; word++) {
      for (int entry = 0; entry < count; entry++) {
        hashes[entry] =
            (Long.rotateLeft(hashes[entry], 32) ^ words[entry * wordsPerEntry + word])
                * 0x9e3779b97f4a7c15L;
      }
    }
    for (int entry = 0; entry < count; entry++) {
      words[entry * wordsPerEntry + ROW_WORD] |= hashes[entry] >>> 32 << 32;
    }
  }

  private void retainEncodableRows(ColumnReader reader, int wordCount) {
    boolean isString = reader.getColumn().isString();
    if (!isString && !reader.hasNulls()) {
      return;
    }
    Values values = reader.getValues();
    int[] indexes = reader.getIndexes();
    int retainedCount = 0;
    for (int entry = 0; entry < count; entry++) {
      int index = indexes[rows[entry]];
      if (index < values.getCount()
          && (!isString || values.getLength(index) <= 8 * wordCount - Integer.BYTES)) {
        rows[retainedCount++] = rows[entry];
      }
    }
    count = retainedCount;
  }

  private void encodeOrder(int firstRow) {
    long[] source = orderReader.getValues().getWords();
    int[] indexes = orderReader.getIndexes();
    for (int entry = 0; entry < count; entry++) {
      words[entry * wordsPerEntry + ROW_WORD] = 1L + firstRow + rows[entry];
      words[entry * wordsPerEntry + ORDER_WORD] = source[indexes[rows[entry]]] ^ orderMask;
    }
  }

  private void encodeKey(ColumnReader reader, int offset, int wordCount) {
    Values values = reader.getValues();
    long[] source = values.getWords();
    int[] indexes = reader.getIndexes();
    for (int entry = 0; entry < count; entry++) {
      int index = indexes[rows[entry]];
      int target = entry * wordsPerEntry + offset;
      if (wordCount == 1) {
        words[target] = source[index];
      } else {
        words[target] = source[2 * index];
        words[target + 1] = source[2 * index + 1];
        if (wordCount > 2) {
          encodeSuffix(values, index, target, wordCount);
        }
      }
    }
  }

  /** Stores the bytes of a string after its first four, padded with zeros. */
  private void encodeSuffix(Values values, int index, int target, int wordCount) {
    int length = values.getLength(index);
    boolean isInline = length <= MAXIMUM_INLINE_BYTES;
    Arrays.fill(words, target + (isInline ? 2 : 1), target + wordCount, 0);
    if (!isInline) {
      byte[] bytes = new byte[8 * wordCount + Integer.BYTES];
      values.copyString(index, bytes, 0);
      ByteBuffer.wrap(bytes)
          .position(Integer.BYTES)
          .asLongBuffer()
          .get(words, target + 1, wordCount - 1);
    }
  }
}
