package dev.stagewrite.sql.guard;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.sql.analysis.AnalysisContext;
import dev.stagewrite.sql.analysis.BoundExpression;
import dev.stagewrite.sql.analysis.BoundOperator;
import dev.stagewrite.sql.analysis.BoundOperator.Kind;
import dev.stagewrite.sql.analysis.BoundPlan;
import dev.stagewrite.sql.syntax.Over;
import dev.stagewrite.sql.syntax.QueryBody.Select;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.SqlExpression.Call;
import dev.stagewrite.sql.syntax.SqlExpression.Subquery;
import dev.stagewrite.sql.syntax.SqlNode;
import dev.stagewrite.sql.syntax.TableSource.JoinedTables;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Refuses rare constructs that DuckDB computes wrongly, and that only the bound plan shows. */
public final class PlanRefusals {
  /** Every decimal of this many digits has its own DOUBLE. */
  private static final int DOUBLE_DIGIT_COUNT = 15;

  private static final Map<String, String> NORMALIZERS_BY_COLLATION =
      Map.of("nocase", "lower", "noaccent", "strip_accents", "nfc", "nfc_normalize");

  private PlanRefusals() {}

  public static void checkQuery(AnalysisContext context) {
    BoundPlan plan = context.getPlan();
    refuseExpressions(
        plan,
        PlanRefusals::comparesIntervalFields,
        "DuckDB compares intervals by their months and days first in min(x, n), max(x, n), list_distinct, list_unique, list_intersect and entropy, and inside a list or struct. Apply the function to epoch_us(x)");
    refuseExpressions(
        plan,
        PlanRefusals::roundsDecimalBins,
        "histogram() with bins rounds a DECIMAL of more than 15 digits to DOUBLE in DuckDB. Cast it to at most 15 digits, or group by a CASE expression");
    refuseExpressions(
        plan,
        node ->
            node.form() instanceof BoundExpression.WindowCall window
                && window.isAggregate()
                && window.orderKeys().isEmpty()
                && window.partitionKeys().isEmpty()
                && window.end() == Over.BoundaryType.CURRENT_ROW_ROWS
                && node.operands().stream().anyMatch(item -> item.type().containsType("ARRAY")),
        "A running aggregate of a fixed-size ARRAY repeats the first value in DuckDB. Cast the ARRAY to a list, or give the window an ORDER BY");
    checkRareTypes(plan);
    if (!plan.listOuterKeyScans().isEmpty()) {
      checkCorrelations(context, plan);
    }
  }

  private static void checkRareTypes(BoundPlan plan) {
    refuseExpressions(
        plan,
        node -> node.isCall("prefix|suffix|ends_with") && ignoresCollation(node),
        "DuckDB ignores COLLATE in prefix(), suffix() and ends_with(). Apply lower() or strip_accents() to both arguments instead");
    refuseExpressions(
        plan,
        node ->
            node.isCall("list|array_agg")
                && node.form() instanceof BoundExpression.AggregateCall call
                && call.isDistinct()
                && hasCollatedOperand(node),
        "DuckDB ignores COLLATE in list(DISTINCT x). Apply list() to a subquery with SELECT DISTINCT");
    refuseExpressions(
        plan,
        node -> node.isCall("sum") && node.getOperand(0).isCast("UHUGEINT", "DOUBLE"),
        "DuckDB sums UHUGEINT values as DOUBLE, which rounds them. Cast them to HUGEINT");
  }

  private static boolean hasCollatedOperand(BoundExpression call) {
    return call.operands().stream()
        .anyMatch(operand -> operand.type().collation().matches("(?i).*(nocase|noaccent|nfc).*"));
  }

  /** The collation makes no difference if each operand is already in its normal form. */
  private static boolean ignoresCollation(BoundExpression call) {
    String collations =
        call.operands().stream()
            .map(operand -> operand.type().collation())
            .collect(Collectors.joining("."))
            .toLowerCase(Locale.ROOT);
    return NORMALIZERS_BY_COLLATION.entrySet().stream()
        .filter(entry -> collations.contains(entry.getKey()))
        .anyMatch(
            entry ->
                !call.operands().stream()
                    .allMatch(operand -> isNormalized(operand, entry.getValue())));
  }

  private static boolean isNormalized(BoundExpression text, String normalizer) {
    if (text.isConstant()) {
      String value = text.getConstantText();
      return normalizer.equals("lower")
          ? value.equals(value.toLowerCase(Locale.ROOT))
          : value.matches("\\p{ASCII}*");
    }
    return text.isCall(normalizer)
        || ((text.isCast("VARCHAR", "VARCHAR")
                || text.isCall(String.join("|", NORMALIZERS_BY_COLLATION.values())))
            && isNormalized(text.getOperand(0), normalizer));
  }

  private static void checkCorrelations(AnalysisContext context, BoundPlan plan) {
    if (context.findNodes(JoinedTables.class).stream()
            .filter(join -> join.matching() == JoinedTables.Matching.ASOF)
            .count()
        > plan.getOperators().stream()
            .filter(operator -> operator.hasKind(Kind.LOGICAL_ASOF_JOIN))
            .count()) {
      throw StagewriteException.ofInvalidInput(
          "DuckDB ignores ASOF in a join with a correlated LATERAL subquery. Move the correlation to the ON clause");
    }
    Set<String> aggregateNames =
        plan.findExpressions(PlanRefusals::isAggregate).stream()
            .map(node -> node.form().name().replace("count_star", "count"))
            .collect(Collectors.toSet());
    if (plan.hasOperator(PlanRefusals::mayUnnestCorrelatedAggregate)
        && streamInnerSelects(context)
            .anyMatch(select -> unnestsUngroupedAggregate(select, aggregateNames))) {
      throw StagewriteException.ofInvalidInput(
          "In a correlated subquery, unnest() beside an aggregate over no rows is NULL in DuckDB. Select the list in the subquery, and unnest it outside");
    }
  }

  /** A correlated aggregate is grouped by the outer keys, or joined with them, below the unnest. */
  private static boolean mayUnnestCorrelatedAggregate(BoundOperator operator) {
    if (!operator.hasKind(Kind.LOGICAL_UNNEST)) {
      return false;
    }
    BoundOperator input = operator;
    while (input.hasKind(Kind.LOGICAL_UNNEST, Kind.LOGICAL_FILTER)) {
      input = input.inputs().get(0);
    }
    return !(input.detail() instanceof BoundOperator.Grouping grouping && grouping.keys().isEmpty())
        && input.findNodes(BoundExpression.class).stream().anyMatch(PlanRefusals::isAggregate);
  }

  private static boolean isAggregate(BoundExpression node) {
    return node.form() instanceof BoundExpression.AggregateCall;
  }

  /**
   * Returns the SELECTs in subquery expressions and right sides of joins, which can be correlated.
   */
  private static Stream<Select> streamInnerSelects(AnalysisContext context) {
    return Stream.<SqlNode>concat(
            context.findNodes(Subquery.class).stream().map(Subquery::query),
            context.findNodes(JoinedTables.class).stream().map(JoinedTables::right))
        .flatMap(node -> node.findNodes(Select.class).stream());
  }

  private static boolean unnestsUngroupedAggregate(Select select, Set<String> aggregateNames) {
    Predicate<SqlExpression> isAggregate =
        node ->
            node instanceof Call call
                && call.over() == null
                && aggregateNames.contains(call.getName().replace("count_star", "count"));
    List<Call> calls = select.findItemNodes(Call.class);
    // The unnest of a bare aggregate has no rows if that is NULL, which is right.
    return select.groupBy().keys().isEmpty()
        && calls.stream().anyMatch(isAggregate)
        && calls.stream()
            .anyMatch(
                call ->
                    call.isCall("unnest", "unlist")
                        && call.listOperands().stream().noneMatch(isAggregate));
  }

  private static boolean comparesIntervalFields(BoundExpression call) {
    if (call.operands().isEmpty()) {
      return false;
    }
    BoundExpression key = call.getOperand(call.isCall("arg_?(min|max).*|(min|max)_by") ? 1 : 0);
    if (!key.type().containsType("INTERVAL")) {
      return false;
    }
    boolean hasSeveralOperands = call.operands().size() > 1;
    return call.isCall("(list|array)_(distinct|unique|intersect)|entropy")
        || (key.type().hasId("INTERVAL")
            ? call.isCall("min|max") && hasSeveralOperands
            : call.isCall("(arg_?)?(min|max)(_by|_null.*)?")
                || (call.isCall("least|greatest") && hasSeveralOperands));
  }

  private static boolean roundsDecimalBins(BoundExpression call) {
    return call.isCall("histogram(_exact)?")
        && call.operands().size() == 2
        && call.getOperand(0).isCast("DECIMAL", "DOUBLE")
        && call.getOperand(0).getOperand(0).type().precision() > DOUBLE_DIGIT_COUNT;
  }

  static void refuseExpressions(BoundPlan plan, Predicate<BoundExpression> filter, String message) {
    if (plan.hasExpression(filter)) {
      throw StagewriteException.ofInvalidInput("%s", message);
    }
  }
}
