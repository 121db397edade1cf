package dev.stagewrite.query.relation;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stagewrite.query.analysis.PlanJson;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;

/** Reads and edits the syntax trees of {@code json_serialize_sql}. */
public final class SyntaxTrees {
  private SyntaxTrees() {}

  /** Returns the class of an expression, such as FUNCTION; empty for other nodes. */
  public static String getClassName(JsonNode node) {
    return node.path("class").asText();
  }

  /** Returns the name of the function that {@code node} calls; empty for other nodes. */
  public static String getFunctionName(JsonNode node) {
    return node.path("function_name").asText();
  }

  /** Returns the arguments of a call. */
  public static List<JsonNode> listArguments(JsonNode call) {
    return call.path("arguments").valueStream().map(item -> item.path("expression")).toList();
  }

  /** Returns the column that {@code node} copies. */
  public static Optional<String> findColumn(JsonNode node) {
    JsonNode names = node.path("column_names");
    return names.size() == 1 ? Optional.of(names.get(0).asText()) : Optional.empty();
  }

  /** Returns the value of an integer literal, which may have a cast. */
  public static OptionalLong findInteger(JsonNode node) {
    JsonNode literal =
        (getClassName(node).equals("CAST") ? node.path("child") : node).path("literal");
    String text = literal.path("text").asText();
    return literal.path("kind").asText().equals("INTEGER") && text.matches("-?[0-9]{1,18}")
        ? OptionalLong.of(Long.parseLong(text))
        : OptionalLong.empty();
  }

  /** Returns the columns that {@code tree} reads. Lambda parameters are not columns. */
  public static Set<String> listColumns(JsonNode tree) {
    Set<String> columns = new LinkedHashSet<>();
    for (JsonNode names : tree.findValues("column_names")) {
      if (ExpressionFactory.isColumnName(names.path(0).asText())) {
        columns.add(names.path(0).asText());
      }
    }
    return columns;
  }

  /** Returns a copy of {@code tree} in which each key of {@code newNames} is replaced. */
  public static JsonNode renameColumns(JsonNode tree, Map<String, String> newNames) {
    JsonNode copy = tree.deepCopy();
    for (JsonNode names : copy.findValues("column_names")) {
      String name = names.path(0).asText();
      ((ArrayNode) names).set(0, newNames.getOrDefault(name, name));
    }
    return copy;
  }

  static boolean callsAny(JsonNode tree, Set<String> functionNames) {
    return tree.findValuesAsText("function_name").stream().anyMatch(functionNames::contains);
  }

  /** Returns the operands of the outermost ANDs of {@code condition}. */
  public static List<JsonNode> listConjuncts(JsonNode condition) {
    if (PlanJson.getType(condition).equals("CONJUNCTION_AND")) {
      return condition
          .path("children")
          .valueStream()
          .flatMap(child -> listConjuncts(child).stream())
          .toList();
    }
    return condition.isObject() ? List.of(condition) : List.of();
  }

  static ObjectNode createReference(String column) {
    ObjectNode reference =
        JsonNodeFactory.instance.objectNode().put("class", "COLUMN_REF").put("type", "COLUMN_REF");
    reference.putArray("column_names").add(column);
    return reference;
  }

  /** Returns a query without FROM, whose only item is {@code expression} without its alias. */
  static ObjectNode createSelect(JsonNode expression) {
    ObjectNode item = JsonNodeFactory.instance.objectNode().setAll((ObjectNode) expression);
    item.remove("alias");
    return createSelect(List.of(item), item.objectNode().put("type", "EMPTY"));
  }

  static ObjectNode createSelect(List<? extends JsonNode> items, JsonNode table) {
    ObjectNode select =
        JsonNodeFactory.instance
            .objectNode()
            .put("type", "SELECT_NODE")
            .put("aggregate_handling", "STANDARD_HANDLING");
    select.putObject("cte_map");
    select.putArray("select_list").addAll(items);
    return select.set("from_table", table);
  }

  static ObjectNode createTable(String name) {
    ObjectNode table =
        JsonNodeFactory.instance.objectNode().put("type", "BASE_TABLE").put("table_name", name);
    table.putObject("qualified_name").putArray("path").add(name);
    return table;
  }

  static void replaceNode(JsonNode node, ObjectNode replacement) {
    ((ObjectNode) node).removeAll().setAll(replacement);
  }

  /**
   * Replaces the outermost nodes that satisfy {@code condition} by references to columns. {@code
   * columnOfNode} gets a copy of each.
   */
  static void extractNodes(
      JsonNode tree, Predicate<JsonNode> condition, Function<JsonNode, String> columnOfNode) {
    if (tree.isObject() && condition.test(tree)) {
      replaceNode(tree, createReference(columnOfNode.apply(tree.deepCopy())));
    } else {
      tree.forEach(child -> extractNodes(child, condition, columnOfNode));
    }
  }
}
