package dev.stagewrite.query.guard;

import static dev.stagewrite.query.guard.TreeEditor.countColumns;
import static dev.stagewrite.query.guard.TreeEditor.getFunctionName;
import static dev.stagewrite.query.guard.TreeEditor.hasType;
import static dev.stagewrite.query.guard.TreeEditor.isCall;
import static dev.stagewrite.query.guard.TreeEditor.isSameExpression;
import static dev.stagewrite.query.guard.TreeEditor.listNodes;
import static dev.stagewrite.query.relation.SyntaxTrees.listArguments;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stagewrite.core.StagewriteException;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Rewrites or refuses calls of rare functions. Each rewrite is right for every type. */
final class FunctionGuards {
  /** The parts of a regular expression that can match only the empty text. */
  private static final Pattern EMPTY_MATCH_PATTERN = Pattern.compile("\\(\\?|\\{0|\\\\Q\\\\E");

  private final TreeEditor trees;
  private final Map<String, String> structFieldNames = new HashMap<>();

  FunctionGuards(TreeEditor trees) {
    this.trees = trees;
  }

  /** Rewrites {@code node} in place, and returns whether it changed. */
  boolean rewriteNode(ObjectNode node) {
    if (node.path("try_cast").asBoolean()
        && node.at("/type_expr/type_name").asText().equalsIgnoreCase("TIMESTAMP_S")) {
      // DuckDB has no such cast from TIMESTAMP_NS.
      return trees.replaceExpression(
          node.withObject("/child"), "TRY_CAST($1 AS TIMESTAMP)", node.path("child"));
    }
    return switch (getFunctionName(node)) {
      case "arg_min_nulls_last" -> rewriteNullsLast(node, "ASC");
      case "arg_max_nulls_last" -> rewriteNullsLast(node, "DESC");
      case "quantile", "quantile_cont", "quantile_disc" -> rewriteOrderedQuantile(node);
      case "approx_quantile" -> rewriteApproximateQuantile(node);
      case "count", "count_star" -> rewriteFilteredCount(node);
      case "json_merge_patch" -> rewriteMergePatch(node);
      case "regexp_matches" -> rewritePattern(node);
      // The fields of an element that is out of range keep the values of another.
      case "list_select", "array_select", "list_where", "array_where" ->
          trees.replaceExpression(
              node,
              "list_transform($1, lambda element: CASE WHEN element IS NOT NULL THEN element END)",
              node);
      default -> {
        refuseOrderedWindowCall(node);
        refuseFieldCase(node);
        yield false;
      }
    };
  }

  /** DuckDB keeps the nulls of a patch if the target is no object, contrary to RFC 7396. */
  private boolean rewriteMergePatch(ObjectNode node) {
    List<JsonNode> arguments = listArguments(node);
    if (arguments.size() < 2 || node.findValuesAsText("type").contains("OPERATOR_UNPACK")) {
      return false;
    }
    JsonNode result = arguments.get(0);
    for (JsonNode patch : arguments.subList(1, arguments.size())) {
      result =
          trees.createExpression(
              "json_merge_patch(list_transform([$1::JSON], lambda stagewrite_target: CASE WHEN json_type(stagewrite_target) <> 'OBJECT' THEN '{}'::JSON ELSE stagewrite_target END)[1], $2)",
              result,
              patch);
    }
    return trees.replaceExpression(node, "$1", result);
  }

  /** As a window function, count(*) tests its filter for each row of each frame. */
  private boolean rewriteFilteredCount(ObjectNode node) {
    if (!node.hasNonNull("filter_expr")
        || !listArguments(node).stream()
            .allMatch(
                star ->
                    hasType(star, "STAR")
                        && !star.has("relation_name")
                        && !star.path("columns").asBoolean())) {
      return false;
    }
    node.set(
        "arguments",
        trees
            .createExpression("count(CASE WHEN $1 THEN 1 END)", node.remove("filter_expr"))
            .get("arguments"));
    TreeEditor.renameFunction(node, "count");
    return true;
  }

  /** When states are combined, one that saw only NULL keys wins as if its key were 0. */
  private boolean rewriteNullsLast(ObjectNode node, String direction) {
    List<JsonNode> arguments = listArguments(node);
    if (arguments.size() != 2) {
      return false;
    }
    ObjectNode call =
        trees.createExpression(
            "first($1 ORDER BY $2 " + direction + " NULLS LAST)",
            arguments.get(0),
            arguments.get(1));
    String ordersPointer = hasType(node, "FUNCTION") ? "/order_bys/orders" : "/arg_orders";
    node.withArray(ordersPointer).insert(0, call.at("/order_bys/orders/0"));
    node.set("arguments", call.get("arguments"));
    TreeEditor.renameFunction(node, "first");
    return true;
  }

  /** Only two of the three names reverse the fraction for DESC, and they do so for any sort key. */
  private static boolean rewriteOrderedQuantile(ObjectNode node) {
    JsonNode order = node.at("/order_bys/orders/0");
    List<JsonNode> arguments = listArguments(node);
    if (!hasType(order, "DESCENDING")) {
      return false;
    }
    if (arguments.size() == 2 && !isSameExpression(order.path("expression"), arguments.get(0))) {
      throw StagewriteException.ofInvalidInput(
          "DuckDB reverses %s(x, q ORDER BY y DESC) although y is not x; remove the ORDER BY, or repeat x in it",
          getFunctionName(node));
    }
    if (!isCall(node, "quantile")) {
      return false;
    }
    TreeEditor.renameFunction(node, "quantile_disc");
    return true;
  }

  /** The digest's maximum starts at 0, so a quantile of negative values can exceed them all. */
  private boolean rewriteApproximateQuantile(ObjectNode node) {
    List<JsonNode> arguments = listArguments(node);
    if (arguments.size() != 2) {
      return false;
    }
    ObjectNode maximum = node.deepCopy();
    TreeEditor.renameFunction(maximum, "max");
    maximum.withArray("/arguments").remove(1);
    boolean isList =
        listNodes(arguments.get(1)).stream()
            .anyMatch(
                part ->
                    getFunctionName(part).matches("(list|array)_.*")
                        || hasType(part, "ARRAY_CONSTRUCTOR")
                        || part.path("type_name").asText().matches("(?i)list|array"));
    return trees.replaceExpression(
        node,
        isList
            ? "list_transform($1, lambda estimate: least(estimate, cast_to_type($2, estimate)))"
            : "least($1, cast_to_type($2, $1))",
        node,
        maximum);
  }

  /**
   * The optimizer takes an empty match for an anchor, but leaves a pattern with a capture alone.
   */
  private boolean rewritePattern(ObjectNode node) {
    List<JsonNode> arguments = listArguments(node);
    // With the option l, the pattern is plain text.
    boolean isRegularExpression =
        arguments.size() == 2
            || (arguments.size() == 3
                && !arguments.get(2).at("/literal/text").asText("l").contains("l"));
    return isRegularExpression
        && arguments.get(1).findValuesAsText("text").stream()
            .anyMatch(EMPTY_MATCH_PATTERN.asPredicate())
        && countColumns(arguments.get(1)) == 0
        && trees.replaceExpression((ObjectNode) arguments.get(1), "'()' || $1", arguments.get(1));
  }

  private static void refuseOrderedWindowCall(JsonNode node) {
    if (node.path("arg_orders").isEmpty()) {
      return;
    }
    String name = getFunctionName(node);
    boolean hasOwnRow =
        !node.path("start").asText().contains("FOLLOWING")
            && !node.path("end").asText().contains("PRECEDING")
            && node.path("exclude_clause").asText("NO_OTHER").equals("NO_OTHER");
    if (name.matches("lead|lag") || (name.matches("rank|percent_rank") && !hasOwnRow)) {
      throw StagewriteException.ofInvalidInput(
          "DuckDB can compute a wrong %s() with an ORDER BY among its arguments; put the ORDER BY in the OVER clause, or use list() over the frame",
          name);
    }
  }

  /** DuckDB takes structs whose field names differ only in case for one common subexpression. */
  private void refuseFieldCase(JsonNode node) {
    if (!isCall(node, "struct_pack")) {
      return;
    }
    String names =
        node.path("arguments")
            .valueStream()
            .map(field -> field.path("name").asText(field.at("/expression/alias").asText()))
            .collect(Collectors.joining(", "));
    String otherNames = structFieldNames.putIfAbsent(names.toLowerCase(Locale.ROOT), names);
    if (otherNames != null && !otherNames.equals(names)) {
      throw StagewriteException.ofInvalidInput(
          "DuckDB confuses structs with the fields (%s) and (%s), which differ only in case; use one spelling, or json_object()",
          otherNames, names);
    }
  }
}
