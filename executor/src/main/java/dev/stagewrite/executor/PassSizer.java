package dev.stagewrite.executor;

import dev.stagewrite.plan.ExchangeRange;
import dev.stagewrite.plan.StagePlan;
import java.util.List;

/**
 * Divides a batch's exchange partitions into passes whose hash tables and sorts fit the CPU cache
 * (journal/exchange-passes.md).
 */
final class PassSizer {
  private static final long PASS_ROW_COUNT = 100_000;

  /**
   * Each pass repeats the work on WHOLE sources, coarser partitions and the groups of a partial
   * aggregate.
   */
  private static final double MAXIMUM_REPEATED_FRACTION = 0.125;

  private PassSizer() {}

  /** Returns the number of passes for a divisible task, whose stage has {@code sources}. */
  static int choosePassCount(BatchTask task, List<BatchSource> sources) {
    ExchangeRange range = task.description().ranges().values().iterator().next();
    StagePlan stage = task.getStage();
    long rowCount = sumRows(sources, 1);
    // Passes of uneven size must all fit the heap of a sort.
    long passRowCount = task.readsSortRanges() ? PASS_ROW_COUNT / 2 : PASS_ROW_COUNT;
    int passCount = (int) Math.min(range.endPart() - range.firstPart(), rowCount / passRowCount);
    if (stage.hints().unreducedSql() != null) {
      passCount =
          (int)
              Math.min(
                  passCount,
                  MAXIMUM_REPEATED_FRACTION
                      * (double) stage.estimatedInputBytes()
                      / (stage.estimatedOutputBytes() + 1.0));
    }
    while (passCount > 1
        && (double) (sumRows(sources, passCount) - rowCount)
            > MAXIMUM_REPEATED_FRACTION * (double) rowCount) {
      passCount /= 2;
    }
    return Math.max(1, passCount);
  }

  private static long sumRows(List<BatchSource> sources, int passCount) {
    long rowCount = 0;
    for (BatchSource source : sources) {
      for (int index = 0; index < passCount; index++) {
        rowCount +=
            source instanceof ExchangeScan scan
                ? scan.selectBlocks(new Pass(index, passCount)).countRows()
                : source.countRows();
      }
    }
    return rowCount;
  }
}
