package dev.stagewrite.query.guard;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stagewrite.query.analysis.PlanJson;
import dev.stagewrite.query.engine.Engine;
import dev.stagewrite.query.engine.Optimizers;
import java.util.Set;

/**
 * The settings under which the physical plan of one query avoids DuckDB's defects.
 *
 * @param nestedLoopThreshold a join without an equality runs nested loops if an input has fewer
 *     rows
 */
public record PhysicalSettings(Set<String> optimizers, long nestedLoopThreshold) {
  private static final String SIDE_OPTIMIZER = "build_side_probe_side";

  /**
   * Chooses the settings for {@code sql}, whose tables must exist in {@code engine}, with a subset
   * of {@code optimizers}. They hold for inputs of every size. Call {@link #applySettings} next.
   */
  public static PhysicalSettings chooseSettings(Engine engine, String sql, Set<String> optimizers) {
    return chooseSettings(engine, sql, sql, optimizers);
  }

  /** As above, if {@code sql} wraps {@code innerSql} in a LIMIT that needs no row order. */
  public static PhysicalSettings chooseSettings(
      Engine engine, String sql, String innerSql, Set<String> optimizers) {
    engine.setNestedLoopThreshold(0);
    Set<String> safeOptimizers = CteInliningGuard.enableSafeOptimizers(engine, sql, optimizers);
    JsonNode plan = PlanJson.explainSql(engine, sql);
    // A semi-join that builds on the filtered rows emits them in the order of its hash table.
    if (optimizers.contains(SIDE_OPTIMIZER)
        && plan.findValuesAsText("Join Type").stream()
            .anyMatch(type -> type.matches("(RIGHT_)?(SEMI|ANTI)"))
        && InputOrderGuard.mayReadOrder(new TreeEditor(engine).parseQuery(innerSql))) {
      return chooseSettings(
          engine, sql, innerSql, Optimizers.excludeNames(optimizers, Set.of(SIDE_OPTIMIZER)));
    }
    return new PhysicalSettings(
        safeOptimizers,
        RangeJoinGuard.countFaultyJoins(plan) > 0
            ? Long.MAX_VALUE
            : Engine.DEFAULT_NESTED_LOOP_THRESHOLD);
  }

  /** Configures {@code engine} for all later queries. */
  public void applySettings(Engine engine) {
    engine.enableOnlyOptimizers(optimizers);
    engine.setNestedLoopThreshold(nestedLoopThreshold);
  }
}
