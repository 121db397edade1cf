package dev.stagewrite.query.planner;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.query.estimate.Estimate;
import dev.stagewrite.query.estimate.Estimator;
import dev.stagewrite.query.relation.ColumnPruner;
import dev.stagewrite.query.relation.Filter;
import dev.stagewrite.query.relation.Join;
import dev.stagewrite.query.relation.JoinType;
import dev.stagewrite.query.relation.Operator;
import dev.stagewrite.query.relation.Project;
import dev.stagewrite.query.relation.Scan;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Moves an inner join that removes most rows of one input below that input's other join. DuckDB
 * orders the joins without the distinct counts of text columns, and so misjudges their filters.
 */
record JoinReorderer(Map<String, PlanningInput> inputs) {
  /** Estimates that differ by less than this factor do not justify another order. */
  private static final double MINIMUM_REDUCTION_FACTOR = 4;

  /**
   * Returns {@code a JOIN (b JOIN c)} for {@code (a JOIN b) JOIN c}, if its first result is
   * smaller.
   */
  Optional<Operator> reorderJoin(Join outer) {
    if (!isPlainJoin(outer)
        || !outer
            .streamOperators()
            .allMatch(
                operator ->
                    !operator.isVolatile()
                        && (operator instanceof Scan
                            || operator instanceof Filter
                            || operator instanceof Project
                            || operator instanceof Join))) {
      return Optional.empty();
    }
    for (boolean isInnerLeft : List.of(true, false)) {
      if (Project.skipColumnSelections(outer.getInput(isInnerLeft)) instanceof Join inner
          && isPlainJoin(inner)) {
        for (boolean isSharedLeft : List.of(true, false)) {
          Operator shared = inner.getInput(isSharedLeft);
          Join first = replaceInput(outer, isInnerLeft, shared);
          if (outer.keys().stream()
                  .allMatch(key -> shared.listColumns().contains(key.getColumn(isInnerLeft)))
              && MINIMUM_REDUCTION_FACTOR * estimateRows(first).rowCount()
                  < Math.min(estimateRows(shared).rowCount(), estimateRows(inner).rowCount())) {
            return Optional.of(
                ColumnPruner.pruneColumns(
                    replaceInput(inner, isSharedLeft, first), outer.listColumns()));
          }
        }
      }
    }
    return Optional.empty();
  }

  /** A further condition could fail on a row that the other join removes. */
  private static boolean isPlainJoin(Join join) {
    return join.type() == JoinType.INNER
        && !join.isAsOf()
        && !join.keys().isEmpty()
        && join.conditions().isEmpty();
  }

  private static Join replaceInput(Join join, boolean isLeft, Operator input) {
    return isLeft ? join.withInputs(input, join.right()) : join.withInputs(join.left(), input);
  }

  private Estimate estimateRows(Operator operator) {
    return operator instanceof Scan scan
        ? requireNonNull(inputs.get(scan.sourceName()))
            .estimate()
            .renameColumns(scan.sourceColumns())
        : Estimator.estimateOperator(
            operator, operator.listInputs().stream().map(this::estimateRows).toList());
  }
}
