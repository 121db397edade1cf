package dev.stagewrite.planner.refresh;

import dev.stagewrite.core.table.Environment;
import dev.stagewrite.engine.Column;
import dev.stagewrite.input.PinnedInput;
import dev.stagewrite.parquet.predicate.ValueRange;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Estimates how well the bounds of a column separate an input's row groups, from a few footers. */
public final class Clustering {
  /** The overlap of 28 pairs tells an ordered column from an unordered one. */
  private static final int SAMPLE_COUNT = 8;

  private final RowGroupSample sample;
  private final Map<String, Double> overlaps = new HashMap<>();

  /** Reads nothing yet. */
  public Clustering(Environment environment, PinnedInput input) {
    this.sample = new RowGroupSample(environment, input, SAMPLE_COUNT);
  }

  /** Returns the expected share of the input that cannot be skipped in a search for one value. */
  double estimateOverlap(Column column) {
    return overlaps.computeIfAbsent(column.name(), unused -> measureOverlap(column));
  }

  private double measureOverlap(Column column) {
    List<ValueRange> ranges =
        RowGroupSample.selectItems(sample.listParts(column), SAMPLE_COUNT).stream()
            .map(RowGroupSample.Part::range)
            .toList();
    return IntStream.range(0, ranges.size())
        .flatMap(
            first ->
                IntStream.range(0, first)
                    .map(second -> mayOverlap(ranges.get(first), ranges.get(second)) ? 1 : 0))
        .average()
        .orElse(1);
  }

  private static boolean mayOverlap(ValueRange first, ValueRange second) {
    return RowGroupSample.toValueSet(List.of(first)).mayOverlap(second);
  }
}
