package dev.stagewrite.planner.refresh;

import dev.stagewrite.sql.relation.Operator;
import dev.stagewrite.sql.relation.SharedReference;

/**
 * Bounds the work of planning the refreshes of one query. The rules repeat an input for each outer
 * join and each key, so a chain of joins can grow exponentially.
 */
final class PlanningBudget {
  /** A larger refresh takes seconds to cut into stages, and has hundreds of them. */
  private static final int MAXIMUM_PLAN_OPERATOR_COUNT = 3_000;

  /** The operators of all derived trees, for all keys together. */
  private static final long MAXIMUM_DERIVED_OPERATOR_COUNT = 500_000;

  private long derivedOperatorCount;

  /**
   * Counts the operators of {@code root}, which a rule has derived, and returns it.
   *
   * @throws FullRunException if they, or those of all earlier calls, are too many
   */
  Operator countOperators(Operator root) {
    int operatorCount = SharedReference.listAllOperators(root).size();
    derivedOperatorCount += operatorCount;
    if (operatorCount > MAXIMUM_PLAN_OPERATOR_COUNT
        || derivedOperatorCount > MAXIMUM_DERIVED_OPERATOR_COUNT) {
      throw new FullRunException(
          "The query has too many joins or nested operators to plan a refresh within its budget");
    }
    return root;
  }
}
