package dev.stagewrite.query.source.csv;

import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the format of one column of one file, or the reason why it is ambiguous. */
final class CsvFormatDetector {
  /** The usual placeholders for a missing value, spreadsheet errors, and bare punctuation. */
  static final Pattern PLACEHOLDER_PATTERN =
      Pattern.compile(
          "(?i)[(<\\[]?(n[/.]?a\\.?|na[nt]|nil|none|null|unknown|missing|blank|tb[acd]|[-+]?inf(inity)?)[)>\\]]?|\\\\N|#[A-Z/0]+[!?A]|[^\\p{L}\\d]*");

  /** Numbers, dates and times in any format, but no code with a leading zero or a plus sign. */
  private static final Pattern VALUE_PATTERN =
      Pattern.compile(
          "[-−(\\p{Sc}\\h]*(?!0\\d+$)(\\d*|\\d{1,3}([.,]\\d{2,3}){0,12}[.,]\\d{3})([.,]\\d+)?[-)%\\p{Sc}\\h]*"
              + "|(\\d{4}[-/.]\\d\\d?[-/.]\\d\\d?|\\d\\d?[-/.]\\d\\d?[-/.]\\d{4}|[0-3]\\d\\.[01]\\d\\.\\d\\d)([ T]\\d.*)?");

  private static final Pattern DOTTED_CODE_PATTERN = Pattern.compile("\\d{1,3}(\\.\\d{3}){2,12}");

  /** A date with a range such as 08:00-10:00, whose end also parses as a UTC offset. */
  private static final Pattern TIME_RANGE_PATTERN =
      Pattern.compile("(?i)[^:]{6,20}\\h\\d\\d?:\\d\\d(\\h?[AP]M)?(?<space>\\h?)-\\d\\d(:\\d\\d)?");

  private final CsvOptions options;
  private final boolean hasDeclaredType;
  private final Set<CsvFormat> formats = EnumSet.allOf(CsvFormat.class);
  private @Nullable String ambiguousValue;
  private @Nullable String unsupportedValue;
  private boolean hasCell;
  private boolean hasText;
  private boolean hasOnlyTimeRanges = true;

  /** The latest cell without a space before its hyphen, as long as all cells may be time ranges. */
  private @Nullable String timeRange;

  /** A cell such as 192.168.100.101, as long as no other cell shows that its dots group digits. */
  private @Nullable String dottedCode;

  private boolean hasNumberEvidence;
  private boolean isCommaDelimited;

  CsvFormatDetector(CsvOptions options, boolean hasDeclaredType) {
    this.options = options;
    this.hasDeclaredType = hasDeclaredType;
    applyOption("decimal", CsvFormat.POINT, CsvFormat.COMMA);
    applyOption("date-order", CsvFormat.DMY, CsvFormat.MDY);
  }

  private void applyOption(String key, CsvFormat... alternatives) {
    options
        .findValue(key)
        .ifPresent(
            value -> {
              List.of(alternatives).forEach(formats::remove);
              formats.add(CsvFormat.valueOf(value.toUpperCase(Locale.ROOT)));
            });
  }

  void addCell(String text, char delimiter) {
    hasCell = true;
    if (hasText
        || PLACEHOLDER_PATTERN.matcher(text).matches()
        || (hasDeclaredType && CsvConversions.NAMED_ZONE_PATTERN.matcher(text).matches())) {
      return;
    }
    trackDottedCodes(text, delimiter);
    trackTimeRanges(text);
    Set<CsvFormat.Value> values = new HashSet<>();
    for (CsvFormat format : List.copyOf(formats)) {
      CsvFormat.Value value = format.parseValue(text, hasDeclaredType);
      if (value == null) {
        formats.remove(format);
      } else {
        values.add(value);
      }
    }
    // A program that writes decimal commas does not use the comma as its delimiter.
    if (values.size() > 1 && !(delimiter == ',' && text.matches("[-+−]?\\d+\\.\\d+([eE].*)?"))) {
      ambiguousValue = text;
    } else if (values.isEmpty()) {
      unsupportedValue = unsupportedValue == null ? text : unsupportedValue;
      hasText = timeRange != null || !isValue(text);
    }
  }

  private void trackTimeRanges(String text) {
    if (hasOnlyTimeRanges) {
      Matcher match = TIME_RANGE_PATTERN.matcher(text);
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
    boolean isDotted = DOTTED_CODE_PATTERN.matcher(text).matches();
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
        && !hasDeclaredType
        && formats.contains(CsvFormat.COMMA)
        && options.findValue("decimal").isEmpty();
  }

  static boolean isValue(String text) {
    return VALUE_PATTERN.matcher(text).matches()
        || Stream.of(CsvFormat.values()).anyMatch(format -> format.parseValue(text, false) != null);
  }

  boolean mayHaveNumbers() {
    return formats.contains(CsvFormat.POINT) || formats.contains(CsvFormat.COMMA);
  }

  boolean hasCell() {
    return hasCell;
  }

  /** Parses a cell in the detected format; null for a placeholder, and in a column of text. */
  CsvFormat.@Nullable Value parseValue(String text) {
    return formats.isEmpty() || mayHaveDottedCodes()
        ? null
        : formats.iterator().next().parseValue(text, hasDeclaredType);
  }

  /** Returns the first cell, other than a placeholder, that no remaining format matched. */
  Optional<String> findUnsupportedValue() {
    return Optional.ofNullable(unsupportedValue);
  }

  /** Returns a value with its two readings, and the option that chooses one. */
  Optional<String> findAmbiguity() {
    if (timeRange != null && !hasText && !hasDeclaredType) {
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
          formats.contains(CsvFormat.POINT)
              ? "the separator of '%s' may mark thousands or decimals. Pass %s (or comma)"
                  .formatted(ambiguousValue, options.formatArgument("decimal=point"))
              : "the day or the month of '%s' may come first. Save it as YYYY-MM-DD, or pass %s (or mdy)"
                  .formatted(ambiguousValue, options.formatArgument("date-order=dmy")));
    }
    if (unsupportedValue != null && !hasText && !hasDeclaredType) {
      return Optional.of(
          "'%s' looks like a number or a date, but is invalid, has a symbol, or differs in format from earlier values. Save plain values in one format"
              .formatted(unsupportedValue));
    }
    return Optional.empty();
  }
}
