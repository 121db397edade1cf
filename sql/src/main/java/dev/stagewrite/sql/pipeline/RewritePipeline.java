package dev.stagewrite.sql.pipeline;

import static dev.stagewrite.sql.rewrite.RewriteRule.ofCheck;
import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.sql.analysis.AnalysisContext;
import dev.stagewrite.sql.analysis.BoundQuery;
import dev.stagewrite.sql.analysis.SelectStatement;
import dev.stagewrite.sql.arithmetic.CommonTypeRule;
import dev.stagewrite.sql.arithmetic.DecimalQuantileRule;
import dev.stagewrite.sql.arithmetic.ExactArithmeticRule;
import dev.stagewrite.sql.arithmetic.NameQualifier;
import dev.stagewrite.sql.arithmetic.NumericStringRule;
import dev.stagewrite.sql.arithmetic.QualifyAliases;
import dev.stagewrite.sql.guard.CalendarGuards;
import dev.stagewrite.sql.guard.ChainedCalls;
import dev.stagewrite.sql.guard.CorrelatedValueGuard;
import dev.stagewrite.sql.guard.FunctionGuards;
import dev.stagewrite.sql.guard.GroupingGuards;
import dev.stagewrite.sql.guard.JsonFunctionGuard;
import dev.stagewrite.sql.guard.JsonKeyGuard;
import dev.stagewrite.sql.guard.JsonNumberGuard;
import dev.stagewrite.sql.guard.LongInLists;
import dev.stagewrite.sql.guard.MacroArgumentGuard;
import dev.stagewrite.sql.guard.MapLiterals;
import dev.stagewrite.sql.guard.NanosecondCastGuard;
import dev.stagewrite.sql.guard.NanosecondGuard;
import dev.stagewrite.sql.guard.NanosecondOverloads;
import dev.stagewrite.sql.guard.OuterAsofGuard;
import dev.stagewrite.sql.guard.ParserRefusals;
import dev.stagewrite.sql.guard.PlanRefusals;
import dev.stagewrite.sql.guard.QueryGuards;
import dev.stagewrite.sql.guard.QueryRefusals;
import dev.stagewrite.sql.guard.RangeFrameGuard;
import dev.stagewrite.sql.guard.RareTypeRefusals;
import dev.stagewrite.sql.guard.SimpleCaseGuard;
import dev.stagewrite.sql.guard.StructUnnestRefusals;
import dev.stagewrite.sql.guard.SubqueryCastGuard;
import dev.stagewrite.sql.guard.TableGuards;
import dev.stagewrite.sql.guard.TruncatingCasts;
import dev.stagewrite.sql.guard.TypedGuards;
import dev.stagewrite.sql.order.DistinctOnFilters;
import dev.stagewrite.sql.order.OrderRefusals;
import dev.stagewrite.sql.rewrite.QueryEditor;
import dev.stagewrite.sql.rewrite.RewriteRule;
import dev.stagewrite.sql.syntax.Query;
import dev.stagewrite.sql.syntax.QueryBody.Select;
import dev.stagewrite.sql.syntax.SqlExpression.Star;
import dev.stagewrite.sql.syntax.SyntaxPrinter;
import dev.stagewrite.sql.syntax.TableSource.Show;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Applies the rewrite rules to the SQL of a job, check, condition, local query or rerun. */
public final class RewritePipeline {
  private static final RewriteRule LONG_IN_LISTS =
      new RewriteRule("long_in_lists", LongInLists::rewriteQuery);

  /** Reports a binder error before other rules add expressions that its message could quote. */
  private static final RewriteRule VALID_QUERY =
      ofCheck("valid_query", context -> context.getPlan().requireValid());

  /** The rules that see the user's names, because they decide how the query binds. */
  private static final List<RewriteRule> BINDING_RULES =
      List.of(
          // The parser's defects are visible only in the text that the user wrote.
          ofCheck("parser_refusals", ParserRefusals::checkText),
          new RewriteRule("simple_cases", SimpleCaseGuard::rewriteQuery),
          new RewriteRule("described_queries", RewritePipeline::rewriteDescribedQueries),
          // DuckDB can bind a chained call to another column, of any type.
          new RewriteRule("chained_calls", ChainedCalls::rewriteQuery, (before, after) -> true),
          new RewriteRule(
              "filter_aliases", TableGuards::rewriteFilterAliases, (before, after) -> true),
          QualifyAliases.RULE,
          LONG_IN_LISTS,
          new RewriteRule("nanosecond_overloads", NanosecondOverloads::rewriteQuery),
          VALID_QUERY,
          new RewriteRule("array_orders", QueryGuards::rewriteArrayOrders),
          // These find defects of the binder, which the qualified form would repeat.
          ofCheck("query_refusals", QueryRefusals::checkQuery),
          ofCheck("struct_unnest_refusals", StructUnnestRefusals::checkQuery));

  /** The rules that see the result of {@link NameQualifier}. */
  private static final List<RewriteRule> QUALIFIED_RULES =
      List.of(
          ofCheck("plan_refusals", PlanRefusals::checkQuery),
          ofCheck("rare_type_refusals", RareTypeRefusals::checkQuery),
          new RewriteRule("grouping_keys", GroupingGuards::rewriteQuery),
          NumericStringRule.RULE,
          DecimalQuantileRule.RULE,
          CommonTypeRule.RULE,
          ExactArithmeticRule.RULE,
          new RewriteRule("correlated_values", CorrelatedValueGuard::rewriteQuery),
          new RewriteRule("truncating_casts", TruncatingCasts::rewriteQuery),
          new RewriteRule("nanosecond_instants", NanosecondCastGuard::rewriteQuery),
          new RewriteRule("subquery_casts", SubqueryCastGuard::rewriteQuery),
          new RewriteRule("json_keys", JsonKeyGuard::rewriteQuery),
          new RewriteRule("json_numbers", JsonNumberGuard::rewriteQuery),
          new RewriteRule("interval_extremes", TypedGuards::rewriteIntervalExtremes),
          new RewriteRule("utc_offsets", TypedGuards::rewriteUtcOffsets),
          new RewriteRule("decimal_exponents", TypedGuards::rewriteDecimalCasts),
          new RewriteRule("compound_shifts", TypedGuards::rewriteCompoundShifts),
          new RewriteRule("inverted_operands", TypedGuards::rewriteInvertedOperands),
          new RewriteRule("rare_functions", FunctionGuards::rewriteQuery),
          new RewriteRule("nanosecond_operands", NanosecondGuard::rewriteQuery),
          new RewriteRule("date_functions", CalendarGuards::rewriteQuery),
          new RewriteRule("range_frames", RangeFrameGuard::rewriteQuery),
          new RewriteRule("map_literals", MapLiterals::rewriteQuery),
          new RewriteRule("macro_arguments", MacroArgumentGuard::rewriteQuery),
          new RewriteRule("json_functions", JsonFunctionGuard::rewriteQuery),
          new RewriteRule("random_conditions", QueryGuards::rewriteRandomCalls),
          new RewriteRule("row_samples", TableGuards::rewriteSamples),
          new RewriteRule("outer_row_counts", TableGuards::rewriteRowCounts),
          // The row numbers that the next rule adds only identify rows, and need no order.
          OrderRefusals.CORRELATED_ORDER,
          new RewriteRule("outer_asof_joins", OuterAsofGuard::rewriteQuery),
          new RewriteRule("positional_keys", QueryGuards::rewritePositionalKeys),
          new RewriteRule("distinct_unnests", QueryGuards::rewriteDistinctUnnests),
          new RewriteRule("sorted_ctes", QueryGuards::materializeSortedCtes),
          DistinctOnFilters.RULE,
          OrderRefusals.SIGNED_ZEROS,
          ofCheck("remaining_defects", TypedGuards::refuseRemainingDefects));

  /**
   * The rules, in the order in which they apply. A rule is after each rule whose result it must
   * see, so one pass is enough.
   */
  public static final List<RewriteRule> RULES =
      Stream.concat(BINDING_RULES.stream(), QUALIFIED_RULES.stream()).toList();

  /** The rules that add a column, or copy a name to another clause. The others edit in place. */
  private static final Set<String> SCOPE_RULE_NAMES =
      Set.of(
          "exact_arithmetic",
          "correlated_values",
          "outer_row_counts",
          "outer_asof_joins",
          "distinct_unnests");

  private RewritePipeline() {}

  /** Applies the rules. A query that none changes keeps its text. */
  public static AnalysisContext rewriteQuery(AnalysisContext context) {
    AnalysisContext bound = RewriteRule.applyRules(BINDING_RULES, context);
    if (!mayNeedRule(bound)) {
      return bound;
    }
    Optional<AnalysisContext> qualified = NameQualifier.qualifyNames(bound);
    if (qualified.isEmpty() && needsQualifiedNames(bound)) {

      throw StagewriteException.ofInvalidInput(
          "Unsupported SQL: the query needs a rewrite rule (see docs/engine.md), but the meaning of its names cannot be verified. Name its tables directly, qualify its columns, and write out its stars");
    }
    AnalysisContext input = qualified.orElse(bound);
    AnalysisContext result = RewriteRule.applyRules(QUALIFIED_RULES, input);
    return result.getSql().equals(input.getSql()) ? bound : result;
  }

  /** No rule can treat the columns of a COLUMNS separately. */
  private static boolean needsQualifiedNames(AnalysisContext context) {
    boolean hasColumns = context.hasNode(Star.class, Star::isColumns);
    return (hasColumns && ExactArithmeticRule.mayHaveQuotient(context))
        || QUALIFIED_RULES.stream()
            .filter(rule -> hasColumns || SCOPE_RULE_NAMES.contains(rule.name()))
            .anyMatch(rule -> rule.appliesTo(context));
  }

  /** Spares most queries the qualification. A rule cannot tell whether it applies to a COLUMNS. */
  private static boolean mayNeedRule(AnalysisContext context) {
    return context.hasNode(Star.class, Star::isColumns)
        || QUALIFIED_RULES.stream().anyMatch(rule -> rule.appliesTo(context));
  }

  /** Returns the result columns of a query, to which a rule may have added decimal places. */
  public static List<Column> describeQuery(AnalysisContext context) {
    return context.getEngine().describeQuery(Sql.formatSubquery(rewriteQuery(context).getSql()));
  }

  /** The plan of DESCRIBE lacks its query, so no rule that changes a type would see that query. */
  private static AnalysisContext rewriteDescribedQueries(AnalysisContext context) {
    return new QueryEditor(context)
        .rewriteMatches(
            Show.class,
            show -> findRetypedQuery(context, show).isPresent(),
            show ->
                new Show(
                    show.kind(),
                    show.path(),
                    findRetypedQuery(context, show).orElse(show.query())));
  }

  /** Returns the rewritten query that {@code show} describes, if its column types differ. */
  private static Optional<Query> findRetypedQuery(AnalysisContext context, Show show) {
    return Optional.ofNullable(show.query())
        .filter(query -> show.kind() == Show.Kind.DESCRIBE)
        .map(query -> context.withSql(SyntaxPrinter.formatQuery(context.getEngine(), query)))
        .filter(described -> !described.getColumns().isEmpty())
        .flatMap(
            described ->
                Optional.of(rewriteQuery(described))
                    .filter(result -> !result.getColumns().equals(described.getColumns())))
        .map(AnalysisContext::getQuery);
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
    List<RewriteRule> rules =
        RULES.stream()
            .filter(rule -> !rule.equals(LONG_IN_LISTS))
            .filter(rule -> !(columns.isEmpty() && rule.equals(VALID_QUERY)))
            .toList();
    AnalysisContext result =
        AnalysisContext.useEmptyTables(
            engine,
            sql,
            columns.isEmpty() ? Map.of() : Map.of("t", columns),
            context -> RewriteRule.applyRules(rules, context));
    return result.getSql().equals(sql)
        ? condition
        : "("
            + result.formatExpression(requireNonNull(((Select) result.getQuery().body()).where()))
            + ")";
  }
}
