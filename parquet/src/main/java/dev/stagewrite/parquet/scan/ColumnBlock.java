package dev.stagewrite.parquet.scan;

/** The values of one column in a block of rows. */
interface ColumnBlock {
  Values getValues();

  /** Returns for each row its index into {@link #getValues}. */
  int[] getIndexes();

  /** Returns true only if all values are inline ASCII strings. */
  boolean hasInlineAsciiDictionary();

  /** Returns false only if no row is NULL. */
  boolean hasNulls();
}
