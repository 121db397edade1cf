package dev.stagewrite.query.execution;

import dev.stagewrite.query.engine.Column;
import dev.stagewrite.query.engine.Sql;
import dev.stagewrite.query.input.FetchedInput;
import dev.stagewrite.query.input.InputFetcher;
import dev.stagewrite.query.input.PinnedInput;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;

/** Makes fetched rows visible to a query under the name of their input. */
final class InputViews {
  private InputViews() {}

  /**
   * Fetches {@code columnsRead} as an input of only those columns: placeholders for the others
   * would stop DuckDB's filter pushdown.
   */
  static FetchedInput fetchColumns(
      InputFetcher fetcher, PinnedInput input, Set<String> columnsRead) {
    List<Column> columns =
        input.columns().stream()
            .filter(column -> columnsRead.isEmpty() || columnsRead.contains(column.name()))
            .toList();
    return fetcher.fetchInput(
        new PinnedInput(
            input.name(), columns, input.files(), input.filters(), input.fieldMapping()),
        columnsRead);
  }

  /**
   * Returns a statement that creates or replaces a view of the rows of {@code rowsSql} with all
   * columns of {@code input}. Those outside {@code columnsRead} are NULL: the analyzer and DuckDB's
   * optimizer both found them unused.
   */
  static String formatView(PinnedInput input, Set<String> columnsRead, String rowsSql) {
    StringJoiner columns = new StringJoiner(", ");
    for (Column column : input.columns()) {
      columns.add(
          (columnsRead.contains(column.name()) ? "" : "CAST(NULL AS " + column.type() + ") AS ")
              + Sql.quoteIdentifier(column.name()));
    }
    return Sql.formatView(input.name(), "SELECT " + columns + " FROM (" + rowsSql + ")");
  }
}
