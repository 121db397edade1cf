package dev.stagewrite.query.inspect;

import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.Optimizers;
import dev.stagewrite.engine.PhysicalSettings;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.sql.analysis.ResultColumns;
import dev.stagewrite.sql.guard.RangeJoinGuard;
import dev.stagewrite.sql.order.AggregateOrderGuard;
import java.math.BigInteger;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The first rows of a query.
 *
 * @param rows each value is null, a Boolean, an integer, a finite Double, or otherwise DuckDB's
 *     text form, which keeps decimals exact
 * @param isTruncated whether the query has more rows
 */
public record QueryResult(
    List<Column> columns, List<Map<String, @Nullable Object>> rows, boolean isTruncated) {
  /** Runs one SELECT statement and reads at most {@code rowLimit} rows. */
  static QueryResult read(Engine engine, String sql, int rowLimit) {
    return read(engine, sql, ResultColumns.describeResult(engine, sql), rowLimit);
  }

  /** As above, for a statement that returns {@code columns} or their text. */
  static QueryResult read(Engine engine, String sql, List<Column> columns, int rowLimit) {
    String limitedSql =
        "SELECT CAST(COLUMNS(*) AS VARCHAR) "
            + formatGuardedSource(engine, sql)
            + " LIMIT "
            + (rowLimit + 1L);
    PhysicalSettings.chooseSettings(engine, limitedSql, Optimizers.ALLOWED).applySettings(engine);
    List<Map<String, @Nullable Object>> rows =
        engine.query(
            limitedSql,
            row -> {
              Map<String, @Nullable Object> values = new LinkedHashMap<>();
              for (int index = 0; index < columns.size(); index++) {
                String text = row.getString(index + 1);
                values.put(
                    columns.get(index).name(),
                    text == null ? null : parseValue(columns.get(index).type(), text));
              }
              return values;
            });
    return new QueryResult(
        columns, rows.subList(0, Math.min(rowLimit, rows.size())), rows.size() > rowLimit);
  }

  /** Returns the FROM clause of the rows of {@code sql}, with the guards that one engine needs. */
  static String formatGuardedSource(Engine engine, String sql) {
    return Sql.formatSubquery(
        RangeJoinGuard.rewriteSql(engine, AggregateOrderGuard.rewriteSql(engine, sql)));
  }

  private static Object parseValue(SqlType type, String text) {
    return switch (type.getKind()) {
      case BOOLEAN -> Boolean.valueOf(text);
      case TINYINT, SMALLINT, INTEGER, BIGINT, UTINYINT, USMALLINT, UINTEGER -> Long.valueOf(text);
      case UBIGINT, HUGEINT, UHUGEINT -> new BigInteger(text);
      case FLOAT, DOUBLE ->
          text.endsWith("nan") || text.endsWith("inf") ? text : Double.valueOf(text);
      default -> text;
    };
  }
}
