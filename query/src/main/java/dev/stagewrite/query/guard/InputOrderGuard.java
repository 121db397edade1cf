package dev.stagewrite.query.guard;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stagewrite.query.engine.Column;
import dev.stagewrite.query.engine.Engine;
import dev.stagewrite.query.relation.AggregateCall;
import dev.stagewrite.query.relation.SyntaxTrees;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps the order of the branches of a UNION ALL in a query that runs undivided. A hash aggregate
 * merges them in any order, unless a sort has made them one stream.
 */
public final class InputOrderGuard {
  private static final String[] ORDERED_AGGREGATES =
      AggregateCall.ORDER_SENSITIVE_FUNCTIONS.toArray(String[]::new);

  private InputOrderGuard() {}

  /**
   * Returns an equivalent of {@code originalSql}, or that text itself if it needs no guard.
   *
   * @param inputs the tables of the query that are not in {@code engine}
   * @param inlinesCtes whether the query will run with the optimizer {@code cte_inlining}
   */
  public static String rewriteSql(
      Engine engine, String originalSql, Map<String, List<Column>> inputs, boolean inlinesCtes) {
    String sql = CorrelatedOrderGuard.rewriteFilteredSorts(engine, originalSql, inputs);
    sql = resolveUnionSortKeys(engine, sql, inputs);
    sql = CorrelatedOrderGuard.rewriteInputLimits(engine, sql, inputs);
    TreeEditor trees = new TreeEditor(engine);
    ObjectNode query = trees.parseQuery(sql);
    QueryScopes scopes = new QueryScopes(engine, trees, inputs, query);
    List<ObjectNode> readers =
        TreeEditor.listNodes(query).stream()
            .filter(node -> readsUnion(scopes, getTable(node)) && needsOneStream(node))
            .toList();
    List<ObjectNode> definitions =
        query.findValues("query_node").stream()
            .filter(node -> readsUnion(scopes, node))
            .filter(unused -> mayReadOrder(query) && (!inlinesCtes || mayMaterializeCtes(query)))
            .map(ObjectNode.class::cast)
            .toList();
    if (readers.isEmpty() && definitions.isEmpty()) {
      return sql;
    }
    trees.keepColumnNames(query, readers);
    trees.keepColumnNames(query, definitions);
    readers.forEach(reader -> sortInput(trees, reader));
    // A materialized CTE collects its branches in any order.
    for (ObjectNode definition : definitions) {
      trees.wrapQuery(definition);
      sortInput(trees, definition);
    }
    return trees.formatQuery(query) + "\n";
  }

  /**
   * Replaces the sort keys of a set operation by the positions that the binder gives them, if
   * {@link AggregateOrderGuard} will wrap one of its branches, which hides the branch's
   * expressions.
   */
  private static String resolveUnionSortKeys(
      Engine engine, String sql, Map<String, List<Column>> inputs) {
    TreeEditor trees = new TreeEditor(engine);
    ObjectNode query = trees.parseQuery(sql);
    QueryScopes scopes = new QueryScopes(engine, trees, inputs, query);
    IdentityHashMap<ObjectNode, Integer> positions = new IdentityHashMap<>();
    for (ObjectNode union : TreeEditor.listNodes(query)) {
      if (TreeEditor.hasType(union, "SET_OPERATION_NODE") && hasDistinctOnBranch(union)) {
        for (JsonNode order : TreeEditor.findModifier(union, "ORDER_MODIFIER").path("orders")) {
          ObjectNode key =
              order.withObject(
                  TreeEditor.hasType(order.path("expression"), "COLLATE")
                      ? "/expression/child"
                      : "/expression");
          if (key.findValue("column_names") != null) {
            scopes.findKeyPosition(union, key).ifPresent(position -> positions.put(key, position));
          }
        }
      }
    }
    trees.keepColumnNames(query, positions.keySet());
    positions.forEach((key, position) -> trees.replaceExpression(key, position.toString()));
    return positions.isEmpty() ? sql : trees.formatQuery(query) + "\n";
  }

  private static boolean hasDistinctOnBranch(JsonNode query) {
    return AggregateOrderGuard.selectsFirstRows(query)
        || query.path("children").valueStream().anyMatch(InputOrderGuard::hasDistinctOnBranch);
  }

  /** One CTE with several references, also a generated one, can turn off all inlining. */
  private static boolean mayMaterializeCtes(JsonNode query) {
    List<String> tableNames = query.findValuesAsText("table_name");
    return TreeEditor.listNodes(query).stream()
        .anyMatch(
            node ->
                node.has("subquery_type")
                    || node.at("/right/type").asText().matches("SUBQUERY|TABLE_FUNCTION")
                    || node.path("materialized").asText().endsWith("ALWAYS")
                    || tableNames.stream()
                            .filter(node.path("key").asText()::equalsIgnoreCase)
                            .count()
                        > 1);
  }

  /** Returns the input of a SELECT or PIVOT; a missing node for other nodes. */
  private static JsonNode getTable(JsonNode node) {
    return node.path(TreeEditor.hasType(node, "PIVOT") ? "source" : "from_table");
  }

  /** For a LIMIT, DuckDB itself runs the branches in order. */
  private static boolean needsOneStream(JsonNode reader) {
    return reader
            .valueStream()
            .filter(clause -> !clause.equals(getTable(reader)))
            .flatMap(clause -> TreeEditor.listOwnNodes(clause).stream())
            .anyMatch(InputOrderGuard::readsOrder)
        || (readsOrder(reader) && !reader.at("/modifiers/0/distinct_on_targets").isEmpty());
  }

  private static boolean readsUnion(QueryScopes scopes, JsonNode node) {
    if (!TreeEditor.findModifier(node, "ORDER_MODIFIER").isMissingNode()) {
      return false;
    }
    return switch (node.path("type").asText()) {
      case "SET_OPERATION_NODE" -> node.path("setop_all").asBoolean(true);
      case "SELECT_NODE", "PIVOT" -> readsUnion(scopes, getTable(node));
      case "SUBQUERY" -> readsUnion(scopes, node.at("/subquery/node"));
      case "BASE_TABLE" ->
          scopes
              .findCte(node)
              .filter(cte -> readsUnion(scopes, cte.at("/value/query_node")))
              .isPresent();
      default -> false;
    };
  }

  /** The WHERE clause moves below the sort, whose window would keep it from the branches. */
  private static void sortInput(TreeEditor trees, ObjectNode reader) {
    ObjectNode table = (ObjectNode) getTable(reader);
    ObjectNode sorted =
        trees.createQuery("FROM (FROM t ORDER BY row_number() OVER ())").withObject("/from_table");
    ObjectNode select = sorted.withObject("/subquery/node");
    select.set("from_table", table.objectNode().setAll(table));
    sorted.put("alias", table.path("alias").asText(table.path("table_name").asText()));
    table.removeAll().setAll(sorted);
    if (!reader.hasNonNull("where_clause") || reader.hasNonNull("sample")) {
      return;
    }
    for (JsonNode term : SyntaxTrees.listConjuncts(reader.remove("where_clause"))) {
      ObjectNode target = mayReadAlias(reader, term) ? reader : select;
      JsonNode previous = target.replace("where_clause", term);
      if (previous != null) {
        ObjectNode conjunction = trees.createExpression("a AND b");
        conjunction.putArray("children").add(previous).add(term);
        target.set("where_clause", conjunction);
      }
    }
  }

  private static boolean mayReadAlias(JsonNode select, JsonNode condition) {
    return TreeEditor.listNodes(condition).stream()
        .flatMap(node -> node.path("column_names").valueStream().limit(1))
        .anyMatch(
            name ->
                select
                    .path("select_list")
                    .valueStream()
                    .anyMatch(item -> item.path("alias").asText().equalsIgnoreCase(name.asText())));
  }

  /** Returns whether any part of {@code query} may depend on the order of its input rows. */
  static boolean mayReadOrder(JsonNode query) {
    return TreeEditor.listNodes(query).stream().anyMatch(InputOrderGuard::readsOrder);
  }

  private static boolean readsOrder(JsonNode node) {
    JsonNode modifiers = node.path("modifiers");
    return (TreeEditor.isCall(node, ORDERED_AGGREGATES) && node.at("/order_bys/orders").isEmpty())
        || TreeEditor.isCall(node, "json_group_array", "json_group_object", "variant_group_array")
        || (node.path("class").asText().equals("WINDOW")
            && node.path("partitions").isEmpty()
            && node.path("orders").isEmpty())
        || (modifiers.valueStream().noneMatch(modifier -> modifier.has("orders"))
            && modifiers
                .valueStream()
                .anyMatch(
                    modifier ->
                        TreeEditor.hasType(modifier, "LIMIT_MODIFIER")
                            || !modifier.path("distinct_on_targets").isEmpty()));
  }
}
