package dev.stagewrite.query.guard;

import static dev.stagewrite.query.guard.TreeEditor.hasType;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stagewrite.query.analysis.PlanJson;
import dev.stagewrite.query.engine.Column;
import dev.stagewrite.query.engine.Engine;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Resolves the names of one syntax tree, with the help of DuckDB's binder. */
final class QueryScopes {
  private final Engine engine;
  private final TreeEditor trees;
  private final Map<String, List<Column>> inputs;
  private final JsonNode root;
  private final IdentityHashMap<JsonNode, JsonNode> parents = new IdentityHashMap<>();
  private final IdentityHashMap<JsonNode, Boolean> isBoundByScope = new IdentityHashMap<>();

  QueryScopes(Engine engine, TreeEditor trees, Map<String, List<Column>> inputs, JsonNode root) {
    this.engine = engine;
    this.trees = trees;
    this.inputs = inputs;
    this.root = root;
    Deque<JsonNode> pendingNodes = new ArrayDeque<>(List.of(root));
    while (!pendingNodes.isEmpty()) {
      JsonNode parent = pendingNodes.pop();
      for (JsonNode child : parent) {
        if (child.isContainerNode()) {
          parents.put(child, parent);
          pendingNodes.push(child);
        }
      }
    }
  }

  /** Returns the objects and arrays around {@code node}, from the innermost. */
  List<JsonNode> listAncestors(JsonNode node) {
    List<JsonNode> ancestors = new ArrayList<>();
    for (JsonNode parent = parents.get(node); parent != null; parent = parents.get(parent)) {
      ancestors.add(parent);
    }
    return ancestors;
  }

  /** Returns the entry of the CTE that the table reference {@code table} names. */
  Optional<JsonNode> findCte(JsonNode table) {
    return listVisibleCtes(table).stream()
        .filter(unused -> table.path("schema_name").asText().isEmpty())
        .filter(cte -> cte.path("key").asText().equalsIgnoreCase(table.path("table_name").asText()))
        .findFirst();
  }

  /** Adds {@code newEntry} to the WITH clause of {@code entry}, directly before it. */
  void insertCte(JsonNode entry, JsonNode newEntry) {
    ArrayNode entries = (ArrayNode) listAncestors(entry).get(0);
    entries.insert(entries.valueStream().toList().indexOf(entry), newEntry);
  }

  /** Returns the entries from the innermost and last. */
  private List<JsonNode> listVisibleCtes(JsonNode node) {
    List<JsonNode> ancestors = listAncestors(node);
    List<JsonNode> entries = new ArrayList<>();
    for (JsonNode ancestor : ancestors) {
      int index = entries.size();
      for (JsonNode entry : ancestor.at("/cte_map/map")) {
        boolean isEnclosing = ancestors.contains(entry);
        if (!isEnclosing || hasType(entry.at("/value/query_node"), "RECURSIVE_CTE_NODE")) {
          entries.add(index, entry);
        }
        if (isEnclosing) {
          break;
        }
      }
    }
    return entries;
  }

  /** Returns whether {@code query}, a part of a valid statement, reads an outer column. */
  boolean isCorrelated(JsonNode query) {
    return !canBindWithCtes(query, listVisibleCtes(query));
  }

  /** Returns whether an uncorrelated FROM clause of {@code select} resolves {@code reference}. */
  boolean resolvesReference(JsonNode select, JsonNode reference) {
    JsonNode table = select.path("from_table");
    List<JsonNode> ancestors = listAncestors(reference);
    return !table.isMissingNode()
        && !ancestors.contains(table)
        && !ancestors.contains(select.path("cte_map"))
        && canBindWithCtes(
            trees.createQuery("SELECT $1", reference).set("from_table", table),
            listVisibleCtes(table));
  }

  private boolean canBindWithCtes(JsonNode query, List<JsonNode> entries) {
    JsonNode standalone = query;
    for (JsonNode entry : entries) {
      ObjectNode select = trees.createQuery("FROM (SELECT 1)");
      select.withObject("/from_table/subquery").set("node", standalone);
      select.withArray("/cte_map/map").add(entry);
      standalone = select;
    }
    return canBind(standalone);
  }

  /**
   * Returns false if the binder skips {@code query}, as in an unused CTE. It may then be invalid.
   */
  boolean isBound(ObjectNode query) {
    // The binder skips all subqueries of a select list or none, unless a macro drops an argument.
    JsonNode scope =
        listAncestors(query).stream()
            .takeWhile(
                node ->
                    !TreeEditor.isQuery(node)
                        && !hasType(node, "FUNCTION")
                        && !hasType(node, "STAR"))
            .filter(node -> node.equals(listAncestors(node).get(0).path("select_list")))
            .findFirst()
            .orElse(query);
    return isBoundByScope.computeIfAbsent(
        scope,
        unused ->
            !canBindWith(
                query, "modifiers", trees.createQuery("SELECT 1 ORDER BY 0").path("modifiers")));
  }

  /** Returns whether the statement binds while {@code field} of {@code node} has {@code value}. */
  boolean canBindWith(ObjectNode node, String field, JsonNode value) {
    return bindWith(node, field, value).has("plans");
  }

  /** Returns the number of the result column of {@code query} that the sort key {@code key} is. */
  Optional<Integer> findKeyPosition(ObjectNode query, JsonNode key) {
    List<String> expected = PlanJson.listStructure(bindSorted(query, "$1", key));
    for (int position = 1; ; position++) {
      JsonNode plan = bindSorted(query, String.valueOf(position));
      if (!plan.has("plans")) {
        return Optional.empty();
      }
      if (PlanJson.listStructure(plan).equals(expected)) {
        return Optional.of(position);
      }
    }
  }

  private JsonNode bindSorted(ObjectNode query, String template, JsonNode... arguments) {
    JsonNode sorted = trees.createQuery("SELECT 1 ORDER BY " + template + " LIMIT 1", arguments);
    return bindWith(query, "modifiers", sorted.path("modifiers"));
  }

  private JsonNode bindWith(ObjectNode node, String field, JsonNode value) {
    JsonNode original = node.replace(field, value);
    JsonNode plan = bindQuery(root);
    if (original == null) {
      node.remove(field);
    } else {
      node.set(field, original);
    }
    return plan;
  }

  boolean canBind(JsonNode query) {
    return bindQuery(query).has("plans");
  }

  private JsonNode bindQuery(JsonNode query) {
    String sql = trees.formatQuery(query);
    return BoundPlan.useEmptyTables(engine, inputs, () -> PlanJson.bindSql(engine, sql));
  }

  /** Returns whether {@code select}, which has a FROM clause, aggregates its rows. */
  boolean isAggregate(ObjectNode select) {
    boolean mayAggregate =
        select.hasNonNull("having")
            || Stream.of("select_list", "qualify", "modifiers")
                .anyMatch(clause -> select.path(clause).findValue("function_name") != null);
    return AggregateOrderGuard.isGrouped(select)
        || (mayAggregate
            && !canBindWith(
                select,
                "modifiers",
                trees.createQuery("SELECT 1 ORDER BY #1 IS NULL").path("modifiers")));
  }
}
