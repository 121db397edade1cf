package dev.stagewrite.query.guard;

import static dev.stagewrite.query.guard.TreeEditor.countColumns;
import static dev.stagewrite.query.guard.TreeEditor.hasType;
import static dev.stagewrite.query.guard.TreeEditor.isCall;
import static dev.stagewrite.query.relation.SyntaxTrees.listArguments;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Locale;

/** Rewrites expressions. Types are not known yet, so each rewrite is right for every type. */
final class ExpressionGuards {
  private static final String HOUR_PARTS = "h|hrs?|hours?";
  private static final String MINUTE_PARTS = "m|mins?|minutes?";
  private static final String SECOND_PARTS = "epoch|[mu]?s(ec(ond)?s?)?|(milli|micro)seconds?";
  private static final String DAY_AND_WEEK_PARTS = "d|days?|w|weeks?";

  private final TreeEditor trees;
  private final boolean isUtc;

  ExpressionGuards(TreeEditor trees, boolean isUtc) {
    this.trees = trees;
    this.isUtc = isUtc;
  }

  /** Rewrites {@code node} in place, and returns whether it changed. */
  boolean rewriteNode(ObjectNode node) {
    List<JsonNode> arguments = listArguments(node);
    if (isCall(node, "date_trunc", "datetrunc") && arguments.size() == 2) {
      return rewriteTruncation(node, arguments.get(0), arguments.get(1));
    }
    if (isCall(node, "date_diff", "datediff") && arguments.size() == 3 && !isUtc) {
      return rewriteDifference(node, arguments.get(0), arguments.get(1), arguments.get(2));
    }
    if (isCall(node, "+", "-") && arguments.size() == 2 && isCompoundInterval(arguments.get(1))) {
      // For TIMESTAMPTZ, DuckDB applies the time before the months if any field is negative.
      return replaceNode(
          node,
          "$1 ? date_trunc('day', $2) ? ($2 - date_trunc('day', $2))"
              .replace("?", node.path("function_name").asText()),
          arguments.get(0),
          arguments.get(1));
    }
    if (isCall(node, "arg_min_nulls_last", "arg_max_nulls_last") && arguments.size() == 2) {
      // When states are combined, one that saw only NULL keys wins as if its key were 0.
      String direction = isCall(node, "arg_min_nulls_last") ? "ASC" : "DESC";
      ObjectNode call =
          trees.createExpression(
              "first($1 ORDER BY $2 " + direction + " NULLS LAST)",
              arguments.get(0),
              arguments.get(1));
      node.at("/order_bys/orders").forEach(call.withArray("/order_bys/orders")::add);
      node.setAll(call);
      return true;
    }
    // A filter on the cast becomes a range of 24 hours on the column, but a day can have 25.
    return isCast(node, "DATE")
        && !isUtc
        && countColumns(node) > 0
        && replaceNode(node, "least($1)", node);
  }

  private boolean rewriteTruncation(ObjectNode node, JsonNode part, JsonNode value) {
    boolean isHour = matchesPart(part, HOUR_PARTS);
    if (!isUtc && (isHour || matchesPart(part, MINUTE_PARTS))) {
      // DuckDB moves the first occurrence of a repeated local hour into the second.
      return replaceNode(
          node,
          "CASE WHEN $1 > $2 THEN cast_to_type($2 - to_microseconds(microsecond($2)%s), $1) ELSE $1 END"
              .formatted(isHour ? " + minute($2) * 60000000" : ""),
          node,
          value);
    }
    // A filter on a truncated DATE becomes an empty range of dates. The cast changes only DATE.
    return matchesPart(part, String.join("|", HOUR_PARTS, MINUTE_PARTS, SECOND_PARTS))
        && replaceNode(node, "date_trunc($1, cast_to_type($2, $3))", part, value, node);
  }

  /** DuckDB truncates both arguments, which fails in a repeated hour and at a skipped midnight. */
  private boolean rewriteDifference(ObjectNode node, JsonNode part, JsonNode start, JsonNode end) {
    // Gives a string literal the type of the other argument.
    String commonType = "CASE WHEN true THEN $1 ELSE $2 END";
    JsonNode typedStart = trees.createExpression(commonType, start, end);
    JsonNode typedEnd = trees.createExpression(commonType, end, start);
    if (matchesPart(part, HOUR_PARTS)) {
      return replaceNode(
          node,
          "(date_diff('second', $1, $2) + (minute($1) - minute($2)) * 60 + second($1) - second($2)) // 3600",
          typedStart,
          typedEnd);
    }
    return matchesPart(part, DAY_AND_WEEK_PARTS)
        && replaceNode(node, "date_diff($1, $2::DATE, $3::DATE)", part, typedStart, typedEnd);
  }

  private static boolean isCompoundInterval(JsonNode node) {
    return isCast(node, "INTERVAL")
        ? node.at("/child/literal/text").asText().matches("(?is)\\D*\\d[^a-z]*[a-z]\\D*\\d.*")
        : isCall(node, "+", "-")
            && listArguments(node).size() == 2
            && listArguments(node).stream().allMatch(ExpressionGuards::isInterval);
  }

  private static boolean isInterval(JsonNode node) {
    return isCast(node, "INTERVAL")
        || node.path("function_name").asText().matches("to_[a-z]+s")
        || isCompoundInterval(node);
  }

  private static boolean isCast(JsonNode node, String typeName) {
    return hasType(node, "OPERATOR_CAST")
        && node.at("/type_expr/type_name").asText().equalsIgnoreCase(typeName);
  }

  private static boolean matchesPart(JsonNode part, String pattern) {
    return part.at("/literal/text").asText().toLowerCase(Locale.ROOT).matches(pattern);
  }

  private boolean replaceNode(ObjectNode node, String template, JsonNode... arguments) {
    TreeEditor.replaceNode(node, trees.createExpression(template, arguments));
    return true;
  }
}
