package dev.stagewrite.planner;

import dev.stagewrite.core.storage.Location;
import dev.stagewrite.parquet.predicate.ValueRange;
import dev.stagewrite.plan.BatchInput;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Finds the batches whose range of a column covers many other batches, as a backfill does. */
final class BatchOverlap {
  /** Up to this mean overlap, there are at most about two files for each batch and partition. */
  private static final int MAXIMUM_MEAN_OVERLAP = 2;

  private BatchOverlap() {}

  /**
   * Returns the indexes of the {@code limit} splits whose ranges hold the most lower bounds of
   * other splits. It is empty if the overlap of all splits is small.
   */
  static List<Integer> findWidestSplits(
      List<BatchInput> splits, Function<Location, ValueRange> fileRanges, int limit) {
    List<ValueRange> ranges =
        splits.stream()
            .map(
                split ->
                    split.files().stream()
                        .map(file -> fileRanges.apply(file.location()))
                        .reduce(ValueRange::mergeWith)
                        .orElseThrow())
            .toList();
    List<Object> lowerBounds =
        ranges.stream()
            .flatMap(range -> Stream.ofNullable(range.lower()))
            .sorted(ValueRange::compareBounds)
            .toList();
    int[] overlaps = ranges.stream().mapToInt(range -> countOverlap(lowerBounds, range)).toArray();
    if (IntStream.of(overlaps).asLongStream().sum()
        <= (long) MAXIMUM_MEAN_OVERLAP * splits.size()) {
      return List.of();
    }
    return IntStream.range(0, splits.size())
        .boxed()
        .sorted(Comparator.comparingInt(index -> -overlaps[index]))
        .limit(limit)
        .toList();
  }

  private static int countOverlap(List<Object> sortedBounds, ValueRange range) {
    Object lower = range.lower();
    Object upper = range.upper();
    return lower == null || upper == null
        ? 0
        : countBoundsUpTo(sortedBounds, upper) - countBoundsUpTo(sortedBounds, lower);
  }

  private static int countBoundsUpTo(List<Object> sortedBounds, Object value) {
    // The comparator reports no match, so the search ends after the last equal bound.
    return -1
        - Collections.binarySearch(
            sortedBounds,
            value,
            (bound, key) -> ValueRange.compareBounds(bound, key) <= 0 ? -1 : 1);
  }
}
