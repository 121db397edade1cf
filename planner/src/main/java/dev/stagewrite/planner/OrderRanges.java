package dev.stagewrite.planner;

import static dev.stagewrite.sql.relation.Expression.ofColumn;

import dev.stagewrite.engine.RangeFunction;
import dev.stagewrite.plan.ReadMode;
import dev.stagewrite.sql.relation.Aggregate;
import dev.stagewrite.sql.relation.AggregateCall;
import dev.stagewrite.sql.relation.ColumnPruner;
import dev.stagewrite.sql.relation.Expression;
import dev.stagewrite.sql.relation.ExpressionFactory;
import dev.stagewrite.sql.relation.Operator;
import dev.stagewrite.sql.relation.Sort;
import dev.stagewrite.sql.relation.SortKey;
import dev.stagewrite.sql.relation.WindowCall;
import dev.stagewrite.sql.syntax.OrderKey;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.SqlExpression.ColumnReference;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Divides rows into ranges of their keys and order, between sampled bounds. Any sample gives the
 * same results. Peers share a range, or else a block of ranges that hold nothing but them.
 *
 * @param range the column with the index of a row's range
 * @param block the column with the first range of its block
 * @param tieBreaker the column with a random number from 0 to below 1 that orders the peers of one
 *     range
 */
record OrderRanges(
    PlanningContext context,
    List<String> keys,
    List<OrderKey> orders,
    String range,
    String block,
    String tieBreaker) {
  /** Each batch of the input gives eight ranges, so that hashing them gives even batches. */
  private static final long SAMPLE_COUNT_PER_BATCH = 64;

  /** With this many samples in a range, few ranges have twice the mean size. */
  private static final int SAMPLE_COUNT_PER_RANGE = 8;

  /** Every slot holds all bounds, and one batch reads the totals of all ranges of a key. */
  static final long MAXIMUM_RANGE_COUNT = 250_000;

  /** A prefix is a valid bound too. This one has 16 KiB, as hexadecimal digits. */
  private static final int MAXIMUM_BOUND_LENGTH = 32_768;

  /** Longer bounds lower the maximum number of ranges, so that all bounds take the same memory. */
  private static final long USUAL_BOUND_LENGTH = 512;

  static OrderRanges of(PlanningContext context, List<String> keys, List<OrderKey> orders) {
    ExpressionFactory factory = context.factory();
    return new OrderRanges(
        context,
        keys,
        orders,
        factory.createColumn(),
        factory.createColumn(),
        factory.createColumn());
  }

  /** Returns the keys of a partition's rows in one range. */
  List<String> listRangeKeys() {
    return Operator.mergeColumns(keys, List.of(range));
  }

  /** Returns the order in which no rows of one range tie. */
  List<OrderKey> listTotalOrder() {
    return Stream.concat(orders.stream(), Stream.of(new SortKey(tieBreaker, false, false).toTree()))
        .toList();
  }

  /** Returns a BLOB that sorts as {@code terms} do. */
  Expression createSortKey(List<OrderKey> terms) {
    StringBuilder template = new StringBuilder("create_sort_key(");
    terms.forEach(term -> template.append("%s, " + SortKey.formatModifiers(term) + ", "));
    // The constant keeps DuckDB from returning a short key as a BIGINT.
    return Expression.of(
        template + "'', 'ASC NULLS LAST')",
        terms.stream()
            .map(term -> context.factory().createExpression(term.expression()))
            .toArray(Expression[]::new));
  }

  /** Returns the terms of an ORDER BY. */
  List<Expression> createTerms(List<OrderKey> terms) {
    return terms.stream()
        .map(
            term ->
                Expression.of(
                    "%s " + SortKey.formatModifiers(term).replace("'", ""),
                    context.factory().createExpression(term.expression())))
        .toList();
  }

  /** Returns {@code window} within each range, in the order of {@code terms}. */
  Expression restrictCall(WindowCall window, List<OrderKey> terms) {
    List<SqlExpression> columns =
        listRangeKeys().stream().<SqlExpression>map(ColumnReference::new).toList();
    return context.factory().createExpression(window.withKeys(columns, terms).call());
  }

  /** Brings together the {@code summaries} of all ranges of a partition, which are few rows. */
  Subplan groupPartitions(ExchangePlanner exchanges, Subplan summaries) {
    return exchanges.exchangeRows(
        summaries.withEstimate(summaries.estimate().limitRows(MAXIMUM_RANGE_COUNT)),
        keys.isEmpty() ? ReadMode.WHOLE : ReadMode.PARTITIONED,
        keys);
  }

  /** Returns {@code input} with the three columns. */
  Subplan assignRanges(ExchangePlanner exchanges, Subplan input, long maximumRangeCount) {
    BoundedRows bounded = addBounds(exchanges, input, maximumRangeCount, 0);
    String position = context.factory().createColumn();
    // If one number also chose the range, a range would have too few distinct tie breakers.
    String fraction = context.factory().createColumn();
    Map<String, Expression> randomNumbers = new LinkedHashMap<>();
    randomNumbers.put(fraction, Expression.of("random()").markVolatile());
    randomNumbers.put(tieBreaker, Expression.of("random()").markVolatile());
    Subplan located =
        Subplans.addColumns(
            Subplans.addColumns(bounded.rows(), randomNumbers),
            Map.of(position, bounded.findRange(createRangeKey(orders), ofColumn(fraction))));
    Map<String, Expression> items = new LinkedHashMap<>();
    items.put(range, extractRange(ofColumn(position)));
    items.put(block, Expression.of("CAST(%s >> 32 AS INTEGER)", ofColumn(position)));
    return located.selectColumns(
        Operator.mergeColumns(input.root().listColumns(), List.of(tieBreaker)), items);
  }

  /** Returns the range in a result of {@link RangeFunction}. */
  static Expression extractRange(Expression position) {
    return Expression.of("CAST(%s & 4294967295 AS INTEGER)", position);
  }

  /** Returns the key that the bounds divide, with {@code terms} in place of the order. */
  Expression createRangeKey(List<OrderKey> terms) {
    return createSortKey(
        Stream.concat(
                keys.stream().map(column -> new SortKey(column, false, false).toTree()),
                terms.stream())
            .toList());
  }

  /** Rows with a column that refers to the loaded bounds. */
  record BoundedRows(Subplan rows, String boundsColumn) {
    Expression findRange(Expression key, Expression fraction) {
      return Expression.of(
          RangeFunction.NAME + "(hex(%s), %s, %s)", key, fraction, ofColumn(boundsColumn));
    }
  }

  /**
   * Adds the bounds to {@code input}, which an earlier stage reads for the sample.
   *
   * @param minimumWidth if not 0, about the least distance of two bounds in the one numeric order
   */
  BoundedRows addBounds(
      ExchangePlanner exchanges, Subplan input, long maximumRangeCount, double minimumWidth) {
    boolean isCheapToRepeat =
        input.listDividedSources().size() == 1 && Determinism.repeatsRows(input.root());
    Subplan rows =
        isCheapToRepeat ? input : exchanges.exchangeRows(input, ReadMode.SPLIT, List.of());
    Subplan bounds = chooseBounds(exchanges, rows, maximumRangeCount, minimumWidth);
    String column = context.factory().createColumn();
    Expression call =
        Expression.of(
            RangeFunction.LOADER_NAME + "(%s, %s)",
            bounds.root().listColumns().stream()
                .map(Expression::ofColumn)
                .toArray(Expression[]::new));
    return new BoundedRows(
        Subplans.joinGroups(
            context, rows, bounds.selectColumns(List.of(), Map.of(column, call)), List.of()),
        column);
  }

  /** Returns a broadcast of one row with the arguments of {@link RangeFunction#LOADER_NAME}. */
  private Subplan chooseBounds(
      ExchangePlanner exchanges, Subplan rows, long maximumRangeCount, double minimumWidth) {
    Expression key = createRangeKey(orders);
    ExpressionFactory factory = context.factory();
    String bound = factory.createColumn();
    Subplan pruned = pruneColumns(rows, key.getColumns());
    String priority = factory.createColumn();
    Subplan sample =
        Subplans.addColumns(pruned, Map.of(priority, Expression.of("random()").markVolatile()));
    List<SortKey> randomOrder = List.of(new SortKey(priority, false, false));
    sample =
        sample
            .addOperator(new Sort(sample.root(), randomOrder, SAMPLE_COUNT_PER_BATCH, 0))
            .selectColumns(
                Operator.mergeColumns(
                    List.of(priority), minimumWidth > 0 ? key.getColumns() : Set.of()),
                Map.of(bound, Expression.of("hex(%s)[:" + MAXIMUM_BOUND_LENGTH + "]", key)));
    Subplan samples = exchanges.exchangeRows(sample, ReadMode.WHOLE, List.of());
    samples =
        samples.addOperator(
            new Sort(samples.root(), randomOrder, SAMPLE_COUNT_PER_RANGE * maximumRangeCount, 0));
    String totalLength = factory.createColumn();
    Expression runningLength =
        Expression.of("sum(length(%s)) OVER (ORDER BY %s)", ofColumn(bound), ofColumn(priority));
    samples =
        Subplans.filterRows(
            Subplans.addWindow(samples, List.of(), Map.of(totalLength, runningLength)),
            Expression.of(
                "%s <= " + SAMPLE_COUNT_PER_RANGE * MAXIMUM_RANGE_COUNT * USUAL_BOUND_LENGTH,
                ofColumn(totalLength)));
    Expression step = Expression.of(Integer.toString(SAMPLE_COUNT_PER_RANGE));
    if (minimumWidth > 0) {
      // Steps are powers of two, so that a longer one selects some of the bounds of a shorter one.
      String count = factory.createColumn();
      String frame = " RANGE '" + minimumWidth + "'::DOUBLE PRECEDING";
      samples =
          Subplans.addWindow(
              samples,
              keys,
              Map.of(
                  count,
                  RangeTotals.formatCall(
                      Expression.of("count(*)"), keys, createTerms(orders), frame)));
      step =
          Expression.of(
              "greatest(%s, 1::BIGINT << ceil(log2(%s))::INTEGER)", step, ofColumn(count));
    }
    String number = factory.createColumn();
    Subplan selected =
        Subplans.filterRows(
            Subplans.addWindow(
                samples,
                List.of(),
                Map.of(number, Expression.of("row_number() OVER (ORDER BY %s)", ofColumn(bound)))),
            Expression.of("%s %% %s = 0", ofColumn(number), step));
    String list = factory.createColumn();
    AggregateCall call =
        new AggregateCall(
            "string_agg", List.of(ofColumn(bound)), false, List.of(ofColumn(bound)), null, false);
    Expression text = Expression.of("coalesce(%s, '')", ofColumn(list));
    Map<String, Expression> items = new LinkedHashMap<>();
    items.put(factory.createColumn(), text);
    items.put(factory.createColumn(), Expression.of("sha256(%s)", text));
    return exchanges.exchangeRows(
        selected
            .addOperator(new Aggregate(selected.root(), List.of(), Map.of(list, call), List.of()))
            .selectColumns(List.of(), items),
        ReadMode.WHOLE,
        List.of());
  }

  /** Returns a subplan of only {@code columns}, whose scans fetch only what those need. */
  private static Subplan pruneColumns(Subplan rows, Set<String> columns) {
    Operator root = ColumnPruner.pruneColumns(rows.root(), columns);
    return rows.withRoot(root)
        .fixDivision(
            source ->
                source instanceof Source.InputScan scan && scan.division() == null
                    ? scan.withColumns(ColumnPruner.listScannedColumns(root, scan.viewName()))
                    : source);
  }
}
