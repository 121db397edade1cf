package dev.stagewrite.sql.relation;

import dev.stagewrite.sql.syntax.SqlExpression;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/** Gives expressions columns of their own, so that an operator's keys are columns. */
final class ProjectionBuilder {
  private final ExpressionFactory factory;
  private final Map<SqlExpression, String> columnsByTree = new HashMap<>();
  private final Map<String, Expression> items = new LinkedHashMap<>();

  ProjectionBuilder(ExpressionFactory factory) {
    this.factory = factory;
  }

  /** Returns the column of a select item. Two calls of a volatile function are two columns. */
  String addItem(SqlExpression tree) {
    return addExpression(tree, true);
  }

  /** Returns the column of a key, which is that of an equal item or key if there is one. */
  String addKey(SqlExpression tree) {
    return addExpression(tree, false);
  }

  private String addExpression(SqlExpression tree, boolean isItem) {
    Expression expression = factory.createExpression(tree);
    String column = expression.findColumn().orElse(columnsByTree.get(tree));
    if (column == null || (isItem && expression.isVolatile())) {
      column = factory.createColumn();
      items.put(column, expression);
      columnsByTree.putIfAbsent(tree, column);
    }
    return column;
  }

  Operator addColumns(Operator input) {
    return Project.addColumns(input, items);
  }
}
