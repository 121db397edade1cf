package dev.stagewrite.parquet.scan;

import static java.util.Objects.requireNonNull;

import java.io.IOException;

/**
 * Maps the values of one key to the digits from 0 to {@link #getDigitCount}: the ids of a
 * dictionary, or else the offsets in a range of integers. The last digit may stand for NULL.
 */
final class GroupKey {
  private static final long UNLIMITED_COUNT = Integer.MAX_VALUE;

  private final TermVector vector;
  private final BlockCursor blocks;

  /** The dictionary whose ids are the digits, or -1. */
  private long dictionaryOffset = -1;

  private final ResultBlock dictionaryBlock = new ResultBlock();
  private boolean hasRange;
  private long minimum;
  private long maximum;
  private boolean hasNullDigit;
  private long digitCount;

  GroupKey(TermVector vector, BlockCursor blocks) {
    this.vector = vector;
    this.blocks = blocks;
  }

  long getDigitCount() {
    return digitCount;
  }

  private long getBlockDictionaryOffset() {
    ColumnReader reader = vector.getReader();
    return reader == null ? -1 : reader.getBlockDictionaryOffset();
  }

  /** Returns whether loading the next block may invalidate the digits. */
  boolean mayLoseDictionary() {
    return dictionaryOffset >= 0 && blocks.mayReplaceDictionary(requireNonNull(vector.getReader()));
  }

  /** Returns whether each value of the current block has a digit. */
  boolean coversBlock() {
    return (hasNullDigit || !vector.mayHaveNulls())
        && dictionaryOffset == getBlockDictionaryOffset()
        && (dictionaryOffset >= 0
            || (hasRange && vector.getMinimum() >= minimum && vector.getMaximum() <= maximum));
  }

  /** Assigns digits to the values of the current block, and to the earlier range if it is kept. */
  void assignDigits(boolean keepsRange) {
    dictionaryOffset = getBlockDictionaryOffset();
    hasNullDigit = vector.mayHaveNulls() || (keepsRange && hasNullDigit);
    minimum = Math.min(vector.getMinimum(), keepsRange && hasRange ? minimum : Long.MAX_VALUE);
    maximum = Math.max(vector.getMaximum(), keepsRange && hasRange ? maximum : Long.MIN_VALUE);
    hasRange = dictionaryOffset < 0 && vector.hasIntegerValues();
    if (dictionaryOffset >= 0) {
      dictionaryBlock.shareValues(requireNonNull(vector.getReader()));
      digitCount = dictionaryBlock.getValues().getCount();
    } else {
      boolean isSmall = hasRange && Long.compareUnsigned(maximum - minimum, UNLIMITED_COUNT) < 0;
      digitCount = isSmall ? maximum - minimum + 1 : UNLIMITED_COUNT;
    }
    digitCount += hasNullDigit ? 1 : 0;
  }

  /** Returns the digit of all selected rows, or -1 if they may have several. */
  int findCommonDigit() {
    if (dictionaryOffset >= 0) {
      return digitCount == 1 && !hasNullDigit ? 0 : -1;
    }
    return vector.isConstant() ? (int) (vector.getMinimum() - minimum) : -1;
  }

  /** Adds to the slot of each selected row its digit times {@code stride}. */
  void addDigits(int[] slots, int stride) throws IOException {
    int count = blocks.getSelectedCount();
    if (dictionaryOffset >= 0) {
      ColumnReader reader = requireNonNull(vector.getReader());
      blocks.decodeIndexes(reader);
      if (blocks.getSelectedRows() == BlockCursor.ALL_ROWS) {
        addIds(reader.getIndexes(), stride, slots, count);
      } else {
        addIds(reader.getIndexes(), blocks.getSelectedRows(), stride, slots, count);
      }
    } else if (vector.mayHaveNulls()) {
      long[] values = vector.getValues();
      long[] nulls = vector.getNulls();
      for (int index = 0; index < count; index++) {
        long digit = values[index] - minimum;
        slots[index] += stride * (int) (digit ^ ((digit ^ (digitCount - 1)) & -nulls[index]));
      }
    } else {
      addOffsets(vector.getValues(), (int) minimum, stride, slots, count);
    }
  }

  private static void addIds(int[] ids, int stride, int[] slots, int count) {
    for (int index = 0; index < count; index++) {
      slots[index] += stride * ids[index];
    }
  }

  private static void addIds(int[] ids, int[] rows, int stride, int[] slots, int count) {
    for (int index = 0; index < count; index++) {
      slots[index] += stride * ids[rows[index]];
    }
  }

  private static void addOffsets(long[] values, int origin, int stride, int[] slots, int count) {
    for (int index = 0; index < count; index++) {
      slots[index] += stride * ((int) values[index] - origin);
    }
  }

  /** Returns the values of the first {@code count} of {@code digits}, which it may keep. */
  ColumnBlock decodeDigits(int[] digits, int count, ResultBlock result) {
    if (dictionaryOffset >= 0) {
      blocks.setActiveReader(requireNonNull(vector.getReader()));
      dictionaryBlock.setIndexes(digits, hasNullDigit);
      return dictionaryBlock;
    }
    long[] words = result.resetRows(count);
    for (int index = 0; index < count; index++) {
      words[index] = minimum + digits[index];
      if (hasNullDigit && digits[index] == digitCount - 1) {
        result.setNull(index);
      }
    }
    return result;
  }

  /** Appends the values of {@code count} selected rows, from the one at {@code start}. */
  void copyRows(int start, int count, ResultBlock result, VectorWriter writer) throws IOException {
    ColumnReader reader = vector.getReader();
    if (reader != null) {
      blocks.decodeIndexes(reader);
      writer.appendRows(reader, blocks.getSelectedRows(), start, count);
      return;
    }
    System.arraycopy(vector.getValues(), start, result.resetRows(count), 0, count);
    long[] nulls = vector.getNulls();
    for (int index = 0; vector.mayHaveNulls() && index < count; index++) {
      if (nulls[start + index] != 0) {
        result.setNull(index);
      }
    }
    writer.appendRows(result, BlockCursor.ALL_ROWS, 0, count);
  }
}
