package dev.stagewrite.planner;

import dev.stagewrite.sql.relation.Aggregate;
import dev.stagewrite.sql.relation.AggregateCall;
import dev.stagewrite.sql.relation.Distinct;
import dev.stagewrite.sql.relation.Expression;
import dev.stagewrite.sql.relation.ExpressionFactory;
import dev.stagewrite.sql.relation.Operator;
import java.math.BigDecimal;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Distributes aggregates and DISTINCT. */
final class AggregatePlanner {
  /** The functions that ignore NULL, so that NULL can stand for a row that they must not see. */
  private static final Set<String> DISTINCT_FUNCTIONS =
      Set.of("count", "sum", "avg", "mean", "min", "max");

  /** With more rows in each group, one batch for each group leaves slots idle or overloaded. */
  private static final double LARGE_GROUP_ROW_COUNT = 1_000;

  /** With this many, a bucket of the largest possible group is half a batch. */
  private static final int BUCKETS_PER_BATCH = 2;

  private final ExpressionFactory factory;
  private final ExchangePlanner exchanges;

  AggregatePlanner(ExpressionFactory factory, ExchangePlanner exchanges) {
    this.factory = factory;
    this.exchanges = exchanges;
  }

  /** Returns {@code aggregate} over {@code input}. */
  Subplan planAggregate(Aggregate aggregate, Subplan input) {
    List<String> keys = aggregate.keys();
    Optional<SplitAggregate> split =
        SplitAggregate.splitCalls(factory, aggregate.calls())
            .filter(unused -> aggregate.inputOrder().isEmpty());

    Optional<Subplan> grouped =
        exchanges.findGrouped(input, keys, split.isEmpty() || !hasLargeGroups(input, keys));
    if (grouped.isPresent()) {
      return grouped.get().addOperator(aggregate);
    }
    Optional<Subplan> reduced =
        exchanges.isReductionUseful(input, keys) ? planReduced(aggregate, input) : Optional.empty();
    return reduced.orElseGet(
        () ->
            exchanges
                .groupRows(
                    input,
                    keys,
                    "an aggregate without GROUP BY that needs all its rows, such as median() or list()")
                .addOperator(aggregate));
  }

  /** Returns {@code aggregate} in phases; empty if a call needs all rows of its group. */
  Optional<Subplan> planReduced(Aggregate aggregate, Subplan input) {
    return SplitAggregate.splitCalls(factory, aggregate.calls())
        .filter(unused -> aggregate.inputOrder().isEmpty())
        .map(phases -> planPhases(phases, aggregate.keys(), input))
        .or(() -> planDistinctCalls(aggregate, input));
  }

  private Subplan planPhases(SplitAggregate split, List<String> keys, Subplan input) {
    Subplan partial = input.addOperator(split.createPartialPhase(input.root(), keys));
    return mergePhases(
        split,
        keys,
        exchanges.exchangeReducedRows(
            input, partial, keys, split.createUnreducedPhase(input.root(), keys)));
  }

  private static Subplan mergePhases(SplitAggregate split, List<String> keys, Subplan exchanged) {
    return exchanged
        .addOperator(split.createMergePhase(exchanged.root(), keys))
        .selectColumns(keys, split.getResults());
  }

  /**
   * Computes calls such as {@code count(DISTINCT x)} by grouping by the keys and x first. With
   * several such arguments, each row is repeated once for each, with NULL in the others.
   */
  private Optional<Subplan> planDistinctCalls(Aggregate aggregate, Subplan input) {
    Map<String, AggregateCall> plainCalls = new LinkedHashMap<>();
    Map<String, Map<String, AggregateCall>> callsByArgument = new LinkedHashMap<>();
    aggregate
        .calls()
        .forEach(
            (column, call) -> {
              if (call.isDistinct()
                  && DISTINCT_FUNCTIONS.contains(call.name())
                  && call.arguments().size() == 1
                  && call.orderTerms().isEmpty()) {
                callsByArgument
                    .computeIfAbsent(
                        call.maskValue(call.arguments().get(0)).getSql(),
                        unused -> new LinkedHashMap<>())
                    .put(column, call);
              } else {
                plainCalls.put(column, call);
              }
            });
    int copyCount = callsByArgument.size();
    String copyColumn = factory.createColumn();
    Expression copyIndex = Expression.ofColumn(copyColumn);
    Subplan rows = input;
    if (copyCount > 1) {
      plainCalls.replaceAll((column, call) -> call.addFilter(Expression.of("(%s = 0)", copyIndex)));
      rows =
          rows.selectColumns(
              rows.root().listColumns(),
              Map.of(copyColumn, Expression.of("unnest(range(" + copyCount + "))")));
    }
    SplitAggregate split = SplitAggregate.splitCalls(factory, plainCalls).orElse(null);
    if (split == null || copyCount == 0 || aggregate.isOrderSensitive() || aggregate.isVolatile()) {
      return Optional.empty();
    }
    Map<String, Expression> arguments = new LinkedHashMap<>();
    for (Map<String, AggregateCall> calls : callsByArgument.values()) {
      AggregateCall firstCall = calls.values().iterator().next();
      Expression value = firstCall.maskValue(firstCall.arguments().get(0));
      String argument = factory.createColumn();
      arguments.put(
          argument,
          copyCount == 1
              ? value
              : Expression.of(
                  "CASE WHEN %s = " + arguments.size() + " THEN %s END", copyIndex, value));
      calls.forEach(
          (column, call) -> split.addMerge(column, AggregateCall.of(call.name(), argument), "%s"));
    }

    List<String> keys = aggregate.keys();
    Aggregate byValue =
        split.createPartialPhase(rows.root(), Operator.mergeColumns(keys, arguments.keySet()));
    rows =
        rows.selectColumns(
            Operator.mergeColumns(keys, Expression.listColumns(byValue.listExpressions())),
            arguments);
    return Optional.of(
        planNestedAggregates(byValue, split.createMergePhase(byValue, keys), rows)
            .selectColumns(keys, split.getResults()));
  }

  /**
   * Returns {@code outer} over {@code inner}, which has more keys. If the further keys were hashed
   * whole, each pass of each batch could return every outer group. So a few buckets of them stand
   * in, which still spread a large group.
   */
  private Subplan planNestedAggregates(Aggregate inner, Aggregate outer, Subplan rows) {
    List<String> values = inner.keys().stream().filter(key -> !outer.keys().contains(key)).toList();
    // A value with numeric bounds has no collation and one type, so equal values have one hash.
    boolean usesBuckets =
        values.size() == 1
            && rows.estimate().getColumn(values.get(0)).range().lower() instanceof BigDecimal
            && !hasLargeGroups(rows, outer.keys())
            && !exchanges.isReductionUseful(rows, inner.keys())
            && exchanges.findGrouped(rows, inner.keys(), true).isEmpty();
    if (!usesBuckets) {
      return planAggregate(outer, planAggregate(inner, rows));
    }
    String bucket = factory.createColumn();
    long bucketCount = (long) (BUCKETS_PER_BATCH * exchanges.countBatches(rows));
    Subplan groups =
        exchanges
            .partitionRows(
                rows.selectColumns(
                    rows.root().listColumns(),
                    Map.of(
                        bucket,
                        Expression.of(
                            "CAST(hash(%s) %% " + bucketCount + " AS INTEGER)",
                            Expression.ofColumn(values.get(0))))),
                Operator.mergeColumns(outer.keys(), List.of(bucket)))
            .addOperator(inner);
    SplitAggregate split = SplitAggregate.splitCalls(factory, outer.calls()).orElseThrow();
    return mergePhases(
        split,
        outer.keys(),
        exchanges.exchangeReducedRows(
            groups,
            groups.addOperator(split.createPartialPhase(groups.root(), outer.keys())),
            outer.keys(),
            null));
  }

  private static boolean hasLargeGroups(Subplan input, List<String> keys) {
    return input.estimate().unfilteredRowCount()
        > LARGE_GROUP_ROW_COUNT * input.estimate().countGroups(keys);
  }

  /** Returns {@code distinct} over {@code input}. */
  Subplan planDistinct(Distinct distinct, Subplan input) {
    List<String> keys = distinct.keys();
    return exchanges
        .findGrouped(input, keys, true)
        .orElseGet(
            () ->
                exchanges.isReductionUseful(input, keys)
                    ? exchanges.exchangeReducedRows(
                        input, input.addOperator(distinct), keys, input.root())
                    : exchanges.partitionRows(input, keys))
        .addOperator(distinct);
  }

  /** Removes duplicates in each batch if that removes many. For an operator that ignores them. */
  Subplan reduceDuplicates(Subplan input) {
    List<String> columns = input.root().listColumns();
    boolean hasManyDuplicates =
        input.estimate().rowCount()
            > 2 * exchanges.countBatches(input) * input.estimate().countGroups(columns);
    if (columns.isEmpty() || input.isSingle() || !hasManyDuplicates) {
      return input;
    }
    Subplan reduced = input.addOperator(Aggregate.removeDuplicates(input.root()));
    return reduced.withEstimate(reduced.estimate().scaleRows(exchanges.countBatches(input)));
  }
}
