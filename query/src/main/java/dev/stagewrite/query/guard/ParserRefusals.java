package dev.stagewrite.query.guard;

import static dev.stagewrite.query.guard.TreeEditor.getColumnName;
import static dev.stagewrite.query.guard.TreeEditor.getFunctionName;
import static dev.stagewrite.query.guard.TreeEditor.isCall;
import static dev.stagewrite.query.guard.TreeEditor.listNodes;
import static dev.stagewrite.query.relation.SyntaxTrees.listArguments;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.query.analysis.PlanJson;
import dev.stagewrite.query.engine.Engine;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Refuses text of which DuckDB's parser drops or regroups a part. The tree does not show a dropped
 * part, so a variant of the text is parsed that keeps it.
 */
final class ParserRefusals {
  private static final String SPACE = "(?:\\s|--[^\\n]*+|/\\*.*?\\*/)*+";
  private static final String IN_PREFIX = "(?is)\\bIN" + SPACE + "\\(";
  private static final String QUERY_START = SPACE + "(?:SELECT|FROM|WITH|VALUES)\\b";
  private static final Pattern IN_LIST_PATTERN =
      Pattern.compile(IN_PREFIX + "(?!(?:" + SPACE + "\\()*+" + QUERY_START + ")");
  private static final Pattern IN_NESTED_QUERY_PATTERN =
      Pattern.compile(IN_PREFIX + "(?=(?:" + SPACE + "\\()++" + QUERY_START + ")");
  private static final Pattern NESTED_WITH_PATTERN =
      Pattern.compile("(?is)\\)(?=(?:" + SPACE + "\\()++" + SPACE + "WITH\\b)");
  private static final Pattern BLOCK_COMMENT_PATTERN = Pattern.compile("(?s)/\\*.*?\\*/");
  private static final String MARKER_NAME = "stagewrite_marker";

  private ParserRefusals() {}

  /** Checks {@code sql}, whose tree is {@code query}. */
  static void checkText(Engine engine, String sql, JsonNode query) {
    if (query.findValuesAsText("subquery_type").contains("ANY")
        && parseMarkedLists(engine, sql)
            .flatMap(variant -> listNodes(variant).stream())
            .anyMatch(ParserRefusals::isListOfOnePredicate)) {
      throw StagewriteException.ofInvalidInput(
          "DuckDB misreads x IN (p) if p is itself an IN, ANY or EXISTS with a subquery; write x = (p)");
    }
    if (parseVariants(engine, sql, NESTED_WITH_PATTERN, " FROM ")
        .anyMatch(variant -> countCtes(variant) > countCtes(query))) {
      throw StagewriteException.ofInvalidInput(
          "DuckDB ignores a CTE in WITH c AS (...) (WITH c AS (...) ...); put FROM before the query in parentheses");
    }
    if (PlanJson.UNICODE_SPACE_PATTERN.matcher(sql).find()) {
      refuseQuoteInComment(engine, sql, query);
    }
    for (ObjectNode node : listNodes(query)) {
      if (isCall(node, "+", "-", "*", "/", "//", "%", "^", "**") && isBinaryOperator(node)) {
        refusePrefixOperand(sql, listArguments(node).get(1));
      }
    }
  }

  /** After a quote in a block comment, DuckDB replaces the Unicode spaces of literals. */
  private static void refuseQuoteInComment(Engine engine, String sql, JsonNode query) {
    String variant =
        BLOCK_COMMENT_PATTERN
            .matcher(sql)
            .replaceAll(
                comment -> Matcher.quoteReplacement(comment.group().replaceAll("['\"$-]", " ")));
    if (countUnicodeSpaces(PlanJson.parseSql(engine, variant)) > countUnicodeSpaces(query)) {
      throw StagewriteException.ofInvalidInput(
          "After a quote in a /* comment */, DuckDB replaces the Unicode spaces in a literal; remove the quote, or use a -- comment");
    }
  }

  private static long countUnicodeSpaces(JsonNode tree) {
    return PlanJson.UNICODE_SPACE_PATTERN.matcher(tree.toString()).results().count();
  }

  /**
   * Parses {@code sql} with a marker as the first item of its IN lists. All lists share one
   * variant, except where the parentheses can hold a query, in which a marker is a syntax error.
   */
  static Stream<JsonNode> parseMarkedLists(Engine engine, String sql) {
    String insertion = MARKER_NAME + ", ";
    JsonNode variant =
        PlanJson.parseSql(engine, IN_LIST_PATTERN.matcher(sql).replaceAll("$0" + insertion));
    return Stream.concat(
        variant.path("error").asBoolean()
            ? parseVariants(engine, sql, IN_LIST_PATTERN, insertion)
            : Stream.of(variant),
        parseVariants(engine, sql, IN_NESTED_QUERY_PATTERN, insertion));
  }

  /** Parses {@code sql} once for each match of {@code pattern}, with {@code insertion} after it. */
  private static Stream<JsonNode> parseVariants(
      Engine engine, String sql, Pattern pattern, String insertion) {
    return pattern
        .matcher(sql)
        .results()
        .map(MatchResult::end)
        .map(
            end ->
                PlanJson.parseSql(engine, sql.substring(0, end) + insertion + sql.substring(end)));
  }

  private static boolean isListOfOnePredicate(JsonNode node) {
    JsonNode children = node.path("children");
    return children.size() == 3
        && getColumnName(children.get(1)).equals(MARKER_NAME)
        && !children.get(2).path("subquery_type").asText("SCALAR").equals("SCALAR");
  }

  private static long countCtes(JsonNode tree) {
    return listNodes(tree).stream().mapToLong(node -> node.at("/cte_map/map").size()).sum();
  }

  private static boolean isBinaryOperator(JsonNode node) {
    return node.path("is_operator").asBoolean() && listArguments(node).size() == 2;
  }

  /** DuckDB reads {@code 5 + ~x & 12} as {@code 5 + (~x & 12)}. */
  private static void refusePrefixOperand(String sql, JsonNode operand) {
    JsonNode first = operand;
    while (isBinaryOperator(first)) {
      first = listArguments(first).get(0);
    }
    if (!isBinaryOperator(operand) || !isCall(first, "~", "@")) {
      return;
    }
    // The parser's offsets count bytes.
    String bytes = new String(sql.getBytes(UTF_8), ISO_8859_1);
    int offset = Math.min(first.path("query_location").asInt(), bytes.length());
    if (!bytes.startsWith("(", offset) && !bytes.substring(0, offset).strip().endsWith("(")) {
      throw StagewriteException.ofInvalidInput(
          "DuckDB groups the operators after a prefix %s wrongly; put it and its operand in parentheses",
          getFunctionName(first));
    }
  }
}
