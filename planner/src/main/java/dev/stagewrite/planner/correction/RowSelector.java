package dev.stagewrite.planner.correction;

import dev.stagewrite.parquet.predicate.InputFilter;
import dev.stagewrite.plan.ExchangeColumn;
import dev.stagewrite.plan.JoinFilter;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The rows of the base version that a row change removes. */
public sealed interface RowSelector {
  /**
   * Returns a conjunction that holds for every row of the base version on which the job depends.
   */
  default List<InputFilter> filters() {
    return List.of();
  }

  /** No row. */
  record None() implements RowSelector {}

  /**
   * The rows for which {@code sql} is true.
   *
   * @param sql an expression over the table {@code t}
   * @param columns those that it reads
   */
  record Condition(String sql, Set<String> columns, @Override List<InputFilter> filters)
      implements RowSelector {}

  /** The rows with the key of a row that the job adds. A NULL or repeated key fails the job. */
  record ResultKeys(List<String> tableColumns) implements RowSelector {}

  /**
   * The rows whose key is not distinct from a key in the exchange of one of the query's stages.
   *
   * @param exchangeColumns the exchange's name of each of {@code tableColumns}
   * @param baseFilters let the search skip parts of the base version
   */
  record StageKeys(
      int stageIndex,
      List<String> exchangeColumns,
      List<String> tableColumns,
      List<JoinFilter> baseFilters)
      implements RowSelector {}

  /**
   * The rows that the exchange of one of the query's stages names, whose first columns have the
   * values of {@link ChangeColumns}. A row that is replaced and named twice fails the job.
   *
   * @param labelColumns the exchange's columns by which that failure names the row, by their names
   *     in the table
   * @param selection the files that gave the query its file ids
   */
  record Positions(
      int stageIndex,
      Map<String, ExchangeColumn> labelColumns,
      BaseVersion.Selection selection,
      @Override List<InputFilter> filters)
      implements RowSelector {}
}
