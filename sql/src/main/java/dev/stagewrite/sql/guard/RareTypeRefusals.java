package dev.stagewrite.sql.guard;

import static dev.stagewrite.sql.guard.PlanRefusals.refuseExpressions;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.sql.analysis.AnalysisContext;
import dev.stagewrite.sql.analysis.BoundExpression;
import dev.stagewrite.sql.analysis.BoundOperator;
import dev.stagewrite.sql.analysis.BoundPlan;
import dev.stagewrite.sql.analysis.BoundType;
import dev.stagewrite.sql.analysis.Expressions;
import dev.stagewrite.sql.syntax.ComparisonType;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.SqlExpression.Subquery;
import dev.stagewrite.sql.syntax.TableSource.JoinedTables;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/** Refuses the operations that DuckDB computes wrongly for BIGNUM, UNION and nested values. */
public final class RareTypeRefusals {
  private RareTypeRefusals() {}

  public static void checkQuery(AnalysisContext context) {
    BoundPlan plan = context.getPlan();
    refuseExpressions(
        plan,
        node ->
            convertsType(node, "BIGNUM", "DOUBLE|FLOAT")
                || convertsType(node, "DOUBLE|FLOAT", "BIGNUM"),
        "DuckDB computes *, /, // and % of a BIGNUM in floating point, and rounds casts between these types wrongly. Cast the value to HUGEINT first");
    refuseExpressions(
        plan,
        RareTypeRefusals::mayCastNullToUnion,
        "DuckDB casts a NULL to a UNION value that is not NULL. Write CASE WHEN x IS NOT NULL THEN union_value(tag := x)::UNION(...) END");
    if (plan.hasOperator(RareTypeRefusals::marksUnionValues)) {
      throw StagewriteException.ofInvalidInput(
          "DuckDB ignores the NULL members of UNION values in IN, ANY and ALL with a subquery. Compare the members, or use EXISTS");
    }
    refuseExpressions(
        plan,
        RareTypeRefusals::omitsQuotes,
        "DuckDB omits the quotes of a UNION or VARIANT in the text of an unnamed struct. Name the fields");
    if (context.hasNode(Subquery.class, RareTypeRefusals::isQuantifiedInequality)) {
      plan.getOperators().stream()
          .filter(RareTypeRefusals::isQuantifiedExtreme)
          .forEach(aggregate -> checkQuantifiedExtreme(plan, aggregate));
    }
    checkIntervalConstants(context);
  }

  private static boolean marksUnionValues(BoundOperator operator) {
    return operator.detail() instanceof BoundOperator.JoinDetail join
        && join.type() == JoinedTables.Kind.MARK
        && join.conditions().stream()
            .filter(key -> key.comparison() != ComparisonType.COMPARE_NOT_DISTINCT_FROM)
            .anyMatch(key -> key.operands().get(0).type().containsType("UNION"));
  }

  private static long countTypes(BoundExpression expression, String pattern) {
    return listTypeIds(expression.type()).stream().filter(id -> id.matches(pattern)).count();
  }

  /** Also recognizes a cast of the elements of a list, or of the fields of a struct. */
  private static boolean convertsType(
      BoundExpression cast, String sourcePattern, String targetPattern) {
    if (!cast.isCast()) {
      return false;
    }
    BoundExpression operand = cast.getOperand(0);
    return countTypes(operand, sourcePattern) > countTypes(cast, sourcePattern)
        && countTypes(operand, targetPattern) < countTypes(cast, targetPattern);
  }

  private static boolean mayCastNullToUnion(BoundExpression cast) {
    if (!cast.isCast()) {
      return false;
    }
    BoundExpression operand = cast.getOperand(0);
    return countTypes(cast, "UNION") > countTypes(operand, "UNION")
        && !operand.type().id().matches("\"?NULL\"?|SQLNULL")
        && !(operand.isConstant()
            && !operand.form().equals(new BoundExpression.Constant(true, "")));
  }

  private static boolean omitsQuotes(BoundExpression cast) {
    return cast.isCast()
        && cast.type().containsType("VARCHAR")
        && !cast.type().containsType("TUPLE")
        && !cast.type().containsType("STRUCT")
        && cast.type().streamTypes().noneMatch(type -> type.alias().equals("JSON"))
        && cast.getOperand(0)
            .type()
            .streamTypes()
            .filter(type -> type.hasId("TUPLE"))
            .flatMap(type -> type.children().stream())
            .anyMatch(field -> field.type().hasId("UNION", "VARIANT"));
  }

  private static boolean isQuantifiedInequality(Subquery subquery) {
    return subquery.kind() == Subquery.Kind.ANY
        && subquery.comparison() != ComparisonType.COMPARE_EQUAL;
  }

  /**
   * DuckDB plans an inequality with ANY or ALL as the extreme and the counts of one column. A
   * correlation appends further counts.
   */
  private static boolean isQuantifiedExtreme(BoundOperator operator) {
    List<BoundExpression> calls = operator.expressions();
    return calls.size() >= 3
        && calls.get(0).isCall("(arg_)?(min|max)")
        && calls.get(1).isCall("count_star")
        && calls.get(2).isCall("count")
        && calls.get(0).findNodes(BoundExpression.class).stream()
            .anyMatch(node -> node.form().equals(calls.get(2).getOperand(0).form()));
  }

  private static void checkQuantifiedExtreme(BoundPlan plan, BoundOperator aggregate) {
    BoundType type = aggregate.expressions().get(2).getOperand(0).type();
    List<String> fieldNames = listFieldNames(type);
    if (!listTypeIds(aggregate.expressions().get(0).type()).equals(listTypeIds(type))) {
      throw StagewriteException.ofInvalidInput(
          "DuckDB compares in another order with ANY or ALL under a language's collation, or of TIMETZ values. Use EXISTS with the comparison");
    }
    refuseExpressions(
        plan,
        cast ->
            !fieldNames.isEmpty()
                && cast.isCast()
                && cast.getOperand(0).form() instanceof BoundExpression.Reference
                && cast.getOperand(0).type().equals(type)
                && isPermutation(listFieldNames(cast.type()), fieldNames),
        "DuckDB compares in another order with ANY or ALL of structs whose fields differ in order. Give both sides the same order");
  }

  private static List<String> listTypeIds(BoundType type) {
    return type.streamTypes().map(BoundType::id).toList();
  }

  private static List<String> listFieldNames(BoundType type) {
    return type.streamTypes()
        .flatMap(parent -> parent.children().stream())
        .map(field -> field.name().toLowerCase(Locale.ROOT))
        .filter(name -> !name.isEmpty())
        .toList();
  }

  private static boolean isPermutation(List<String> firstNames, List<String> secondNames) {
    return !Collections.disjoint(firstNames, secondNames) && !firstNames.equals(secondNames);
  }

  /** The optimizer merges nested constants that compare as equal, such as one month and 30 days. */
  private static void checkIntervalConstants(AnalysisContext context) {
    Set<SqlExpression> constants =
        context
            .getBoundForms()
            .matchExpressions(RareTypeRefusals::isNestedIntervalConstant)
            .keySet();
    if (constants.size() < 2) {
      return;
    }

    Map<String, String> textsByHash = new HashMap<>();
    for (SqlExpression constant : constants) {
      if (Expressions.readsColumn(constant) || Expressions.isVolatile(constant)) {
        continue;
      }
      List<String> row =
          context
              .getEngine()
              .query(
                  "SELECT typeof(v) || hash(v), concat(v::VARCHAR) FROM (SELECT TRY(%s) AS v)"
                      .formatted(context.formatExpression(constant)),
                  result -> List.of(result.getString(1), result.getString(2)))
              .get(0);
      String otherText = textsByHash.putIfAbsent(row.get(0), row.get(1));
      if (otherText != null && !otherText.equals(row.get(1))) {
        throw StagewriteException.ofInvalidInput(
            "DuckDB can exchange the constants %s and %s, which compare as equal. Keep such intervals outside lists and structs",
            otherText, row.get(1));
      }
    }
  }

  private static boolean isNestedIntervalConstant(BoundExpression bound) {
    return !bound.type().hasId("INTERVAL")
        && bound.type().containsType("INTERVAL")
        && bound.findNodes(BoundExpression.class).stream()
            .noneMatch(RareTypeRefusals::dependsOnRows);
  }

  private static boolean dependsOnRows(BoundExpression node) {
    return node.form() instanceof BoundExpression.Reference
        || node.form() instanceof BoundExpression.AggregateCall
        || node.form() instanceof BoundExpression.WindowCall
        || node.isConstruct("BOUND_UNNEST");
  }
}
