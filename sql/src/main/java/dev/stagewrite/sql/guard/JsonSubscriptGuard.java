package dev.stagewrite.sql.guard;

import static dev.stagewrite.engine.JsonNumberFunction.MARK_RESPELLED;

import dev.stagewrite.engine.type.SqlTypes;
import dev.stagewrite.sql.analysis.AnalysisContext;
import dev.stagewrite.sql.analysis.BoundExpression;
import dev.stagewrite.sql.analysis.Expressions;
import dev.stagewrite.sql.arithmetic.CapturedValues;
import dev.stagewrite.sql.rewrite.Let;
import dev.stagewrite.sql.rewrite.QueryEditor;
import dev.stagewrite.sql.syntax.FromItem;
import dev.stagewrite.sql.syntax.Item;
import dev.stagewrite.sql.syntax.OperationType;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.SqlExpression.ColumnReference;
import dev.stagewrite.sql.syntax.SqlExpression.Lambda;
import dev.stagewrite.sql.syntax.SqlExpression.Literal;
import dev.stagewrite.sql.syntax.SqlExpression.Operation;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Keeps the numbers that a dot or a subscript in a lambda reads from JSON. The plan does not locate
 * those lookups, so the operand of each dot and subscript is marked if its type is JSON. A lookup
 * that is known to read no JSON stays unchanged, because it can be a key of GROUP BY.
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
    if (!context.hasNode(Lambda.class, Lambda::hasKeyword) || !mayHaveSubscript(context)) {
      return context;
    }
    IdentityHashMap<SqlExpression, UnaryOperator<SqlExpression>> targets = new IdentityHashMap<>();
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
    QueryEditor editor = new QueryEditor(context);
    CapturedValues captures = new CapturedValues(context);

    for (Lambda lambda : lambdas) {
      for (SqlExpression node : lambda.body().findNodes(SqlExpression.class)) {

        if (node instanceof ColumnReference name && name.path().size() > 1) {
          int nameCount =
              captures
                  .findFieldPathLength(name)
                  .orElse(tableNames.contains(SqlTypes.foldName(name.path().get(0))) ? 2 : 1);
          targets.put(node, unused -> rewriteName(editor, name, nameCount));
        } else if (node instanceof Operation subscript
            && (node.isOperation(OperationType.ARRAY_EXTRACT)
                || node.isOperation(OperationType.STRUCT_EXTRACT))
            && !captures.hasNestedType(subscript.operands().get(0))) {
          // The key of a struct must stay a constant, and no rule edits the body of a Let.
          SqlExpression key = subscript.operands().get(1);
          boolean isBound =
              Expressions.readsColumn(key) && !(captures.expandAliases(key) instanceof Literal);
          targets.put(node, edited -> rewriteSubscript(editor, (Operation) edited, isBound));
        }
      }
    }
    return editor.rewriteEntries(targets, (node, rewriter) -> rewriter.apply(node));
  }

  /** DuckDB folds a computed constant subscript to a path that an arrow could have too. */
  private static boolean mayHaveSubscript(AnalysisContext context) {
    return context.getPlan().hasExpression(JsonSubscriptGuard::isSubscript)
        || (context.hasNode(Operation.class, JsonSubscriptGuard::hasComputedConstantKey)
            && context.getPlan().hasExpression(bound -> bound.isCall("json_extract")));
  }

  private static boolean hasComputedConstantKey(Operation node) {
    return node.isOperation(OperationType.ARRAY_EXTRACT)
        && !(node.operands().get(1) instanceof Literal)
        && !Expressions.readsColumn(node.operands().get(1));
  }

  private static boolean isSubscript(BoundExpression bound) {
    return bound.isCall("json_extract")
        && (!bound.getOperand(1).isConstant()
            || bound.getOperand(1).getConstantText().matches("(?s)\\$(\\.\"|\\[).*"));
  }

  private static SqlExpression rewriteSubscript(
      QueryEditor editor, Operation subscript, boolean isBound) {
    SqlExpression key = subscript.operands().get(1);
    return guardLookup(
        editor,
        subscript.operands().get(0),
        isBound ? List.of(new Item(KEY, key)) : List.of(),
        new Operation(
            subscript.type(),
            List.of(new ColumnReference(CONTAINER), isBound ? new ColumnReference(KEY) : key)));
  }

  /** The first {@code nameCount} names of {@code node} are the container. */
  private static SqlExpression rewriteName(
      QueryEditor editor, ColumnReference node, int nameCount) {
    List<String> path = node.path();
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
