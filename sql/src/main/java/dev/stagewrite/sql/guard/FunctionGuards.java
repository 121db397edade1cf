package dev.stagewrite.sql.guard;

import dev.stagewrite.sql.analysis.AnalysisContext;
import dev.stagewrite.sql.analysis.Expressions;
import dev.stagewrite.sql.rewrite.Let;
import dev.stagewrite.sql.rewrite.QueryEditor;
import dev.stagewrite.sql.syntax.Item;
import dev.stagewrite.sql.syntax.OperationType;
import dev.stagewrite.sql.syntax.OrderKey;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.SqlExpression.Call;
import dev.stagewrite.sql.syntax.SqlExpression.Cast;
import dev.stagewrite.sql.syntax.SqlExpression.Literal;
import dev.stagewrite.sql.syntax.SqlExpression.Operation;
import dev.stagewrite.sql.syntax.SqlExpression.Star;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** Rewrites calls of rare functions. Each rewrite is right for every type. */
public final class FunctionGuards {
  /** The parts of a regular expression that can match only the empty text. */
  private static final Pattern EMPTY_MATCH_PATTERN = Pattern.compile("\\(\\?|\\{0|\\\\Q\\\\E");

  /** The fields of an element that is out of range keep the values of another. */
  private static final String SELECTION_TEMPLATE =
      "list_transform($1, lambda element: CASE WHEN element IS NOT NULL THEN element END)";

  private static final String QUANTILE_TEMPLATE = "least($1, cast_to_type($2, $1))";
  private static final String QUANTILES_TEMPLATE =
      "list_transform($1, lambda estimate: least(estimate, cast_to_type($2, estimate)))";

  /** DuckDB keeps the nulls of a patch if the target is no object, contrary to RFC 7396. */
  private static final String PATCH_TARGET_TEMPLATE =
      "CASE WHEN json_type($1::JSON) <> 'OBJECT' THEN '{}'::JSON ELSE $1::JSON END";

  private final AnalysisContext context;
  private final QueryEditor editor;

  private FunctionGuards(AnalysisContext context) {
    this.context = context;
    editor = new QueryEditor(context);
  }

  public static AnalysisContext rewriteQuery(AnalysisContext context) {
    FunctionGuards guards = new FunctionGuards(context);
    return guards.editor.rewriteNodes(SqlExpression.class, guards::rewriteExpression);
  }

  private SqlExpression rewriteExpression(SqlExpression original, SqlExpression node) {
    if (node instanceof Cast cast && cast.isTry() && cast.type().getName().equals("TIMESTAMP_S")) {
      // DuckDB has no such cast from TIMESTAMP_NS.
      return editor.wrapOperand(cast, cast.operand(), "TRY_CAST($1 AS TIMESTAMP)");
    }
    if (!(node instanceof Call call)) {
      return node;
    }
    return switch (call.getName()) {
      case "arg_min_nulls_last" -> rewriteNullsLast(call, OrderKey.Direction.ASCENDING);
      case "arg_max_nulls_last" -> rewriteNullsLast(call, OrderKey.Direction.DESCENDING);
      // Only the other names of this function reverse the fraction for DESC.
      case "quantile" -> isDescendingAggregate(call) ? call.withName("quantile_disc") : call;
      // The maximum of other random values would be no bound.
      case "approx_quantile" ->
          Expressions.isVolatile(call) ? call : rewriteApproximateQuantile(original, call);
      case "count", "count_star" -> rewriteFilteredCount(call);
      case "json_merge_patch" -> rewriteMergePatch(call);
      case "regexp_matches" -> rewritePattern(call);
      case "list_select", "array_select", "list_where", "array_where" ->
          isLetOperand(original, SELECTION_TEMPLATE)
              ? call
              : editor.createLet(SELECTION_TEMPLATE, call);
      default -> call;
    };
  }

  /** Returns whether the instance {@code original} is $1 in a Let of {@code template}. */
  @SuppressWarnings("ReferenceEquality")
  private boolean isLetOperand(SqlExpression original, String template) {
    return context.hasNode(
        Call.class,
        call ->
            Let.find(call).isPresent()
                && call.getOperand(1) == original
                && editor.matchesTemplate(template, call));
  }

  private SqlExpression rewriteMergePatch(Call call) {
    int count = call.arguments().size();
    if (count < 2
        || JsonFunctionGuard.isGuarded(call)
        || call.hasNode(Operation.class, node -> node.isOperation(OperationType.OPERATOR_UNPACK))) {
      return call;
    }
    Call binaryCall =
        count == 2
            ? call
            : new Call(
                call.getName(),
                List.of(
                    rewriteMergePatch(call.withArguments(call.arguments().subList(0, count - 1))),
                    call.getOperand(count - 1)));
    return editor.wrapOperand(binaryCall, binaryCall.getOperand(0), PATCH_TARGET_TEMPLATE);
  }

  /** As a window function, count(*) tests its filter for each row of each frame. */
  private Call rewriteFilteredCount(Call call) {
    if (call.over() == null
        || call.filter() == null
        || !call.listOperands().stream()
            .allMatch(
                operand ->
                    operand instanceof Star star
                        && star.tableName().isEmpty()
                        && !star.isColumns())) {
      return call;
    }
    Item argument = new Item(editor.createExpression("CASE WHEN $1 THEN 1 END", call.filter()));
    return call.withName("count").withArguments(List.of(argument)).withFilter(null);
  }

  /** When states are combined, one that saw only NULL keys wins as if its key were 0. */
  private static Call rewriteNullsLast(Call call, OrderKey.Direction direction) {
    if (call.arguments().size() != 2) {
      return call;
    }
    List<OrderKey> keys = new ArrayList<>(call.orderKeys());
    keys.add(0, new OrderKey(call.getOperand(1), direction, OrderKey.NullOrder.NULLS_LAST));
    return call.withName("first")
        .withArguments(List.of(new Item(call.getOperand(0))))
        .withOrderKeys(keys);
  }

  static boolean isDescendingAggregate(Call call) {
    return call.over() == null
        && !call.orderKeys().isEmpty()
        && call.orderKeys().get(0).isDescending();
  }

  /** The digest's maximum starts at 0, so a quantile of negative values can exceed them all. */
  private SqlExpression rewriteApproximateQuantile(SqlExpression original, Call call) {
    if (call.arguments().size() != 2 || call.exportsState()) {
      return call;
    }
    String template =
        call.getOperand(1).hasNode(SqlExpression.class, FunctionGuards::createsList)
            ? QUANTILES_TEMPLATE
            : QUANTILE_TEMPLATE;
    return isLetOperand(original, template)
        ? call
        : editor.createLet(
            template,
            call,
            call.withName("max").withArguments(List.of(new Item(call.getOperand(0)))));
  }

  private static boolean createsList(SqlExpression node) {
    return (node instanceof Call call && call.getName().matches("(list|array)_.*"))
        || node.isOperation(OperationType.ARRAY_CONSTRUCTOR)
        || (node instanceof Cast cast && cast.type().getName().matches("LIST|ARRAY"));
  }

  /**
   * The optimizer takes an empty match for an anchor, but leaves a pattern with a capture alone.
   */
  private SqlExpression rewritePattern(Call call) {
    // With the option l, the pattern is plain text.
    boolean isRegularExpression =
        call.arguments().size() == 2
            || (call.arguments().size() == 3
                && call.getOperand(2) instanceof Literal options
                && !options.text().contains("l"));
    return (isRegularExpression
            && Expressions.hasLiteral(call.getOperand(1), EMPTY_MATCH_PATTERN)
            && !Expressions.readsColumn(call.getOperand(1)))
        ? editor.wrapOperand(call, call.getOperand(1), "'()' || $1")
        : call;
  }
}
