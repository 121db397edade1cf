package dev.stagewrite.sql.arithmetic;

import dev.stagewrite.sql.syntax.OperationType;
import dev.stagewrite.sql.syntax.OrderKey;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.SqlExpression.Call;
import dev.stagewrite.sql.syntax.SqlExpression.Case;
import dev.stagewrite.sql.syntax.SqlExpression.Operation;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Recognizes the expressions whose result is one of their operands, such as CASE and max. */
final class Selections {
  /** These return one value of their first argument. */
  private static final Pattern AGGREGATE_PATTERN =
      Pattern.compile(
          "min|max|first|last|any_value|arbitrary|mode|quantile(_disc)?|(first|last|nth)_value|arg_?(min|max)(_null|_nulls_last)?|(min|max)_by");

  private Selections() {}

  /** Returns the operands that can be the result of {@code expression}; none if it computes one. */
  static List<SqlExpression> listCandidates(SqlExpression expression) {
    if (expression instanceof Case choice) {
      return Stream.concat(
              choice.branches().stream().map(Case.When::result), Stream.of(choice.otherwise()))
          .toList();
    }
    if (expression.isOperation(OperationType.OPERATOR_COALESCE)
        || expression.isOperation(OperationType.OPERATOR_TRY)) {
      return ((Operation) expression).operands();
    }
    if (!(expression instanceof Call call)) {
      return List.of();
    }
    // WITHIN GROUP has the value in its ORDER BY.
    if (call.arguments().size()
        == (call.hasName("quantile_disc") && !call.orderKeys().isEmpty() ? 1 : 0)) {
      return call.hasName("mode", "quantile_disc")
          ? call.orderKeys().stream().map(OrderKey::expression).toList()
          : List.of();
    }
    List<SqlExpression> operands = call.listOperands();
    return switch (call.getName()) {
      case "least", "greatest" -> operands;
      case "if" -> operands.subList(1, operands.size());
      case "lag", "lead" ->
          operands.size() == 3 ? List.of(operands.get(0), operands.get(2)) : operands.subList(0, 1);
      default ->
          AGGREGATE_PATTERN.matcher(call.getName()).matches() ? operands.subList(0, 1) : List.of();
    };
  }
}
