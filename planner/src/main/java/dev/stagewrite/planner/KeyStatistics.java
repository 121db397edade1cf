package dev.stagewrite.planner;

import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.input.FieldMapping;
import dev.stagewrite.input.InputFile;
import dev.stagewrite.input.PinnedInput;
import dev.stagewrite.parquet.FieldNode;
import dev.stagewrite.parquet.FooterCache;
import dev.stagewrite.parquet.ParquetField;
import dev.stagewrite.parquet.ParquetFooter;
import dev.stagewrite.parquet.predicate.ValueRange;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;

/** Reads the bounds of an integer column in each row group of an input. */
final class KeyStatistics {
  /** The row group index of an entry that stands for a whole file. */
  private static final int WHOLE_FILE = -1;

  private KeyStatistics() {}

  /**
   * The bounds of the key in one row group.
   *
   * @param offset where the row group starts in its file
   * @param minimum greater than {@code maximum} if all keys are NULL
   */
  record RowGroupKeys(
      String viewName,
      int fileIndex,
      int rowGroupIndex,
      long offset,
      long sizeBytes,
      long minimum,
      long maximum,
      boolean mayHaveNulls) {}

  /**
   * Returns the row groups of the files at {@code fileIndexes}; empty if one has no bounds for
   * {@code column}.
   */
  static Optional<List<RowGroupKeys>> readRowGroups(
      Environment environment, Source.InputScan scan, String column, List<Integer> fileIndexes) {
    List<Optional<List<RowGroupKeys>>> files =
        environment
            .parallelism()
            .map(fileIndexes, index -> readFile(environment, scan, column, index));
    return files.stream().allMatch(Optional::isPresent)
        ? Optional.of(files.stream().flatMap(file -> file.orElseThrow().stream()).toList())
        : Optional.empty();
  }

  /** Returns one entry for each file without reading a footer; empty if a file has no bounds. */
  static Optional<List<RowGroupKeys>> readFileBounds(Source.InputScan scan, String column) {
    Function<Location, ValueRange> ranges = scan.source().readIntegerRanges(column);
    List<RowGroupKeys> entries = new ArrayList<>();
    for (InputFile file : scan.input().files()) {
      ValueRange range = ranges.apply(file.location());
      if (file.partitionValues().containsKey(column)) {
        return Optional.empty();
      }
      long minimum =
          range.lower() instanceof BigDecimal lower ? lower.longValueExact() : Long.MAX_VALUE;
      long maximum =
          range.upper() instanceof BigDecimal upper ? upper.longValueExact() : Long.MIN_VALUE;
      if (range.mayHaveValue()
          && (range.lower() == null || range.upper() == null || minimum > maximum)) {
        return Optional.empty();
      }
      entries.add(
          new RowGroupKeys(
              scan.viewName(),
              entries.size(),
              WHOLE_FILE,
              0,
              file.sizeBytes(),
              minimum,
              maximum,
              range.mayHaveNull()));
    }
    return Optional.of(entries);
  }

  private static Optional<List<RowGroupKeys>> readFile(
      Environment environment, Source.InputScan scan, String column, int fileIndex) {
    PinnedInput input = scan.input();
    InputFile file = input.files().get(fileIndex);
    if (input.textFormat() != null || file.partitionValues().containsKey(column)) {
      return Optional.empty();
    }
    ParquetFooter footer =
        FooterCache.getFooter(environment.store(), file.location(), file.etag(), file.sizeBytes());
    List<ParquetField> fields =
        footer.getFields().stream().filter(field -> hasName(input, field.node(), column)).toList();
    if (fields.size() != 1) {
      return Optional.empty();
    }
    FileMetaData metadata = footer.getMetadata();
    List<RowGroupKeys> rowGroups = new ArrayList<>();
    for (int index = 0; index < metadata.getRow_groupsSize(); index++) {
      RowGroup rowGroup = metadata.getRow_groups().get(index);
      if (rowGroup.getNum_rows() == 0) {
        continue;
      }
      ValueRange range = ValueRange.of(fields.get(0), rowGroup);
      long minimum = Long.MAX_VALUE;
      long maximum = Long.MIN_VALUE;
      if (range.lower() instanceof BigDecimal lower
          && range.upper() instanceof BigDecimal upper
          && lower.compareTo(upper) <= 0) {
        minimum = lower.longValueExact();
        maximum = upper.longValueExact();
      } else if (range.mayHaveValue()) {
        return Optional.empty();
      }
      long sizeBytes =
          rowGroup.getColumns().stream()
              .mapToLong(chunk -> chunk.getMeta_data().getTotal_compressed_size())
              .sum();
      rowGroups.add(
          new RowGroupKeys(
              scan.viewName(),
              fileIndex,
              index,
              ParquetFooter.getOffset(rowGroup),
              Math.max(1, sizeBytes),
              minimum,
              maximum,
              range.mayHaveNull()));
    }
    return Optional.of(rowGroups);
  }

  /** Returns the range of a column in the row groups that {@code file} selects. */
  static ValueRange readRange(
      Environment environment, PinnedInput input, InputFile file, String column) {
    ValueRange unknown = new ValueRange(null, null, true, true);
    if (input.textFormat() != null) {
      return unknown;
    }
    ParquetFooter footer =
        FooterCache.getFooter(environment.store(), file.location(), file.etag(), file.sizeBytes());
    List<RowGroup> rowGroups = footer.getMetadata().getRow_groups();
    return footer.getFields().stream()
        .filter(field -> hasName(input, field.node(), column))
        .flatMap(
            field ->
                IntStream.range(0, rowGroups.size())
                    .filter(
                        index ->
                            file.selectsRowGroup(
                                index, ParquetFooter.getOffset(rowGroups.get(index))))
                    .mapToObj(index -> ValueRange.of(field, rowGroups.get(index))))
        .reduce(ValueRange::mergeWith)
        .orElse(unknown);
  }

  private static boolean hasName(PinnedInput input, FieldNode field, String column) {
    FieldMapping mapping = input.fieldMapping();
    return mapping == null
        ? column.equals(field.name())
        : field.id() != null && column.equals(mapping.namesById().get(field.id()));
  }

  /**
   * Returns the parts of the input's files that hold exactly {@code rowGroups}, which are in input
   * order.
   */
  static List<InputFile> selectFiles(PinnedInput input, List<RowGroupKeys> rowGroups) {
    List<InputFile> parts = new ArrayList<>();
    int start = 0;
    for (int end = 1; end <= rowGroups.size(); end++) {
      RowGroupKeys first = rowGroups.get(start);
      if (first.rowGroupIndex() == WHOLE_FILE) {
        parts.add(input.files().get(first.fileIndex()));
        start = end;
      } else if (end == rowGroups.size()
          || rowGroups.get(end).fileIndex() != first.fileIndex()
          || rowGroups.get(end).rowGroupIndex() != first.rowGroupIndex() + end - start) {
        List<RowGroupKeys> run = rowGroups.subList(start, end);
        long startOffset = run.stream().mapToLong(RowGroupKeys::offset).min().orElseThrow();
        long endOffset =
            run.stream().mapToLong(group -> group.offset() + group.sizeBytes()).max().orElseThrow();
        parts.add(
            input
                .files()
                .get(first.fileIndex())
                .withByteRange(startOffset, endOffset - startOffset)
                .withRowGroups(first.rowGroupIndex(), run.size()));
        start = end;
      }
    }
    return parts;
  }
}
