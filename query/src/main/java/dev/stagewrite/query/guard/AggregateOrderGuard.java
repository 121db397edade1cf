package dev.stagewrite.query.guard;

import static dev.stagewrite.query.guard.TreeEditor.hasType;
import static dev.stagewrite.query.guard.TreeEditor.listNodes;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stagewrite.query.analysis.PlanJson;
import dev.stagewrite.query.engine.Engine;
import dev.stagewrite.query.engine.EngineSettings;
import dev.stagewrite.query.relation.SyntaxTrees;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Keeps the order of rows in aggregates that follow it. DuckDB merges the states of several threads
 * or of a spilled GROUP BY in any order, and those of last() like first(). So such a query runs on
 * one thread, and its grouped calls compare the numbers that a sequence gives their rows, or spill
 * in order.
 */
public final class AggregateOrderGuard {
  private static final String FIRST_FUNCTIONS = "first|arbitrary|any_value";
  private static final String SELECTING_FUNCTIONS = FIRST_FUNCTIONS + "|last";
  private static final String NUMBERED_FUNCTIONS = "last|list|array_agg";
  private static final String STRING_FUNCTIONS = "string_agg|group_concat|listagg";
  private static final String ARENA_FUNCTIONS =
      FIRST_FUNCTIONS + "|" + STRING_FUNCTIONS + "|json_group_(array|object)";
  private static final String FUNCTIONS = NUMBERED_FUNCTIONS + "|" + ARENA_FUNCTIONS;
  private static final Pattern CALL_PATTERN =
      Pattern.compile("(?i)\\b(" + FUNCTIONS + ")\"?\\s*(\\(|/\\*|--)");
  private static final Pattern DISTINCT_ON_PATTERN =
      Pattern.compile("(?i)\\bDISTINCT\\s*(ON\\b|/\\*|--)");

  /** The row number that {@link OrderKeyExporter} selects beside an unnest. */
  private static final String EXPORTED_ROW_NUMBER =
      "row_number() OVER () AS " + CorrelatedOrderGuard.KEY_PREFIX;

  /** Their states are lists, which a spill on one thread keeps in order. */
  private static final Pattern OTHER_ORDER_PATTERN =
      Pattern.compile("(?i)\\b(lttb|variant_group_\\w+)\\b");

  private static final String SEQUENCE_NAME = "stagewrite_row_number";
  private static final String ROW_NUMBER = "nextval('" + SEQUENCE_NAME + "')";

  /** Unlike list(x ORDER BY n), these states can spill. */
  private static final String LIST_TEMPLATE = "list_select(list($1), list_grade_up(list(%s)))";

  private static final String STRING_TEMPLATE =
      "list_aggregate(CAST(" + LIST_TEMPLATE + " AS VARCHAR[]), 'string_agg', %s)";

  /**
   * Always true. A spill keeps the order of states unless the last ones use no arena, as strings of
   * up to 12 bytes do not. This gives each group a longer one, and needs no memory for each row.
   */
  private static final String ARENA_CONDITION =
      "coalesce(strlen(first('stagewrite_arena')), 1) > 0";

  private AggregateOrderGuard() {}

  /** Returns {@code settings} with one thread if {@code sql} may have such an aggregate. */
  public static EngineSettings limitThreads(EngineSettings settings, String sql) {
    return (mayNeedRewrite(sql) || OTHER_ORDER_PATTERN.matcher(sql).find())
        ? settings.withThreadCount(1)
        : settings;
  }

  /**
   * Returns an equivalent of {@code sql} that only {@code engine} can run, or {@code sql} itself if
   * it has no such grouped call, and no DISTINCT ON without ORDER BY.
   */
  public static String rewriteSql(Engine engine, String sql) {
    if (!mayNeedRewrite(sql)) {
      return sql;
    }
    JsonNode query = PlanJson.parseSql(engine, sql).at("/statements/0/node");
    Set<JsonNode> calls = Collections.newSetFromMap(new IdentityHashMap<>());
    List<ObjectNode> groupedSelects =
        listNodes(query).stream().filter(AggregateOrderGuard::isGrouped).toList();
    groupedSelects.forEach(select -> calls.addAll(listCalls(select, NUMBERED_FUNCTIONS)));
    List<ObjectNode> arenaSelects =
        groupedSelects.stream()
            .filter(select -> !listCalls(select, ARENA_FUNCTIONS).isEmpty())
            .toList();
    TreeEditor trees = new TreeEditor(engine);
    listNodes(query).stream()
        .filter(node -> hasType(node, "PIVOT"))
        .forEach(pivot -> calls.addAll(preparePivotCalls(trees, pivot.path("aggregates"))));
    List<ObjectNode> distinctSelects =
        listNodes(query).stream().filter(AggregateOrderGuard::selectsFirstRows).toList();
    listNodes(query).forEach(select -> calls.addAll(listOrdinalityCalls(select)));
    List<ObjectNode> rowNumbers =
        listNodes(query).stream()
            .filter(select -> !isGrouped(select))
            .flatMap(select -> select.path("select_list").valueStream())
            .filter(AggregateOrderGuard::isExportedRowNumber)
            .map(ObjectNode.class::cast)
            .toList();
    Set<JsonNode> sortedCalls = Collections.newSetFromMap(new IdentityHashMap<>());
    listNodes(query).stream()
        .filter(TreeEditor::isQuery)
        .flatMap(select -> listTieSensitiveCalls(select).stream())
        .filter(call -> !calls.contains(call))
        .forEach(sortedCalls::add);
    if (calls.isEmpty()
        && sortedCalls.isEmpty()
        && rowNumbers.isEmpty()
        && arenaSelects.isEmpty()
        && distinctSelects.isEmpty()) {
      return sql;
    }
    trees.keepColumnNames(query, calls);
    ChainedCalls.rewriteQuery(trees, query);
    listNodes(query).stream().filter(calls::contains).forEach(call -> rewriteCall(trees, call));
    for (ObjectNode select : arenaSelects) {
      select.set(
          "having",
          select.hasNonNull("having")
              ? trees.createExpression("$1 AND " + ARENA_CONDITION, select.get("having"))
              : trees.createExpression(ARENA_CONDITION));
    }
    listNodes(query).stream()
        .filter(TreeEditor::isQuery)
        .forEach(select -> breakTies(trees, select, sortedCalls));
    rowNumbers.forEach(call -> trees.replaceExpression(call, ROW_NUMBER));
    distinctSelects.forEach(select -> addArenaColumn(trees, select));
    listNodes(query).forEach(node -> restoreLastCall(trees, node, sortedCalls));
    engine.execute("CREATE TEMPORARY SEQUENCE IF NOT EXISTS " + SEQUENCE_NAME);
    return trees.formatQuery(query) + "\n";
  }

  /**
   * The exported keys can tie, and the {@code sortedCalls} of one select must then see one order.
   */
  private static void breakTies(TreeEditor trees, ObjectNode select, Set<JsonNode> sortedCalls) {
    List<ObjectNode> calls =
        TreeEditor.listOwnNodes(select).stream().filter(sortedCalls::contains).toList();
    if (calls.isEmpty()) {
      return;
    }
    ObjectNode key = createRowOrder(trees).withObject("/orders/0");
    if (readsLimitedSort(select) && OrderKeyExporter.listStars(select).isEmpty()) {
      // Unlike the sequence, a window lets the subquery run once for each distinct outer value.
      select
          .withArray("/from_table/subquery/node/select_list")
          .add(trees.createExpression("row_number() OVER () AS stagewrite_row_index"));
      key.set("expression", trees.createExpression("stagewrite_row_index"));
    }
    calls.forEach(call -> call.withArray("/order_bys/orders").add(key.deepCopy()));
  }

  /**
   * Returns whether the input of {@code select} only exports the keys of the user's ORDER BY with
   * LIMIT, whose ties have no order.
   */
  private static boolean readsLimitedSort(JsonNode select) {
    JsonNode input = select.at("/from_table/subquery/node");
    JsonNode sorted = input.at("/from_table/subquery/node");
    JsonNode key = TreeEditor.findModifier(sorted, "ORDER_MODIFIER").at("/orders/0/expression");
    return input.path("modifiers").isEmpty()
        && !key.isMissingNode()
        && !TreeEditor.getColumnName(key).startsWith(CorrelatedOrderGuard.KEY_PREFIX)
        && TreeEditor.findModifier(sorted, "LIMIT_MODIFIER").hasNonNull("limit");
  }

  /**
   * Returns the calls with exported keys, except the only call over a sort, which may break its
   * ties in any order. The sequence makes a correlated subquery run for each outer row.
   */
  private static List<ObjectNode> listTieSensitiveCalls(JsonNode select) {
    List<ObjectNode> calls =
        TreeEditor.listOwnNodes(select).stream()
            .filter(call -> getOrderColumn(call).startsWith(CorrelatedOrderGuard.KEY_PREFIX))
            .toList();
    return calls.size() == 1 && readsSortedSubquery(select) ? List.of() : calls;
  }

  private static boolean readsSortedSubquery(JsonNode select) {
    JsonNode input = select.at("/from_table/subquery/node");
    return hasType(input, "SELECT_NODE")
        && !select.hasNonNull("where_clause")
        && input.findValue("setop_type") == null
        && (!TreeEditor.findModifier(input, "ORDER_MODIFIER").isMissingNode()
            || readsSortedSubquery(input));
  }

  /**
   * Turns the last element of one of {@code sortedCalls} into last(), which keeps only one row. The
   * list is needed only if rows tie.
   */
  private static void restoreLastCall(
      TreeEditor trees, ObjectNode node, Set<JsonNode> sortedCalls) {
    if (TreeEditor.isCall(node, "list_extract")
        && node.at("/arguments/0/expression") instanceof ObjectNode call
        && TreeEditor.isCall(call, "list")
        && sortedCalls.contains(call)
        && TreeEditor.isSameExpression(
            node.at("/arguments/1/expression"), trees.createExpression("-1"))) {
      TreeEditor.replaceNode(node, call.deepCopy());
      TreeEditor.renameFunction(node, "last");
    }
  }

  /** In a correlated subquery, this window gets partitions, and numbers their rows in any order. */
  private static boolean isExportedRowNumber(JsonNode node) {
    return node.path("alias").asText().startsWith(CorrelatedOrderGuard.KEY_PREFIX)
        && TreeEditor.getFunctionName(node).equals("row_number")
        && node.path("orders").isEmpty()
        && node.path("arg_orders").isEmpty()
        && node.path("partitions").isEmpty();
  }

  /**
   * Returns the calls of list() and string_agg() that {@link CorrelatedOrderGuard} has sorted by
   * one integer. A key from a sort or a CTE can have another type or direction.
   */
  private static List<ObjectNode> listOrdinalityCalls(JsonNode select) {
    JsonNode table = select.path("from_table");
    return TreeEditor.listOwnNodes(select.path("select_list")).stream()
        .filter(
            call -> TreeEditor.getFunctionName(call).matches("list|array_agg|" + STRING_FUNCTIONS))
        .filter(call -> call.at("/order_bys/orders").size() == 1)
        .filter(
            call ->
                call.path("arguments").size() == 1
                    || call.at("/arguments/1/expression/literal/kind").asText().equals("STRING"))
        .filter(call -> getOrderColumn(call).startsWith(CorrelatedOrderGuard.KEY_PREFIX))
        .filter(call -> !TreeEditor.isVolatile(call.path("filter")))
        .filter(
            unused ->
                table.findValue("table_name") == null
                    && table.findValues("orders").stream().allMatch(JsonNode::isEmpty))
        .toList();
  }

  private static String getOrderColumn(JsonNode call) {
    return TreeEditor.getColumnName(call.at("/order_bys/orders/0/expression"));
  }

  /** As {@link #ARENA_CONDITION}, for DISTINCT ON, which has no HAVING. */
  private static void addArenaColumn(TreeEditor trees, ObjectNode select) {
    select
        .withArray("/select_list")
        .add(trees.createExpression("'stagewrite_arena' AS stagewrite_arena"));
    blockFilterPushdown(trees, select);
    trees.wrapQuery(select);
    select.withArray("/select_list/0/exclude_list").add("stagewrite_arena");
    select.set("where_clause", trees.createExpression("strlen(stagewrite_arena) > 0"));
  }

  /** DuckDB moves an outer filter below a DISTINCT ON without ORDER BY, but not below an OFFSET. */
  static boolean blockFilterPushdown(TreeEditor trees, ObjectNode select) {
    boolean isChanged =
        selectsFirstRows(select)
            && TreeEditor.findModifier(select, "LIMIT_MODIFIER").isMissingNode();
    if (isChanged) {
      select.withArray("/modifiers").add(trees.createQuery("SELECT 1 OFFSET 0").at("/modifiers/0"));
    }
    return isChanged;
  }

  private static boolean mayNeedRewrite(String sql) {
    return CALL_PATTERN.matcher(sql).find()
        || DISTINCT_ON_PATTERN.matcher(sql).find()
        || sql.contains(EXPORTED_ROW_NUMBER);
  }

  static boolean isGrouped(JsonNode select) {
    return !select.path("group_expressions").isEmpty()
        || select.path("aggregate_handling").asText().equals("FORCE_AGGREGATES");
  }

  /**
   * Returns whether the order of its input decides the rows of a SELECT DISTINCT ON. A join or an
   * aggregate has no order, and a select list of only the keys has no choice.
   */
  static boolean selectsFirstRows(JsonNode select) {
    JsonNode keys = select.at("/modifiers/0/distinct_on_targets");
    return !keys.isEmpty()
        && select.path("modifiers").valueStream().noneMatch(modifier -> modifier.has("orders"))
        && !isGrouped(select)
        && !hasType(select.path("from_table"), "JOIN")
        && !select
            .path("select_list")
            .valueStream()
            .allMatch(
                item -> keys.valueStream().anyMatch(key -> TreeEditor.isSameExpression(item, key)));
  }

  /**
   * Returns the calls to rewrite in the USING clause of a PIVOT, where an expression can have only
   * one aggregate. Several expressions name their columns by their text, which becomes the alias.
   */
  private static List<ObjectNode> preparePivotCalls(TreeEditor trees, JsonNode expressions) {
    for (JsonNode expression : expressions) {
      if (expressions.size() > 1 && expression.path("alias").asText().isEmpty()) {
        ((ObjectNode) expression).put("alias", trees.formatExpression(expression));
      }
    }
    return listCalls(expressions, SELECTING_FUNCTIONS + "|" + STRING_FUNCTIONS);
  }

  private static List<ObjectNode> listCalls(JsonNode root, String functionPattern) {
    return TreeEditor.listOwnNodes(root).stream()
        .filter(node -> TreeEditor.getFunctionName(node).matches(functionPattern))
        .filter(AggregateOrderGuard::followsRowOrder)
        .toList();
  }

  static boolean followsRowOrder(JsonNode node) {
    return hasType(node, "FUNCTION")
        && node.at("/order_bys/orders").isEmpty()
        && !node.path("distinct").asBoolean()
        && !node.path("export_state").asBoolean();
  }

  private static void rewriteCall(TreeEditor trees, ObjectNode call) {
    if (TreeEditor.isVolatile(call.path("filter"))
        || (TreeEditor.getFunctionName(call).matches(STRING_FUNCTIONS) && followsRowOrder(call))) {
      // Two lists would evaluate the filter twice, and a PIVOT has no HAVING for ARENA_CONDITION.
      call.set("order_bys", createRowOrder(trees));
      return;
    }
    List<JsonNode> arguments = SyntaxTrees.listArguments(call);
    String orderKey = followsRowOrder(call) ? ROW_NUMBER : getOrderColumn(call);
    String template = findTemplate(TreeEditor.getFunctionName(call), arguments.size(), orderKey);
    if (template.isEmpty()) {
      return;
    }
    ObjectNode replacement =
        trees
            .createQuery("SELECT " + template, arguments.toArray(JsonNode[]::new))
            .withObject("/select_list/0");
    if (call.hasNonNull("filter")) {
      TreeEditor.listOwnNodes(replacement).stream()
          .filter(
              node -> TreeEditor.isCall(node, "list", "arg_min", "arg_min_null", "arg_max_null"))
          .forEach(node -> node.set("filter", call.get("filter").deepCopy()));
    }
    TreeEditor.replaceNode(call, replacement);
  }

  private static JsonNode createRowOrder(TreeEditor trees) {
    return trees.createExpression("list(1 ORDER BY " + ROW_NUMBER + ")").get("order_bys");
  }

  /** Returns an empty text for a call that DuckDB will reject. */
  private static String findTemplate(String function, int argumentCount, String orderKey) {
    return switch (function + "/" + argumentCount) {
      case "first/1", "arbitrary/1" -> "arg_min_null($1, " + ROW_NUMBER + ")";
      case "any_value/1" -> "arg_min($1, " + ROW_NUMBER + ")";
      case "last/1" -> "arg_max_null($1, " + ROW_NUMBER + ")";
      case "list/1", "array_agg/1" -> LIST_TEMPLATE.formatted(orderKey);
      case "string_agg/1", "group_concat/1", "listagg/1" ->
          STRING_TEMPLATE.formatted(orderKey, "','");
      case "string_agg/2", "group_concat/2", "listagg/2" ->
          STRING_TEMPLATE.formatted(orderKey, "$2");
      default -> "";
    };
  }
}
