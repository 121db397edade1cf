package dev.stagewrite.sql.guard;

import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.sql.analysis.AnalysisContext;
import dev.stagewrite.sql.analysis.SelectStatement;
import dev.stagewrite.sql.rewrite.QueryEditor;
import dev.stagewrite.sql.syntax.Query;
import dev.stagewrite.sql.syntax.SqlNode;
import dev.stagewrite.sql.syntax.SqlParser;
import dev.stagewrite.sql.syntax.SyntaxPrinter;
import dev.stagewrite.sql.syntax.TableSource.DerivedTable;
import dev.stagewrite.sql.syntax.TableSource.Show;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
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
    AnalysisContext context = new AnalysisContext(engine, sql, Map.of());
    return new QueryEditor(context)
        .rewriteNodes(
            Show.class,
            (original, show) -> {
              Query query = show.query();
              if (show.kind() != Show.Kind.SUMMARY || query == null) {
                return show;
              }
              // The printed tree no longer shows what the parser misread.
              ParserRefusals.checkText(context);
              return expandSummary(
                  engine, query, addVisibleCtes(context, original, query), inputs.get());
            })
        .getSql();
  }

  /** Returns {@code query} inside the WITH clauses that the instance {@code show} can read. */
  @SuppressWarnings("ReferenceEquality")
  private static Query addVisibleCtes(AnalysisContext context, Show show, Query query) {
    Predicate<SqlNode> hasShow = node -> node.hasNode(Show.class, other -> other == show);
    Query result = query;
    for (Query scope : context.findNodes(Query.class)) {
      if (!scope.ctes().isEmpty() && hasShow.test(scope)) {
        result =
            new QueryEditor(context)
                .createQuery("FROM \"$1\"", result)
                .withCtes(scope.ctes().stream().takeWhile(hasShow.negate()).toList());
      }
    }
    return result;
  }

  private static DerivedTable expandSummary(
      Engine engine, Query query, Query closedQuery, Map<String, List<Column>> inputs) {
    String source = SelectStatement.parse(engine, SyntaxPrinter.formatQuery(engine, query)).sql();
    List<Column> columns =
        AnalysisContext.useEmptyTables(
            engine,
            SelectStatement.parse(engine, SyntaxPrinter.formatQuery(engine, closedQuery)).sql(),
            inputs,
            context -> engine.describeQuery(Sql.formatSubquery(context.getSql())));
    return new DerivedTable(
        SqlParser.parseQuery(
            engine, "SELECT %s FROM (%s)".formatted(formatItems(columns), source)));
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
