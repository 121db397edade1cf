package dev.stagewrite.query.pipeline;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.query.analysis.AnalysisContext;
import dev.stagewrite.query.analysis.BoundQuery;
import dev.stagewrite.query.analysis.SelectStatement;
import dev.stagewrite.query.arithmetic.CommonTypeRule;
import dev.stagewrite.query.arithmetic.ExactArithmeticRule;
import dev.stagewrite.query.engine.Column;
import dev.stagewrite.query.engine.Engine;
import dev.stagewrite.query.guard.EngineGuards;
import dev.stagewrite.query.guard.LongInLists;
import dev.stagewrite.query.guard.SubqueryCastGuard;
import dev.stagewrite.query.order.DistinctOnFilters;
import dev.stagewrite.query.order.OrderRefusals;
import dev.stagewrite.query.rewrite.RewriteRule;
import dev.stagewrite.query.syntax.QueryBody.Select;
import java.util.List;
import java.util.Map;

/** Applies the rewrite rules to the SQL of a job, check, condition, local query or rerun. */
public final class RewritePipeline {
  private static final RewriteRule LONG_IN_LISTS =
      new RewriteRule("long_in_lists", RewritePipeline::shortenLists);

  /** The rules, in the order in which they apply. */
  public static final List<RewriteRule> RULES =
      List.of(
          CommonTypeRule.RULE,
          ExactArithmeticRule.RULE,
          LONG_IN_LISTS,
          new RewriteRule(
              "subquery_casts",
              context ->
                  context.withSql(
                      SubqueryCastGuard.rewriteSql(
                          context.getEngine(), context.getSql(), context.getInputs()))),
          new RewriteRule(
              "engine_guards",
              context ->
                  context.withSql(
                      EngineGuards.rewriteSql(
                          context.getEngine(), context.getSql(), context.getInputs()))),
          DistinctOnFilters.RULE,
          OrderRefusals.CORRELATED_ORDER,
          OrderRefusals.SIGNED_ZEROS);

  private RewritePipeline() {}

  private static AnalysisContext shortenLists(AnalysisContext context) {
    AnalysisContext result =
        context.withSql(LongInLists.rewriteSql(context.getEngine(), context.getSql()));
    return result.tryBind().isValid() ? result : context;
  }

  public static AnalysisContext rewriteQuery(AnalysisContext context) {
    return applyRules(RULES, context);
  }

  private static AnalysisContext applyRules(List<RewriteRule> rules, AnalysisContext context) {
    AnalysisContext result = context;
    for (RewriteRule rule : rules) {
      result = rule.rewriteQuery(result);
    }
    return result;
  }

  /** Rewrites and binds {@code statement} over empty tables, which stay in {@code engine}. */
  public static BoundQuery bindQuery(
      Engine engine, SelectStatement statement, Map<String, List<Column>> inputs) {
    return new BoundQuery(engine, statement, inputs, RewritePipeline::rewriteQuery);
  }

  /**
   * Returns the rewritten text of one SELECT over {@code inputs}, which need not be tables of
   * {@code engine}. It is {@code sql} itself if no rule applies.
   */
  public static String rewriteSql(Engine engine, String sql, Map<String, List<Column>> inputs) {
    return AnalysisContext.useEmptyTables(
        engine, sql, inputs, context -> rewriteQuery(context).getSql());
  }

  /**
   * Returns the rewritten text of {@code condition}, an expression in parentheses over the table
   * {@code t}. Its IN lists stay, because a condition must have no subquery.
   *
   * @param columns those of {@code t}; empty if they are unknown
   */
  public static String rewriteCondition(Engine engine, String condition, List<Column> columns) {
    String sql = "SELECT 1 FROM t WHERE " + condition;
    List<RewriteRule> rules = RULES.stream().filter(rule -> !rule.equals(LONG_IN_LISTS)).toList();
    AnalysisContext result =
        AnalysisContext.useEmptyTables(
            engine,
            sql,
            columns.isEmpty() ? Map.of() : Map.of("t", columns),
            context -> applyRules(rules, context));
    return result.getSql().equals(sql)
        ? condition
        : "("
            + result.formatExpression(requireNonNull(((Select) result.getQuery().body()).where()))
            + ")";
  }
}
