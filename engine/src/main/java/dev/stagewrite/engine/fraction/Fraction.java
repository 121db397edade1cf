package dev.stagewrite.engine.fraction;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A rational number of any size, not necessarily in lowest terms. The denominator is never
 * negative. A denominator of 0 stands for an infinity, or for NaN if the numerator is 0 too, and
 * these behave as DuckDB's DOUBLE values do.
 */
final class Fraction {
  static final Fraction ZERO = of(0, 1);
  static final Fraction ONE = of(1, 1);
  static final Fraction NAN = of(0, 0);

  /** The bits of a double's significand. */
  private static final int DOUBLE_PRECISION = 53;

  private final long numerator;
  private final long denominator;

  /** Set if a term needs more than a long. The two longs then hold only the signs. */
  private final @Nullable WideTerms wideTerms;

  private record WideTerms(BigInteger numerator, BigInteger denominator) {}

  private Fraction(long numerator, long denominator, @Nullable WideTerms wideTerms) {
    this.numerator = numerator;
    this.denominator = denominator;
    this.wideTerms = wideTerms;
  }

  /** Requires {@code denominator >= 0}. */
  static Fraction of(long numerator, long denominator) {
    return numerator == Long.MIN_VALUE
        ? of(BigInteger.valueOf(numerator), BigInteger.valueOf(denominator))
        : new Fraction(numerator, denominator, null);
  }

  /** Requires {@code denominator >= 0}. */
  static Fraction of(BigInteger numerator, BigInteger denominator) {
    return numerator.abs().bitLength() < Long.SIZE && denominator.bitLength() < Long.SIZE
        ? new Fraction(numerator.longValue(), denominator.longValue(), null)
        : new Fraction(
            numerator.signum(), denominator.signum(), new WideTerms(numerator, denominator));
  }

  static Fraction of(BigInteger value) {
    return of(value, BigInteger.ONE);
  }

  static Fraction ofPowerOfTen(int exponent) {
    Fraction power = of(BigInteger.TEN.pow(Math.abs(exponent)));
    return exponent < 0 ? power.invert() : power;
  }

  /** Returns whether both terms fit in a long. */
  boolean isNarrow() {
    return wideTerms == null;
  }

  long getNarrowNumerator() {
    return numerator;
  }

  long getNarrowDenominator() {
    return denominator;
  }

  BigInteger getNumerator() {
    return wideTerms == null ? BigInteger.valueOf(numerator) : wideTerms.numerator();
  }

  BigInteger getDenominator() {
    return wideTerms == null ? BigInteger.valueOf(denominator) : wideTerms.denominator();
  }

  boolean isFinite() {
    return denominator != 0;
  }

  boolean isNaN() {
    return numerator == 0 && denominator == 0;
  }

  boolean hasSameTerms(@Nullable Fraction other) {
    return other != null
        && numerator == other.numerator
        && denominator == other.denominator
        && Objects.equals(wideTerms, other.wideTerms);
  }

  /** Returns -1, 0 or 1, and 0 for NaN. */
  int getSign() {
    return Long.signum(numerator);
  }

  Fraction negate() {
    return isNarrow() ? of(-numerator, denominator) : of(getNumerator().negate(), getDenominator());
  }

  Fraction invert() {
    Fraction magnitude = numerator < 0 ? negate() : this;
    Fraction inverse =
        isNarrow()
            ? of(denominator, magnitude.numerator)
            : of(getDenominator(), magnitude.getNumerator());
    return numerator < 0 ? inverse.negate() : inverse;
  }

  Fraction add(Fraction other) {
    if (!isFinite() && !other.isFinite()) {
      return getSign() == other.getSign() ? this : NAN;
    }
    if (isNarrow() && other.isNarrow()) {
      // Decimals of one scale keep their denominator.
      long factor = denominator == other.denominator ? 1 : other.denominator;
      long otherFactor = denominator == other.denominator ? 1 : denominator;
      if (isSmallProduct(numerator, factor)
          && isSmallProduct(other.numerator, otherFactor)
          && isSmallProduct(denominator, factor)) {
        return of(numerator * factor + other.numerator * otherFactor, denominator * factor);
      }
    }
    return of(
        getNumerator()
            .multiply(other.getDenominator())
            .add(other.getNumerator().multiply(getDenominator())),
        getDenominator().multiply(other.getDenominator()));
  }

  Fraction subtract(Fraction other) {
    return add(other.negate());
  }

  Fraction multiply(Fraction other) {
    return isNarrow()
            && other.isNarrow()
            && isSmallProduct(numerator, other.numerator)
            && isSmallProduct(denominator, other.denominator)
        ? of(numerator * other.numerator, denominator * other.denominator)
        : of(
            getNumerator().multiply(other.getNumerator()),
            getDenominator().multiply(other.getDenominator()));
  }

  /**
   * Returns true only if the product is below 2^62, so that two of them add up without overflow.
   */
  static boolean isSmallProduct(long left, long right) {
    return Long.numberOfLeadingZeros(Math.abs(left)) + Long.numberOfLeadingZeros(Math.abs(right))
        >= Long.SIZE + 2;
  }

  Fraction divide(Fraction divisor) {
    return multiply(divisor.invert());
  }

  /** Returns the remainder with the sign of this value. */
  Fraction computeRemainder(Fraction divisor) {
    return isFinite() && !divisor.isFinite() && !divisor.isNaN()
        ? this
        : subtract(divide(divisor).roundToInteger(RoundingMode.DOWN).multiply(divisor));
  }

  /** Returns -1, 0 or 1. NaN equals itself and exceeds every other value. */
  int compareValue(Fraction other) {
    return isNaN() || other.isNaN()
        ? Boolean.compare(isNaN(), other.isNaN())
        : subtract(other).getSign();
  }

  /** Returns a fraction with denominator 1, or this value if it is not finite. */
  Fraction roundToInteger(RoundingMode mode) {
    if (!isFinite()) {
      return this;
    }
    return isNarrow()
        ? of(
            BigDecimal.valueOf(numerator).divide(BigDecimal.valueOf(denominator), mode).longValue(),
            1)
        : of(
            new BigDecimal(getNumerator())
                .divide(new BigDecimal(getDenominator()), mode)
                .toBigInteger());
  }

  /** Returns the fraction with the least denominator from {@code lower} to {@code upper}. */
  static Fraction findSimplest(Fraction lower, Fraction upper) {
    Fraction ceiling = lower.roundToInteger(RoundingMode.CEILING);
    if (ceiling.compareValue(upper) <= 0) {
      return ceiling;
    }
    Fraction floor = ceiling.subtract(ONE);
    return floor.add(
        findSimplest(upper.subtract(floor).invert(), lower.subtract(floor).invert()).invert());
  }

  /** Returns the double nearest to a finite fraction. */
  static double toDouble(long numerator, long denominator) {
    return areExactDoubles(numerator, denominator)
        ? (double) numerator / denominator
        : of(numerator, denominator).toDouble();
  }

  private static boolean areExactDoubles(long numerator, long denominator) {
    return (Math.abs(numerator) | denominator) >> DOUBLE_PRECISION == 0;
  }

  /** Returns the nearest double. */
  double toDouble() {
    if (isNaN()) {
      return Double.NaN;
    }
    if (!isFinite() || (isNarrow() && areExactDoubles(numerator, denominator))) {
      return (double) numerator / denominator;
    }
    // A quotient of 64 bits rounds correctly if its last bit records a remainder.
    BigInteger magnitude = getNumerator().abs();
    int shift = Math.max(0, Long.SIZE + getDenominator().bitLength() - magnitude.bitLength());
    BigInteger[] division = magnitude.shiftLeft(shift).divideAndRemainder(getDenominator());
    BigInteger quotient = division[1].signum() == 0 ? division[0] : division[0].setBit(0);
    return getSign() * Math.scalb(quotient.doubleValue(), -shift);
  }
}
