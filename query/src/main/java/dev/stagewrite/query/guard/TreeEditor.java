package dev.stagewrite.query.guard;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.query.analysis.FunctionRules;
import dev.stagewrite.query.analysis.PlanJson;
import dev.stagewrite.query.engine.Engine;
import dev.stagewrite.query.relation.TreePrinter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Parses, builds and prints the JSON form of DuckDB's unbound syntax trees. */
final class TreeEditor {
  private final Engine engine;
  private final Map<String, ObjectNode> templates = new HashMap<>();

  TreeEditor(Engine engine) {
    this.engine = engine;
  }

  /** Returns the query node of one SELECT statement. */
  ObjectNode parseQuery(String sql) {
    ObjectNode query = parseText(sql);
    ParserRefusals.checkText(engine, sql, query);
    return query;
  }

  private ObjectNode parseText(String sql) {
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

  /** Returns the bound form of a constant expression; a missing node if it is not one. */
  JsonNode bindExpression(JsonNode expression) {
    return PlanJson.bindSql(engine, "SELECT " + formatExpression(expression))
        .at("/plans/0/expressions/0");
  }

  /** Parses {@code template}, and replaces $1, $2 and so on by copies of {@code arguments}. */
  ObjectNode createQuery(String template, JsonNode... arguments) {
    ObjectNode query = templates.computeIfAbsent(template, this::parseText).deepCopy();
    for (ObjectNode node : listNodes(query)) {
      if (hasType(node, "VALUE_PARAMETER")) {
        replaceNode(node, arguments[node.path("identifier").asInt() - 1].deepCopy());
      }
    }
    return query;
  }

  /**
   * As {@link #createQuery}, for an expression. A volatile argument that the template repeats is
   * evaluated once, as the argument of a lambda.
   */
  ObjectNode createExpression(String template, JsonNode... arguments) {
    String expression = template;
    for (int index = 0; index < arguments.length; index++) {
      Pattern parameter = Pattern.compile("\\$" + (index + 1) + "\\b");
      if (parameter.matcher(expression).results().count() > 1 && isVolatile(arguments[index])) {
        String name = "stagewrite_operand_" + index;
        expression =
            "list_transform([$%d], lambda %s: %s)[1]"
                .formatted(index + 1, name, parameter.matcher(expression).replaceAll(name));
      }
    }
    return (ObjectNode) createQuery("SELECT " + expression, arguments).at("/select_list/0");
  }

  /** Replaces {@code target} by the result of {@link #createExpression}, and returns true. */
  boolean replaceExpression(ObjectNode target, String template, JsonNode... arguments) {
    replaceNode(target, createExpression(template, arguments));
    return true;
  }

  /** Gives {@code target} the content of {@code replacement}, but keeps its alias. */
  static void replaceNode(ObjectNode target, ObjectNode replacement) {
    replacement.remove("alias");
    target.retain("alias").setAll(replacement);
  }

  /** Turns {@code query} into {@code SELECT * FROM (query)}. */
  void wrapQuery(ObjectNode query) {
    ObjectNode select = createQuery("FROM (SELECT 1)");
    select.withObject("/from_table/subquery").set("node", query.objectNode().setAll(query));
    replaceNode(query, select);
  }

  /** Returns a missing node if {@code query} has no modifier of {@code type}. */
  static JsonNode findModifier(JsonNode query, String type) {
    return query
        .path("modifiers")
        .valueStream()
        .filter(modifier -> hasType(modifier, type))
        .findFirst()
        .orElse(MissingNode.getInstance());
  }

  /** Returns all objects of a tree, each after its descendants. */
  static List<ObjectNode> listNodes(JsonNode root) {
    Deque<ObjectNode> nodes = new ArrayDeque<>();
    PlanJson.listObjects(root).forEach(node -> nodes.push((ObjectNode) node));
    return List.copyOf(nodes);
  }

  /** As {@link #listNodes}, in any order, without the queries below {@code root}. */
  static List<ObjectNode> listOwnNodes(JsonNode root) {
    List<ObjectNode> nodes = new ArrayList<>();
    Deque<JsonNode> pendingNodes = new ArrayDeque<>(List.of(root));
    while (!pendingNodes.isEmpty()) {
      JsonNode node = pendingNodes.pop();
      if (node instanceof ObjectNode object) {
        nodes.add(object);
      }
      node.valueStream().filter(child -> !isQuery(child)).forEach(pendingNodes::push);
    }
    return nodes;
  }

  static boolean isQuery(JsonNode node) {
    return node.path("type").asText().endsWith("_NODE");
  }

  /** Returns the name of a function or window call in lower case; empty for other nodes. */
  static String getFunctionName(JsonNode node) {
    return node.path("function_name").asText().toLowerCase(Locale.ROOT);
  }

  /** Keeps the qualifier, which can be the first argument, as in {@code x.least(y)}. */
  static void renameFunction(ObjectNode call, String name) {
    call.put("function_name", name);
    ArrayNode path = call.withArray("/qualified_name/path");
    path.set(path.size() - 1, name);
  }

  /**
   * Gives each select item that is named by its text, and contains one of {@code editedNodes}, that
   * text as its alias. Call it before the edit.
   */
  void keepColumnNames(JsonNode query, Collection<? extends JsonNode> editedNodes) {
    if (editedNodes.isEmpty()) {
      return;
    }
    Set<JsonNode> targets = Collections.newSetFromMap(new IdentityHashMap<>());
    targets.addAll(editedNodes);
    // An outer name must not contain the alias of an inner item.
    for (JsonNode node : PlanJson.listObjects(query)) {
      for (JsonNode item : node.path("select_list")) {
        if (EngineGuards.isNamedByText(item)
            && listNodes(item).stream().anyMatch(targets::contains)) {
          ((ObjectNode) item)
              .put(
                  "alias",
                  hasType(item, "COLUMN_REF") ? getColumnName(item) : formatExpression(item));
        }
      }
    }
  }

  static boolean isVolatile(JsonNode expression) {
    return listNodes(expression).stream()
        .anyMatch(node -> FunctionRules.VOLATILE_FUNCTIONS.contains(getFunctionName(node)));
  }

  /**
   * Compares two expressions without their aliases, locations and the qualifiers that one omits.
   */
  static boolean isSameExpression(JsonNode first, JsonNode second) {
    return first.path("type").equals(second.path("type"))
        && getFunctionName(first).equals(getFunctionName(second))
        && normalizeExpression(first).equals(normalizeExpression(second))
        && hasCompatibleQualifiers(listColumnPaths(first), listColumnPaths(second));
  }

  private static boolean hasCompatibleQualifiers(List<String> first, List<String> second) {
    return IntStream.range(0, first.size())
        .allMatch(
            index ->
                first.get(index).endsWith(second.get(index))
                    || second.get(index).endsWith(first.get(index)));
  }

  /** Returns each column reference of {@code expression} in lower case, as {@code ."t"."a"}. */
  static List<String> listColumnPaths(JsonNode expression) {
    return expression.findValues("column_names").stream()
        .map(names -> names.valueStream().map(name -> "." + name).collect(Collectors.joining()))
        .map(path -> path.toLowerCase(Locale.ROOT))
        .toList();
  }

  private static JsonNode normalizeExpression(JsonNode expression) {
    JsonNode copy = expression.deepCopy();
    for (ObjectNode node : listNodes(copy)) {
      node.remove(List.of("alias", "query_location", "query_location_length", "qualified_name"));
      if (node.has("function_name")) {
        node.put("function_name", getFunctionName(node));
      }
      if (node.has("type_name")) {
        node.put("type_name", node.path("type_name").asText().toLowerCase(Locale.ROOT));
      }
      if (node.has("column_names")) {
        node.put("column_names", getColumnName(node).toLowerCase(Locale.ROOT));
      }
    }
    return copy;
  }

  static boolean refersToAlias(JsonNode expression, JsonNode item) {
    return expression.path("column_names").size() == 1
        && getColumnName(expression).equalsIgnoreCase(item.path("alias").asText());
  }

  /** Keeps an added column out of the select list, and refuses an expression that would see it. */
  static void hideColumn(
      JsonNode select, String tableName, String columnName, Supplier<StagewriteException> refusal) {
    JsonNode items = select.path("select_list");
    List<ObjectNode> subqueryNodes =
        items.findValues("subquery").stream().flatMap(query -> listNodes(query).stream()).toList();
    for (ObjectNode node : listNodes(items)) {
      boolean isStar =
          hasType(node, "STAR")
              && node.path("relation_name").asText(tableName).equalsIgnoreCase(tableName);
      boolean isWholeRow =
          node.path("column_names").size() == 1
              && node.at("/column_names/0").asText().equalsIgnoreCase(tableName);
      if (isWholeRow
          || hasType(node, "POSITIONAL_REFERENCE")
          || (isStar && (node.hasNonNull("expr") || subqueryNodes.contains(node)))) {
        throw refusal.get();
      }
      if (isStar) {
        node.withArray("/exclude_list").add(columnName);
      }
    }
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
