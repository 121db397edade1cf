package dev.stagewrite.query.guard;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stagewrite.query.analysis.PlanJson;
import dev.stagewrite.query.analysis.SelectStatement;
import dev.stagewrite.query.engine.Column;
import dev.stagewrite.query.engine.Engine;
import dev.stagewrite.query.engine.Sql;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Replaces SUMMARIZE by the aggregates that DuckDB computes for it, so that a job can run it. */
public final class SummarizeExpander {
  private static final String NUMERIC_TYPES =
      "U?(TINY|SMALL|BIG|HUGE)INT|U?INTEGER|FLOAT|DOUBLE|DECIMAL\\([\\d, ]+\\)";
  private static final Pattern NUMERIC_PATTERN = Pattern.compile(NUMERIC_TYPES);
  private static final Pattern AVERAGED_PATTERN =
      Pattern.compile(NUMERIC_TYPES + "|DATE|TIME(STAMP)?( WITH TIME ZONE)?|TIMESTAMP_(S|MS|NS)");

  private SummarizeExpander() {}

  /** Returns {@code sql} itself, without reading {@code inputs}, if it has no SUMMARIZE. */
  public static String rewriteSql(
      Engine engine, String sql, Supplier<Map<String, List<Column>>> inputs) {
    if (!PlanJson.parseSql(engine, sql).findValuesAsText("show_type").contains("SUMMARY")) {
      return sql;
    }
    TreeEditor trees = new TreeEditor(engine);
    ObjectNode query = trees.parseQuery(sql);
    for (ObjectNode node : TreeEditor.listNodes(query)) {
      if (node.path("show_type").asText().equals("SUMMARY") && node.has("query")) {
        String source = SelectStatement.parse(engine, trees.formatQuery(node.path("query"))).sql();
        List<Column> columns =
            BoundPlan.useEmptyTables(
                engine, inputs.get(), () -> engine.describeQuery(Sql.formatSubquery(source)));
        TreeEditor.replaceNode(
            node,
            trees
                .parseQuery("FROM (SELECT %s FROM (%s))".formatted(formatItems(columns), source))
                .withObject("/from_table"));
      }
    }
    return trees.formatQuery(query);
  }

  private static String formatItems(List<Column> columns) {
    Map<String, Function<Column, String>> items = new LinkedHashMap<>();
    items.put("column_name", column -> Sql.quoteLiteral(column.name()));
    items.put("column_type", column -> Sql.quoteLiteral(column.type().toString()));
    items.put("min", column -> formatCall("min(%s)::VARCHAR", column));
    items.put("max", column -> formatCall("max(%s)::VARCHAR", column));
    items.put("approx_unique", column -> formatCall("approx_count_distinct(%s)", column));
    items.put("avg", column -> formatOptionalCall("avg(%s)", column, AVERAGED_PATTERN));
    items.put("std", column -> formatOptionalCall("stddev(%s)", column, NUMERIC_PATTERN));
    for (int percent : List.of(25, 50, 75)) {
      String call = "approx_quantile(%s, 0." + percent + "::FLOAT)";
      items.put("q" + percent, column -> formatOptionalCall(call, column, AVERAGED_PATTERN));
    }
    items.put("count", column -> "count(*)");
    items.put(
        "null_percentage",
        column ->
            formatCall("((1 - count(%s) / nullif(count(*), 0)) * 100)::DECIMAL(9, 2)", column));
    return items.entrySet().stream()
        .map(
            item ->
                columns.stream()
                    .map(item.getValue())
                    .collect(
                        Collectors.joining(
                            ", ", "unnest([", "]) AS " + Sql.quoteIdentifier(item.getKey()))))
        .collect(Collectors.joining(", "));
  }

  private static String formatOptionalCall(String template, Column column, Pattern typePattern) {
    return typePattern.matcher(column.type().toString()).matches()
        ? formatCall(template + "::VARCHAR", column)
        : "NULL";
  }

  private static String formatCall(String template, Column column) {
    return template.formatted(Sql.quoteIdentifier(column.name()));
  }
}
