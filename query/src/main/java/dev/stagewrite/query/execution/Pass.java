package dev.stagewrite.query.execution;

import dev.stagewrite.query.plan.ExchangeRange;

/** One of the {@code count} executions of a batch's query, each over a part of its key hashes. */
record Pass(int index, int count) {
  /**
   * Returns this pass's share of {@code range}, which consists of whole parts if there are enough.
   */
  ExchangeRange selectRange(ExchangeRange range) {
    int factor = range.endPart() - range.firstPart() >= count ? 1 : count;
    int first = range.firstPart() * factor;
    int width = range.endPart() * factor - first;
    return new ExchangeRange(
        range.firstProducer(),
        range.endProducer(),
        first + width * index / count,
        first + width * (index + 1) / count,
        range.partCount() * factor,
        range.sizeBytes() / count);
  }
}
