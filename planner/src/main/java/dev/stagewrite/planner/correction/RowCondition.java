package dev.stagewrite.planner.correction;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.sql.analysis.BoundPlan;
import dev.stagewrite.sql.analysis.BoundQuery;
import dev.stagewrite.sql.analysis.FunctionRules;
import dev.stagewrite.sql.analysis.SelectStatement;
import dev.stagewrite.sql.pipeline.RewritePipeline;
import dev.stagewrite.sql.syntax.Query;
import dev.stagewrite.sql.syntax.SqlExpression.Call;
import dev.stagewrite.sql.syntax.SqlExpression.PositionalReference;
import dev.stagewrite.sql.syntax.SqlExpression.Star;
import dev.stagewrite.sql.syntax.SqlExpression.Subquery;
import dev.stagewrite.sql.syntax.SqlNode;
import dev.stagewrite.sql.syntax.SqlParser;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A user's condition on the rows of a table, in which the table is {@code t}.
 *
 * @param sql one expression in parentheses
 */
public record RowCondition(String sql) {
  private static final String QUERY_PREFIX = "SELECT 1 WHERE ";

  /**
   * Parses {@code text}, which must be one BOOLEAN expression whose value depends only on the row.
   *
   * @param columns empty if the table does not exist yet
   */
  static RowCondition parse(Engine engine, String text, List<Column> columns) {
    String sql = "(" + text + "\n)";
    Query tree;
    try {
      // Text that parses both with and without parentheses has no unbalanced one.
      SelectStatement.parse(engine, QUERY_PREFIX + text);
      tree = SqlParser.parseQuery(engine, QUERY_PREFIX + sql);
    } catch (StagewriteException e) {
      throw new StagewriteException(
          e.getCode(),
          "The condition '" + text + "' is not one SQL expression: " + e.getMessage(),
          e);
    }
    for (SqlNode node : tree.listNodes()) {
      String function = node instanceof Call call ? call.getName() : "";
      if (node instanceof Subquery || FunctionRules.VOLATILE_FUNCTIONS.contains(function)) {
        throw StagewriteException.ofInvalidInput(
            "The condition '%s' must depend only on a row's columns, but it contains %s",
            text, function.isEmpty() ? "a subquery" : function + "()");
      }
      if (node instanceof Star || node instanceof PositionalReference) {
        throw StagewriteException.ofInvalidInput(
            "The condition '%s' must name its columns, without * or COLUMNS, and not by position",
            text);
      }
    }
    RowCondition condition =
        new RowCondition(RewritePipeline.rewriteCondition(engine, sql, columns));
    if (!columns.isEmpty()) {
      condition.checkType(engine, text, columns);
    }
    return condition;
  }

  /**
   * DuckDB takes every number but 0 for true, and a shell passes an unquoted {@code id>5} as {@code
   * id}, which would match almost every row.
   */
  private void checkType(Engine engine, String text, List<Column> columns) {
    String nullValues =
        columns.stream()
            .map(
                column ->
                    "CAST(NULL AS %s) AS %s"
                        .formatted(column.type(), Sql.quoteIdentifier(column.name())))
            .collect(Collectors.joining(", "));
    SqlType type =
        engine
            .describeQuery(
                "SELECT %s FROM (SELECT %s) t"
                    .formatted(sql, columns.isEmpty() ? "NULL" : nullValues))
            .get(0)
            .type();
    if (!type.equals(SqlType.BOOLEAN)) {
      throw StagewriteException.ofInvalidInput(
          "The condition '%s' has type %s; expected BOOLEAN. In a shell, quote a condition that contains < or >",
          text, type);
    }
  }

  /**
   * Returns the names of those {@code columns} that the bound condition reads. It refuses one that
   * reads the whole row, which has internal columns in the stages.
   */
  Set<String> findColumnsRead(Engine engine, List<Column> columns) {
    List<Column> stageColumns = BaseVersion.addInternalColumns(columns);
    String query = "SELECT %s FROM %s t".formatted(sql, BaseVersion.INPUT_NAME);
    BoundPlan plan =
        new BoundQuery(
                engine,
                SelectStatement.parse(engine, query),
                Map.of(BaseVersion.INPUT_NAME, stageColumns))
            .getContext()
            .getPlan();
    List<Column> columnsRead =
        plan.listScans().stream()
            .flatMap(scan -> scan.columnIndexes().stream())
            .filter(index -> index >= 0)
            .map(stageColumns::get)
            .distinct()
            .toList();
    if (!columns.containsAll(columnsRead)) {
      throw StagewriteException.ofInvalidInput(
          "The condition %s must name its columns, and not the whole row t", sql.replace("\n", ""));
    }
    // A file whose rows all match is dropped unread, so the binder confirms that no column is
    // missing.
    checkType(engine, sql, columnsRead);
    return columnsRead.stream().map(Column::name).collect(Collectors.toSet());
  }

  /**
   * Returns the rows of {@code rowsSql}, and an error for one that does not satisfy the condition
   * once it has the types of {@code tableColumns}. It is a projection, because DuckDB could move a
   * filter to rows that {@code rowsSql} discards.
   */
  String formatCheckedQuery(String rowsSql, List<Column> resultColumns, List<Column> tableColumns) {
    StringJoiner aliases = new StringJoiner(", ");
    StringJoiner storedValues = new StringJoiner(", ");
    StringJoiner outputs = new StringJoiner(", ");
    // DuckDB has no CASE of every nested type.
    int checkedIndex =
        IntStream.range(0, resultColumns.size())
            .filter(index -> resultColumns.get(index).type().getChildren().isEmpty())
            .findFirst()
            .orElse(0);
    for (int index = 0; index < resultColumns.size(); index++) {
      Column column = resultColumns.get(index);
      Column stored =
          tableColumns.stream()
              .filter(candidate -> candidate.name().equalsIgnoreCase(column.name()))
              .findFirst()
              .orElseThrow();
      String alias = "stagewrite_" + index;
      String storedName = Sql.quoteIdentifier(stored.name());
      aliases.add(alias);
      // CAST alone keeps a collation, which the stored value does not have.
      storedValues.add(
          (stored.type().containsType(SqlType.VARCHAR::equals)
                  ? "cast_to_type(CAST(%1$s AS %2$s), NULL::%2$s) AS %3$s"
                  : "CAST(%s AS %s) AS %s")
              .formatted(alias, stored.type(), storedName));
      String value = column.type().equals(SqlType.NULL) ? storedName : alias;
      outputs.add(
          (index == checkedIndex
                  ? "CASE WHEN %s THEN %s ELSE error(%s || coalesce(%s::VARCHAR, 'NULL')) END"
                      .formatted(
                          sql,
                          value,
                          Sql.quoteLiteral(
                              "A row of the result does not satisfy --where "
                                  + sql.replace("\n", "")
                                  + ": it has "
                                  + stored.name()
                                  + "="),
                          value)
                  : value)
              + " AS "
              + storedName);
    }
    return "SELECT %s FROM (SELECT *, %s FROM (%s\n) result(%s)) t"
        .formatted(outputs, storedValues, rowsSql, aliases);
  }
}
