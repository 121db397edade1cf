package dev.stagewrite.engine;

import java.util.Collection;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The optimizers of DuckDB that an engine may run. It is an allowlist, so that an optimizer of a
 * later DuckDB stays off until it has been reviewed. docs/engine.md lists the faults of the others.
 */
public final class Optimizers {
  /** The optimizers of a new engine. */
  public static final Set<String> ALLOWED =
      Set.of(
          "build_side_probe_side",
          "column_lifetime",
          "common_aggregate",
          "common_subexpressions",
          "cte_filter_pusher",
          "cte_inlining",
          "duplicate_groups",
          "empty_result_pullup",
          "expression_rewriter",
          "filter_pullup",
          "filter_pushdown",
          "in_clause",
          "join_filter_pushdown",
          "join_order",
          "limit_pushdown",
          "outer_join_simplification",
          "projection_pullup",
          "redundant_order_keys",
          "reorder_filter",
          "top_n",
          "unnest_rewriter",
          "unused_columns");

  private Optimizers() {}

  /** Returns {@code optimizers} without {@code excludedNames}. */
  public static Set<String> excludeNames(
      Collection<String> optimizers, Collection<String> excludedNames) {
    return optimizers.stream()
        .filter(name -> !excludedNames.contains(name))
        .collect(Collectors.toUnmodifiableSet());
  }
}
