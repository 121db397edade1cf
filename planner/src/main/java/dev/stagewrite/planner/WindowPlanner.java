package dev.stagewrite.planner;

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
import dev.stagewrite.sql.relation.SharedQuery;
import dev.stagewrite.sql.relation.SharedReference;
import dev.stagewrite.sql.relation.Sort;
import dev.stagewrite.sql.relation.SyntaxTrees;
import dev.stagewrite.sql.relation.Window;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.SqlExpression.Between;
import dev.stagewrite.sql.syntax.SqlExpression.Call;
import dev.stagewrite.sql.syntax.SqlExpression.ColumnReference;
import dev.stagewrite.sql.syntax.SqlExpression.Comparison;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.LongStream;

/** Distributes window functions and top-N. */
final class WindowPlanner {
  /** The functions whose value for a row can only fall when other rows are removed. */
  static final Set<String> RANK_FUNCTIONS =
      Set.of("row_number", "rank", "dense_rank", "rank_dense");

  /** A partition with more rows takes one batch far longer than a join with its aggregates does. */
  private static final double LARGE_PARTITION_ROW_COUNT = 20_000_000;

  private final PlanningContext context;
  private final ExpressionFactory factory;

  private final ExchangePlanner exchanges;
  private final DeduplicationPlanner deduplications;
  private final Function<Operator, Subplan> distributor;

  WindowPlanner(
      PlanningContext context,
      ExchangePlanner exchanges,
      DeduplicationPlanner deduplications,
      Function<Operator, Subplan> distributor) {
    this.context = context;
    this.factory = context.factory();

    this.exchanges = exchanges;
    this.deduplications = deduplications;
    this.distributor = distributor;
  }

  /**
   * Returns {@code window} over {@code input}; rows that fail {@code conditions} may be missing.
   */
  Subplan planWindow(Window window, Subplan input, List<SqlExpression> conditions) {
    List<String> keys = window.keys();
    OptionalLong rankLimit = findRankLimit(window, conditions);
    boolean isDeduplication = rankLimit.equals(OptionalLong.of(1)) && window.inputOrder().isEmpty();
    Optional<Subplan> grouped = exchanges.findGrouped(input, keys, true);
    if (grouped.isPresent()) {
      return addWindow(window, grouped.get(), rankLimit, isDeduplication);
    }
    if (isDeduplication && deduplications.isKeyExchangeCheaper(window, input)) {
      return deduplications.planKeyExchange(window, input);
    }
    if (rankLimit.isPresent() && exchanges.isReductionUseful(input, keys)) {
      Expression rank = Expression.ofColumn(window.calls().keySet().iterator().next());
      Subplan ranked = input.addOperator(window);
      Subplan reduced =
          ranked
              .addOperator(
                  new Filter(
                      ranked.root(),
                      List.of(Expression.of("%s <= " + rankLimit.getAsLong(), rank))))
              .selectColumns(input.root().listColumns(), Map.of())
              .withEstimate(
                  input
                      .estimate()
                      .limitRows(
                          input.estimate().countGroups(keys) * (double) rankLimit.getAsLong()));
      return addWindow(
          window,
          exchanges.exchangeReducedRows(input, reduced, keys, input.root()),
          rankLimit,
          /* isDeduplication= */ false);
    }
    boolean hasLargePartitions =
        keys.isEmpty()
            || input.estimate().rowCount()
                > LARGE_PARTITION_ROW_COUNT * input.estimate().countGroups(keys);
    if (hasLargePartitions
        && window.calls().values().stream().allMatch(Window::isPartitionAggregate)) {
      return distributor.apply(rewriteAsJoin(window));
    }
    return (keys.isEmpty() && needsRanges(input)
            ? planRanges(window, input)
            : Optional.<Subplan>empty())
        .orElseGet(
            () ->
                addWindow(
                    window,
                    exchanges.groupRows(input, keys, "a window without PARTITION BY"),
                    rankLimit,
                    isDeduplication));
  }

  /** Returns whether one batch would take far longer for all of {@code input} than ranges do. */
  boolean needsRanges(Subplan input) {
    return !exchanges.fitsOneBatch(input)
        && (input.estimate().rowCount() > LARGE_PARTITION_ROW_COUNT
            || exchanges.exceedsSingleBatchLimit(input));
  }

  /** The aggregates of all rows that ranges cannot merge are joined to the rows first. */
  private Optional<Subplan> planRanges(Window window, Subplan input) {
    RangeWindowPlanner ranges = new RangeWindowPlanner(context, exchanges);
    Map<String, Expression> otherCalls = new LinkedHashMap<>(window.calls());
    otherCalls.values().removeIf(call -> ranges.isDivisible(window, call, input));
    if (!otherCalls.values().stream().allMatch(Window::isPartitionAggregate)) {
      return Optional.empty();
    }
    Map<String, Expression> calls = new LinkedHashMap<>(window.calls());
    calls.keySet().removeAll(otherCalls.keySet());
    Subplan rows =
        otherCalls.isEmpty()
            ? input
            : distributor.apply(
                rewriteAsJoin(new Window(window.input(), List.of(), otherCalls, List.of())));
    return Optional.of(
        ranges.planWindow(new Window(rows.root(), List.of(), calls, List.of()), rows));
  }

  private Subplan addWindow(
      Window window, Subplan grouped, OptionalLong rankLimit, boolean isDeduplication) {
    Subplan ranked =
        isDeduplication ? deduplications.planInBatch(window, grouped) : grouped.addOperator(window);
    if (rankLimit.isPresent() && window.inputOrder().isEmpty()) {
      context
          .rankFilters()
          .put(
              ranked.root(),
              new RankFilter(
                  (Window) window.mapInputs(unused -> grouped.root()),
                  rankLimit.getAsLong(),
                  false));
    }
    return ranked;
  }

  /**
   * Returns the highest rank that {@code conditions} accept, if the window computes only a rank.
   */
  private static OptionalLong findRankLimit(Window window, List<SqlExpression> conditions) {
    Map.Entry<String, Expression> rank = window.calls().entrySet().iterator().next();
    if (window.calls().size() > 1
        || window.isVolatile()
        || rank.getValue()
            .findTree(Call.class)
            .filter(call -> RANK_FUNCTIONS.contains(call.getName()) && call.orderKeys().isEmpty())
            .isEmpty()) {
      return OptionalLong.empty();
    }
    return conditions.stream()
        .flatMapToLong(condition -> listUpperBounds(condition, new ColumnReference(rank.getKey())))
        .map(limit -> Math.max(0, limit))
        .min();
  }

  /** Returns the inclusive upper bound, if any, that {@code condition} sets on {@code column}. */
  private static LongStream listUpperBounds(SqlExpression condition, SqlExpression column) {
    if (condition instanceof Between between && between.operand().equals(column)) {
      return SyntaxTrees.findInteger(between.upper()).stream();
    }
    if (!(condition instanceof Comparison comparison && comparison.left().equals(column))) {
      return LongStream.empty();
    }
    LongStream bounds = SyntaxTrees.findInteger(comparison.right()).stream();
    return switch (comparison.type()) {
      case COMPARE_EQUAL, COMPARE_LESSTHANOREQUALTO -> bounds;
      case COMPARE_LESSTHAN -> bounds.map(bound -> bound - 1);
      default -> LongStream.empty();
    };
  }

  /** Joins each row to the aggregates of its partition. */
  private Operator rewriteAsJoin(Window window) {
    SharedQuery rows = new SharedQuery(factory.createName("shared"), window.input(), false);
    Map<String, String> newNames = new HashMap<>();
    Operator copy = SharedReference.ofNewColumns(rows, factory, newNames);
    Map<String, AggregateCall> calls = new LinkedHashMap<>();
    window
        .calls()
        .forEach(
            (column, call) ->
                calls.put(
                    column,
                    toAggregateCall(
                        factory,
                        SyntaxTrees.renameColumns(
                            call.findTree(Call.class).orElseThrow(), newNames))));
    List<JoinKey> keys =
        window.keys().stream()
            .map(key -> new JoinKey(key, JoinKey.NOT_DISTINCT, requireNonNull(newNames.get(key))))
            .toList();
    Aggregate totals =
        new Aggregate(copy, keys.stream().map(JoinKey::rightColumn).toList(), calls, List.of());
    return ColumnPruner.pruneColumns(
        new Join(JoinType.INNER, false, SharedReference.of(rows), totals, keys, List.of(), null),
        window.listColumns());
  }

  /** Returns the aggregate of a window call, without its frame. */
  static AggregateCall toAggregateCall(ExpressionFactory factory, Call call) {
    return new AggregateCall(
        call.getName(),
        call.listOperands().stream().map(factory::createExpression).toList(),
        call.isDistinct(),
        List.of(),
        call.filter() == null ? null : factory.createExpression(call.filter()),
        false);
  }

  /** Returns {@code sort}, over {@code input}. */
  Subplan planLimit(Sort sort, Subplan input) {
    if (sort.limit() == null || exchanges.fitsOneBatch(input)) {
      String name =
          sort.offset() > 0
              ? "OFFSET without LIMIT"
              : "a sorted branch of UNION ALL whose order is read";
      return exchanges.gatherRows(input, name).addOperator(sort);
    }
    Subplan reduced =
        input.addOperator(new Sort(input.root(), sort.order(), sort.limit() + sort.offset(), 0));
    return exchanges.exchangeReducedRows(input, reduced, List.of(), null).addOperator(sort);
  }
}
