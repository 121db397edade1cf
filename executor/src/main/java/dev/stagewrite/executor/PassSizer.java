package dev.stagewrite.executor;

import dev.stagewrite.exchange.block.JoinedRows;
import dev.stagewrite.exchange.block.RepeatedRows;
import dev.stagewrite.plan.ExchangeRange;
import dev.stagewrite.plan.HeapJoin;
import dev.stagewrite.plan.ReadMode;
import dev.stagewrite.plan.StagePlan;
import dev.stagewrite.plan.TableSink;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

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

  /**
   * Larger passes begin to spill. Below it, refining costs more than it saves
   * (journal/refined-partitions.md).
   */
  private static final long LARGE_PASS_ROW_COUNT = 5_000_000;

  /**
   * Passes of this many rows fit a slot's memory, which matters more than the work that they
   * repeat.
   */
  private static final long MAXIMUM_PASS_ROW_COUNT = 8_000_000;

  /** DuckDB sees only the few rows of repeated keys, and a pass costs it 5 ms. */
  private static final long REPEATED_KEYS_PASS_ROW_COUNT = 1_500_000;

  /** If a quarter of these rows have repeated keys, those are a large pass. */
  private static final long MAXIMUM_REPEATED_KEYS_PASS_ROW_COUNT = 4 * LARGE_PASS_ROW_COUNT;

  /** More passes would leave the blocks of refined rows small. */
  private static final int MAXIMUM_REFINED_PASS_COUNT = 512;

  private PassSizer() {}

  /** Returns the number of passes for a divisible task, whose stage has {@code sources}. */
  static int choosePassCount(BatchTask task, List<BatchSource> sources, long heapBytes) {
    ExchangeRange range = task.description().ranges().values().iterator().next();
    StagePlan stage = task.getStage();
    long rowCount = sumRows(sources, 1);
    // Passes of uneven size must all fit the heap of a sort.
    long passRowCount = task.readsSortRanges() ? PASS_ROW_COUNT / 2 : PASS_ROW_COUNT;
    if (stage.hints().repeatedKeys() != null) {
      passRowCount = REPEATED_KEYS_PASS_ROW_COUNT;
    }
    long usefulCount = rowCount / passRowCount;
    if (stage.hints().unreducedSql() != null) {
      usefulCount =
          (long)
              Math.min(
                  (double) usefulCount,
                  MAXIMUM_REPEATED_FRACTION
                      * (double) stage.estimatedInputBytes()
                      / (stage.estimatedOutputBytes() + 1.0));
    }
    int partCount = range.endPart() - range.firstPart();
    int passCount = (int) Math.min(partCount, usefulCount);
    while (passCount > 1
        && (double) (sumRows(sources, passCount) - rowCount)
            > MAXIMUM_REPEATED_FRACTION * (double) rowCount) {
      passCount /= 2;
    }
    passCount = Math.max(1, passCount);
    int factor =
        isLargePass(sources, rowCount / passCount)
                && canRefine(stage, sources)
                && !fitsHeap(stage, sources, passCount, heapBytes)
            ? chooseRefinedCount(sources, rowCount, usefulCount) / partCount
            : 0;
    return factor >= Pass.MINIMUM_REFINEMENT_FACTOR ? factor * partCount : passCount;
  }

  private static boolean isLargePass(List<BatchSource> sources, long passRowCount) {
    return sources.stream()
        .anyMatch(
            source ->
                source instanceof ExchangeScan scan
                    && scan.plan().sizing().scaleSize(passRowCount) >= LARGE_PASS_ROW_COUNT);
  }

  /** Returns whether a pass streams most rows past an operator that fits {@code heapBytes}. */
  private static boolean fitsHeap(
      StagePlan stage, List<BatchSource> sources, int passCount, long heapBytes) {
    if (stage.hints().repeatedKeys() != null) {
      long passRowCount = sumRows(sources, 1) / passCount;
      return passRowCount <= MAXIMUM_REPEATED_KEYS_PASS_ROW_COUNT
          && RepeatedRows.estimateHeapBytes(passRowCount) <= heapBytes;
    }
    HeapJoin join = stage.hints().heapJoin();
    return join != null
        && join.isStreamed()
        && join.appliesTo(stage)
        && Stream.of(join.left(), join.right())
            .flatMap(side -> HeapSource.findExchange(sources, side.viewName()).stream())
            .min(Comparator.comparingLong(ExchangeScan::countRows))
            .filter(
                build ->
                    JoinedRows.estimateHeapBytes(
                                build.rows().getBlocks(), build.sink().columns().size())
                            / passCount
                        <= heapBytes)
            .isPresent();
  }

  /** No hash divides a sort range, and the writer of table partitions has no hash table. */
  private static boolean canRefine(StagePlan stage, List<BatchSource> sources) {
    return !(stage.sink() instanceof TableSink sink
            && sink.arrangement() == TableSink.Arrangement.TABLE_PARTITIONS)
        && sources.stream()
            .noneMatch(
                source -> source instanceof ExchangeScan scan && scan.sink().ranges() != null);
  }

  private static int chooseRefinedCount(
      List<BatchSource> sources, long rowCount, long usefulCount) {
    long repeatedRowCount =
        sources.stream()
            .filter(
                source ->
                    !(source instanceof ExchangeScan scan
                        && scan.source().mode() == ReadMode.PARTITIONED))
            .mapToLong(BatchSource::countRows)
            .sum();
    long count =
        Math.min(
            usefulCount,
            (long) (MAXIMUM_REPEATED_FRACTION * (double) rowCount / (repeatedRowCount + 1.0)));
    return (int)
        Math.min(MAXIMUM_REFINED_PASS_COUNT, Math.max(count, rowCount / MAXIMUM_PASS_ROW_COUNT));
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
