package dev.stagewrite.parquet.scan;

import static dev.stagewrite.parquet.scan.ScanTerm.MICROSECONDS_PER_DAY;
import static dev.stagewrite.parquet.scan.ScanTerm.MICROSECONDS_PER_HOUR;

/**
 * Loops over the words of a block. Each is a method of its own without a branch, so that the
 * compiler vectorizes it. A flag is 0 or 1.
 */
final class WordLoops {
  /** It is never modified. */
  static final long[] ZEROS = new long[BlockCursor.BLOCK_ROW_COUNT];

  private WordLoops() {}

  /** Copies the values of the {@code count} rows from {@code rows[start]} to {@code target}. */
  static void gatherWords(
      long[] source, int[] indexes, int[] rows, int start, int count, long[] target, int offset) {
    if (indexes == BlockCursor.ALL_ROWS && rows == BlockCursor.ALL_ROWS) {
      System.arraycopy(source, start, target, offset, count);
    } else if (indexes == BlockCursor.ALL_ROWS || rows == BlockCursor.ALL_ROWS) {
      gatherWords(
          source, rows == BlockCursor.ALL_ROWS ? indexes : rows, start, count, target, offset);
    } else {
      for (int position = 0; position < count; position++) {
        target[offset + position] = source[indexes[rows[start + position]]];
      }
    }
  }

  private static void gatherWords(
      long[] source, int[] indexes, int start, int count, long[] target, int offset) {
    for (int position = 0; position < count; position++) {
      target[offset + position] = source[indexes[start + position]];
    }
  }

  static void findNulls(ColumnBlock column, int[] rows, long[] target, int count) {
    int[] indexes = column.getIndexes();
    long lastIndex = column.getValues().getCount() - 1L;
    for (int index = 0; index < count; index++) {
      target[index] = (lastIndex - indexes[rows[index]]) >>> 63;
    }
  }

  static void addWords(long[] left, long[] right, long[] target, int count) {
    for (int index = 0; index < count; index++) {
      target[index] = left[index] + right[index];
    }
  }

  static void subtractWords(long[] left, long[] right, long[] target, int count) {
    for (int index = 0; index < count; index++) {
      target[index] = left[index] - right[index];
    }
  }

  static void multiplyWords(long[] left, long[] right, long[] target, int count) {
    for (int index = 0; index < count; index++) {
      target[index] = left[index] * right[index];
    }
  }

  static void intersectFlags(long[] left, long[] right, long[] target, int count) {
    for (int index = 0; index < count; index++) {
      target[index] = left[index] & right[index];
    }
  }

  static void uniteFlags(long[] left, long[] right, long[] target, int count) {
    for (int index = 0; index < count; index++) {
      target[index] = left[index] | right[index];
    }
  }

  static void negateFlags(long[] flags, long[] target, int count) {
    for (int index = 0; index < count; index++) {
      target[index] = flags[index] ^ 1;
    }
  }

  /** The differences must not overflow. */
  static void compareLess(long[] left, long[] right, long[] target, int count) {
    for (int index = 0; index < count; index++) {
      target[index] = (left[index] - right[index]) >>> 63;
    }
  }

  static void compareEqual(long[] left, long[] right, long[] target, int count) {
    for (int index = 0; index < count; index++) {
      long bits = left[index] ^ right[index];
      target[index] = ((bits - 1) & ~bits) >>> 63;
    }
  }

  static void coalesceWords(long[] left, long[] leftNulls, long[] right, long[] target, int count) {
    for (int index = 0; index < count; index++) {
      target[index] = left[index] ^ ((left[index] ^ right[index]) & -leftNulls[index]);
    }
  }

  /** No timestamp may precede {@code firstDay}, since a division rounds towards zero. */
  static void convertToDays(long[] timestamps, long firstDay, long[] target, int count) {
    long origin = firstDay * MICROSECONDS_PER_DAY;
    for (int index = 0; index < count; index++) {
      target[index] = firstDay + (timestamps[index] - origin) / MICROSECONDS_PER_DAY;
    }
  }

  /** As {@link #convertToDays}. The compiler turns only a division by a constant into a product. */
  static void convertToHours(long[] timestamps, long firstHour, long[] target, int count) {
    long origin = firstHour * MICROSECONDS_PER_HOUR;
    for (int index = 0; index < count; index++) {
      target[index] = firstHour + (timestamps[index] - origin) / MICROSECONDS_PER_HOUR;
    }
  }

  /** Flags the rows in which neither operand is false. */
  static void findPossibleConjunctions(
      long[] left, long[] leftNulls, long[] right, long[] rightNulls, long[] target, int count) {
    for (int index = 0; index < count; index++) {
      target[index] = (left[index] | leftNulls[index]) & (right[index] | rightNulls[index]);
    }
  }

  /** Flags the rows in which AND gives NULL. */
  static void findUnknownConjunctions(
      long[] left, long[] leftNulls, long[] right, long[] rightNulls, long[] target, int count) {
    for (int index = 0; index < count; index++) {
      target[index] =
          (leftNulls[index] & (right[index] | rightNulls[index]))
              | (left[index] & rightNulls[index]);
    }
  }

  static void findTrueRows(long[] flags, long[] nulls, long[] target, int count) {
    for (int index = 0; index < count; index++) {
      target[index] = flags[index] & ~nulls[index];
    }
  }
}
