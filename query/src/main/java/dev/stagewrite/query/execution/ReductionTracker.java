package dev.stagewrite.query.execution;

import java.util.HashMap;
import java.util.Map;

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

  synchronized boolean shouldSkipReduction(int stageIndex) {
    int remainingCount = remainingSkipCounts.getOrDefault(stageIndex, 0);
    remainingSkipCounts.put(stageIndex, Math.max(0, remainingCount - 1));
    return remainingCount > 0;
  }

  synchronized void addMeasurement(int stageIndex, long inputRowCount, long outputRowCount) {
    boolean isIneffective =
        inputRowCount > 0
            && outputRowCount >= MINIMUM_OUTPUT_ROW_COUNT
            && outputRowCount * MINIMUM_REDUCTION_FACTOR > inputRowCount;
    remainingSkipCounts.put(stageIndex, isIneffective ? SKIPPED_BATCH_COUNT : 0);
  }
}
