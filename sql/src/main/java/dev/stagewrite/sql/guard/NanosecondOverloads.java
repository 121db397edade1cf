package dev.stagewrite.sql.guard;

import dev.stagewrite.sql.analysis.AnalysisContext;
import dev.stagewrite.sql.analysis.Expressions;
import dev.stagewrite.sql.rewrite.QueryEditor;
import dev.stagewrite.sql.syntax.ComparisonType;
import dev.stagewrite.sql.syntax.OperationType;
import dev.stagewrite.sql.syntax.SqlError;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.SqlExpression.Between;
import dev.stagewrite.sql.syntax.SqlExpression.Call;
import dev.stagewrite.sql.syntax.SqlExpression.Comparison;
import dev.stagewrite.sql.syntax.SqlExpression.Operation;
import dev.stagewrite.sql.syntax.SqlNode;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Rewrites the differences, date functions and comparisons that DuckDB binds for microsecond
 * timestamps but not for nanosecond ones. The binder's error gives their location and types.
 */
public final class NanosecondOverloads {
  private static final Pattern CALL_ERROR_PATTERN =
      Pattern.compile("No function matches [^']*'([^(]+)\\(([^']*TIMESTAMP(?:TZ)?_NS[^']*)\\)'");
  private static final Pattern COMPARISON_ERROR_PATTERN =
      Pattern.compile(
          "Cannot (?:compare|mix) values of type (?:(TIMESTAMP_NS) and (?:type )?TIMESTAMP WITH TIME ZONE"
              + "|TIMESTAMP WITH TIME ZONE and (?:type )?TIMESTAMP_NS) ");

  /** The microseconds at or before, and at or after, the TIMESTAMP_NS value $1. */
  private static final String FLOOR =
      NanosecondConversions.formatScalar("$1", "TIMESTAMP_NS") + "::TIMESTAMPTZ";

  private static final String CEILING =
      FLOOR + " + to_microseconds(CASE WHEN epoch_ns($1) % 1000 <> 0 THEN 1 ELSE 0 END)";

  private final AnalysisContext context;
  private final QueryEditor editor;

  private NanosecondOverloads(AnalysisContext context) {
    this.context = context;
    editor = new QueryEditor(context);
  }

  public static AnalysisContext rewriteQuery(AnalysisContext context) {
    return context
        .tryBind()
        .findError()
        .filter(error -> NanosecondGuard.hasNanosecondColumn(context.getInputs()))
        .map(error -> new NanosecondOverloads(context).rewriteRejectedExpression(error))
        .filter(result -> !result.getSql().equals(context.getSql()))
        .map(NanosecondOverloads::rewriteQuery)
        .orElse(context);
  }

  private AnalysisContext rewriteRejectedExpression(SqlError error) {
    Matcher call = CALL_ERROR_PATTERN.matcher(error.message());
    if (call.lookingAt()) {
      return rewriteCopies(
          node ->
              node.isCall(call.group(1)) && context.getSpan(node).offset() == error.span().offset(),
          node -> truncateArguments((Call) node, List.of(call.group(2).split(", "))));
    }
    Matcher comparison = COMPARISON_ERROR_PATTERN.matcher(error.message());
    return comparison.lookingAt()
        ? rewriteCopies(
            node ->
                (node instanceof Comparison || node instanceof Between)
                    && context.getSpan(node).equals(error.span()),
            node ->
                node instanceof Between between
                    ? splitBetween(between)
                    : rewriteComparison((Comparison) node, comparison.group(1) != null))
        : context;
  }

  /**
   * Rewrites the one node that satisfies {@code isRejected}. A select item must still equal its
   * GROUP BY key, so the equal expressions of its query are rewritten too.
   */
  private AnalysisContext rewriteCopies(
      Predicate<SqlExpression> isRejected, Function<SqlExpression, SqlNode> rewriter) {
    List<SqlExpression> rejectedNodes =
        context.findNodes(SqlExpression.class).stream().filter(isRejected).toList();
    if (rejectedNodes.size() != 1) {
      return context;
    }
    SqlExpression rejected = rejectedNodes.get(0);
    List<SqlExpression> copies =
        context.getBoundForms().listCopies(rejected).stream()
            .filter(
                copy ->
                    Expressions.listColumnPaths(copy).equals(Expressions.listColumnPaths(rejected)))
            .toList();
    return editor.rewriteTargets(SqlExpression.class, copies, rewriter);
  }

  private Call truncateArguments(Call call, List<String> types) {
    if (call.arguments().size() != types.size()
        || !(call.isCall("-", "subtract") || NanosecondGuard.isDateFunction(call))) {
      return call;
    }
    Call result = call;
    for (int index = 0; index < types.size(); index++) {
      if (types.get(index).matches("TIMESTAMP(TZ)?_NS")) {
        String template = NanosecondConversions.formatScalar("$1", types.get(index));
        result = result.withOperand(index, editor.createLet(template, call.getOperand(index)));
      }
    }
    return result;
  }

  private static SqlExpression splitBetween(Between between) {
    SqlExpression operand = between.operand();
    return Expressions.isVolatile(operand)
        ? between
        : new Operation(
            OperationType.CONJUNCTION_AND,
            List.of(
                new Comparison(
                    ComparisonType.COMPARE_GREATERTHANOREQUALTO, operand, between.lower()),
                new Comparison(
                    ComparisonType.COMPARE_LESSTHANOREQUALTO, operand, between.upper())));
  }

  /** The result is exact: a fraction of a microsecond still counts. */
  private SqlExpression rewriteComparison(Comparison node, boolean isLeftNanoseconds) {
    String above = CEILING + " > $2";
    String below = FLOOR + " < $2";
    String greater = isLeftNanoseconds ? above : below;
    String less = isLeftNanoseconds ? below : above;
    String template =
        switch (node.type()) {
          case COMPARE_GREATERTHAN -> greater;
          case COMPARE_LESSTHAN -> less;
          case COMPARE_GREATERTHANOREQUALTO -> "NOT (" + less + ")";
          case COMPARE_LESSTHANOREQUALTO -> "NOT (" + greater + ")";
          case COMPARE_NOTEQUAL -> above + " OR " + below;
          case COMPARE_EQUAL -> FLOOR + " = $2 AND " + CEILING + " = $2";
          default -> "";
        };
    return template.isEmpty()
        ? node
        : editor.createExpression(
            template,
            isLeftNanoseconds ? node.left() : node.right(),
            isLeftNanoseconds ? node.right() : node.left());
  }
}
