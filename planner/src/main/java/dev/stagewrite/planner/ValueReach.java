package dev.stagewrite.planner;

import static dev.stagewrite.sql.relation.Expression.ofColumn;

import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.sql.relation.AggregateCall;
import dev.stagewrite.sql.relation.Expression;
import dev.stagewrite.sql.relation.SyntaxTrees;
import dev.stagewrite.sql.relation.WindowCall;
import dev.stagewrite.sql.syntax.OrderKey;
import dev.stagewrite.sql.syntax.Over;
import dev.stagewrite.sql.syntax.Over.BoundaryType;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.SqlExpression.Call;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/**
 * How far a bounded RANGE frame reaches. Its numbers may be too large, which only copies more rows.
 *
 * @param position a DOUBLE that never falls as the value of the frame's ORDER BY rises
 * @param distanceBelow how far below a row's position its frame can have rows
 */
record ValueReach(Expression position, double distanceBelow, double distanceAbove) {
  /** DuckDB takes a month as 30 days when it converts an interval, and a month can have 31. */
  private static final double INTERVAL_MARGIN = 1.05;

  /** The largest change of a time zone's offset. */
  private static final double OFFSET_CHANGE_SECONDS = 86_400;

  /** Returns empty unless both bounds are constant, and the call ignores the order of peers. */
  static Optional<ValueReach> find(
      PlanningContext context, WindowCall window, Function<SqlExpression, SqlType> describeValue) {
    Call call = window.call();
    Over over = window.over();
    List<Over.Bound> bounds = List.of(over.start(), over.end());
    if (RangeTotals.isRank(call)
        || call.hasName("lag", "lead", "fill", "first_value", "last_value", "nth_value")
        || AggregateCall.ORDER_SENSITIVE_FUNCTIONS.contains(call.getName())
        || bounds.stream().allMatch(bound -> bound.offset() == null)
        || !bounds.stream().allMatch(ValueReach::isConstant)) {
      return Optional.empty();
    }
    OrderKey order = over.orderKeys().get(0);
    SqlType type = describeValue.apply(order.expression());
    boolean isTime = Set.of(SqlType.DATE, SqlType.TIMESTAMP, SqlType.TIMESTAMPTZ).contains(type);
    if (!isTime && !type.isInteger() && type.getKind() != SqlType.Kind.DECIMAL) {
      return Optional.empty();
    }
    double[] distances = new double[2];
    for (Over.Bound bound : bounds) {
      if (bound.offset() != null) {
        SqlType.Kind offsetKind = describeValue.apply(bound.offset()).getKind();
        // DuckDB compares in the offset's type, and a FLOAT rounds more than findReader allows for.
        if (isTime != (offsetKind == SqlType.Kind.INTERVAL) || offsetKind == SqlType.Kind.FLOAT) {
          return Optional.empty();
        }
        boolean isBelow =
            (bound.type() == BoundaryType.EXPR_PRECEDING_RANGE) != order.isDescending();
        int side = isBelow ? 0 : 1;
        distances[side] =
            Math.max(distances[side], measureOffset(context, bound.offset(), type, isTime));
      }
    }
    Expression value = context.factory().createExpression(order.expression());
    return Optional.of(
        new ValueReach(
            Expression.of(isTime ? "epoch(%s)" : "(%s)::DOUBLE", value),
            distances[0],
            distances[1]));
  }

  private static boolean isConstant(Over.Bound bound) {
    SqlExpression offset = bound.offset();
    return bound.type().name().endsWith("_RANGE")
        && (offset == null || SyntaxTrees.listColumns(offset).isEmpty());
  }

  private static double measureOffset(
      PlanningContext context, SqlExpression offset, SqlType type, boolean isTime) {
    String template =
        isTime
            ? "SELECT abs(epoch(v) - epoch(d)) + abs(epoch(d)), d <> INTERVAL 0 DAY FROM (SELECT v, to_months(12 * year(v) + month(v)) + to_days(day(v)) AS d FROM (SELECT %s AS v))"
            : "SELECT abs((%s)::DOUBLE), false";
    return context
        .engine()
        .query(
            Expression.of(template, context.factory().createExpression(offset)).getSql(),
            row ->
                row.getDouble(1) * INTERVAL_MARGIN
                    + (row.getBoolean(2) && type.equals(SqlType.TIMESTAMPTZ)
                        ? OFFSET_CHANGE_SECONDS
                        : 0))
        .get(0);
  }

  ValueReach mergeWith(ValueReach other) {
    return new ValueReach(
        position,
        Math.max(distanceBelow, other.distanceBelow),
        Math.max(distanceAbove, other.distanceAbove));
  }

  /** Returns the lowest or highest position whose frame can have the row at {@code column}. */
  Expression findReader(String column, boolean isLowest) {
    // The relative term covers the rounding of large values to DOUBLE.
    return Expression.of(
        isLowest
            ? "(%1$s - abs(%1$s) * 1e-14 - '" + distanceAbove + "'::DOUBLE)"
            : "(%1$s + abs(%1$s) * 1e-14 + '" + distanceBelow + "'::DOUBLE)",
        ofColumn(column));
  }
}
