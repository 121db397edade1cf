package dev.stagewrite.input.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stagewrite.engine.type.SqlType;
import java.time.Month;
import java.time.Year;
import java.util.Arrays;

/**
 * Recognizes, without allocating, the usual spellings that DuckDB casts exactly. {@link
 * ValueConversions} accepts all of them too, and decides about every other text.
 */
public final class PlainValues {
  private static final int DATE_LENGTH = "2027-01-13".length();
  private static final int TIMESTAMP_LENGTH = "2027-01-13 09:05:30".length();
  private static final int MICROSECOND_DIGITS = 6;
  private static final int INTEGER_DIGITS = 9;
  private static final int BIGINT_DIGITS = 18;

  /** Every decimal number of this many digits survives a conversion to a double. */
  private static final int DOUBLE_DIGITS = 15;

  private static final byte[] TRUE = "true".getBytes(UTF_8);
  private static final byte[] FALSE = "false".getBytes(UTF_8);

  private PlainValues() {}

  /** Returns whether the text from {@code start} to {@code end}, which is not empty, is plain. */
  public static boolean isPlain(
      SqlType type, byte[] text, int start, int end, int decimalSeparator) {
    return switch (type.getKind()) {
      case INTEGER -> isNumber(text, start, end, decimalSeparator, INTEGER_DIGITS, 0);
      case BIGINT -> isNumber(text, start, end, decimalSeparator, BIGINT_DIGITS, 0);
      case DECIMAL ->
          isNumber(
              text,
              start,
              end,
              decimalSeparator,
              type.getPrecision() - type.getScale(),
              type.getScale());
      case DOUBLE ->
          end - start <= DOUBLE_DIGITS
              && isNumber(text, start, end, decimalSeparator, DOUBLE_DIGITS, DOUBLE_DIGITS);
      case BOOLEAN ->
          Arrays.equals(text, start, end, TRUE, 0, TRUE.length)
              || Arrays.equals(text, start, end, FALSE, 0, FALSE.length);
      case DATE -> end - start == DATE_LENGTH && isDate(text, start);
      case TIMESTAMP -> skipTimestamp(text, start, end) == end;
      case TIMESTAMPTZ -> isOffset(text, skipTimestamp(text, start, end), end);
      default -> false;
    };
  }

  private static boolean isNumber(
      byte[] text, int start, int end, int decimalSeparator, int integerDigitCount, int scale) {
    int first = text[start] == '-' ? start + 1 : start;
    int separator = skipDigits(text, first, end);
    if (separator == first
        || separator - first > integerDigitCount
        || (text[first] == '0' && separator - first > 1)) {
      return false;
    }
    int fractionLength = end - separator - 1;
    return separator == end
        || (text[separator] == decimalSeparator
            && fractionLength > 0
            && fractionLength <= scale
            && skipDigits(text, separator + 1, end) == end);
  }

  /** Returns the index of the first byte from {@code start} that is no digit, or {@code end}. */
  static int skipDigits(byte[] text, int start, int end) {
    int index = start;
    while (index < end && isDigit(text[index])) {
      index++;
    }
    return index;
  }

  static boolean isDigit(byte character) {
    return character >= '0' && character <= '9';
  }

  private static boolean isDate(byte[] text, int start) {
    int century = parsePair(text, start);
    int year = parsePair(text, start + 2);
    int month = parsePair(text, start + 5);
    int day = parsePair(text, start + 8);
    return text[start + 4] == '-'
        && text[start + 7] == '-'
        && century < 100
        && year < 100
        && month >= 1
        && month <= 12
        && day >= 1
        && day <= Month.of(month).length(Year.isLeap(100L * century + year));
  }

  /** Returns the index after the date and time at {@code start}, or -1. */
  private static int skipTimestamp(byte[] text, int start, int end) {
    int time = start + DATE_LENGTH + 1;
    if (end - start < TIMESTAMP_LENGTH
        || !isDate(text, start)
        || (text[time - 1] != ' ' && text[time - 1] != 'T')
        || parsePair(text, time) > 23
        || !isSexagesimal(text, time + 2)
        || !isSexagesimal(text, time + 5)) {
      return -1;
    }
    int point = start + TIMESTAMP_LENGTH;
    if (point == end || text[point] != '.') {
      return point;
    }
    int digitCount = skipDigits(text, point + 1, end) - point - 1;
    return digitCount >= 1 && digitCount <= MICROSECOND_DIGITS ? point + 1 + digitCount : -1;
  }

  private static boolean isOffset(byte[] text, int start, int end) {
    if (start < 0 || start == end) {
      return false;
    }
    return end - start == 1
        ? text[start] == 'Z'
        : (text[start] == '+' || text[start] == '-')
            && (end - start == 3 || (end - start == 6 && isSexagesimal(text, start + 3)))
            && parsePair(text, start + 1) < 12;
  }

  /** Matches {@code :00} to {@code :59}. */
  private static boolean isSexagesimal(byte[] text, int start) {
    return text[start] == ':' && parsePair(text, start + 1) < 60;
  }

  /** Returns the value of two digits, or {@link Integer#MAX_VALUE}. */
  private static int parsePair(byte[] text, int start) {
    return isDigit(text[start]) && isDigit(text[start + 1])
        ? 10 * (text[start] - '0') + text[start + 1] - '0'
        : Integer.MAX_VALUE;
  }
}
