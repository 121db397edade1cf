package dev.stagewrite.planner.source;

import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.TableIdentity;
import dev.stagewrite.engine.Column;
import dev.stagewrite.input.InputFile;
import dev.stagewrite.input.PinnedInput;
import dev.stagewrite.parquet.predicate.InputFilter;
import dev.stagewrite.parquet.predicate.ValueRange;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/** An input whose snapshot or file list is fixed and whose schema is known, before pruning. */
public interface InputSource {
  /** Returns the columns that the SQL sees. */
  List<Column> getColumns();

  /** Returns the number of files that were not opened, because their directories are excluded. */
  default int countExcludedFiles() {
    return 0;
  }

  /**
   * Returns, by the folded name of each integer column that only directories supply, one of its
   * values that has a leading zero, if any has.
   */
  default Map<String, String> getPaddedValues() {
    return Map.of();
  }

  /** Returns the size of all files. */
  long sumSizeBytes();

  /**
   * Returns the columns that have one value in each file, which {@link InputFile#partitionValues}
   * holds.
   */
  List<String> getPartitionColumns();

  /**
   * Returns whether this input is a version of the table at {@code table}, or some of its files.
   */
  boolean isTable(TableIdentity table);

  /**
   * Refuses any of {@code columnNames} that cannot be read, and returns those of them, and their
   * struct fields, that some files lack. A column that no query reads may have any type.
   */
  default List<PartialColumn> checkColumns(Set<String> columnNames) {
    return List.of();
  }

  /** Returns the input without the files in which no row can satisfy all of {@code filters}. */
  PinnedInput pinInput(List<InputFilter> filters);

  /** Returns the hash bucket of {@code column} in a file that {@link #pinInput} returned. */
  default Optional<FileBucket> findBucket(InputFile file, String column) {
    return Optional.empty();
  }

  /**
   * Returns the range of an integer column in each file, as far as it is known without reading a
   * further footer. Parquet files also give the ranges of other types.
   */
  default Function<Location, ValueRange> readIntegerRanges(String columnName) {
    return file -> ValueRange.UNKNOWN;
  }
}
