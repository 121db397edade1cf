package dev.stagewrite.planner;

import static dev.stagewrite.sql.relation.Expression.ofColumn;
import static java.util.Objects.requireNonNull;

import dev.stagewrite.sql.relation.Aggregate;
import dev.stagewrite.sql.relation.AggregateCall;
import dev.stagewrite.sql.relation.ColumnPruner;
import dev.stagewrite.sql.relation.Expression;
import dev.stagewrite.sql.relation.ExpressionFactory;
import dev.stagewrite.sql.relation.Filter;
import dev.stagewrite.sql.relation.Join;
import dev.stagewrite.sql.relation.JoinKey;
import dev.stagewrite.sql.relation.JoinType;
import dev.stagewrite.sql.relation.Operator;
import dev.stagewrite.sql.relation.Project;
import dev.stagewrite.sql.relation.SharedQuery;
import dev.stagewrite.sql.relation.SharedReference;
import dev.stagewrite.sql.relation.Sort;
import dev.stagewrite.sql.relation.SortKey;
import dev.stagewrite.sql.relation.SyntaxTrees;
import dev.stagewrite.sql.relation.Window;
import dev.stagewrite.sql.relation.WindowCall;
import dev.stagewrite.sql.syntax.OrderKey;
import dev.stagewrite.sql.syntax.Over;
import dev.stagewrite.sql.syntax.SqlExpression.Call;
import dev.stagewrite.sql.syntax.SqlExpression.ColumnReference;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;

/**
 * Divides ranks and running totals without PARTITION BY into sampled ranges of their order. A row's
 * value is its value within its range, combined with the totals of all earlier ranges. Any sample
 * gives the same result (journal/global-windows.md).
 */
final class GlobalWindowRewriter {
  /** The sizes of sampled ranges vary widely, so each batch needs several. */
  private static final int RANGES_PER_BATCH = 16;

  /** Every batch reads all range bounds, and one batch reads the totals of all ranges. */
  private static final int MAXIMUM_BOUND_COUNT = 100_000;

  private final ExpressionFactory factory;
  private final List<OrderKey> orders;
  private final double sampleFraction;
  private final String rangeIndex;

  /** The names of the columns in the branch that computes the totals. */
  private final Map<String, String> totalsNames = new HashMap<>();

  private final Map<String, Expression> localCalls = new LinkedHashMap<>();
  private final Map<String, AggregateCall> totalCalls = new LinkedHashMap<>();
  private final Map<String, Expression> offsetCalls = new LinkedHashMap<>();

  private GlobalWindowRewriter(
      ExpressionFactory factory, List<OrderKey> orders, double sampleFraction) {
    this.factory = factory;
    this.orders = orders;
    this.sampleFraction = sampleFraction;
    this.rangeIndex = factory.createColumn();
  }

  /**
   * Returns whether {@code call} is a rank, or an aggregate from the first row to the current one.
   */
  static boolean isDivisible(Expression call) {
    return !call.isVolatile()
        && WindowCall.find(call)
            .filter(window -> hasDivisibleForm(window.call(), window.over()))
            .isPresent();
  }

  private static boolean hasDivisibleForm(Call call, Over over) {
    return !over.orderKeys().isEmpty()
        && call.orderKeys().isEmpty()
        && over.exclusion() == Over.Exclusion.NO_OTHER
        && switch (call.getName()) {
          case "row_number", "rank", "dense_rank", "rank_dense", "percent_rank", "cume_dist" ->
              true;
          case "ntile" -> SyntaxTrees.findInteger(call.getOperand(0)).orElse(0) > 0;
          case "count", "count_star", "sum", "min", "max" ->
              call.arguments().size() <= 1
                  && !call.isDistinct()
                  && over.start().type() == Over.BoundaryType.UNBOUNDED_PRECEDING
                  && over.end().type().name().startsWith("CURRENT_ROW");
          default -> false;
        };
  }

  private static WindowCall getWindowCall(Expression call) {
    return WindowCall.find(call).orElseThrow();
  }

  /** Rewrites the divisible calls of one order. The other calls remain in a window above them. */
  static Operator rewriteWindow(
      ExpressionFactory factory, Window window, double rowCount, double batchCount) {
    List<OrderKey> orders =
        window.calls().values().stream()
            .filter(GlobalWindowRewriter::isDivisible)
            .findFirst()
            .flatMap(WindowCall::find)
            .orElseThrow()
            .over()
            .orderKeys();
    Map<String, Expression> calls = new LinkedHashMap<>(window.calls());
    calls
        .values()
        .removeIf(
            call -> !isDivisible(call) || !getWindowCall(call).over().orderKeys().equals(orders));
    Map<String, Expression> otherCalls = new LinkedHashMap<>(window.calls());
    otherCalls.keySet().removeAll(calls.keySet());
    double boundCount = Math.min(MAXIMUM_BOUND_COUNT, RANGES_PER_BATCH * batchCount);
    Operator result =
        new GlobalWindowRewriter(factory, orders, boundCount / rowCount)
            .rewriteCalls(window.input(), calls);
    return otherCalls.isEmpty() ? result : new Window(result, List.of(), otherCalls, List.of());
  }

  private Operator rewriteCalls(Operator input, Map<String, Expression> calls) {
    SharedQuery rows = shareRows(addRangeIndex(input));
    Operator totalsInput = SharedReference.ofNewColumns(rows, factory, totalsNames);
    Map<String, Expression> results = new LinkedHashMap<>();
    calls.forEach((column, call) -> results.put(column, rewriteCall(getWindowCall(call).call())));
    JoinKey key = new JoinKey(rangeIndex, JoinKey.EQUAL, getTotalsRangeIndex());
    // The limit removes no row; it only bounds the estimate.
    Operator totals =
        new Sort(
            new Aggregate(totalsInput, List.of(key.rightColumn()), totalCalls, List.of()),
            List.of(),
            MAXIMUM_BOUND_COUNT + 1L,
            0);
    Join join =
        new Join(
            JoinType.INNER,
            false,
            new Window(SharedReference.of(rows), List.of(rangeIndex), localCalls, List.of()),
            new Window(totals, List.of(), offsetCalls, List.of()),
            List.of(key),
            List.of(),
            null);
    Project result = new Project(join, input.listColumns(), results);
    return ColumnPruner.pruneColumns(result, result.listColumns());
  }

  /** Rows that tie have one sort key, and so one range. */
  private Operator addRangeIndex(Operator input) {
    SharedQuery rows = shareRows(input);
    JoinKey key = new JoinKey(factory.createColumn(), ">=", factory.createColumn());
    String boundIndex = factory.createColumn();
    Operator bounds =
        new Window(
            sampleBounds(rows, key.rightColumn()),
            List.of(),
            Map.of(
                boundIndex,
                Expression.of("rank() OVER (ORDER BY %s)", ofColumn(key.rightColumn()))),
            List.of());
    Operator keyedRows =
        Project.addColumns(
            SharedReference.of(rows), Map.of(key.leftColumn(), createSortKey(Map.of())));
    Project result =
        new Project(
            new Join(JoinType.LEFT, true, keyedRows, bounds, List.of(key), List.of(), null),
            input.listColumns(),
            Map.of(rangeIndex, Expression.of("coalesce(%s, 0)", ofColumn(boundIndex))));
    return ColumnPruner.pruneColumns(result, result.listColumns());
  }

  private Operator sampleBounds(SharedQuery rows, String boundColumn) {
    Map<String, String> names = new HashMap<>();
    String priority = factory.createColumn();
    Operator sample =
        new Filter(
            SharedReference.ofNewColumns(rows, factory, names),
            List.of(Expression.of("random() < " + sampleFraction).markVolatile()));
    sample = new Project(sample, List.of(), Map.of(boundColumn, createSortKey(names)));
    sample = Project.addColumns(sample, Map.of(priority, Expression.of("random()").markVolatile()));
    return new Sort(
        sample, List.of(new SortKey(priority, false, false)), (long) MAXIMUM_BOUND_COUNT, 0);
  }

  private Expression createSortKey(Map<String, String> names) {
    StringJoiner template = new StringJoiner(", ", "create_sort_key(", ")");
    List<Expression> values = new ArrayList<>();
    for (OrderKey term : orders) {
      template.add("%s, " + SortKey.formatModifiers(term));
      values.add(factory.createExpression(SyntaxTrees.renameColumns(term.expression(), names)));
    }
    return Expression.of(template.toString(), values.toArray(Expression[]::new));
  }

  private Expression rewriteCall(Call call) {
    return switch (call.getName()) {
      case "row_number", "rank" -> addEarlierRowCount(call);
      case "dense_rank", "rank_dense" ->
          addEarlierCount(
              call,
              new AggregateCall(
                  "count", List.of(createSortKey(totalsNames)), true, List.of(), null, false));
      case "percent_rank" ->
          Expression.of(
              "(%s - 1) / greatest(%s - 1, 1)",
              addEarlierRowCount(parseCall("rank()")), countAllRows());
      case "cume_dist" ->
          Expression.of("%s / %s", addEarlierRowCount(parseCall("count()")), countAllRows());
      case "ntile" -> rewriteNtile(SyntaxTrees.findInteger(call.getOperand(0)).orElseThrow());
      case "count", "count_star" -> addEarlierCount(call, toAggregateCall(call));
      case "sum" -> mergeEarlierValue(call, "coalesce(%1$s + %2$s, %1$s, %2$s)");
      // least and greatest order intervals differently from min and max.
      case "min" ->
          mergeEarlierValue(call, "CASE WHEN %1$s < %2$s THEN %1$s ELSE coalesce(%2$s, %1$s) END");
      case "max" ->
          mergeEarlierValue(call, "CASE WHEN %1$s > %2$s THEN %1$s ELSE coalesce(%2$s, %1$s) END");
      default -> throw new IllegalArgumentException("call is not divisible: " + call);
    };
  }

  /** The first {@code rowCount % tileCount} tiles have one row more than the others. */
  private Expression rewriteNtile(long tileCount) {
    Expression rowCount = countAllRows();
    return Expression.of(
        "1 + CASE WHEN %1$s < %3$s * (%2$s + 1) THEN %1$s // (%2$s + 1) ELSE (%1$s - %3$s) // %2$s END",
        Expression.of("(%s - 1)", addEarlierRowCount(parseCall("row_number()"))),
        Expression.of("(%s // " + tileCount + ")", rowCount),
        Expression.of("(%s %% " + tileCount + ")", rowCount));
  }

  private Expression addEarlierRowCount(Call call) {
    return addEarlierCount(call, AggregateCall.of("count_star"));
  }

  private Expression addEarlierCount(Call call, AggregateCall count) {
    return Expression.of(
        "(%s + coalesce(%s::BIGINT, 0))",
        addLocalCall(call), addOffsetCall("sum", count, "1 PRECEDING"));
  }

  private Expression mergeEarlierValue(Call call, String template) {
    AggregateCall total = toAggregateCall(call);
    return Expression.of(
        template, addLocalCall(call), addOffsetCall(total.name(), total, "1 PRECEDING"));
  }

  private Expression countAllRows() {
    return Expression.of(
        "%s::BIGINT", addOffsetCall("sum", AggregateCall.of("count_star"), "UNBOUNDED FOLLOWING"));
  }

  /** Returns the value of {@code call} within a row's range. */
  private Expression addLocalCall(Call call) {
    Call copy =
        WindowCall.of(call).withKeys(List.of(new ColumnReference(rangeIndex)), orders).call();
    String column = factory.createColumn();
    localCalls.put(column, factory.createExpression(copy));
    return ofColumn(column);
  }

  /** Merges the {@code total} of each range from the first to {@code frameEnd}. */
  private Expression addOffsetCall(String mergeFunction, AggregateCall total, String frameEnd) {
    String totalColumn = factory.createColumn();
    String column = factory.createColumn();
    totalCalls.put(totalColumn, total);
    offsetCalls.put(
        column,
        Expression.of(
            mergeFunction
                + "(%s) OVER (ORDER BY %s ROWS BETWEEN UNBOUNDED PRECEDING AND "
                + frameEnd
                + ")",
            ofColumn(totalColumn),
            ofColumn(getTotalsRangeIndex())));
    return ofColumn(column);
  }

  private String getTotalsRangeIndex() {
    return requireNonNull(totalsNames.get(rangeIndex));
  }

  private Call parseCall(String function) {
    return WindowCall.of(factory.parseExpression(function + " OVER (ORDER BY x)"))
        .withKeys(List.of(), orders)
        .call();
  }

  private AggregateCall toAggregateCall(Call call) {
    return WindowPlanner.toAggregateCall(factory, SyntaxTrees.renameColumns(call, totalsNames));
  }

  private SharedQuery shareRows(Operator rows) {
    return new SharedQuery(factory.createName("shared"), rows, false);
  }
}
