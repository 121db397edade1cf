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
 * one thread, and its grouped calls compare the numbers that a sequence gives their rows.
 */
public final class AggregateOrderGuard {
  private static final String FUNCTIONS =
      "first|arbitrary|any_value|last|list|array_agg|string_agg|group_concat|listagg|json_group_(array|object)";
  private static final Pattern CALL_PATTERN =
      Pattern.compile("(?i)\\b(" + FUNCTIONS + ")\"?\\s*(\\(|/\\*|--)");
  private static final Pattern DISTINCT_ON_PATTERN =
      Pattern.compile("(?i)\\bDISTINCT\\s*(ON\\b|/\\*|--)");

  /** Their states are lists, which a spill on one thread keeps in order. */
  private static final Pattern OTHER_ORDER_PATTERN =
      Pattern.compile("(?i)\\b(lttb|variant_group_\\w+)\\b");

  private static final String SEQUENCE_NAME = "stagewrite_row_number";
  private static final String ROW_NUMBER = "nextval('" + SEQUENCE_NAME + "')";

  /** Unlike list(x ORDER BY n), these states can spill. */
  private static final String LIST_TEMPLATE =
      "list_select(list(%s), list_grade_up(list(" + ROW_NUMBER + ")))";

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
    listNodes(query).stream()
        .filter(AggregateOrderGuard::isGrouped)
        .flatMap(select -> TreeEditor.listOwnNodes(select).stream())
        .filter(AggregateOrderGuard::followsRowOrder)
        .forEach(calls::add);
    List<ObjectNode> distinctSelects =
        listNodes(query).stream().filter(AggregateOrderGuard::selectsFirstRows).toList();
    if (calls.isEmpty() && distinctSelects.isEmpty()) {
      return sql;
    }
    TreeEditor trees = new TreeEditor(engine);
    trees.keepColumnNames(query, calls);
    ChainedCalls.rewriteQuery(trees, query);
    listNodes(query).stream().filter(calls::contains).forEach(call -> rewriteCall(trees, call));
    for (ObjectNode select : distinctSelects) {
      select
          .withArray("/modifiers")
          .insert(1, trees.createQuery("SELECT 1 ORDER BY " + ROW_NUMBER).at("/modifiers/0"));
    }
    engine.execute("CREATE TEMPORARY SEQUENCE IF NOT EXISTS " + SEQUENCE_NAME);
    return trees.formatQuery(query) + "\n";
  }

  private static boolean mayNeedRewrite(String sql) {
    return CALL_PATTERN.matcher(sql).find() || DISTINCT_ON_PATTERN.matcher(sql).find();
  }

  private static boolean isGrouped(JsonNode select) {
    return !select.path("group_expressions").isEmpty()
        || select.path("aggregate_handling").asText().equals("FORCE_AGGREGATES");
  }

  /**
   * Returns whether the order of its input decides the rows of a SELECT DISTINCT ON. A join or an
   * aggregate has no order, and a select list of only the keys has no choice.
   */
  private static boolean selectsFirstRows(JsonNode select) {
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

  private static boolean followsRowOrder(JsonNode node) {
    return hasType(node, "FUNCTION")
        && TreeEditor.getFunctionName(node).matches(FUNCTIONS)
        && node.at("/order_bys/orders").isEmpty()
        && !node.path("distinct").asBoolean()
        && !node.path("export_state").asBoolean();
  }

  private static void rewriteCall(TreeEditor trees, ObjectNode call) {
    if (TreeEditor.isVolatile(call.path("filter"))) {
      // Two lists would evaluate the filter twice.
      call.set(
          "order_bys",
          trees.createExpression("list(1 ORDER BY " + ROW_NUMBER + ")").get("order_bys"));
      return;
    }
    List<JsonNode> arguments = SyntaxTrees.listArguments(call);
    String template = findTemplate(TreeEditor.getFunctionName(call), arguments.size());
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

  /** Returns an empty text for a call that DuckDB will reject. */
  private static String findTemplate(String function, int argumentCount) {
    String json = "coalesce(to_json($%d)::VARCHAR, 'null')";
    return switch (function + "/" + argumentCount) {
      case "first/1", "arbitrary/1" -> "arg_min_null($1, " + ROW_NUMBER + ")";
      case "any_value/1" -> "arg_min($1, " + ROW_NUMBER + ")";
      case "last/1" -> "arg_max_null($1, " + ROW_NUMBER + ")";
      case "list/1", "array_agg/1" -> LIST_TEMPLATE.formatted("$1");
      case "string_agg/1", "group_concat/1", "listagg/1" -> formatConcatenation("$1", "','");
      case "string_agg/2", "group_concat/2", "listagg/2" -> formatConcatenation("$1", "$2");
      case "json_group_array/1" ->
          "('[' || " + formatConcatenation(json.formatted(1), "','") + " || ']')::JSON";
      case "json_group_object/2" ->
          "('{' || "
              + formatConcatenation(
                  "coalesce(to_json($1::VARCHAR)::VARCHAR, error('json_group_object key cannot be NULL')) || ':' || "
                      + json.formatted(2),
                  "','")
              + " || '}')::JSON";
      default -> "";
    };
  }

  private static String formatConcatenation(String value, String separator) {
    return "list_aggregate(%s, 'string_agg', %s)"
        .formatted(LIST_TEMPLATE.formatted("(" + value + ")::VARCHAR"), separator);
  }
}
