package dev.stagewrite.planner;

import static dev.stagewrite.sql.relation.Expression.ofColumn;
import static java.util.Objects.requireNonNull;

import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.plan.ReadMode;
import dev.stagewrite.sql.relation.Aggregate;
import dev.stagewrite.sql.relation.AggregateCall;
import dev.stagewrite.sql.relation.Expression;
import dev.stagewrite.sql.relation.ExpressionFactory;
import dev.stagewrite.sql.relation.Operator;
import dev.stagewrite.sql.relation.SyntaxTrees;
import dev.stagewrite.sql.relation.WindowCall;
import dev.stagewrite.sql.syntax.OrderKey;
import dev.stagewrite.sql.syntax.Over;
import dev.stagewrite.sql.syntax.Over.BoundaryType;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.SqlExpression.Call;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;

/**
 * Computes ranks, and aggregates whose frames reach the start or the end of their partition, within
 * {@link OrderRanges}. A row's value is its value in its range, merged with the totals of the other
 * ranges in its frame.
 */
final class RangeTotals {
  private static final String ADDITION = "coalesce(%1$s + %2$s, %1$s, %2$s)";

  /** Unlike these, least and greatest order intervals differently from min and max. */
  private static final String MINIMUM =
      "CASE WHEN %1$s < %2$s THEN %1$s ELSE coalesce(%2$s, %1$s) END";

  private static final String MAXIMUM = MINIMUM.replace('<', '>');

  private static final Merge SUM = new Merge("sum(%s)", ADDITION);

  private static final Map<String, Merge> MERGES =
      Map.of(
          "count", SUM,
          "count_star", SUM,
          "count_if", SUM,
          "sum", SUM,
          "min", new Merge("min(%s)", MINIMUM),
          "max", new Merge("max(%s)", MAXIMUM),
          "bool_and", new Merge("bool_and(%s)", MINIMUM),
          "bool_or", new Merge("bool_or(%s)", MAXIMUM),
          "first_value", new Merge("first_value(%s IGNORE NULLS)", "coalesce(%1$s, %2$s)"),
          "last_value", new Merge("last_value(%s IGNORE NULLS)", "coalesce(%2$s, %1$s)"));

  private final OrderRanges ranges;
  private final ExpressionFactory factory;
  private final List<OrderKey> rowOrder;
  private final Function<SqlExpression, SqlType> describeValue;
  private final Map<String, Expression> localCalls = new LinkedHashMap<>();
  private final Map<String, AggregateCall> totalCalls = new LinkedHashMap<>();
  private final Map<String, Expression> offsetCalls = new LinkedHashMap<>();
  private final Map<String, String> columnsBySql = new HashMap<>();

  /** The templates that merge many totals, and an earlier value with a later one. */
  private record Merge(String windowTemplate, String pairTemplate) {}

  /** The other ranges that a frame includes on one side. */
  private enum Scope {
    NONE,
    BLOCK,
    PARTITION
  }

  /** {@code rowOrder} is the order of the calls that count rows and not peers. */
  RangeTotals(
      OrderRanges ranges, List<OrderKey> rowOrder, Function<SqlExpression, SqlType> describeValue) {
    this.ranges = ranges;
    this.factory = ranges.context().factory();
    this.rowOrder = rowOrder;
    this.describeValue = describeValue;
  }

  static boolean isRank(Call call) {
    return call.hasName(
        "row_number", "rank", "dense_rank", "rank_dense", "percent_rank", "cume_dist", "ntile");
  }

  /** Returns whether the value of {@code call} is that of one row, so that no rows may tie. */
  static boolean selectsRow(Call call) {
    return call.hasName("first_value", "last_value");
  }

  static boolean isSupported(WindowCall window, Function<SqlExpression, SqlType> describeValue) {
    Call call = window.call();
    Over over = window.over();
    if (!call.orderKeys().isEmpty() || over.exclusion() != Over.Exclusion.NO_OTHER) {
      return false;
    } else if (isRank(call)) {
      return !call.hasName("ntile") || SyntaxTrees.findInteger(call.getOperand(0)).orElse(0) > 0;
    }
    boolean mayBeEmpty = over.start().offset() != null || over.end().offset() != null;
    return findScope(over.start(), 1).isPresent()
        && findScope(over.end(), -1).isPresent()
        && (!mayBeEmpty
            || (!selectsRow(call)
                && (over.start().type() == BoundaryType.UNBOUNDED_PRECEDING
                    || over.end().type() == BoundaryType.UNBOUNDED_FOLLOWING)))
        && !call.isDistinct()
        && call.arguments().size() <= 1
        && (MERGES.containsKey(call.getName())
            || (call.hasName("avg")
                && findAverageTemplate(describeValue.apply(call.getOperand(0))).isPresent()));
  }

  /** A bound at {@code adjacentOffset} excludes only the current row. */
  private static Optional<Scope> findScope(Over.Bound bound, long adjacentOffset) {
    return Optional.ofNullable(
        switch (bound.type()) {
          case UNBOUNDED_PRECEDING, UNBOUNDED_FOLLOWING -> Scope.PARTITION;
          case CURRENT_ROW_RANGE, CURRENT_ROW_GROUPS -> Scope.BLOCK;
          case CURRENT_ROW_ROWS -> Scope.NONE;
          default ->
              WindowReach.findOffset(bound).equals(OptionalLong.of(adjacentOffset))
                  ? Scope.NONE
                  : null;
        });
  }

  /** Returns the template of a sum and a count that divides with DuckDB's own precision. */
  private static Optional<String> findAverageTemplate(SqlType type) {
    String state =
        "finalize(to_aggregate_state({'count': %%2$s::UBIGINT, 'value': coalesce(%s, 0)}, 'avg', ['%s']))";
    return Optional.ofNullable(
        switch (type.getKind()) {
          case FLOAT, DOUBLE -> "%1$s / %2$s";
          case SMALLINT, INTEGER, BIGINT, HUGEINT -> state.formatted("%1$s", type);
          case DECIMAL -> state.formatted("replace(%1$s::VARCHAR, '.', '')::HUGEINT", type);
          default -> null;
        });
  }

  /** Returns the value of a supported call, from the columns that {@link #addValues} adds. */
  Expression rewriteCall(WindowCall window) {
    Call call = window.call();
    return switch (call.getName()) {
      case "row_number" -> numberRows();
      case "rank" -> rankRows();
      case "dense_rank", "rank_dense" -> rankPeers();
      case "percent_rank" ->
          Expression.of("(%s - 1) / greatest(%s - 1, 1)", rankRows(), countRows());
      case "cume_dist" ->
          Expression.of(
              "(%s + %s + %s) / %s",
              addLocalCall("count(*)", ranges.orders()),
              countOtherRows(Scope.PARTITION, true),
              countOtherRows(Scope.BLOCK, false),
              countRows());
      case "ntile" -> rewriteNtile(SyntaxTrees.findInteger(call.getOperand(0)).orElseThrow());
      case "avg" ->
          Expression.of(
              findAverageTemplate(describeValue.apply(call.getOperand(0))).orElseThrow(),
              rewriteAggregate(copyCall(call, "sum", List.of())),
              rewriteAggregate(copyCall(call, "count", List.of())));
      case "first_value", "last_value" -> rewriteSelection(window);
      default -> rewriteAggregate(window);
    };
  }

  private static WindowCall copyCall(Call call, String name, List<OrderKey> orderKeys) {
    return WindowCall.of(
        new Call(
            List.of(name),
            call.arguments(),
            false,
            false,
            orderKeys,
            call.filter(),
            false,
            call.over()));
  }

  private Expression numberRows() {
    return Expression.of(
        "(%s + %s)", addLocalCall("row_number()", rowOrder), countOtherRows(Scope.PARTITION, true));
  }

  private Expression rankRows() {
    return Expression.of(
        "(%s + %s - %s)",
        addLocalCall("rank()", ranges.orders()),
        countOtherRows(Scope.PARTITION, true),
        countOtherRows(Scope.BLOCK, true));
  }

  /** Each further range of a block has counted the block's one value again. */
  private Expression rankPeers() {
    AggregateCall valueCount =
        new AggregateCall(
            "count", List.of(ranges.createSortKey(ranges.orders())), true, List.of(), null, false);
    return Expression.of(
        "(%s + coalesce(%s, 0)::BIGINT - %s + %s)",
        addLocalCall("dense_rank()", ranges.orders()),
        mergeTotals(SUM, valueCount, Scope.PARTITION, true),
        addCall(
            offsetCalls,
            formatCall(
                Expression.of("row_number()"),
                ranges.keys(),
                List.of(ofColumn(ranges.range())),
                "")),
        addCall(
            offsetCalls,
            formatCall(
                Expression.of("dense_rank()"),
                ranges.keys(),
                List.of(ofColumn(ranges.block())),
                "")));
  }

  /** The first {@code rowCount % tileCount} tiles have one row more than the others. */
  private Expression rewriteNtile(long tileCount) {
    Expression rowCount = countRows();
    return Expression.of(
        "1 + CASE WHEN %1$s < %3$s * (%2$s + 1) THEN %1$s // (%2$s + 1) ELSE (%1$s - %3$s) // %2$s END",
        Expression.of("(%s - 1)", numberRows()),
        Expression.of("(%s // " + tileCount + ")", rowCount),
        Expression.of("(%s %% " + tileCount + ")", rowCount));
  }

  private Expression rewriteAggregate(WindowCall window) {
    Expression local = addLocalCall(window, hasPeerBound(window) ? ranges.orders() : rowOrder);
    Expression merged =
        mergeFrame(window, local, WindowPlanner.toAggregateCall(factory, window.call()));
    return window.call().hasName("count", "count_star")
        ? Expression.of("CAST(%s AS BIGINT)", merged)
        : merged;
  }

  /** A value is wrapped in a struct, so that NULL stands for no row. */
  private Expression rewriteSelection(WindowCall window) {
    Call call = window.call();
    String wrapper =
        Boolean.TRUE.equals(window.over().ignoresNulls())
            ? "CASE WHEN (%1$s) IS NOT NULL THEN {'v': %1$s} END"
            : "{'v': %s}";
    Expression value = Expression.of(wrapper, factory.createExpression(call.getOperand(0)));
    AggregateCall total =
        new AggregateCall(
            call.getName().replace("_value", ""),
            List.of(value),
            false,
            ranges.createTerms(rowOrder),
            Expression.of("(%s) IS NOT NULL", value),
            false);
    Expression local =
        hasPeerBound(window)
            ? addLocalCall(copyCall(call, call.getName(), rowOrder), ranges.orders())
            : addLocalCall(window, rowOrder);
    return Expression.of(
        "struct_extract(%s, 'v')", mergeFrame(window, Expression.of(wrapper, local), total));
  }

  private static boolean hasPeerBound(WindowCall window) {
    return getScope(window, true) == Scope.BLOCK || getScope(window, false) == Scope.BLOCK;
  }

  private static Scope getScope(WindowCall window, boolean isBefore) {
    Over over = window.over();
    return (isBefore ? findScope(over.start(), 1) : findScope(over.end(), -1)).orElseThrow();
  }

  private Expression mergeFrame(WindowCall window, Expression local, AggregateCall total) {
    Merge merge = requireNonNull(MERGES.get(window.call().getName()));
    Expression result = local;
    for (boolean isBefore : List.of(true, false)) {
      Scope scope = getScope(window, isBefore);
      if (scope != Scope.NONE) {
        Expression others = mergeTotals(merge, total, scope, isBefore);
        result =
            Expression.of(
                "(" + merge.pairTemplate() + ")",
                isBefore ? others : result,
                isBefore ? result : others);
      }
    }
    return result;
  }

  private Expression countOtherRows(Scope scope, boolean isBefore) {
    return Expression.of(
        "coalesce(%s, 0)::BIGINT",
        mergeTotals(SUM, AggregateCall.of("count_star"), scope, isBefore));
  }

  private Expression countRows() {
    Expression sum = Expression.of("sum(%s)", addTotal(AggregateCall.of("count_star")));
    return Expression.of(
        "%s::BIGINT", addCall(offsetCalls, formatCall(sum, ranges.keys(), List.of(), "")));
  }

  private Expression mergeTotals(Merge merge, AggregateCall total, Scope scope, boolean isBefore) {
    return addCall(
        offsetCalls,
        formatCall(
            Expression.of(merge.windowTemplate(), addTotal(total)),
            Operator.mergeColumns(
                ranges.keys(), scope == Scope.BLOCK ? List.of(ranges.block()) : List.of()),
            List.of(ofColumn(ranges.range())),
            isBefore
                ? " ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING"
                : " ROWS BETWEEN 1 FOLLOWING AND UNBOUNDED FOLLOWING"));
  }

  private Expression addTotal(AggregateCall total) {
    String column =
        columnsBySql.computeIfAbsent(
            total.toExpression().getSql(), unused -> factory.createColumn());
    totalCalls.put(column, total);
    return ofColumn(column);
  }

  private Expression addLocalCall(String function, List<OrderKey> orders) {
    return addCall(
        localCalls,
        formatCall(
            Expression.of(function), ranges.listRangeKeys(), ranges.createTerms(orders), ""));
  }

  private Expression addLocalCall(WindowCall window, List<OrderKey> orders) {
    return addCall(localCalls, ranges.restrictCall(window, orders));
  }

  private Expression addCall(Map<String, Expression> calls, Expression call) {
    String column = columnsBySql.computeIfAbsent(call.getSql(), unused -> factory.createColumn());
    calls.put(column, call);
    return ofColumn(column);
  }

  /** Returns {@code function} with an OVER clause. */
  static Expression formatCall(
      Expression function, List<String> keys, List<Expression> terms, String frame) {
    List<Expression> operands = new ArrayList<>(List.of(function));
    keys.forEach(key -> operands.add(ofColumn(key)));
    operands.addAll(terms);
    return Expression.of(
        "%s OVER ("
            + formatClause("PARTITION BY ", keys.size())
            + formatClause(" ORDER BY ", terms.size())
            + frame
            + ")",
        operands.toArray(Expression[]::new));
  }

  private static String formatClause(String keyword, int count) {
    return count == 0 ? "" : keyword + String.join(", ", Collections.nCopies(count, "%s"));
  }

  /**
   * Returns {@code rows} with the columns of the rewritten calls.
   *
   * @param rangeRows another scan of the same rows, partitioned by their range
   */
  Subplan addValues(ExchangePlanner exchanges, Subplan rows, Subplan rangeRows) {
    if (localCalls.isEmpty()) {
      return rows;
    }
    List<String> rangeKeys = ranges.listRangeKeys();
    Subplan totals =
        rangeRows.addOperator(
            new Aggregate(
                rangeRows.root(),
                Operator.mergeColumns(rangeKeys, List.of(ranges.block())),
                totalCalls,
                List.of()));
    Subplan offsets =
        Subplans.addWindow(ranges.groupPartitions(exchanges, totals), ranges.keys(), offsetCalls)
            .selectColumns(Operator.mergeColumns(rangeKeys, offsetCalls.keySet()), Map.of());
    return Subplans.joinGroups(
        ranges.context(),
        Subplans.addWindow(rows, rangeKeys, localCalls),
        exchanges.exchangeRows(offsets, ReadMode.PARTITIONED, List.of(ranges.range())),
        rangeKeys);
  }
}
