package dev.stagewrite.sql.guard;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.engine.type.SqlTypes;
import dev.stagewrite.sql.analysis.AnalysisContext;
import dev.stagewrite.sql.analysis.BoundExpression;
import dev.stagewrite.sql.analysis.BoundOperator;
import dev.stagewrite.sql.analysis.BoundOperator.Kind;
import dev.stagewrite.sql.analysis.BoundPlan;
import dev.stagewrite.sql.analysis.BoundType;
import dev.stagewrite.sql.analysis.Expressions;
import dev.stagewrite.sql.analysis.SelectStatement;
import dev.stagewrite.sql.rewrite.QueryEditor;
import dev.stagewrite.sql.syntax.ComparisonType;
import dev.stagewrite.sql.syntax.Item;
import dev.stagewrite.sql.syntax.QueryBody.Select;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.SqlExpression.Cast;
import dev.stagewrite.sql.syntax.SqlExpression.ColumnReference;
import dev.stagewrite.sql.syntax.SqlExpression.Comparison;
import dev.stagewrite.sql.syntax.SqlExpression.Literal;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds, in the bound plan, the explicit casts of nanosecond values to coarser dates and times. */
public final class TruncatingCasts {
  /** Truncation before one of these functions gives the same result as truncation after it. */
  private static final String COMMUTING_FUNCTIONS =
      "struct_extract|(array|list)_(extract|transform|apply)|min|max";

  private TruncatingCasts() {}

  /**
   * Truncates the operands that {@link NanosecondGuard} cannot, because their type must change or
   * is nested. DuckDB rounds them, and casts an instant to some local types in UTC.
   */
  public static AnalysisContext rewriteQuery(AnalysisContext context) {
    if (context.getInputs().values().stream()
            .flatMap(List::stream)
            .map(Column::type)
            .allMatch(
                type ->
                    type.getKind() == SqlType.Kind.TIMESTAMP_NS
                        || SqlTypes.removeNanoseconds(type).equals(type))
        || !context.getPlan().hasExpression(TruncatingCasts::needsTruncation)) {
      return context;
    }
    QueryEditor editor = new QueryEditor(context);
    return editor.rewriteEntries(
        bindCasts(context, editor),
        (node, bound) ->
            ((Cast) node)
                .withOperand(editor.createLet(formatOperand(bound), ((Cast) node).operand())));
  }

  /**
   * Maps each cast that needs truncation to its bound form. A bound cast can take the location of a
   * reference to its alias, or of an enclosing expression that the binder removes. This binds a
   * copy in which every operand is a call, so that no operand is bound to a cast.
   */
  private static IdentityHashMap<SqlExpression, BoundExpression> bindCasts(
      AnalysisContext context, QueryEditor editor) {
    List<Cast> casts = listCasts(context);
    AnalysisContext probe =
        editor.rewriteTargets(
            Cast.class,
            casts,
            cast ->
                cast.withOperand(
                    editor.createExpression("list_extract(list_value($1), 1)", cast.operand())));
    List<Cast> probeCasts = listCasts(probe);
    if (casts.size() != probeCasts.size()
        || !probe.getPlan().hasExpression(TruncatingCasts::needsTruncation)) {
      throw StagewriteException.ofInvalidInput(
          "Cannot determine the operand types of the query's casts of nanosecond values. Cast the nanosecond columns to TIMESTAMP, TIMESTAMPTZ or TIME wherever the query reads them");
    }
    IdentityHashMap<SqlExpression, BoundExpression> matches =
        probe.getBoundForms().matchExpressions(TruncatingCasts::needsTruncation);
    IdentityHashMap<SqlExpression, BoundExpression> boundCasts = new IdentityHashMap<>();
    for (int index = 0; index < casts.size(); index++) {
      BoundExpression own = matches.get(probeCasts.get(index));
      // In a lambda, an explicit cast has the location of its operand too.
      BoundExpression cast =
          (own != null && isDistinctCast(own)) ? own : matches.get(probeCasts.get(index).operand());
      if (cast != null) {
        boundCasts.put(casts.get(index), cast);
      }
    }
    return boundCasts;
  }

  /** Returns the casts whose operand is not a literal. */
  private static List<Cast> listCasts(AnalysisContext context) {
    return context.findNodes(Cast.class).stream()
        .filter(cast -> !(cast.operand() instanceof Literal))
        .toList();
  }

  private static boolean needsTruncation(BoundExpression bound) {
    return bound.isCast()
        && !bound.getOperand(0).type().hasId("TIMESTAMP_NS")
        && !formatOperand(bound).equals("$1");
  }

  private static String formatOperand(BoundExpression cast) {
    return NanosecondConversions.formatTruncation("$1", cast.getOperand(0).type(), cast.type());
  }

  /** An implicit cast has the location of its operand, which may be an explicit cast. */
  private static boolean isDistinctCast(BoundExpression bound) {
    return bound.isCast() && bound.span().offset() != bound.getOperand(0).span().offset();
  }

  /**
   * Returns whether {@code sql} uses the nanosecond values of {@code inputs}, and only in explicit
   * casts that drop their nanoseconds. Truncating them when they are read then changes no result.
   */
  public static boolean dropsAllNanoseconds(
      Engine engine, String sql, Map<String, List<Column>> inputs) {
    try {
      // The cast of the whole row makes each result column a use.
      String probeSql =
          "SELECT stagewrite_row::VARCHAR FROM ("
              + SelectStatement.removeTerminator(engine, sql)
              + "\n) stagewrite_row";
      return AnalysisContext.useEmptyTables(
          engine, probeSql, inputs, TruncatingCasts::hasOnlyTruncatingUses);
    } catch (StagewriteException e) {
      // A query that is invalid for the nanosecond types uses them outside a cast.
      return false;
    }
  }

  private static boolean hasOnlyTruncatingUses(AnalysisContext context) {
    BoundPlan plan = context.getPlan();
    Set<Integer> castOffsets = listCastOffsets(context);
    Set<BoundExpression> allowedUses =
        Expressions.toIdentitySet(
            Stream.concat(
                plan.getOperators().stream()
                    .flatMap(operator -> listForwardedValues(context, operator).stream()),
                plan.getExpressions().stream()
                    .flatMap(node -> listAllowedOperands(node, castOffsets).stream())));
    List<BoundExpression> values =
        plan.findExpressions(node -> NanosecondConversions.hasNanoseconds(node.type()));
    return !values.isEmpty()
        && allowedUses.containsAll(values)
        && !plan.hasOperator(
            operator ->
                comparesRows(operator)
                    && operator.inputs().stream().anyMatch(TruncatingCasts::mayReturnNanoseconds));
  }

  /** Returns the expressions whose values {@code operator} passes on without depending on them. */
  private static List<BoundExpression> listForwardedValues(
      AnalysisContext context, BoundOperator operator) {
    // These operators deduplicate and rejoin the outer values of a correlated subquery.
    if (operator.expressions().isEmpty()
        && !operator.inputs().isEmpty()
        && operator.inputs().get(0).scansCteColumn("__duckdb_delim_col")) {
      boolean comparesNulls =
          context.hasNode(Comparison.class, node -> node.type().name().endsWith("DISTINCT_FROM"));
      return operator.detail() instanceof BoundOperator.Grouping grouping
          ? grouping.keys()
          : operator.listConditions().stream()
              .filter(
                  key ->
                      !comparesNulls
                          && key.comparison() == ComparisonType.COMPARE_NOT_DISTINCT_FROM)
              .flatMap(key -> key.operands().stream())
              .toList();
    }
    return operator.hasKind(
            Kind.LOGICAL_PROJECTION, Kind.LOGICAL_AGGREGATE_AND_GROUP_BY, Kind.LOGICAL_UNNEST)
        ? operator.expressions()
        : List.of();
  }

  private static List<BoundExpression> listAllowedOperands(
      BoundExpression node, Set<Integer> castOffsets) {
    if (node.isConstruct("BOUND_UNNEST") || node.isConstruct("OPERATOR_COALESCE")) {
      return node.operands();
    }
    boolean isTruncatingCast =
        isDistinctCast(node)
            && castOffsets.contains(node.span().offset())
            && NanosecondConversions.dropsAllNanoseconds(node.getOperand(0).type(), node.type());
    return (isTruncatingCast || isCommutingCall(node)) ? List.of(node.getOperand(0)) : List.of();
  }

  /**
   * The bound copy of an aliased cast has the location of the reference to the alias. In a lambda,
   * the cast of a parameter has the location of that parameter.
   */
  private static Set<Integer> listCastOffsets(AnalysisContext context) {
    List<Item> castItems =
        context.findNodes(Select.class).stream()
            .flatMap(select -> select.items().stream())
            .filter(item -> item.expression() instanceof Cast)
            .toList();
    List<SqlExpression> nodes = new ArrayList<>(context.findNodes(Cast.class));
    context.findNodes(Cast.class).stream()
        .map(Cast::operand)
        .filter(ColumnReference.class::isInstance)
        .forEach(nodes::add);
    context.findNodes(ColumnReference.class).stream()
        .filter(column -> castItems.stream().anyMatch(item -> item.isReferencedBy(column)))
        .forEach(nodes::add);
    return nodes.stream().map(node -> context.getSpan(node).offset()).collect(Collectors.toSet());
  }

  /** The minimum of a struct or a list can depend on the nanoseconds of an earlier member. */
  private static boolean isCommutingCall(BoundExpression call) {
    return call.isCall(COMMUTING_FUNCTIONS)
        && (!call.isCall("min|max") || call.getOperand(0).type().children().isEmpty());
  }

  private static boolean mayReturnNanoseconds(BoundOperator operator) {
    List<BoundType> types = new ArrayList<>();
    operator.expressions().forEach(expression -> types.add(expression.type()));
    operator.detail().listExpressions().forEach(expression -> types.add(expression.type()));
    if (operator.detail() instanceof BoundOperator.TableScan scan) {
      types.addAll(scan.types());
    } else if (operator.detail() instanceof BoundOperator.CteScan scan) {
      types.addAll(scan.types());
    }
    return types.stream().anyMatch(NanosecondConversions::hasNanoseconds)
        || (!operator.hasKind(Kind.LOGICAL_PROJECTION)
            && operator.inputs().stream().anyMatch(TruncatingCasts::mayReturnNanoseconds));
  }

  /** These operators compare their rows without an expression for each column. */
  private static boolean comparesRows(BoundOperator operator) {
    return operator.hasKind(Kind.LOGICAL_INTERSECT, Kind.LOGICAL_EXCEPT, Kind.LOGICAL_RECURSIVE_CTE)
        || (operator.detail() instanceof BoundOperator.SetDetail union && !union.isAll());
  }
}
