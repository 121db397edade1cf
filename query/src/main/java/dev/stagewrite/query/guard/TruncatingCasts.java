package dev.stagewrite.query.guard;

import static dev.stagewrite.query.guard.BoundPlan.getOperand;
import static dev.stagewrite.query.guard.BoundPlan.getResultType;
import static dev.stagewrite.query.guard.BoundPlan.isBoundCall;
import static dev.stagewrite.query.guard.TreeEditor.hasType;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.query.analysis.SelectStatement;
import dev.stagewrite.query.engine.Column;
import dev.stagewrite.query.engine.Engine;
import dev.stagewrite.query.type.SqlType;
import dev.stagewrite.query.type.SqlTypes;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds, in the bound plan, the explicit casts of nanosecond values to coarser dates and times. */
public final class TruncatingCasts {
  /** Truncation before one of these functions gives the same result as truncation after it. */
  private static final String COMMUTING_FUNCTIONS =
      "struct_extract|(array|list)_(extract|transform|apply)|min|max";

  private TruncatingCasts() {}

  /**
   * Truncates the operands that {@link NanosecondGuard} cannot, because their type must change or
   * is nested. DuckDB rounds them, and casts an instant to some local types in UTC. Returns {@code
   * sql} itself if it has no such cast.
   */
  static String rewriteSql(Engine engine, String sql, Map<String, List<Column>> inputs) {
    if (inputs.values().stream()
        .flatMap(List::stream)
        .map(Column::type)
        .allMatch(
            type ->
                type.getKind() == SqlType.Kind.TIMESTAMP_NS
                    || SqlTypes.removeNanoseconds(type).equals(type))) {
      return sql;
    }
    TreeEditor trees = new TreeEditor(engine);
    ObjectNode query = trees.parseQuery(sql);
    if (new BoundPlan(engine, sql, inputs).findNodes(TruncatingCasts::needsTruncation).isEmpty()) {
      return sql;
    }
    IdentityHashMap<JsonNode, JsonNode> boundCasts = bindCasts(engine, query, inputs);
    if (boundCasts.isEmpty()) {
      return sql;
    }
    List<ObjectNode> nodes = TreeEditor.listNodes(query);
    IdentityHashMap<JsonNode, JsonNode> unnamedItems = new IdentityHashMap<>();
    nodes.stream()
        .flatMap(node -> node.path("select_list").valueStream())
        .filter(EngineGuards::isNamedByText)
        .forEach(item -> unnamedItems.put(item, item.deepCopy()));
    for (ObjectNode node : nodes) {
      JsonNode cast = boundCasts.get(node);
      if (cast != null) {
        trees.replaceExpression(node.withObject("/child"), formatOperand(cast), node.path("child"));
      }
      JsonNode original = unnamedItems.get(node);
      if (original != null && !original.equals(node)) {
        node.put("alias", trees.formatExpression(original));
      }
    }
    return trees.formatQuery(query) + "\n";
  }

  /**
   * Maps each cast of {@code query} that needs truncation to its bound form. A bound cast can take
   * the location of a reference to its alias, or of an enclosing expression that the binder
   * removes. This binds a copy in which every operand is a call, so that no operand is bound to a
   * cast.
   */
  private static IdentityHashMap<JsonNode, JsonNode> bindCasts(
      Engine engine, ObjectNode query, Map<String, List<Column>> inputs) {
    TreeEditor trees = new TreeEditor(engine);
    ObjectNode copy = query.deepCopy();
    copy.findValues("select_list").stream()
        .flatMap(JsonNode::valueStream)
        .filter(item -> EngineGuards.isNamedByText(item) && !listCasts(item).isEmpty())
        .forEach(item -> ((ObjectNode) item).put("alias", trees.formatExpression(item)));
    listCasts(copy)
        .forEach(
            cast ->
                trees.replaceExpression(
                    cast.withObject("/child"),
                    "list_extract(list_value($1), 1)",
                    cast.path("child")));
    String probeSql = trees.formatQuery(copy);
    ObjectNode probe = trees.parseQuery(probeSql);
    BoundPlan plan = new BoundPlan(engine, probeSql, inputs);
    List<ObjectNode> casts = listCasts(query);
    List<ObjectNode> probeCasts = listCasts(probe);
    if (casts.size() != probeCasts.size()
        || plan.findNodes(TruncatingCasts::needsTruncation).isEmpty()) {
      throw StagewriteException.ofInvalidInput(
          "Cannot determine the operand types of the query's casts of nanosecond values. Cast the nanosecond columns to TIMESTAMP, TIMESTAMPTZ or TIME wherever the query reads them");
    }
    IdentityHashMap<JsonNode, JsonNode> matches =
        plan.matchExpressions(probe, TruncatingCasts::needsTruncation);
    IdentityHashMap<JsonNode, JsonNode> boundCasts = new IdentityHashMap<>();
    for (int index = 0; index < casts.size(); index++) {
      JsonNode own = matches.get(probeCasts.get(index));
      // In a lambda, an explicit cast has the location of its operand too.
      JsonNode cast =
          (own != null && isDistinctCast(own))
              ? own
              : matches.get(probeCasts.get(index).path("child"));
      if (cast != null) {
        boundCasts.put(casts.get(index), cast);
      }
    }
    return boundCasts;
  }

  /** Returns the casts in {@code tree} whose operand is not a constant. */
  private static List<ObjectNode> listCasts(JsonNode tree) {
    return TreeEditor.listNodes(tree).stream()
        .filter(node -> hasType(node, "OPERATOR_CAST"))
        .filter(cast -> !hasType(cast.path("child"), "VALUE_CONSTANT"))
        .toList();
  }

  static boolean needsTruncation(JsonNode bound) {
    return hasType(bound, "OPERATOR_CAST")
        && !BoundPlan.getTypeId(getOperand(bound, 0)).equals("TIMESTAMP_NS")
        && !formatOperand(bound).equals("$1");
  }

  private static String formatOperand(JsonNode cast) {
    return NanosecondConversions.formatTruncation(
        "$1", getResultType(getOperand(cast, 0)), getResultType(cast));
  }

  /** An implicit cast has the location of its operand, which may be an explicit cast. */
  private static boolean isDistinctCast(JsonNode bound) {
    return hasType(bound, "OPERATOR_CAST")
        && !getLocation(bound).equals(getLocation(getOperand(bound, 0)));
  }

  private static String getLocation(JsonNode node) {
    return node.path("query_location").asText();
  }

  /**
   * Returns whether {@code sql} uses the nanosecond values of {@code inputs}, and only in explicit
   * casts that drop their nanoseconds. Truncating them when they are read then changes no result.
   */
  public static boolean dropsAllNanoseconds(
      Engine engine, String sql, Map<String, List<Column>> inputs) {
    ObjectNode query;
    BoundPlan plan;
    try {
      // The cast of the whole row makes each result column a use.
      String probeSql =
          "SELECT stagewrite_row::VARCHAR FROM ("
              + SelectStatement.removeTerminator(engine, sql)
              + "\n) stagewrite_row";
      query = new TreeEditor(engine).parseQuery(probeSql);
      plan = new BoundPlan(engine, probeSql, inputs);
    } catch (StagewriteException e) {
      // A query that is invalid for the nanosecond types uses them outside a cast.
      return false;
    }
    Set<String> castLocations = listCastLocations(query);
    boolean comparesNulls =
        query.findValuesAsText("type").stream().anyMatch(type -> type.endsWith("DISTINCT_FROM"));
    Set<JsonNode> allowedUses = Collections.newSetFromMap(new IdentityHashMap<>());
    for (JsonNode node : plan.findNodes(unused -> true)) {
      JsonNode operand = getOperand(node, 0);
      if (node.path("type")
          .asText()
          .matches("LOGICAL_(PROJECTION|AGGREGATE_AND_GROUP_BY|UNNEST)")) {
        node.path("expressions").forEach(allowedUses::add);
        if (readsOuterRows(node, "groups")) {
          node.path("groups").forEach(allowedUses::add);
        }
      } else if (readsOuterRows(node, "conditions") && !comparesNulls) {
        node.path("conditions")
            .valueStream()
            .filter(
                condition ->
                    condition.path("comparison").asText().equals("COMPARE_NOT_DISTINCT_FROM"))
            .forEach(condition -> condition.forEach(allowedUses::add));
      } else if (hasType(node, "BOUND_UNNEST")) {
        allowedUses.add(node.path("child"));
      } else if (hasType(node, "OPERATOR_COALESCE")) {
        node.path("children").forEach(allowedUses::add);
      } else if (isBoundCall(node, COMMUTING_FUNCTIONS)
          ? isCommutingCall(node)
          : (isDistinctCast(node)
              && castLocations.contains(getLocation(node))
              && NanosecondConversions.dropsAllNanoseconds(
                  getResultType(operand), getResultType(node)))) {
        allowedUses.add(operand);
      } else if (comparesRows(node)
          && node.path("children").valueStream().anyMatch(TruncatingCasts::mayReturnNanoseconds)) {
        return false;
      }
    }
    List<JsonNode> values =
        plan.findNodes(
            node ->
                node.has("expression_class")
                    && NanosecondConversions.hasNanoseconds(getResultType(node)));
    return !values.isEmpty() && allowedUses.containsAll(values);
  }

  /**
   * Matches the operators that deduplicate and rejoin the outer values of a correlated subquery.
   */
  private static boolean readsOuterRows(JsonNode operator, String keyField) {
    return operator.has(keyField)
        && !operator.has("expressions")
        && getOperand(operator, 0).at("/bound_columns/0").asText().startsWith("__duckdb_delim_col");
  }

  /** The bound copy of an aliased cast has the location of the reference to the alias. */
  private static Set<String> listCastLocations(JsonNode query) {
    List<ObjectNode> nodes = TreeEditor.listNodes(query);
    List<ObjectNode> casts = nodes.stream().filter(node -> hasType(node, "OPERATOR_CAST")).toList();
    return nodes.stream()
        .filter(
            node ->
                hasType(node, "OPERATOR_CAST")
                    || casts.stream().anyMatch(cast -> TreeEditor.refersToAlias(node, cast)))
        // In a lambda, the cast of a parameter has the location of that parameter.
        .flatMap(
            node ->
                hasType(node.path("child"), "COLUMN_REF")
                    ? Stream.of(node, node.path("child"))
                    : Stream.<JsonNode>of(node))
        .map(TruncatingCasts::getLocation)
        .collect(Collectors.toSet());
  }

  /** The minimum of a struct or a list can depend on the nanoseconds of an earlier member. */
  private static boolean isCommutingCall(JsonNode call) {
    return !isBoundCall(call, "min|max") || !getResultType(getOperand(call, 0)).has("type_info");
  }

  private static boolean mayReturnNanoseconds(JsonNode operator) {
    return (hasType(operator, "LOGICAL_PROJECTION")
        ? operator
            .path("expressions")
            .valueStream()
            .map(BoundPlan::getResultType)
            .anyMatch(NanosecondConversions::hasNanoseconds)
        : NanosecondConversions.hasNanoseconds(operator));
  }

  /** These operators compare their rows without an expression for each column. */
  private static boolean comparesRows(JsonNode operator) {
    return operator.path("type").asText().matches("LOGICAL_(INTERSECT|EXCEPT|RECURSIVE_CTE)")
        || (hasType(operator, "LOGICAL_UNION") && !operator.path("setop_all").asBoolean(true));
  }
}
