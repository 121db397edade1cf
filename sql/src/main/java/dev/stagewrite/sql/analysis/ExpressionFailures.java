package dev.stagewrite.sql.analysis;

import dev.stagewrite.engine.fraction.FractionFunction;
import dev.stagewrite.engine.fraction.Opcode;
import dev.stagewrite.sql.syntax.OperationType;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.SqlExpression.Between;
import dev.stagewrite.sql.syntax.SqlExpression.Call;
import dev.stagewrite.sql.syntax.SqlExpression.Case;
import dev.stagewrite.sql.syntax.SqlExpression.Cast;
import dev.stagewrite.sql.syntax.SqlExpression.Collate;
import dev.stagewrite.sql.syntax.SqlExpression.ColumnReference;
import dev.stagewrite.sql.syntax.SqlExpression.Comparison;
import dev.stagewrite.sql.syntax.SqlExpression.Literal;
import dev.stagewrite.sql.syntax.SqlExpression.Operation;
import dev.stagewrite.sql.syntax.SqlNode;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Decides whether a row's values can make an expression fail. An unlisted function can fail. */
public final class ExpressionFailures {
  /** The functions that accept all values of their argument types. */
  static final Set<String> TOTAL_FUNCTIONS =
      Set.of(
          ("|| concat concat_ws lower lcase upper ucase trim ltrim rtrim replace reverse length len strlen md5 hash "
                  + "contains prefix suffix starts_with ends_with ~~ !~~ ~~* !~~* if nullif least greatest "
                  + "isnan isinf isfinite year quarter month day struct_extract")
              .split(" ", -1));

  /** The functions that accept all values of their first argument, if the others are valid. */
  static final Set<String> FIRST_ARGUMENT_TOTAL_FUNCTIONS =
      Set.of(
          "left right substr substring split_part regexp_matches regexp_full_match regexp_extract regexp_replace"
              .split(" ", -1));

  /**
   * The functions that fail only for rare rows: at the limits of a type, or for an interval divided
   * by 0.
   */
  private static final Set<String> OVERFLOWING_FUNCTIONS =
      Set.of("+ - * / abs round floor ceil date_trunc date_diff".split(" ", -1));

  private ExpressionFailures() {}

  /** Returns whether {@code expression} can fail for some rows. Implicit casts are not examined. */
  public static boolean canFail(SqlExpression expression) {
    return canFailOutsideCasts(expression)
        || expression.hasNode(Cast.class, cast -> !cast.isTry() && Expressions.readsColumn(cast));
  }

  /** Returns whether {@code expression} can fail for a row for which all its casts succeed. */
  public static boolean canFailOutsideCasts(SqlExpression expression) {
    return hasFailingNode(expression, ExpressionFailures::isTotal);
  }

  /**
   * Returns whether {@code expression} can fail for a row without an overflow, for which all its
   * casts succeed. If not, TRY rarely throws its exception, which takes microseconds for each row.
   */
  public static boolean canFailOutsideCastsAndOverflows(SqlExpression expression) {
    return hasFailingNode(
        expression,
        node ->
            isTotal(node)
                || (node instanceof Call call
                    && (OVERFLOWING_FUNCTIONS.contains(call.getName())
                        || acceptsZeroDivisors(call)
                        || (call.isCall("//") && hasNonzeroDivisor(call)))));
  }

  private static boolean hasFailingNode(SqlNode node, Predicate<SqlNode> isSafe) {
    Optional<Cast> cast = findEquivalentCast(node);
    return cast.isPresent()
        ? hasFailingNode(cast.get(), isSafe)
        : !(node instanceof Cast || isSafe.test(node))
            || node.listChildren().stream().anyMatch(child -> hasFailingNode(child, isSafe));
  }

  /**
   * Returns whether {@code call} is exact arithmetic without a cast to an integer or a {@code //}.
   */
  private static boolean acceptsZeroDivisors(Call call) {
    return Stream.of(
                FractionFunction.DOUBLE, FractionFunction.FRACTION, FractionFunction.TRY_INTEGER)
            .anyMatch(function -> call.hasName(function.getSqlName()))
        && !call.getOperand(0)
            .hasNode(
                Literal.class, program -> program.text().contains(Opcode.STRICT_DIVIDE.name()));
  }

  private static boolean hasNonzeroDivisor(Call call) {
    return call.listOperands().stream().skip(1).allMatch(ExpressionFailures::isNonzeroLiteral);
  }

  /**
   * Returns the cast in {@code coalesce(make_timestamp(epoch_us(x)), x::TIMESTAMP)}, which {@code
   * UtcRewriter} writes. Both functions can fail, but only for an {@code x} whose cast fails.
   */
  private static Optional<Cast> findEquivalentCast(SqlNode node) {
    if (node instanceof Operation operation
        && operation.type() == OperationType.OPERATOR_COALESCE
        && operation.operands().size() == 2
        && operation.operands().get(0) instanceof Call timestamp
        && timestamp.isCall("make_timestamp")
        && timestamp.listOperands().size() == 1
        && timestamp.listOperands().get(0) instanceof Call micros
        && micros.isCall("epoch_us")
        && operation.operands().get(1) instanceof Cast cast
        && !cast.isTry()
        && micros.listOperands().equals(List.of(cast.operand()))) {
      return Optional.of(cast);
    }
    return Optional.empty();
  }

  private static boolean isNonzeroLiteral(SqlExpression expression) {
    return expression instanceof Cast cast
        ? isNonzeroLiteral(cast.operand())
        : expression instanceof Literal literal && literal.text().matches("-?[1-9][0-9.]*");
  }

  private static boolean isTotal(SqlNode node) {
    if (node instanceof Call call && call.isCall("%")) {
      return hasNonzeroDivisor(call);
    }
    if (node instanceof Call call) {
      return TOTAL_FUNCTIONS.contains(call.getName())
          || (FIRST_ARGUMENT_TOTAL_FUNCTIONS.contains(call.getName())
              && call.listOperands().stream().skip(1).noneMatch(Expressions::readsColumn));
    }
    if (node instanceof Operation operation) {
      // A subscript or an arrow can parse its operand as JSON.
      return operation.type() != OperationType.ARRAY_EXTRACT
          && operation.type() != OperationType.ARRAY_SLICE
          && operation.type() != OperationType.ARROW;
    }
    return node instanceof ColumnReference
        || node instanceof Literal
        || node instanceof Comparison
        || node instanceof Between
        || node instanceof Case
        || node instanceof Collate;
  }
}
