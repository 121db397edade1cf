package dev.stagewrite.engine.fraction;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;

/**
 * Encodes a fraction as ASCII text that compares as the fraction does, so that DuckDB can join,
 * group and sort by it. The text is a sign character, then the terms of the magnitude's continued
 * fraction. A larger term at an odd index gives a smaller magnitude, so its digits are inverted.
 */
final class FractionCodec {
  private static final char NEGATIVE_INFINITY = 'A';
  private static final char NEGATIVE = 'B';
  private static final char NON_NEGATIVE = 'C';
  private static final char POSITIVE_INFINITY = 'D';
  private static final char NAN = 'E';

  private static final char ZERO_DIGIT = '0';
  private static final int DIGIT_BITS = 6;
  private static final int MAXIMUM_DIGIT = (1 << DIGIT_BITS) - 1;
  private static final Fraction RADIX = Fraction.of(1 << DIGIT_BITS, 1);

  /**
   * A smaller term is one digit. Any other starts with this value plus its digit count, written as
   * a run of digits that ends with the first one below {@link #MAXIMUM_DIGIT}.
   */
  private static final int LENGTH_OFFSET = 52;

  /** The end of the terms compares as an infinite term. */
  private static final char END = 'z';

  private static final char INVERTED_END = '+';

  private FractionCodec() {}

  static String encodeFraction(Fraction value) {
    boolean isNegative = value.getSign() < 0;
    if (!value.isFinite()) {
      return String.valueOf(
          value.isNaN() ? NAN : isNegative ? NEGATIVE_INFINITY : POSITIVE_INFINITY);
    }
    StringBuilder text = new StringBuilder().append(isNegative ? NEGATIVE : NON_NEGATIVE);
    int mask = isNegative ? MAXIMUM_DIGIT : 0;
    Fraction rest = isNegative ? value.negate() : value;
    for (; !rest.isNarrow() && rest.isFinite(); mask ^= MAXIMUM_DIGIT) {
      BigInteger[] division = rest.getNumerator().divideAndRemainder(rest.getDenominator());
      appendWideTerm(text, division[0], mask);
      rest = Fraction.of(rest.getDenominator(), division[1]);
    }
    long dividend = rest.getNarrowNumerator();
    for (long divisor = rest.getNarrowDenominator(); divisor != 0; mask ^= MAXIMUM_DIGIT) {
      long term = dividend / divisor;
      long remainder = dividend - term * divisor;
      appendTerm(text, term, mask);
      dividend = divisor;
      divisor = remainder;
    }
    return text.append(mask == 0 ? END : INVERTED_END).toString();
  }

  private static void appendTerm(StringBuilder text, long term, int mask) {
    int digitCount =
        term < LENGTH_OFFSET
            ? 1
            : appendLength(text, Long.SIZE - Long.numberOfLeadingZeros(term), mask);
    for (int index = digitCount - 1; index >= 0; index--) {
      appendDigit(text, (int) (term >> (index * DIGIT_BITS)) & MAXIMUM_DIGIT, mask);
    }
  }

  private static void appendWideTerm(StringBuilder text, BigInteger term, int mask) {
    if (term.bitLength() < Long.SIZE) {
      appendTerm(text, term.longValue(), mask);
      return;
    }
    for (int index = appendLength(text, term.bitLength(), mask) - 1; index >= 0; index--) {
      appendDigit(text, term.shiftRight(index * DIGIT_BITS).intValue() & MAXIMUM_DIGIT, mask);
    }
  }

  /** Returns the digit count of a term with {@code bitCount} bits. */
  private static int appendLength(StringBuilder text, int bitCount, int mask) {
    int digitCount = (bitCount + DIGIT_BITS - 1) / DIGIT_BITS;
    for (int header = LENGTH_OFFSET + digitCount; header >= 0; header -= MAXIMUM_DIGIT) {
      appendDigit(text, Math.min(header, MAXIMUM_DIGIT), mask);
    }
    return digitCount;
  }

  private static void appendDigit(StringBuilder text, int digit, int mask) {
    text.append((char) (ZERO_DIGIT + (digit ^ mask)));
  }

  static Fraction decodeFraction(String text) {
    return switch (text.charAt(0)) {
      case NEGATIVE_INFINITY -> Fraction.of(-1, 0);
      case NEGATIVE -> decodeMagnitude(text, MAXIMUM_DIGIT).negate();
      case NON_NEGATIVE -> decodeMagnitude(text, 0);
      case POSITIVE_INFINITY -> Fraction.of(1, 0);
      case NAN -> Fraction.NAN;
      default -> throw new EvaluationException("'" + text + "' is not an encoded fraction");
    };
  }

  private static Fraction decodeMagnitude(String text, int firstMask) {
    List<Fraction> terms = new ArrayList<>();
    int offset = 1;
    for (int mask = firstMask; offset < text.length() - 1; mask ^= MAXIMUM_DIGIT) {
      int header = 0;
      int digit;
      do {
        digit = readDigit(text, offset++, mask);
        header += digit;
      } while (digit == MAXIMUM_DIGIT);
      Fraction term = Fraction.of(header < LENGTH_OFFSET ? header : 0, 1);
      for (int index = LENGTH_OFFSET; index < header; index++) {
        term = term.multiply(RADIX).add(Fraction.of(readDigit(text, offset++, mask), 1));
      }
      terms.add(term);
    }
    Fraction value = Fraction.of(1, 0);
    for (int index = terms.size() - 1; index >= 0; index--) {
      value = terms.get(index).add(value.invert());
    }
    return value;
  }

  private static int readDigit(String text, int offset, int mask) {
    return (text.charAt(offset) - ZERO_DIGIT) ^ mask;
  }
}
