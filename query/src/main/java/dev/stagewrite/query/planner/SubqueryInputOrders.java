package dev.stagewrite.query.planner;

import dev.stagewrite.query.relation.Aggregate;
import dev.stagewrite.query.relation.AggregateCall;
import dev.stagewrite.query.relation.Distinct;
import dev.stagewrite.query.relation.Expression;
import dev.stagewrite.query.relation.ExpressionFactory;
import dev.stagewrite.query.relation.Filter;
import dev.stagewrite.query.relation.Join;
import dev.stagewrite.query.relation.JoinType;
import dev.stagewrite.query.relation.Operator;
import dev.stagewrite.query.relation.Project;
import dev.stagewrite.query.relation.Relation;
import dev.stagewrite.query.relation.SetOperation;
import dev.stagewrite.query.relation.SharedReference;
import dev.stagewrite.query.relation.SortKey;
import dev.stagewrite.query.relation.Window;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Restores the input order in a correlated subquery, whose join with the outer values loses it.
 * Each batch reads the subquery's inputs whole, so it can number their rows below that join.
 */
final class SubqueryInputOrders {
  private final ExpressionFactory factory;
  private final Predicate<Operator> readsOuterRows;
  private final Set<String> numberColumns = new HashSet<>();

  SubqueryInputOrders(ExpressionFactory factory, Predicate<Operator> readsOuterRows) {
    this.factory = factory;
    this.readsOuterRows = readsOuterRows;
  }

  /** Returns whether {@code operator} computes such row numbers. */
  boolean isAddedWindow(Operator operator) {
    return operator instanceof Window window && numberColumns.containsAll(window.calls().keySet());
  }

  /** Returns {@code operator} with the row numbers as its last sort key, if it follows them. */
  Operator addInputOrder(Operator operator) {
    if (!followsInputOrder(operator)) {
      return operator;
    }
    List<String> number = List.of(factory.createColumn());
    Operator input = exportRowNumbers(operator.listInputs().get(0), number.get(0));
    if (!input.listColumns().containsAll(number)) {
      return operator;
    }
    if (operator instanceof Aggregate aggregate) {
      return new Aggregate(
          input,
          aggregate.keys(),
          aggregate.calls(),
          SortKey.appendColumns(aggregate.inputOrder(), number));
    }
    if (operator instanceof Window window) {
      return new Window(
          input, window.keys(), window.calls(), SortKey.appendColumns(window.inputOrder(), number));
    }
    Distinct distinct = (Distinct) operator;
    return new Distinct(input, distinct.keys(), SortKey.appendColumns(distinct.order(), number));
  }

  /** Above a UNION ALL, an operator sorts by the branch's index, in which a branch's rows tie. */
  private static boolean followsInputOrder(Operator operator) {
    boolean exposesOrder =
        (operator instanceof Aggregate aggregate
                && aggregate.calls().values().stream()
                    .anyMatch(
                        call -> AggregateCall.ORDER_SENSITIVE_FUNCTIONS.contains(call.name())))
            || (operator instanceof Window window && !window.keys().isEmpty())
            || (operator instanceof Distinct distinct
                && !distinct.keys().containsAll(distinct.listColumns()));
    return exposesOrder
        && (operator.isOrderSensitive()
            || operator.streamOperators().anyMatch(SetOperation.class::isInstance));
  }

  /**
   * Returns {@code rows} with their numbers as {@code column}, or without if they have no order.
   */
  private Operator exportRowNumbers(Operator rows, String column) {
    if (!readsOuterRows.test(rows)) {
      return numberInput(rows, column);
    }
    // A correlated LIMIT is a window and a filter.
    if (rows instanceof Filter || rows instanceof Window) {
      return rows.mapInputs(input -> exportRowNumbers(input, column));
    }
    if (rows instanceof Project project) {
      Operator input = exportRowNumbers(project.input(), column);
      return input.listColumns().contains(column)
          ? new Project(input, appendColumn(project.keptColumns(), column), project.items())
          : rows;
    }
    if (rows instanceof SetOperation union && union.isConcatenation()) {
      return exportBranchNumbers(union, column);
    }
    return rows instanceof Join join && join.type() == JoinType.INNER
        ? join.mapInputs(input -> readsOuterRows.test(input) ? input : numberInput(input, column))
        : rows;
  }

  /** Numbers uncorrelated {@code rows} only if every batch reads them in the same order. */
  private Operator numberInput(Operator rows, String column) {
    if (!isAddedWindow(rows)
        && !SharedReference.listAllOperators(rows).stream().allMatch(Determinism::repeatsOrder)) {
      return rows;
    }
    numberColumns.add(column);
    return DeduplicationPlanner.numberRows(rows, column);
  }

  private Operator exportBranchNumbers(SetOperation union, String column) {
    List<Relation> branches = new ArrayList<>();
    for (Relation branch : union.branches()) {
      String number = factory.createColumn();
      Operator rows = exportRowNumbers(branch.operator(), number);
      if (!rows.listColumns().contains(number)) {
        rows = Project.addColumns(rows, Map.of(number, Expression.of("CAST(0 AS BIGINT)")));
      }
      branches.add(new Relation(rows, appendColumn(branch.columns(), number), branch.order()));
    }
    return new SetOperation(union.keyword(), branches, appendColumn(union.columns(), column));
  }

  private static List<String> appendColumn(List<String> columns, String column) {
    return Stream.concat(columns.stream(), Stream.of(column)).toList();
  }
}
