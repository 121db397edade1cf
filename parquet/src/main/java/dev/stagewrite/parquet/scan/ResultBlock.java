package dev.stagewrite.parquet.scan;

import java.util.Arrays;

/** One column of a chunk of groups. It has either words of its own, or a reader's dictionary. */
final class ResultBlock implements ColumnBlock {
  private Values values = new Values(Long.BYTES);
  private int[] indexes = BlockCursor.ALL_ROWS;
  private boolean hasNulls;
  private boolean isInlineAscii;

  /** Returns the words that the caller fills with {@code count} rows, none of which is NULL yet. */
  long[] resetRows(int count) {
    indexes = BlockCursor.ALL_ROWS;
    hasNulls = false;
    return values.resetValues(count);
  }

  void setNull(int row) {
    if (!hasNulls) {
      hasNulls = true;
      indexes = Arrays.copyOf(indexes, values.getCount());
    }
    indexes[row] = values.getCount();
  }

  /**
   * Refers to the dictionary of {@code block}, which stays valid until its reader loads another.
   */
  void shareValues(ColumnBlock block) {
    values = block.getValues();
    isInlineAscii = block.hasInlineAsciiDictionary();
  }

  void setIndexes(int[] newIndexes, boolean mayHaveNulls) {
    indexes = newIndexes;
    hasNulls = mayHaveNulls;
  }

  @Override
  public Values getValues() {
    return values;
  }

  @Override
  public int[] getIndexes() {
    return indexes;
  }

  @Override
  public boolean hasInlineAsciiDictionary() {
    return isInlineAscii;
  }

  @Override
  public boolean hasNulls() {
    return hasNulls;
  }
}
