package dev.stagewrite.query.guard;

import static dev.stagewrite.query.guard.TreeEditor.hasType;
import static dev.stagewrite.query.guard.TreeEditor.listNodes;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stagewrite.query.engine.Column;
import dev.stagewrite.query.engine.Engine;
import dev.stagewrite.query.relation.SyntaxTrees;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Rewrites the differences, date functions and comparisons that DuckDB binds for microsecond
 * timestamps but not for nanosecond ones. The binder's error gives their location and types.
 */
final class NanosecondOverloads {
  private static final Pattern CALL_ERROR_PATTERN =
      Pattern.compile("No function matches [^']*'([^(]+)\\(([^']*TIMESTAMP(?:TZ)?_NS[^']*)\\)'");
  private static final Pattern COMPARISON_ERROR_PATTERN =
      Pattern.compile(
          "Cannot (?:compare|mix) values of type (?:(TIMESTAMP_NS) and (?:type )?TIMESTAMP WITH TIME ZONE"
              + "|TIMESTAMP WITH TIME ZONE and (?:type )?TIMESTAMP_NS) ");

  /** The microseconds at or before, and at or after, the TIMESTAMP_NS value $1. */
  private static final String FLOOR =
      NanosecondConversions.formatScalar("$1", "TIMESTAMP_NS") + "::TIMESTAMPTZ";

  private static final String CEILING =
      FLOOR + " + to_microseconds(CASE WHEN epoch_ns($1) % 1000 <> 0 THEN 1 ELSE 0 END)";

  private final TreeEditor trees;
  private final ObjectNode query;
  private final JsonNode error;

  private NanosecondOverloads(Engine engine, String sql, Map<String, List<Column>> inputs) {
    trees = new TreeEditor(engine);
    query = trees.parseQuery(sql);
    error = new BoundPlan(engine, sql, inputs).getError();
  }

  /** Returns {@code sql} itself if it has no such expression. */
  static String rewriteSql(Engine engine, String sql, Map<String, List<Column>> inputs) {
    String result = sql;
    while (NanosecondGuard.hasNanosecondColumn(inputs)) {
      NanosecondOverloads overloads = new NanosecondOverloads(engine, result, inputs);
      if (!overloads.rewriteRejectedExpression()) {
        break;
      }
      result = overloads.trees.formatQuery(overloads.query) + "\n";
    }
    return result;
  }

  private boolean rewriteRejectedExpression() {
    String message = error.path("error_message").asText();
    Matcher call = CALL_ERROR_PATTERN.matcher(message);
    if (call.lookingAt()) {
      ChainedCalls.rewriteQuery(trees, query);
      return rewriteCopies(
          node -> TreeEditor.isCall(node, call.group(1)),
          node -> truncateArguments(node, List.of(call.group(2).split(", "))));
    }
    Matcher comparison = COMPARISON_ERROR_PATTERN.matcher(message);
    return comparison.lookingAt()
        && rewriteCopies(
            node ->
                error
                        .path("location")
                        .asText()
                        .endsWith("," + node.path("query_location_length") + "]")
                    && node.path("class").asText().matches("COMPARISON|BETWEEN"),
            node -> rewriteComparison(node, comparison.group(1) != null));
  }

  /**
   * Rewrites the one node at the error's position that satisfies {@code filter}. A select item must
   * still equal its GROUP BY key, so the equal expressions of its query are rewritten too.
   */
  private boolean rewriteCopies(Predicate<ObjectNode> filter, Predicate<ObjectNode> rewriter) {
    Predicate<ObjectNode> isRejected =
        filter.and(
            node -> node.path("query_location").asInt(-1) == error.path("position").asInt(-2));
    List<ObjectNode> rejectedNodes = listNodes(query).stream().filter(isRejected).toList();
    if (rejectedNodes.size() != 1) {
      return false;
    }
    ObjectNode rejected = rejectedNodes.get(0);
    List<ObjectNode> copies =
        listNodes(query).stream()
            .filter(TreeEditor::isQuery)
            .map(TreeEditor::listOwnNodes)
            .filter(nodes -> nodes.stream().anyMatch(isRejected))
            .flatMap(List::stream)
            .filter(node -> TreeEditor.isSameExpression(node, rejected))
            .filter(
                node ->
                    TreeEditor.listColumnPaths(node).equals(TreeEditor.listColumnPaths(rejected)))
            .toList();
    trees.keepColumnNames(query, copies);
    return !copies.isEmpty() && copies.stream().allMatch(rewriter);
  }

  private boolean truncateArguments(ObjectNode call, List<String> types) {
    List<JsonNode> arguments = SyntaxTrees.listArguments(call);
    if (arguments.size() != types.size()
        || !(TreeEditor.isCall(call, "-", "subtract") || NanosecondGuard.isDateFunction(call))) {
      return false;
    }
    boolean isChanged = false;
    for (int index = 0; index < types.size(); index++) {
      isChanged |=
          types.get(index).matches("TIMESTAMP(TZ)?_NS")
              && trees.replaceExpression(
                  (ObjectNode) arguments.get(index),
                  NanosecondConversions.formatScalar("$1", types.get(index)),
                  arguments.get(index));
    }
    return isChanged;
  }

  /** The result is exact: a fraction of a microsecond still counts. */
  private boolean rewriteComparison(ObjectNode node, boolean isLeftNanoseconds) {
    if (hasType(node, "COMPARE_BETWEEN")) {
      return trees.replaceExpression(
          node,
          "$1 >= $2 AND $1 <= $3",
          node.path("input"),
          node.path("lower"),
          node.path("upper"));
    }
    String above = CEILING + " > $2";
    String below = FLOOR + " < $2";
    String greater = isLeftNanoseconds ? above : below;
    String less = isLeftNanoseconds ? below : above;
    String template =
        switch (node.path("type").asText()) {
          case "COMPARE_GREATERTHAN" -> greater;
          case "COMPARE_LESSTHAN" -> less;
          case "COMPARE_GREATERTHANOREQUALTO" -> "NOT (" + less + ")";
          case "COMPARE_LESSTHANOREQUALTO" -> "NOT (" + greater + ")";
          case "COMPARE_NOTEQUAL" -> above + " OR " + below;
          case "COMPARE_EQUAL" -> FLOOR + " = $2 AND " + CEILING + " = $2";
          default -> "";
        };
    return !template.isEmpty()
        && trees.replaceExpression(
            node,
            template,
            node.path(isLeftNanoseconds ? "left" : "right"),
            node.path(isLeftNanoseconds ? "right" : "left"));
  }
}
