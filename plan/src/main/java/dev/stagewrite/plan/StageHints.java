package dev.stagewrite.plan;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What may make a query stage faster. The result is right whichever hints are used.
 *
 * @param disabledOptimizers the names of DuckDB's optimizers that a batch does not run
 * @param joinOptions the joins of two PARTITIONED sources
 * @param unreducedSql if the last operator is a partial aggregate, DISTINCT or top-N: a query of
 *     the same columns without that operator. Either query is right for any batch.
 * @param heapJoin a join that a batch may compute without DuckDB
 * @param repeatedKeys a source from which a batch may drop rows
 * @param attachedMatches a join by position for which a batch needs no hash table
 */
public record StageHints(
    List<String> disabledOptimizers,
    List<JoinOption> joinOptions,
    @Nullable String unreducedSql,
    @Nullable HeapJoin heapJoin,
    @Nullable RepeatedKeys repeatedKeys,
    @Nullable AttachedMatches attachedMatches) {
  /** No hints. */
  public static final StageHints NONE = of(List.of(), List.of(), null);

  /** Returns the hints of the arguments. */
  public static StageHints of(
      List<String> disabledOptimizers,
      List<JoinOption> joinOptions,
      @Nullable String unreducedSql) {
    return new StageHints(disabledOptimizers, joinOptions, unreducedSql, null, null, null);
  }

  /** Returns these hints with another {@link #unreducedSql}. */
  public StageHints withUnreducedSql(@Nullable String sql) {
    return new StageHints(
        disabledOptimizers, joinOptions, sql, heapJoin, repeatedKeys, attachedMatches);
  }
}
