package dev.stagewrite.planner;

import dev.stagewrite.plan.KeyRange;
import dev.stagewrite.planner.KeyStatistics.RowGroupKeys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.PriorityQueue;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Divides an input that is roughly ordered by an integer key into ranges of that key. Each batch
 * reads all row groups whose statistics overlap its range, so no exchange is needed, and the row
 * groups at a boundary are read twice. See journal/exchange.md.
 */
final class KeyRangePlanner {
  /**
   * The most bytes that the batches may read, as a multiple of the input. An exchange takes about
   * twice as long.
   */
  private static final double MAXIMUM_READ_FACTOR = 2;

  /**
   * How far a boundary may move from its ideal position to cut fewer row groups, as a fraction of
   * the batch size.
   */
  private static final double BOUNDARY_TOLERANCE = 0.15;

  /** The larger part of a batch that is cut for the tail holds between half of it and this. */
  private static final double MAXIMUM_PART_FRACTION = 0.8;

  /** A range, and the row groups that may hold its keys, in input order. */
  record RangeBatch(KeyRange range, List<RowGroupKeys> rowGroups) {}

  private KeyRangePlanner() {}

  /**
   * Returns about {@code batchCount} ranges; empty if the row groups overlap too much or a range
   * would exceed {@code maximumBatchBytes}.
   */
  static Optional<List<RangeBatch>> planRanges(
      String column, List<RowGroupKeys> rowGroups, int batchCount, long maximumBatchBytes) {
    return createBatches(column, rowGroups, chooseBoundaries(rowGroups, batchCount))
        .filter(
            batches ->
                batches.size() > batchCount / 2
                    && batches.stream()
                        .allMatch(batch -> sumSizeBytes(batch.rowGroups()) <= maximumBatchBytes));
  }

  /**
   * Cuts each of the last {@code cutCount} batches in two, and orders the parts by decreasing size,
   * so that the slots finish together. Uneven parts achieve that with few further boundaries
   * (journal/main-job-pipeline.md). Cuts nothing if the parts would read too much.
   *
   * @param cutCount less than the number of {@code batches}
   */
  static List<RangeBatch> splitTail(
      List<RangeBatch> batches, List<RowGroupKeys> rowGroups, int cutCount) {
    int tailStart = batches.size() - cutCount;
    LongStream.Builder boundaries = LongStream.builder();
    batches.stream()
        .map(batch -> batch.range().lowerBound())
        .filter(Objects::nonNull)
        .forEach(boundaries::add);
    for (int index = 0; index < cutCount; index++) {
      double fraction = 0.5 + (MAXIMUM_PART_FRACTION - 0.5) * (index + 0.5) / cutCount;
      findInnerBoundary(batches.get(tailStart + index), fraction).ifPresent(boundaries::add);
    }
    List<RangeBatch> result =
        new ArrayList<>(
            createBatches(
                    batches.get(0).range().column(),
                    rowGroups,
                    boundaries.build().sorted().toArray())
                .orElse(batches));
    result
        .subList(tailStart, result.size())
        .sort(Comparator.comparingLong(batch -> -sumSizeBytes(batch.rowGroups())));
    return result;
  }

  /** Returns a key inside the range, below which about {@code fraction} of its bytes lie. */
  private static OptionalLong findInnerBoundary(RangeBatch batch, double fraction) {
    long lowerBound = Objects.requireNonNull(batch.range().lowerBound());
    List<RowGroupKeys> groups =
        sortByMinimum(batch.rowGroups()).stream()
            .filter(group -> group.minimum() >= lowerBound)
            .toList();
    double remainingBytes = fraction * (double) sumSizeBytes(groups);
    for (RowGroupKeys group : groups) {
      if (2 * remainingBytes < (double) group.sizeBytes() && group.minimum() > lowerBound) {
        return OptionalLong.of(group.minimum());
      }
      remainingBytes -= (double) group.sizeBytes();
    }
    return OptionalLong.empty();
  }

  /** Returns the ranges between increasing {@code boundaries}; empty if they read too much. */
  private static Optional<List<RangeBatch>> createBatches(
      String column, List<RowGroupKeys> rowGroups, long[] boundaries) {
    long totalBytes = sumSizeBytes(rowGroups);
    List<RangeBatch> batches =
        IntStream.rangeClosed(0, boundaries.length)
            .mapToObj(
                index ->
                    new RangeBatch(
                        new KeyRange(
                            column,
                            index == 0 ? null : boundaries[index - 1],
                            index == boundaries.length ? null : boundaries[index]),
                        new ArrayList<>()))
            .toList();
    long readBytes = 0;
    for (RowGroupKeys rowGroup : rowGroups) {
      boolean hasKeys = rowGroup.minimum() <= rowGroup.maximum();
      int firstIndex = hasKeys ? findRange(boundaries, rowGroup.minimum()) : 1;
      int lastIndex = hasKeys ? findRange(boundaries, rowGroup.maximum()) : 0;
      List<RangeBatch> readers = new ArrayList<>(batches.subList(firstIndex, lastIndex + 1));
      if (rowGroup.mayHaveNulls() && firstIndex > 0) {
        readers.add(batches.get(0));
      }
      readBytes += rowGroup.sizeBytes() * readers.size();
      if (readBytes >= totalBytes * MAXIMUM_READ_FACTOR) {
        return Optional.empty();
      }
      readers.forEach(batch -> batch.rowGroups().add(rowGroup));
    }
    return Optional.of(batches);
  }

  /**
   * Returns increasing lower bounds of all ranges but the first. Each is the minimum of a row
   * group.
   */
  private static long[] chooseBoundaries(List<RowGroupKeys> rowGroups, int batchCount) {
    List<RowGroupKeys> sorted = sortByMinimum(rowGroups);
    double batchBytes = (double) sumSizeBytes(sorted) / batchCount;
    long[] boundaries = new long[batchCount + 1];
    double[] costs = new double[batchCount + 1];
    Arrays.fill(costs, Double.POSITIVE_INFINITY);
    PriorityQueue<RowGroupKeys> openGroups =
        new PriorityQueue<>(Comparator.comparingLong(RowGroupKeys::maximum));
    long precedingBytes = 0;
    long cutBytes = 0;
    for (RowGroupKeys group : sorted) {
      while (!openGroups.isEmpty() && openGroups.element().maximum() < group.minimum()) {
        cutBytes -= openGroups.remove().sizeBytes();
      }
      int boundaryIndex = (int) Math.round(precedingBytes / batchBytes);
      double distanceBytes = Math.abs(precedingBytes - boundaryIndex * batchBytes);
      double cost =
          cutBytes + distanceBytes * (distanceBytes > batchBytes * BOUNDARY_TOLERANCE ? 4 : 0.5);
      if (cost < costs[boundaryIndex]) {
        costs[boundaryIndex] = cost;
        boundaries[boundaryIndex] = group.minimum();
      }
      openGroups.add(group);
      cutBytes += group.sizeBytes();
      precedingBytes += group.sizeBytes();
    }
    return IntStream.range(1, batchCount)
        .filter(index -> Double.isFinite(costs[index]))
        .mapToLong(index -> boundaries[index])
        .filter(boundary -> boundary > sorted.get(0).minimum())
        .distinct()
        .toArray();
  }

  /** Omits the row groups whose keys are all NULL. */
  private static List<RowGroupKeys> sortByMinimum(List<RowGroupKeys> rowGroups) {
    return rowGroups.stream()
        .filter(group -> group.minimum() <= group.maximum())
        .sorted(Comparator.comparingLong(RowGroupKeys::minimum))
        .toList();
  }

  private static int findRange(long[] boundaries, long key) {
    int index = Arrays.binarySearch(boundaries, key);
    return index >= 0 ? index + 1 : -index - 1;
  }

  private static long sumSizeBytes(List<RowGroupKeys> rowGroups) {
    return rowGroups.stream().mapToLong(RowGroupKeys::sizeBytes).sum();
  }
}
