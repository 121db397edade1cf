package dev.stagewrite.input.text;

import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.type.SqlType;
import java.math.BigDecimal;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The value of a {@code name=value} directory, with which a stored column of that name must agree.
 */
public final class DirectoryValue {
  /** The directory values, in lower case, below which a file may store NULL. */
  public static final List<String> NULL_TEXTS = List.of("", "null", "none", "nan", "nat", "<na>");

  private final TextFile file;
  private final Column column;
  private final String text;
  private final String timeZone;
  private final @Nullable String spelling;
  private final boolean allowsNull;
  private @Nullable String agreeingSpelling;

  private DirectoryValue(TextFile file, Column column, String text, String timeZone) {
    this.file = file;
    this.column = column;
    this.text = text;
    this.timeZone = timeZone;
    spelling = convertText(text);
    allowsNull =
        NULL_TEXTS.contains(text.toLowerCase(Locale.ROOT))
            || file.getOptions().listValues("null=").contains(text);
  }

  /** Returns null unless a directory of {@code file} gives {@code column} a value. */
  public static @Nullable DirectoryValue findValue(TextFile file, Column column, String timeZone) {
    String text = file.getInputFile().partitionValues().get(column.name());
    return text == null ? null : new DirectoryValue(file, column, text, timeZone);
  }

  /** Returns whether a cast of a directory's {@code text} to {@code type} may change its value. */
  public static boolean mayLoseInformation(String text, SqlType type) {
    ValueFormat.Value value = ValueFormat.parseStandardValue(text);
    if (type.getKind() == SqlType.Kind.FLOAT && value != null && value.isNumber()) {
      return new BigDecimal(value.text())
              .compareTo(new BigDecimal(Float.toString(Float.parseFloat(value.text()))))
          != 0;
    }
    return !ValueConversions.isLossless(
        text,
        value,
        switch (type.getKind()) {
          case DATE, TIME, TIMESTAMP, TIMESTAMPTZ, DECIMAL -> type;
          case FLOAT, DOUBLE -> SqlType.of(SqlType.Kind.DOUBLE);
          case TIMESTAMP_NS -> SqlType.TIMESTAMP;
          case TIMESTAMPTZ_NS -> SqlType.TIMESTAMPTZ;
          default -> type.isInteger() ? SqlType.BIGINT : SqlType.VARCHAR;
        });
  }

  /** Returns the value for a row that lacks the column; null if it does not fit its type. */
  public @Nullable String getSpelling() {
    return spelling;
  }

  /** Refuses a stored value, as {@link ValueConversions#convertValue} spells it, that differs. */
  public void checkValue(@Nullable String storedSpelling, long rowOffset) {
    if (storedSpelling == null
        ? allowsNull
        : storedSpelling.equals(agreeingSpelling) || isEqual(storedSpelling)) {
      agreeingSpelling = storedSpelling;
      return;
    }
    throw file.createFailure(
        rowOffset,
        "column '%s' has other values than the directory of that name: '%s' instead of '%s'. Rename the directory, or correct the file"
            .formatted(
                column.name(),
                RecordBuffer.abbreviateText(Objects.toString(storedSpelling, "")),
                text));
  }

  private boolean isEqual(String storedSpelling) {
    if (column.type().equals(SqlType.VARCHAR)) {
      // The plan has the directory's value in its inferred type, such as 1 for 01.
      return storedSpelling.equals(spelling)
          || Pattern.compile(
                  "/(?i:"
                      + Pattern.quote(column.name())
                      + ")="
                      + Pattern.quote(storedSpelling)
                      + "/")
              .matcher(file.getInputFile().location().uri())
              .find();
    }
    // A reader passes on a plain value as it is written.
    String converted = Objects.requireNonNullElse(convertText(storedSpelling), storedSpelling);
    return spelling != null && parseSpelling(spelling).equals(parseSpelling(converted));
  }

  private @Nullable String convertText(String value) {
    return ValueConversions.convertValue(
        value, ValueFormat.parseStandardValue(value), column.type(), timeZone);
  }

  private Object parseSpelling(String value) {
    return switch (column.type().getKind()) {
      case BOOLEAN -> "tTyY1".indexOf(value.charAt(0)) >= 0;
      case DOUBLE ->
          ValueFormat.isPlaceholder(value)
              ? value.toLowerCase(Locale.ROOT)
              : new BigDecimal(value).stripTrailingZeros();
      case TIME -> LocalTime.parse(value);
      case TIMESTAMP ->
          LocalDateTime.parse(value.contains(" ") ? value.replace(' ', 'T') : value + "T00:00");
      default -> value;
    };
  }
}
