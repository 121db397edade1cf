package dev.stagewrite.planner.refresh;

import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.plan.ExchangeSource;
import dev.stagewrite.plan.JoinFilter;
import dev.stagewrite.plan.ReadMode;
import dev.stagewrite.sql.relation.Aggregate;
import dev.stagewrite.sql.relation.ColumnPruner;
import dev.stagewrite.sql.relation.Expression;
import dev.stagewrite.sql.relation.ExpressionFactory;
import dev.stagewrite.sql.relation.JoinKey;
import dev.stagewrite.sql.relation.JoinType;
import dev.stagewrite.sql.relation.OpaqueQuery;
import dev.stagewrite.sql.relation.Operator;
import dev.stagewrite.sql.relation.SharedQuery;
import dev.stagewrite.sql.relation.SharedReference;
import java.util.List;
import java.util.Map;

/**
 * The distinct values of one column, which one stage computes.
 *
 * @param keys has only {@code column}
 * @param ranges has a few ranges that contain all keys, for each batch that reads {@code keys}
 * @param fraction the expected share of an input that has these keys, if they order the input
 */
public record KeySet(
    SharedQuery keys, String column, SqlType type, SharedQuery ranges, double fraction) {
  /**
   * Enough to skip nearly all row groups between keys, and few enough to test each in microseconds.
   */
  private static final int RANGE_COUNT = 256;

  /** Text keys that differ only after this many characters count as adjacent. */
  private static final int COMPARED_PREFIX_LENGTH = 32;

  /** Keeps the widest gaps between the ranges. The NULL key is a range whose limits are NULL. */
  private static final String MERGE_SQL =
      """
      WITH _limits(_lower, _upper) AS MATERIALIZED (%s)
      SELECT _lower, coalesce(lead(_previous) OVER (ORDER BY _lower), (SELECT max(_upper) FROM _limits)) AS _upper
      FROM (FROM (SELECT _lower, %s AS _previous FROM _limits WHERE _lower IS NOT NULL)
        WHERE _previous IS NULL OR _previous < _lower
        ORDER BY _previous IS NULL DESC, %s DESC, _lower LIMIT %s)
      UNION ALL (FROM _limits WHERE _lower IS NULL LIMIT 1)""";

  /** Returns the keys that {@code column} has in {@code rows}. */
  static KeySet of(
      ExpressionFactory factory, Operator rows, String column, SqlType type, double fraction) {
    SharedQuery keys =
        new SharedQuery(
            factory.createName("keys"),
            Aggregate.removeDuplicates(ColumnPruner.pruneColumns(rows, List.of(column))),
            false);
    String table = factory.createName("table");
    Operator ranges =
        new OpaqueQuery(
            Expression.of(formatRanges(table, type)),
            Map.of(table, Operators.toRelation(SharedReference.of(keys))),
            List.of(factory.createColumn(), factory.createColumn()),
            /* isRowLocal= */ true);
    return new KeySet(
        keys, column, type, new SharedQuery(factory.createName("ranges"), ranges, false), fraction);
  }

  /**
   * Returns the {@code rows} whose column {@code value} is a key; {@code copy} is an unused name.
   */
  Operator joinRows(Operator rows, String value, String copy) {
    return Operators.createJoin(
        JoinType.SEMI,
        rows,
        new SharedReference(keys, Map.of(copy, column)),
        List.of(new JoinKey(value, JoinKey.NOT_DISTINCT, copy)));
  }

  /** Returns whether files have bounds by which values of {@code type} can be excluded. */
  static boolean hasBounds(SqlType type) {
    return switch (type.getKind()) {
      case TINYINT, SMALLINT, INTEGER, BIGINT, DECIMAL, VARCHAR, DATE, TIMESTAMP, TIMESTAMPTZ ->
          true;
      default -> false;
    };
  }

  /** Returns a query of the ranges that contain the distinct values {@code c0} of {@code table}. */
  static String formatRanges(String table, SqlType type) {
    return formatMerge("SELECT c0, c0 FROM " + table, "lag(_upper) OVER (ORDER BY _lower)", type);
  }

  private static String formatMerge(String limitsSql, String previousSql, SqlType type) {
    String gap =
        switch (type.getKind()) {
          case DATE, TIMESTAMP, TIMESTAMPTZ -> "epoch(_lower) - epoch(_previous)";
          case VARCHAR ->
              "-list_position(list_transform(range(1, %s), lambda _index: _lower[_index] = _previous[_index]), false)"
                  .formatted(COMPARED_PREFIX_LENGTH + 1);
          default -> "CAST(_lower AS DOUBLE) - CAST(_previous AS DOUBLE)";
        };
    return MERGE_SQL.formatted(limitsSql, previousSql, gap, RANGE_COUNT);
  }

  /**
   * Returns a filter that keeps the rows in which {@code term}, of {@code scanned}, may be a key.
   *
   * @param rangeStage the index of the stage that computes {@link #ranges}
   */
  JoinFilter createFilter(Column scanned, KeyTerm term, int rangeStage) {
    String view = ranges.name();
    String lower = "_lower";
    String upper = "_upper";
    if (term.daysAfter() > 0 || (!type.isInteger() && !type.equals(scanned.type()))) {
      // A limit beyond all dates becomes NULL, which is infinite.
      String template = "TRY(CAST(CAST(%s AS TIMESTAMP) %s INTERVAL %s DAY AS %s))";
      lower = template.formatted(lower, "-", term.daysBefore(), scanned.type());
      upper = template.formatted(upper, "+", term.daysAfter(), scanned.type());
    }
    return JoinFilter.ofRanges(
        scanned.name(),
        "SELECT _lower IS NULL, CAST(%s AS VARCHAR), CAST(%s AS VARCHAR) FROM (%s)"
            .formatted(
                lower,
                upper,
                formatMerge(
                    "SELECT "
                        + String.join(", ", ranges.definition().listColumns())
                        + " FROM "
                        + view,
                    "max(_upper) OVER (ORDER BY _lower, _upper ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING)",
                    type)),
        new ExchangeSource(view, rangeStage, ReadMode.WHOLE));
  }
}
