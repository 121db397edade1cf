package dev.stagewrite.exchange;

import dev.stagewrite.plan.ExchangeRange;
import dev.stagewrite.plan.ReadMode;
import java.util.List;
import java.util.stream.Collectors;

/** The segment indexes from {@code first} to before {@code end}. */
record IndexRange(int first, int end) {
  /** Returns the indexes, among {@code indexCount}, of one producer's segments in {@code range}. */
  static IndexRange of(ExchangeRange range, ReadMode mode, int indexCount) {
    // Two PARTITIONED batches share a segment in which their hash ranges meet.
    int rounding = mode == ReadMode.PARTITIONED ? range.partCount() - 1 : 0;
    return new IndexRange(
        (int) ((long) range.firstPart() * indexCount / range.partCount()),
        (int) (((long) range.endPart() * indexCount + rounding) / range.partCount()));
  }

  List<Segment> selectSegments(List<Segment> segments) {
    return segments.stream()
        .filter(segment -> segment.index() >= first && segment.index() < end)
        .collect(Collectors.toCollection(SegmentList::new));
  }
}
