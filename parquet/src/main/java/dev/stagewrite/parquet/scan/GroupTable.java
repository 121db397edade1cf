package dev.stagewrite.parquet.scan;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Aggregates rows in arrays. The digits of a row's keys are those of its slot's index, so there is
 * no hash and no comparison. If the keys of a block have too many combinations, each of its rows is
 * a group.
 */
final class GroupTable {
  /** Limits the states to 16 MB of heap, and their counts of NULLs to the same. */
  private static final int MAXIMUM_STATE_COUNT = 1 << 21;

  /**
   * With few groups, each addition would wait for the previous row's. So consecutive rows then
   * update different copies of a group.
   */
  private static final int COPY_COUNT = 4;

  private static final int MAXIMUM_COPIED_SLOT_COUNT = 256;
  private static final int[] COPY_INDEXES =
      IntStream.range(0, BlockCursor.BLOCK_ROW_COUNT).map(row -> row % COPY_COUNT).toArray();

  private final BlockCursor blocks;
  private final List<GroupKey> keys;
  private final List<Accumulator> accumulators;
  private final int slotLimit;
  private final int[] slots = new int[BlockCursor.BLOCK_ROW_COUNT];
  private final int[] digits = new int[BlockCursor.BLOCK_ROW_COUNT];
  private final ResultBlock result = new ResultBlock();
  private long[] rowCounts = new long[0];

  /** The slot of each group, in the order of their first rows. */
  private int[] groupSlots = new int[0];

  private int groupCount;
  private int takenCount;
  private int copyCount;
  private boolean isUngrouped;

  GroupTable(
      BlockCursor blocks, List<GroupKey> keys, List<Accumulator> accumulators, int slotLimit) {
    this.blocks = blocks;
    this.keys = keys;
    this.accumulators = accumulators;
    this.slotLimit = slotLimit;
  }

  static int computeSlotLimit(ScanAggregation aggregation) {
    return MAXIMUM_STATE_COUNT / (aggregation.measures().size() + 2);
  }

  boolean isEmpty() {
    return groupCount == 0;
  }

  /** Returns whether the groups must be taken before the next block is loaded. */
  boolean dependsOnBlock() {
    return isUngrouped || keys.stream().anyMatch(GroupKey::mayLoseDictionary);
  }

  /** Adds the selected rows. Returns false, and adds none, if the groups must be taken first. */
  boolean tryAddBlock() throws IOException {
    int count = blocks.getSelectedCount();
    if (isEmpty()) {
      assignSlots();
    }
    for (Accumulator accumulator : accumulators) {
      if (!accumulator.hasCapacity(count)) {
        return false;
      }
    }
    if (!isUngrouped && !keys.stream().allMatch(GroupKey::coversBlock)) {
      return false;
    }
    boolean hasOneSlot = computeSlots(count);
    countRows(hasOneSlot ? 1 : count);
    rowCounts[slots[0]] += hasOneSlot ? count - 1 : 0;
    for (Accumulator accumulator : accumulators) {
      accumulator.addRows(slots, hasOneSlot, count);
    }
    return true;
  }

  /** Keeps the earlier ranges if they fit, since later blocks tend to have their values again. */
  private void assignSlots() {
    double combinationCount = assignDigits(/* keepsRanges= */ true);
    if (combinationCount > slotLimit) {
      combinationCount = assignDigits(/* keepsRanges= */ false);
    }
    isUngrouped = combinationCount > slotLimit;
    copyCount = combinationCount <= MAXIMUM_COPIED_SLOT_COUNT ? COPY_COUNT : 1;
    int requiredCount = isUngrouped ? slots.length : (int) (combinationCount * copyCount);
    if (rowCounts.length < requiredCount) {
      // Doubling keeps the allocations few while a range grows.
      rowCounts = new long[Math.max(requiredCount, Math.min(slotLimit, 2 * rowCounts.length))];
      groupSlots = new int[rowCounts.length + 1];
    }
    accumulators.forEach(accumulator -> accumulator.resetSlots(rowCounts.length));
  }

  private double assignDigits(boolean keepsRanges) {
    double combinationCount = 1;
    for (GroupKey key : keys) {
      key.assignDigits(keepsRanges);
      combinationCount *= (double) key.getDigitCount();
    }
    return combinationCount;
  }

  /** Stores the slot of each selected row, and returns true only if they are all equal. */
  private boolean computeSlots(int count) throws IOException {
    if (isUngrouped) {
      System.arraycopy(BlockCursor.ALL_ROWS, 0, slots, 0, count);
      return false;
    }
    boolean hasOneSlot = true;
    int commonOffset = 0;
    int stride = copyCount;
    for (GroupKey key : keys) {
      int digit = key.findCommonDigit();
      hasOneSlot &= digit >= 0;
      commonOffset += stride * Math.max(0, digit);
      stride *= (int) key.getDigitCount();
    }
    if (hasOneSlot || copyCount == 1) {
      Arrays.fill(slots, 0, count, commonOffset);
    } else {
      for (int index = 0; index < count; index++) {
        slots[index] = commonOffset + COPY_INDEXES[index];
      }
    }
    stride = copyCount;
    for (GroupKey key : keys) {
      if (key.findCommonDigit() < 0) {
        key.addDigits(slots, stride);
      }
      stride *= (int) key.getDigitCount();
    }
    return hasOneSlot;
  }

  private void countRows(int count) {
    int[] rowSlots = slots;
    int[] usedSlots = groupSlots;
    long[] counts = rowCounts;
    int usedCount = groupCount;
    for (int index = 0; index < count; index++) {
      int slot = rowSlots[index];
      if (counts[slot]++ == 0) {
        usedSlots[usedCount++] = slot;
      }
    }
    groupCount = usedCount;
  }

  /**
   * Moves up to {@code capacity} groups to the writers of the keys, the measures and the row count,
   * and returns their number. No block may be added until the table is empty.
   */
  int takeGroups(List<VectorWriter> writers, int capacity) throws IOException {
    int count = Math.min(capacity, groupCount - takenCount);
    int column = 0;
    int stride = copyCount;
    for (GroupKey key : keys) {
      VectorWriter writer = writers.get(column++);
      if (isUngrouped) {
        key.copyRows(takenCount, count, result, writer);
        continue;
      }
      int digitCount = (int) key.getDigitCount();
      for (int index = 0; index < count; index++) {
        digits[index] = groupSlots[takenCount + index] / stride % digitCount;
      }
      stride *= digitCount;
      writer.appendRows(key.decodeDigits(digits, count, result), BlockCursor.ALL_ROWS, 0, count);
    }
    for (Accumulator accumulator : accumulators) {
      accumulator.takeGroups(groupSlots, takenCount, count, rowCounts, result);
      writers.get(column++).appendRows(result, BlockCursor.ALL_ROWS, 0, count);
    }
    long[] words = result.resetRows(count);
    for (int index = 0; index < count; index++) {
      words[index] = rowCounts[groupSlots[takenCount + index]];
      rowCounts[groupSlots[takenCount + index]] = 0;
    }
    writers.get(column).appendRows(result, BlockCursor.ALL_ROWS, 0, count);
    takenCount += count;
    if (takenCount == groupCount) {
      takenCount = 0;
      groupCount = 0;
    }
    return count;
  }
}
