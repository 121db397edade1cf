package dev.stagewrite.planner;

import dev.stagewrite.sql.relation.Aggregate;
import dev.stagewrite.sql.relation.AggregateCall;
import dev.stagewrite.sql.relation.Expression;
import dev.stagewrite.sql.relation.ExpressionFactory;
import dev.stagewrite.sql.relation.Operator;
import dev.stagewrite.sql.relation.Project;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The calls of an aggregate, divided into a partial phase, a merge phase and final expressions. */
final class SplitAggregate {
  /**
   * DuckDB's {@code list}, for a few values whose order nothing reads. The calls of a query have
   * names in lower case, so they are never taken for this one.
   */
  static final String UNORDERED_LIST = "LIST";

  /** The functions that merge their own partial results. */
  private static final Set<String> SELF_MERGING_FUNCTIONS =
      Set.of(
          "sum",
          "min",
          "max",
          "bool_and",
          "bool_or",
          "bit_and",
          "bit_or",
          "bit_xor",
          "any_value",
          "combine_aggr");

  /**
   * The functions that pick a row by its position. DuckDB merges the states of last() like first().
   */
  private static final Set<String> POSITIONAL_FUNCTIONS = Set.of("first", "last", "arbitrary");

  private static final Set<String> MAXIMUM_ARGUMENT_FUNCTIONS =
      Set.of("arg_max", "argmax", "max_by");
  private static final Set<String> MINIMUM_ARGUMENT_FUNCTIONS =
      Set.of("arg_min", "argmin", "min_by");

  /** The other functions with a state of bounded size that DuckDB can export, by argument count. */
  private static final Map<Integer, Set<String>> STATE_FUNCTIONS =
      Map.of(
          1,
              Set.of(
                  "avg",
                  "mean",
                  "favg",
                  "fsum",
                  "kahan_sum",
                  "sumkahan",
                  "count_if",
                  "countif",
                  "stddev",
                  "stddev_samp",
                  "stddev_pop",
                  "variance",
                  "var_samp",
                  "var_pop",
                  "sem",
                  "skewness",
                  "kurtosis",
                  "kurtosis_pop",
                  "approx_count_distinct",
                  UNORDERED_LIST),
          2,
              Set.of(
                  "corr",
                  "covar_pop",
                  "covar_samp",
                  "regr_avgx",
                  "regr_avgy",
                  "regr_count",
                  "regr_intercept",
                  "regr_r2",
                  "regr_slope",
                  "regr_sxx",
                  "regr_sxy",
                  "regr_syy",
                  "approx_quantile",
                  "arg_min_null",
                  "arg_max_null"));

  private final ExpressionFactory factory;
  private final Map<String, AggregateCall> partialCalls = new LinkedHashMap<>();
  private final Map<String, Expression> singleRowResults = new LinkedHashMap<>();
  private final Map<String, AggregateCall> mergeCalls = new LinkedHashMap<>();
  private final Map<String, Expression> results = new LinkedHashMap<>();

  SplitAggregate(ExpressionFactory factory) {
    this.factory = factory;
  }

  /** Returns the phases of {@code calls}; empty if one needs all rows of its group. */
  static Optional<SplitAggregate> splitCalls(
      ExpressionFactory factory, Map<String, AggregateCall> calls) {
    SplitAggregate split = new SplitAggregate(factory);
    return calls.entrySet().stream().allMatch(call -> split.addCall(call.getKey(), call.getValue()))
        ? Optional.of(split)
        : Optional.empty();
  }

  private boolean addCall(String column, AggregateCall call) {
    String name = call.name();
    List<Expression> arguments = call.arguments();
    boolean isCount = name.equals("count") || name.equals("count_star");
    boolean isSelfMerging = SELF_MERGING_FUNCTIONS.contains(name) && arguments.size() == 1;
    boolean isPositional =
        POSITIONAL_FUNCTIONS.contains(name)
            && !call.exportsState()
            && !call.toExpression().isVolatile();
    boolean isMaximum = MAXIMUM_ARGUMENT_FUNCTIONS.contains(name);
    boolean selectsArgument =
        (isMaximum || MINIMUM_ARGUMENT_FUNCTIONS.contains(name)) && arguments.size() == 2;
    boolean hasState = STATE_FUNCTIONS.getOrDefault(arguments.size(), Set.of()).contains(name);
    // The exported state of a DISTINCT call does not remember its values.
    if (call.isDistinct()
        || !call.orderTerms().isEmpty()
        || !(isCount || isSelfMerging || isPositional || selectsArgument || hasState)) {
      return false;
    }
    if (call.exportsState() || hasState || (selectsArgument && call.toExpression().isVolatile())) {
      String state =
          addPartial(
              new AggregateCall(name, arguments, false, List.of(), call.filter(), true), null);
      addMerge(
          column,
          AggregateCall.of("combine_aggr", state),
          call.exportsState() ? "%s" : "finalize(%s)");
    } else if (isCount) {
      Expression value =
          call.maskValue(arguments.isEmpty() ? Expression.of("1") : arguments.get(0));
      String count = addPartial(call, Expression.of("CAST((%s) IS NOT NULL AS BIGINT)", value));
      addMerge(column, AggregateCall.of("sum", count), "CAST(coalesce(%s, 0) AS BIGINT)");
    } else if (isPositional) {
      String count =
          addPartial(
              new AggregateCall("count_star", List.of(), false, List.of(), call.filter(), false),
              call.maskValue(Expression.of("1")));
      addMerge(
          column,
          AggregateCall.of(name, addPartial(call, arguments.get(0)))
              .addFilter(Expression.of("%s > 0", Expression.ofColumn(count))),
          "%s");
    } else if (isSelfMerging) {
      addMerge(
          column, AggregateCall.of(name, addPartial(call, call.maskValue(arguments.get(0)))), "%s");
    } else {
      // arg_max skips the rows in which either argument is NULL.
      AggregateCall bound =
          new AggregateCall(
                  isMaximum ? "max" : "min",
                  arguments.subList(1, 2),
                  false,
                  List.of(),
                  call.filter(),
                  false)
              .addFilter(Expression.of("((%s) IS NOT NULL)", arguments.get(0)));
      addMerge(
          column,
          AggregateCall.of(
              name,
              addPartial(call, call.maskValue(arguments.get(0))),
              addPartial(bound, arguments.get(1))),
          "%s");
    }
    return true;
  }

  private String addPartial(AggregateCall call, @Nullable Expression singleRowResult) {
    String column = factory.createColumn();
    partialCalls.put(column, call);
    if (singleRowResult != null) {
      singleRowResults.put(column, singleRowResult);
    }
    return column;
  }

  /** Adds a call of the merge phase, from whose result {@code template} computes {@code column}. */
  void addMerge(String column, AggregateCall call, String template) {
    String merged = factory.createColumn();
    mergeCalls.put(merged, call);
    results.put(column, Expression.of(template, Expression.ofColumn(merged)));
  }

  Aggregate createPartialPhase(Operator input, List<String> keys) {
    return new Aggregate(input, keys, partialCalls, List.of());
  }

  /** Returns the partial phase in which each row is its own group; null if a call has a state. */
  @Nullable Operator createUnreducedPhase(Operator input, List<String> keys) {
    return singleRowResults.size() == partialCalls.size()
        ? new Project(input, keys, singleRowResults)
        : null;
  }

  Aggregate createMergePhase(Operator input, List<String> keys) {
    return new Aggregate(input, keys, mergeCalls, List.of());
  }

  /** Returns the original calls' columns, as expressions over the merge phase. */
  Map<String, Expression> getResults() {
    return results;
  }
}
