package dev.stagewrite.sql.order;

import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.Optimizers;
import dev.stagewrite.engine.fraction.FractionFunction;
import dev.stagewrite.engine.fraction.Opcode;
import dev.stagewrite.sql.analysis.BoundExpression;
import dev.stagewrite.sql.analysis.BoundExpression.AggregateCall;
import dev.stagewrite.sql.analysis.BoundExpression.WindowCall;
import dev.stagewrite.sql.analysis.BoundOperator;
import dev.stagewrite.sql.analysis.BoundOperator.Kind;
import dev.stagewrite.sql.analysis.BoundPlan;
import dev.stagewrite.sql.analysis.FunctionRules;
import dev.stagewrite.sql.analysis.OrderSensitiveAggregate;
import dev.stagewrite.sql.order.RowOrderAnalysis.Extent;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Finds the operators that can give two correct runs of a query different rows. */
public final class UndeterminedOperators {
  /** The aggregates that only count or compare. Any function outside both lists is undetermined. */
  private static final String COMPARING_AGGREGATES =
      "count|count_star|count_if|countif|min|max|bool_and|bool_or|bit_and|bit_or|bit_xor|bitstring_agg|histogram|histogram_exact|median|mad|quantile|quantile_cont|quantile_disc|regr_count";

  /** The aggregates that are exact unless an operand is a floating-point number. */
  private static final String ADDING_AGGREGATES = "sum|sum_no_overflow|avg|mean|decimal_average";

  /** These remove the columns that nothing reads, such as the DOUBLE beside an exact sum. */
  private static final Set<String> PRUNING_OPTIMIZERS = Set.of("unused_columns");

  private UndeterminedOperators() {}

  /** Returns a description of each such operator of {@code sql}, whose tables must exist. */
  public static List<String> listOperators(Engine engine, String sql) {
    BoundPlan plan = BoundPlan.bindSql(engine, sql);
    Set<String> descriptions = new LinkedHashSet<>();
    findPrunedPlan(engine, sql)
        .orElse(plan)
        .getExpressions()
        .forEach(call -> describeCall(call).ifPresent(descriptions::add));
    plan.getOperators()
        .forEach(operator -> describeOperator(operator).ifPresent(descriptions::add));
    RowOrderAnalysis analysis = new RowOrderAnalysis(plan);
    for (RowOrderAnalysis.Reader reader : analysis.getReaders()) {
      Extent extent = analysis.getOrder(reader.input()).extent();
      if (extent != Extent.TOTAL && !RowOrderAnalysis.hasOuterRowElements(reader.input())) {
        descriptions.add(
            reader.name() + (extent == Extent.NONE ? " of rows without an order" : " among ties"));
      }
    }
    return List.copyOf(descriptions);
  }

  private static Optional<BoundPlan> findPrunedPlan(Engine engine, String sql) {
    engine.enableOnlyOptimizers(PRUNING_OPTIMIZERS);
    try {
      return Optional.of(BoundPlan.optimizeSql(engine, sql)).filter(BoundPlan::isValid);
    } finally {
      engine.enableOnlyOptimizers(Optimizers.ALLOWED);
    }
  }

  private static Optional<String> describeCall(BoundExpression call) {
    String name = call.form().name();
    if (FunctionRules.VOLATILE_FUNCTIONS.contains(name)) {
      return Optional.of(name);
    }
    if (!call.type().collation().isEmpty()) {
      return Optional.of("COLLATE " + call.type().collation());
    }
    if (RowOrderAnalysis.isGeneratedNumber(call)) {
      // This is a correlated LIMIT. Without sort keys, RowOrderAnalysis decides whether it is a
      // reader.
      return Optional.of("LIMIT among ties")
          .filter(unused -> !RowOrderAnalysis.isUnsortedWindow(call));
    }
    boolean isAggregate =
        call.form() instanceof AggregateCall
            || (call.form() instanceof WindowCall window && window.isAggregate());
    if (RowOrderAnalysis.followsOrder(call) && reordersRows(call.form())) {
      return Optional.of(name + " among ties");
    }
    if (!isAggregate
        || call.isCall(COMPARING_AGGREGATES)
        || OrderSensitiveAggregate.NAMES.contains(name)) {
      return Optional.empty();
    }
    if (call.isCall(ADDING_AGGREGATES)) {
      return Optional.of(name + " of floating-point numbers")
          .filter(unused -> hasRoundingError(call.getOperand(0)));
    }
    return Optional.of(name);
  }

  /**
   * Returns whether a sum of {@code term} rounds. An exact sum adds only zeros, infinities and NaN
   * as DOUBLE values.
   */
  private static boolean hasRoundingError(BoundExpression term) {
    return term.type().hasId("FLOAT", "DOUBLE")
        && !(term.isCall(FractionFunction.DOUBLE.getSqlName())
            && term.getOperand(0).getConstantText().endsWith(" 0 " + Opcode.NON_FINITE_OR));
  }

  /** Returns whether a call sorts, partitions or deduplicates its rows before it reads them. */
  private static boolean reordersRows(BoundExpression.Form call) {
    if (call instanceof WindowCall window) {
      return !window.partitionKeys().isEmpty()
          || !window.orderKeys().isEmpty()
          || !window.argumentOrderKeys().isEmpty();
    }
    return call instanceof AggregateCall aggregate
        && (aggregate.isDistinct() || !aggregate.orderKeys().isEmpty());
  }

  private static Optional<String> describeOperator(BoundOperator operator) {
    if (operator.detail() instanceof BoundOperator.Deduplication distinct
        && distinct.isDistinctOn()
        && !distinct.orderKeys().isEmpty()) {
      return Optional.of("DISTINCT ON among ties");
    }
    if (operator.hasKind(Kind.LOGICAL_ASOF_JOIN)) {
      return Optional.of("ASOF JOIN among ties");
    }
    if (operator.hasKind(Kind.LOGICAL_POSITIONAL_JOIN)) {
      return Optional.of("POSITIONAL JOIN");
    }
    return operator.hasKind(Kind.LOGICAL_SAMPLE) ? Optional.of("SAMPLE") : Optional.empty();
  }
}
