package dev.stagewrite.executor;

import dev.stagewrite.plan.BatchTiling;
import dev.stagewrite.plan.ExchangeRange;
import java.util.stream.IntStream;

/** One of the {@code count} executions of a batch's query, each over a part of its key hashes. */
record Pass(int index, int count) {
  /** Dividing rows costs about as much as reading and filtering them this many times. */
  static final int MINIMUM_REFINEMENT_FACTOR = 4;

  /** Bounds the partitions for which a refinement buffers rows. */
  private static final int MAXIMUM_REFINED_COUNT = 16_384;

  /**
   * Returns this pass's share of {@code range}, which consists of whole parts if there are enough.
   */
  ExchangeRange selectRange(ExchangeRange range) {
    int factor = chooseFactor(range);
    long first = (long) range.firstPart() * factor;
    long width = (long) range.endPart() * factor - first;
    return new ExchangeRange(
        range.firstProducer(),
        range.endProducer(),
        Math.toIntExact(first + width * index / count),
        Math.toIntExact(first + width * (index + 1) / count),
        range.partCount() * factor,
        range.sizeBytes() / count);
  }

  /** Returns the number of parts into which the passes cut each part of {@code range}. */
  private int chooseFactor(ExchangeRange range) {
    int partCount = range.endPart() - range.firstPart();
    return partCount >= count
        ? 1
        : Math.min(
            count % partCount == 0 ? count / partCount : count,
            Integer.MAX_VALUE / range.partCount());
  }

  /**
   * Returns whether the passes are so many that the rows of {@code range} are divided for them
   * first.
   */
  boolean needsRefinement(ExchangeRange range) {
    return count >= MINIMUM_REFINEMENT_FACTOR * (range.endPart() - range.firstPart())
        && count <= MAXIMUM_REFINED_COUNT;
  }

  /** Fails unless {@code count} passes read each row of {@code range} once. */
  static void checkTiling(ExchangeRange range, int count) {
    BatchTiling.checkRanges(
        range,
        IntStream.range(0, count)
            .mapToObj(index -> new Pass(index, count).selectRange(range))
            .toList());
  }
}
