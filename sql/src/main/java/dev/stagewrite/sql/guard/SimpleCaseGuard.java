package dev.stagewrite.sql.guard;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.sql.analysis.AnalysisContext;
import dev.stagewrite.sql.analysis.Expressions;
import dev.stagewrite.sql.rewrite.Let;
import dev.stagewrite.sql.rewrite.QueryEditor;
import dev.stagewrite.sql.syntax.Item;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.SqlExpression.Call;
import dev.stagewrite.sql.syntax.SqlExpression.Case;
import dev.stagewrite.sql.syntax.SqlExpression.ColumnReference;
import dev.stagewrite.sql.syntax.SqlExpression.Comparison;
import dev.stagewrite.sql.syntax.SqlExpression.Literal;
import dev.stagewrite.sql.syntax.TextSpan;
import java.util.List;

/**
 * DuckDB's parser copies the operand of {@code CASE x WHEN ...} into each condition. This evaluates
 * a volatile one once. Only the locations in the user's text show that they are copies.
 */
public final class SimpleCaseGuard {
  private SimpleCaseGuard() {}

  public static AnalysisContext rewriteQuery(AnalysisContext context) {
    return new QueryEditor(context)
        .rewriteMatches(
            Case.class,
            node ->
                copiesOperand(context, node)
                    && Expressions.isVolatile(getOperand(node.branches().get(0))),
            SimpleCaseGuard::bindOperand);
  }

  /** Returns whether each condition of {@code node} compares a copy of one operand. */
  public static boolean copiesOperand(AnalysisContext context, Case node) {
    return node.branches().size() > 1
        && node.branches().stream().allMatch(branch -> branch.condition() instanceof Comparison)
        && (Expressions.isVolatile(getOperand(node.branches().get(0)))
            || Expressions.readsColumn(getOperand(node.branches().get(0))))
        && listSpans(context, node.branches().get(0))
            .equals(listSpans(context, node.branches().get(1)));
  }

  private static SqlExpression getOperand(Case.When branch) {
    return ((Comparison) branch.condition()).left();
  }

  private static List<TextSpan> listSpans(AnalysisContext context, Case.When branch) {
    return getOperand(branch).findNodes(SqlExpression.class).stream()
        .map(context::getSpan)
        .toList();
  }

  private static SqlExpression bindOperand(Case node) {
    ColumnReference value = new ColumnReference(Let.formatName(1));
    Case body =
        new Case(
            node.branches().stream()
                .map(
                    branch -> {
                      Comparison condition = (Comparison) branch.condition();
                      return new Case.When(
                          new Comparison(condition.type(), value, requireSimple(condition.right())),
                          requireSimple(branch.result()));
                    })
                .toList(),
            requireSimple(node.otherwise()));
    return new Let(List.of(new Item(value.getName(), getOperand(node.branches().get(0)))), body)
        .toCall();
  }

  /** No later rule edits the body of a Let, so it may have nothing that needs one. */
  private static SqlExpression requireSimple(SqlExpression node) {
    if (node instanceof Call call && call.isCall("-") && call.arguments().size() == 1) {
      requireSimple(call.getOperand(0));
    } else if (!(node instanceof Literal || node instanceof ColumnReference)) {
      throw StagewriteException.ofInvalidInput(
          "DuckDB evaluates random() or a similar function in the operand of CASE again for each WHEN. Compute the operand in a subquery of FROM");
    }
    return node;
  }
}
