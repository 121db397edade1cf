package dev.stagewrite.planner;

import static dev.stagewrite.planner.SplitPositions.POSITION_BYTES;
import static dev.stagewrite.planner.SplitPositions.SPLIT_ID;
import static dev.stagewrite.planner.SplitPositions.assignBatches;
import static dev.stagewrite.planner.SplitPositions.pruneColumns;

import dev.stagewrite.plan.BatchDescription;
import dev.stagewrite.plan.ReadMode;
import dev.stagewrite.plan.RepeatedKeys;
import dev.stagewrite.planner.estimate.Estimate;
import dev.stagewrite.sql.relation.Aggregate;
import dev.stagewrite.sql.relation.AggregateCall;
import dev.stagewrite.sql.relation.Expression;
import dev.stagewrite.sql.relation.ExpressionFactory;
import dev.stagewrite.sql.relation.Filter;
import dev.stagewrite.sql.relation.Join;
import dev.stagewrite.sql.relation.JoinKey;
import dev.stagewrite.sql.relation.JoinType;
import dev.stagewrite.sql.relation.Operator;
import dev.stagewrite.sql.relation.Project;
import dev.stagewrite.sql.relation.SortKey;
import dev.stagewrite.sql.relation.Window;
import dev.stagewrite.sql.relation.WindowCall;
import dev.stagewrite.sql.syntax.OrderKey;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/**
 * Plans a window of which only rank 1 is kept. It ranks only the keys and positions of wide rows,
 * and selects rows by position in a second scan, so the other columns are never sorted or exchanged
 * (journal/deduplication.md).
 */
final class DeduplicationPlanner {
  /**
   * If whole rows are this much wider than their keys, a second scan costs less than sorting them.
   */
  private static final double WIDE_ROW_FACTOR = 1.5;

  private static final Expression ROW_NUMBER = Expression.of("row_number() OVER ()");
  static final Expression FIRST_RANK = Expression.of("CAST(1 AS BIGINT)");

  private final PlanningContext context;
  private final ExpressionFactory factory;
  private final ExchangePlanner exchanges;
  private final PlannerSettings settings;

  DeduplicationPlanner(
      PlanningContext context, ExchangePlanner exchanges, PlannerSettings settings) {
    this.context = context;
    this.factory = context.factory();
    this.exchanges = exchanges;
    this.settings = settings;
  }

  /** Returns the rows of rank 1, or all rows, of a subplan that keeps each key in one batch. */
  Subplan planInBatch(Window window, Subplan grouped) {
    Estimate estimate = grouped.estimate();
    boolean isWide =
        estimate.getHashedRowBytes(grouped.root().listColumns())
            > WIDE_ROW_FACTOR * estimate.getHashedRowBytes(listRankedColumns(window));
    boolean canScanTwice = Determinism.repeatsOrder(grouped.root());
    if (canScanTwice && canAggregate(window, grouped)) {
      return grouped.withRoot(selectByLeastSortKey(window, grouped.root()));
    }
    if (!canScanTwice || !isWide) {
      return grouped.addOperator(window);
    }
    String number = factory.createColumn();
    boolean keepsMostRows = keepsMostRows(window, grouped);
    Operator ranked = filterByRank(window, numberRows(grouped.root(), number), keepsMostRows);
    return grouped.withRoot(
        selectByNumber(window, grouped.root(), ranked, number, keepsMostRows, null));
  }

  /** The aggregate's states cannot spill, so its batches must be divisible into passes. */
  private boolean canAggregate(Window window, Subplan grouped) {
    WindowCall rank = getRankCall(window);
    return rank.call().hasName("row_number")
        && !rank.over().orderKeys().isEmpty()
        && !context.statement().hasCollation()
        && !grouped.sources().isEmpty()
        && grouped.sources().stream().allMatch(source -> source.mode() == ReadMode.PARTITIONED);
  }

  /** Finds the first row of each key by a hash aggregate, which costs less than a sort. */
  private Operator selectByLeastSortKey(Window window, Operator rows) {
    StringJoiner template = new StringJoiner(", ", "create_sort_key(", ")");
    List<Expression> terms = new ArrayList<>();
    for (OrderKey order : getRankCall(window).over().orderKeys()) {
      template.add("%s, " + SortKey.formatModifiers(order));
      terms.add(factory.createExpression(order.expression()));
    }
    // The constant keeps DuckDB from returning a short key as a BIGINT, which has another order.
    template.add("'', 'ASC NULLS LAST'");
    String number = factory.createColumn();
    String firstNumber = factory.createColumn();
    AggregateCall call =
        new AggregateCall(
            "arg_min",
            List.of(
                Expression.ofColumn(number),
                Expression.of(template.toString(), terms.toArray(Expression[]::new))),
            false,
            List.of(),
            null,
            false);
    Operator firstNumbers =
        new Aggregate(
            numberRows(rows, number), window.keys(), Map.of(firstNumber, call), List.of());
    return selectByNumber(window, rows, firstNumbers, firstNumber, /* isAntiJoin= */ false, null);
  }

  /**
   * Returns whether {@code input} can be read twice, and reading its keys again moves fewer bytes
   * than exchanging its other columns.
   */
  boolean isKeyExchangeCheaper(Window window, Subplan input) {
    if (!settings.isAdaptive()
        || window.keys().isEmpty()
        || !SplitPositions.canScanTwice(input)
        || exchanges.isReductionLarge(input, window.keys())) {
      return false;
    }
    Subplan keys = pruneColumns(input, listRankedColumns(window));
    return keys.estimateInputBytes() + POSITION_BYTES * input.estimate().rowCount()
        < input.estimateOutputBytes() - keys.estimateOutputBytes();
  }

  /**
   * Returns the rows of rank 1, from three stages. The first exchanges the keys with their
   * positions. The second ranks them, which decides ties once, and sends each position to its
   * split. The third reads the same splits as the first.
   */
  Subplan planKeyExchange(Window window, Subplan input) {
    String splitId = factory.createColumn();
    String number = factory.createColumn();
    Subplan keys = pruneColumns(input, listRankedColumns(window));
    SplitPositions positions =
        new SplitPositions(context, exchanges, settings.sizing().slotCount());
    List<BatchDescription> splits = positions.listSplits(keys);
    keys = assignBatches(keys, splits);
    keys = keys.addOperator(numberRows(keys.root(), number));
    keys = keys.selectColumns(keys.root().listColumns(), Map.of(splitId, SPLIT_ID));

    boolean keepsMostRows = keepsMostRows(window, input);
    PositionCheck check = new PositionCheck(window.keys(), factory.createColumn());
    Subplan returned =
        positions.returnPositions(
            exchangeAndRank(window, keys, keepsMostRows)
                .selectColumns(
                    List.of(splitId, number),
                    Map.of(check.fingerprintColumn(), check.computeFingerprint())),
            splitId,
            input,
            splits);
    return returned.withRoot(
        selectByNumber(window, input.root(), returned.root(), number, keepsMostRows, check));
  }

  /**
   * Exchanges {@code keys}, and returns the rows of rank 1, or with {@code selectsOutranked} the
   * others. The plan for hot keys divides a frequent key.
   */
  private Subplan exchangeAndRank(Window window, Subplan keys, boolean selectsOutranked) {
    Subplan exchanged = exchanges.partitionRows(keys, window.keys());
    if (selectsOutranked) {
      Source.StageResult source = (Source.StageResult) exchanged.sources().get(0);
      source
          .producer()
          .setRepeatedKeys(new RepeatedKeys(source.viewName(), window.keys(), null, Map.of()));
    }
    return exchanged.withRoot(filterExchangedByRank(window, exchanged.root(), selectsOutranked));
  }

  private Operator filterExchangedByRank(Window window, Operator rows, boolean selectsOutranked) {
    Operator result =
        Project.keepColumns(
            filterRepeatedByRank(window, rows, selectsOutranked), rows.listColumns());
    context
        .rankFilters()
        .put(
            result, new RankFilter((Window) window.mapInputs(unused -> rows), 1, selectsOutranked));
    return result;
  }

  /** Only a row whose key is repeated can be outranked, so no other row is sorted. */
  private Operator filterRepeatedByRank(Window window, Operator rows, boolean selectsOutranked) {
    if (!selectsOutranked) {
      return filterByRank(window, rows, false);
    }
    Expression hash =
        Expression.of(
            "hash(" + String.join(", ", Collections.nCopies(window.keys().size(), "%s")) + ")",
            window.keys().stream().map(Expression::ofColumn).toArray(Expression[]::new));
    JoinKey hashes = new JoinKey(factory.createColumn(), JoinKey.EQUAL, factory.createColumn());
    String count = factory.createColumn();
    Operator counts =
        new Aggregate(
            new Project(rows, List.of(), Map.of(hashes.rightColumn(), hash)),
            List.of(hashes.rightColumn()),
            Map.of(count, AggregateCall.of("count_star")),
            List.of());
    return filterByRank(
        window,
        new Join(
            JoinType.SEMI,
            false,
            Project.addColumns(rows, Map.of(hashes.leftColumn(), hash)),
            filterRows(counts, "%s > 1", count),
            List.of(hashes),
            List.of(),
            null),
        true);
  }

  /** Returns {@code query} without the semi-joins that only drop the rows of unique keys. */
  static StageQuery removeRepeatSearch(PlanningContext context, StageQuery query) {
    StageQuery result = query;
    for (Operator operator : query.relation().operator().streamOperators().toList()) {
      RankFilter filter = context.rankFilters().get(operator);
      if (filter != null && filter.selectsOutranked()) {
        Window window = filter.window();
        result =
            result.replaceOperator(
                operator,
                Project.keepColumns(
                    filterByRank(window, window.input(), true), operator.listColumns()));
      }
    }
    return result;
  }

  private static Operator filterByRank(Window window, Operator rows, boolean selectsOutranked) {
    return filterRows(
        window.mapInputs(unused -> rows),
        selectsOutranked ? "%s > 1" : "%s = 1",
        getRankColumn(window));
  }

  private static Operator filterRows(Operator rows, String template, String column) {
    return new Filter(rows, List.of(Expression.of(template, Expression.ofColumn(column))));
  }

  /**
   * Returns the {@code rows} whose number is in {@code numbered}, or with {@code isAntiJoin} is
   * not.
   *
   * @param check null if the same query has numbered the rows
   */
  private Operator selectByNumber(
      Window window,
      Operator rows,
      Operator numbered,
      String numberColumn,
      boolean isAntiJoin,
      @Nullable PositionCheck check) {
    JoinKey numbers = new JoinKey(factory.createColumn(), JoinKey.EQUAL, numberColumn);
    Join join =
        new Join(
            isAntiJoin ? JoinType.ANTI : JoinType.SEMI,
            false,
            numberRows(rows, numbers.leftColumn()),
            Project.keepColumns(
                numbered,
                check == null
                    ? List.of(numberColumn)
                    : List.of(numberColumn, check.fingerprintColumn())),
            List.of(numbers),
            check == null
                ? List.of()
                : List.of(check.createJoinCondition(numbers.leftColumn(), numberColumn)),
            null);
    return new Project(join, rows.listColumns(), Map.of(getRankColumn(window), FIRST_RANK));
  }

  private static boolean keepsMostRows(Window window, Subplan input) {
    return 2 * input.estimate().countGroups(window.keys()) > input.estimate().rowCount();
  }

  private static String getRankColumn(Window window) {
    return window.calls().keySet().iterator().next();
  }

  private static Set<String> listRankedColumns(Window window) {
    return Set.copyOf(
        Operator.mergeColumns(window.keys(), Expression.listColumns(window.listExpressions())));
  }

  static Operator numberRows(Operator rows, String column) {
    return new Window(rows, List.of(), Map.of(column, ROW_NUMBER), List.of());
  }

  /** Returns whether {@code operator} only numbers the rows of its batch, in their order. */
  static boolean isRowNumbering(Operator operator) {
    return operator instanceof Window window && window.calls().containsValue(ROW_NUMBER);
  }

  private static WindowCall getRankCall(Window window) {
    return WindowCall.find(window.listExpressions().iterator().next()).orElseThrow();
  }
}
