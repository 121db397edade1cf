package dev.stagewrite.exchange.block;

/** Buffered numbers, which take 4 bytes each while all fit, so that more stay in the CPU cache. */
final class NumberSequence {
  private int[] narrowValues = new int[0];
  private long[] wideValues = new long[0];
  private boolean isWide;
  private int count;

  long getSizeBytes() {
    return (long) (isWide ? Long.BYTES : Integer.BYTES) * count;
  }

  /** Appends the first {@code valueCount} of {@code values}. */
  void appendValues(long[] values, int valueCount) {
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

  /** Stores in {@code target} the values at {@code rowCount} of {@code rows} from {@code start}. */
  void gatherValues(int[] rows, int start, int rowCount, long[] target) {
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
  }
}
