package dev.stagewrite.parquet.scan;

import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.parquet.LocalFile;
import dev.stagewrite.parquet.predicate.InputFilter;
import dev.stagewrite.parquet.predicate.RowPredicate;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** The local files of an input, with the filters and conversions that a scan must apply. */
public interface ScanInput {
  /** Returns the local file, if there is exactly one. */
  Optional<LocalFile> findOnlyFile();

  /**
   * Returns a SELECT of all columns of the input, where {@code functionSql} returns the rows of the
   * only file. The {@code unconvertedColumns} keep the function's types.
   */
  String formatSelectFrom(String functionSql, Set<String> unconvertedColumns);

  /** Returns the local files' BOOLEAN column that marks deleted rows, if they have one. */
  Optional<String> findDeletedColumn();

  /** Returns the conjunction of the input's filters and {@code addedFilters}. */
  RowPredicate createPredicate(List<InputFilter> addedFilters);

  /** Returns whether the values of a local file's column of {@code storedType} are the input's. */
  boolean isUnconverted(String columnName, SqlType storedType);
}
