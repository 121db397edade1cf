package dev.stagewrite.jdbc;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.io.Reader;
import java.io.StringReader;
import java.lang.invoke.MethodType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.sql.Date;
import java.sql.SQLDataException;
import java.sql.SQLException;
import java.sql.Time;
import java.sql.Timestamp;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoUnit;
import java.util.Calendar;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Converts a column's value to the class that a getter returns. Only a float or double rounds. */
final class Conversions {
  private static final Map<Class<?>, Function<BigDecimal, Object>> EXACT_CONVERSIONS =
      Map.of(
          Byte.class, BigDecimal::byteValueExact,
          Short.class, BigDecimal::shortValueExact,
          Integer.class, BigDecimal::intValueExact,
          Long.class, BigDecimal::longValueExact,
          BigInteger.class, BigDecimal::toBigIntegerExact,
          BigDecimal.class, number -> number);
  private static final Map<Class<?>, Class<?>> WRAPPERS =
      Stream.of(
              boolean.class,
              byte.class,
              short.class,
              int.class,
              long.class,
              float.class,
              double.class)
          .collect(
              Collectors.toMap(
                  type -> type, type -> MethodType.methodType(type).wrap().returnType()));

  private Conversions() {}

  static Object convertValue(Object value, Class<?> requested, @Nullable Calendar calendar)
      throws SQLException {
    Class<?> type = WRAPPERS.getOrDefault(requested, requested);
    try {
      Object converted = type.isInstance(value) ? value : findConversion(value, type, calendar);
      if (converted != null) {
        return converted;
      }
    } catch (ArithmeticException | IllegalArgumentException | CharacterCodingException e) {
      throw createRefusal(value, type, e);
    }
    throw createRefusal(value, type, null);
  }

  private static @Nullable Object findConversion(
      Object value, Class<?> type, @Nullable Calendar calendar)
      throws SQLException, CharacterCodingException {
    if (type == String.class || type == Reader.class) {
      String text =
          value instanceof byte[] bytes
              ? UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString()
              : formatValue(value);
      return type == String.class ? text : new StringReader(text);
    }
    if (type == byte[].class || type == InputStream.class) {
      Object bytes = value instanceof String text ? text.getBytes(UTF_8) : value;
      return !(bytes instanceof byte[] content)
          ? null
          : type == byte[].class ? content : new ByteArrayInputStream(content);
    }
    if (value instanceof Number || value instanceof Boolean || value instanceof String) {
      return type == UUID.class ? UUID.fromString(value.toString()) : convertNumber(value, type);
    }
    return convertTime(value, type, calendar);
  }

  private static @Nullable Object convertNumber(Object value, Class<?> type) {
    if (type == Double.class || type == Float.class) {
      Number number = value instanceof Number stored ? stored : parseNumber(value);
      if (type == Double.class) {
        return number.doubleValue();
      }
      return Float.isInfinite(number.floatValue()) && Double.isFinite(number.doubleValue())
          ? null
          : number.floatValue();
    }
    if (type == Long.class && value instanceof Integer number) {
      return number.longValue();
    }
    if (type == Boolean.class) {
      int number = parseNumber(value).intValueExact();
      return (number == 0 || number == 1) ? number == 1 : null;
    }
    Function<BigDecimal, Object> conversion = EXACT_CONVERSIONS.get(type);
    return conversion == null ? null : conversion.apply(parseNumber(value));
  }

  /** A float or double counts as its shortest decimal, unless it is an integer. */
  private static BigDecimal parseNumber(Object value) {
    if (value instanceof BigDecimal number) {
      return number;
    }
    if (value instanceof Double || value instanceof Float) {
      double number = ((Number) value).doubleValue();
      return number == Math.rint(number)
          ? new BigDecimal(number)
          : new BigDecimal(value.toString());
    }
    String text = value.toString();
    return text.equalsIgnoreCase("true")
        ? BigDecimal.ONE
        : text.equalsIgnoreCase("false") ? BigDecimal.ZERO : new BigDecimal(text);
  }

  /** The date or time of a timestamp is what JDBC asks for, and so is no loss. */
  @SuppressWarnings("JavaUtilDate") // JDBC's types extend it.
  private static @Nullable Object convertTime(
      Object value, Class<?> type, @Nullable Calendar calendar) throws SQLException {
    if (value instanceof OffsetDateTime time) {
      Timestamp instant = Timestamp.from(time.toInstant());
      if (type == Date.class || type == Time.class) {
        return convertTime(LegacyTimes.toLocalDateTime(instant, calendar), type, calendar);
      }
      return Map.<Class<?>, Object>of(
              Timestamp.class, instant,
              Instant.class, time.toInstant(),
              ZonedDateTime.class, time.toZonedDateTime())
          .get(type);
    }
    if (value instanceof LocalDateTime time && type != Timestamp.class) {
      Object part =
          type == Time.class || type == LocalTime.class ? time.toLocalTime() : time.toLocalDate();
      return type.isInstance(part) ? part : convertTime(part, type, calendar);
    }
    if (value instanceof LocalTime time) {
      return type == Time.class && time.truncatedTo(ChronoUnit.MILLIS).equals(time)
          ? new Time(
              LegacyTimes.toNearestTimestamp(time.atDate(LocalDate.EPOCH), calendar).getTime())
          : null;
    }
    LocalDateTime time =
        value instanceof LocalDate date
            ? date.atStartOfDay()
            : value instanceof LocalDateTime dateTime ? dateTime : null;
    if (time == null || (type != Date.class && type != Timestamp.class)) {
      return type == LocalDateTime.class ? time : null;
    }
    Timestamp timestamp = LegacyTimes.toNearestTimestamp(time, calendar);
    LocalDateTime shown = LegacyTimes.toLocalDateTime(timestamp, calendar);
    // A day whose midnight the zone skips still has a first instant.
    if (!(value instanceof LocalDate ? shown.toLocalDate() : shown).equals(value)) {
      throw LegacyTimes.createGapFailure(value, calendar);
    }
    return type == Date.class ? new Date(timestamp.getTime()) : timestamp;
  }

  private static String formatValue(Object value) {
    if (value instanceof OffsetDateTime time) {
      return Literals.formatDateTime(time.toLocalDateTime()) + "+00";
    }
    if (value instanceof LocalDateTime time) {
      return Literals.formatDateTime(time);
    }
    if (value instanceof LocalDate date) {
      return Literals.formatDate(date);
    }
    if (value instanceof LocalTime time) {
      return Literals.formatTime(time);
    }
    return value instanceof BigDecimal number ? number.toPlainString() : value.toString();
  }

  private static SQLException createRefusal(
      Object value, Class<?> type, @Nullable Exception cause) {
    String text = value instanceof byte[] ? "the BLOB" : "the value " + formatValue(value);
    return new SQLDataException(
        "%s has no equal %s. Read it as %s, or cast it in the query"
            .formatted(text, type.getName(), value.getClass().getSimpleName()),
        cause);
  }
}
