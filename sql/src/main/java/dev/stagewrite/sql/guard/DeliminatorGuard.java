package dev.stagewrite.sql.guard;

import dev.stagewrite.sql.analysis.AnalysisContext;
import dev.stagewrite.sql.analysis.BoundOperator;
import dev.stagewrite.sql.analysis.BoundPlan;
import dev.stagewrite.sql.syntax.ComparisonType;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Tells whether the optimizer {@code deliminator} is right for a query. It turns a correlated
 * subquery into one join, and replaces the outer columns in the subquery by the inner ones that
 * they are compared with. That is wrong for every comparison but an equality.
 */
public final class DeliminatorGuard {

  private DeliminatorGuard() {}

  /**
   * Returns whether every join of the query has only equalities after that optimizer, which runs in
   * DuckDB's binder. It can change the optimizers.
   */
  public static boolean hasOnlyEqualityJoins(AnalysisContext context) {
    BoundPlan plan = context.getPlan();
    // Without a correlated subquery, for which the binder generates CTEs, the plan stays the same.
    if (plan.hasOperator(
        operator ->
            operator.hasKind(
                BoundOperator.Kind.LOGICAL_MATERIALIZED_CTE,
                BoundOperator.Kind.LOGICAL_DELIM_JOIN))) {
      context.getEngine().enableOnlyOptimizers(Set.of("deliminator"));
      plan = BoundPlan.bindSql(context.getEngine(), context.getSql());
    }
    // That optimizer produces no residual predicate, which has no comparison.
    return plan.isValid()
        && plan.getOperators().stream()
            .flatMap(operator -> operator.listConditions().stream())
            .flatMap(condition -> Stream.ofNullable(condition.comparison()))
            .allMatch(
                Set.of(ComparisonType.COMPARE_EQUAL, ComparisonType.COMPARE_NOT_DISTINCT_FROM)
                    ::contains);
  }
}
