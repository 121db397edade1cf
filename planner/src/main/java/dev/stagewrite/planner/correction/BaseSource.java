package dev.stagewrite.planner.correction;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.TableIdentity;
import dev.stagewrite.engine.Column;
import dev.stagewrite.input.InputFile;
import dev.stagewrite.input.PinnedInput;
import dev.stagewrite.parquet.predicate.InputFilter;
import dev.stagewrite.parquet.predicate.ValueRange;
import dev.stagewrite.planner.source.FileBucket;
import dev.stagewrite.planner.source.InputSource;
import dev.stagewrite.planner.source.PartialColumn;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/** The base version as the input of a {@link ChangeQuery}, with the identity of each row. */
final class BaseSource implements InputSource {
  private final InputSource source;
  private final BaseVersion.Selection selection;
  private final Map<Location, BaseFile> filesByLocation;

  /** {@code selection} has every file of {@code source}. */
  BaseSource(InputSource source, BaseVersion.Selection selection) {
    this.source = source;
    this.selection = selection;
    this.filesByLocation =
        selection.files().stream()
            .collect(Collectors.toMap(base -> base.file().location(), base -> base));
  }

  /** Returns the files that a scan with {@code filters} reads, in the order of their partitions. */
  BaseVersion.Selection selectFiles(List<InputFilter> filters) {
    Set<Location> locations =
        pinInput(filters).files().stream().map(InputFile::location).collect(Collectors.toSet());
    return new BaseVersion.Selection(
        selection.input(),
        selection.files().stream()
            .filter(base -> locations.contains(base.file().location()))
            .toList());
  }

  /** Returns those of {@code filters} that compare only columns of the table. */
  List<InputFilter> selectTableFilters(List<InputFilter> filters) {
    return filters.stream().filter(this::isTableFilter).toList();
  }

  private boolean isTableFilter(InputFilter filter) {
    return filter.column().isEmpty()
        ? filter.operands().stream().allMatch(this::isTableFilter)
        : isTableColumn(filter.column());
  }

  private boolean isTableColumn(String name) {
    return source.getColumns().stream().anyMatch(column -> column.name().equals(name));
  }

  @Override
  public List<Column> getColumns() {
    return selection.input().columns();
  }

  @Override
  public long sumSizeBytes() {
    return source.sumSizeBytes();
  }

  @Override
  public List<String> getPartitionColumns() {
    return source.getPartitionColumns();
  }

  /** Returns false, because rule 18 covers these files in place of rule 7. */
  @Override
  public boolean isTable(TableIdentity table) {
    return false;
  }

  /** The generated SQL never names the partition column, so only a whole row reads it. */
  @Override
  public List<PartialColumn> checkColumns(Set<String> columnNames) {
    if (columnNames.contains(BaseFile.PARTITION_COLUMN)) {
      throw StagewriteException.ofInvalidInput(
          "The statement must name the columns of its target, without * and not as a whole row");
    }
    return List.of();
  }

  @Override
  public PinnedInput pinInput(List<InputFilter> filters) {
    List<InputFilter> tableFilters = selectTableFilters(filters);
    return selection
        .input()
        .withFilters(tableFilters)
        .withFiles(
            source.pinInput(tableFilters).files().stream()
                .map(
                    file ->
                        requireNonNull(filesByLocation.get(file.location()))
                            .file()
                            .withRowCount(null))
                .toList());
  }

  @Override
  public Optional<FileBucket> findBucket(InputFile file, String column) {
    return isTableColumn(column) ? source.findBucket(file, column) : Optional.empty();
  }

  @Override
  public Function<Location, ValueRange> readIntegerRanges(String columnName) {
    return isTableColumn(columnName)
        ? source.readIntegerRanges(columnName)
        : file -> ValueRange.UNKNOWN;
  }
}
