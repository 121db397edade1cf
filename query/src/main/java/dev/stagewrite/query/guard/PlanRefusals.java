package dev.stagewrite.query.guard;

import static dev.stagewrite.query.guard.BoundPlan.containsType;
import static dev.stagewrite.query.guard.BoundPlan.getOperand;
import static dev.stagewrite.query.guard.BoundPlan.getResultType;
import static dev.stagewrite.query.guard.BoundPlan.getTypeId;
import static dev.stagewrite.query.guard.BoundPlan.isBoundCall;
import static dev.stagewrite.query.guard.TreeEditor.getFunctionName;
import static dev.stagewrite.query.guard.TreeEditor.hasType;
import static dev.stagewrite.query.guard.TreeEditor.isCall;
import static dev.stagewrite.query.guard.TreeEditor.listNodes;
import static dev.stagewrite.query.guard.TreeEditor.listOwnNodes;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.query.analysis.PlanJson;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Refuses rare constructs that DuckDB computes wrongly, and that only the bound plan shows. */
final class PlanRefusals {
  /** Every decimal of this many digits has its own DOUBLE. */
  private static final int DOUBLE_DIGIT_COUNT = 15;

  private static final Map<String, String> NORMALIZERS_BY_COLLATION =
      Map.of("nocase", "lower", "noaccent", "strip_accents", "nfc", "nfc_normalize");

  private PlanRefusals() {}

  /** Checks {@code plan}, which was bound from {@code query}. */
  static void checkPlan(BoundPlan plan, JsonNode query) {
    refuseNodes(
        plan,
        PlanRefusals::comparesIntervalFields,
        "DuckDB compares intervals by their months and days first in min(x, n), max(x, n), list_distinct, list_unique, list_intersect and entropy, and inside a list or struct. Apply the function to epoch_us(x)");
    refuseNodes(
        plan,
        PlanRefusals::roundsDecimalBins,
        "histogram() with bins rounds a DECIMAL of more than 15 digits to DOUBLE in DuckDB. Cast it to at most 15 digits, or group by a CASE expression");
    refuseNodes(
        plan,
        node ->
            hasType(node, "WINDOW_AGGREGATE")
                && node.path("orders").isEmpty()
                && node.path("partitions").isEmpty()
                && node.path("end").asText().equals("CURRENT_ROW_ROWS")
                && node.path("children")
                    .valueStream()
                    .anyMatch(item -> containsType(item, "ARRAY")),
        "A running aggregate of a fixed-size ARRAY repeats the first value in DuckDB. Cast the ARRAY to a list, or give the window an ORDER BY");
    checkRareTypes(plan);
    if (!plan.listOuterKeyScans().isEmpty()) {
      checkCorrelations(plan, query);
    }
  }

  private static void checkRareTypes(BoundPlan plan) {
    refuseNodes(
        plan,
        node -> isBoundCall(node, "prefix|suffix|ends_with") && ignoresCollation(node),
        "DuckDB ignores COLLATE in prefix(), suffix() and ends_with(). Apply lower() or strip_accents() to both arguments instead");
    refuseNodes(
        plan,
        node ->
            isBoundCall(node, "list|array_agg")
                && node.path("aggregate_type").asText().equals("DISTINCT")
                && hasCollatedOperand(node),
        "DuckDB ignores COLLATE in list(DISTINCT x). Apply list() to a subquery with SELECT DISTINCT");
    refuseNodes(
        plan,
        node -> isBoundCall(node, "sum") && isCast(getOperand(node, 0), "UHUGEINT", "DOUBLE"),
        "DuckDB sums UHUGEINT values as DOUBLE, which rounds them. Cast them to HUGEINT");
  }

  private static boolean hasCollatedOperand(JsonNode call) {
    return call.path("children")
        .valueStream()
        .anyMatch(
            operand ->
                getResultType(operand)
                    .at("/type_info/collation")
                    .asText()
                    .matches("(?i).*(nocase|noaccent|nfc).*"));
  }

  /** The collation makes no difference if each operand is already in its normal form. */
  private static boolean ignoresCollation(JsonNode call) {
    String collations =
        call.path("children")
            .valueStream()
            .map(operand -> getResultType(operand).at("/type_info/collation").asText())
            .collect(Collectors.joining("."))
            .toLowerCase(Locale.ROOT);
    return NORMALIZERS_BY_COLLATION.entrySet().stream()
        .filter(entry -> collations.contains(entry.getKey()))
        .anyMatch(
            entry ->
                !call.path("children")
                    .valueStream()
                    .allMatch(operand -> isNormalized(operand, entry.getValue())));
  }

  private static boolean isNormalized(JsonNode text, String normalizer) {
    if (BoundPlan.isConstant(text)) {
      String value = BoundPlan.getConstantText(text);
      return normalizer.equals("lower")
          ? value.equals(value.toLowerCase(Locale.ROOT))
          : value.matches("\\p{ASCII}*");
    }
    return isBoundCall(text, normalizer)
        || ((isCast(text, "VARCHAR", "VARCHAR")
                || isBoundCall(text, String.join("|", NORMALIZERS_BY_COLLATION.values())))
            && isNormalized(getOperand(text, 0), normalizer));
  }

  private static boolean isCast(JsonNode node, String sourceTypeId, String targetTypeId) {
    return hasType(node, "OPERATOR_CAST")
        && getTypeId(node).equals(targetTypeId)
        && getTypeId(getOperand(node, 0)).equals(sourceTypeId);
  }

  private static void checkCorrelations(BoundPlan plan, JsonNode query) {
    if (listNodes(query).stream()
            .filter(node -> node.path("ref_type").asText().equals("ASOF"))
            .count()
        > plan.findNodes(node -> hasType(node, "LOGICAL_ASOF_JOIN")).size()) {
      throw StagewriteException.ofInvalidInput(
          "DuckDB ignores ASOF in a join with a correlated LATERAL subquery. Move the correlation to the ON clause");
    }
    Set<String> aggregateNames =
        plan.findNodes(node -> hasType(node, "BOUND_AGGREGATE")).stream()
            .map(node -> PlanJson.getFunctionName(node).replace("count_star", "count"))
            .collect(Collectors.toSet());
    if (!plan.findNodes(PlanRefusals::mayUnnestCorrelatedAggregate).isEmpty()
        && listSubqueryNodes(query)
            .anyMatch(select -> unnestsUngroupedAggregate(select, aggregateNames))) {
      throw StagewriteException.ofInvalidInput(
          "In a correlated subquery, unnest() beside an aggregate over no rows is NULL in DuckDB. Select the list in the subquery, and unnest it outside");
    }
  }

  /** A correlated aggregate is grouped by the outer keys, or joined with them, below the unnest. */
  private static boolean mayUnnestCorrelatedAggregate(JsonNode operator) {
    if (!hasType(operator, "LOGICAL_UNNEST")) {
      return false;
    }
    JsonNode input = getOperand(operator, 0);
    while (hasType(input, "LOGICAL_UNNEST") || hasType(input, "LOGICAL_FILTER")) {
      input = getOperand(input, 0);
    }
    return !(hasType(input, "LOGICAL_AGGREGATE_AND_GROUP_BY") && input.path("groups").isEmpty())
        && input.findValuesAsText("type").contains("BOUND_AGGREGATE");
  }

  /**
   * Returns the nodes below subquery expressions and right sides of joins, which can be correlated.
   */
  private static Stream<ObjectNode> listSubqueryNodes(JsonNode query) {
    return listNodes(query).stream()
        .filter(node -> node.has("subquery_type") || hasType(node, "JOIN"))
        .flatMap(
            node -> listNodes(node.path(hasType(node, "JOIN") ? "right" : "subquery")).stream());
  }

  private static boolean unnestsUngroupedAggregate(JsonNode select, Set<String> aggregateNames) {
    if (!hasType(select, "SELECT_NODE") || !select.path("group_expressions").isEmpty()) {
      return false;
    }
    List<ObjectNode> calls =
        listOwnNodes(select.path("select_list")).stream()
            .filter(node -> hasType(node, "FUNCTION"))
            .toList();
    // The unnest of a bare aggregate has no rows if that is NULL, which is right.
    return calls.stream()
            .filter(call -> isCall(call, "unnest", "unlist"))
            .anyMatch(
                call ->
                    !aggregateNames.contains(getFunctionName(call.at("/arguments/0/expression"))))
        && calls.stream()
            .anyMatch(
                call ->
                    aggregateNames.contains(getFunctionName(call).replace("count_star", "count")));
  }

  private static boolean comparesIntervalFields(JsonNode call) {
    JsonNode key = getOperand(call, isBoundCall(call, "arg_?(min|max).*|(min|max)_by") ? 1 : 0);
    if (!call.has("qname") || !containsType(key, "INTERVAL")) {
      return false;
    }
    boolean hasSeveralOperands = call.path("children").size() > 1;
    return isBoundCall(call, "(list|array)_(distinct|unique|intersect)|entropy")
        || (getTypeId(key).equals("INTERVAL")
            ? isBoundCall(call, "min|max") && hasSeveralOperands
            : isBoundCall(call, "(arg_?)?(min|max)(_by|_null.*)?")
                || (isBoundCall(call, "least|greatest") && hasSeveralOperands));
  }

  private static boolean roundsDecimalBins(JsonNode call) {
    JsonNode value = getOperand(call, 0);
    return isBoundCall(call, "histogram(_exact)?")
        && call.path("children").size() == 2
        && hasType(value, "OPERATOR_CAST")
        && getTypeId(value).equals("DOUBLE")
        && getResultType(getOperand(value, 0)).at("/type_info/width").asInt() > DOUBLE_DIGIT_COUNT;
  }

  static void refuseNodes(BoundPlan plan, Predicate<JsonNode> filter, String message) {
    if (!plan.findNodes(filter).isEmpty()) {
      throw StagewriteException.ofInvalidInput("%s", message);
    }
  }
}
