package dev.stagewrite.sql.guard;

import static dev.stagewrite.engine.JsonNumberFunction.MARK_RESPELLED;

import dev.stagewrite.engine.type.SqlTypes;
import dev.stagewrite.sql.analysis.AnalysisContext;
import dev.stagewrite.sql.analysis.BoundExpression;
import dev.stagewrite.sql.analysis.Expressions;
import dev.stagewrite.sql.rewrite.Let;
import dev.stagewrite.sql.rewrite.QueryEditor;
import dev.stagewrite.sql.syntax.FromItem;
import dev.stagewrite.sql.syntax.Item;
import dev.stagewrite.sql.syntax.OperationType;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.SqlExpression.ColumnReference;
import dev.stagewrite.sql.syntax.SqlExpression.Lambda;
import dev.stagewrite.sql.syntax.SqlExpression.Operation;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Keeps the numbers that a dot or a subscript in a lambda reads from JSON. The plan does not locate
 * those lookups, so the operand of each dot and subscript is marked if its type is JSON.
 */
final class JsonSubscriptGuard {
  private static final String CONTAINER = Let.formatName(0) + "_container";
  private static final String KEY = Let.formatName(0) + "_key";
  private static final String IF_JSON =
      "CASE WHEN typeof($1) = 'JSON' THEN cast_to_type(%s, $1) ELSE $1 END";
  private static final String MARK_TEMPLATE =
      IF_JSON.formatted(JsonMarkers.formatMarkedDocument("$1", MARK_RESPELLED));
  private static final String RESTORE_TEMPLATE =
      IF_JSON.formatted("coalesce(" + JsonMarkers.removeMarkers("$1") + "::JSON, $1::JSON)");

  private JsonSubscriptGuard() {}

  static AnalysisContext rewriteQuery(AnalysisContext context) {
    if (!context.hasNode(Lambda.class, Lambda::hasKeyword)
        || !context.getPlan().hasExpression(JsonSubscriptGuard::isSubscript)) {
      return context;
    }
    // For a dotted name, the number of its first names that are the container.
    IdentityHashMap<SqlExpression, Integer> targets = new IdentityHashMap<>();
    List<Lambda> lambdas =
        context.findNodes(Lambda.class).stream()
            .filter(lambda -> lambda.hasKeyword() && !Let.isGenerated(lambda))
            .toList();
    Set<String> parameterNames =
        lambdas.stream()
            .flatMap(lambda -> lambda.parameters().findNodes(ColumnReference.class).stream())
            .map(parameter -> SqlTypes.foldName(parameter.getName()))
            .collect(Collectors.toSet());
    Set<String> tableNames =
        context.findNodes(FromItem.class).stream()
            .map(table -> table.getName().isEmpty() ? "unnamed_subquery" : table.getName())
            .map(SqlTypes::foldName)
            .filter(name -> !parameterNames.contains(name))
            .collect(Collectors.toSet());
    for (Lambda lambda : lambdas) {
      for (SqlExpression node : lambda.body().findNodes(SqlExpression.class)) {
        if (node instanceof ColumnReference name) {
          targets.put(node, tableNames.contains(SqlTypes.foldName(name.path().get(0))) ? 2 : 1);
        } else if (node.isOperation(OperationType.ARRAY_EXTRACT)
            || node.isOperation(OperationType.STRUCT_EXTRACT)) {
          targets.put(node, 0);
        }
      }
    }
    QueryEditor editor = new QueryEditor(context);
    return editor.rewriteEntries(
        targets, (node, nameCount) -> rewriteNode(editor, node, nameCount));
  }

  private static boolean isSubscript(BoundExpression bound) {
    return bound.isCall("json_extract")
        && (!bound.getOperand(1).isConstant()
            || bound.getOperand(1).getConstantText().matches("(?s)\\$(\\.\"|\\[).*"));
  }

  private static SqlExpression rewriteNode(QueryEditor editor, SqlExpression node, int nameCount) {
    if (node instanceof Operation subscript) {
      SqlExpression key = subscript.operands().get(1);
      // The key of a struct must stay a constant, and no rule edits the body of a Let.
      boolean isBound = Expressions.readsColumn(key);
      return guardLookup(
          editor,
          subscript.operands().get(0),
          isBound ? List.of(new Item(KEY, key)) : List.of(),
          new Operation(
              subscript.type(),
              List.of(new ColumnReference(CONTAINER), isBound ? new ColumnReference(KEY) : key)));
    }
    List<String> path = ((ColumnReference) node).path();
    if (path.size() <= nameCount) {
      return node;
    }
    SqlExpression result = new ColumnReference(path.subList(0, nameCount));
    for (String name : path.subList(nameCount, path.size())) {
      result =
          guardLookup(editor, result, List.of(), new ColumnReference(List.of(CONTAINER, name)));
    }
    return result;
  }

  private static SqlExpression guardLookup(
      QueryEditor editor, SqlExpression container, List<Item> keys, SqlExpression lookup) {
    Item marked = new Item(CONTAINER, editor.createLet(MARK_TEMPLATE, container));
    return editor.createLet(
        RESTORE_TEMPLATE,
        new Let(Stream.concat(Stream.of(marked), keys.stream()).toList(), lookup).toCall());
  }
}
