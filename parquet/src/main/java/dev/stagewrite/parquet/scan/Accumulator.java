package dev.stagewrite.parquet.scan;

import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.parquet.scan.ScanAggregation.Function;
import java.io.IOException;
import java.util.Arrays;

/** The state of one measure in each slot of a {@link GroupTable}. */
final class Accumulator {
  /**
   * Is below every value that passes {@link TermVector#checkBounds}, at a distance that is a long.
   */
  private static final long LOWEST_STATE = Long.MIN_VALUE / 2;

  private final Function function;
  private final TermVector vector;
  private final SqlType type;
  private final long maximumSum;

  /** Inverts the bits of a minimum's values, which reverses their order. */
  private final long inversionMask;

  private final long initialState;
  private long[] states = new long[0];

  /** Empty until a block has NULLs. */
  private long[] nullCounts = new long[0];

  private int slotCount;

  /** An upper bound of the absolute value of every sum. */
  private long sumBound;

  Accumulator(ScanAggregation.Measure measure, TermVector vector) {
    this.vector = vector;
    function = measure.function();
    type = measure.type();
    maximumSum = ScanTerm.findMaximumMagnitude(type);
    inversionMask = function == Function.MIN ? -1 : 0;
    initialState = function == Function.SUM ? 0 : LOWEST_STATE;
  }

  /** Starts new groups. All earlier ones must have been taken. */
  void resetSlots(int newSlotCount) {
    slotCount = newSlotCount;
    sumBound = 0;
    if (function != Function.COUNT && states.length < slotCount) {
      states = new long[slotCount];
      Arrays.fill(states, initialState);
    }
    if (nullCounts.length < slotCount) {
      nullCounts = new long[0];
    }
  }

  private long getMagnitude() {
    return Math.max(-vector.getMinimum(), vector.getMaximum());
  }

  /** Returns whether no sum can overflow with {@code count} rows of the current block. */
  boolean hasCapacity(int count) throws ValueRangeException {
    if (function != Function.COUNT) {
      vector.checkBounds();
    }
    if (function != Function.SUM) {
      return true;
    }
    if (getMagnitude() > maximumSum / count) {
      throw new ValueRangeException(type);
    }
    return getMagnitude() * count <= maximumSum - sumBound;
  }

  /** Adds the {@code count} selected rows. If {@code hasOneSlot}, all slots are equal. */
  void addRows(int[] slots, boolean hasOneSlot, int count) throws IOException {
    if (vector.mayHaveNulls()) {
      if (nullCounts.length == 0) {
        nullCounts = new long[slotCount];
      }
      addWords(vector.getNulls(), slots, nullCounts, count);
    }
    if (function == Function.SUM) {
      sumBound += getMagnitude() * count;
      if (vector.mayHaveNulls()) {
        addNonNullWords(vector.getValues(), vector.getNulls(), slots, states, count);
      } else if (hasOneSlot) {
        states[slots[0]] += sumWords(vector.getValues(), count);
      } else {
        addWords(vector.getValues(), slots, states, count);
      }
    } else if (function != Function.COUNT && hasOneSlot && !vector.mayHaveNulls()) {
      states[slots[0]] = findMaximum(vector.getValues(), inversionMask, states[slots[0]], count);
    } else if (function != Function.COUNT) {
      updateMaxima(vector.getValues(), vector.getNulls(), inversionMask, slots, states, count);
    }
  }

  private static long sumWords(long[] words, int count) {
    long sum = 0;
    for (int index = 0; index < count; index++) {
      sum += words[index];
    }
    return sum;
  }

  private static void addWords(long[] words, int[] slots, long[] sums, int count) {
    for (int index = 0; index < count; index++) {
      sums[slots[index]] += words[index];
    }
  }

  private static void addNonNullWords(
      long[] words, long[] nulls, int[] slots, long[] sums, int count) {
    for (int index = 0; index < count; index++) {
      sums[slots[index]] += words[index] & (nulls[index] - 1);
    }
  }

  private static long findMaximum(long[] words, long mask, long initialMaximum, int count) {
    long maximum = initialMaximum;
    for (int index = 0; index < count; index++) {
      maximum = Math.max(maximum, words[index] ^ mask);
    }
    return maximum;
  }

  private static void updateMaxima(
      long[] words, long[] nulls, long mask, int[] slots, long[] maxima, int count) {
    for (int index = 0; index < count; index++) {
      long increase = (words[index] ^ mask) - maxima[slots[index]];
      maxima[slots[index]] += increase & ~(increase >> 63) & (nulls[index] - 1);
    }
  }

  /** Moves the states of the {@code count} groups from {@code slots[start]} to {@code result}. */
  void takeGroups(int[] slots, int start, int count, long[] rowCounts, ResultBlock result) {
    long[] words = result.resetRows(count);
    for (int index = 0; index < count; index++) {
      int slot = slots[start + index];
      long valueCount = rowCounts[slot];
      if (nullCounts.length > 0) {
        valueCount -= nullCounts[slot];
        nullCounts[slot] = 0;
      }
      if (function == Function.COUNT) {
        words[index] = valueCount;
        continue;
      }
      words[index] = states[slot] ^ inversionMask;
      states[slot] = initialState;
      if (valueCount == 0) {
        result.setNull(index);
      }
    }
  }
}
