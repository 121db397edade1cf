package dev.stagewrite.planner;

import dev.stagewrite.sql.relation.Aggregate;
import dev.stagewrite.sql.relation.Expression;
import dev.stagewrite.sql.relation.Filter;
import dev.stagewrite.sql.relation.Join;
import dev.stagewrite.sql.relation.Lateral;
import dev.stagewrite.sql.relation.OpaqueQuery;
import dev.stagewrite.sql.relation.Operator;
import dev.stagewrite.sql.relation.Project;
import dev.stagewrite.sql.relation.Scan;
import dev.stagewrite.sql.relation.SetOperation;
import dev.stagewrite.sql.relation.SharedReference;
import dev.stagewrite.sql.relation.Sort;
import dev.stagewrite.sql.relation.Window;
import dev.stagewrite.sql.relation.WindowCall;
import dev.stagewrite.sql.syntax.Query;
import dev.stagewrite.sql.syntax.QueryBody.Select;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.SqlExpression.ColumnReference;
import dev.stagewrite.sql.syntax.SqlExpression.Star;
import java.util.Set;

/** Proves that repeated evaluations of an operator agree. */
final class Determinism {
  /**
   * The aggregates that do not depend on the order of their rows, unless those are floating-point.
   */
  static final Set<String> EXACT_AGGREGATES =
      Set.of(
          "count",
          "count_star",
          "count_if",
          "countif",
          "sum",
          "avg",
          "mean",
          "min",
          "max",
          "bool_and",
          "bool_or",
          "bit_and",
          "bit_or",
          "bit_xor");

  private Determinism() {}

  /** Returns whether equal sources give the same rows in the same order. */
  static boolean repeatsOrder(Operator root) {
    return root.streamOperators().allMatch(Determinism::isRowLocal);
  }

  /** As {@link #repeatsOrder}, but the operators may number the rows of their batch. */
  static boolean repeatsOrderOnOneThread(Operator root) {
    return root.streamOperators()
        .allMatch(
            operator -> isRowLocal(operator) || DeduplicationPlanner.isRowNumbering(operator));
  }

  /** Returns whether equal sources give the same rows, in any order. */
  static boolean repeatsRows(Operator root) {
    return root.streamOperators().allMatch(Determinism::makesNoChoice);
  }

  /** As {@link #repeatsRows}, but the operators may number the rows of input files. */
  static boolean repeatsRowsOnOneThread(Subplan subplan) {
    return subplan
        .root()
        .streamOperators()
        .allMatch(
            operator ->
                makesNoChoice(operator)
                    || numbersInputRows(subplan, operator)
                    || ranksNumberedRows(operator));
  }

  /** Returns whether the result may depend on the order in which exchanged rows arrive. */
  static boolean dependsOnExchangeOrder(Subplan subplan) {
    return subplan
        .root()
        .streamOperators()
        .anyMatch(operator -> operator.isOrderSensitive() && !numbersInputRows(subplan, operator));
  }

  /** Returns whether {@code operator} only numbers rows whose order the input files fix. */
  private static boolean numbersInputRows(Subplan subplan, Operator operator) {
    return operator instanceof Window window
        && DeduplicationPlanner.isRowNumbering(window)
        && window.calls().size() == 1
        && window.listKeyColumns().isEmpty()
        && repeatsOrder(window.input())
        && window
            .streamOperators()
            .filter(leaf -> leaf.listInputs().isEmpty())
            .allMatch(leaf -> isInputScan(subplan, leaf));
  }

  /**
   * Returns whether {@code operator} only ranks numbered rows, and either gives peers one rank or
   * orders them by their numbers.
   */
  private static boolean ranksNumberedRows(Operator operator) {
    if (!(operator instanceof Window window
        && !window.isVolatile()
        && window.input() instanceof Project project
        && project.listExpressions().stream().noneMatch(Expression::hasUnnest)
        && project.input() instanceof Window numbering
        && DeduplicationPlanner.isRowNumbering(numbering)
        && numbering.calls().size() == 1)) {
      return false;
    }
    SqlExpression number = new ColumnReference(numbering.calls().keySet().iterator().next());
    return window.calls().values().stream()
        .allMatch(
            call -> WindowCall.find(call).filter(rank -> isTotalRank(rank, number)).isPresent());
  }

  private static boolean isTotalRank(WindowCall rank, SqlExpression uniqueColumn) {
    return WindowPlanner.RANK_FUNCTIONS.contains(rank.call().getName())
        && rank.call().orderKeys().isEmpty()
        && (!rank.call().hasName("row_number")
            || rank.over().orderKeys().stream()
                .anyMatch(key -> key.expression().equals(uniqueColumn)));
  }

  private static boolean isInputScan(Subplan subplan, Operator operator) {
    return operator instanceof Scan scan
        && subplan.sources().stream()
            .anyMatch(
                source ->
                    source instanceof Source.InputScan
                        && source.viewName().equals(scan.sourceName()));
  }

  /** As {@link #repeatsRows}, but the last digits of floating-point aggregates may differ. */
  static boolean repeatsGroups(Operator root) {
    return root.streamOperators()
        .allMatch(operator -> makesNoChoice(operator) || isExactAggregate(operator));
  }

  /** Returns whether {@code operator} calls only {@link #EXACT_AGGREGATES}. */
  static boolean isExactAggregate(Operator operator) {
    return operator instanceof Aggregate aggregate
        && !aggregate.isVolatile()
        && aggregate.calls().values().stream()
            .allMatch(call -> EXACT_AGGREGATES.contains(call.name()));
  }

  private static boolean makesNoChoice(Operator operator) {
    return isRowLocal(operator)
        || (operator instanceof Sort sort && sort.limit() == null && sort.offset() == 0)
        || (!operator.isVolatile()
            && (operator instanceof Lateral || (operator instanceof Join join && !join.isAsOf())));
  }

  private static boolean isRowLocal(Operator operator) {
    return !operator.isVolatile()
        && (operator instanceof Scan
            || operator instanceof Filter
            || operator instanceof Project
            || operator instanceof SharedReference
            || (operator instanceof OpaqueQuery opaque && isConstant(opaque))
            || (operator instanceof SetOperation operation
                && operation.isConcatenation()
                && operation.branches().stream().allMatch(branch -> branch.order().isEmpty())));
  }

  /** Returns whether {@code opaque} is only VALUES or a table function. */
  private static boolean isConstant(OpaqueQuery opaque) {
    return opaque.tables().isEmpty()
        && opaque
            .query()
            .findTree(Query.class)
            .map(
                query ->
                    query.body() instanceof Select select
                        && select.items().get(0).expression() instanceof Star)
            .orElse(true);
  }
}
