package dev.stagewrite.planner.refresh;

import dev.stagewrite.core.table.Environment;
import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.input.FieldMapping;
import dev.stagewrite.input.InputFile;
import dev.stagewrite.input.PinnedInput;
import dev.stagewrite.parquet.FooterCache;
import dev.stagewrite.parquet.ParquetField;
import dev.stagewrite.parquet.ParquetFooter;
import dev.stagewrite.parquet.predicate.ValueRange;
import dev.stagewrite.parquet.predicate.ValueSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.parquet.format.RowGroup;
import org.jspecify.annotations.Nullable;

/** The bounds of the row groups in evenly spaced files of an input. */
final class RowGroupSample {
  private final Environment environment;
  private final PinnedInput input;
  private final List<InputFile> files;
  private @Nullable List<ParquetFooter> footers;

  /** A row group, or a whole file whose {@code rowCount} is unknown, with a column's bounds. */
  record Part(InputFile file, long rowCount, ValueRange range) {}

  /** Reads nothing yet. */
  RowGroupSample(Environment environment, PinnedInput input, int fileCount) {
    this.environment = environment;
    this.input = input;
    this.files = selectItems(input.files(), fileCount);
  }

  /** Returns at most {@code maximumCount} evenly spaced items. */
  static <T> List<T> selectItems(List<T> items, int maximumCount) {
    int count = Math.min(maximumCount, items.size());
    return IntStream.range(0, count)
        .mapToObj(index -> items.get((int) ((2L * index + 1) * items.size() / (2L * count))))
        .toList();
  }

  boolean isPartitionColumn(Column column) {
    return files.stream().allMatch(file -> file.partitionValues().containsKey(column.name()));
  }

  List<Part> listParts(Column column) {
    if (isPartitionColumn(column) || input.textFormat() != null) {
      return files.stream().map(file -> new Part(file, 0, file.getPartitionRange(column))).toList();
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
    List<Part> parts = new ArrayList<>();
    for (int fileIndex = 0; fileIndex < files.size(); fileIndex++) {
      ParquetFooter footer = footers.get(fileIndex);
      Optional<ParquetField> field =
          footer.getFields().stream()
              .filter(item -> getName(item).equalsIgnoreCase(column.name()))
              .findFirst();
      List<RowGroup> rowGroups = footer.getMetadata().getRow_groups();
      for (int index = 0; index < rowGroups.size(); index++) {
        RowGroup rowGroup = rowGroups.get(index);
        parts.add(
            new Part(
                files.get(fileIndex).withRowGroups(index, 1),
                rowGroup.getNum_rows(),
                field
                    .map(found -> ValueRange.of(found, rowGroup))
                    .filter(range -> hasBoundsOfType(range, column))
                    .orElse(ValueRange.UNKNOWN)));
      }
    }
    return parts;
  }

  /** The files of a prefix can store a column with different types. */
  private static boolean hasBoundsOfType(ValueRange range, Column column) {
    return Stream.of(range.lower(), range.upper())
        .allMatch(
            bound ->
                bound == null
                    || (bound instanceof byte[]) == column.type().equals(SqlType.VARCHAR));
  }

  private String getName(ParquetField field) {
    FieldMapping mapping = input.fieldMapping();
    return mapping == null || field.node().id() == null
        ? field.getName()
        : mapping.namesById().getOrDefault(field.node().id(), "");
  }

  /** Returns the values within {@code ranges}, without NULL. */
  static ValueSet toValueSet(List<ValueRange> ranges) {
    return ValueSet.of(
        ranges.stream()
            .filter(ValueRange::mayHaveValue)
            .map(range -> ValueSet.Interval.ofClosed(range.lower(), range.upper()))
            .toList(),
        false);
  }
}
