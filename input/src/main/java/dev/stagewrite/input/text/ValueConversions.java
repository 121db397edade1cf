package dev.stagewrite.input.text;

import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.type.SqlType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Decides which casts of text lose no information. DuckDB's own casts guess the order of a date's
 * fields, and drop digits and offsets.
 */
public final class ValueConversions {
  /** A timestamp with the name of a time zone, which only a declared type accepts. */
  public static final Pattern NAMED_ZONE_PATTERN =
      Pattern.compile("\\d{4}-\\d\\d-\\d\\d[ T]\\d\\d:\\d\\d:\\d\\d(\\.\\d{1,6})? \\w+/[\\w/-]+");

  private static final Pattern SUBMICROSECOND_PATTERN = Pattern.compile(":\\d\\d\\.\\d{6}0*[1-9]");
  private static final Pattern MIDNIGHT_PATTERN = Pattern.compile(".* 00:00:00(\\.0+)?");
  private static final Pattern NON_FINITE_PATTERN = Pattern.compile("(?i)[-+]?(nan|inf(inity)?)");
  private static final Pattern BOOLEAN_PATTERN = Pattern.compile("(?i)true|false|yes|no|[tfyn10]");
  private static final Pattern INSTANT_PATTERN =
      Pattern.compile("(?<date>.{10})([ T](?<time>[\\d:.]+))? ?(?<zone>.*)");

  private ValueConversions() {}

  /**
   * Returns whether a cast to {@code type} either keeps the value of {@code text} or fails.
   *
   * @param value null if {@code text} is not in the format of its column
   */
  public static boolean isLossless(String text, ValueFormat.@Nullable Value value, SqlType type) {
    SqlType.Kind kind = type.getKind();
    if (kind == SqlType.Kind.VARCHAR || kind == SqlType.Kind.BOOLEAN) {
      return true;
    }
    if (value == null) {
      return (kind == SqlType.Kind.DOUBLE && NON_FINITE_PATTERN.matcher(text).matches())
          || (kind == SqlType.Kind.TIMESTAMPTZ && NAMED_ZONE_PATTERN.matcher(text).matches());
    }
    if (value.isNumber()) {
      BigDecimal number = new BigDecimal(value.text());
      int scale = number.stripTrailingZeros().scale();
      return (kind == SqlType.Kind.DOUBLE && fitsDouble(number))
          || (type.isInteger() && scale <= 0)
          || (kind == SqlType.Kind.DECIMAL && scale <= type.getScale());
    }
    return !hasSubmicrosecondDigits(value)
        && switch (value.type() + " to " + kind) {
          case "DATE to TIMESTAMP", "DATE to TIMESTAMPTZ", "TIMESTAMP to TIMESTAMPTZ" -> true;
          case "TIMESTAMP to DATE" -> MIDNIGHT_PATTERN.matcher(value.text()).matches();
          default -> value.type().equals(kind.name());
        };
  }

  /**
   * Returns the spelling that DuckDB casts exactly to {@code type}, or null if the value does not
   * fit.
   *
   * @param value null if {@code text} is not in the format of its column
   * @param timeZone that of a {@code TIMESTAMPTZ} without an offset
   */
  public static @Nullable String convertValue(
      String text, ValueFormat.@Nullable Value value, SqlType type, String timeZone) {
    if (!isLossless(text, value, type)) {
      return null;
    }
    String spelling = value == null ? text : value.text();
    return switch (type.getKind()) {
      case VARCHAR -> text;
      case BOOLEAN -> BOOLEAN_PATTERN.matcher(text).matches() ? text : null;
      case INTEGER -> convertInteger(spelling, Integer.SIZE);
      case BIGINT -> convertInteger(spelling, Long.SIZE);
      case DECIMAL -> {
        BigDecimal number =
            new BigDecimal(spelling).setScale(type.getScale(), RoundingMode.UNNECESSARY);
        yield number.precision() <= type.getPrecision() ? number.toPlainString() : null;
      }
      case DATE -> spelling.split(" ", -1)[0];
      case TIMESTAMPTZ -> convertInstant(spelling, timeZone);
      default -> spelling;
    };
  }

  private static @Nullable String convertInteger(String spelling, int bitCount) {
    BigInteger number = new BigDecimal(spelling).toBigIntegerExact();
    return number.bitLength() < bitCount ? number.toString() : null;
  }

  /** Like DuckDB, takes the later of two instants that have the same local time. */
  private static @Nullable String convertInstant(String spelling, String timeZone) {
    Matcher match = INSTANT_PATTERN.matcher(spelling);
    try {
      return match.matches()
          ? LocalDate.parse(match.group("date"))
              .atTime(LocalTime.parse(Objects.toString(match.group("time"), "00:00")))
              .atZone(ZoneId.of(match.group("zone").isEmpty() ? timeZone : match.group("zone")))
              .withLaterOffsetAtOverlap()
              .toInstant()
              .toString()
              .replace("+", "")
          : null;
    } catch (DateTimeException e) {
      return null;
    }
  }

  /** Describes a value that {@link #convertValue} rejects, with the option that would accept it. */
  public static String describeMismatch(
      TextOptions options, Column column, String text, ValueFormat.@Nullable Value value) {
    SqlType type = column.type();
    if (value != null && lacksOffset(value, type) && !hasSubmicrosecondDigits(value)) {
      return "the value '%s' of column '%s' has no UTC offset, unlike others. To read it in the job's time zone, pass %s"
          .formatted(text, column.name(), options.formatTypeArgument(column.name(), "TIMESTAMPTZ"));
    }
    String widerType = value == null || hasSubmicrosecondDigits(value) ? "VARCHAR" : value.type();
    if (value != null && value.isNumber()) {
      BigDecimal number = new BigDecimal(value.text());
      int scale =
          Math.max(number.scale(), type.getKind() == SqlType.Kind.DECIMAL ? type.getScale() : 0);
      widerType =
          Math.max(0, number.precision() - number.scale()) + scale
                  > Column.MAXIMUM_DECIMAL_PRECISION
              ? "VARCHAR"
              : SqlType.ofDecimal(Column.MAXIMUM_DECIMAL_PRECISION, scale).toString();
    }
    return "the value '%s' of column '%s' %s. Correct the value, or pass %s"
        .formatted(
            RecordBuffer.abbreviateText(text),
            column.name(),
            type.equals(SqlType.NULL)
                ? "has no type, because that column is empty in the sample"
                : "does not fit its type "
                    + (type.equals(SqlType.TIMESTAMPTZ) ? "TIMESTAMPTZ" : type),
            options.formatTypeArgument(column.name(), widerType));
  }

  /** Returns whether {@code value} needs a time zone, which only a declared type may assume. */
  public static boolean lacksOffset(ValueFormat.Value value, SqlType type) {
    return type.equals(SqlType.TIMESTAMPTZ)
        && (value.type().equals("TIMESTAMP") || value.type().equals("DATE"));
  }

  /** Returns whether a time or timestamp has a digit that microseconds cannot hold. */
  public static boolean hasSubmicrosecondDigits(ValueFormat.Value value) {
    return value.type().startsWith("TIME") && SUBMICROSECOND_PATTERN.matcher(value.text()).find();
  }

  /** Returns whether the nearest double has all significant digits of {@code number}. */
  public static boolean fitsDouble(BigDecimal number) {
    double nearest = Double.parseDouble(number.toString());
    MathContext digits =
        new MathContext(number.stripTrailingZeros().precision(), RoundingMode.HALF_EVEN);
    return Double.isFinite(nearest)
        && (BigDecimal.valueOf(nearest).compareTo(number) == 0
            || new BigDecimal(nearest).round(digits).compareTo(number) == 0);
  }
}
