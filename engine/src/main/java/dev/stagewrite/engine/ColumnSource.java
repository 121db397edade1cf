package dev.stagewrite.engine;

import java.util.List;
import java.util.function.Consumer;

/**
 * Rows of flat columns that are read from the heap, one column of a slice at a time. A consumer
 * then works on one column while it is in the CPU cache (journal/column-writes.md).
 */
public interface ColumnSource extends AutoCloseable {
  /**
   * Consecutive rows of one column. Its arrays are valid until the next block, and may be longer
   * than their content.
   *
   * @param words the values in the layout of a vector, except that one of up to 8 bytes takes a
   *     whole word, and that a string that is not inline has an offset in place of its pointer
   * @param stringBytes what those offsets refer to, with 8 readable bytes after each string
   * @param indexes for each row, the index of its value, or -1 for NULL
   * @param isDense whether the indexes are consecutive, and none is -1
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared; lists would box every value.
  record Block(
      long[] words,
      byte[] stringBytes,
      int[] indexes,
      int rowCount,
      boolean hasNulls,
      boolean isDense) {}

  /** Returns the mean size of a row, or more. Repeats of a value count in full. */
  long estimateRowBytes();

  /** Returns the labels of an ENUM column. */
  List<String> getLabels(int columnIndex);

  /** Starts the next slice of at most {@code maximumRowCount} rows. Returns 0 at the end. */
  int selectSlice(int maximumRowCount);

  /** Passes the slice's rows of one column. It is called at most once for a slice and a column. */
  void readColumn(int columnIndex, Consumer<Block> consumer);

  @Override
  void close();
}
