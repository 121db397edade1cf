package dev.stagewrite.query.guard;

import dev.stagewrite.query.analysis.BoundPlan;
import dev.stagewrite.query.engine.Engine;
import dev.stagewrite.query.syntax.ComparisonType;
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
   * Returns whether every join of {@code sql} has only equalities after that optimizer, which runs
   * in DuckDB's binder. The inputs must be tables of {@code engine}. It changes the optimizers.
   */
  public static boolean hasOnlyEqualityJoins(Engine engine, String sql) {
    engine.enableOnlyOptimizers(Set.of("deliminator"));
    BoundPlan plan = BoundPlan.bindSql(engine, sql);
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
