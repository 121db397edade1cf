package dev.stagewrite.planner.adaptive;

import dev.stagewrite.planner.adaptive.ExchangeDivider.Interval;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Divides the key hashes of a stage's PARTITIONED sources into intervals of parts. A part is one
 * partition of the source that has the most.
 */
final class PartDivider {
  private final List<long[]> sourcePartitionBytes;
  private final long[] partBytes;

  /** Takes the size of each partition of each source. */
  PartDivider(List<long[]> sourcePartitionBytes) {
    this.sourcePartitionBytes = sourcePartitionBytes;
    int partCount = sourcePartitionBytes.stream().mapToInt(bytes -> bytes.length).max().orElse(0);
    partBytes = new long[partCount];
    for (long[] partitionBytes : sourcePartitionBytes) {
      Arrays.setAll(
          partBytes, part -> partBytes[part] + sumParts(partitionBytes, part, part + 1, partCount));
    }
  }

  int getPartCount() {
    return partBytes.length;
  }

  long sumSizeBytes() {
    return Arrays.stream(partBytes).sum();
  }

  /**
   * Covers the parts from {@code first} to before {@code end} with intervals of about {@code
   * targetBytes}. Both neighbors read and filter a partition that a bound divides. So the bounds
   * are common to all sources, unless the largest interval would then read more
   * (journal/aligned-batches.md).
   */
  List<Interval> divideParts(int first, int end, double targetBytes) {
    List<Interval> even = divideGroups(first, end, 1, targetBytes);
    int coarseCount = sourcePartitionBytes.stream().mapToInt(bytes -> bytes.length).min().orElse(0);
    int groupSize = coarseCount == 0 ? 1 : partBytes.length / coarseCount;
    if (groupSize == 1 || first % groupSize != 0 || end % groupSize != 0) {
      return even;
    }
    List<Interval> aligned = divideGroups(first, end, groupSize, targetBytes);
    long alignedBytes = findLargestRead(aligned);
    return alignedBytes <= findLargestRead(even)
            && alignedBytes < ExchangeDivider.SKEW_FACTOR * targetBytes
        ? aligned
        : even;
  }

  /** Divides the parts at multiples of {@code groupSize} from {@code first}. */
  private List<Interval> divideGroups(int first, int end, int groupSize, double targetBytes) {
    long[] groupBytes =
        IntStream.iterate(first, start -> start < end, start -> start + groupSize)
            .mapToLong(start -> Arrays.stream(partBytes, start, start + groupSize).sum())
            .toArray();
    return ExchangeDivider.divideEvenly(groupBytes, targetBytes).stream()
        .map(
            groups ->
                new Interval(
                    first + groups.first() * groupSize,
                    first + groups.end() * groupSize,
                    groups.sizeBytes()))
        .toList();
  }

  private long findLargestRead(List<Interval> intervals) {
    return intervals.stream().mapToLong(this::measureRead).max().orElse(0);
  }

  /** Returns the size of all partitions that overlap {@code parts}. */
  private long measureRead(Interval parts) {
    long sizeBytes = 0;
    for (long[] partitionBytes : sourcePartitionBytes) {
      long count = partitionBytes.length;
      sizeBytes +=
          Arrays.stream(
                  partitionBytes,
                  (int) (parts.first() * count / partBytes.length),
                  (int) ExchangeSizer.divideUp(parts.end() * count, partBytes.length))
              .sum();
    }
    return sizeBytes;
  }

  /** Estimates one source's size in the parts from {@code firstPart} to before {@code endPart}. */
  static long sumParts(long[] partitionBytes, int firstPart, int endPart, int partCount) {
    return LongStream.range(firstPart, endPart)
            .map(part -> partitionBytes[(int) (part * partitionBytes.length / partCount)])
            .sum()
        * partitionBytes.length
        / partCount;
  }
}
