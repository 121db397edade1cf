package dev.stagewrite.engine.fraction;

import static dev.stagewrite.engine.fraction.Fraction.isSmallProduct;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One fraction or NULL for each row of a chunk. An operation uses longs for each row whose terms
 * provably fit, and {@link Fraction} for the others.
 */
final class FractionVector {
  /** The denominator of a row that is NULL. */
  private static final long NULL = 0;

  /** The denominator of a row whose value is in {@link #objects}. */
  private static final long OBJECT = -1;

  /** The greatest denominator for which a remainder's error of 2 denominators fits in a long. */
  static final long MAXIMUM_DIVISOR = 1L << 61;

  private final long[] numerators;
  private final long[] denominators;

  /** The values that are wide or not finite. */
  private @Nullable Fraction[] objects = new Fraction[0];

  /** Creates a vector of NULL values. */
  FractionVector(int rowCount) {
    numerators = new long[rowCount];
    denominators = new long[rowCount];
  }

  FractionVector(int rowCount, Fraction constant) {
    this(rowCount);
    setValue(0, constant);
    Arrays.fill(numerators, numerators[0]);
    Arrays.fill(denominators, denominators[0]);
    Arrays.fill(objects, constant);
  }

  /** Creates a vector of {@code numerators}, which it keeps, and one positive denominator. */
  FractionVector(long[] numerators, long denominator) {
    this.numerators = numerators;
    denominators = new long[numerators.length];
    Arrays.fill(denominators, denominator);
  }

  void setNull(int row) {
    numerators[row] = 0;
    denominators[row] = NULL;
  }

  /** Returns whether the row is finite, and both its terms are longs. */
  boolean isNarrow(int row) {
    return denominators[row] > 0;
  }

  long getNumerator(int row) {
    return numerators[row];
  }

  long getDenominator(int row) {
    return denominators[row];
  }

  @Nullable Fraction getValue(int row) {
    if (isNarrow(row)) {
      return Fraction.of(numerators[row], denominators[row]);
    }
    return denominators[row] == NULL ? null : objects[row];
  }

  /** Requires a positive denominator, and a numerator other than {@link Long#MIN_VALUE}. */
  void setTerms(int row, long numerator, long denominator) {
    numerators[row] = numerator;
    denominators[row] = denominator;
  }

  void setValue(int row, Fraction value) {
    if (value.isNarrow() && value.isFinite()) {
      setTerms(row, value.getNarrowNumerator(), value.getNarrowDenominator());
      return;
    }
    if (objects.length == 0) {
      objects = new Fraction[numerators.length];
    }
    objects[row] = value;
    denominators[row] = OBJECT;
  }

  /**
   * As {@link #applyOpcode(Opcode, FractionVector)} with {@code constant} in every row. Returns
   * whether one check proved for all rows that longs suffice.
   */
  boolean applyConstant(Opcode opcode, Fraction constant) {
    if (objects.length == 0
        && constant.isNarrow()
        && constant.isFinite()
        && NarrowLoops.tryConstant(
            opcode,
            numerators,
            denominators,
            constant.getNarrowNumerator(),
            constant.getNarrowDenominator())) {
      return true;
    }
    applyOpcode(opcode, new FractionVector(numerators.length, constant));
    return false;
  }

  /** Replaces each value by its result, and returns the count of those that needed objects. */
  int applyOpcode(Opcode opcode, FractionVector right) {
    if (objects.length + right.objects.length == 0
        && NarrowLoops.tryVector(
            opcode, numerators, denominators, right.numerators, right.denominators)) {
      return 0;
    }
    int objectCount = 0;
    Fraction previousLeft = null;
    Fraction previousRight = null;
    Fraction result = Fraction.NAN;
    for (int row = 0; row < numerators.length; row++) {
      if (isNarrow(row)
          && right.isNarrow(row)
          && tryOpcode(opcode, row, right.numerators[row], right.denominators[row])) {
        continue;
      }
      Fraction leftValue = getValue(row);
      Fraction rightValue = right.getValue(row);
      if (leftValue == null || rightValue == null) {
        denominators[row] = NULL;
        continue;
      }
      // The rows of a window's partition repeat its sums.
      if (!leftValue.hasSameTerms(previousLeft) || !rightValue.hasSameTerms(previousRight)) {
        result = opcode.applyOperation(leftValue, rightValue);
        previousLeft = leftValue;
        previousRight = rightValue;
        objectCount++;
      }
      setValue(row, result);
    }
    return objectCount;
  }

  /** Returns false, and leaves the row unchanged, if longs may not suffice. */
  private boolean tryOpcode(Opcode opcode, int row, long numerator, long denominator) {
    return switch (opcode) {
      case ADD -> tryAdd(row, numerator, denominator);
      case SUBTRACT -> tryAdd(row, -numerator, denominator);
      case MULTIPLY -> tryMultiply(row, numerator, denominator);
      case DIVIDE, STRICT_DIVIDE ->
          numerator != 0
              && tryMultiply(row, Long.signum(numerator) * denominator, Math.abs(numerator));
      case COMPARE, DIFFERENCE_SIGN -> {
        setTerms(row, compareRow(row, numerator, denominator), 1);
        yield true;
      }
      case ABSOLUTE_DIFFERENCE -> {
        boolean isDone = tryAdd(row, -numerator, denominator);
        numerators[row] = isDone ? Math.abs(numerators[row]) : numerators[row];
        yield isDone;
      }
      case ROUND, ROUND_EVEN, TRUNCATE, FLOOR, CEILING ->
          numerator == 1 && tryRound(opcode, row, denominator);
      case DIGIT_GROUP -> denominator == 1 && tryDigitGroup(row, numerator);
      case FINITE_OR -> true;
      case NON_FINITE_OR -> {
        setTerms(row, numerator, denominator);
        yield true;
      }
      case REMAINDER, MOVE_POINT_LEFT, SIMPLIFY -> false;
    };
  }

  private boolean tryAdd(int row, long numerator, long denominator) {
    long ownFactor = denominator;
    long factor = denominators[row];
    // A sum of decimals keeps the greater of their scales.
    if (ownFactor == factor) {
      ownFactor = 1;
      factor = 1;
    } else if (ownFactor > factor && ownFactor % factor == 0) {
      ownFactor /= factor;
      factor = 1;
    } else if (factor > ownFactor && factor % ownFactor == 0) {
      factor /= ownFactor;
      ownFactor = 1;
    }
    if (!isSmallProduct(numerators[row], ownFactor)
        || !isSmallProduct(numerator, factor)
        || !isSmallProduct(denominators[row], ownFactor)) {
      return false;
    }
    setTerms(row, numerators[row] * ownFactor + numerator * factor, denominators[row] * ownFactor);
    return true;
  }

  private boolean tryMultiply(int row, long numerator, long denominator) {
    if (!isSmallProduct(numerators[row], numerator)
        || !isSmallProduct(denominators[row], denominator)) {
      return false;
    }
    setTerms(row, numerators[row] * numerator, denominators[row] * denominator);
    return true;
  }

  /** Compares the cross products in 128 bits. */
  private int compareRow(int row, long numerator, long denominator) {
    int highOrder =
        Long.compare(
            Math.multiplyHigh(numerators[row], denominator),
            Math.multiplyHigh(numerator, denominators[row]));
    return highOrder != 0
        ? highOrder
        : Long.compareUnsigned(numerators[row] * denominator, numerator * denominators[row]);
  }

  /** Rounds the row to a multiple of {@code 1 / scale}. */
  private boolean tryRound(Opcode opcode, int row, long scale) {
    long magnitude = Math.abs(numerators[row]);
    long divisor = denominators[row];
    long quotient;
    if (isSmallProduct(magnitude, scale)) {
      quotient = magnitude * scale / divisor;
    } else if (scale <= Opcode.DIGIT_GROUP_RADIX
        && divisor <= MAXIMUM_DIVISOR
        && isSmallProduct(magnitude / divisor | 1, scale)) {
      quotient = magnitude / divisor * scale + scaleRemainder(magnitude % divisor, scale, divisor);
    } else {
      return false;
    }
    // The products can overflow, but their difference is below the divisor.
    long remainder = magnitude * scale - quotient * divisor;
    boolean isNegative = numerators[row] < 0;
    boolean isIncremented =
        switch (opcode) {
          case ROUND -> remainder >= divisor - remainder;
          case ROUND_EVEN -> remainder + (quotient & 1) > divisor - remainder;
          case FLOOR -> remainder != 0 && isNegative;
          case CEILING -> remainder != 0 && !isNegative;
          default -> false;
        };
    quotient += isIncremented ? 1 : 0;
    setTerms(row, isNegative ? -quotient : quotient, scale);
    return true;
  }

  private boolean tryDigitGroup(int row, long groupNumber) {
    if (denominators[row] > MAXIMUM_DIVISOR) {
      return false;
    }
    setTerms(row, findDigitGroup(numerators[row], denominators[row], groupNumber), 1);
    return true;
  }

  /** Requires a positive {@code divisor} of at most {@link #MAXIMUM_DIVISOR}. */
  static long findDigitGroup(long numerator, long divisor, long groupNumber) {
    long remainder = Math.abs(numerator) % divisor;
    long digits = 0;
    for (long number = 0; number < groupNumber; number++) {
      digits = scaleRemainder(remainder, Opcode.DIGIT_GROUP_RADIX, divisor);
      remainder = remainder * Opcode.DIGIT_GROUP_RADIX - digits * divisor;
    }
    return numerator < 0 ? -digits : digits;
  }

  /**
   * Returns the floor of {@code remainder * scale / divisor}. It is below 10^15, so its estimate in
   * floating point is off by at most 1, which the exact difference of the products reveals.
   */
  private static long scaleRemainder(long remainder, long scale, long divisor) {
    long estimate = (long) ((double) remainder / divisor * scale);
    long difference = remainder * scale - estimate * divisor;
    return estimate + (difference >= divisor ? 1 : 0) - (difference < 0 ? 1 : 0);
  }
}
