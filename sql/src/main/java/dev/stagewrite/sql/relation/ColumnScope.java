package dev.stagewrite.sql.relation;

import dev.stagewrite.sql.syntax.FromItem;
import dev.stagewrite.sql.syntax.NodeMapper;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.SqlExpression.ColumnReference;
import dev.stagewrite.sql.syntax.SqlExpression.Lambda;
import dev.stagewrite.sql.syntax.SqlExpression.PositionalReference;
import dev.stagewrite.sql.syntax.SqlExpression.Star;
import dev.stagewrite.sql.syntax.SqlExpression.Subquery;
import dev.stagewrite.sql.syntax.SqlNode;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The columns that the FROM clause of one SELECT makes visible, by alias and name. */
final class ColumnScope {
  private final Map<List<String>, String> columns = new HashMap<>();

  /** Adds the columns of a FROM item. */
  void addTable(FromItem table, List<String> tableColumns) {
    List<String> names = table.columnAliases();
    for (int index = 0; index < Math.min(names.size(), tableColumns.size()); index++) {
      columns.put(List.of(table.alias(), names.get(index)), tableColumns.get(index));
    }
  }

  void addMarker(String column) {
    if (columns.put(List.of(SqlPrinter.MARKER_NAME), column) != null) {
      throw new UnsupportedPlanException("two mark joins in one FROM clause");
    }
  }

  /** Returns {@code tree} with references to the operators' columns. */
  <T extends SqlNode> T resolveColumns(T tree) {
    return createResolver(Set.of()).mapChild(tree);
  }

  /** Returns the resolved operands of the outermost ANDs of {@code condition}. */
  List<SqlExpression> resolveConjuncts(@Nullable SqlExpression condition) {
    return condition == null ? List.of() : resolveColumns(condition).listConjuncts();
  }

  private NodeMapper createResolver(Set<String> parameters) {
    return node -> resolveNode(node, parameters);
  }

  private SqlNode resolveNode(SqlNode node, Set<String> parameters) {
    if (node instanceof ColumnReference reference) {
      return resolveReference(reference, parameters);
    }
    if (node instanceof Subquery || node instanceof Star || node instanceof PositionalReference) {
      throw new UnsupportedPlanException(
          "an expression of class " + node.getClass().getSimpleName());
    }
    if (!(node instanceof Lambda lambda)) {
      return createResolver(parameters).replaceChildren(node);
    }
    Set<String> visibleParameters = new HashSet<>(parameters);
    lambda
        .parameters()
        .findNodes(ColumnReference.class)
        .forEach(name -> visibleParameters.add(name.path().get(0)));
    if (visibleParameters.stream().anyMatch(ExpressionFactory::isColumnName)) {
      throw new UnsupportedPlanException(
          "a reserved name among the lambda parameters " + visibleParameters);
    }
    return new Lambda(
        lambda.parameters(),
        createResolver(visibleParameters).mapChild(lambda.body()),
        lambda.hasKeyword());
  }

  /** Names after the first two select the fields of a struct. */
  private ColumnReference resolveReference(ColumnReference reference, Set<String> parameters) {
    List<String> key = reference.path().stream().limit(2).toList();
    String column = columns.get(key);
    if (column == null && !parameters.contains(key.get(0))) {
      throw new UnsupportedPlanException("the outer reference " + reference.path());
    }
    return column == null ? reference : SyntaxTrees.replacePrefix(reference, key.size(), column);
  }
}
