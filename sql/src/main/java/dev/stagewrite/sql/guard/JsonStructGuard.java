package dev.stagewrite.sql.guard;

import static dev.stagewrite.sql.guard.JsonFunctionGuard.EDITORS;
import static dev.stagewrite.sql.guard.JsonMarkers.formatCheckedStruct;

import dev.stagewrite.sql.analysis.AnalysisContext;
import dev.stagewrite.sql.rewrite.Let;
import dev.stagewrite.sql.rewrite.QueryEditor;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.SqlExpression.Call;
import dev.stagewrite.sql.syntax.SqlExpression.Cast;
import dev.stagewrite.sql.syntax.SqlExpression.Lambda;
import dev.stagewrite.sql.syntax.SqlExpression.Literal;
import java.util.IdentityHashMap;

/** Writes out the implicit casts of structs and lists with JSON, for {@link JsonFunctionGuard}. */
final class JsonStructGuard {
  private JsonStructGuard() {}

  static AnalysisContext rewriteQuery(AnalysisContext context) {
    if (!context.getPlan().hasExpression(JsonFunctionGuard::isStructToJsonCast)) {
      return context;
    }
    QueryEditor editor = new QueryEditor(context);
    IdentityHashMap<SqlExpression, String> templates = new IdentityHashMap<>();
    // The plan has no types for a lambda, so its operands are checked when it runs.
    String name = Let.formatName(0) + "_checked";
    context.findNodes(Lambda.class).stream()
        .filter(lambda -> lambda.hasKeyword() && !Let.isGenerated(lambda))
        .flatMap(lambda -> lambda.findNodes(Call.class).stream())
        .filter(call -> call.getName().matches(EDITORS + "|->>|json_(extract.*|value)"))
        .flatMap(
            call ->
                call.listOperands().stream()
                    .limit(call.getName().matches(EDITORS) ? call.arguments().size() : 1))
        .filter(operand -> !(operand instanceof Literal || operand instanceof Lambda))
        .filter(operand -> Let.find(operand).isEmpty())
        .forEach(
            operand ->
                templates.put(
                    operand,
                    "invoke(lambda %s: %s, $1)".formatted(name, formatCheckedStruct(name))));
    context
        .getBoundForms()
        .matchCastOperands(JsonFunctionGuard::isStructToJsonCast)
        .keySet()
        .stream()
        .filter(
            node -> !(node instanceof Cast cast && cast.type().getName().equalsIgnoreCase("JSON")))
        .forEach(node -> templates.put(node, "$1::JSON"));
    return editor.rewriteEntries(
        templates, (node, template) -> editor.createExpression(template, node));
  }
}
