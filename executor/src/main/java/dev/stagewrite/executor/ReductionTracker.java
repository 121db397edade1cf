package dev.stagewrite.executor;

import dev.stagewrite.exchange.ExchangeOutput;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Decides from a process's earlier batches of a stage whether its partial aggregate, DISTINCT or
 * top-N removes enough rows to be worth its time. Thread-safe.
 */
final class ReductionTracker {
  /** A reduction must leave at most one in this many rows. */
  private static final int MINIMUM_REDUCTION_FACTOR = 4;

  /** With fewer groups than this, a reduction costs too little to matter. */
  private static final long MINIMUM_OUTPUT_ROW_COUNT = 10_000;

  /** After this many batches, one measures again, because the input may have changed its nature. */
  private static final int SKIPPED_BATCH_COUNT = 31;

  private final Map<Integer, Integer> remainingSkipCounts = new HashMap<>();
  private final Set<Integer> skewedStages = new HashSet<>();
  private final int slotCount;

  ReductionTracker(int slotCount) {
    this.slotCount = slotCount;
  }

  synchronized boolean shouldSkipReduction(int stageIndex) {
    int remainingCount = remainingSkipCounts.getOrDefault(stageIndex, 0);
    remainingSkipCounts.put(stageIndex, Math.max(0, remainingCount - 1));
    return remainingCount > 0 && !skewedStages.contains(stageIndex);
  }

  synchronized void addMeasurement(int stageIndex, long inputRowCount, long outputRowCount) {
    boolean isIneffective =
        inputRowCount > 0
            && outputRowCount >= MINIMUM_OUTPUT_ROW_COUNT
            && outputRowCount * MINIMUM_REDUCTION_FACTOR > inputRowCount;
    remainingSkipCounts.put(stageIndex, isIneffective ? SKIPPED_BATCH_COUNT : 0);
  }

  /**
   * Keeps the reduction from now on if, without it, one key has more than a slot's share of the
   * rows.
   */
  synchronized void addUnreducedOutput(int stageIndex, ExchangeOutput output) {
    if (output.computeSkew() * slotCount > 1) {
      skewedStages.add(stageIndex);
    }
  }
}
