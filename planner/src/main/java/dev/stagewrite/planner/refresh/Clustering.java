package dev.stagewrite.planner.refresh;

import dev.stagewrite.core.table.Environment;
import dev.stagewrite.input.FieldMapping;
import dev.stagewrite.input.InputFile;
import dev.stagewrite.input.PinnedInput;
import dev.stagewrite.parquet.FooterCache;
import dev.stagewrite.parquet.ParquetField;
import dev.stagewrite.parquet.ParquetFooter;
import dev.stagewrite.parquet.predicate.ValueRange;
import dev.stagewrite.parquet.predicate.ValueSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.apache.parquet.format.RowGroup;
import org.jspecify.annotations.Nullable;

/** Estimates how well the bounds of a column separate an input's row groups, from a few footers. */
public final class Clustering {
  /** The overlap of 28 pairs tells an ordered column from an unordered one. */
  private static final int SAMPLE_COUNT = 8;

  private final Environment environment;
  private final PinnedInput input;
  private final List<InputFile> files;
  private final Map<String, Double> overlaps = new HashMap<>();
  private @Nullable List<ParquetFooter> footers;

  /** Reads nothing yet. */
  public Clustering(Environment environment, PinnedInput input) {
    this.environment = environment;
    this.input = input;
    this.files = selectSample(input.files());
  }

  private static <T> List<T> selectSample(List<T> items) {
    int count = Math.min(SAMPLE_COUNT, items.size());
    return IntStream.range(0, count)
        .mapToObj(index -> items.get((int) ((2L * index + 1) * items.size() / (2L * count))))
        .toList();
  }

  /** Returns the expected share of the input that cannot be skipped in a search for one value. */
  double estimateOverlap(String column) {
    return overlaps.computeIfAbsent(column, this::measureOverlap);
  }

  private double measureOverlap(String column) {
    if (files.stream().allMatch(file -> file.partitionValues().containsKey(column))) {
      return measureOverlap(
          files,
          (first, second) ->
              Objects.equals(
                  first.partitionValues().get(column), second.partitionValues().get(column)));
    }
    if (input.textFormat() != null) {
      return 1;
    }
    if (footers == null) {
      footers =
          environment
              .parallelism()
              .map(
                  files,
                  file ->
                      FooterCache.getFooter(
                          environment.store(), file.location(), file.etag(), file.sizeBytes()));
    }
    List<ValueRange> ranges = new ArrayList<>();
    for (ParquetFooter footer : footers) {
      Optional<ParquetField> field =
          footer.getFields().stream()
              .filter(item -> getName(item).equalsIgnoreCase(column))
              .findFirst();
      for (RowGroup rowGroup : footer.getMetadata().getRow_groups()) {
        ranges.add(field.map(found -> ValueRange.of(found, rowGroup)).orElse(ValueRange.UNKNOWN));
      }
    }
    return measureOverlap(selectSample(ranges), Clustering::mayOverlap);
  }

  private String getName(ParquetField field) {
    FieldMapping mapping = input.fieldMapping();
    return mapping == null || field.node().id() == null
        ? field.getName()
        : mapping.namesById().getOrDefault(field.node().id(), "");
  }

  private static boolean mayOverlap(ValueRange first, ValueRange second) {
    return first.mayHaveValue()
        && new ValueSet(
                List.of(new ValueSet.Interval(first.lower(), true, first.upper(), true)), false)
            .mayOverlap(second);
  }

  private static <T> double measureOverlap(List<T> parts, BiPredicate<T, T> mayOverlap) {
    return IntStream.range(0, parts.size())
        .flatMap(
            first ->
                IntStream.range(0, first)
                    .map(second -> mayOverlap.test(parts.get(first), parts.get(second)) ? 1 : 0))
        .average()
        .orElse(1);
  }
}
