package dev.stagewrite.query.guard;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.query.analysis.PlanJson;
import dev.stagewrite.query.engine.Engine;
import dev.stagewrite.query.relation.TreePrinter;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Parses, builds and prints the JSON form of DuckDB's unbound syntax trees. */
final class TreeEditor {
  private final Engine engine;
  private final Map<String, ObjectNode> templates = new HashMap<>();

  TreeEditor(Engine engine) {
    this.engine = engine;
  }

  /** Returns the query node of one SELECT statement. */
  ObjectNode parseQuery(String sql) {
    JsonNode tree = PlanJson.parseSql(engine, sql);
    if (tree.path("statements").size() != 1) {
      throw StagewriteException.ofInvalidInput(
          "Invalid SQL: %s",
          tree.path("error_message").asText("expected exactly one SELECT statement"));
    }
    return (ObjectNode) tree.at("/statements/0/node");
  }

  String formatQuery(JsonNode query) {
    // DuckDB prints (q LIMIT 2) OFFSET 1 without its parentheses, which changes the result.
    if (listNodes(query).stream()
        .anyMatch(
            node ->
                node.path("modifiers")
                        .valueStream()
                        .filter(modifier -> hasType(modifier, "LIMIT_MODIFIER"))
                        .count()
                    > 1)) {
      throw StagewriteException.ofInvalidInput(
          "A query in parentheses has a second LIMIT or OFFSET; put SELECT * FROM before it");
    }
    return TreePrinter.formatQueries(engine, List.of(query)).get(0);
  }

  /** Returns the text of an expression, which is also the name of its column. */
  String formatExpression(JsonNode expression) {
    return formatQuery(createQuery("SELECT $1", expression)).substring("SELECT ".length());
  }

  /** Parses {@code template}, and replaces $1, $2 and so on by copies of {@code arguments}. */
  ObjectNode createQuery(String template, JsonNode... arguments) {
    ObjectNode query = templates.computeIfAbsent(template, this::parseQuery).deepCopy();
    for (ObjectNode node : listNodes(query)) {
      if (hasType(node, "VALUE_PARAMETER")) {
        replaceNode(node, arguments[node.path("identifier").asInt() - 1].deepCopy());
      }
    }
    return query;
  }

  /** As {@link #createQuery}, for an expression. */
  ObjectNode createExpression(String template, JsonNode... arguments) {
    return (ObjectNode) createQuery("SELECT " + template, arguments).at("/select_list/0");
  }

  /** Gives {@code target} the content of {@code replacement}, but keeps its alias. */
  static void replaceNode(ObjectNode target, ObjectNode replacement) {
    replacement.remove("alias");
    target.retain("alias").setAll(replacement);
  }

  /** Returns all objects of a tree, each after its descendants. */
  static List<ObjectNode> listNodes(JsonNode root) {
    Deque<ObjectNode> nodes = new ArrayDeque<>();
    PlanJson.listObjects(root).forEach(node -> nodes.push((ObjectNode) node));
    return List.copyOf(nodes);
  }

  static boolean hasType(JsonNode node, String type) {
    return node.path("type").asText().equals(type);
  }

  /** Returns whether {@code node} calls one of {@code names}, other than as a window function. */
  static boolean isCall(JsonNode node, String... names) {
    return hasType(node, "FUNCTION")
        && List.of(names).contains(node.path("function_name").asText().toLowerCase(Locale.ROOT));
  }

  /** Returns the unqualified name of a column reference; empty for other nodes. */
  static String getColumnName(JsonNode node) {
    JsonNode names = node.path("column_names");
    return names.path(names.size() - 1).asText();
  }

  /** Returns the number of distinct column references in an expression. */
  static long countColumns(JsonNode expression) {
    return expression.findValues("column_names").stream().distinct().count();
  }
}
