package dev.stagewrite.parquet.predicate;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stagewrite.engine.type.SqlType;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Converts between DuckDB's text of a value and the form of the bounds of {@link ValueRange}. */
public final class ValueText {
  private static final Pattern NUMBER_PATTERN =
      Pattern.compile("-?[0-9]*\\.?[0-9]+(e[+-]?[0-9]{1,3})?");

  private ValueText() {}

  /** Returns null for a type without bounds, and for a value such as NaN or infinity. */
  public static @Nullable Object parseValue(SqlType type, String text) {
    try {
      return switch (type.getKind()) {
        case TINYINT, SMALLINT, INTEGER, BIGINT, HUGEINT, DECIMAL ->
            NUMBER_PATTERN.matcher(text).matches() ? new BigDecimal(text) : null;
        case VARCHAR -> text.getBytes(UTF_8);
        case FLOAT -> ValueRange.toFiniteNumber(Float.parseFloat(text));
        case DOUBLE -> ValueRange.toFiniteNumber(Double.parseDouble(text));
        case DATE -> toSeconds(LocalDate.parse(text).atStartOfDay());
        case TIMESTAMP -> toSeconds(LocalDateTime.parse(text.replace(' ', 'T')));
        case TIMESTAMPTZ ->
            toSeconds(
                OffsetDateTime.parse(text.replace(' ', 'T'))
                    .withOffsetSameInstant(ZoneOffset.UTC)
                    .toLocalDateTime());
        default -> null;
      };
    } catch (NumberFormatException | DateTimeException e) {
      return null;
    }
  }

  /** Returns the text from which {@link #parseValue} restores a value of {@code type}. */
  public static String formatValue(SqlType type, Object value) {
    if (!(value instanceof BigDecimal number)) {
      return new String((byte[]) value, UTF_8);
    }
    return switch (type.getKind()) {
      case DATE -> toDateTime(number).toLocalDate().toString();
      case TIMESTAMP ->
          DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(toDateTime(number)).replace('T', ' ');
      case TIMESTAMPTZ -> formatValue(SqlType.TIMESTAMP, value) + "+00";
      default -> number.toPlainString();
    };
  }

  public static BigDecimal toSeconds(LocalDateTime time) {
    Instant instant = time.toInstant(ZoneOffset.UTC);
    return BigDecimal.valueOf(instant.getEpochSecond())
        .add(BigDecimal.valueOf(instant.getNano(), 9));
  }

  public static LocalDateTime toDateTime(BigDecimal seconds) {
    BigDecimal whole = seconds.setScale(0, RoundingMode.FLOOR);
    return LocalDateTime.ofEpochSecond(
        whole.longValueExact(),
        seconds.subtract(whole).movePointRight(9).intValue(),
        ZoneOffset.UTC);
  }
}
