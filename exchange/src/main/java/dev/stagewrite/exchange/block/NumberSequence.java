package dev.stagewrite.exchange.block;

import java.util.Arrays;

/**
 * Buffered numbers, which take no memory while all are equal, and 4 bytes each while all fit, so
 * that more stay in the CPU cache.
 */
final class NumberSequence {
  private int[] narrowValues = new int[0];
  private long[] wideValues = new long[0];
  private boolean isWide;
  private int count;

  /** Set while the arrays are unused, because every number is {@link #constant}. */
  private boolean isConstant = true;

  private long constant;

  /** Counts equal numbers too, because the next append may store them. */
  long getSizeBytes() {
    return (long) (isWide ? Long.BYTES : Integer.BYTES) * count;
  }

  /** Appends the first {@code valueCount} of {@code values}. */
  void appendValues(long[] values, int valueCount) {
    if (isConstant && valueCount > 0) {
      constant = count == 0 ? values[0] : constant;
      if (equalsConstant(values, valueCount)) {
        count += valueCount;
        return;
      }
      storeConstants();
    }
    if (!isWide && !appendNarrowValues(values, valueCount)) {
      wideValues = new long[narrowValues.length];
      for (int index = 0; index < count; index++) {
        wideValues[index] = narrowValues[index];
      }
      narrowValues = new int[0];
      isWide = true;
    }
    if (isWide) {
      wideValues = ColumnBuffer.ensureCapacity(wideValues, count + valueCount);
      System.arraycopy(values, 0, wideValues, count, valueCount);
    }
    count += valueCount;
  }

  private boolean equalsConstant(long[] values, int valueCount) {
    long differentBits = 0;
    long expected = constant;
    for (int index = 0; index < valueCount; index++) {
      differentBits |= values[index] ^ expected;
    }
    return differentBits == 0;
  }

  private void storeConstants() {
    isConstant = false;
    isWide |= constant != (int) constant;
    if (isWide) {
      narrowValues = new int[0];
      wideValues = ColumnBuffer.ensureCapacity(wideValues, count);
      Arrays.fill(wideValues, 0, count, constant);
    } else {
      narrowValues = ColumnBuffer.ensureCapacity(narrowValues, count);
      Arrays.fill(narrowValues, 0, count, (int) constant);
    }
  }

  /** Returns whether all values fit. */
  private boolean appendNarrowValues(long[] values, int valueCount) {
    narrowValues = ColumnBuffer.ensureCapacity(narrowValues, count + valueCount);
    int[] target = narrowValues;
    int start = count;
    long lostBits = 0;
    for (int index = 0; index < valueCount; index++) {
      long value = values[index];
      target[start + index] = (int) value;
      lostBits |= value ^ (int) value;
    }
    return lostBits == 0;
  }

  /**
   * Writes the values at {@code rowCount} of {@code rows} from {@code start}, and overwrites {@code
   * scratch}.
   */
  void encodeValues(int[] rows, int start, int rowCount, long[] scratch, BlockOutput output) {
    if (isConstant) {
      output.writeConstant(constant, rowCount);
    } else {
      gatherValues(rows, start, rowCount, scratch);
      output.writeNumbers(scratch, rowCount);
    }
  }

  private void gatherValues(int[] rows, int start, int rowCount, long[] target) {
    if (isWide) {
      long[] source = wideValues;
      for (int index = 0; index < rowCount; index++) {
        target[index] = source[rows[start + index]];
      }
    } else {
      int[] source = narrowValues;
      for (int index = 0; index < rowCount; index++) {
        target[index] = source[rows[start + index]];
      }
    }
  }

  void clear() {
    count = 0;
    isConstant = true;
  }
}
