package dev.stagewrite.executor;

import dev.stagewrite.plan.BatchTiling;
import dev.stagewrite.plan.ExchangeRange;
import java.util.stream.IntStream;

/** One of the {@code count} executions of a batch's query, each over a part of its key hashes. */
record Pass(int index, int count) {
  /**
   * Returns this pass's share of {@code range}, which consists of whole parts if there are enough.
   */
  ExchangeRange selectRange(ExchangeRange range) {
    int factor =
        range.endPart() - range.firstPart() >= count
            ? 1
            : Math.min(count, Integer.MAX_VALUE / range.partCount());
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

  /** Fails unless {@code count} passes read each row of {@code range} once. */
  static void checkTiling(ExchangeRange range, int count) {
    BatchTiling.checkRanges(
        range,
        IntStream.range(0, count)
            .mapToObj(index -> new Pass(index, count).selectRange(range))
            .toList());
  }
}
