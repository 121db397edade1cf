package dev.stagewrite.exchange.block;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A chained hash table of rows by a key of 8 bytes. If the keys lie in a range that has a slot for
 * each value, a key is its own hash, so that consecutive keys use consecutive memory.
 */
final class KeyTable {
  /** The end of a chain, or the match of a key that no row has. */
  static final int NO_ROW = -1;

  /** A range of up to this many values for each row needs no hash. */
  private static final int MAXIMUM_SPAN_FACTOR = 2;

  private static final long GOLDEN_RATIO = 0x9e3779b97f4a7c15L;

  private static final int STEP_KEY_COUNT = 1024;

  /** The indexes of the keys of a step whose row is still unknown, and the keys at their rows. */
  private final int[] pendingIndexes = new int[STEP_KEY_COUNT];

  private final long[] pendingKeys = new long[STEP_KEY_COUNT];

  /** The first row of the first key of each slot. */
  private int[] slots = new int[0];

  /** For the first row of a key, that of the slot's next key. */
  private int[] nextKeys = new int[0];

  /** For each row, another one of its key. */
  private int[] nextRows = new int[0];

  private long[] keys = new long[0];
  private long multiplier;
  private int shift;
  private int mask;
  private boolean hasRepeatedKeys;

  /** Replaces the content. It keeps {@code newKeys}, and omits the rows in {@code nullBits}. */
  void loadKeys(long[] newKeys, int rowCount, long @Nullable [] nullBits) {
    keys = newKeys;
    chooseHash(rowCount);
    slots = ColumnBuffer.ensureCapacity(slots, mask + 1);
    nextKeys = ColumnBuffer.ensureCapacity(nextKeys, rowCount);
    nextRows = ColumnBuffer.ensureCapacity(nextRows, rowCount);
    Arrays.fill(slots, 0, mask + 1, NO_ROW);
    Arrays.fill(nextRows, 0, rowCount, NO_ROW);
    hasRepeatedKeys = false;
    for (int row = 0; row < rowCount; row++) {
      if (DecodedRows.isSet(nullBits, row)) {
        continue;
      }
      int slot = selectSlot(newKeys[row]);
      int firstRow = findRow(slots[slot], newKeys[row]);
      if (firstRow == NO_ROW) {
        nextKeys[row] = slots[slot];
        slots[slot] = row;
      } else {
        nextRows[row] = nextRows[firstRow];
        nextRows[firstRow] = row;
        hasRepeatedKeys = true;
      }
    }
  }

  private void chooseHash(int rowCount) {
    long minimum = Long.MAX_VALUE;
    long maximum = Long.MIN_VALUE;
    for (int row = 0; row < rowCount; row++) {
      minimum = Math.min(minimum, keys[row]);
      maximum = Math.max(maximum, keys[row]);
    }
    long slotCount = (long) MAXIMUM_SPAN_FACTOR * rowCount + 1;
    boolean isDense = Long.compareUnsigned(maximum - minimum, slotCount) < 0;
    int bitCount =
        Long.SIZE - Long.numberOfLeadingZeros((isDense ? maximum - minimum : slotCount) | 1);
    mask = (1 << bitCount) - 1;
    multiplier = isDense ? 1 : GOLDEN_RATIO;
    shift = isDense ? 0 : Long.SIZE - bitCount;
  }

  private int selectSlot(long key) {
    return (int) ((key * multiplier) >>> shift) & mask;
  }

  private int findRow(int firstRow, long key) {
    int row = firstRow;
    while (row != NO_ROW && keys[row] != key) {
      row = nextKeys[row];
    }
    return row;
  }

  /** Stores the first row that has each of {@code otherKeys}, or {@link #NO_ROW}. */
  void findRows(long[] otherKeys, int count, long @Nullable [] nullBits, int[] firstRows) {
    // Loops without branches let the processor overlap the cache misses.
    for (int index = 0; index < count; index++) {
      firstRows[index] = slots[selectSlot(otherKeys[index])];
    }
    for (int start = 0; start < count; start += STEP_KEY_COUNT) {
      followChains(otherKeys, start, Math.min(count, start + STEP_KEY_COUNT), firstRows);
    }
    for (int index = 0; nullBits != null && index < count; index++) {
      firstRows[index] = DecodedRows.isSet(nullBits, index) ? NO_ROW : firstRows[index];
    }
  }

  /** Advances all {@code rows} from {@code start} to before {@code end}, one link at a time. */
  private void followChains(long[] otherKeys, int start, int end, int[] rows) {
    int[] pending = pendingIndexes;
    long[] rowKeys = pendingKeys;
    int pendingCount = 0;
    for (int index = start; index < end; index++) {
      pending[pendingCount] = index;
      pendingCount += ~rows[index] >>> (Integer.SIZE - 1);
    }
    while (pendingCount > 0) {
      for (int position = 0; position < pendingCount; position++) {
        rowKeys[position] = keys[rows[pending[position]]];
      }
      int unequalCount = 0;
      for (int position = 0; position < pendingCount; position++) {
        int index = pending[position];
        long difference = rowKeys[position] ^ otherKeys[index];
        pending[unequalCount] = index;
        unequalCount += (int) ((difference | -difference) >>> (Long.SIZE - 1));
      }
      for (int position = 0; position < unequalCount; position++) {
        rows[pending[position]] = nextKeys[rows[pending[position]]];
      }
      pendingCount = 0;
      for (int position = 0; position < unequalCount; position++) {
        int index = pending[position];
        pending[pendingCount] = index;
        pendingCount += ~rows[index] >>> (Integer.SIZE - 1);
      }
    }
  }

  /** Returns another row of the key of {@code row}. From its first row, that visits each once. */
  int getNextRow(int row) {
    return nextRows[row];
  }

  boolean hasRepeatedKeys() {
    return hasRepeatedKeys;
  }
}
