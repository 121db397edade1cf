package dev.stagewrite.planner;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.sql.relation.Expression;
import dev.stagewrite.sql.relation.Operator;
import dev.stagewrite.sql.relation.Project;
import dev.stagewrite.sql.relation.Relation;
import dev.stagewrite.sql.relation.Scan;
import dev.stagewrite.sql.relation.SetOperation;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/**
 * How some columns of an operator are computed from one view.
 *
 * @param viewColumns the view's name of each column that is read
 * @param definitions the computed columns, each after those that it reads
 */
record ColumnLineage(Map<String, String> viewColumns, Map<String, Expression> definitions) {
  /** Returns empty if a column is volatile, an aggregate, or depends on another view. */
  static Optional<ColumnLineage> traceColumns(
      Operator root, Collection<String> columns, String viewName) {
    ColumnLineage lineage = new ColumnLineage(new LinkedHashMap<>(), new LinkedHashMap<>());
    return columns.stream().allMatch(column -> lineage.addColumn(root, column, viewName))
        ? Optional.of(lineage)
        : Optional.empty();
  }

  private boolean addColumn(Operator operator, String column, String viewName) {
    if (operator instanceof Scan scan) {
      viewColumns.put(column, requireNonNull(scan.sourceColumns().get(column)));
      return scan.sourceName().equals(viewName);
    }
    if (operator instanceof Project project && project.items().containsKey(column)) {
      return addDefinition(project.input(), column, project.items().get(column), viewName);
    }
    if (operator instanceof SetOperation operation) {
      for (Relation branch : operation.branches()) {
        if (branch
            .operator()
            .streamOperators()
            .anyMatch(other -> other instanceof Scan scan && scan.sourceName().equals(viewName))) {
          return addDefinition(
              branch.operator(),
              column,
              Expression.ofColumn(branch.columns().get(operation.columns().indexOf(column))),
              viewName);
        }
      }
      return false;
    }
    return operator.listInputs().stream()
        .filter(input -> input.listColumns().contains(column))
        .findFirst()
        .map(input -> addColumn(input, column, viewName))
        .orElse(false);
  }

  private boolean addDefinition(
      Operator input, String column, Expression expression, String viewName) {
    if (expression.isVolatile()
        || expression.hasUnnest()
        || !expression.getColumns().stream()
            .allMatch(operand -> addColumn(input, operand, viewName))) {
      return false;
    }
    if (!expression.getColumns().contains(column)) {
      definitions.put(column, expression);
    }
    return true;
  }

  /** Returns whether every traced column copies a column of the view. */
  boolean isCopy() {
    return definitions.values().stream()
        .allMatch(expression -> expression.findColumn().isPresent());
  }

  /** Returns a query that adds the computed columns to {@code rowsSql}. */
  String formatQuery(String rowsSql) {
    String sql = rowsSql;
    for (Map.Entry<String, Expression> definition : definitions.entrySet()) {
      sql =
          "SELECT *, %s AS %s FROM (%s)"
              .formatted(definition.getValue().getSql(), definition.getKey(), sql);
    }
    return sql;
  }
}
