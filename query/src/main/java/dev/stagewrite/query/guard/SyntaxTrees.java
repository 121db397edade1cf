package dev.stagewrite.query.guard;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamWriteConstraints;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.query.engine.Engine;
import dev.stagewrite.query.engine.Sql;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Parses, builds and prints the JSON form of DuckDB's unbound syntax trees. */
final class SyntaxTrees {
  /** Allows for about 1,000 nested expressions, DuckDB's own limit. */
  private static final int MAXIMUM_NESTING_DEPTH = 3000;

  private static final ObjectMapper MAPPER =
      new ObjectMapper(
          JsonFactory.builder()
              .streamReadConstraints(
                  StreamReadConstraints.builder().maxNestingDepth(MAXIMUM_NESTING_DEPTH).build())
              .streamWriteConstraints(
                  StreamWriteConstraints.builder().maxNestingDepth(MAXIMUM_NESTING_DEPTH).build())
              .build());

  private final Engine engine;
  private final Map<String, ObjectNode> templates = new HashMap<>();

  SyntaxTrees(Engine engine) {
    this.engine = engine;
  }

  /** Returns the query node of one SELECT statement. */
  ObjectNode parseQuery(String sql) {
    JsonNode tree;
    try {
      tree = MAPPER.readTree(callFunction("json_serialize_sql(%s, skip_default := true)", sql));
    } catch (JsonProcessingException e) {
      throw createComplexityException(e);
    }
    if (tree.path("statements").size() != 1) {
      throw StagewriteException.ofInvalidInput(
          "Invalid SQL: %s",
          tree.path("error_message").asText("expected exactly one SELECT statement"));
    }
    return (ObjectNode) tree.at("/statements/0/node");
  }

  String formatQuery(JsonNode query) {
    ObjectNode tree = MAPPER.createObjectNode().put("error", false);
    tree.putArray("statements").addObject().set("node", query);
    try {
      return callFunction("json_deserialize_sql(%s)", MAPPER.writeValueAsString(tree));
    } catch (JsonProcessingException e) {
      throw createComplexityException(e);
    }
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

  private String callFunction(String callFormat, String argument) {
    return engine
        .query(
            "SELECT " + callFormat.formatted(Sql.quoteLiteral(argument)) + "::VARCHAR",
            row -> row.getString(1))
        .get(0);
  }

  private static StagewriteException createComplexityException(JsonProcessingException cause) {
    return StagewriteException.ofInvalidInput(
        "The SQL is too complex to analyze: %s", cause.getOriginalMessage());
  }

  /** Gives {@code target} the content of {@code replacement}, but keeps its alias. */
  static void replaceNode(ObjectNode target, ObjectNode replacement) {
    replacement.remove("alias");
    target.retain("alias").setAll(replacement);
  }

  /** Returns all objects of a tree, each after its descendants. */
  static List<ObjectNode> listNodes(JsonNode root) {
    Deque<ObjectNode> nodes = new ArrayDeque<>();
    Deque<JsonNode> pendingNodes = new ArrayDeque<>(List.of(root));
    while (!pendingNodes.isEmpty()) {
      JsonNode node = pendingNodes.pop();
      if (node instanceof ObjectNode object) {
        nodes.push(object);
      }
      node.forEach(pendingNodes::push);
    }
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

  static List<JsonNode> listArguments(JsonNode call) {
    return call.path("arguments")
        .valueStream()
        .map(argument -> argument.path("expression"))
        .toList();
  }

  /** Returns the number of distinct column references in an expression. */
  static long countColumns(JsonNode expression) {
    return expression.findValues("column_names").stream().distinct().count();
  }
}
