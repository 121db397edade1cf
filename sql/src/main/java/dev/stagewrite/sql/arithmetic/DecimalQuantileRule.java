package dev.stagewrite.sql.arithmetic;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.sql.analysis.AnalysisContext;
import dev.stagewrite.sql.analysis.BoundExpression;
import dev.stagewrite.sql.analysis.Expressions;
import dev.stagewrite.sql.rewrite.Let;
import dev.stagewrite.sql.rewrite.QueryEditor;
import dev.stagewrite.sql.rewrite.RewriteRule;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.SqlExpression.Call;
import dev.stagewrite.sql.syntax.SqlExpression.Literal;
import java.util.Set;

/**
 * Gives an interpolated quantile of decimals the decimal places that its exact value needs. DuckDB
 * interpolates in floating point, and truncates the result to the scale of the values. The
 * templates do not name that scale, because {@link CommonTypeRule} can still change it.
 */
public final class DecimalQuantileRule {
  /** It changes the precision and the scale of decimal result columns. */
  public static final RewriteRule RULE =
      new RewriteRule(
          "decimal_quantiles", DecimalQuantileRule::rewriteQuery, CommonTypeRule::differInDigits);

  /**
   * A cast of this text fails the query. With {@code error()}, which is volatile, DuckDB would
   * refuse a reference to the result's alias.
   */
  private static final String FAILURE_MESSAGE =
      "Cannot interpolate this quantile or mad of decimals exactly, because the values are too far apart for their scale. Cast them to a smaller scale, or to DOUBLE for floating-point arithmetic";

  /** The unscaled value of a decimal. */
  private static final String UNSCALED_SQL = "replace((%s)::VARCHAR, '.', '')::DOUBLE";

  /**
   * The largest scale for which DuckDB's estimate proves the last digit of ordinary amounts. The
   * planner can divide the rows of an estimate among batches, whereas a sorted list needs one.
   */
  private static final int MAXIMUM_ESTIMATED_SCALE = 4;

  /**
   * The arguments are DuckDB's estimate with one guard digit, the discrete quantile, the position's
   * fractional part, the count, 1 with the fraction's scale, and the fraction's magnitude. The
   * estimate's error is below 4.4e-16 * count * (the gap between the two neighbors) + 1 units. The
   * discrete quantile is the first neighbor unless the two fractions add up to more than 1. Its
   * distance from the estimate gives the gap, so the condition keeps the error below 5 units. The
   * cast from text rounds the guard digit.
   */
  private static final String INTERPOLATION_SQL =
      "CASE WHEN %3$s = 0 THEN %2$s * %5$s ELSE cast_to_type(CASE WHEN ("
          + UNSCALED_SQL.formatted("abs(%1$s - %2$s)")
          + " + 5) * %4$s >= if(%3$s + %6$s > 1, 1 - %3$s, %3$s) * 2.5e15 THEN "
          + Sql.quoteLiteral(FAILURE_MESSAGE)
          + " ELSE %1$s::VARCHAR END, %2$s * %5$s) END";

  /** Interpolates the sorted list {@code $1} at a decimal position, which counts from 0. */
  private static final String LIST_INTERPOLATION_SQL =
      "$1[floor(%1$s)::BIGINT + 1] * (1 - %1$s %% 1) + $1[ceil(%1$s)::BIGINT + 1] * (%1$s %% 1)";

  /** The index of the last of {@code $2} values. */
  private static final String LAST_INDEX_SQL = "greatest($2 - 1, 0)::DECIMAL(38, 0)";

  /** Half of a difference below 2^53 units is exact in floating point. */
  private static final String DEVIATION_TEMPLATE =
      "cast_to_type(CASE WHEN "
          + UNSCALED_SQL.formatted("$3 - $2")
          + " >= 9e13 THEN "
          + Sql.quoteLiteral(FAILURE_MESSAGE)
          + " ELSE $1::VARCHAR END, $1)";

  private final QueryEditor editor;
  private final TypeResolver types;

  /** The estimates in this rule's own results. */
  private final Set<SqlExpression> estimates;

  private DecimalQuantileRule(AnalysisContext context) {
    editor = new QueryEditor(context);
    types = new NameResolver(context).getTypes();
    estimates =
        Expressions.toIdentitySet(
            context.findNodes(Call.class).stream()
                .flatMap(call -> Let.find(call).stream())
                .filter(
                    let ->
                        let.body()
                            .hasNode(Literal.class, Literal.ofString(FAILURE_MESSAGE)::equals))
                .map(let -> let.bindings().get(0).expression()));
  }

  private static AnalysisContext rewriteQuery(AnalysisContext context) {
    if (context.getPlan().hasExpression(bound -> bound.isCall("fill") && hasDecimal(bound))) {
      throw StagewriteException.ofInvalidInput(
          "DuckDB would truncate the values that fill() interpolates to the scale of its DECIMAL argument. Cast the argument to DOUBLE (see docs/money.md)");
    }
    if (!context.getPlan().hasExpression(DecimalQuantileRule::isInterpolation)) {
      return context;
    }
    DecimalQuantileRule rule = new DecimalQuantileRule(context);
    AnalysisContext result = rule.editor.rewriteNodes(Call.class, rule::rewriteCall);
    if (!result.tryBind().isValid()
        || result.getPlan().hasExpression(bound -> isInterpolation(bound) && !isEstimate(bound))) {
      throw StagewriteException.ofInvalidInput(
          "Cannot keep a median, quantile_cont or mad of decimals exact in this form of query, such as a PIVOT. Compute it in a subquery with GROUP BY, or cast its argument to DOUBLE (see docs/money.md)");
    }
    return result;
  }

  private static boolean hasDecimal(BoundExpression bound) {
    return bound.type().containsType("DECIMAL");
  }

  private static boolean isInterpolation(BoundExpression bound) {
    return bound.isCall(ValueAggregate.INTERPOLATING_FUNCTIONS) && hasDecimal(bound);
  }

  private static boolean isEstimate(BoundExpression bound) {
    return bound
        .type()
        .streamTypes()
        .anyMatch(type -> type.precision() == SqlType.MAXIMUM_DECIMAL_PRECISION);
  }

  private SqlExpression rewriteCall(Call original, Call call) {
    if (estimates.contains(original)
        || ValueAggregate.find(original).filter(ValueAggregate::isInterpolating).isEmpty()
        || !types.getType(original).containsType(type -> type.getKind() == SqlType.Kind.DECIMAL)) {
      return call;
    }
    ValueAggregate aggregate = ValueAggregate.find(call).orElseThrow();
    // A window function would copy the sorted list to each row.
    boolean usesSortedList =
        call.over() == null
            && types
                .getType(original)
                .containsType(type -> TypeResolver.getScale(type) > MAXIMUM_ESTIMATED_SCALE);
    return switch (aggregate.name()) {
      case "median" -> aggregate.createMedian(editor, "($1 + $2) * 0.5");
      case "mad" -> usesSortedList ? computeDeviation(aggregate) : estimateDeviation(aggregate);
      default -> {
        SqlType fractionType =
            types.getType(ValueAggregate.find(original).orElseThrow().getFraction());
        boolean isList = !fractionType.getChildren().isEmpty();
        int scale =
            getFractionScale(isList ? fractionType.getChildren().get(0).type() : fractionType);
        yield usesSortedList
            ? computeQuantile(aggregate, isList)
            : estimateQuantile(aggregate, isList, scale);
      }
    };
  }

  private static int getFractionScale(SqlType type) {
    if (!TypeResolver.isExact(type)) {
      throw StagewriteException.ofInvalidInput(
          "A quantile_cont of decimals needs a DECIMAL fraction such as 0.25, not a %s. Cast the fraction to DECIMAL, or the values to DOUBLE (see docs/money.md)",
          type);
    }
    return TypeResolver.getScale(type);
  }

  private SqlExpression computeDeviation(ValueAggregate aggregate) {
    String medianTemplate = LIST_INTERPOLATION_SQL.formatted("(" + LAST_INDEX_SQL + " * 0.5)");
    SqlExpression values = aggregate.createSortedList(editor);
    Call count = aggregate.createCall("count");
    SqlExpression deviations =
        editor.createLet(
            "list_sort(list_transform($1, lambda element: abs(element * %s - $2)), 'ASC', 'NULLS LAST')"
                .formatted(formatOne(1)),
            values,
            editor.createLet(medianTemplate, values, count));
    return editor.createLet(medianTemplate, deviations, count);
  }

  private SqlExpression estimateDeviation(ValueAggregate aggregate) {
    return editor.createLet(
        DEVIATION_TEMPLATE,
        aggregate.mapValues(editor, "$1 * " + formatOne(2)).createCall("mad"),
        aggregate.createCall("min"),
        aggregate.createCall("max"));
  }

  /** A negative fraction or a descending order counts from the end. */
  private SqlExpression computeQuantile(ValueAggregate aggregate, boolean isList) {
    String position =
        "(%1$s * if((%2$s < 0) = %3$s, abs(%2$s), 1 - abs(%2$s)))"
            .formatted(LAST_INDEX_SQL, isList ? "fraction" : "$3", aggregate.isDescending());
    String interpolation = LIST_INTERPOLATION_SQL.formatted(position);
    return editor.createLet(
        isList
            ? "if($2 > 0, list_transform($3, lambda fraction: " + interpolation + "), NULL)"
            : interpolation,
        aggregate.createSortedList(editor),
        aggregate.createCall("count"),
        aggregate.getFraction());
  }

  private SqlExpression estimateQuantile(ValueAggregate aggregate, boolean isList, int scale) {
    String subscript = isList ? "[index]" : "";
    String interpolation =
        INTERPOLATION_SQL.formatted(
            isList ? "estimate" : "$1",
            "$2" + subscript,
            "(($3 - 1)::DECIMAL(38, 0) * abs(($4)" + subscript + ") % 1)",
            "$3",
            formatOne(scale),
            "abs(($4)" + subscript + ")");
    SqlExpression fraction = aggregate.getFraction();
    return editor.createLet(
        isList
            ? "list_transform($1, lambda estimate, index: " + interpolation + ")"
            : interpolation,
        aggregate
            .mapValues(editor, "$1 * " + formatOne(scale + 1))
            .createQuantile("quantile_cont", fraction),
        aggregate.createQuantile("quantile_disc", fraction),
        aggregate.createCall("count"),
        fraction);
  }

  /** A product with this factor has {@code scale} more decimal places. */
  private static String formatOne(int scale) {
    return "1::DECIMAL(38, " + scale + ")";
  }
}
