package dev.stagewrite.jdbc;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.sql.SQLDataException;
import java.sql.SQLException;
import java.sql.Types;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.time.temporal.TemporalAccessor;
import java.util.HexFormat;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Formats parameters as SQL. A string is a quote and its raw text, which the coordinator quotes.
 */
final class Literals {
  private static final int MAXIMUM_PRECISION = 38;
  private static final String TEXT_PREFIX = "'";

  private Literals() {}

  static String formatValue(@Nullable Object value) throws SQLException {
    if (value == null) {
      return "NULL";
    }
    if (value instanceof String || value instanceof Character || value instanceof UUID) {
      return TEXT_PREFIX + value;
    }
    if (value instanceof Boolean
        || value instanceof Byte
        || value instanceof Short
        || value instanceof Integer) {
      return value.toString();
    }
    if (value instanceof Long) {
      return formatCast(value.toString(), "BIGINT");
    }
    if (value instanceof BigDecimal || value instanceof BigInteger) {
      return formatDecimal(new BigDecimal(value.toString()));
    }
    if (value instanceof Float || value instanceof Double) {
      return formatCast(value.toString(), value instanceof Float ? "FLOAT" : "DOUBLE");
    }
    if (value instanceof byte[] bytes) {
      return formatCast(HexFormat.of().withPrefix("\\x").formatHex(bytes), "BLOB");
    }
    if (value instanceof LocalDate date) {
      return formatCast(formatDate(date), "DATE");
    }
    if (value instanceof LocalTime time) {
      return formatCast(formatTime(time), "TIME" + formatUnit(time));
    }
    if (value instanceof LocalDateTime time) {
      return formatCast(formatDateTime(time), "TIMESTAMP" + formatUnit(time.toLocalTime()));
    }
    if (value instanceof Instant
        || value instanceof OffsetDateTime
        || value instanceof ZonedDateTime) {
      LocalDateTime time =
          LocalDateTime.ofInstant(Instant.from((TemporalAccessor) value), ZoneOffset.UTC);
      return formatCast(
          formatDateTime(time) + "+00", "TIMESTAMPTZ" + formatUnit(time.toLocalTime()));
    }
    throw new SQLDataException(
        "A parameter cannot be a %s; bind its text as a string"
            .formatted(value.getClass().getName()));
  }

  /** Applies a type of {@link Types} that changes what a value means. Any other keeps the value. */
  static String castLiteral(String literal, int type) {
    String typeSql =
        switch (type) {
          case Types.CHAR, Types.VARCHAR, Types.LONGVARCHAR, Types.NVARCHAR -> "VARCHAR";
          case Types.DATE -> "DATE";
          case Types.TIME -> "TIME";
          default -> null;
        };
    return typeSql == null || literal.startsWith(TEXT_PREFIX)
        ? literal
        : "CAST(" + literal + " AS " + typeSql + ")";
  }

  private static String formatDecimal(BigDecimal value) throws SQLException {
    int scale = Math.max(0, value.scale());
    long precision = Math.max(0, (long) value.precision() - value.scale()) + scale;
    if (precision > MAXIMUM_PRECISION) {
      throw new SQLDataException(
          "The parameter %s has %d digits; expected at most %d"
              .formatted(value, precision, MAXIMUM_PRECISION));
    }
    // DuckDB prints 0.19 as .19 if its type has no integer digit.
    long typePrecision = Math.min(MAXIMUM_PRECISION, Math.max(precision, scale + 1));
    return scale == 0
        ? value.toPlainString()
        : formatCast(value.toPlainString(), "DECIMAL(" + typePrecision + ", " + scale + ")");
  }

  static String formatDateTime(LocalDateTime time) {
    return formatDate(time.toLocalDate()) + " " + formatTime(time.toLocalTime());
  }

  /** DuckDB takes no plus sign before a year above 9999. */
  static String formatDate(LocalDate date) {
    return date.toString().replace("+", "");
  }

  static String formatTime(LocalTime time) {
    return DateTimeFormatter.ISO_LOCAL_TIME.format(time);
  }

  private static String formatUnit(LocalTime time) {
    return time.truncatedTo(ChronoUnit.MICROS).equals(time) ? "" : "_NS";
  }

  private static String formatCast(String text, String typeSql) {
    return "CAST('" + text + "' AS " + typeSql + ")";
  }
}
