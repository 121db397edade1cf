package dev.stagewrite.input.text.csv;

import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.input.TextFormat;
import dev.stagewrite.input.text.PlainValues;
import dev.stagewrite.input.text.RecordBuffer;
import dev.stagewrite.input.text.RowOutput;
import dev.stagewrite.input.text.TextOptions;
import dev.stagewrite.input.text.ValueConversions;
import dev.stagewrite.input.text.ValueFormat;
import dev.stagewrite.input.text.ValueSample;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Converts the cells of one column of one file to its type, exactly or not at all. */
public final class CsvCellConverter {
  private static final Pattern DECIMAL_POINT_PATTERN =
      Pattern.compile("[-+−]?\\d+\\.\\d+([eE].*)?");

  /** A date with a range such as 08:00-10:00, whose end also parses as a UTC offset. */
  public static final Pattern TIME_RANGE_PATTERN =
      Pattern.compile("(?i)[^:]{6,20}\\h\\d\\d?:\\d\\d(\\h?[AP]M)?(?<space>\\h?)-\\d\\d(:\\d\\d)?");

  /** A version such as 2024.1.2, which also parses as a date. */
  public static final Pattern VERSION_PATTERN =
      Pattern.compile("\\d{4}\\.(\\d\\.\\d\\d?|\\d\\d\\.\\d)");

  private static final int DATE_LENGTH = "13.01.2027".length();

  /** Equals no byte. */
  private static final int NO_SEPARATOR = Integer.MAX_VALUE;

  private final TextOptions options;
  private final Column column;
  private final char delimiter;
  private final boolean prefersDecimalPoint;
  private final List<ValueFormat> formats;
  private final String timeZone;
  private final TextFormat.@Nullable TextReason textReason;
  private final boolean isDeclared;
  private final boolean isInferredNumber;
  private final boolean refusesTimeRanges;
  private final int decimalSeparator;
  private final SpellingCache spellings = new SpellingCache(this::convertText);
  private final byte[] reorderedDate = new byte["2027-01-13 09:05:30.123456".length()];

  /**
   * The index of the day in a date that ends with its year; -1 unless the file has that one format.
   */
  private final int dayIndex;

  /**
   * Takes the {@code formats} that {@link #narrowFormats} leaves.
   *
   * @param hasDecimalCommas whether any column of the file {@linkplain #hasDecimalCommas has them}
   */
  public CsvCellConverter(
      TextOptions options,
      Column column,
      char delimiter,
      boolean hasDecimalCommas,
      List<ValueFormat> formats,
      String timeZone,
      TextFormat.@Nullable TextReason textReason) {
    this.textReason = textReason;
    this.options = options;
    this.column = column;
    this.delimiter = delimiter;
    prefersDecimalPoint = delimiter == ',' && !hasDecimalCommas;
    this.formats = formats;
    this.timeZone = timeZone;
    isDeclared = options.findType(column.name()).isPresent();
    isInferredNumber =
        !isDeclared && (formats.contains(ValueFormat.POINT) || formats.contains(ValueFormat.COMMA));
    // If the file's sample excluded no format, it may have had no value with a certain offset.
    refusesTimeRanges =
        !isDeclared
            && column.type().equals(SqlType.TIMESTAMPTZ)
            && formats.equals(narrowFormats(options, column, delimiter, new ValueSample()));
    dayIndex =
        formats.equals(List.of(ValueFormat.DMY))
            ? 0
            : formats.equals(List.of(ValueFormat.MDY)) ? 3 : -1;
    if (formats.size() > 1) {
      decimalSeparator = prefersDecimalPoint ? '.' : NO_SEPARATOR;
    } else {
      decimalSeparator = formats.contains(ValueFormat.COMMA) ? ',' : '.';
    }
  }

  /**
   * Returns whether {@code text} has a point that a comma-delimited file means as a decimal point,
   * unless it has decimal commas.
   */
  public static boolean hasDecimalPoint(String text) {
    return DECIMAL_POINT_PATTERN.matcher(text).matches();
  }

  /** Returns whether a column has only numbers, of which one is valid only with a decimal comma. */
  public static boolean hasDecimalCommas(ValueSample column) {
    List<String> texts = column.listExamples().stream().map(ValueSample.Example::getText).toList();
    return texts.stream()
            .anyMatch(
                text ->
                    text.contains(",")
                        && ValueFormat.COMMA.parseValue(text, false) != null
                        && ValueFormat.POINT.parseValue(text, false) == null)
        && texts.stream()
            .allMatch(
                text ->
                    ValueFormat.COMMA.parseValue(text, false) != null
                        || ValueFormat.isPlaceholder(text));
  }

  /** Returns the formats of the column's type in which a file with {@code sample} may be. */
  public static List<ValueFormat> narrowFormats(
      TextOptions options, Column column, char delimiter, ValueSample sample) {
    List<ValueFormat> candidates =
        switch (column.type().getKind()) {
          case INTEGER, BIGINT, DECIMAL, DOUBLE -> List.of(ValueFormat.POINT, ValueFormat.COMMA);
          case DATE, TIMESTAMP, TIMESTAMPTZ ->
              List.of(ValueFormat.YMD, ValueFormat.DMY, ValueFormat.MDY, ValueFormat.SHORT_YMD);
          case BOOLEAN -> List.of(ValueFormat.BOOLEAN);
          case TIME -> List.of(ValueFormat.TIME);
          default -> List.of();
        };
    List<ValueFormat> formats =
        candidates.stream().filter(ValueFormat.listAllowedFormats(options)::contains).toList();
    boolean isDeclared = options.findType(column.name()).isPresent();
    if (formats.contains(ValueFormat.YMD) && options.findValue("date-order").isPresent()) {
      // No date has two readings then, and an ISO date must not exclude the declared order.
      return sample.listExamples().isEmpty()
              || sample.listExamples().stream()
                  .anyMatch(item -> ValueFormat.YMD.parseValue(item.getText(), isDeclared) != null)
          ? formats
          : formats.subList(1, formats.size());
    }
    // In a comma-separated file, 1.234.567 alone is no evidence of decimal commas.
    boolean dotsGroupDigits =
        isDeclared
            || delimiter != ','
            || sample.listExamples().stream().anyMatch(example -> example.getText().contains(","));
    for (ValueSample.Example example : sample.listExamples()) {
      String text = example.getText();
      if (formats.size() > 1 && (dotsGroupDigits || !ValueFormat.isDottedCode(text))) {
        List<ValueFormat> matching =
            formats.stream().filter(format -> format.parseValue(text, isDeclared) != null).toList();
        formats = matching.isEmpty() ? formats : matching;
      }
    }
    return formats;
  }

  /** Returns whether the cells are passed on as they are. */
  boolean keepsText() {
    return column.type().getKind() == SqlType.Kind.VARCHAR && textReason == null;
  }

  /** Appends a cell that is not NULL. Returns false if it does not fit. */
  boolean appendCell(CsvRecord record, int cell, RowOutput output) {
    byte[] bytes = record.getBytes();
    int start = record.getStart(cell);
    int end = record.getEnd(cell);
    if (column.type().getKind() == SqlType.Kind.VARCHAR) {
      if (textReason != null
          && textReason != TextFormat.TextReason.PARSED
          && !isSortableTime(bytes, start, end)
          && spellings.findSpelling(bytes, start, end) == null) {
        return false;
      }
      output.appendText(
          bytes,
          textReason == null ? record.getTextStart(cell) : start,
          textReason == null ? record.getTextEnd(cell) : end);
      return true;
    }
    boolean mayBeCode = isInferredNumber && record.isQuoted(cell);
    if (PlainValues.isPlain(column.type(), bytes, start, end, decimalSeparator)
        && (!mayBeCode || hasFullScale(bytes, start, end))) {
      output.appendValue(bytes, start, end);
    } else if (reorderDate(bytes, start, end)) {
      output.appendValue(reorderedDate, 0, end - start);
    } else {
      byte[] spelling = spellings.findSpelling(bytes, start, end);
      if (spelling == null || (mayBeCode && altersQuotedNumber(record.getCell(cell)))) {
        return false;
      }
      output.appendText(spelling, 0, spelling.length);
    }
    return true;
  }

  /**
   * Writes a cell such as 13.01.2027 09:05:30 with its year first, and returns whether it is then
   * plain.
   */
  private boolean reorderDate(byte[] bytes, int start, int end) {
    int length = end - start;
    if (dayIndex < 0
        || length < DATE_LENGTH
        || length > reorderedDate.length
        || column.type().getKind() == SqlType.Kind.TIMESTAMPTZ) {
      return false;
    }
    byte separator = bytes[start + 2];
    System.arraycopy(bytes, start, reorderedDate, 0, length);
    System.arraycopy(bytes, start + 6, reorderedDate, 0, 4);
    System.arraycopy(bytes, start + 3 - dayIndex, reorderedDate, 5, 2);
    System.arraycopy(bytes, start + dayIndex, reorderedDate, 8, 2);
    reorderedDate[4] = '-';
    reorderedDate[7] = '-';
    return (separator == '.' || separator == '/' || separator == '-')
        && bytes[start + 5] == separator
        && PlainValues.isPlain(column.type(), reorderedDate, 0, length, NO_SEPARATOR);
  }

  /** Returns whether a plain number has exactly the decimal places of the column's type. */
  private boolean hasFullScale(byte[] bytes, int start, int end) {
    if (column.type().getKind() != SqlType.Kind.DECIMAL) {
      return column.type().isInteger();
    }
    int separatorIndex = end - column.type().getScale() - 1;
    return separatorIndex > start && bytes[separatorIndex] == decimalSeparator;
  }

  /** Returns whether inference would have kept this quoted number as text, had it been sampled. */
  private boolean altersQuotedNumber(String text) {
    if (text.indexOf(delimiter) >= 0) {
      return false;
    }
    ValueFormat.Value value = listReadings(text).get(0);
    return switch (column.type().getKind()) {
      case DOUBLE -> true;
      case DECIMAL -> new BigDecimal(value.text()).scale() != column.type().getScale();
      default -> value.type().equals("DOUBLE") || value.text().contains(".");
    };
  }

  /**
   * Returns the spelling that DuckDB casts to the column's type, or null if there is no one such.
   */
  public @Nullable String convertText(String text) {
    if (keepsText()) {
      return text;
    }
    String spelling = null;
    if (findSampleConflict(text) == null) {
      List<ValueFormat.Value> readings = listReadings(text);
      if (textReason != null) {
        spelling = text;
      } else if (isDeclared
          ? readings.size() <= 1
          : readings.size() == 1 && !ValueConversions.lacksOffset(readings.get(0), column.type())) {
        spelling =
            ValueConversions.convertValue(
                text, readings.isEmpty() ? null : readings.get(0), column.type(), timeZone);
      }
    }
    return spelling;
  }

  /** Returns whether a cell starts with a two-digit hour, and has no AM or PM. */
  private boolean isSortableTime(byte[] bytes, int start, int end) {
    return textReason == TextFormat.TextReason.SORTABLE_TIMES
        && end - start > 2
        && bytes[start + 2] == ':'
        && Character.isDigit(bytes[end - 1]);
  }

  /** Returns why a sample with {@code text} would have given another type or format, or null. */
  private @Nullable String findSampleConflict(String text) {
    String reason = null;
    if (textReason == TextFormat.TextReason.SORTABLE_TIMES) {
      ValueFormat.Value time = ValueFormat.TIME.parseValue(text, false);
      if (time != null && !time.text().startsWith(text)) {
        reason =
            "does not sort as text among its other times. Pass %s (or VARCHAR)"
                .formatted(options.formatTypeArgument(column.name(), "TIME"));
      }
    } else if (textReason == TextFormat.TextReason.PLACEHOLDERS) {
      if (!ValueFormat.isPlaceholder(text) && ValueFormat.isValue(text)) {
        reason =
            "would be compared as text, because the sample has only placeholders. Pass the column's type and %s, or %s"
                .formatted(
                    options.formatArgument("null=PLACEHOLDER"),
                    options.formatTypeArgument(column.name(), "VARCHAR"));
      }
    } else if (hasUnexpectedDecimalComma(text)) {
      reason =
          "implies a decimal comma, but its file is read with a decimal point. Pass %s (or point)"
              .formatted(options.formatArgument("decimal=comma"));
    } else if (!isDeclared && VERSION_PATTERN.matcher(text).matches()) {
      reason =
          "may be a version or a date. Pass %s (or VARCHAR)"
              .formatted(options.formatTypeArgument(column.name(), "DATE"));
    } else if (isUnexpectedTimeRange(text)) {
      reason =
          "may be a time range or a time with a UTC offset. Pass %s (or VARCHAR)"
              .formatted(options.formatTypeArgument(column.name(), "TIMESTAMPTZ"));
    }
    return reason == null
        ? null
        : "column '%s' is ambiguous: '%s' %s".formatted(column.name(), text, reason);
  }

  private boolean isUnexpectedTimeRange(String text) {
    if (!refusesTimeRanges) {
      return false;
    }
    Matcher match = TIME_RANGE_PATTERN.matcher(text);
    return match.matches() && match.group("space").isEmpty();
  }

  /**
   * Returns whether {@code text} needs a decimal comma, although this converter reads 1.000 as 1.
   */
  private boolean hasUnexpectedDecimalComma(String text) {
    return decimalSeparator == '.'
        && formats.contains(ValueFormat.COMMA)
        && ValueFormat.COMMA.parseValue(text, isDeclared) != null
        && ValueFormat.POINT.parseValue(text, isDeclared) == null
        && !listReadings(text).isEmpty();
  }

  private List<ValueFormat.Value> listReadings(String text) {
    if (formats.size() > 1 && !isDeclared && ValueFormat.isDottedCode(text)) {
      return List.of();
    }
    List<ValueFormat.Value> readings = new ArrayList<>(1);
    for (ValueFormat format : formats) {
      ValueFormat.Value value = format.parseValue(text, isDeclared);
      if (value != null
          && (readings.isEmpty()
              || !(readings.contains(value) || (prefersDecimalPoint && hasDecimalPoint(text))))) {
        readings.add(value);
      }
    }
    return readings;
  }

  /**
   * Returns why the rejected {@code text} makes the format of its file ambiguous, or null. Other
   * rows may then be misread, so its row must not become an error row.
   */
  @Nullable String findAmbiguity(String text) {
    String conflict = findSampleConflict(text);
    if (conflict != null) {
      return conflict;
    }
    List<ValueFormat.Value> readings = listReadings(text);
    if (!readings.isEmpty()) {
      return readings.size() > 1 ? describeProblem(text) : null;
    }
    for (ValueFormat format : narrowFormats(options, column, delimiter, new ValueSample())) {
      ValueFormat.Value value =
          formats.contains(format) ? null : format.parseValue(text, isDeclared);
      if (value != null
          && options.findValue(value.isNumber() ? "decimal" : "date-order").isEmpty()) {
        return "column '%s' is ambiguous: '%s' differs in format from other values in its file. Pass %s (or %s)"
            .formatted(
                column.name(),
                text,
                options.formatArgument(value.isNumber() ? "decimal=point" : "date-order=dmy"),
                value.isNumber() ? "comma" : "mdy, ymd");
      }
    }
    return null;
  }

  /** Describes why {@code text} was rejected, with the option that accepts it. */
  public String describeProblem(String text) {
    String conflict = findSampleConflict(text);
    if (conflict != null) {
      return conflict;
    }
    if (isInferredNumber && convertText(text) != null) {
      return "the quoted value '%s' of column '%s' may be a code, which %s would alter. Pass %s (or VARCHAR)"
          .formatted(
              text,
              column.name(),
              column.type(),
              options.formatTypeArgument(column.name(), column.type()));
    }
    List<ValueFormat.Value> readings = listReadings(text);
    if (readings.size() > 1) {
      return "column '%s' is ambiguous: %s"
          .formatted(column.name(), describeReadings(options, text, readings.get(0).isNumber()));
    }
    ValueFormat.Value value = readings.isEmpty() ? null : readings.get(0);
    if (formats.isEmpty()) {
      value = ValueFormat.parseStandardValue(text);
    }
    String problem = ValueConversions.describeMismatch(options, column, text, value);
    if (ValueFormat.isPlaceholder(text)) {
      return problem
          + ". If the value is missing, pass "
          + options.formatArgument("null=" + RecordBuffer.abbreviateText(text));
    }
    return value == null && ValueFormat.isValue(text)
        ? problem
            + ". The value is invalid, has a symbol, or differs in format from others in its file"
        : problem;
  }

  /** Describes a number or a date that has two readings, with the option that chooses one. */
  public static String describeReadings(TextOptions options, String text, boolean isNumber) {
    return isNumber
        ? "the separator of '%s' may mark thousands or decimals. Pass %s (or comma)"
            .formatted(text, options.formatArgument("decimal=point"))
        : "the day or the month of '%s' may come first, or a short year. Save it as YYYY-MM-DD, or pass %s (or mdy, ymd)"
            .formatted(text, options.formatArgument("date-order=dmy"));
  }
}
