package dev.stagewrite.sql.guard;

import dev.stagewrite.sql.analysis.AnalysisContext;
import dev.stagewrite.sql.analysis.Expressions;
import dev.stagewrite.sql.rewrite.Let;
import dev.stagewrite.sql.rewrite.QueryEditor;
import dev.stagewrite.sql.syntax.Item;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.SqlExpression.Call;
import dev.stagewrite.sql.syntax.SqlExpression.Cast;
import java.util.List;
import java.util.Set;

/** Gives a volatile argument one value in the built-in macros that repeat a parameter. */
public final class MacroArgumentGuard {
  static final Set<String> SCALAR_MACROS =
      Set.of(
          "nullif",
          "split_part",
          "array_pop_back",
          "array_to_string",
          "array_to_string_comma_default",
          "format_type");

  static final Set<String> AVERAGE_MACROS = Set.of("wavg", "weighted_avg");

  /** These test whether an argument is NULL, and then evaluate it again. */
  static final Set<String> JSON_MACROS =
      Set.of("json_group_array", "json_group_object", "json_group_structure");

  private static final String JSON_VALUE_TEMPLATE = "coalesce(to_json($1), 'null'::JSON)";
  private static final String JSON_KEY_TEMPLATE =
      "coalesce($1::VARCHAR, error('json_group_object key cannot be NULL'))";

  /** No aggregate but list passes two values of one row to two sums. */
  private static final String PAIRS_TEMPLATE = "list(struct_pack(value := $1, weight := $2))";

  private static final String AVERAGE_TEMPLATE =
      """
      list_sum(list_transform($1, lambda pair: pair['value'] * pair['weight']))
        / list_sum(list_transform($1, lambda pair: CASE WHEN pair['value'] IS NOT NULL THEN pair['weight'] ELSE 0 END))""";

  private MacroArgumentGuard() {}

  public static AnalysisContext rewriteQuery(AnalysisContext context) {
    QueryEditor editor = new QueryEditor(context);
    return editor.rewriteMatches(
        Call.class, MacroArgumentGuard::repeatsVolatileArgument, call -> rewriteCall(editor, call));
  }

  private static boolean repeatsVolatileArgument(Call call) {
    if (AVERAGE_MACROS.contains(call.getName()) && call.arguments().size() == 2) {
      List<SqlExpression> operands = listAverageOperands(call);
      return mayBeNullAtRandom(operands.get(0)) || Expressions.isVolatile(operands.get(1));
    }
    return JSON_MACROS.contains(call.getName())
        ? !JsonFunctionGuard.isGuarded(call)
            && call.listOperands().stream().anyMatch(MacroArgumentGuard::mayBeNullAtRandom)
        : SCALAR_MACROS.contains(call.getName()) && Expressions.isVolatile(call);
  }

  /** Returns the value and the weight, which may be named arguments. */
  private static List<SqlExpression> listAverageOperands(Call call) {
    return call.arguments().get(0).alias().equalsIgnoreCase("weight")
        ? List.of(call.getOperand(1), call.getOperand(0))
        : call.listOperands();
  }

  private static boolean mayBeNullAtRandom(SqlExpression node) {
    if (node instanceof Cast cast && !cast.isTry()) {
      return mayBeNullAtRandom(cast.operand());
    }
    if (node instanceof Call call
        && (call.arguments().isEmpty() || call.isCall("+", "-", "*", "round", "floor"))) {
      return call.listOperands().stream().anyMatch(MacroArgumentGuard::mayBeNullAtRandom);
    }
    return Expressions.isVolatile(node);
  }

  private static SqlExpression rewriteCall(QueryEditor editor, Call call) {
    if (AVERAGE_MACROS.contains(call.getName())) {
      List<SqlExpression> operands = listAverageOperands(call);
      return editor.createLet(
          AVERAGE_TEMPLATE,
          editor.createExpression(PAIRS_TEMPLATE, operands.get(0), operands.get(1)));
    }
    if (SCALAR_MACROS.contains(call.getName())) {
      // The separator of array_to_string must stay a constant.
      return Let.bindOperands(
              call,
              index ->
                  !call.getName().startsWith("array_to_string")
                      || Expressions.isVolatile(call.getOperand(index))
                      || Expressions.readsColumn(call.getOperand(index)))
          .toCall();
    }
    Call result = call;
    for (int index = 0; index < call.arguments().size(); index++) {
      Item argument = call.arguments().get(index);
      boolean isKey =
          argument.alias().isEmpty()
              ? index + 1 < call.arguments().size()
              : argument.alias().equalsIgnoreCase("n");
      String template = isKey ? JSON_KEY_TEMPLATE : JSON_VALUE_TEMPLATE;
      if (mayBeNullAtRandom(argument.expression())) {
        result = (Call) editor.wrapOperand(result, argument.expression(), template);
      }
    }
    return result;
  }
}
