package dev.stagewrite.planner.refresh;

import dev.stagewrite.sql.relation.Relation;
import dev.stagewrite.sql.relation.SharedQuery;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The operators of one refresh.
 *
 * @param keyIndex the index of the result column by which rows are replaced
 * @param keys the keys whose rows are removed from the base version
 * @param addedRows the query's rows with those keys
 * @param derivedScans the sources that the operators scan beside the inputs, by name
 * @param baseFilter lets the search of the base version skip rows; null if the key has no bounds
 * @param costFraction the expected cost, relative to that of a full run
 */
public record RefreshPlan(
    int keyIndex,
    SharedQuery keys,
    Relation addedRows,
    Map<String, DerivedScan> derivedScans,
    @Nullable RangeFilter baseFilter,
    double costFraction) {
  /**
   * The estimate omits the further stages of a refresh, and rows that its bounds fail to exclude.
   */
  public static final double MAXIMUM_COST_FRACTION = 0.5;
}
