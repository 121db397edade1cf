package dev.stagewrite.planner;

import dev.stagewrite.sql.order.OrderSources;
import dev.stagewrite.sql.relation.Filter;
import dev.stagewrite.sql.relation.OpaqueQuery;
import dev.stagewrite.sql.relation.Operator;
import dev.stagewrite.sql.relation.Project;
import dev.stagewrite.sql.relation.Relation;
import dev.stagewrite.sql.relation.SetOperation;
import dev.stagewrite.sql.relation.SharedReference;
import dev.stagewrite.sql.relation.Sort;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Finds each UNION ALL of a query whose row order reaches an operator that reads it. */
final class OrderedUnions {
  /** Columns identify a union, also in a copy that has fewer of them. */
  private final Set<String> columns = new HashSet<>();

  private final Set<String> visitedQueries = new HashSet<>();

  OrderedUnions(List<Operator> allOperators) {
    allOperators.stream()
        .filter(OrderSources::readsImplicitOrder)
        .forEach(operator -> operator.listInputs().forEach(this::addUnions));
  }

  boolean contains(SetOperation operation) {
    return operation.columns().stream().anyMatch(columns::contains);
  }

  /** Returns {@code union} with an operator that sorts each branch that has an order. */
  static SetOperation sortBranches(SetOperation union) {
    return new SetOperation(
        union.keyword(),
        union.branches().stream()
            .map(
                branch ->
                    new Relation(
                        Sort.sortRows(branch.operator(), branch.order()),
                        branch.columns(),
                        List.of()))
            .toList(),
        union.columns());
  }

  private void addUnions(Operator operator) {
    if (operator instanceof SetOperation union && union.isConcatenation()) {
      columns.addAll(union.columns());
      union.branches().stream()
          .filter(branch -> branch.order().isEmpty())
          .forEach(branch -> addUnions(branch.operator()));
    } else if (operator instanceof SharedReference reference) {
      if (visitedQueries.add(reference.query().name())) {
        addUnions(reference.query().definition());
      }
    } else if (operator instanceof Filter
        || operator instanceof Project
        || (operator instanceof OpaqueQuery opaque && opaque.isRowLocal())) {
      addUnions(operator.listInputs().get(0));
    }
  }
}
