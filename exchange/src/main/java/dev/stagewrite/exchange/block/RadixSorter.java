package dev.stagewrite.exchange.block;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;

/**
 * Sorts row indexes by {@link SortKeys}, none of which is a proper prefix of another. It sorts by
 * one word of the keys, and then each run of equal words by the next.
 */
final class RadixSorter {
  /** The size of this class's arrays for each row. */
  static final int ROW_BYTES = 2 * (Integer.BYTES + Long.BYTES);

  private static final int MAXIMUM_INSERTION_COUNT = 48;

  private final int[] positions = new int[1 << Byte.SIZE];
  private int[] rows = new int[0];
  private int[] nextRows = new int[0];
  private long[] words = new long[0];
  private long[] nextWords = new long[0];

  /** Rows whose keys are equal before {@code keyOffset}. */
  private record Run(int start, int end, int keyOffset) {}

  /** Returns an array that starts with the indexes in order, and is valid until the next call. */
  int[] sortRows(SortKeys keys) {
    int count = keys.getCount();
    rows = ColumnBuffer.ensureCapacity(rows, count);
    nextRows = ColumnBuffer.ensureCapacity(nextRows, count);
    words = ColumnBuffer.ensureCapacity(words, count);
    nextWords = ColumnBuffer.ensureCapacity(nextWords, count);
    for (int row = 0; row < count; row++) {
      rows[row] = row;
    }
    Deque<Run> runs = new ArrayDeque<>();
    runs.push(new Run(0, count, 0));
    while (!runs.isEmpty()) {
      sortRun(keys, runs.pop(), runs);
    }
    return rows;
  }

  private void sortRun(SortKeys keys, Run run, Deque<Run> remainingRuns) {
    long anyBits = 0;
    long commonBits = -1;
    int maximumLength = 0;
    for (int index = run.start(); index < run.end(); index++) {
      long word = keys.getWord(rows[index], run.keyOffset());
      words[index] = word;
      anyBits |= word;
      commonBits &= word;
      maximumLength = Math.max(maximumLength, keys.getLength(rows[index]));
    }
    if (run.end() - run.start() <= MAXIMUM_INSERTION_COUNT) {
      sortByInsertion(run.start(), run.end());
    } else {
      for (long varyingBits = anyBits ^ commonBits; varyingBits != 0; ) {
        int shift = Long.numberOfTrailingZeros(varyingBits);
        sortByDigit(run.start(), run.end(), shift);
        varyingBits &= ~(0xffL << shift);
      }
    }
    if (maximumLength > run.keyOffset() + Long.BYTES) {
      addEqualRuns(run, remainingRuns);
    }
  }

  private void addEqualRuns(Run run, Deque<Run> remainingRuns) {
    int start = run.start();
    for (int end = start + 1; end <= run.end(); end++) {
      if (end == run.end() || words[end] != words[start]) {
        if (end - start > 1) {
          remainingRuns.push(new Run(start, end, run.keyOffset() + Long.BYTES));
        }
        start = end;
      }
    }
  }

  private void sortByInsertion(int start, int end) {
    for (int index = start + 1; index < end; index++) {
      long word = words[index];
      int row = rows[index];
      int position = index;
      for (; position > start && Long.compareUnsigned(words[position - 1], word) > 0; position--) {
        words[position] = words[position - 1];
        rows[position] = rows[position - 1];
      }
      words[position] = word;
      rows[position] = row;
    }
  }

  /** A stable counting sort by the 8 bits from {@code shift}. */
  private void sortByDigit(int start, int end, int shift) {
    Arrays.fill(positions, 0);
    for (int index = start; index < end; index++) {
      positions[(int) (words[index] >>> shift) & 0xff]++;
    }
    int next = start;
    for (int digit = 0; digit < positions.length; digit++) {
      int count = positions[digit];
      positions[digit] = next;
      next += count;
    }
    for (int index = start; index < end; index++) {
      long word = words[index];
      int position = positions[(int) (word >>> shift) & 0xff]++;
      nextWords[position] = word;
      nextRows[position] = rows[index];
    }
    System.arraycopy(nextWords, start, words, start, end - start);
    System.arraycopy(nextRows, start, rows, start, end - start);
  }
}
