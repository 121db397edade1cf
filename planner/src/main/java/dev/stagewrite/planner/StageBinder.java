package dev.stagewrite.planner;

import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.plan.ExchangeColumn;
import dev.stagewrite.plan.ExchangeSink;
import dev.stagewrite.plan.ReadMode;
import dev.stagewrite.sql.guard.UtcRewriter;
import dev.stagewrite.sql.relation.Expression;
import dev.stagewrite.sql.relation.PlanExporter;
import dev.stagewrite.sql.relation.SetOperation;
import dev.stagewrite.sql.relation.UnsupportedPlanException;
import dev.stagewrite.sql.syntax.SqlExpression;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Lets DuckDB derive the types of a stage's SQL from those of its sources, and checks its keys. */
final class StageBinder {
  private final PlanningContext context;
  private final Function<Source.StageResult, ExchangeSink> getSink;

  StageBinder(PlanningContext context, Function<Source.StageResult, ExchangeSink> getSink) {
    this.context = context;
    this.getSink = getSink;
  }

  /** Returns {@code sql} over a row of typed NULLs for each source. */
  String bindSources(Subplan subplan, String sql) {
    return bindViews(listViewColumns(subplan), sql);
  }

  static String bindViews(Map<String, List<ExchangeColumn>> views, String sql) {
    StringJoiner definitions = new StringJoiner(", ", "WITH ", " ").setEmptyValue("");
    views.forEach(
        (name, columns) ->
            definitions.add(
                columns.stream()
                    .map(
                        column ->
                            ", " + column.typedNull() + " AS " + Sql.quoteIdentifier(column.name()))
                    .collect(Collectors.joining("", name + " AS (SELECT 1 AS " + name, ")"))));
    return definitions + "FROM (" + sql + ")";
  }

  Map<String, List<ExchangeColumn>> listViewColumns(Subplan subplan) {
    Map<String, List<ExchangeColumn>> views = new LinkedHashMap<>();
    subplan
        .sources()
        .forEach(source -> views.put(source.viewName(), streamColumns(source).toList()));
    return views;
  }

  private Stream<ExchangeColumn> streamColumns(Source source) {
    return source instanceof Source.InputScan scan
        ? scan.input().columns().stream()
            .filter(column -> scan.columns().contains(column.name()))
            .map(ExchangeColumn::of)
        : getSink.apply((Source.StageResult) source).columns().stream();
  }

  String rewriteForUtc(Map<String, List<ExchangeColumn>> views, String sql) {
    return UtcRewriter.rewriteSql(
        context.engine(),
        sql,
        views.values().stream()
            .flatMap(List::stream)
            .map(
                column ->
                    new Column(
                        column.name(),
                        column.typedNull().replaceFirst("^CAST\\(NULL AS (.*)\\)$", "$1")))
            .toList());
  }

  List<ExchangeColumn> describeColumns(String sql) {
    List<Column> columns = context.engine().describeQuery(sql);
    if (!context.statement().hasCollation()
        && columns.stream()
            .noneMatch(column -> column.type().toString().contains("AGGREGATE_STATE"))) {
      return columns.stream().map(ExchangeColumn::of).toList();
    }
    // DESCRIBE omits collations and the functions of aggregate states. An empty result has them.
    List<SqlExpression> items =
        context.factory().parseItems(PlanExporter.exportPlan(context.engine(), sql + " LIMIT 0"));
    List<Expression> typedNulls = items.stream().map(context.factory()::createExpression).toList();
    return IntStream.range(0, columns.size())
        .mapToObj(
            index -> new ExchangeColumn(columns.get(index).name(), typedNulls.get(index).getSql()))
        .toList();
  }

  /** Equal values can hash differently if their types differ or vary by row. */
  void checkKeyTypes(Subplan subplan) {
    Map<String, List<String>> typesByView = new HashMap<>();
    for (Source source : subplan.sources()) {
      if (source instanceof Source.StageResult result && source.mode() == ReadMode.PARTITIONED) {
        ExchangeSink sink = getSink.apply(result);
        List<String> types =
            sink.keyColumns().stream()
                .flatMap(key -> sink.columns().stream().filter(column -> column.name().equals(key)))
                .map(ExchangeColumn::typedNull)
                .toList();
        if (types.stream().anyMatch(type -> type.contains("VARIANT"))) {
          throw new UnsupportedPlanException("a key of type VARIANT");
        }
        typesByView.put(source.viewName(), types);
      }
    }
    boolean hasUnion =
        subplan
            .root()
            .streamOperators()
            .anyMatch(
                operator ->
                    operator instanceof SetOperation operation && operation.isConcatenation());
    if (!hasUnion
        && !context.statement().hasCollation()
        && Set.copyOf(typesByView.values()).size() > 1) {
      throw new UnsupportedPlanException("join keys of different types: " + typesByView.values());
    }
  }
}
