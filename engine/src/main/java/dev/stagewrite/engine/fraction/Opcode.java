package dev.stagewrite.engine.fraction;

import java.math.RoundingMode;

/** A binary operation of a fraction function's program. A NULL operand gives NULL. */
public enum Opcode {
  ADD,
  SUBTRACT,
  MULTIPLY,
  DIVIDE,
  /** DuckDB's {@code //} of non-integers, which fails on a divisor of 0. */
  STRICT_DIVIDE,
  REMAINDER,
  /** Gives -1, 0 or 1. */
  COMPARE,
  /** Gives the sign of the difference, which is 0 if that is NaN. */
  DIFFERENCE_SIGN,
  ABSOLUTE_DIFFERENCE,
  /** Divides by 10 to the power of the right operand, an integer. */
  MOVE_POINT_LEFT,
  /** This and the next four round the left operand to a multiple of the right one. */
  ROUND,
  ROUND_EVEN,
  TRUNCATE,
  FLOOR,
  CEILING,
  /**
   * Gives 15 decimal places of the left operand as an integer with its sign: the first 15 if the
   * right operand is 1, the next 15 if it is 2, and so on.
   */
  DIGIT_GROUP,
  /** Gives the left operand if it is finite, and else the right one. */
  FINITE_OR,
  /** Gives the left operand if it is not finite, and else the right one. */
  NON_FINITE_OR,
  /** Gives the simplest fraction that differs from the left operand by at most the right one. */
  SIMPLIFY;

  /** The digits of a {@link #DIGIT_GROUP}, which a double holds exactly. */
  public static final int DIGIT_GROUP_SIZE = 15;

  static final long DIGIT_GROUP_RADIX = 1_000_000_000_000_000L;

  /** No DOUBLE has a digit beyond this many places from the decimal point. */
  private static final int MAXIMUM_SCALE = 400;

  Fraction applyOperation(Fraction left, Fraction right) {
    return switch (this) {
      case ADD -> left.add(right);
      case SUBTRACT -> left.subtract(right);
      case MULTIPLY -> left.multiply(right);
      case DIVIDE -> left.divide(right);
      case STRICT_DIVIDE -> divideStrictly(left, right);
      case REMAINDER -> left.computeRemainder(right);
      case COMPARE -> Fraction.of(left.compareValue(right), 1);
      case DIFFERENCE_SIGN -> Fraction.of(left.subtract(right).getSign(), 1);
      case ABSOLUTE_DIFFERENCE ->
          left.compareValue(right) < 0 ? right.subtract(left) : left.subtract(right);
      case MOVE_POINT_LEFT ->
          left.divide(
              Fraction.ofPowerOfTen(
                  (int) Math.max(-MAXIMUM_SCALE, Math.min(MAXIMUM_SCALE, right.toDouble()))));
      case ROUND -> roundToMultiple(left, right, RoundingMode.HALF_UP);
      case ROUND_EVEN -> roundToMultiple(left, right, RoundingMode.HALF_EVEN);
      case TRUNCATE -> roundToMultiple(left, right, RoundingMode.DOWN);
      case FLOOR -> roundToMultiple(left, right, RoundingMode.FLOOR);
      case CEILING -> roundToMultiple(left, right, RoundingMode.CEILING);
      case DIGIT_GROUP ->
          left.multiply(Fraction.ofPowerOfTen(DIGIT_GROUP_SIZE * (int) right.toDouble()))
              .roundToInteger(RoundingMode.DOWN)
              .computeRemainder(Fraction.of(DIGIT_GROUP_RADIX, 1));
      case FINITE_OR -> left.isFinite() ? left : right;
      case NON_FINITE_OR -> left.isFinite() ? right : left;
      case SIMPLIFY -> Fraction.findSimplest(left.subtract(right), left.add(right));
    };
  }

  private static Fraction roundToMultiple(Fraction value, Fraction unit, RoundingMode mode) {
    return value.divide(unit).roundToInteger(mode).multiply(unit);
  }

  private static Fraction divideStrictly(Fraction dividend, Fraction divisor) {
    if (divisor.compareValue(Fraction.ZERO) == 0) {
      throw new ArithmeticException(
          "Division by zero in expression (" + dividend.toDouble() + " // 0)");
    }
    return dividend.divide(divisor);
  }
}
