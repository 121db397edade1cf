package dev.stagewrite.input.text;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.LocalDate;
import java.util.Locale;
import java.util.stream.LongStream;

/**
 * Parses the spellings of a {@link RowOutput}. They are valid and fit their types, so it checks
 * nothing.
 */
public final class ValueParser {
  /** A long holds every number of this many digits. */
  public static final int LONG_DIGITS = 18;

  /**
   * Below this length, the digits and their power of ten are exact doubles, so one division rounds
   * correctly.
   */
  private static final int EXACT_DOUBLE_LENGTH = 16;

  private static final int MICROSECOND_DIGITS = 6;
  private static final long SECOND_MICROS = 1_000_000;
  private static final long DAY_MICROS = 86_400 * SECOND_MICROS;
  private static final int TIME_LENGTH = "09:05:30".length();
  private static final long[] POWERS_OF_TEN =
      LongStream.iterate(1, power -> 10 * power).limit(LONG_DIGITS + 1).toArray();

  private ValueParser() {}

  /** Returns a number times 10 to the power of {@code scale}, which must fit a long. */
  public static long parseUnscaled(byte[] text, int start, int end, int scale) {
    boolean isNegative = text[start] == '-';
    long value = 0;
    int missingDigitCount = scale;
    for (int index = isNegative ? start + 1 : start; index < end; index++) {
      int digit = text[index] - '0';
      if (digit >= 0) {
        value = 10 * value + digit;
      } else {
        missingDigitCount -= end - index - 1;
      }
    }
    return (isNegative ? -value : value) * POWERS_OF_TEN[missingDigitCount];
  }

  /** As {@link #parseUnscaled}, for a number of any size. */
  public static BigInteger parseWideUnscaled(byte[] text, int start, int end, int scale) {
    return new BigDecimal(decodeNumber(text, start, end)).setScale(scale).unscaledValue();
  }

  /** Also parses NaN and the infinities, in any case. */
  public static double parseDouble(byte[] text, int start, int end) {
    double sign = text[start] == '-' ? -1 : 1;
    if (!PlainValues.isDigit(text[end - 1]) && text[end - 1] != '.') {
      return decodeNumber(text, start, end).toLowerCase(Locale.ROOT).endsWith("nan")
          ? Double.NaN
          : sign * Double.POSITIVE_INFINITY;
    }
    if (end - start >= EXACT_DOUBLE_LENGTH || text[start] == '+') {
      return Double.parseDouble(decodeNumber(text, start, end));
    }
    int first = sign < 0 ? start + 1 : start;
    int scale = Math.max(0, end - PlainValues.skipDigits(text, first, end) - 1);
    return sign * (double) parseUnscaled(text, first, end, scale) / (double) POWERS_OF_TEN[scale];
  }

  private static String decodeNumber(byte[] text, int start, int end) {
    return new String(text, start, end - start, US_ASCII).replace(',', '.');
  }

  /** Parses true, false, yes, no, their initials, 1 or 0. */
  public static boolean parseBoolean(byte[] text, int start) {
    int initial = Character.toLowerCase(text[start]);
    return initial == 't' || initial == 'y' || initial == '1';
  }

  /**
   * Returns the days since the epoch of the date at {@code start}. Its year may have a sign, or
   * five digits.
   */
  public static int parseDate(byte[] text, int start, int end) {
    int yearEnd = PlainValues.skipDigits(text, start + 1, end);
    return (int)
        LocalDate.of(
                (int) parseUnscaled(text, start, yearEnd, 0),
                parsePair(text, yearEnd + 1),
                parsePair(text, yearEnd + 4))
            .toEpochDay();
  }

  /** Returns the microseconds since the epoch of a date, which may have a time and an offset. */
  public static long parseTimestamp(byte[] text, int start, int end) {
    int timeStart = PlainValues.skipDigits(text, start + 1, end) + "-01-13 ".length();
    return parseDate(text, start, end) * DAY_MICROS
        + (timeStart < end ? parseTime(text, timeStart, end) : 0);
  }

  /** Returns the microseconds of a time with seconds, minus its offset if it has one. */
  public static long parseTime(byte[] text, int start, int end) {
    long micros =
        (parsePair(text, start) * 3600L
                + parsePair(text, start + 3) * 60L
                + parsePair(text, start + 6))
            * SECOND_MICROS;
    int index = start + TIME_LENGTH;
    if (index < end && text[index] == '.') {
      int fractionEnd = PlainValues.skipDigits(text, index + 1, end);
      micros +=
          parseUnscaled(
              text,
              index,
              Math.min(fractionEnd, index + 1 + MICROSECOND_DIGITS),
              MICROSECOND_DIGITS);
      index = fractionEnd;
    }
    if (index == end || text[index] == 'Z') {
      return micros;
    }
    long offsetMinutes =
        parsePair(text, index + 1) * 60L + (index + 3 < end ? parsePair(text, index + 4) : 0);
    return micros + (text[index] == '-' ? offsetMinutes : -offsetMinutes) * 60 * SECOND_MICROS;
  }

  private static int parsePair(byte[] text, int start) {
    return 10 * (text[start] - '0') + text[start + 1] - '0';
  }
}
