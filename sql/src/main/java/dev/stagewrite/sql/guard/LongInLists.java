package dev.stagewrite.sql.guard;

import dev.stagewrite.core.Json;
import dev.stagewrite.sql.analysis.AnalysisContext;
import dev.stagewrite.sql.analysis.Expressions;
import dev.stagewrite.sql.rewrite.QueryEditor;
import dev.stagewrite.sql.syntax.OperationType;
import dev.stagewrite.sql.syntax.QueryBody.Select;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.SqlExpression.ColumnReference;
import dev.stagewrite.sql.syntax.SqlExpression.Literal;
import dev.stagewrite.sql.syntax.SqlExpression.Operation;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Turns a filter's long IN list of literals into a subquery over one JSON text. The syntax trees
 * and plans of 100,000 literals take gigabytes, and every batch would parse the list again.
 */
public final class LongInLists {
  private static final int MINIMUM_LENGTH = 1_000;
  private static final Pattern BIGINT_PATTERN = Pattern.compile("-?[0-9]{1,18}");

  private LongInLists() {}

  public static AnalysisContext rewriteQuery(AnalysisContext context) {
    List<Operation> lists =
        context.findNodes(Select.class).stream()
            .flatMap(select -> Stream.ofNullable(select.where()))
            .flatMap(LongInLists::streamLists)
            .toList();
    if (lists.isEmpty()) {
      return context;
    }

    QueryEditor editor = new QueryEditor(context);
    AnalysisContext result =
        editor.rewriteTargets(Operation.class, lists, list -> rewriteList(editor, list));
    // A list can be in a lambda, or its literals can need a cast that only literals get.
    return result.getColumns().isEmpty() ? context : result;
  }

  /**
   * A subquery's operand is computed for every row. So it must be a column, which cannot fail,
   * unless no CASE or OR is around the list.
   */
  private static Stream<Operation> streamLists(SqlExpression condition) {
    Set<SqlExpression> conjuncts =
        Expressions.toIdentitySet(
            condition.listConjuncts().stream()
                .map(
                    term ->
                        term.isOperation(OperationType.OPERATOR_NOT)
                            ? ((Operation) term).operands().get(0)
                            : term));
    return condition.findNodes(Operation.class).stream()
        .filter(
            list ->
                isLongList(list)
                    && (conjuncts.contains(list)
                        || list.operands().get(0) instanceof ColumnReference));
  }

  private static boolean isLongList(Operation operation) {
    List<SqlExpression> operands = operation.operands();
    return operation.isOperation(OperationType.COMPARE_IN)
        && operands.size() > MINIMUM_LENGTH
        && (operands.stream()
                .skip(1)
                .allMatch(item -> item.findLiteral(Literal.Kind.STRING).isPresent())
            || operands.stream().skip(1).allMatch(LongInLists::isBigint));
  }

  private static boolean isBigint(SqlExpression item) {
    return item.findLiteral(Literal.Kind.INTEGER)
        .filter(BIGINT_PATTERN.asMatchPredicate())
        .isPresent();
  }

  private static SqlExpression rewriteList(QueryEditor editor, Operation list) {
    List<String> texts =
        list.operands().stream().skip(1).map(item -> ((Literal) item).text()).toList();
    return editor.createExpression(
        "$1 IN (SELECT CAST(value ->> '$' AS %s) FROM json_each($2))"
            .formatted(isBigint(list.operands().get(1)) ? "BIGINT" : "VARCHAR"),
        list.operands().get(0),
        Literal.ofString(Json.MAPPER.valueToTree(texts).toString()));
  }
}
