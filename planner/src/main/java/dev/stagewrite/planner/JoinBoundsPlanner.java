package dev.stagewrite.planner;

import dev.stagewrite.parquet.predicate.ValueRange;
import dev.stagewrite.sql.relation.Aggregate;
import dev.stagewrite.sql.relation.AggregateCall;
import dev.stagewrite.sql.relation.Expression;
import dev.stagewrite.sql.relation.ExpressionFactory;
import dev.stagewrite.sql.relation.Join;
import dev.stagewrite.sql.relation.JoinType;
import dev.stagewrite.sql.relation.SyntaxTrees;
import dev.stagewrite.sql.syntax.SqlExpression.Comparison;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Drops probe rows before their exchange if an inequality of the join is false for every build row.
 * For {@code a > b}, earlier stages compute {@code min(b)} over the build side. The statistics only
 * decide whether that is worthwhile (journal/busy-stages.md).
 */
record JoinBoundsPlanner(
    ExpressionFactory factory, ExchangePlanner exchanges, AggregatePlanner aggregates) {
  /** A bound that keeps more of the probe column's range does not pay for its stages. */
  private static final double MAXIMUM_KEPT_FRACTION = 0.75;

  /** The condition that {@code greater} exceeds {@code lesser}, or unless strict equals it. */
  private record Inequality(String greater, String lesser, boolean isStrict) {}

  /** Returns {@code probe}, in which rows that have no match in {@code build} may be missing. */
  Subplan filterProbe(Join join, boolean isProbeLeft, Subplan probe, Subplan build) {
    if (join.type().needsUnmatchedRows(isProbeLeft) || !SplitPositions.canScanTwice(build)) {
      return probe;
    }
    Map<String, AggregateCall> calls = new LinkedHashMap<>();
    List<String> buildColumns = new ArrayList<>();
    List<Expression> conditions = new ArrayList<>();
    for (Inequality inequality :
        join.conditions().stream().flatMap(term -> findInequality(term).stream()).toList()) {
      boolean isProbeGreater = probe.root().listColumns().contains(inequality.greater());
      String probeColumn = isProbeGreater ? inequality.greater() : inequality.lesser();
      String buildColumn = isProbeGreater ? inequality.lesser() : inequality.greater();
      if (probe.root().listColumns().contains(probeColumn)
          && build.root().listColumns().contains(buildColumn)
          && isSelective(
              probe.estimate().getColumn(probeColumn).range(),
              build.estimate().getColumn(buildColumn).range(),
              isProbeGreater)) {
        String bound = factory.createColumn();
        calls.put(bound, AggregateCall.of(isProbeGreater ? "min" : "max", buildColumn));
        buildColumns.add(buildColumn);
        // DuckDB joins on a bare inequality with a branch for each row, which takes four times as
        // long.
        conditions.add(
            Expression.of(
                "CAST(%s "
                    + (isProbeGreater ? ">" : "<")
                    + (inequality.isStrict() ? "" : "=")
                    + " %s AS TINYINT) = 1",
                Expression.ofColumn(probeColumn),
                Expression.ofColumn(bound)));
      }
    }
    if (calls.isEmpty()) {
      return probe;
    }
    Subplan values = SplitPositions.pruneColumns(build, buildColumns);
    Subplan bounds =
        exchanges.broadcastRows(
            aggregates.planAggregate(
                new Aggregate(values.root(), List.of(), calls, List.of()), values));
    // An aggregate without keys has exactly one row.
    Join filter =
        new Join(JoinType.INNER, false, probe.root(), bounds.root(), List.of(), conditions, null);
    return Subplan.combineInputs(filter, List.of(probe, bounds), probe.origins())
        .selectColumns(probe.root().listColumns(), Map.of())
        .withEstimate(probe.estimate());
  }

  private static Optional<Inequality> findInequality(Expression condition) {
    Comparison comparison = condition.findTree(Comparison.class).orElse(null);
    if (comparison == null || !JoinPlanner.comparesColumns(condition)) {
      return Optional.empty();
    }
    String left = SyntaxTrees.findColumn(comparison.left()).orElseThrow();
    String right = SyntaxTrees.findColumn(comparison.right()).orElseThrow();
    return switch (comparison.type()) {
      case COMPARE_GREATERTHAN -> Optional.of(new Inequality(left, right, true));
      case COMPARE_GREATERTHANOREQUALTO -> Optional.of(new Inequality(left, right, false));
      case COMPARE_LESSTHAN -> Optional.of(new Inequality(right, left, true));
      case COMPARE_LESSTHANOREQUALTO -> Optional.of(new Inequality(right, left, false));
      default -> Optional.empty();
    };
  }

  /** Takes the probe values to be even within their range. */
  private static boolean isSelective(ValueRange probe, ValueRange build, boolean isProbeGreater) {
    return probe.lower() instanceof BigDecimal lower
        && probe.upper() instanceof BigDecimal upper
        && (isProbeGreater ? build.lower() : build.upper()) instanceof BigDecimal bound
        && (isProbeGreater ? upper.subtract(bound) : bound.subtract(lower)).doubleValue()
            < MAXIMUM_KEPT_FRACTION * upper.subtract(lower).doubleValue();
  }
}
