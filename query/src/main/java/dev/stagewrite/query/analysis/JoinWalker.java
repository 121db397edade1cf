package dev.stagewrite.query.analysis;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The rules of {@link PlanWalker} for joins. Subqueries are bound as joins too. */
final class JoinWalker {
  /** The join types whose output for one left row depends on no other left row. */
  private static final Set<String> LEFT_DRIVEN_TYPES =
      Set.of("INNER", "LEFT", "SINGLE", "SEMI", "ANTI", "MARK");

  private static final Set<String> RIGHT_DRIVEN_TYPES = Set.of("INNER", "RIGHT");
  private static final Set<String> EQUALITIES =
      Set.of("COMPARE_EQUAL", "COMPARE_NOT_DISTINCT_FROM");
  private final Findings findings;
  private final ExpressionWalker expressions;

  /** Two columns that every matching pair of rows agrees on. */
  private record Equality(int leftIndex, int rightIndex) {}

  JoinWalker(Findings findings, ExpressionWalker expressions) {
    this.findings = findings;
    this.expressions = expressions;
  }

  Relation visitJoin(JsonNode operator, Relation left, Relation right) {
    if (operator.path("delim_flipped").asBoolean()) {
      throw new UnknownPlanException("a flipped correlated join");
    }
    String joinType = operator.path("join_type").asText("INNER");
    List<Equality> equalities = useConditions(operator, left, right);
    checkSides(operator, joinType, left, right, equalities);
    Relation leftRows = left;
    // Which row an ASOF join picks depends on the other rows of the right side.
    Relation rightRows =
        PlanJson.getType(operator).equals("LOGICAL_COMPARISON_JOIN") || !operator.has("conditions")
            ? right
            : right.withoutOrigins();
    if (joinType.equals("INNER")) {
      Relation pairs = leftRows.appendRelation(rightRows);
      int leftCount = left.columns().size();
      for (Equality equality : equalities) {
        pairs = pairs.withEqualColumns(equality.leftIndex(), leftCount + equality.rightIndex());
      }
      leftRows = left.withColumns(pairs.columns().subList(0, leftCount));
      rightRows = right.withColumns(pairs.columns().subList(leftCount, pairs.columns().size()));
    }
    leftRows = leftRows.selectColumns(operator.path("left_projection_map"));
    rightRows = rightRows.selectColumns(operator.path("right_projection_map"));
    return switch (joinType) {
      case "INNER" -> leftRows.appendRelation(rightRows);
      case "LEFT", "SINGLE" -> leftRows.appendRelation(rightRows.withNullRows());
      case "RIGHT" -> leftRows.withNullRows().appendRelation(rightRows);
      case "FULL", "OUTER" -> leftRows.withNullRows().appendRelation(rightRows.withNullRows());
      case "SEMI", "ANTI" -> leftRows.appendRelation(right.withColumns(List.of()));
      // IN is NULL, not false, if any row of the subquery is NULL, and that row may be in another
      // batch.
      case "MARK" ->
          leftRows.appendRelation(
              right.withColumns(
                  List.of(new PlanColumn(Set.of(), Set.of(), null, right.isSplit()))));
      default -> throw new UnknownPlanException("a " + joinType + " join");
    };
  }

  private List<Equality> useConditions(JsonNode operator, Relation left, Relation right) {
    Relation pairs = left.appendRelation(right);
    expressions.useExpression(operator.path("condition"), pairs);
    expressions.useExpression(operator.path("predicate"), pairs);
    expressions.useExpression(operator.path("duplicate_eliminated_columns"), left);
    List<Equality> equalities = new ArrayList<>();
    for (JsonNode condition : operator.path("conditions")) {
      // A condition that is no comparison has only a left expression, over the columns of both
      // sides.
      expressions.useExpression(condition.path("left"), condition.has("right") ? left : pairs);
      expressions.useExpression(condition.path("right"), right);
      int leftIndex = ExpressionWalker.findCopiedIndex(condition.path("left"));
      int rightIndex = ExpressionWalker.findCopiedIndex(condition.path("right"));
      if (EQUALITIES.contains(condition.path("comparison").asText())
          && leftIndex >= 0
          && rightIndex >= 0) {
        equalities.add(new Equality(leftIndex, rightIndex));
      }
    }
    return equalities;
  }

  private void checkSides(
      JsonNode operator,
      String joinType,
      Relation left,
      Relation right,
      List<Equality> equalities) {
    String type = PlanJson.getType(operator);
    String input = findings.describeSplitInput();
    if (right.isSplit() && type.equals("LOGICAL_DELIM_JOIN")) {
      findings.markGlobal("a correlated subquery over " + input);
    } else if (left.isSplit() && right.isSplit()) {
      Set<String> keys = new HashSet<>();
      for (Equality equality : equalities) {
        left.getColumn(equality.leftIndex()).keys().stream()
            .filter(right.getColumn(equality.rightIndex()).keys()::contains)
            .forEach(keys::add);
      }
      findings.requireKey(joinType.equals("MARK") ? "an IN subquery" : "a self-join", keys);
    } else if (right.isSplit() && type.equals("LOGICAL_ASOF_JOIN")) {
      findings.markGlobal(input + " on the right side of an ASOF join");
    } else if (right.isSplit()
        ? !RIGHT_DRIVEN_TYPES.contains(joinType)
        : left.isSplit() && !LEFT_DRIVEN_TYPES.contains(joinType)) {
      findings.markGlobal(
          switch (joinType) {
            case "MARK", "SINGLE" -> "a subquery over " + input;
            case "SEMI", "ANTI" -> input + " on the right side of a semi or anti join";
            default -> input + " on the null-supplying side of an outer join";
          });
    }
  }
}
