package dev.stagewrite.engine;

import java.util.Set;

/**
 * The settings under which the physical plan of one query avoids DuckDB's defects.
 *
 * @param nestedLoopThreshold a join without an equality runs nested loops if an input has fewer
 *     rows
 */
public record PhysicalSettings(Set<String> optimizers, long nestedLoopThreshold) {
  /**
   * Chooses the settings for {@code sql}, whose tables must exist in {@code engine}, with a subset
   * of {@code optimizers}. They hold for inputs of every size. Call {@link #applySettings} next.
   */
  public static PhysicalSettings chooseSettings(Engine engine, String sql, Set<String> optimizers) {
    engine.setNestedLoopThreshold(0);
    CteInliningGuard.SafePlan safe = CteInliningGuard.choosePlan(engine, sql, optimizers);
    return new PhysicalSettings(
        safe.optimizers(),
        safe.plan().getFaultyJoinCount() > 0
            ? Long.MAX_VALUE
            : Engine.DEFAULT_NESTED_LOOP_THRESHOLD);
  }

  /** Configures {@code engine} for all later queries. */
  public void applySettings(Engine engine) {
    engine.enableOnlyOptimizers(optimizers);
    engine.setNestedLoopThreshold(nestedLoopThreshold);
  }
}
