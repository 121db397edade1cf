package dev.stagewrite.query.guard;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stagewrite.query.analysis.PlanJson;
import dev.stagewrite.query.engine.Engine;
import java.util.Set;

/**
 * Tells whether the optimizer {@code deliminator} is right for a query. It turns a correlated
 * subquery into one join, and replaces the outer columns in the subquery by the inner ones that
 * they are compared with. That is wrong for every comparison but an equality.
 */
public final class DeliminatorGuard {
  /** INVALID marks a residual predicate, which that optimizer does not produce. */
  private static final Set<String> SAFE_COMPARISONS =
      Set.of("COMPARE_EQUAL", "COMPARE_NOT_DISTINCT_FROM", "INVALID");

  private DeliminatorGuard() {}

  /**
   * Returns whether every join of {@code sql} has only equalities after that optimizer, which runs
   * in DuckDB's binder. The inputs must be tables of {@code engine}. It changes the optimizers.
   */
  public static boolean hasOnlyEqualityJoins(Engine engine, String sql) {
    engine.enableOnlyOptimizers(Set.of("deliminator"));
    JsonNode plan = PlanJson.bindSql(engine, sql);
    return plan.has("plans")
        && PlanJson.listObjects(plan).stream()
            .flatMap(operator -> operator.path("conditions").valueStream())
            .allMatch(
                condition -> SAFE_COMPARISONS.contains(condition.path("comparison").asText()));
  }
}
