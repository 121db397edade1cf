package dev.stagewrite.engine.fraction;

import static dev.stagewrite.engine.fraction.Fraction.isSmallProduct;

/**
 * The commonest operations on whole chunks of finite fractions, with one check for overflow in
 * place of one for each row. A denominator of 0 is NULL, which a product keeps without a branch.
 * Each method either replaces all left operands, or changes nothing and returns false.
 */
final class NarrowLoops {
  private NarrowLoops() {}

  /** The right operand of every row is {@code numerator / denominator}, and not NULL. */
  static boolean tryConstant(
      Opcode opcode, long[] numerators, long[] denominators, long numerator, long denominator) {
    return switch (opcode) {
      case MULTIPLY -> tryScale(numerators, denominators, numerator, denominator);
      case DIVIDE, STRICT_DIVIDE ->
          numerator != 0
              && tryScale(
                  numerators,
                  denominators,
                  Long.signum(numerator) * denominator,
                  Math.abs(numerator));
      case ROUND, TRUNCATE ->
          numerator == 1 && tryRound(numerators, denominators, denominator, opcode == Opcode.ROUND);
      case DIGIT_GROUP -> denominator == 1 && tryDigitGroups(numerators, denominators, numerator);
      case FINITE_OR -> true;
      case NON_FINITE_OR -> {
        for (int row = 0; row < numerators.length; row++) {
          numerators[row] = numerator;
          denominators[row] = Long.signum(denominators[row]) * denominator;
        }
        yield true;
      }
      default -> false;
    };
  }

  static boolean tryVector(
      Opcode opcode,
      long[] numerators,
      long[] denominators,
      long[] rightNumerators,
      long[] rightDenominators) {
    return switch (opcode) {
      case MULTIPLY -> tryMultiply(numerators, denominators, rightNumerators, rightDenominators);
      case DIVIDE, STRICT_DIVIDE ->
          tryDivide(numerators, denominators, rightNumerators, rightDenominators);
      default -> false;
    };
  }

  /** Returns a number with at least as many bits as the magnitude of each of {@code terms}. */
  private static long boundTerms(long[] terms) {
    long bits = 0;
    for (long term : terms) {
      bits |= (term ^ (term >> 63)) - (term >> 63);
    }
    return bits;
  }

  private static boolean tryScale(
      long[] numerators, long[] denominators, long numerator, long denominator) {
    if ((numerator != 1 && !isSmallProduct(boundTerms(numerators), numerator))
        || (denominator != 1 && !isSmallProduct(boundTerms(denominators), denominator))) {
      return false;
    }
    scaleTerms(numerators, numerator);
    scaleTerms(denominators, denominator);
    return true;
  }

  private static void scaleTerms(long[] terms, long factor) {
    if (factor != 1) {
      for (int row = 0; row < terms.length; row++) {
        terms[row] *= factor;
      }
    }
  }

  private static boolean tryMultiply(
      long[] numerators, long[] denominators, long[] rightNumerators, long[] rightDenominators) {
    if (!isSmallProduct(boundTerms(numerators), boundTerms(rightNumerators))
        || !isSmallProduct(boundTerms(denominators), boundTerms(rightDenominators))) {
      return false;
    }
    for (int row = 0; row < numerators.length; row++) {
      numerators[row] *= rightNumerators[row];
      denominators[row] *= rightDenominators[row];
    }
    return true;
  }

  private static boolean tryDivide(
      long[] numerators, long[] denominators, long[] rightNumerators, long[] rightDenominators) {
    for (int row = 0; row < numerators.length; row++) {
      if (rightNumerators[row] == 0 && rightDenominators[row] != 0) {
        return false;
      }
    }
    if (!isSmallProduct(boundTerms(numerators), boundTerms(rightDenominators))
        || !isSmallProduct(boundTerms(denominators), boundTerms(rightNumerators))) {
      return false;
    }
    for (int row = 0; row < numerators.length; row++) {
      long sign = rightNumerators[row] >> 63;
      long isPresent = -rightDenominators[row] >> 63;
      numerators[row] *= (rightDenominators[row] ^ sign) - sign;
      denominators[row] *= ((rightNumerators[row] ^ sign) - sign) & isPresent;
    }
    return true;
  }

  /** Rounds to a multiple of {@code 1 / scale}: half away from zero, or else towards zero. */
  private static boolean tryRound(
      long[] numerators, long[] denominators, long scale, boolean isNearest) {
    if (!isSmallProduct(boundTerms(numerators), scale)) {
      return false;
    }
    long halfMask = isNearest ? -1 : 0;
    for (int row = 0; row < numerators.length; row++) {
      long divisor = denominators[row];
      if (divisor != 0) {
        long sign = numerators[row] >> 63;
        // Both terms are below 2^62. An odd divisor has no tie, so its half may be truncated.
        long dividend = ((numerators[row] ^ sign) - sign) * scale + (divisor >> 1 & halfMask);
        numerators[row] = (dividend / divisor ^ sign) - sign;
        denominators[row] = scale;
      }
    }
    return true;
  }

  private static boolean tryDigitGroups(long[] numerators, long[] denominators, long groupNumber) {
    if (boundTerms(denominators) > FractionVector.MAXIMUM_DIVISOR) {
      return false;
    }
    for (int row = 0; row < numerators.length; row++) {
      if (denominators[row] != 0) {
        numerators[row] =
            FractionVector.findDigitGroup(numerators[row], denominators[row], groupNumber);
        denominators[row] = 1;
      }
    }
    return true;
  }
}
