package dev.stagewrite.query.inspect;

import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.TableIdentity;
import dev.stagewrite.engine.Column;
import dev.stagewrite.input.PinnedInput;
import dev.stagewrite.parquet.predicate.InputFilter;
import dev.stagewrite.planner.source.InputSource;
import java.util.List;
import java.util.function.Predicate;

/** The files of {@code source} that satisfy {@code filter}. */
record FilteredSource(InputSource source, Predicate<Location> filter) implements InputSource {
  @Override
  public List<Column> getColumns() {
    return source.getColumns();
  }

  @Override
  public long sumSizeBytes() {
    return pinInput(List.of()).sumSizeBytes();
  }

  @Override
  public List<String> getPartitionColumns() {
    return source.getPartitionColumns();
  }

  @Override
  public boolean isTable(TableIdentity table) {
    return source.isTable(table);
  }

  @Override
  public PinnedInput pinInput(List<InputFilter> filters) {
    PinnedInput input = source.pinInput(filters);
    return input.withFiles(
        input.files().stream().filter(file -> filter.test(file.location())).toList());
  }
}
