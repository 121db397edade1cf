package dev.stagewrite.query.guard;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stagewrite.query.analysis.PlanJson;
import dev.stagewrite.query.analysis.SelectStatement;
import dev.stagewrite.query.engine.Column;
import dev.stagewrite.query.engine.Engine;
import dev.stagewrite.query.engine.Sql;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Makes the cast explicit where IN, ANY or ALL compares a TIMESTAMPTZ with a subquery's DATE or
 * TIMESTAMP. DuckDB's implicit cast ignores the time zone, and its plan cannot be exported.
 */
public final class SubqueryCastGuard {
  private static final Pattern CANDIDATE_PATTERN = Pattern.compile("(?i)\\b(IN|ANY|SOME|ALL)\\b");

  private SubqueryCastGuard() {}

  /**
   * Applies {@link NanosecondCastGuard} too. Returns {@code sql} itself if it has no such
   * comparison, or does not bind to {@code inputs}.
   */
  public static String rewriteSql(Engine engine, String sql, Map<String, List<Column>> inputs) {
    return castSubqueries(engine, NanosecondCastGuard.rewriteSql(engine, sql, inputs), inputs);
  }

  private static String castSubqueries(
      Engine engine, String sql, Map<String, List<Column>> inputs) {
    if (!CANDIDATE_PATTERN.matcher(sql).find()) {
      return sql;
    }
    TreeEditor trees = new TreeEditor(engine);
    ObjectNode query = trees.parseQuery(sql);
    List<ObjectNode> comparisons = listComparisons(query);
    long castCount =
        comparisons.isEmpty()
            ? 0
            : countImplicitCasts(bindSql(engine, SelectStatement.parse(engine, sql).sql(), inputs));
    if (castCount == 0) {
      return sql;
    }
    keepColumnNames(trees, query);
    // The bound plan does not locate its casts in the text, so each subquery column is tried.
    for (ObjectNode comparison : comparisons) {
      ObjectNode subquery = comparison.withObject("/subquery");
      JsonNode operand = comparison.path("child");
      int columnCount = TreeEditor.isCall(operand, "row") ? operand.path("arguments").size() : 1;
      for (int index = 0; index < columnCount && castCount > 0; index++) {
        JsonNode original = subquery.get("node");
        ObjectNode wrapper = trees.createQuery(formatWrapper(columnCount, index));
        wrapper.withObject("/from_table/subquery").set("node", original);
        subquery.set("node", wrapper);
        JsonNode plan = bindSql(engine, trees.formatQuery(query), inputs);
        if (plan.path("error").asBoolean() || countImplicitCasts(plan) >= castCount) {
          subquery.set("node", original);
        } else {
          castCount = countImplicitCasts(plan);
        }
      }
    }
    return trees.formatQuery(query) + "\n";
  }

  /** DuckDB cannot serialize a Parquet scan, so a CTE of one row replaces each input. */
  static JsonNode bindSql(Engine engine, String sql, Map<String, List<Column>> inputs) {
    StringJoiner tables = new StringJoiner(", ", "WITH ", " ").setEmptyValue("");
    inputs.forEach(
        (name, columns) ->
            tables.add(
                Sql.quoteIdentifier(name)
                    + columns.stream()
                        .map(
                            column ->
                                "NULL::"
                                    + column.type()
                                    + " AS "
                                    + Sql.quoteIdentifier(column.name()))
                        .collect(Collectors.joining(", ", " AS (SELECT ", ")"))));
    return PlanJson.bindSql(engine, tables + "FROM (" + sql + ")");
  }

  private static List<ObjectNode> listComparisons(JsonNode root) {
    return TreeEditor.listNodes(root).stream()
        .filter(node -> node.path("subquery_type").asText().equals("ANY"))
        .toList();
  }

  private static void keepColumnNames(TreeEditor trees, JsonNode query) {
    // An outer name must not contain the alias of an inner item.
    for (JsonNode node : PlanJson.listObjects(query)) {
      for (JsonNode item : node.path("select_list")) {
        if (item.path("alias").asText().isEmpty()
            && !TreeEditor.hasType(item, "STAR")
            && !listComparisons(item).isEmpty()) {
          ((ObjectNode) item).put("alias", trees.formatExpression(item));
        }
      }
    }
  }

  private static String formatWrapper(int columnCount, int castIndex) {
    return IntStream.range(0, columnCount)
        .mapToObj(index -> "#" + (index + 1) + (index == castIndex ? "::TIMESTAMPTZ" : ""))
        .collect(Collectors.joining(", ", "SELECT ", " FROM (SELECT 1)"));
  }

  private static long countImplicitCasts(JsonNode plan) {
    return PlanJson.listObjects(plan).stream()
        .filter(node -> node.at("/function_data/is_default_cast").asBoolean())
        .filter(node -> node.at("/return_type/id").asText().equals("TIMESTAMP WITH TIME ZONE"))
        .count();
  }
}
