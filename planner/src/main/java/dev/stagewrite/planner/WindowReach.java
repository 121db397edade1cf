package dev.stagewrite.planner;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.sql.relation.SyntaxTrees;
import dev.stagewrite.sql.relation.WindowCall;
import dev.stagewrite.sql.syntax.Over;
import dev.stagewrite.sql.syntax.SqlExpression.Call;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;

/** The most rows before and after its own that a window call reads. */
record WindowReach(long precedingCount, long followingCount) {
  static final WindowReach NONE = new WindowReach(0, 0);

  /** Each range gets copies of this many rows, and one batch reads those of all ranges. */
  private static final long MAXIMUM_ROW_COUNT = 100_000;

  private static final Set<Over.Exclusion> ROW_EXCLUSIONS =
      Set.of(Over.Exclusion.NO_OTHER, Over.Exclusion.CURRENT_ROW);

  /** Returns empty unless the call is {@code lag}, {@code lead} or has a bounded ROWS frame. */
  static Optional<WindowReach> find(WindowCall window) {
    Call call = window.call();
    Over over = window.over();
    OptionalLong first;
    OptionalLong last;
    if (call.hasName("lag", "lead")) {
      if (Boolean.TRUE.equals(over.ignoresNulls()) || !call.orderKeys().isEmpty()) {
        return Optional.empty();
      }
      OptionalLong offset =
          call.arguments().size() < 2
              ? OptionalLong.of(1)
              : SyntaxTrees.findInteger(call.getOperand(1));
      first = call.hasName("lag") ? negateOffset(offset) : offset;
      last = first;
    } else if (call.hasName("fill")
        || RangeTotals.isRank(call)
        || !ROW_EXCLUSIONS.contains(over.exclusion())) {
      return Optional.empty();
    } else {
      first = findOffset(over.start());
      last = findOffset(over.end());
    }
    return first.isEmpty() || last.isEmpty()
        ? Optional.empty()
        : Optional.of(
                new WindowReach(Math.max(0, -first.getAsLong()), Math.max(0, last.getAsLong())))
            .filter(reach -> reach.countRows() <= MAXIMUM_ROW_COUNT);
  }

  /** Returns the position of a constant bound of a ROWS frame, relative to the current row. */
  static OptionalLong findOffset(Over.Bound bound) {
    return switch (bound.type()) {
      case CURRENT_ROW_ROWS -> OptionalLong.of(0);
      case EXPR_PRECEDING_ROWS ->
          negateOffset(SyntaxTrees.findInteger(requireNonNull(bound.offset())));
      case EXPR_FOLLOWING_ROWS -> SyntaxTrees.findInteger(requireNonNull(bound.offset()));
      default -> OptionalLong.empty();
    };
  }

  private static OptionalLong negateOffset(OptionalLong offset) {
    return offset.stream().map(value -> -value).findFirst();
  }

  long countRows() {
    return precedingCount + followingCount;
  }

  WindowReach mergeWith(WindowReach other) {
    return new WindowReach(
        Math.max(precedingCount, other.precedingCount),
        Math.max(followingCount, other.followingCount));
  }
}
