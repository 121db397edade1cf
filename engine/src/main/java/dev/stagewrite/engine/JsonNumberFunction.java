package dev.stagewrite.engine;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;

import java.math.BigDecimal;
import java.math.MathContext;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.duckdb.DuckDBColumnType;
import org.duckdb.DuckDBConnection;
import org.duckdb.StagewriteScalarFunction;
import org.duckdb.StagewriteVector;

/**
 * SQL functions that turn some numbers of a valid JSON document into marked strings, which DuckDB
 * does not print from a DOUBLE. Each returns NULL if it changes none.
 */
public enum JsonNumberFunction implements StagewriteScalarFunction {
  /** Marks the fractions that DuckDB may print in another way. */
  MARK_RESPELLED,
  /** Marks the numbers that are so long that a DOUBLE may round them. */
  MARK_LONG,
  /** Marks no number, but fails on one that a DOUBLE rounds. */
  REFUSE_ROUNDED,
  /**
   * Takes the text of a struct or list, and its conversion to JSON. Fails on a number that the
   * conversion has rounded. The digits of a string field occur in both.
   */
  REFUSE_LOST,
  /** Restores the numbers of a marked document, or of the content of a marked string. */
  REMOVE_MARKERS;

  public static final String START_MARKER = "<stagewrite_number>";
  private static final String END_MARKER = "</stagewrite_number>";

  private static final byte[] START_BYTES = ('"' + START_MARKER).getBytes(US_ASCII);
  private static final byte[] END_BYTES = (END_MARKER + '"').getBytes(US_ASCII);

  /** DuckDB may print a number with this prefix with an exponent. */
  private static final byte[] TINY_PREFIX = "0.0000".getBytes(US_ASCII);

  /** A DOUBLE holds 15 digits. This length also counts the point. */
  private static final int EXACT_LENGTH = 16;

  /** Also matches an escape, whose digits are no part of a number. */
  private static final Pattern NUMBER_PATTERN =
      Pattern.compile("\\\\u\\p{XDigit}{4}|(\\d++(?:\\.\\d++)?(?:[eE][-+]?\\d{1,9})?)");

  /** Returns the name by which SQL calls the function. */
  public String getSqlName() {
    return "stagewrite_json_" + name().toLowerCase(Locale.ROOT);
  }

  static void registerFunctions(DuckDBConnection connection) throws SQLException {
    for (JsonNumberFunction function : values()) {
      function.registerFunction(connection, function.getSqlName(), DuckDBColumnType.VARCHAR);
    }
  }

  @Override
  public void computeChunk(
      List<StagewriteVector> arguments, int rowCount, StagewriteVector output) {
    StagewriteVector documents = arguments.get(0);
    Output marked = new Output();
    for (int row = 0; row < rowCount; row++) {
      marked.size = 0;
      if (!documents.isNull(row) && this == REMOVE_MARKERS) {
        removeMarkers(documents.getString(row), marked);
      } else if (!documents.isNull(row) && this == REFUSE_LOST) {
        checkConversion(documents.getString(row), arguments.get(1).getString(row));
      } else if (!documents.isNull(row)) {
        markDocument(documents.getString(row), marked);
      }
      if (marked.size == 0) {
        output.setNull(row);
      } else {
        output.setString(row, marked.bytes, marked.size);
      }
    }
  }

  private static void removeMarkers(byte[] value, Output restored) {
    String text = new String(value, ISO_8859_1);
    int copiedEnd = 0;
    for (int start = text.indexOf(START_MARKER);
        start >= 0;
        start = text.indexOf(START_MARKER, copiedEnd)) {
      int end = text.indexOf(END_MARKER, start);
      if (end < 0) {
        break;
      }
      int quoteCount =
          start > copiedEnd && text.startsWith("\"", end + END_MARKER.length()) ? 1 : 0;
      restored.appendBytes(value, copiedEnd, start - quoteCount);
      restored.appendBytes(value, start + START_MARKER.length(), end);
      copiedEnd = end + END_MARKER.length() + quoteCount;
    }
    if (copiedEnd > 0) {
      restored.appendBytes(value, copiedEnd, value.length);
    }
  }

  private void markDocument(byte[] document, Output marked) {
    int copiedEnd = 0;
    int index = 0;
    while (index < document.length) {
      int start = index++;
      if (document[start] == '"') {
        while (index < document.length && document[index] != '"') {
          index += document[index] == '\\' ? 2 : 1;
        }
        index++;
      } else if (isDigit(document[start])) {
        while (index < document.length && isNumberPart(document[index])) {
          index++;
        }
        if (selectsNumber(document, start, index)) {
          start -= start > 0 && document[start - 1] == '-' ? 1 : 0;
          marked.appendBytes(document, copiedEnd, start);
          marked.appendBytes(START_BYTES, 0, START_BYTES.length);
          marked.appendBytes(document, start, index);
          marked.appendBytes(END_BYTES, 0, END_BYTES.length);
          copiedEnd = index;
        }
      }
    }
    if (copiedEnd > 0) {
      marked.appendBytes(document, copiedEnd, document.length);
    }
  }

  /** The range has a number without its sign. */
  private boolean selectsNumber(byte[] document, int start, int end) {
    boolean hasPoint = false;
    int mantissaEnd = start;
    while (mantissaEnd < end && (isDigit(document[mantissaEnd]) || document[mantissaEnd] == '.')) {
      hasPoint |= document[mantissaEnd++] == '.';
    }
    int length = mantissaEnd - start;
    if (this == REFUSE_ROUNDED && (mantissaEnd < end || length > EXACT_LENGTH)) {
      checkNumber(new String(document, start, end - start, US_ASCII));
    }
    return switch (this) {
      case MARK_RESPELLED ->
          mantissaEnd < end
              || (hasPoint
                  && (document[end - 1] == '0'
                      || length >= EXACT_LENGTH
                      || Arrays.equals(
                          document,
                          start,
                          Math.min(end, start + TINY_PREFIX.length),
                          TINY_PREFIX,
                          0,
                          TINY_PREFIX.length)));
      case MARK_LONG -> length > EXACT_LENGTH;
      case REFUSE_ROUNDED, REFUSE_LOST, REMOVE_MARKERS -> false;
    };
  }

  private static void checkConversion(byte[] value, byte[] document) {
    Map<String, Long> keptCounts = countLongNumbers(document);
    countLongNumbers(value)
        .forEach(
            (number, count) -> {
              if (count > keptCounts.getOrDefault(number, 0L)) {
                checkNumber(number);
              }
            });
  }

  private static Map<String, Long> countLongNumbers(byte[] text) {
    return NUMBER_PATTERN
        .matcher(new String(text, ISO_8859_1))
        .results()
        .flatMap(match -> Stream.ofNullable(match.group(1)))
        .filter(
            number ->
                number.length() > EXACT_LENGTH || number.contains("e") || number.contains("E"))
        .collect(Collectors.groupingBy(number -> number, Collectors.counting()));
  }

  private static void checkNumber(String text) {
    if (!NUMBER_PATTERN.matcher(text).matches()) {
      // BigDecimal cannot hold its exponent.
      return;
    }
    BigDecimal number = new BigDecimal(text);
    if (number.scale() == 0 && number.unscaledValue().bitLength() <= Long.SIZE) {
      return;
    }
    double nearest = number.doubleValue();
    MathContext precision = new MathContext(number.stripTrailingZeros().precision());
    if (Double.isInfinite(nearest)
        || new BigDecimal(nearest).round(precision).compareTo(number) != 0) {
      throw new ArithmeticException(
          "The JSON number %s would be rounded to a DOUBLE by a cast to VARIANT, or by the conversion of a struct or list in a lambda. Keep the value as JSON, or read the number with ->>"
              .formatted(text));
    }
  }

  private static boolean isDigit(byte character) {
    return character >= '0' && character <= '9';
  }

  private static boolean isNumberPart(byte character) {
    return isDigit(character)
        || character == '.'
        || (character | 0x20) == 'e'
        || character == '-'
        || character == '+';
  }

  /** Unlike ByteArrayOutputStream, this takes no lock and exposes its array. */
  private static final class Output {
    byte[] bytes = new byte[0];
    int size;

    void appendBytes(byte[] source, int start, int end) {
      int newSize = Math.addExact(size, end - start);
      if (newSize > bytes.length) {
        bytes = Arrays.copyOf(bytes, Math.max(newSize, 2 * bytes.length));
      }
      System.arraycopy(source, start, bytes, size, end - start);
      size = newSize;
    }
  }
}
