package dev.stagewrite.input.text;

import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.Month;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A way of writing values. The cells of one column of one file share a format. */
public enum ValueFormat {
  BOOLEAN("true|false"),
  POINT(formatNumberPattern("\\.", ","), formatDeclaredPattern("\\.", ",")),
  COMMA(formatNumberPattern(",", "."), formatDeclaredPattern(",", ".")),
  YMD(formatDatePattern("(?<year>\\d{4})", "(?<day>\\d\\d?)")),
  DMY(formatDatePattern("(?<day>\\d\\d?)", "(?<year>\\d{4}|(?<=/|[a-z].)\\d\\d)")),
  MDY(
      "(?<month>\\d\\d?|[a-z]{3,9})[-/. ](?<day>\\d\\d?),?[-/. ](?<year>\\d{4}|(?<=/)\\d\\d)"
          + formatTimeSuffix()),
  /** Not part of {@link #YMD}, which every file may use beside its declared order. */
  SHORT_YMD("(?<year>\\d\\d)/(?<month>\\d\\d)/(?<day>\\d\\d)" + formatTimeSuffix()),
  TIME(formatTimePattern());

  /** The usual placeholders for a missing value, spreadsheet errors, and bare punctuation. */
  private static final Pattern PLACEHOLDER_PATTERN =
      Pattern.compile(
          "(?i)[(<\\[]?(n[/.]?a\\.?|na[nt]|nil|none|null|unknown|missing|blank|tb[acd]|[-+]?inf(inity)?)[)>\\]]?|\\\\N|#[A-Z/0]+[!?A]|[^\\p{L}\\d]*");

  /** Numbers, dates and times in any format, but no code with a leading zero or a plus sign. */
  private static final Pattern VALUE_PATTERN =
      Pattern.compile(
          "[-−(\\p{Sc}\\h]*(?!0\\d+$)(\\d*|\\d{1,3}([.,]\\d{2,3}){0,12}[.,]\\d{3})([.,]\\d+)?[-)%\\p{Sc}\\h]*"
              + "|(\\d{4}[-/.]\\d\\d?[-/.]\\d\\d?|\\d\\d?[-/.]\\d\\d?[-/.]\\d{4}|[0-3]\\d\\.[01]\\d\\.\\d\\d)([ T]\\d.*)?");

  /** Matches numbers, codes, dates, times and booleans. */
  private static final Pattern NON_WORD_PATTERN =
      Pattern.compile("(?i)[-+−(]?[0-9][-+0-9.,/: TZE)]*|true|false");

  private static final Pattern DOTTED_CODE_PATTERN = Pattern.compile("\\d{1,3}(\\.\\d{3}){2,12}");
  private static final Pattern UTC_PATTERN = Pattern.compile("(?i)Z|UTC");
  private static final Pattern UNUSED_NUMBER_CHARACTER = Pattern.compile("[^-+0-9eE.]");
  private static final Pattern SCALED_ZERO_PATTERN = Pattern.compile("0E-([7-9]|[123]\\d)");

  /** The offsets of time zones range from -12:00 to +14:00. */
  private static final Pattern OFFSET_PATTERN =
      Pattern.compile("([-+](0\\d|1[01])|\\+1[23])(:?[0-5]\\d)?|(-12|\\+14)(:?00)?");

  /** Before this year, local mean times had other offsets, such as -15:56 in Manila. */
  private static final int FIRST_STANDARD_OFFSET_YEAR = 1900;

  /** Holds any double in plain notation, and bounds the cost of parsing a number. */
  static final int MAXIMUM_VALUE_LENGTH = 1100;

  private static final int LAST_TWO_DIGIT_YEAR = 68;

  private final Pattern pattern;

  /** Also matches what may be a code unless the column is declared numeric: 007, +49, 1e300. */
  private final Pattern declaredPattern;

  /** A value as {@code text} that DuckDB casts to {@code type}. */
  public record Value(String type, String text) {
    public boolean isNumber() {
      return type.equals("DECIMAL") || type.equals("DOUBLE");
    }
  }

  ValueFormat(String regex) {
    this(regex, regex);
  }

  ValueFormat(String regex, String declaredRegex) {
    pattern = Pattern.compile(regex, Pattern.CASE_INSENSITIVE);
    declaredPattern = Pattern.compile(declaredRegex, Pattern.CASE_INSENSITIVE);
  }

  private static String formatDeclaredPattern(String decimalSeparator, String groupSeparator) {
    return "[-−+]?(\\d+|[1-9]\\d{0,2}([%2$s'’\\u00a0\\u202f ]\\d{3}){1,12}|(?=%1$s\\d))(%1$s\\d*)?(?<exponent>e[-+]?\\d{1,3})?"
        .formatted(decimalSeparator, groupSeparator);
  }

  /** Without a fraction, a plus sign or spaces mark a telephone number. */
  private static String formatNumberPattern(String decimalSeparator, String groupSeparator) {
    return "([-−]|\\+(?=.*%1$s))?(0|[1-9]\\d*|[1-9]\\d{0,2}([%2$s'’\\u00a0\\u202f]\\d{3}| \\d{3}(?=.*%1$s)){1,12}|(?=%1$s))(%1$s\\d+)?(?<exponent>e(0?\\d\\d?|[-+]\\d{1,3}))?"
        .formatted(decimalSeparator, groupSeparator);
  }

  private static String formatDatePattern(String firstField, String lastField) {
    return firstField
        + "[-/. ](?<month>(?<! )\\d\\d?|[a-z]{3,9})[-/. ]"
        + lastField
        + formatTimeSuffix();
  }

  private static String formatTimeSuffix() {
    return "(,?[ T]" + formatTimePattern() + " ?(?<zone>Z|UTC|[-+]\\d\\d(:?\\d\\d)?)?)?";
  }

  private static String formatTimePattern() {
    return "(?<hour>\\d\\d?):(?<minute>\\d\\d)(?<seconds>:[0-5]\\d(\\.\\d{1,9})?)?(\\h?(?<half>[AP])M)?";
  }

  /** Returns the formats that the options {@code decimal} and {@code date-order} leave. */
  public static Set<ValueFormat> listAllowedFormats(TextOptions options) {
    Set<ValueFormat> formats = EnumSet.allOf(ValueFormat.class);
    Map.of("decimal", List.of(POINT, COMMA), "date-order", List.of(DMY, MDY, SHORT_YMD))
        .forEach(
            (key, alternatives) ->
                options
                    .findValue(key)
                    .ifPresent(
                        value ->
                            formats.removeIf(
                                format ->
                                    alternatives.contains(format)
                                        && !format
                                            .name()
                                            .endsWith(value.toUpperCase(Locale.ROOT)))));
    return formats;
  }

  /** Returns whether {@code text} usually stands for a missing value. */
  public static boolean isPlaceholder(String text) {
    return PLACEHOLDER_PATTERN.matcher(text).matches();
  }

  /** Returns whether {@code text} looks like a number, a date or a time, valid or not. */
  public static boolean isValue(String text) {
    return text.length() <= MAXIMUM_VALUE_LENGTH
        && (VALUE_PATTERN.matcher(text).matches()
            || Stream.of(values()).anyMatch(format -> format.parseValue(text, false) != null));
  }

  /** Returns whether {@code text} is neither a value, a numeric code nor a placeholder. */
  public static boolean isWord(String text) {
    return !NON_WORD_PATTERN.matcher(text).matches() && !isPlaceholder(text) && !isValue(text);
  }

  /**
   * Returns whether {@code text}, such as 192.168.100.101, may be a code or have grouped digits.
   */
  public static boolean isDottedCode(String text) {
    return DOTTED_CODE_PATTERN.matcher(text).matches();
  }

  /**
   * Parses a number with a decimal point, a date that starts with its year, or a time; else null.
   */
  public static @Nullable Value parseStandardValue(String text) {
    return Stream.of(POINT, YMD, TIME)
        .map(format -> format.parseValue(text, true))
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  /** Returns null if {@code text} is not in this format. */
  public @Nullable Value parseValue(String text, boolean hasDeclaredType) {
    Matcher match = (hasDeclaredType ? declaredPattern : pattern).matcher(text);
    if (text.length() > MAXIMUM_VALUE_LENGTH || !match.matches()) {
      return null;
    }
    try {
      return switch (this) {
        case BOOLEAN -> new Value("BOOLEAN", text);
        case POINT -> parseNumber(text, match);
        case COMMA -> parseNumber(text.replace(".", "").replace(',', '.'), match);
        case YMD, DMY, MDY, SHORT_YMD -> parseDate(match, hasDeclaredType);
        case TIME -> new Value("TIME", parseTime(match));
      };
    } catch (DateTimeException e) {
      return null;
    }
  }

  private static Value parseNumber(String text, Matcher match) {
    String number = UNUSED_NUMBER_CHARACTER.matcher(text.replace('−', '-')).replaceAll("");
    if (match.group("exponent") == null) {
      return new Value("DECIMAL", number);
    }
    // Spark, Java and Python write a decimal zero of scale 8 as 0E-8.
    return new Value(
        SCALED_ZERO_PATTERN.matcher(number).matches() ? "DECIMAL" : "DOUBLE",
        (number.startsWith("-") ? "-" : "") + new BigDecimal(number).abs().toPlainString());
  }

  private static Value parseDate(Matcher match, boolean hasDeclaredType) {
    int year = Integer.parseInt(match.group("year"));
    if (match.group("year").length() == 2) {
      year += year <= LAST_TWO_DIGIT_YEAR ? 2000 : 1900;
    }
    LocalDate date =
        LocalDate.of(year, parseMonth(match.group("month")), Integer.parseInt(match.group("day")));
    if (match.group("hour") == null) {
      return new Value("DATE", date.toString());
    }
    String zone = UTC_PATTERN.matcher(Objects.toString(match.group("zone"), "")).replaceAll("+00");
    if (!zone.isEmpty()
        && !hasDeclaredType
        && year >= FIRST_STANDARD_OFFSET_YEAR
        && !OFFSET_PATTERN.matcher(zone).matches()) {
      throw new DateTimeException("No time zone has the offset " + zone);
    }
    return new Value(
        zone.isEmpty() ? "TIMESTAMP" : "TIMESTAMPTZ", date + " " + parseTime(match) + zone);
  }

  private static int parseMonth(String text) {
    if (text.length() <= 2) {
      return Integer.parseInt(text);
    }
    for (Month month : Month.values()) {
      if (month.name().startsWith(text.toUpperCase(Locale.ROOT))) {
        return month.getValue();
      }
    }
    return 0;
  }

  private static String parseTime(Matcher match) {
    int hour = Integer.parseInt(match.group("hour"));
    if (match.group("half") != null) {
      boolean isAfternoon = match.group("half").equalsIgnoreCase("P");
      if (hour > (isAfternoon ? 23 : 12)) {
        throw new DateTimeException("hour=" + hour + " is not in its half of the day");
      }
      hour = hour % 12 + (isAfternoon ? 12 : 0);
    }
    return LocalTime.of(hour, Integer.parseInt(match.group("minute")))
        + Objects.toString(match.group("seconds"), ":00");
  }
}
