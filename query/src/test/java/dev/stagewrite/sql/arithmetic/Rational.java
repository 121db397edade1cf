package dev.stagewrite.sql.arithmetic;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;

/** The tests' oracle: a fraction in lowest terms. Division by 0 throws ArithmeticException. */
public record Rational(BigInteger numerator, BigInteger denominator)
    implements Comparable<Rational> {
  /** Reduces the fraction. */
  public Rational {
    BigInteger divisor =
        numerator.gcd(denominator).multiply(BigInteger.valueOf(denominator.signum()));
    numerator = numerator.divide(divisor);
    denominator = denominator.divide(divisor);
  }

  public static Rational of(BigDecimal value) {
    BigDecimal scaled = value.setScale(Math.max(0, value.scale()));
    return new Rational(scaled.unscaledValue(), BigInteger.TEN.pow(scaled.scale()));
  }

  public Rational add(Rational other) {
    return new Rational(
        numerator.multiply(other.denominator).add(other.numerator.multiply(denominator)),
        denominator.multiply(other.denominator));
  }

  public Rational subtract(Rational other) {
    return add(new Rational(other.numerator.negate(), other.denominator));
  }

  public Rational multiply(Rational other) {
    return new Rational(
        numerator.multiply(other.numerator), denominator.multiply(other.denominator));
  }

  public Rational divide(Rational other) {
    return multiply(new Rational(other.denominator, other.numerator));
  }

  public BigDecimal toDecimal(int scale, RoundingMode mode) {
    return new BigDecimal(numerator).divide(new BigDecimal(denominator), scale, mode);
  }

  public double toDouble() {
    return Double.parseDouble(
        new BigDecimal(numerator)
            .divide(new BigDecimal(denominator), new MathContext(200))
            .toString());
  }

  @Override
  public int compareTo(Rational other) {
    return subtract(other).numerator.signum();
  }
}
