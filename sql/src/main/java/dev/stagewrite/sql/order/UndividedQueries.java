package dev.stagewrite.sql.order;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.CteInliningGuard;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.Optimizers;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.sql.analysis.AnalysisContext;
import dev.stagewrite.sql.analysis.FunctionCatalog;
import dev.stagewrite.sql.relation.ColumnPruner;
import dev.stagewrite.sql.relation.ExpressionFactory;
import dev.stagewrite.sql.relation.Operator;
import dev.stagewrite.sql.relation.PlanExporter;
import dev.stagewrite.sql.relation.QueryTranslator;
import dev.stagewrite.sql.relation.Relation;
import dev.stagewrite.sql.relation.Scan;
import dev.stagewrite.sql.relation.SharedQuery;
import dev.stagewrite.sql.relation.SharedReference;
import dev.stagewrite.sql.relation.SqlPrinter;
import dev.stagewrite.sql.relation.UnsupportedPlanException;
import dev.stagewrite.sql.relation.With;
import dev.stagewrite.sql.syntax.Query;
import dev.stagewrite.sql.syntax.QueryBody;
import dev.stagewrite.sql.syntax.SqlExpression.Literal;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Applies {@link RowOrderRestorer} to a query that one engine runs whole. */
public final class UndividedQueries {
  /** A filter cannot move below an ordinal later. These optimizers read no statistics. */
  private static final Set<String> EXPORT_OPTIMIZERS =
      Set.of("filter_pushdown", "cte_filter_pusher", "cte_inlining", "unused_columns");

  /** A stub calls this function, which users may not. Its row count identifies the input. */
  private static final String STUB_FUNCTION = "repeat_row";

  private UndividedQueries() {}

  /**
   * Returns an equivalent of {@code sql} that keeps the order of its rows, or {@code sql} itself if
   * DuckDB does.
   *
   * @param inputs the tables of the query, which must not be temporary objects of {@code engine}
   */
  public static String restoreOrder(Engine engine, String sql, Map<String, List<Column>> inputs) {
    List<Column> columns =
        AnalysisContext.useEmptyTables(
            engine,
            sql,
            inputs,
            context -> needsOperators(context) ? engine.describeQuery(sql) : List.of());
    if (columns.isEmpty()) {
      return sql;
    }
    try {
      ExpressionFactory factory = new ExpressionFactory(engine);
      Relation relation =
          RowOrderRestorer.restoreUndivided(factory, translateQuery(engine, factory, sql, inputs));
      Map<String, Operator> definitions = new LinkedHashMap<>();
      return SqlPrinter.formatRelation(
              relation.mapOperator(
                  root -> new With(definitions, defineSharedQueries(root, definitions))),
              columns.stream().map(column -> Sql.quoteIdentifier(column.name())).toList())
          + "\n";
    } catch (UnsupportedPlanException | StagewriteException e) {
      if (engine.isCancelled()) {
        throw e;
      }
      throw new StagewriteException(
          ErrorCode.INVALID_INPUT,
          "The order of rows cannot be kept through a subquery or UNION ALL, because DuckDB cannot print the query's plan. Give each call, window, LIMIT and DISTINCT ON that reads the order its own ORDER BY. The cause: "
              + e.getMessage(),
          e);
    }
  }

  /**
   * {@link AggregateOrderGuard} wraps a DISTINCT ON, whose expressions the ORDER BY of a set
   * operation then cannot name. Printed operators name only columns.
   */
  private static boolean needsOperators(AnalysisContext context) {
    return new RowOrderAnalysis(context.getPlan()).isOrderAtRisk()
        || (context.getPlan().isValid()
            && context.hasNode(
                Query.class,
                query ->
                    query.body() instanceof QueryBody.Compound
                        && !query.listSortKeys().isEmpty()
                        && query.hasNode(Query.class, DistinctOnFilters::selectsFirstRows)));
  }

  private static Relation translateQuery(
      Engine engine, ExpressionFactory factory, String sql, Map<String, List<Column>> inputs) {
    List<Map.Entry<String, List<Column>>> stubs = List.copyOf(inputs.entrySet());
    try {
      for (int index = 0; index < stubs.size(); index++) {
        engine.execute(
            formatStub(stubs.get(index).getKey(), stubs.get(index).getValue(), index + 1));
      }
      CteInliningGuard.enableSafeOptimizers(engine, sql, EXPORT_OPTIMIZERS);
      QueryTranslator translator =
          new QueryTranslator(
              factory,
              FunctionCatalog.listAggregateNames(engine),
              call -> {
                if (!call.hasName(STUB_FUNCTION)) {
                  return Optional.empty();
                }
                List<Literal> literals = call.findNodes(Literal.class);
                Map.Entry<String, List<Column>> stub =
                    stubs.get(Integer.parseInt(literals.get(literals.size() - 1).text()) - 1);
                Map<String, String> sourceColumns = new LinkedHashMap<>();
                stub.getValue()
                    .forEach(column -> sourceColumns.put(factory.createColumn(), column.name()));
                return Optional.of(new Scan(Sql.quoteIdentifier(stub.getKey()), sourceColumns));
              });
      return ColumnPruner.pruneRelation(
          translator.translateQuery(factory.parseQuery(PlanExporter.exportPlan(engine, sql))));
    } finally {
      engine.enableOnlyOptimizers(Optimizers.ALLOWED);
      inputs
          .keySet()
          .forEach(name -> engine.execute("DROP VIEW IF EXISTS temp." + Sql.quoteIdentifier(name)));
    }
  }

  private static String formatStub(String name, List<Column> columns, int rowCount) {
    return "CREATE TEMPORARY VIEW %s (%s) AS FROM %s(%s, num_rows := %s)"
        .formatted(
            Sql.quoteIdentifier(name),
            columns.stream()
                .map(column -> Sql.quoteIdentifier(column.name()))
                .collect(Collectors.joining(", ")),
            STUB_FUNCTION,
            columns.stream()
                .map(column -> "CAST(NULL AS " + column.type() + ")")
                .collect(Collectors.joining(", ")),
            rowCount);
  }

  /** Adds the shared queries of {@code operator} to {@code definitions}, each after its own. */
  private static Operator defineSharedQueries(
      Operator operator, Map<String, Operator> definitions) {
    if (!(operator instanceof SharedReference reference)) {
      return operator.mapInputs(input -> defineSharedQueries(input, definitions));
    }
    SharedQuery query = reference.query();
    if (!definitions.containsKey(query.name())) {
      definitions.put(query.name(), defineSharedQueries(query.definition(), definitions));
    }
    return new Scan(query.name(), reference.sourceColumns());
  }
}
