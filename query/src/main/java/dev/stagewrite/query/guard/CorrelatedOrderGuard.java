package dev.stagewrite.query.guard;

import static dev.stagewrite.query.guard.TreeEditor.findModifier;
import static dev.stagewrite.query.guard.TreeEditor.getFunctionName;
import static dev.stagewrite.query.guard.TreeEditor.hasType;
import static dev.stagewrite.query.guard.TreeEditor.listNodes;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.query.engine.Column;
import dev.stagewrite.query.engine.Engine;
import dev.stagewrite.query.relation.AggregateCall;
import dev.stagewrite.query.relation.SyntaxTrees;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;

/**
 * Gives an ORDER BY to each call, LIMIT and DISTINCT ON of a correlated subquery that follows the
 * order of its rows. DuckDB turns such a subquery into joins and partitioned windows, which keep no
 * order.
 */
final class CorrelatedOrderGuard {
  /** Starts the name of each added column and CTE. */
  static final String KEY_PREFIX = "stagewrite_order_";

  /** Identifies a query node in the copies of its tree. */
  private static final String INDEX_FIELD = "stagewrite_index";

  /** DuckDB's definitions of the macros that follow the order, but accept no ORDER BY. */
  private static final Map<String, String> MACRO_TEMPLATES =
      Map.of(
          "variant_group_array",
          "CAST(list($1) AS VARIANT)",
          "json_group_array",
          "CAST('[' || string_agg(coalesce(to_json($1), 'null'::JSON), ',') || ']' AS JSON)",
          "json_group_object",
          """
          CAST('{' || string_agg(coalesce(to_json(CAST($1 AS VARCHAR)), error('json_group_object key cannot be NULL'))
          || ':' || coalesce(to_json($2), 'null'::JSON), ',') || '}' AS JSON)
          """);

  private final Engine engine;
  private final TreeEditor trees;
  private final Map<String, List<Column>> inputs;
  private final String sql;
  private ObjectNode root;
  private int nameCount;
  private boolean numbersInputs;

  private CorrelatedOrderGuard(Engine engine, String sql, Map<String, List<Column>> inputs) {
    this.engine = engine;
    this.trees = new TreeEditor(engine);
    this.inputs = inputs;
    this.sql = sql;
    this.root = trees.parseQuery(sql);
  }

  /** Returns an equivalent of {@code sql}, or {@code sql} itself if it needs no guard. */
  static String rewriteSql(Engine engine, String sql, Map<String, List<Column>> inputs) {
    return new CorrelatedOrderGuard(engine, sql, inputs)
        .rewriteSubqueries(CorrelatedOrderGuard::isCorrelated);
  }

  /**
   * As {@link #rewriteSql}, for each SELECT that filters sorted rows by a subquery, which also
   * becomes a join. The planner keeps that order itself.
   */
  static String rewriteFilteredSorts(Engine engine, String sql, Map<String, List<Column>> inputs) {
    return new CorrelatedOrderGuard(engine, sql, inputs)
        .rewriteSubqueries(CorrelatedOrderGuard::filtersSortedRows);
  }

  /**
   * As {@link #rewriteSql}, for each correlated LIMIT directly over an input of an undivided query.
   * Its sort key is the input's row number, which the planner adds itself. Returns {@code sql} if a
   * subquery cannot have that column.
   */
  static String rewriteInputLimits(Engine engine, String sql, Map<String, List<Column>> inputs) {
    CorrelatedOrderGuard guard = new CorrelatedOrderGuard(engine, sql, inputs);
    guard.numbersInputs = true;
    try {
      return guard.rewriteSubqueries(
          (scopes, query) -> limitsInput(scopes, query) && isCorrelated(scopes, query));
    } catch (StagewriteException e) {
      if (e.getCode() != ErrorCode.INVALID_INPUT) {
        throw e;
      }
      return sql;
    }
  }

  private static boolean limitsInput(QueryScopes scopes, JsonNode select) {
    JsonNode table = select.path("from_table");
    return hasType(table, "BASE_TABLE")
        && scopes.findCte(table).isEmpty()
        && !hasDistinctOn(select)
        && listOrderedCalls(select).isEmpty();
  }

  private static boolean isCorrelated(QueryScopes scopes, JsonNode query) {
    return mayBeCorrelated(scopes.listAncestors(query)) && scopes.isCorrelated(query);
  }

  private static boolean filtersSortedRows(QueryScopes scopes, JsonNode select) {
    JsonNode table = select.path("from_table");
    JsonNode input =
        scopes
            .findCte(table)
            .map(cte -> cte.at("/value/query_node"))
            .orElse(table.at("/subquery/node"));
    return select.path("where_clause").findValue("subquery_type") != null
        && !findModifier(input, "ORDER_MODIFIER").isMissingNode();
  }

  private String rewriteSubqueries(BiPredicate<QueryScopes, ObjectNode> losesOrder) {
    QueryScopes scopes = new QueryScopes(engine, trees, inputs, root);
    List<ObjectNode> subqueries =
        listNodes(root).stream()
            .filter(TreeEditor::isQuery)
            .filter(query -> selectsFirstRows(query) || !listOrderedCalls(query).isEmpty())
            .filter(query -> losesOrder.test(scopes, query) && scopes.isBound(query))
            .toList();
    if (subqueries.isEmpty() || !scopes.canBind(root)) {
      return sql;
    }
    for (int index = 0; index < subqueries.size(); index++) {
      subqueries.get(index).put(INDEX_FIELD, index);
    }
    boolean isChanged = false;
    for (int index = 0; index < subqueries.size(); index++) {
      isChanged |= applyRewrite(index, this::orderCalls);
      isChanged |= applyRewrite(index, this::orderRows);
    }
    if (isChanged && !scopes.canBind(root)) {
      throw OrderKeyExporter.createRefusal("this subquery's stars or column aliases");
    }
    return isChanged ? trees.formatQuery(root) + "\n" : sql;
  }

  private static boolean mayBeCorrelated(List<JsonNode> ancestors) {
    return ancestors.stream().anyMatch(node -> node.has("subquery_type") || hasType(node, "JOIN"))
        && !ancestors.get(1).path("subquery_type").asText().endsWith("EXISTS");
  }

  /** Rewrites one subquery in a copy of the statement, and keeps the copy if it changed. */
  private boolean applyRewrite(int index, BiPredicate<QueryScopes, ObjectNode> rewrite) {
    ObjectNode copy = root.deepCopy();
    ObjectNode query =
        listNodes(copy).stream()
            .filter(node -> node.path(INDEX_FIELD).asInt(-1) == index)
            .findFirst()
            .orElseThrow();
    trees.keepColumnNames(copy, List.of(query));
    QueryScopes scopes = new QueryScopes(engine, trees, inputs, copy);
    boolean isChanged = rewrite.test(scopes, query);
    if (isChanged) {
      root = copy;
    }
    return isChanged;
  }

  private String createName() {
    String name = KEY_PREFIX + ++nameCount;
    return sql.contains(name) ? createName() : name;
  }

  private static boolean selectsFirstRows(JsonNode query) {
    return findModifier(query, "ORDER_MODIFIER").isMissingNode()
        && (hasDistinctOn(query) || !findModifier(query, "LIMIT_MODIFIER").isMissingNode());
  }

  private static boolean hasDistinctOn(JsonNode query) {
    return !findModifier(query, "DISTINCT_MODIFIER").path("distinct_on_targets").isEmpty();
  }

  private boolean orderRows(QueryScopes scopes, ObjectNode query) {
    boolean hasDistinctOn = hasDistinctOn(query);
    if (!selectsFirstRows(query) || (hasDistinctOn && scopes.isAggregate(query))) {
      return false;
    }
    OrderKeyExporter exporter =
        new OrderKeyExporter(trees, scopes, this::createName, numbersInputs);
    List<JsonNode> keys =
        hasDistinctOn ? exporter.exposeInputKeys(query) : exporter.exportQueryKeys(query);
    if (keys.isEmpty()) {
      return false;
    }
    exporter.applyEdits();
    if (!hasDistinctOn) {
      JsonNode modifiers = query.remove("modifiers");
      trees.wrapQuery(query);
      OrderKeyExporter.excludeKeys(query.at("/select_list/0"), keys);
      query.set("modifiers", modifiers);
    }
    query.withArray("/modifiers").insert(hasDistinctOn ? 1 : 0, createOrder(keys));
    return true;
  }

  private ObjectNode createOrder(List<JsonNode> keys) {
    ObjectNode modifier = root.objectNode().put("type", "ORDER_MODIFIER");
    modifier.putArray("orders").addAll(keys);
    return modifier.deepCopy();
  }

  private static List<ObjectNode> listOrderedCalls(JsonNode query) {
    return TreeEditor.listOwnNodes(query).stream()
        .filter(node -> isWindow(node) ? isOrderedWindow(node) : isOrderedAggregate(node))
        .toList();
  }

  private static boolean isWindow(JsonNode node) {
    return node.path("class").asText().equals("WINDOW");
  }

  private static boolean isOrderedAggregate(JsonNode node) {
    String name = getFunctionName(node);
    return (AggregateCall.ORDER_SENSITIVE_FUNCTIONS.contains(name)
            || MACRO_TEMPLATES.containsKey(name))
        && AggregateOrderGuard.followsRowOrder(node);
  }

  /** Excludes the calls that depend on peers, which an ORDER BY would change. */
  private static boolean isOrderedWindow(JsonNode call) {
    String name = getFunctionName(call);
    return call.path("orders").isEmpty()
        && call.path("arg_orders").isEmpty()
        && !name.matches(".*rank.*|cume_dist")
        && !call.path("exclude_clause").asText().matches("GROUP|TIES")
        && (name.matches("row_number|ntile|lag|lead")
            || formatFrame(call).contains("_ROWS")
            || (coversPartition(call)
                && (name.endsWith("_value")
                    || AggregateCall.ORDER_SENSITIVE_FUNCTIONS.contains(name))));
  }

  private static String formatFrame(JsonNode call) {
    return call.path("start").asText() + " " + call.path("end").asText();
  }

  private static boolean coversPartition(JsonNode call) {
    return formatFrame(call).matches("UNBOUNDED_PRECEDING (CURRENT_ROW_RANGE|UNBOUNDED_FOLLOWING)");
  }

  private boolean orderCalls(QueryScopes scopes, ObjectNode select) {
    List<ObjectNode> allCalls = listOrderedCalls(select);
    if (allCalls.isEmpty() || !hasType(select, "SELECT_NODE")) {
      return false;
    }
    // A window above an aggregate has no order, and other aggregates belong to an outer query.
    boolean isAggregate = scopes.isAggregate(select);
    List<ObjectNode> calls =
        allCalls.stream().filter(call -> isWindow(call) != isAggregate).toList();
    OrderKeyExporter exporter =
        new OrderKeyExporter(trees, scopes, this::createName, numbersInputs);
    List<JsonNode> keys = calls.isEmpty() ? List.of() : exporter.exposeInputKeys(select);
    if (keys.isEmpty()) {
      return false;
    }
    // With an ORDER BY, last() returns the first of the rows that tie. Elements never tie.
    List<ObjectNode> lastCalls =
        calls.stream()
            .filter(call -> TreeEditor.isCall(call, "last"))
            .filter(
                unused ->
                    !hasType(select.path("from_table"), "TABLE_FUNCTION")
                        && scopes.isCorrelated(select))
            .toList();
    trees.keepColumnNames(select, calls);
    exporter.applyEdits();
    calls.forEach(call -> orderCall(call, keys));
    for (ObjectNode call : lastCalls) {
      TreeEditor.renameFunction(call, "list");
      trees.replaceExpression(call, "list_extract($1, -1)", call);
    }
    return true;
  }

  private void orderCall(ObjectNode call, List<JsonNode> keys) {
    if (isWindow(call)) {
      call.set("orders", createOrder(keys).get("orders"));
      if (coversPartition(call)) {
        call.put("end", "UNBOUNDED_FOLLOWING");
      }
      return;
    }
    String template = MACRO_TEMPLATES.get(getFunctionName(call));
    if (template != null) {
      trees.replaceExpression(
          call, template, SyntaxTrees.listArguments(call).toArray(JsonNode[]::new));
    }
    listOrderedCalls(call).forEach(aggregate -> aggregate.set("order_bys", createOrder(keys)));
  }
}
