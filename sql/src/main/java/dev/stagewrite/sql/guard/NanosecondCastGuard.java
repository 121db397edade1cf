package dev.stagewrite.sql.guard;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.sql.analysis.AnalysisContext;
import dev.stagewrite.sql.analysis.BoundExpression;
import dev.stagewrite.sql.analysis.BoundPlan;
import dev.stagewrite.sql.analysis.Expressions;
import dev.stagewrite.sql.rewrite.QueryEditor;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.SqlExpression.Lambda;
import dev.stagewrite.sql.syntax.SqlExpression.Literal;
import dev.stagewrite.sql.syntax.SqlExpression.Star;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Converts a DATE or TIMESTAMP to TIMESTAMPTZ where DuckDB would cast it to TIMESTAMPTZ_NS, which
 * it does in UTC whatever the time zone. Refuses a query whose bound plan still has such a cast.
 */
public final class NanosecondCastGuard {
  private static final String[] LOCAL_TYPES = {
    "DATE", "TIMESTAMP", "TIMESTAMP_S", "TIMESTAMP_SEC", "TIMESTAMP_MS"
  };

  /**
   * The casts to TIMESTAMPTZ_NS of local values: the direct ones, and those through TIMESTAMPTZ.
   */
  private record CastCounts(long directCount, long indirectCount) {}

  private NanosecondCastGuard() {}

  public static AnalysisContext rewriteQuery(AnalysisContext context) {
    if (context.getEngine().isUtc()) {
      return context;
    }
    QueryEditor editor = new QueryEditor(context);
    List<SqlExpression> targets = new ArrayList<>();
    AnalysisContext result = context;
    CastCounts counts = countCasts(context.getPlan());
    // The bound plan does not locate its casts in the text, so each expression is tried.
    for (SqlExpression node : context.findNodes(SqlExpression.class)) {
      if (counts.directCount() == 0
          || node instanceof Literal
          || node instanceof Star
          || node instanceof Lambda) {
        continue;
      }
      targets.add(node);
      AnalysisContext candidate =
          editor.rewriteTargets(
              SqlExpression.class,
              targets,
              target -> editor.createExpression("$1::TIMESTAMPTZ", target));
      CastCounts newCounts = countCasts(candidate.tryBind());
      long replacedCount = counts.directCount() - newCounts.directCount();
      // The cast stays only if it is the operand of formerly direct casts.
      if (replacedCount > 0
          && replacedCount == newCounts.indirectCount() - counts.indirectCount()) {
        result = candidate;
        counts = newCounts;
      } else {
        targets.remove(targets.size() - 1);
      }
    }
    if (counts.directCount() > 0) {
      throw StagewriteException.ofInvalidInput(
          "The query converts a DATE or TIMESTAMP to TIMESTAMPTZ_NS, which DuckDB does in UTC and not in the job's time zone. Cast the DATE or TIMESTAMP to TIMESTAMPTZ");
    }
    return result;
  }

  private static CastCounts countCasts(BoundPlan plan) {
    Set<BoundExpression> casts =
        Expressions.toIdentitySet(
            plan
                .findExpressions(
                    node -> node.isCast() && node.type().containsType("TIMESTAMPTZ_NS"))
                .stream());
    // NanosecondGuard has this call in a branch that no local value reaches.
    plan.findExpressions(node -> node.isCall("epoch_ns") && node.getOperand(0).isTryCast())
        .forEach(call -> casts.remove(call.getOperand(0)));
    return new CastCounts(
        casts.stream().filter(NanosecondCastGuard::isCastOfLocalValue).count(),
        casts.stream().filter(cast -> isCastOfLocalValue(cast.getOperand(0))).count());
  }

  /** Also recognizes a cast of the elements of a list, or of the fields of a struct. */
  private static boolean isCastOfLocalValue(BoundExpression node) {
    return node.isCast()
        && node.getOperand(0).type().countTypes(LOCAL_TYPES) > node.type().countTypes(LOCAL_TYPES);
  }
}
