package dev.stagewrite.planner.assignment;

import dev.stagewrite.sql.analysis.AnalysisContext;
import dev.stagewrite.sql.analysis.BoundExpression;
import dev.stagewrite.sql.analysis.Expressions;
import dev.stagewrite.sql.rewrite.QueryEditor;
import dev.stagewrite.sql.syntax.SqlExpression.Cast;
import java.util.Optional;

/**
 * Makes the explicit casts of columns visible in a bound plan, which has no locations in a lambda,
 * and omits a cast to its operand's own type.
 */
final class CastMarkers {
  private static final String FIELD_NAME = "stagewrite_cast";
  private static final String TEMPLATE =
      "struct_extract(struct_pack(%1$s := $1), '%1$s')".formatted(FIELD_NAME);

  private CastMarkers() {}

  /** Returns {@code query} with the markers, or without them if it would not bind. */
  static AnalysisContext markCasts(AnalysisContext query) {
    QueryEditor editor = new QueryEditor(query);
    AnalysisContext marked =
        editor.rewriteMatches(
            Cast.class, Expressions::readsColumn, cast -> editor.createExpression(TEMPLATE, cast));
    return marked.tryBind().isValid() ? marked : query;
  }

  /** If {@code node} is a marker, returns its cast, or the operand of an omitted cast. */
  static Optional<BoundExpression> findMarkedCast(BoundExpression node) {
    return node.isCall("struct_extract")
            && node.getOperand(1).getConstantText().equals(FIELD_NAME)
            && node.getOperand(0).isCall("struct_pack")
        ? Optional.of(node.getOperand(0).getOperand(0))
        : Optional.empty();
  }
}
