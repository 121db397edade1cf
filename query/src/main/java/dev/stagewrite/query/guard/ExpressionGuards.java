package dev.stagewrite.query.guard;

import static dev.stagewrite.query.guard.TreeEditor.countColumns;
import static dev.stagewrite.query.guard.TreeEditor.hasType;
import static dev.stagewrite.query.guard.TreeEditor.isCall;
import static dev.stagewrite.query.relation.SyntaxTrees.listArguments;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;

/** Rewrites expressions. Types are not known yet, so each rewrite is right for every type. */
final class ExpressionGuards {
  private static final String HOUR_PARTS = "h|hrs?|hours?";
  private static final String MINUTE_PARTS = "m|mins?|minutes?";
  private static final String SECOND_PARTS = "epoch|[mu]?s(ec(ond)?s?)?|(milli|micro)seconds?";
  private static final String QUARTER_PARTS = "quarters?";
  private static final String DATE_PARTS =
      "d|days?|dayof(week|month|year)|(iso)?dow|doy|weekday|julian|jd|w|weeks?|weekofyear|yearweek|mons?|months?|y|yrs?|years?";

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
    if (isCall(node, "date_diff", "datediff") && arguments.size() == 3) {
      return rewriteDifference(node, arguments.get(0), arguments.get(1), arguments.get(2));
    }
    // A filter on the cast becomes a range of 24 hours on the column, but a day can have 25.
    return isCast(node, "DATE")
        && !isUtc
        && countColumns(node) > 0
        && trees.replaceExpression(node, "least($1)", node);
  }

  private boolean rewriteTruncation(ObjectNode node, JsonNode part, JsonNode value) {
    if (!isUtc && mayMatchPart(part, HOUR_PARTS + "|" + MINUTE_PARTS)) {
      // DuckDB moves the first occurrence of a repeated local hour into the second.
      String original = "date_trunc($1, $2)";
      String template =
          "CASE WHEN ? > $2 THEN cast_to_type($2 - to_microseconds(microsecond($2)%s), ?) ELSE ? END"
              .replace("?", original);
      return trees.replaceExpression(
          node,
          formatChoice(
              part,
              Map.of(
                  HOUR_PARTS, template.formatted(" + minute($2) * 60000000"),
                  MINUTE_PARTS, template.formatted("")),
              original),
          part,
          value);
    }
    // A filter on a truncated DATE becomes an empty range of dates. The cast changes only DATE.
    return mayMatchPart(part, String.join("|", HOUR_PARTS, MINUTE_PARTS, SECOND_PARTS))
        && trees.replaceExpression(node, "date_trunc($1, cast_to_type($2, $3))", part, value, node);
  }

  /**
   * DuckDB truncates both arguments, which fails in a repeated hour and at a skipped midnight. It
   * rounds the number of a quarter before the year 1 toward zero.
   */
  private boolean rewriteDifference(ObjectNode node, JsonNode part, JsonNode start, JsonNode end) {
    Map<String, String> templatesByPattern = new TreeMap<>();
    templatesByPattern.put(
        QUARTER_PARTS,
        "date_diff('year', $2::DATE, $3::DATE) * 4 + quarter($3::DATE) - quarter($2::DATE)");
    if (!isUtc) {
      templatesByPattern.put(
          HOUR_PARTS,
          "(date_diff('second', $2, $3) + (minute($2) - minute($3)) * 60 + second($2) - second($3)) // 3600");
      templatesByPattern.put(DATE_PARTS, "date_diff($1, $2::DATE, $3::DATE)");
    }
    // Gives a string literal the type of the other argument.
    String commonType = "CASE WHEN true THEN $1 ELSE $2 END";
    return mayMatchPart(part, String.join("|", templatesByPattern.keySet()))
        && trees.replaceExpression(
            node,
            formatChoice(part, templatesByPattern, "date_diff($1, $2, $3)"),
            part,
            trees.createExpression(commonType, start, end),
            trees.createExpression(commonType, end, start));
  }

  /**
   * Returns the template whose pattern matches {@code part}, which is its $1. For a part that is no
   * literal, the result chooses for each row.
   */
  private static String formatChoice(
      JsonNode part, Map<String, String> templatesByPattern, String defaultTemplate) {
    StringJoiner choice = new StringJoiner(" ", "CASE ", " ELSE " + defaultTemplate + " END");
    for (Map.Entry<String, String> entry : new TreeMap<>(templatesByPattern).entrySet()) {
      if (part.has("literal") && mayMatchPart(part, entry.getKey())) {
        return entry.getValue();
      }
      choice.add(
          "WHEN regexp_full_match(lower($1), '%s') THEN %s"
              .formatted(entry.getKey(), entry.getValue()));
    }
    return choice.toString();
  }

  private static boolean isCast(JsonNode node, String typeName) {
    return hasType(node, "OPERATOR_CAST")
        && node.at("/type_expr/type_name").asText().equalsIgnoreCase(typeName);
  }

  private static boolean mayMatchPart(JsonNode part, String pattern) {
    return !part.has("literal")
        || part.at("/literal/text").asText().toLowerCase(Locale.ROOT).matches(pattern);
  }
}
