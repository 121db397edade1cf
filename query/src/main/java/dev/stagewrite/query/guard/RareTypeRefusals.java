package dev.stagewrite.query.guard;

import static dev.stagewrite.query.guard.BoundPlan.containsType;
import static dev.stagewrite.query.guard.BoundPlan.getOperand;
import static dev.stagewrite.query.guard.BoundPlan.getResultType;
import static dev.stagewrite.query.guard.BoundPlan.getTypeId;
import static dev.stagewrite.query.guard.BoundPlan.isBoundCall;
import static dev.stagewrite.query.guard.BoundPlan.isConstant;
import static dev.stagewrite.query.guard.PlanRefusals.refuseNodes;
import static dev.stagewrite.query.guard.TreeEditor.hasType;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.query.analysis.PlanJson;
import dev.stagewrite.query.engine.Engine;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/** Refuses the operations that DuckDB computes wrongly for BIGNUM, UNION and nested values. */
final class RareTypeRefusals {
  private RareTypeRefusals() {}

  /** Checks {@code plan}, which was bound from {@code query}. */
  static void checkPlan(Engine engine, BoundPlan plan, JsonNode query) {
    refuseNodes(
        plan,
        node ->
            convertsType(node, "BIGNUM", "DOUBLE|FLOAT")
                || convertsType(node, "DOUBLE|FLOAT", "BIGNUM"),
        "DuckDB computes *, /, // and % of a BIGNUM in floating point, and rounds casts between these types wrongly. Cast the value to HUGEINT first");
    refuseNodes(
        plan,
        RareTypeRefusals::mayCastNullToUnion,
        "DuckDB casts a NULL to a UNION value that is not NULL. Write CASE WHEN x IS NOT NULL THEN union_value(tag := x)::UNION(...) END");
    refuseNodes(
        plan,
        node ->
            node.path("join_type").asText().equals("MARK")
                && node.path("conditions")
                    .valueStream()
                    .filter(key -> !key.path("comparison").asText().endsWith("NOT_DISTINCT_FROM"))
                    .anyMatch(key -> containsType(key.path("left"), "UNION")),
        "DuckDB ignores the NULL members of UNION values in IN, ANY and ALL with a subquery. Compare the members, or use EXISTS");
    refuseNodes(
        plan,
        RareTypeRefusals::omitsQuotes,
        "DuckDB omits the quotes of a UNION or VARIANT in the text of an unnamed struct. Name the fields");
    plan.findNodes(RareTypeRefusals::isQuantifiedExtreme)
        .forEach(aggregate -> checkQuantifiedExtreme(plan, aggregate));
    checkIntervalConstants(engine, plan, query);
  }

  private static long countTypes(JsonNode expression, String pattern) {
    return getResultType(expression).findValuesAsText("id").stream()
        .filter(id -> id.matches(pattern))
        .count();
  }

  /** Also recognizes a cast of the elements of a list, or of the fields of a struct. */
  private static boolean convertsType(JsonNode cast, String sourcePattern, String targetPattern) {
    JsonNode operand = getOperand(cast, 0);
    return hasType(cast, "OPERATOR_CAST")
        && countTypes(operand, sourcePattern) > countTypes(cast, sourcePattern)
        && countTypes(operand, targetPattern) < countTypes(cast, targetPattern);
  }

  private static boolean mayCastNullToUnion(JsonNode cast) {
    JsonNode operand = getOperand(cast, 0);
    return hasType(cast, "OPERATOR_CAST")
        && countTypes(cast, "UNION") > countTypes(operand, "UNION")
        && !getTypeId(operand).matches("\"?NULL\"?|SQLNULL")
        && !(isConstant(operand) && !operand.at("/value/is_null").asBoolean());
  }

  private static boolean omitsQuotes(JsonNode cast) {
    return hasType(cast, "OPERATOR_CAST")
        && containsType(cast, "VARCHAR")
        && !containsType(cast, "TUPLE")
        && !containsType(cast, "STRUCT")
        && !getResultType(cast).findValuesAsText("alias").contains("JSON")
        && PlanJson.listObjects(getResultType(getOperand(cast, 0))).stream()
            .filter(type -> type.path("id").asText().equals("TUPLE"))
            .flatMap(type -> type.at("/type_info/child_types").valueStream())
            .anyMatch(field -> field.at("/second/id").asText().matches("UNION|VARIANT"));
  }

  /** DuckDB plans an inequality with ANY or ALL as the subquery's extreme and two counts. */
  private static boolean isQuantifiedExtreme(JsonNode operator) {
    JsonNode calls = operator.path("expressions");
    return calls.size() == 3
        && isBoundCall(calls.get(0), "(arg_)?(min|max)")
        && isBoundCall(calls.get(1), "count_star")
        && isBoundCall(calls.get(2), "count")
        && calls.valueStream().noneMatch(BoundPlan::hasLocation);
  }

  private static void checkQuantifiedExtreme(BoundPlan plan, JsonNode aggregate) {
    JsonNode extreme = aggregate.at("/expressions/0");
    JsonNode type = getResultType(aggregate.at("/expressions/2/children/0"));
    List<String> fieldNames = type.findValuesAsText("first");
    if (!getResultType(extreme).findValuesAsText("id").equals(type.findValuesAsText("id"))) {
      throw StagewriteException.ofInvalidInput(
          "DuckDB compares in another order with ANY or ALL under a language's collation, or of TIMETZ values. Use EXISTS with the comparison");
    }
    refuseNodes(
        plan,
        cast ->
            !fieldNames.isEmpty()
                && hasType(cast, "OPERATOR_CAST")
                && hasType(getOperand(cast, 0), "BOUND_REF")
                && getResultType(getOperand(cast, 0)).equals(type)
                && isPermutation(getResultType(cast).findValuesAsText("first"), fieldNames),
        "DuckDB compares in another order with ANY or ALL of structs whose fields differ in order. Give both sides the same order");
  }

  private static boolean isPermutation(List<String> first, List<String> second) {
    List<String> firstNames = first.stream().map(name -> name.toLowerCase(Locale.ROOT)).toList();
    List<String> secondNames = second.stream().map(name -> name.toLowerCase(Locale.ROOT)).toList();
    return !Collections.disjoint(firstNames, secondNames) && !firstNames.equals(secondNames);
  }

  /** The optimizer merges nested constants that compare as equal, such as one month and 30 days. */
  private static void checkIntervalConstants(Engine engine, BoundPlan plan, JsonNode query) {
    Set<JsonNode> constants =
        plan.matchExpressions(query, RareTypeRefusals::isNestedIntervalConstant).keySet();
    if (constants.size() < 2) {
      return;
    }
    TreeEditor trees = new TreeEditor(engine);
    Map<String, String> textsByHash = new HashMap<>();
    for (JsonNode constant : constants) {
      if (TreeEditor.countColumns(constant) > 0 || TreeEditor.isVolatile(constant)) {
        continue;
      }
      List<String> row =
          engine
              .query(
                  trees.formatQuery(
                      trees.createQuery(
                          "SELECT typeof(v) || hash(v), concat(v::VARCHAR) FROM (SELECT TRY($1) AS v)",
                          constant)),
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

  private static boolean isNestedIntervalConstant(JsonNode bound) {
    return !getTypeId(bound).equals("INTERVAL")
        && containsType(bound, "INTERVAL")
        && bound.findValuesAsText("expression_class").stream()
            .allMatch(name -> name.matches("BOUND_(FUNCTION|CAST|CONSTANT|CASE|OPERATOR)"));
  }
}
