package dev.stagewrite.engine;

import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Turns off {@code cte_inlining} for a query in which it copies an operator whose result can differ
 * between two executions. It does that to a CTE with several references, also to those that DuckDB
 * generates for a correlated subquery. Other queries need it: without it, a CTE with one reference
 * is materialized, and a LIMIT cannot end a recursive one.
 */
public final class CteInliningGuard {
  /** Each matches the names of the physical operators that implement one logical operator. */
  private static final List<Pattern> NONDETERMINISTIC_OPERATORS =
      List.of(
          Pattern.compile("SAMPLE"),
          Pattern.compile("LIMIT|TOP_N"),
          Pattern.compile("ORDER_BY|TOP_N"),
          Pattern.compile("GROUP_BY|AGGREGATE"),
          Pattern.compile("WINDOW"),
          Pattern.compile("ASOF"));

  private CteInliningGuard() {}

  /**
   * Enables those of {@code optimizers} that are safe for {@code sql}, whose tables must exist in
   * {@code engine}, and returns them.
   */
  public static Set<String> enableSafeOptimizers(
      Engine engine, String sql, Set<String> optimizers) {
    return choosePlan(engine, sql, optimizers).optimizers();
  }

  /** The optimizers that are safe for a query, and its plan under them. */
  record SafePlan(Set<String> optimizers, PhysicalPlan plan) {}

  /** As {@link #enableSafeOptimizers}, but also returns the plan. */
  static SafePlan choosePlan(Engine engine, String sql, Set<String> optimizers) {
    Set<String> withoutInlining = Optimizers.excludeNames(optimizers, Set.of("cte_inlining"));
    engine.enableOnlyOptimizers(withoutInlining);
    PhysicalPlan original = new PhysicalPlan(engine, sql);
    engine.enableOnlyOptimizers(optimizers);
    if (original.getOperatorNames().stream().noneMatch(name -> name.contains("CTE"))) {
      return new SafePlan(optimizers, original);
    }
    PhysicalPlan inlined = new PhysicalPlan(engine, sql);
    if (!hasCopies(original.getOperatorNames(), inlined.getOperatorNames())) {
      return new SafePlan(optimizers, inlined);
    }
    engine.enableOnlyOptimizers(withoutInlining);
    return new SafePlan(withoutInlining, original);
  }

  private static boolean hasCopies(List<String> original, List<String> inlined) {
    return NONDETERMINISTIC_OPERATORS.stream()
        .map(Pattern::asPredicate)
        .anyMatch(
            matcher ->
                inlined.stream().filter(matcher).count()
                    > original.stream().filter(matcher).count());
  }
}
