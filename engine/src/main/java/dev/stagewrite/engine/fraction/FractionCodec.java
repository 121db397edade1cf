package dev.stagewrite.engine.fraction;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigInteger;
import java.util.Arrays;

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

  /**
   * A smaller term is one digit. Any other starts with this value plus its digit count, written as
   * a run of digits that ends with the first one below {@link #MAXIMUM_DIGIT}.
   */
  private static final int LENGTH_OFFSET = 52;

  /** The end of the terms compares as an infinite term. */
  private static final char END = 'z';

  private static final char INVERTED_END = '+';

  private byte[] bytes = new byte[Long.SIZE];
  private int length;

  /** Returns an array that starts with the last encoded text. */
  byte[] getBytes() {
    return bytes;
  }

  int getLength() {
    return length;
  }

  void encodeFraction(Fraction value) {
    length = 0;
    boolean isNegative = value.getSign() < 0;
    if (!value.isFinite()) {
      appendByte(value.isNaN() ? NAN : isNegative ? NEGATIVE_INFINITY : POSITIVE_INFINITY);
      return;
    }
    appendByte(isNegative ? NEGATIVE : NON_NEGATIVE);
    int mask = isNegative ? MAXIMUM_DIGIT : 0;
    Fraction rest = isNegative ? value.negate() : value;
    for (; !rest.isNarrow() && rest.isFinite(); mask ^= MAXIMUM_DIGIT) {
      BigInteger[] division = rest.getNumerator().divideAndRemainder(rest.getDenominator());
      appendWideTerm(division[0], mask);
      rest = Fraction.of(rest.getDenominator(), division[1]);
    }
    appendTerms(rest.getNarrowNumerator(), rest.getNarrowDenominator(), mask);
  }

  /** As {@link #encodeFraction}, for a positive {@code denominator}. */
  void encodeTerms(long numerator, long denominator) {
    length = 0;
    appendByte(numerator < 0 ? NEGATIVE : NON_NEGATIVE);
    appendTerms(Math.abs(numerator), denominator, numerator < 0 ? MAXIMUM_DIGIT : 0);
  }

  private void appendTerms(long numerator, long denominator, int firstMask) {
    int mask = firstMask;
    long dividend = numerator;
    for (long divisor = denominator; divisor != 0; mask ^= MAXIMUM_DIGIT) {
      long term = dividend / divisor;
      long remainder = dividend - term * divisor;
      appendTerm(term, mask);
      dividend = divisor;
      divisor = remainder;
    }
    appendByte(mask == 0 ? END : INVERTED_END);
  }

  private void appendTerm(long term, int mask) {
    int digitCount =
        term < LENGTH_OFFSET ? 1 : appendLength(Long.SIZE - Long.numberOfLeadingZeros(term), mask);
    for (int index = digitCount - 1; index >= 0; index--) {
      appendDigit((int) (term >> (index * DIGIT_BITS)) & MAXIMUM_DIGIT, mask);
    }
  }

  private void appendWideTerm(BigInteger term, int mask) {
    if (term.bitLength() < Long.SIZE) {
      appendTerm(term.longValue(), mask);
      return;
    }
    for (int index = appendLength(term.bitLength(), mask) - 1; index >= 0; index--) {
      appendDigit(term.shiftRight(index * DIGIT_BITS).intValue() & MAXIMUM_DIGIT, mask);
    }
  }

  /** Returns the digit count of a term with {@code bitCount} bits. */
  private int appendLength(int bitCount, int mask) {
    int digitCount = (bitCount + DIGIT_BITS - 1) / DIGIT_BITS;
    for (int header = LENGTH_OFFSET + digitCount; header >= 0; header -= MAXIMUM_DIGIT) {
      appendDigit(Math.min(header, MAXIMUM_DIGIT), mask);
    }
    return digitCount;
  }

  private void appendDigit(int digit, int mask) {
    appendByte(ZERO_DIGIT + (digit ^ mask));
  }

  private void appendByte(int value) {
    if (length == bytes.length) {
      bytes = Arrays.copyOf(bytes, 2 * length);
    }
    bytes[length++] = (byte) value;
  }

  static Fraction decodeFraction(byte[] text) {
    return switch (text.length == 0 ? 0 : (char) text[0]) {
      case NEGATIVE_INFINITY -> Fraction.of(-1, 0);
      case NEGATIVE -> decodeMagnitude(text, MAXIMUM_DIGIT).negate();
      case NON_NEGATIVE -> decodeMagnitude(text, 0);
      case POSITIVE_INFINITY -> Fraction.of(1, 0);
      case NAN -> Fraction.NAN;
      default ->
          throw new ArithmeticException(
              "'" + new String(text, UTF_8) + "' is not an encoded fraction");
    };
  }

  /** Computes the convergents in longs, and starts again with BigInteger if they may overflow. */
  private static Fraction decodeMagnitude(byte[] text, int firstMask) {
    long numerator = 1;
    long denominator = 0;
    long previousNumerator = 0;
    long previousDenominator = 1;
    int offset = 1;
    for (int mask = firstMask; offset < text.length - 1; mask ^= MAXIMUM_DIGIT) {
      int header = readDigit(text, offset++, mask);
      long term = header < LENGTH_OFFSET ? header : 0;
      for (int index = LENGTH_OFFSET; index < header; index++) {
        term = term << DIGIT_BITS | readDigit(text, offset++, mask);
      }
      // A shorter header has at most 60 bits.
      if (header == MAXIMUM_DIGIT || !Fraction.isSmallProduct(term | 1, numerator | denominator)) {
        return decodeWideMagnitude(text, firstMask);
      }
      long nextNumerator = term * numerator + previousNumerator;
      long nextDenominator = term * denominator + previousDenominator;
      previousNumerator = numerator;
      previousDenominator = denominator;
      numerator = nextNumerator;
      denominator = nextDenominator;
    }
    return Fraction.of(numerator, denominator);
  }

  private static Fraction decodeWideMagnitude(byte[] text, int firstMask) {
    BigInteger[] terms = {BigInteger.ONE, BigInteger.ZERO};
    BigInteger[] previousTerms = {BigInteger.ZERO, BigInteger.ONE};
    int offset = 1;
    for (int mask = firstMask; offset < text.length - 1; mask ^= MAXIMUM_DIGIT) {
      int header = 0;
      int digit;
      do {
        digit = readDigit(text, offset++, mask);
        header += digit;
      } while (digit == MAXIMUM_DIGIT);
      BigInteger term = BigInteger.valueOf(header < LENGTH_OFFSET ? header : 0);
      for (int index = LENGTH_OFFSET; index < header; index++) {
        term = term.shiftLeft(DIGIT_BITS).add(BigInteger.valueOf(readDigit(text, offset++, mask)));
      }
      BigInteger[] nextTerms = {
        term.multiply(terms[0]).add(previousTerms[0]), term.multiply(terms[1]).add(previousTerms[1])
      };
      previousTerms = terms;
      terms = nextTerms;
    }
    return Fraction.of(terms[0], terms[1]);
  }

  private static int readDigit(byte[] text, int offset, int mask) {
    return (text[offset] - ZERO_DIGIT) ^ mask;
  }
}
