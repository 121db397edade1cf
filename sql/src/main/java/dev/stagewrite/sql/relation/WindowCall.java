package dev.stagewrite.sql.relation;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.sql.syntax.OrderKey;
import dev.stagewrite.sql.syntax.Over;
import dev.stagewrite.sql.syntax.Over.BoundaryType;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.SqlExpression.Call;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** The syntax tree of a window function's call, and its OVER clause. */
public record WindowCall(Call call, Over over) {
  private static final Set<String> NON_AGGREGATE_FUNCTIONS =
      Set.of(
          "row_number",
          "rank",
          "dense_rank",
          "rank_dense",
          "percent_rank",
          "cume_dist",
          "ntile",
          "lag",
          "lead",
          "first_value",
          "last_value",
          "nth_value",
          "fill");

  /** Returns empty for a call that the planner made from a template. */
  public static Optional<WindowCall> find(Expression expression) {
    return expression.findTree(Call.class).filter(call -> call.over() != null).map(WindowCall::of);
  }

  /** Requires a call with an OVER clause. */
  public static WindowCall of(SqlExpression call) {
    return new WindowCall((Call) call, requireNonNull(((Call) call).over()));
  }

  /** Returns whether this is an aggregate whose frame is its whole partition. */
  boolean isPartitionAggregate() {
    BoundaryType end = over.end().type();
    return !NON_AGGREGATE_FUNCTIONS.contains(call.getName())
        && over.start().type() == BoundaryType.UNBOUNDED_PRECEDING
        && (end == BoundaryType.UNBOUNDED_FOLLOWING
            || (end == BoundaryType.CURRENT_ROW_RANGE && over.orderKeys().isEmpty()))
        && over.exclusion() == Over.Exclusion.NO_OTHER
        && call.orderKeys().isEmpty()
        && !AggregateCall.ORDER_SENSITIVE_FUNCTIONS.contains(call.getName());
  }

  /** Returns this call with other keys in PARTITION BY and ORDER BY. */
  public WindowCall withKeys(List<SqlExpression> partitionKeys, List<OrderKey> orderKeys) {
    return of(
        call.withOver(
            new Over(
                partitionKeys,
                orderKeys,
                over.start(),
                over.end(),
                over.exclusion(),
                over.ignoresNulls())));
  }

  /** Returns this call with {@code keys} at the end of its ORDER BY. */
  public WindowCall appendOrder(List<SortKey> keys) {
    return withKeys(
        over.partitionKeys(),
        Stream.concat(over.orderKeys().stream(), keys.stream().map(SortKey::toTree)).toList());
  }
}
