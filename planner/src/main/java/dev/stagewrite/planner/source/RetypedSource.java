package dev.stagewrite.planner.source;

import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.TableIdentity;
import dev.stagewrite.parquet.predicate.ValueRange;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/** An input with the files of another source, and other types for some of its columns. */
abstract class RetypedSource implements InputSource {
  private final InputSource source;

  RetypedSource(InputSource source) {
    this.source = source;
  }

  @Override
  public List<PartialColumn> checkColumns(Set<String> columnNames) {
    return source.checkColumns(columnNames);
  }

  @Override
  public boolean isTable(TableIdentity table) {
    return source.isTable(table);
  }

  @Override
  public List<String> getPartitionColumns() {
    return source.getPartitionColumns();
  }

  @Override
  public long sumSizeBytes() {
    return source.sumSizeBytes();
  }

  @Override
  public int countExcludedFiles() {
    return source.countExcludedFiles();
  }

  @Override
  public Function<Location, ValueRange> readIntegerRanges(String columnName) {
    return source.readIntegerRanges(columnName);
  }
}
