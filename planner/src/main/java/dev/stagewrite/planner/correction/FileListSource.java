package dev.stagewrite.planner.correction;

import dev.stagewrite.core.table.TableIdentity;
import dev.stagewrite.engine.Column;
import dev.stagewrite.input.PinnedInput;
import dev.stagewrite.parquet.predicate.InputFilter;
import dev.stagewrite.planner.source.InputSource;
import java.util.List;

/** An input of files that are already selected. */
public record FileListSource(PinnedInput input) implements InputSource {
  @Override
  public List<Column> getColumns() {
    return input.columns();
  }

  @Override
  public long sumSizeBytes() {
    return input.sumSizeBytes();
  }

  @Override
  public List<String> getPartitionColumns() {
    return List.of();
  }

  /** Returns false, because rule 18 covers these files in place of rule 7. */
  @Override
  public boolean isTable(TableIdentity table) {
    return false;
  }

  @Override
  public PinnedInput pinInput(List<InputFilter> filters) {
    return input.withFilters(filters);
  }
}
