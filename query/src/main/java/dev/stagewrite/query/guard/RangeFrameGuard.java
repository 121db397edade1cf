package dev.stagewrite.query.guard;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.query.relation.AggregateCall;
import java.util.Locale;
import java.util.regex.Pattern;

/**
 * Replaces RANGE BETWEEN UNBOUNDED PRECEDING AND x PRECEDING by the same rows in the reverse order.
 * For that frame alone, DuckDB searches the frame's end with an uninitialized hint, and can omit
 * rows (journal/speed-change-check.md).
 */
final class RangeFrameGuard {
  /** These read the frame only if they have an ORDER BY among their arguments. */
  private static final Pattern FRAMELESS_FUNCTIONS =
      Pattern.compile(
          "row_number|rank|dense_rank|rank_dense|percent_rank|cume_dist|ntile|lag|lead|fill");

  private static final Pattern VALUE_FUNCTIONS = Pattern.compile("(first|last|nth)_value");

  /** These follow the frame's order, and ignore an ORDER BY among their arguments. */
  private static final Pattern ORDER_SENSITIVE_MACROS =
      Pattern.compile("json_group_(array|object)|variant_group_array");

  private RangeFrameGuard() {}

  /** Returns whether it changed {@code node}. */
  static boolean rewriteNode(ObjectNode node) {
    if (!node.path("start").asText().equals("UNBOUNDED_PRECEDING")
        || !node.path("end").asText().equals("EXPR_PRECEDING_RANGE")
        || node.path("orders").size() != 1) {
      return false;
    }
    String function = node.path("function_name").asText().toLowerCase(Locale.ROOT);
    if (ORDER_SENSITIVE_MACROS.matcher(function).matches()) {
      throw StagewriteException.ofInvalidInput(
          "DuckDB can compute a wrong %s() over RANGE BETWEEN UNBOUNDED PRECEDING AND ... PRECEDING. Use list() over that frame, and convert its result",
          function);
    }
    if (node.path("arg_orders").isEmpty()) {
      if (FRAMELESS_FUNCTIONS.matcher(function).matches()) {
        return false;
      }
      boolean isOrderSensitive =
          VALUE_FUNCTIONS.matcher(function).matches()
              || AggregateCall.ORDER_SENSITIVE_FUNCTIONS.contains(function);
      if (isOrderSensitive && !node.path("distinct").asBoolean()) {
        node.set("arg_orders", node.get("orders").deepCopy());
      }
    }
    ObjectNode order = (ObjectNode) node.path("orders").get(0);
    order.put("type", TreeEditor.hasType(order, "DESCENDING") ? "ASCENDING" : "DESCENDING");
    order.put(
        "null_order",
        order.path("null_order").asText().endsWith("FIRST") ? "NULLS LAST" : "NULLS FIRST");
    node.put("start", "EXPR_FOLLOWING_RANGE").put("end", "UNBOUNDED_FOLLOWING");
    node.set("start_expr", node.get("end_expr"));
    node.putNull("end_expr");
    return true;
  }
}
