package dev.stagewrite.planner;

import static dev.stagewrite.sql.relation.Expression.ofColumn;

import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.plan.ReadMode;
import dev.stagewrite.sql.relation.Aggregate;
import dev.stagewrite.sql.relation.AggregateCall;
import dev.stagewrite.sql.relation.Expression;
import dev.stagewrite.sql.relation.ExpressionFactory;
import dev.stagewrite.sql.relation.Operator;
import dev.stagewrite.sql.relation.SortKey;
import dev.stagewrite.sql.relation.Window;
import dev.stagewrite.sql.relation.WindowCall;
import dev.stagewrite.sql.syntax.OrderKey;
import dev.stagewrite.sql.syntax.Over;
import dev.stagewrite.sql.syntax.Over.BoundaryType;
import dev.stagewrite.sql.syntax.SqlExpression;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/**
 * Divides the partitions of a window into {@link OrderRanges}. A call with a bounded reach gets
 * copies of the rows beside its range, and the others get {@link RangeTotals}.
 */
final class RangeWindowPlanner {
  /** One batch reads the rows at the borders of all ranges of a partition. */
  private static final long MAXIMUM_BORDER_ROW_COUNT = 20_000_000;

  private final PlanningContext context;
  private final ExpressionFactory factory;
  private final ExchangePlanner exchanges;

  RangeWindowPlanner(PlanningContext context, ExchangePlanner exchanges) {
    this.context = context;
    this.factory = context.factory();
    this.exchanges = exchanges;
  }

  /** Returns whether ranges can divide {@code call}, which is one of those of {@code window}. */
  boolean isDivisible(Window window, Expression call, Subplan input) {
    return !call.isVolatile()
        && window.inputOrder().isEmpty()
        && WindowCall.find(call)
            // Without keys and an order, a call reads the order of the input.
            .filter(
                found ->
                    !window.keys().isEmpty()
                        || !found.over().orderKeys().isEmpty()
                        || Window.isPartitionAggregate(call))
            .filter(
                found ->
                    WindowReach.find(found).isPresent()
                        || RangeTotals.isSupported(found, describeValues(input))
                        || ValueReach.find(context, found, describeValues(input)).isPresent())
            .isPresent();
  }

  private Function<SqlExpression, SqlType> describeValues(Subplan rows) {
    return value -> Subplans.describeValue(context, rows, factory.createExpression(value));
  }

  /** Returns {@code window} over {@code input}. All its calls must be divisible. */
  Subplan planWindow(Window window, Subplan input) {
    List<OrderKey> firstOrder =
        window.calls().values().stream()
            .filter(call -> !Window.isPartitionAggregate(call))
            .map(call -> WindowCall.find(call).orElseThrow().over().orderKeys())
            .findFirst()
            .orElse(List.of());
    Map<List<OrderKey>, Map<String, WindowCall>> callsByOrder = new LinkedHashMap<>();
    Map<List<OrderKey>, Map<String, WindowCall>> valueFramesByOrder = new LinkedHashMap<>();
    window
        .calls()
        .forEach(
            (column, expression) -> {
              WindowCall call = WindowCall.find(expression).orElseThrow();
              // Ranges of any order serve an aggregate of the whole partition.
              boolean isWhole = Window.isPartitionAggregate(expression);
              (ValueReach.find(context, call, describeValues(input)).isPresent()
                      ? valueFramesByOrder
                      : callsByOrder)
                  .computeIfAbsent(
                      isWhole ? firstOrder : call.over().orderKeys(),
                      unused -> new LinkedHashMap<>())
                  .put(column, isWhole ? extendFrame(call) : call);
            });
    Subplan rows = input;
    for (Map.Entry<List<OrderKey>, Map<String, WindowCall>> entry : callsByOrder.entrySet()) {
      rows =
          planCalls(OrderRanges.of(context, window.keys(), entry.getKey()), entry.getValue(), rows);
    }
    for (Map<String, WindowCall> calls : valueFramesByOrder.values()) {
      rows = planValueFrames(window.keys(), calls, rows);
    }
    return rows;
  }

  /**
   * Copies each row to the ranges whose frames can have it. A range is at least about as wide as a
   * frame, so a row has few copies.
   */
  private Subplan planValueFrames(List<String> keys, Map<String, WindowCall> calls, Subplan input) {
    ValueReach reach =
        calls.values().stream()
            .map(call -> ValueReach.find(context, call, describeValues(input)).orElseThrow())
            .reduce(ValueReach::mergeWith)
            .orElseThrow();
    String position = factory.createColumn();
    OrderRanges ranges =
        OrderRanges.of(context, keys, List.of(new SortKey(position, false, false).toTree()));
    OrderRanges.BoundedRows bounded =
        ranges.addBounds(
            exchanges,
            Subplans.addColumns(input, Map.of(position, reach.position())),
            OrderRanges.MAXIMUM_RANGE_COUNT,
            reach.distanceBelow() + reach.distanceAbove());
    Map<String, Expression> readers = new LinkedHashMap<>();
    readers.put(factory.createColumn(), reach.findReader(position, true));
    readers.put(factory.createColumn(), reach.findReader(position, false));
    Map<String, Expression> indexes = new LinkedHashMap<>();
    for (String column : Operator.mergeColumns(List.of(position), readers.keySet())) {
      Expression key = ranges.createRangeKey(List.of(new SortKey(column, false, false).toTree()));
      indexes.put(
          factory.createColumn(),
          OrderRanges.extractRange(bounded.findRange(key, Expression.of("0::DOUBLE"))));
    }
    List<String> names = List.copyOf(indexes.keySet());
    List<String> columns = input.root().listColumns();
    String target = factory.createColumn();
    String isCopy = factory.createColumn();
    Map<String, Expression> items = new LinkedHashMap<>();
    items.put(ranges.range(), Expression.of("CAST(%s AS INTEGER)", ofColumn(target)));
    items.put(isCopy, Expression.of("%s <> %s", ofColumn(target), ofColumn(names.get(0))));
    Subplan copies =
        Subplans.addColumns(
                Subplans.addColumns(bounded.rows(), readers).selectColumns(columns, indexes),
                Map.of(target, unnestSeries(names.get(1), names.get(2))))
            .selectColumns(columns, items);
    Map<String, Expression> rangeCalls = new LinkedHashMap<>();
    calls.forEach(
        (column, call) ->
            rangeCalls.put(column, ranges.restrictCall(call, call.over().orderKeys())));
    Subplan rows =
        Subplans.addWindow(
            exchanges.exchangeRows(copies, ReadMode.PARTITIONED, List.of(ranges.range())),
            ranges.listRangeKeys(),
            rangeCalls);
    return Subplans.filterRows(rows, Expression.of("NOT %s", ofColumn(isCopy)))
        .selectColumns(Operator.mergeColumns(columns, calls.keySet()), Map.of());
  }

  private Expression unnestSeries(String firstColumn, String lastColumn) {
    return factory.createExpression(
        factory.parseExpression(
            "unnest(generate_series(%s, %s))".formatted(firstColumn, lastColumn)));
  }

  private static WindowCall extendFrame(WindowCall window) {
    Over over = window.over();
    Over.Bound end = new Over.Bound(BoundaryType.UNBOUNDED_FOLLOWING, null);
    return WindowCall.of(
        window
            .call()
            .withOver(
                new Over(
                    List.of(),
                    List.of(),
                    over.start(),
                    end,
                    over.exclusion(),
                    over.ignoresNulls())));
  }

  private Subplan planCalls(OrderRanges ranges, Map<String, WindowCall> calls, Subplan input) {
    // Several batches see the rows at a border, and must agree on the order of peers.
    boolean breaksTies =
        calls.values().stream()
            .anyMatch(
                call -> WindowReach.find(call).isPresent() || RangeTotals.selectsRow(call.call()));
    RangeTotals totals =
        new RangeTotals(
            ranges, breaksTies ? ranges.listTotalOrder() : ranges.orders(), describeValues(input));
    Map<String, Expression> boundedCalls = new LinkedHashMap<>();
    Map<String, Expression> results = new LinkedHashMap<>();
    WindowReach reach = WindowReach.NONE;
    for (Map.Entry<String, WindowCall> entry : calls.entrySet()) {
      Optional<WindowReach> found = WindowReach.find(entry.getValue());
      if (found.isPresent()) {
        reach = reach.mergeWith(found.get());
        boundedCalls.put(
            entry.getKey(), ranges.restrictCall(entry.getValue(), ranges.listTotalOrder()));
      } else {
        results.put(entry.getKey(), totals.rewriteCall(entry.getValue()));
      }
    }
    Subplan located =
        ranges.assignRanges(
            exchanges,
            input,
            Math.min(
                OrderRanges.MAXIMUM_RANGE_COUNT,
                MAXIMUM_BORDER_ROW_COUNT / (reach.countRows() + 1)));
    List<String> columns = new ArrayList<>(located.root().listColumns());
    columns.removeIf(column -> !breaksTies && column.equals(ranges.tieBreaker()));
    Subplan rangeRows =
        exchanges.exchangeRows(
            located.selectColumns(columns, Map.of()),
            ReadMode.PARTITIONED,
            List.of(ranges.range()));
    Subplan rows =
        reach.countRows() == 0
            ? Subplans.addWindow(rangeRows, ranges.listRangeKeys(), boundedCalls)
            : addBoundedCalls(ranges, rangeRows, boundedCalls, reach);
    return totals
        .addValues(exchanges, rows, rangeRows)
        .selectColumns(
            Operator.mergeColumns(input.root().listColumns(), boundedCalls.keySet()), results);
  }

  private Subplan addBoundedCalls(
      OrderRanges ranges, Subplan rows, Map<String, Expression> calls, WindowReach reach) {
    String isCopy = factory.createColumn();
    Subplan copies =
        copyBorderRows(
            ranges,
            rows.selectColumns(List.copyOf(Expression.listColumns(calls.values())), Map.of()),
            reach);
    Subplan extended =
        Subplans.concatenateRows(
            List.of(rows, Subplans.addColumns(copies, Map.of(isCopy, Expression.of("true")))),
            Operator.mergeColumns(rows.root().listColumns(), List.of(isCopy)));
    return Subplans.filterRows(
        Subplans.addWindow(extended, ranges.listRangeKeys(), calls),
        Expression.of("%s IS NULL", ofColumn(isCopy)));
  }

  /**
   * Returns the rows that each range reads of other ranges, with its index. Among the first and
   * last rows of all ranges, those beside a range are the same as among all rows, even if a range
   * has fewer rows than the reach.
   */
  private Subplan copyBorderRows(OrderRanges ranges, Subplan rows, WindowReach reach) {
    Subplan borders = ranges.groupPartitions(exchanges, selectBorderRows(ranges, rows, reach));
    Expression range = ofColumn(ranges.range());
    String firstRange = factory.createColumn();
    String lastRange = factory.createColumn();
    String target = factory.createColumn();
    String frame =
        " ROWS BETWEEN %s PRECEDING AND %s FOLLOWING"
            .formatted(reach.followingCount(), reach.precedingCount());
    List<Expression> terms = new ArrayList<>(List.of(range));
    terms.addAll(ranges.createTerms(ranges.listTotalOrder()));
    Map<String, Expression> calls = new LinkedHashMap<>();
    calls.put(
        firstRange,
        RangeTotals.formatCall(
            Expression.of("first_value(%s)", range), ranges.keys(), terms, frame));
    calls.put(
        lastRange,
        RangeTotals.formatCall(
            Expression.of("last_value(%s)", range), ranges.keys(), terms, frame));
    Subplan copies =
        Subplans.filterRows(
            Subplans.addColumns(
                Subplans.addWindow(borders, ranges.keys(), calls),
                Map.of(target, unnestSeries(firstRange, lastRange))),
            Expression.of("%s <> %s", ofColumn(target), range));
    List<String> columns = new ArrayList<>(rows.root().listColumns());
    columns.removeAll(List.of(ranges.range(), ranges.tieBreaker()));
    // The shift sorts a copy before or after its peers in the target range.
    String shifted = factory.createColumn();
    Expression shift =
        Expression.of("%s + (%s - %s)", ofColumn(ranges.tieBreaker()), range, ofColumn(target));
    Map<String, Expression> items = new LinkedHashMap<>();
    items.put(ranges.range(), Expression.of("CAST(%s AS INTEGER)", ofColumn(target)));
    items.put(ranges.tieBreaker(), ofColumn(shifted));
    return exchanges.exchangeRows(
        copies
            .selectColumns(Operator.mergeColumns(columns, List.of(target)), Map.of(shifted, shift))
            .selectColumns(columns, items),
        ReadMode.PARTITIONED,
        List.of(ranges.range()));
  }

  /**
   * Finds the first and last rows of each range by heaps, which cost far less than a sort. DuckDB
   * allocates each heap in full, so the keys of a range share one: only its first and last key
   * continue in other ranges. One row at the other end shows that a key has rows in the range.
   */
  private Subplan selectBorderRows(OrderRanges ranges, Subplan rows, WindowReach reach) {
    Expression key = ranges.createRangeKey(ranges.listTotalOrder());
    Map<String, AggregateCall> heaps = new LinkedHashMap<>();
    Map<String, Expression> limits = new LinkedHashMap<>();
    Expression condition = Expression.of("false");
    for (boolean isFirst : List.of(true, false)) {
      long count = isFirst ? reach.followingCount() : reach.precedingCount();
      String heap = factory.createColumn();
      String limit = factory.createColumn();
      List<Expression> arguments = List.of(key, Expression.of(Long.toString(Math.max(1, count))));
      heaps.put(
          heap,
          new AggregateCall(isFirst ? "min" : "max", arguments, false, List.of(), null, false));
      limits.put(limit, Expression.of("%s[-1]", ofColumn(heap)));
      condition =
          Expression.of(
              "(%s OR %s " + (isFirst ? "<=" : ">=") + " %s)", condition, key, ofColumn(limit));
    }
    List<String> keys = List.of(ranges.range());
    Subplan groups =
        rows.addOperator(new Aggregate(rows.root(), keys, heaps, List.of()))
            .selectColumns(keys, limits);
    return Subplans.filterRows(Subplans.joinGroups(context, rows, groups, keys), condition)
        .selectColumns(rows.root().listColumns(), Map.of());
  }
}
