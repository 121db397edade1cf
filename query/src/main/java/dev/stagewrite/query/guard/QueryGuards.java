package dev.stagewrite.query.guard;

import static dev.stagewrite.query.guard.TreeEditor.getColumnName;
import static dev.stagewrite.query.guard.TreeEditor.hasType;
import static dev.stagewrite.query.guard.TreeEditor.isCall;
import static dev.stagewrite.query.guard.TreeEditor.listNodes;
import static dev.stagewrite.query.guard.TreeEditor.listOwnNodes;
import static dev.stagewrite.query.guard.TreeEditor.refersToAlias;
import static dev.stagewrite.query.guard.TreeEditor.replaceNode;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.query.analysis.PlanJson;
import dev.stagewrite.query.engine.Sql;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Rewrites or refuses clauses of a query. */
final class QueryGuards {
  private final TreeEditor trees;
  private final JsonNode root;
  private final OuterAsofGuard asofGuard;
  private final Set<String> unionCteNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
  private int randomCallCount;

  QueryGuards(TreeEditor trees, JsonNode query) {
    // A definition precedes the CTEs that read it.
    for (ObjectNode node : listNodes(query)) {
      if (node.path("key").isTextual() && hasUnion(node.path("value"))) {
        unionCteNames.add(node.path("key").asText());
      }
    }
    this.trees = trees;
    root = query;
    asofGuard = new OuterAsofGuard(trees);
  }

  /** Rewrites {@code node} in place, and returns whether it changed. */
  boolean rewriteNode(ObjectNode node) {
    if (hasType(node, "RECURSIVE_CTE_NODE")) {
      refuseRecursiveLimit(node);
      return materializeSortedCtes();
    }
    if (!hasType(node, "SELECT_NODE")) {
      return hasType(node, "JOIN") && rewriteRandomCalls(node.path("condition"));
    }
    refuseColumnsOfMergedKey(node);
    boolean isChanged = GroupingGuards.rewriteSelect(trees, node);
    for (String clause : List.of("where_clause", "having", "qualify")) {
      isChanged |= rewriteRandomCalls(node.path(clause));
    }
    isChanged |= rewritePositionalKeys(node);
    isChanged |= rewriteArrayOrder(node);
    isChanged |= asofGuard.rewriteJoins(node, node.path("from_table"));

    return rewriteDistinctUnnest(node) || isChanged;
  }

  /**
   * DuckDB merges equal conditions, and moves one below an unnest unless it can fail. So each call
   * gets a bound of its own that it never reaches, and an addition.
   */
  private boolean rewriteRandomCalls(JsonNode condition) {
    List<ObjectNode> calls =
        listOwnNodes(condition).stream().filter(node -> isCall(node, "random")).toList();
    calls.forEach(
        call -> trees.replaceExpression(call, "least(random() + 0, " + ++randomCallCount + ")"));
    return !calls.isEmpty();
  }

  /** In a recursive term, a LIMIT without ORDER BY counts each branch of a union on its own. */
  private void refuseRecursiveLimit(JsonNode cte) {
    if (listNodes(cte.path("right")).stream()
        .filter(node -> node.has("modifiers") && hasUnion(node))
        .filter(node -> mayRemoveRows(TreeEditor.findModifier(node, "LIMIT_MODIFIER")))
        .map(node -> node.path("modifiers").valueStream().map(PlanJson::getType).toList())
        .anyMatch(types -> types.contains("LIMIT_MODIFIER") && !types.contains("ORDER_MODIFIER"))) {
      throw StagewriteException.ofInvalidInput(
          "In a recursive CTE, a LIMIT over a UNION keeps too many rows in DuckDB; put ORDER BY before the LIMIT");
    }
  }

  /**
   * Keeps DuckDB from copying a sort. {@link CteInliningGuard} would then inline no CTE, and a
   * LIMIT would not end a recursive one.
   */
  private boolean materializeSortedCtes() {
    List<String> tableNames = root.findValuesAsText("table_name");
    List<ObjectNode> entries =
        listNodes(root).stream()
            .filter(
                entry ->
                    !TreeEditor.findModifier(entry.at("/value/query_node"), "ORDER_MODIFIER")
                        .isMissingNode())
            .filter(
                entry ->
                    tableNames.stream().filter(entry.path("key").asText()::equalsIgnoreCase).count()
                        > 1)
            .toList();
    entries.forEach(
        entry -> entry.withObject("/value").put("materialized", "CTE_MATERIALIZE_ALWAYS"));
    return !entries.isEmpty();
  }

  private static boolean mayRemoveRows(JsonNode limit) {
    return limit.hasNonNull("limit") || !limit.at("/offset/literal/text").asText().equals("0");
  }

  private boolean hasUnion(JsonNode query) {
    return listNodes(query).stream()
        .anyMatch(
            node -> isUnion(node) || unionCteNames.contains(node.path("table_name").asText()));
  }

  /**
   * Under WITH RECURSIVE, the parser marks a union as recursive even if it does not read itself.
   */
  private static boolean isUnion(JsonNode node) {
    return hasType(node, "SET_OPERATION_NODE")
        || (hasType(node, "RECURSIVE_CTE_NODE")
            && node.path("right").findValuesAsText("table_name").stream()
                .noneMatch(node.path("cte_name").asText()::equalsIgnoreCase));
  }

  /** The parser expands the ALL of ARRAY(SELECT ... ORDER BY ALL) to the FROM clause's columns. */
  private boolean rewriteArrayOrder(JsonNode select) {
    JsonNode query = select.at("/from_table/subquery/node");
    JsonNode key = query.at("/select_list/1");
    if (query.path("select_list").size() != 2
        || !key.path("alias").asText().startsWith("__array_internal_idx_")
        || !trees.formatExpression(key).equals("COLUMNS(*)")) {
      return false;
    }
    query.withArrayProperty("select_list").remove(1);
    listOwnNodes(select.path("select_list")).stream()
        .filter(node -> refersToAlias(node, key))
        .forEach(node -> trees.replaceExpression(node, "#1"));
    return true;
  }

  /** As a sort key, #n counts an unnested struct as one column, and n counts its fields. */
  private boolean rewritePositionalKeys(JsonNode select) {
    if (!hasUnnest(select)) {
      return false;
    }
    List<JsonNode> keys =
        listSortKeys(select)
            .map(key -> hasType(key, "COLLATE") ? key.path("child") : key)
            .filter(key -> hasType(key, "POSITIONAL_REFERENCE"))
            .toList();
    keys.forEach(key -> trees.replaceExpression((ObjectNode) key, key.path("index").asText()));
    return !keys.isEmpty();
  }

  /** Returns the keys of the ORDER BY and DISTINCT ON clauses of {@code query}. */
  static Stream<JsonNode> listSortKeys(JsonNode query) {
    return query
        .path("modifiers")
        .valueStream()
        .flatMap(
            modifier ->
                Stream.concat(
                    modifier.path("orders").valueStream().map(order -> order.path("expression")),
                    modifier.path("distinct_on_targets").valueStream()));
  }

  private static boolean hasUnnest(JsonNode select) {
    return listOwnNodes(select.path("select_list")).stream()
        .anyMatch(node -> isCall(node, "unnest", "unlist"));
  }

  /** DISTINCT compares as many columns as the select list has before a struct is expanded. */
  private boolean rewriteDistinctUnnest(ObjectNode select) {
    JsonNode firstModifier = select.at("/modifiers/0");
    if (!hasType(firstModifier, "DISTINCT_MODIFIER")
        || !firstModifier.path("distinct_on_targets").isEmpty()
        || !hasUnnest(select)) {
      return false;
    }
    for (JsonNode modifier : select.path("modifiers")) {
      for (JsonNode order : modifier.path("orders")) {
        ((ObjectNode) order).set("expression", toResultColumn(order.path("expression"), select));
      }
    }
    ObjectNode outer = trees.createQuery("FROM (SELECT 1)");
    outer.set("modifiers", select.remove("modifiers"));
    outer.set("cte_map", select.replace("cte_map", outer.get("cte_map")));
    outer.withObject("/from_table/subquery").set("node", select.deepCopy());
    replaceNode(select, outer);
    return true;
  }

  /** Returns a reference to the column of {@code select} that computes {@code key}, if any does. */
  private JsonNode toResultColumn(JsonNode key, JsonNode select) {
    String name = getColumnName(key);
    for (JsonNode item : select.path("select_list")) {
      if (trees.formatExpression(item).equalsIgnoreCase(trees.formatExpression(key))) {
        name = item.path("alias").asText(name.isEmpty() ? trees.formatExpression(item) : name);
      }
    }
    boolean isAlias =
        select.path("select_list").valueStream().anyMatch(item -> refersToAlias(key, item));
    return name.isEmpty() || isAlias ? key : trees.createExpression(Sql.quoteIdentifier(name));
  }

  /** COLUMNS with a list or a lambda omits the merged key of a full join. */
  private static void refuseColumnsOfMergedKey(JsonNode select) {
    if (hasMergedKey(select.path("from_table"))
        && listOwnNodes(select).stream()
            .anyMatch(
                node ->
                    hasType(node, "STAR")
                        && node.hasNonNull("expr")
                        && !hasType(node.path("expr"), "VALUE_CONSTANT"))) {
      throw StagewriteException.ofInvalidInput(
          "COLUMNS with a list or a lambda omits the key of a FULL JOIN with USING in DuckDB; name the columns, or put the join in a subquery");
    }
  }

  static boolean hasMergedKey(JsonNode table) {
    return hasType(table, "JOIN")
        && ((table.path("join_type").asText().equals("FULL") && !table.hasNonNull("condition"))
            || hasMergedKey(table.path("left"))
            || hasMergedKey(table.path("right")));
  }
}
