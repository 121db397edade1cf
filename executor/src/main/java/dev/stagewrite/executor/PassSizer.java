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
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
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
    int passCount =
        limitRepeatedRows(
            (int) Math.min(partCount, usefulCount),
            countCoarsePartitions(sources),
            count -> sumRows(sources, count));
    int factor =
        isLargePass(sources, rowCount / passCount)
                && canRefine(stage, sources)
                && !fitsHeap(stage, sources, passCount, heapBytes)
            ? chooseRefinedCount(sources, rowCount, usefulCount) / partCount
            : 0;
    return factor >= Pass.MINIMUM_REFINEMENT_FACTOR ? factor * partCount : passCount;
  }

  /**
   * Returns a pass count of at most {@code maximumCount}, and at least 1, that reads few rows
   * twice. A divisor of {@code coarsePartitionCount} gives passes that share no partition.
   *
   * @param countRows returns the rows that a given number of passes read together
   */
  static int limitRepeatedRows(
      int maximumCount, int coarsePartitionCount, IntToLongFunction countRows) {
    double maximumRowCount = (1 + MAXIMUM_REPEATED_FRACTION) * (double) countRows.applyAsLong(1);
    IntPredicate repeatsFewRows = count -> (double) countRows.applyAsLong(count) <= maximumRowCount;
    int halvedCount = Math.max(1, maximumCount);
    while (halvedCount > 1 && !repeatsFewRows.test(halvedCount)) {
      halvedCount /= 2;
    }
    for (int count = Math.min(maximumCount, coarsePartitionCount); count > halvedCount; count--) {
      if (coarsePartitionCount % count == 0 && repeatsFewRows.test(count)) {
        return count;
      }
    }
    return halvedCount;
  }

  /** Returns how many whole partitions the batch has of the source that has the fewest. */
  private static int countCoarsePartitions(List<BatchSource> sources) {
    return sources.stream()
        .filter(ExchangeScan.class::isInstance)
        .map(ExchangeScan.class::cast)
        .filter(scan -> scan.source().mode() == ReadMode.PARTITIONED)
        .mapToInt(
            scan ->
                (int)
                    ((long) (scan.range().endPart() - scan.range().firstPart())
                        * scan.sink().partitionCount()
                        / scan.range().partCount()))
        .min()
        .orElse(0);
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
