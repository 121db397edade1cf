package dev.stagewrite.planner.source.text;

import dev.stagewrite.input.text.TextOptions;
import dev.stagewrite.input.text.ValueFormat;
import dev.stagewrite.input.text.csv.CsvCellConverter;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import org.jspecify.annotations.Nullable;

/** Finds the format of one undeclared column of one file, or the reason why it is ambiguous. */
final class CsvFormatDetector {
  private final TextOptions options;
  private final Set<ValueFormat> formats;
  private @Nullable String ambiguousValue;
  private @Nullable String unsupportedValue;
  private boolean hasText;
  private boolean hasOnlyTimeRanges = true;

  /** The latest cell without a space before its hyphen, as long as all cells may be time ranges. */
  private @Nullable String timeRange;

  /** A cell such as 192.168.100.101, as long as no other cell shows that its dots group digits. */
  private @Nullable String dottedCode;

  private boolean hasNumberEvidence;
  private boolean isCommaDelimited;

  CsvFormatDetector(TextOptions options) {
    this.options = options;
    formats = ValueFormat.listAllowedFormats(options);
  }

  void addCell(String text, char delimiter, boolean hasDecimalCommas) {
    if (hasText || ValueFormat.isPlaceholder(text)) {
      return;
    }
    trackDottedCodes(text, delimiter);
    trackTimeRanges(text);
    Set<ValueFormat.Value> values = new HashSet<>();
    for (ValueFormat format : List.copyOf(formats)) {
      ValueFormat.Value value = format.parseValue(text, false);
      if (value == null) {
        formats.remove(format);
      } else {
        values.add(value);
      }
    }
    if (values.size() > 1
        && !(delimiter == ',' && !hasDecimalCommas && CsvCellConverter.hasDecimalPoint(text))) {
      ambiguousValue = text;
    } else if (values.isEmpty()) {
      unsupportedValue = unsupportedValue == null ? text : unsupportedValue;
      hasText = timeRange != null || !ValueFormat.isValue(text);
    }
  }

  private void trackTimeRanges(String text) {
    if (hasOnlyTimeRanges) {
      Matcher match = CsvCellConverter.TIME_RANGE_PATTERN.matcher(text);
      hasOnlyTimeRanges = match.matches();
      if (!hasOnlyTimeRanges) {
        timeRange = null;
      } else if (match.group("space").isEmpty()) {
        timeRange = text;
      }
    }
  }

  private void trackDottedCodes(String text, char delimiter) {
    isCommaDelimited = delimiter == ',';
    if (hasNumberEvidence) {
      return;
    }
    boolean isDotted = ValueFormat.isDottedCode(text);
    dottedCode = isDotted && dottedCode == null ? text : dottedCode;
    // Amounts differ in their number of groups, but a comma-separated file has no such amounts.
    hasNumberEvidence =
        text.contains(",")
            || (!isCommaDelimited
                && (!isDotted || text.lastIndexOf('.') - text.indexOf('.') != measureGroups()));
  }

  private int measureGroups() {
    return dottedCode == null ? 0 : dottedCode.lastIndexOf('.') - dottedCode.indexOf('.');
  }

  /** Returns whether only the dots of what may be codes make the cells numbers. */
  private boolean mayHaveDottedCodes() {
    return dottedCode != null
        && !hasNumberEvidence
        && formats.contains(ValueFormat.COMMA)
        && options.findValue("decimal").isEmpty();
  }

  /** Parses a cell in the detected format; null for a placeholder, and in a column of text. */
  ValueFormat.@Nullable Value parseValue(String text) {
    return formats.isEmpty() || mayHaveDottedCodes()
        ? null
        : formats.iterator().next().parseValue(text, false);
  }

  /** Returns a value with its two readings, and the option that chooses one. */
  Optional<String> findAmbiguity() {
    if (timeRange != null && !hasText) {
      return Optional.of(
          "'%s' may be a time range or a time with a UTC offset. For an offset, declare the type TIMESTAMPTZ"
              .formatted(timeRange));
    }
    if (mayHaveDottedCodes() && !isCommaDelimited) {
      return Optional.of(
          "'%s' may be a code or a number. For a number, pass %s"
              .formatted(dottedCode, options.formatArgument("decimal=comma")));
    }
    if (ambiguousValue != null && formats.size() > 1) {
      return Optional.of(
          CsvCellConverter.describeReadings(
              options, ambiguousValue, formats.contains(ValueFormat.POINT)));
    }
    if (unsupportedValue != null && !hasText) {
      return Optional.of(
          "'%s' looks like a number or a date, but is invalid, has a symbol, or differs in format from earlier values. Save plain values in one format"
              .formatted(unsupportedValue));
    }
    return Optional.empty();
  }
}
