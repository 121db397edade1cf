package dev.stagewrite.executor;

import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.input.InputFile;
import dev.stagewrite.input.PinnedInput;
import dev.stagewrite.input.fetch.FetchedInput;
import dev.stagewrite.input.fetch.InputFetcher;
import dev.stagewrite.parquet.predicate.RowPredicate;
import dev.stagewrite.plan.ScanSource;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;

/** Presents the columns that a stage reads as all columns of their input. */
final class InputViews {
  private InputViews() {}

  /**
   * Fetches {@code files} as an input of only the columns of {@code scan}: placeholders for the
   * others would stop DuckDB's filter pushdown.
   */
  static FetchedInput fetchColumns(
      InputFetcher fetcher, PinnedInput input, ScanSource scan, List<InputFile> files) {
    List<Column> columns =
        input.columns().stream()
            .filter(column -> scan.columns().isEmpty() || scan.columns().contains(column.name()))
            .toList();
    return fetcher.fetchInput(
        input
            .withColumns(columns)
            .withFilters(scan.filters())
            .withFiles(selectFiles(input, scan, files)),
        scan.columns());
  }

  /** Text files have no bounds, but the filters of joins can exclude their directories. */
  private static List<InputFile> selectFiles(
      PinnedInput input, ScanSource scan, List<InputFile> files) {
    if (input.textFormat() == null) {
      return files;
    }
    RowPredicate predicate = RowPredicate.parseFilters(scan.filters(), input.columns());
    return files.stream().filter(file -> predicate.mayMatch(file::getPartitionRange)).toList();
  }

  /**
   * Returns a query of the rows of {@code rowsSql} with all columns of {@code input}. Reading one
   * outside {@code columnsRead} fails the batch.
   */
  static String formatSelect(PinnedInput input, Collection<String> columnsRead, String rowsSql) {
    return formatSelect(input, columnsRead, Set.of(), rowsSql);
  }

  /** As the other overload, but the {@code copiedColumns}, which bypass the query, are NULL. */
  static String formatSelect(
      PinnedInput input,
      Collection<String> columnsRead,
      Set<String> copiedColumns,
      String rowsSql) {
    StringJoiner columns = new StringJoiner(", ").setEmptyValue("true AS _unused");
    for (Column column : input.columns()) {
      String name = Sql.quoteIdentifier(column.name());
      if (copiedColumns.contains(column.name())) {
        columns.add("CAST(NULL AS " + column.type() + ") AS " + name);
      } else if (columnsRead.contains(column.name())) {
        columns.add(name);
      } else {
        columns.add(FetchedInput.formatPlaceholder(column) + " AS " + name);
      }
    }
    return "SELECT " + columns + " FROM (" + rowsSql + ")";
  }

  /** Returns the number of rows of {@code input} if it is one local file, and otherwise 0. */
  static long countRows(FetchedInput input) {
    return input.findOnlyFile().stream()
        .flatMap(file -> file.rowGroups().stream())
        .mapToLong(rowGroup -> rowGroup.metadata().getNum_rows())
        .sum();
  }
}
