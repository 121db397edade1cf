package dev.stagewrite.planner.scan;

import static dev.stagewrite.parquet.scan.ScanTerm.MICROSECONDS_PER_DAY;

import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.engine.type.SqlType.Kind;
import dev.stagewrite.parquet.predicate.ValueRange;
import dev.stagewrite.parquet.predicate.ValueText;
import dev.stagewrite.parquet.scan.ScanTerm;
import dev.stagewrite.parquet.scan.ScanTerm.Operator;
import dev.stagewrite.sql.relation.SyntaxTrees;
import dev.stagewrite.sql.syntax.ComparisonType;
import dev.stagewrite.sql.syntax.SqlExpression;
import dev.stagewrite.sql.syntax.SqlExpression.Between;
import dev.stagewrite.sql.syntax.SqlExpression.Call;
import dev.stagewrite.sql.syntax.SqlExpression.Case;
import dev.stagewrite.sql.syntax.SqlExpression.Cast;
import dev.stagewrite.sql.syntax.SqlExpression.ColumnReference;
import dev.stagewrite.sql.syntax.SqlExpression.Comparison;
import dev.stagewrite.sql.syntax.SqlExpression.Operation;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;

/**
 * Translates the expressions of an exported plan, in which every cast is explicit, to {@link
 * ScanTerm}s. It accepts only the operators and types that it lists.
 */
final class TermTranslator {
  /** A scan makes one pass over a block for each term. DuckDB does better on a long IN list. */
  private static final int MAXIMUM_TERM_COUNT = 64;

  /** Keeps each step of adding an interval far within the range of timestamps. */
  private static final long MAXIMUM_INTERVAL_DAYS = 100_000;

  private final Function<String, Optional<ScanTerm>> findColumnTerm;
  private final boolean isUtc;

  TermTranslator(Function<String, Optional<ScanTerm>> findColumnTerm, boolean isUtc) {
    this.findColumnTerm = findColumnTerm;
    this.isUtc = isUtc;
  }

  /** Returns the term of {@code node}, which may be a column of any type. */
  Optional<ScanTerm> findTerm(SqlExpression node) {
    return translateNode(node).filter(TermTranslator::isSmall);
  }

  /** Returns the term of {@code node} if its values are stored integers. */
  Optional<ScanTerm> findIntegerTerm(SqlExpression node) {
    return findTerm(node).filter(ScanTerm::hasIntegerValues);
  }

  /** Returns the date of {@code timestamp}, if that does not depend on a time zone. */
  private Optional<ScanTerm> findDay(ScanTerm timestamp) {
    return Optional.of(ScanTerm.of(Operator.DAY, SqlType.DATE, timestamp))
        .filter(day -> hasFixedDays(timestamp.type()));
  }

  /**
   * Returns whether {@code type} is a timestamp whose days all have 24 hours, from midnight UTC.
   */
  boolean hasFixedDays(SqlType type) {
    return type.equals(SqlType.TIMESTAMP) || (isUtc && type.equals(SqlType.TIMESTAMPTZ));
  }

  private static boolean isSmall(ScanTerm term) {
    return term.streamTerms().count() <= MAXIMUM_TERM_COUNT;
  }

  private Optional<ScanTerm> translateNode(SqlExpression node) {
    if (node instanceof ColumnReference) {
      return SyntaxTrees.findColumn(node).flatMap(findColumnTerm);
    } else if (node instanceof Cast cast) {
      return cast.isTry() ? Optional.empty() : translateCast(cast);
    } else if (node instanceof Comparison comparison) {
      return compareNodes(comparison.type(), comparison.left(), comparison.right());
    } else if (node instanceof Between between) {
      return combineNodes(
          List.of(
              new Comparison(
                  ComparisonType.COMPARE_LESSTHANOREQUALTO, between.lower(), between.operand()),
              new Comparison(
                  ComparisonType.COMPARE_LESSTHANOREQUALTO, between.operand(), between.upper())),
          TermTranslator::combineWithAnd);
    } else if (node instanceof Operation operation) {
      return translateOperation(operation);
    } else if (node instanceof Case choice) {
      return translateCounter(choice);
    }
    // A decimal's precision is known only from the cast around its operator.
    return node instanceof Call call
        ? translateCall(call).filter(term -> term.type().getKind() != Kind.DECIMAL)
        : Optional.empty();
  }

  private Optional<ScanTerm> translateOperation(Operation node) {
    List<SqlExpression> operands = node.operands();
    return switch (node.type()) {
      case CONJUNCTION_AND -> combineNodes(operands, TermTranslator::combineWithAnd);
      case CONJUNCTION_OR -> combineNodes(operands, TermTranslator::combineWithOr);
      case OPERATOR_NOT ->
          findTerm(operands.get(0))
              .filter(term -> term.type().equals(SqlType.BOOLEAN))
              .map(ScanTerm::negateCondition);
      case OPERATOR_IS_NULL -> testForNull(operands.get(0));
      case OPERATOR_IS_NOT_NULL -> testForNull(operands.get(0)).map(ScanTerm::negateCondition);
      case OPERATOR_COALESCE ->
          combineNodes(
              operands,
              (left, right) ->
                  Optional.of(ScanTerm.of(Operator.COALESCE, left.type(), left, right))
                      .filter(term -> left.type().equals(right.type())));
      case COMPARE_IN ->
          combineNodes(
              operands.stream()
                  .skip(1)
                  .map(
                      value -> new Comparison(ComparisonType.COMPARE_EQUAL, operands.get(0), value))
                  .toList(),
              TermTranslator::combineWithOr);
      default -> Optional.empty();
    };
  }

  /** Accepts {@code CASE WHEN condition THEN constant ELSE 0 END}. */
  private Optional<ScanTerm> translateCounter(Case node) {
    Case.When branch = node.branches().get(0);
    if (node.branches().size() > 1
        || findNumber(node.otherwise())
            .filter(term -> Objects.equals(term.constant(), 0L))
            .isEmpty()) {
      return Optional.empty();
    }
    return findNumber(branch.result())
        .flatMap(
            value ->
                findTerm(branch.condition())
                    .filter(condition -> condition.type().equals(SqlType.BOOLEAN))
                    .map(
                        condition ->
                            ScanTerm.of(
                                Operator.COALESCE,
                                SqlType.BOOLEAN,
                                condition,
                                ScanTerm.ofConstant(0, SqlType.BOOLEAN)))
                    .map(flag -> ScanTerm.of(Operator.MULTIPLY, value.type(), flag, value)));
  }

  private Optional<ScanTerm> findNumber(SqlExpression node) {
    return findTerm(node).filter(term -> term.constant() != null && isNumber(term.type()));
  }

  private Optional<ScanTerm> testForNull(SqlExpression node) {
    return findTerm(node).map(term -> ScanTerm.of(Operator.IS_NULL, SqlType.BOOLEAN, term));
  }

  /** Folds the terms of {@code nodes} from the left. */
  private Optional<ScanTerm> combineNodes(
      List<? extends SqlExpression> nodes,
      BiFunction<ScanTerm, ScanTerm, Optional<ScanTerm>> combiner) {
    Optional<ScanTerm> result = findIntegerTerm(nodes.get(0));
    for (SqlExpression node : nodes.subList(1, nodes.size())) {
      result =
          result
              .flatMap(left -> findIntegerTerm(node).flatMap(right -> combiner.apply(left, right)))
              .filter(TermTranslator::isSmall);
    }
    return result;
  }

  private static Optional<ScanTerm> combineWithAnd(ScanTerm left, ScanTerm right) {
    return Optional.of(ScanTerm.of(Operator.AND, SqlType.BOOLEAN, left, right))
        .filter(term -> left.type().equals(SqlType.BOOLEAN) && right.type().equals(left.type()));
  }

  private static Optional<ScanTerm> combineWithOr(ScanTerm left, ScanTerm right) {
    return combineWithAnd(left, right)
        .flatMap(unused -> combineWithAnd(left.negateCondition(), right.negateCondition()))
        .map(ScanTerm::negateCondition);
  }

  private Optional<ScanTerm> compareNodes(
      ComparisonType type, SqlExpression leftNode, SqlExpression rightNode) {
    return combineNodes(
        List.of(leftNode, rightNode),
        (left, right) -> {
          ScanTerm equal = ScanTerm.of(Operator.EQUAL, SqlType.BOOLEAN, left, right);
          ScanTerm less = ScanTerm.of(Operator.LESS, SqlType.BOOLEAN, left, right);
          ScanTerm greater = ScanTerm.of(Operator.LESS, SqlType.BOOLEAN, right, left);
          return Optional.ofNullable(
                  switch (type) {
                    case COMPARE_EQUAL -> equal;
                    case COMPARE_NOTEQUAL -> equal.negateCondition();
                    case COMPARE_LESSTHAN -> less;
                    case COMPARE_GREATERTHAN -> greater;
                    case COMPARE_LESSTHANOREQUALTO -> greater.negateCondition();
                    case COMPARE_GREATERTHANOREQUALTO -> less.negateCondition();
                    case COMPARE_DISTINCT_FROM, COMPARE_NOT_DISTINCT_FROM -> null;
                  })
              .filter(term -> left.type().equals(right.type()));
        });
  }

  private Optional<ScanTerm> translateCast(Cast cast) {
    SqlType type = Constants.getCastType(cast);
    Optional<String> text = Constants.findLiteral(cast);
    if (text.isPresent()) {
      return parseConstant(type, text.get());
    }
    return (cast.operand() instanceof Call call
            ? translateCall(call)
            : findIntegerTerm(cast.operand()))
        .flatMap(operand -> convertTerm(operand, type));
  }

  private Optional<ScanTerm> convertTerm(ScanTerm operand, SqlType type) {
    SqlType from = operand.type();
    if (from.equals(type)) {
      return Optional.of(operand);
    } else if (type.equals(SqlType.DATE)) {
      return findDay(operand);
    } else if (!isNumber(type) || !(isNumber(from) || from.equals(SqlType.BOOLEAN))) {
      return Optional.empty();
    }
    // A smaller scale would round.
    int addedDigitCount = getScale(type) - getScale(from);
    if (addedDigitCount <= 0) {
      return Optional.of(ScanTerm.of(Operator.CAST, type, operand))
          .filter(term -> addedDigitCount == 0);
    }
    long factor = BigInteger.TEN.pow(addedDigitCount).longValueExact();
    return Optional.of(
        ScanTerm.of(Operator.MULTIPLY, type, operand, ScanTerm.ofConstant(factor, SqlType.BIGINT)));
  }

  /** Returns whether {@code type} is an integer or a decimal that a scan computes with. */
  static boolean isNumber(SqlType type) {
    return ScanTerm.findMaximumMagnitude(type) > 0
        && (type.isInteger() || type.getKind() == Kind.DECIMAL)
        && getScale(type) <= ScanTerm.MAXIMUM_PRECISION;
  }

  private static int getScale(SqlType type) {
    return type.getKind() == Kind.DECIMAL ? type.getScale() : 0;
  }

  /** Converts a bound of a {@link ValueRange} to the unit of the stored integers. */
  static BigDecimal toStoredNumber(SqlType type, BigDecimal value) {
    return switch (type.getKind()) {
      case DATE ->
          value.divide(BigDecimal.valueOf(ValueRange.SECONDS_PER_DAY), MathContext.DECIMAL128);
      case TIMESTAMP, TIMESTAMPTZ -> value.movePointRight(6);
      default -> value.movePointRight(getScale(type));
    };
  }

  private static Optional<ScanTerm> parseConstant(SqlType type, String text) {
    long limit = ScanTerm.findMaximumMagnitude(type);
    if (limit == 0 || !(ValueText.parseValue(type, text) instanceof BigDecimal value)) {
      return Optional.empty();
    }
    BigDecimal stored = toStoredNumber(type, value).stripTrailingZeros();
    return stored.scale() <= 0 && stored.abs().compareTo(BigDecimal.valueOf(limit)) <= 0
        ? Optional.of(ScanTerm.ofConstant(stored.longValueExact(), type))
        : Optional.empty();
  }

  private Optional<ScanTerm> translateCall(Call call) {
    List<SqlExpression> operands = call.listOperands();
    // An engine guard wraps some casts in this call.
    if (call.isCall("least") && operands.size() == 1) {
      return findIntegerTerm(operands.get(0));
    } else if (!call.isCall("+", "-", "*") || operands.size() != 2) {
      return Optional.empty();
    }
    Operator operator =
        call.hasName("+")
            ? Operator.ADD
            : call.hasName("-") ? Operator.SUBTRACT : Operator.MULTIPLY;
    Optional<Long> shift =
        operator == Operator.MULTIPLY ? Optional.empty() : findMicroseconds(operands.get(1));
    if (shift.isPresent()) {
      return findIntegerTerm(operands.get(0))
          .filter(time -> hasFixedDays(time.type()))
          .map(
              time ->
                  ScanTerm.of(
                      operator,
                      time.type(),
                      time,
                      ScanTerm.ofConstant(shift.get(), SqlType.BIGINT)));
    }
    return combineNodes(
        operands,
        (left, right) ->
            findResultType(operator, left.type(), right.type())
                .map(type -> ScanTerm.of(operator, type, left, right)));
  }

  /** DuckDB computes every decimal result of up to 18 digits without an error. */
  private static Optional<SqlType> findResultType(Operator operator, SqlType left, SqlType right) {
    if (left.equals(SqlType.DATE) && operator != Operator.MULTIPLY) {
      return right.equals(SqlType.INTEGER)
          ? Optional.of(SqlType.DATE)
          : Optional.of(SqlType.BIGINT)
              .filter(type -> right.equals(SqlType.DATE) && operator == Operator.SUBTRACT);
    } else if (!isNumber(left) || !isNumber(right) || left.getKind() != right.getKind()) {
      return Optional.empty();
    } else if (left.isInteger()) {
      return Optional.of(left);
    }
    boolean isProduct = operator == Operator.MULTIPLY;
    return Optional.of(
            SqlType.ofDecimal(
                ScanTerm.MAXIMUM_PRECISION, left.getScale() + (isProduct ? right.getScale() : 0)))
        .filter(type -> isNumber(type) && (isProduct || left.getScale() == right.getScale()));
  }

  /** Evaluates the exported form of an interval constant that has no months. */
  private static Optional<Long> findMicroseconds(SqlExpression node) {
    if (node instanceof Cast cast && cast.type().getName().equals("INTERVAL")) {
      return findMicroseconds(cast.operand());
    }
    if (!(node instanceof Call call)) {
      return Optional.empty();
    }
    if (call.isCall("add") && call.arguments().size() == 2) {
      return findMicroseconds(call.getOperand(0))
          .flatMap(left -> findMicroseconds(call.getOperand(1)).map(right -> left + right));
    }
    long count =
        call.arguments().size() == 1
            ? SyntaxTrees.findInteger(call.getOperand(0)).orElse(Long.MAX_VALUE)
            : Long.MAX_VALUE;
    if (call.isCall("to_months") && count == 0) {
      return Optional.of(0L);
    }
    long unit = call.isCall("to_days") ? MICROSECONDS_PER_DAY : 1;
    return call.isCall("to_days", "to_microseconds")
            && Math.abs(count) <= MAXIMUM_INTERVAL_DAYS * MICROSECONDS_PER_DAY / unit
        ? Optional.of(count * unit)
        : Optional.empty();
  }
}
