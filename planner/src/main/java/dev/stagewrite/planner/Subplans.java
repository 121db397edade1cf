package dev.stagewrite.planner;

import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.plan.ExchangeColumn;
import dev.stagewrite.sql.relation.Expression;
import dev.stagewrite.sql.relation.Filter;
import dev.stagewrite.sql.relation.Join;
import dev.stagewrite.sql.relation.JoinKey;
import dev.stagewrite.sql.relation.JoinType;
import dev.stagewrite.sql.relation.Operator;
import dev.stagewrite.sql.relation.Project;
import dev.stagewrite.sql.relation.Relation;
import dev.stagewrite.sql.relation.SetOperation;
import dev.stagewrite.sql.relation.SqlPrinter;
import dev.stagewrite.sql.relation.Window;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;

/** Adds operators to subplans as they are divided, without an exchange. */
final class Subplans {
  private Subplans() {}

  static Subplan addColumns(Subplan rows, Map<String, Expression> items) {
    return rows.selectColumns(rows.root().listColumns(), items);
  }

  /** Keeps the estimate, which knows nothing of the planner's own conditions. */
  static Subplan filterRows(Subplan rows, Expression condition) {
    return rows.addOperator(new Filter(rows.root(), List.of(condition)))
        .withEstimate(rows.estimate());
  }

  static Subplan addWindow(Subplan rows, List<String> keys, Map<String, Expression> calls) {
    return calls.isEmpty()
        ? rows
        : rows.addOperator(new Window(rows.root(), keys, calls, List.of()));
  }

  /** Returns {@code operator} over {@code inputs}, which may share sources. */
  static Subplan combineInputs(
      Operator operator, List<Subplan> inputs, Map<String, Map<String, String>> origins) {
    Subplan combined = Subplan.combineInputs(operator, inputs, origins);
    Map<String, Source> sources = new LinkedHashMap<>();
    combined.sources().forEach(source -> sources.putIfAbsent(source.viewName(), source));
    return new Subplan(
        operator, List.copyOf(sources.values()), origins, combined.estimate(), List.of());
  }

  /** Returns the rows of all {@code branches}, with NULL in the {@code columns} that one lacks. */
  static Subplan concatenateRows(List<Subplan> branches, List<String> columns) {
    List<Relation> relations = new ArrayList<>();
    for (Subplan branch : branches) {
      Map<String, Expression> nulls = new LinkedHashMap<>();
      columns.forEach(column -> nulls.put(column, Expression.of("NULL")));
      branch.root().listColumns().forEach(nulls::remove);
      relations.add(new Relation(Project.addColumns(branch.root(), nulls), columns, List.of()));
    }
    return combineInputs(new SetOperation("UNION ALL", relations, columns), branches, Map.of());
  }

  /** Returns {@code rows} with new names for {@code columns}, and adds their keys to a join's. */
  static Subplan renameKeys(
      PlanningContext context, Subplan rows, List<String> columns, List<JoinKey> keys) {
    Map<String, Expression> copies = new LinkedHashMap<>();
    for (String column : columns) {
      String copy = context.factory().createColumn();
      copies.put(copy, Expression.ofColumn(column));
      keys.add(new JoinKey(column, JoinKey.NOT_DISTINCT, copy));
    }
    return rows.selectColumns(
        rows.root().listColumns().stream().filter(name -> !columns.contains(name)).toList(),
        copies);
  }

  /** Adds to each row the other columns of the one row of {@code groups} that has its keys. */
  static Subplan joinGroups(
      PlanningContext context, Subplan rows, Subplan groups, List<String> keyColumns) {
    List<JoinKey> keys = new ArrayList<>();
    Subplan renamed = renameKeys(context, groups, keyColumns, keys);
    Join join = new Join(JoinType.INNER, false, rows.root(), renamed.root(), keys, List.of(), null);
    Subplan joined = combineInputs(join, List.of(rows, renamed), rows.origins());
    return joined.withEstimate(
        joined
            .estimate()
            .scaleRows(rows.estimate().rowCount() / Math.max(1, joined.estimate().rowCount())));
  }

  /** Lets DuckDB derive the type of {@code value} over {@code rows}. */
  static SqlType describeValue(PlanningContext context, Subplan rows, Expression value) {
    Map<String, String> views = new LinkedHashMap<>();
    String query =
        formatQuery(
            rows.selectColumns(List.of(), Map.of(context.factory().createColumn(), value)), views);
    StringJoiner definitions = new StringJoiner(", ", "WITH ", " ").setEmptyValue("");
    views.forEach((name, sql) -> definitions.add(name + " AS (" + sql + ")"));
    return context.engine().describeQuery(definitions + "FROM (" + query + ")").get(0).type();
  }

  private static String formatQuery(Subplan rows, Map<String, String> views) {
    for (Source source : rows.sources()) {
      if (!views.containsKey(source.viewName())) {
        views.put(
            source.viewName(),
            source instanceof Source.InputScan scan
                ? formatNulls(scan)
                : formatQuery(((Source.StageResult) source).producer().getSubplan(), views));
      }
    }
    List<String> names = rows.root().listColumns();
    return SqlPrinter.formatRelation(new Relation(rows.root(), names, List.of()), names);
  }

  private static String formatNulls(Source.InputScan scan) {
    StringBuilder sql = new StringBuilder("SELECT 1 AS " + scan.viewName());
    for (Column column : scan.input().columns()) {
      if (scan.columns().contains(column.name())) {
        sql.append(", " + ExchangeColumn.of(column).typedNull())
            .append(" AS " + Sql.quoteIdentifier(column.name()));
      }
    }
    return sql.toString();
  }
}
