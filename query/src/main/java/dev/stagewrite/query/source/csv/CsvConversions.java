package dev.stagewrite.query.source.csv;

import dev.stagewrite.query.type.SqlType;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Lists the casts of CSV values that lose no information. DuckDB's casts of text guess the order of
 * a date's fields, and drop digits and offsets.
 */
public final class CsvConversions {
  /** The directory values, in lower case, below which a file may store NULL. */
  public static final List<String> NULL_DIRECTORY_TEXTS =
      List.of("", "null", "none", "nan", "nat", "<na>");

  private static final Pattern SUBMICROSECOND_PATTERN = Pattern.compile(":\\d\\d\\.\\d{6}0*[1-9]");
  private static final Pattern MIDNIGHT_PATTERN = Pattern.compile(".* 00:00:00(\\.0+)?");
  private static final Pattern NON_FINITE_PATTERN = Pattern.compile("(?i)[-+]?(nan|inf(inity)?)");
  static final Pattern NAMED_ZONE_PATTERN =
      Pattern.compile("\\d{4}-\\d\\d-\\d\\d[ T]\\d\\d:\\d\\d:\\d\\d(\\.\\d{1,6})? \\w+/[\\w/-]+");

  private CsvConversions() {}

  /** Returns whether a cast of a directory's {@code text} to {@code type} may change its value. */
  public static boolean mayLoseInformation(String text, SqlType type) {
    String typeName =
        switch (type.getKind()) {
          case DATE, TIME, TIMESTAMP, TIMESTAMPTZ, FLOAT, DOUBLE -> type.getKind().name();
          case DECIMAL -> type.toString();
          case TIMESTAMP_NS -> "TIMESTAMP";
          case TIMESTAMPTZ_NS -> "TIMESTAMPTZ";
          default -> type.isInteger() ? "BIGINT" : "VARCHAR";
        };
    CsvFormat.Value value =
        Stream.of(CsvFormat.POINT, CsvFormat.YMD, CsvFormat.TIME)
            .map(format -> format.parseValue(text, true))
            .filter(Objects::nonNull)
            .findFirst()
            .orElse(null);
    if (typeName.equals("FLOAT") && value != null && value.isNumber()) {
      return new BigDecimal(value.text())
              .compareTo(new BigDecimal(Float.toString(Float.parseFloat(value.text()))))
          != 0;
    }
    return !isLossless(text, value, typeName.replace("FLOAT", "DOUBLE"));
  }

  /**
   * Returns whether a cast to the declared {@code type} either keeps the value of a cell or fails.
   * {@code value} is null if {@code text} is not in the format of its column.
   */
  static boolean isLossless(String text, CsvFormat.@Nullable Value value, String type) {
    if (type.equals("VARCHAR") || type.equals("BOOLEAN")) {
      return true;
    }
    if (value == null) {
      return (type.equals("DOUBLE") && NON_FINITE_PATTERN.matcher(text).matches())
          || (type.equals("TIMESTAMPTZ") && NAMED_ZONE_PATTERN.matcher(text).matches());
    }
    if (value.isNumber()) {
      BigDecimal number = new BigDecimal(value.text());
      int scale = number.stripTrailingZeros().scale();
      return (type.equals("DOUBLE") && fitsDouble(number))
          || ((type.equals("INTEGER") || type.equals("BIGINT")) && scale <= 0)
          || (type.startsWith("DECIMAL") && scale <= SqlType.parse(type).getScale());
    }
    return !hasSubmicrosecondDigits(value)
        && switch (value.type() + " to " + type) {
          case "DATE to TIMESTAMP", "DATE to TIMESTAMPTZ", "TIMESTAMP to TIMESTAMPTZ" -> true;
          case "TIMESTAMP to DATE" -> MIDNIGHT_PATTERN.matcher(value.text()).matches();
          default -> value.type().equals(type);
        };
  }

  static boolean hasSubmicrosecondDigits(CsvFormat.Value value) {
    return value.type().startsWith("TIME") && SUBMICROSECOND_PATTERN.matcher(value.text()).find();
  }

  /** Returns whether the nearest double has all significant digits of {@code number}. */
  static boolean fitsDouble(BigDecimal number) {
    double nearest = Double.parseDouble(number.toString());
    MathContext digits =
        new MathContext(number.stripTrailingZeros().precision(), RoundingMode.HALF_EVEN);
    return Double.isFinite(nearest)
        && (BigDecimal.valueOf(nearest).compareTo(number) == 0
            || new BigDecimal(nearest).round(digits).compareTo(number) == 0);
  }
}
