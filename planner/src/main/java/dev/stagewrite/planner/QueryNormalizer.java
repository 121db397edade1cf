package dev.stagewrite.planner;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.engine.CteInliningGuard;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.Optimizers;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.input.PinnedInput;
import dev.stagewrite.sql.analysis.AnalysisContext;
import dev.stagewrite.sql.analysis.FunctionCatalog;
import dev.stagewrite.sql.guard.DeliminatorGuard;
import dev.stagewrite.sql.relation.AggregateCall;
import dev.stagewrite.sql.relation.ColumnPruner;
import dev.stagewrite.sql.relation.ExpressionFactory;
import dev.stagewrite.sql.relation.PlanExporter;
import dev.stagewrite.sql.relation.QueryTranslator;
import dev.stagewrite.sql.relation.Relation;
import dev.stagewrite.sql.relation.Scan;
import dev.stagewrite.sql.syntax.Query;
import dev.stagewrite.sql.syntax.SqlExpression.Call;
import dev.stagewrite.sql.syntax.SqlExpression.Literal;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Lets DuckDB bind a query, decorrelate it and order its joins, over stubs of the inputs. While it
 * is open, the engine runs only optimizers whose result does not depend on the stubs' statistics.
 */
final class QueryNormalizer implements AutoCloseable {
  /**
   * A subset of {@link Optimizers#ALLOWED}, and {@code grouping_sets}, whose result {@link
   * #normalizeQuery} checks.
   */
  private static final Set<String> PLANNING_OPTIMIZERS =
      Set.of(
          "expression_rewriter",
          "filter_pullup",
          "filter_pushdown",
          "empty_result_pullup",
          "cte_filter_pusher",
          "cte_inlining",
          "unnest_rewriter",
          "outer_join_simplification",
          "projection_pullup",
          "join_order",
          "build_side_probe_side",
          "unused_columns",
          "column_lifetime",
          "duplicate_groups",
          "common_aggregate",
          "grouping_sets",
          "limit_pushdown",
          "top_n",
          "redundant_order_keys");

  private final Engine engine;
  private final Map<String, PlanningInput> inputsByStub = new HashMap<>();
  private final Set<String> optimizers = new HashSet<>(PLANNING_OPTIMIZERS);

  /**
   * Hides each input's table in {@code engine} behind a view of its stub, to plan {@code query}.
   */
  QueryNormalizer(Engine engine, Collection<PlanningInput> inputs, AnalysisContext query) {
    this.engine = engine;
    if (DeliminatorGuard.hasOnlyEqualityJoins(query)) {
      optimizers.add("deliminator");
    }
    for (PlanningInput input : inputs) {
      Path path = engine.getDirectory().resolve("stub-" + inputsByStub.size() + ".parquet");
      engine.execute(
          "CREATE OR REPLACE TEMPORARY VIEW "
              + Sql.quoteIdentifier(input.allFiles().name())
              + " AS "
              + InputStub.writeStub(engine, input, path));
      inputsByStub.put(path.toString(), input);
    }
    engine.enableOnlyOptimizers(optimizers);
  }

  /** Returns the operators of {@code sql}. */
  Relation normalizeQuery(String sql, ExpressionFactory factory) {
    CteInliningGuard.enableSafeOptimizers(engine, sql, optimizers);
    Query tree = factory.parseQuery(PlanExporter.exportPlan(engine, sql));
    // DuckDB derives grouping sets from the states of finer groups, which it merges in any order.
    if (tree.hasNode(Call.class, QueryNormalizer::exportsOrderedState)) {
      CteInliningGuard.enableSafeOptimizers(
          engine, sql, Optimizers.excludeNames(optimizers, Set.of("grouping_sets")));
      tree = factory.parseQuery(PlanExporter.exportPlan(engine, sql));
    }
    Set<String> aggregateNames = FunctionCatalog.listAggregateNames(engine);
    return ColumnPruner.pruneRelation(
        new QueryTranslator(factory, aggregateNames, call -> findScan(call, factory))
            .translateQuery(tree));
  }

  private static boolean exportsOrderedState(Call call) {
    return call.exportsState() && AggregateCall.ORDER_SENSITIVE_FUNCTIONS.contains(call.getName());
  }

  private Optional<Scan> findScan(Call call, ExpressionFactory factory) {
    if (!call.hasName("read_parquet")) {
      return Optional.empty();
    }
    PinnedInput input =
        requireNonNull(inputsByStub.get(call.findNodes(Literal.class).get(0).text())).allFiles();
    Map<String, String> sourceColumns = new LinkedHashMap<>();
    input.columns().forEach(column -> sourceColumns.put(factory.createColumn(), column.name()));
    return Optional.of(new Scan(input.name(), sourceColumns));
  }

  @Override
  public void close() {
    engine.enableOnlyOptimizers(Optimizers.ALLOWED);
    inputsByStub
        .values()
        .forEach(
            input ->
                engine.execute("DROP VIEW temp." + Sql.quoteIdentifier(input.allFiles().name())));
  }
}
