package dev.stagewrite.query.guard;

import static dev.stagewrite.query.guard.TreeEditor.hasType;
import static dev.stagewrite.query.guard.TreeEditor.isSameExpression;
import static dev.stagewrite.query.guard.TreeEditor.listNodes;
import static dev.stagewrite.query.guard.TreeEditor.listOwnNodes;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stagewrite.query.analysis.BoundQuery;
import dev.stagewrite.query.analysis.PlanJson;
import dev.stagewrite.query.engine.Column;
import dev.stagewrite.query.engine.Engine;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The unoptimized plan of a query. It has the types, and has no macros or other spellings. */
final class BoundPlan {
  static final String INSTANT_TYPE = "TIMESTAMP WITH TIME ZONE";

  /** A query with one of these errors is invalid, and fails again when it is bound to run. */
  private static final Pattern BINDING_ERROR_PATTERN =
      Pattern.compile("(?i)binder|catalog|parser|permission");

  private final List<JsonNode> nodes;

  /**
   * Binds {@code sql} over empty tables that it removes again. Refuses a valid query whose plan
   * DuckDB cannot serialize, because no guard could check it.
   */
  BoundPlan(Engine engine, String sql, Map<String, List<Column>> inputs) {
    JsonNode plan = useEmptyTables(engine, inputs, () -> PlanJson.bindSql(engine, sql));
    if (!BINDING_ERROR_PATTERN.matcher(plan.path("error_type").asText()).matches()) {
      PlanJson.requireSuccess(plan);
    }
    nodes = PlanJson.listObjects(plan);
  }

  /** Runs {@code task} while {@code engine} has an empty table for each of {@code inputs}. */
  static <T> T useEmptyTables(Engine engine, Map<String, List<Column>> inputs, Supplier<T> task) {
    engine.execute("BEGIN");
    try {
      inputs.forEach(
          (name, columns) ->
              engine.execute(
                  "CREATE OR REPLACE TEMPORARY TABLE " + BoundQuery.formatTable(name, columns)));
      return task.get();
    } finally {
      engine.execute("ROLLBACK");
    }
  }

  /** Returns the operators and expressions that satisfy {@code filter}. */
  List<JsonNode> findNodes(Predicate<JsonNode> filter) {
    return nodes.stream().filter(filter).toList();
  }

  /** Returns the description of the binder's error; a missing node if the query is valid. */
  JsonNode getError() {
    return nodes.get(0).path("error").asBoolean() ? nodes.get(0) : MissingNode.getInstance();
  }

  /** Returns the node types and column indexes, which no spelling of a name changes. */
  List<String> listStructure() {
    return PlanJson.listStructure(nodes.get(0));
  }

  /** Returns the scans of the distinct outer values of correlated subqueries. */
  List<JsonNode> listOuterKeyScans() {
    return findNodes(
        node -> node.at("/bound_columns/0").asText().startsWith("__duckdb_delim_scan"));
  }

  boolean hasCorrelatedInterval() {
    return listOuterKeyScans().stream()
        .anyMatch(scan -> scan.path("chunk_types").findValuesAsText("id").contains("INTERVAL"));
  }

  /**
   * Maps each expression of {@code query} whose bound form satisfies {@code filter} to that form.
   * DuckDB binds only one of a SELECT's equal aggregates or keys, which then stands for all.
   */
  IdentityHashMap<JsonNode, JsonNode> matchExpressions(JsonNode query, Predicate<JsonNode> filter) {
    IdentityHashMap<JsonNode, JsonNode> matches = new IdentityHashMap<>();
    Map<String, JsonNode> boundByLocation = new HashMap<>();
    findNodes(filter).forEach(bound -> boundByLocation.put(formatLocation(bound), bound));
    if (boundByLocation.isEmpty()) {
      return matches;
    }
    Map<String, List<JsonNode>> nodesByLocation =
        nodes.stream().collect(Collectors.groupingBy(BoundPlan::formatLocation));
    for (ObjectNode scope : listNodes(query)) {
      List<ObjectNode> expressions =
          TreeEditor.isQuery(scope)
              ? listOwnNodes(scope).stream()
                  .filter(node -> node.has("class") && node.has("query_location"))
                  .toList()
              : List.of();
      for (ObjectNode expression : expressions) {
        JsonNode bound = boundByLocation.get(formatLocation(expression));
        if (bound != null) {
          matches.put(expression, bound);
          Map<Boolean, List<ObjectNode>> copies =
              expressions.stream()
                  .filter(other -> isSameExpression(other, expression))
                  .collect(
                      Collectors.partitioningBy(
                          other ->
                              isRepetition(
                                  nodesByLocation.getOrDefault(formatLocation(other), List.of()),
                                  bound)));
          // If fee and detail.fee are both bound, each stands for the copies with its own names.
          Set<List<String>> otherNames =
              copies.getOrDefault(false, List.of()).stream()
                  .map(TreeEditor::listColumnPaths)
                  .filter(names -> !names.equals(TreeEditor.listColumnPaths(expression)))
                  .collect(Collectors.toSet());
          copies.getOrDefault(true, List.of()).stream()
              .filter(other -> !otherNames.contains(TreeEditor.listColumnPaths(other)))
              .forEach(other -> matches.putIfAbsent(other, bound));
        }
      }
    }
    return matches;
  }

  /**
   * Returns whether an expression with {@code nodesAtLocation} only reads the result of {@code
   * bound}. An implicit cast of that result has the location of the expression.
   */
  private static boolean isRepetition(List<JsonNode> nodesAtLocation, JsonNode bound) {
    return nodesAtLocation.isEmpty()
        || nodesAtLocation.stream()
            .filter(node -> hasType(node, "OPERATOR_CAST"))
            .map(cast -> getOperand(cast, 0))
            .anyMatch(
                operand ->
                    hasType(operand, "BOUND_REF")
                        && getResultType(operand).equals(getResultType(bound)));
  }

  /** Returns the calls and casts of {@code query} that the binder folded, or did not bind. */
  List<ObjectNode> listFoldedCalls(JsonNode query) {
    Set<String> callLocations =
        findNodes(node -> node.has("qname")).stream()
            .map(BoundPlan::formatLocation)
            .collect(Collectors.toSet());
    return listNodes(query).stream()
        .filter(node -> hasType(node, "FUNCTION") || hasType(node, "OPERATOR_CAST"))
        .filter(node -> !callLocations.contains(formatLocation(node)))
        .toList();
  }

  /** Returns false for an expression that the binder generated. */
  static boolean hasLocation(JsonNode bound) {
    return bound.path("query_location").canConvertToInt();
  }

  private static String formatLocation(JsonNode node) {
    return node.path("query_location").asText() + "+" + node.path("query_location_length").asInt();
  }

  /** Returns whether the name of the bound function {@code node} matches {@code pattern}. */
  static boolean isBoundCall(JsonNode node, String pattern) {
    return node.has("qname") && PlanJson.getFunctionName(node).matches(pattern);
  }

  static JsonNode getOperand(JsonNode call, int index) {
    return call.path("children").path(index);
  }

  static JsonNode getResultType(JsonNode expression) {
    return isConstant(expression) ? expression.at("/value/type") : expression.path("return_type");
  }

  static String getTypeId(JsonNode expression) {
    return getResultType(expression).path("id").asText();
  }

  /** Returns whether the result of {@code expression} is, or contains, the type {@code typeId}. */
  static boolean containsType(JsonNode expression, String typeId) {
    return getResultType(expression).findValuesAsText("id").contains(typeId);
  }

  static boolean isConstant(JsonNode expression) {
    return hasType(expression, "VALUE_CONSTANT");
  }

  static String getConstantText(JsonNode constant) {
    return constant.at("/value/value").asText();
  }
}
