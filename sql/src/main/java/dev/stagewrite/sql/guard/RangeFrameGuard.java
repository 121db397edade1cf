package dev.stagewrite.sql.guard;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.sql.analysis.AnalysisContext;
import dev.stagewrite.sql.analysis.OrderSensitiveAggregate;
import dev.stagewrite.sql.rewrite.QueryEditor;
import dev.stagewrite.sql.syntax.Over;
import dev.stagewrite.sql.syntax.SqlExpression.Call;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Replaces RANGE BETWEEN UNBOUNDED PRECEDING AND x PRECEDING by the same rows in the reverse order.
 * For that frame alone, DuckDB searches the frame's end with an uninitialized hint, and can omit
 * rows (journal/speed-change-check.md).
 */
public final class RangeFrameGuard {
  /** These read the frame only if they have an ORDER BY among their arguments. */
  private static final Pattern FRAMELESS_FUNCTIONS =
      Pattern.compile(
          "row_number|rank|dense_rank|rank_dense|percent_rank|cume_dist|ntile|lag|lead|fill");

  private static final Pattern VALUE_FUNCTIONS = Pattern.compile("(first|last|nth)_value");

  /** These follow the frame's order, and ignore an ORDER BY among their arguments. */
  private static final Pattern ORDER_SENSITIVE_MACROS =
      Pattern.compile("json_group_(array|object)|variant_group_array");

  private RangeFrameGuard() {}

  public static AnalysisContext rewriteQuery(AnalysisContext context) {
    return new QueryEditor(context)
        .rewriteMatches(
            Call.class, RangeFrameGuard::hasDefectiveFrame, RangeFrameGuard::reverseFrame);
  }

  private static boolean hasDefectiveFrame(Call call) {
    Over over = call.over();
    return over != null
        && over.start().type() == Over.BoundaryType.UNBOUNDED_PRECEDING
        && over.end().type() == Over.BoundaryType.EXPR_PRECEDING_RANGE
        && over.orderKeys().size() == 1
        && !(call.orderKeys().isEmpty() && FRAMELESS_FUNCTIONS.matcher(call.getName()).matches());
  }

  private static Call reverseFrame(Call call) {
    String function = call.getName();
    if (ORDER_SENSITIVE_MACROS.matcher(function).matches()) {
      throw StagewriteException.ofInvalidInput(
          "DuckDB can compute a wrong %s() over RANGE BETWEEN UNBOUNDED PRECEDING AND ... PRECEDING. Use list() over that frame, and convert its result",
          function);
    }
    Over over = requireNonNull(call.over());
    boolean followsFrameOrder =
        call.orderKeys().isEmpty()
            && !call.isDistinct()
            && (VALUE_FUNCTIONS.matcher(function).matches()
                || OrderSensitiveAggregate.NAMES.contains(function));
    return call.withOrderKeys(followsFrameOrder ? over.orderKeys() : call.orderKeys())
        .withOver(
            new Over(
                over.partitionKeys(),
                List.of(over.orderKeys().get(0).reverseOrder()),
                new Over.Bound(Over.BoundaryType.EXPR_FOLLOWING_RANGE, over.end().offset()),
                new Over.Bound(Over.BoundaryType.UNBOUNDED_FOLLOWING, null),
                over.exclusion(),
                over.ignoresNulls()));
  }
}
