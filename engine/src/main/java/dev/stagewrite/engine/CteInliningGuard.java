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
    Set<String> withoutInlining = Optimizers.excludeNames(optimizers, Set.of("cte_inlining"));
    List<String> original = listOperators(engine, sql, withoutInlining);
    boolean isSafe =
        original.stream().noneMatch(name -> name.contains("CTE"))
            || !hasCopies(original, listOperators(engine, sql, optimizers));
    Set<String> safeOptimizers = isSafe ? optimizers : withoutInlining;
    engine.enableOnlyOptimizers(safeOptimizers);
    return safeOptimizers;
  }

  private static List<String> listOperators(Engine engine, String sql, Set<String> optimizers) {
    engine.enableOnlyOptimizers(optimizers);
    return new PhysicalPlan(engine, sql).getOperatorNames();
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
