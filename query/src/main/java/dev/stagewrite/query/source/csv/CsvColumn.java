package dev.stagewrite.query.source.csv;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.query.engine.Column;
import dev.stagewrite.query.type.SqlType;
import java.math.BigDecimal;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the type of a column from its values in all files. A column stays text unless every value
 * converts without loss.
 */
final class CsvColumn {
  private static final int INT64_PRECISION = 18;
  private static final int MAXIMUM_DOUBLE_INTEGER_DIGITS = 15;

  /** Matches numbers, codes, dates, times and booleans. */
  private static final Pattern NON_WORD_PATTERN =
      Pattern.compile("(?i)[-+−(]?[0-9][-+0-9.,/: TZE)]*|true|false");

  private static final Pattern AMOUNT_PATTERN = Pattern.compile("-?[0-9]+[.,][0-9]+");

  private static final Pattern DIGITS_PATTERN = Pattern.compile("[0-9]+");

  private final String name;

  /** Matches the name with any numbers in place of its own, as INV-2 for INV-1. */
  private final Pattern namePattern;

  private boolean hasNameAmongValues;
  private final CsvOptions options;
  private final @Nullable String explicitType;
  private final Set<String> valueTypes = new TreeSet<>();
  private int integerDigitCount;
  private int scale;
  private int minimumQuotedScale = Integer.MAX_VALUE;
  private boolean isRespelled;
  private boolean fitsDouble = true;
  private @Nullable String submicrosecondText;

  /** In a column of text, how many more cells are amounts than are not. */
  private long amountSurplus;

  private @Nullable String word;
  private @Nullable String placeholder;
  private @Nullable String ambiguity;

  CsvColumn(String name, CsvOptions options) {
    this.name = name;
    namePattern =
        Pattern.compile(
            Stream.of(DIGITS_PATTERN.split(name, -1))
                .map(Pattern::quote)
                .collect(Collectors.joining("[0-9]++")));
    this.options = options;
    explicitType = options.findType(name).orElse(null);
  }

  String getName() {
    return name;
  }

  void addFile(CsvFormatDetector detector, Object location) {
    // One such cell leaves the whole column without a format, so it is the one to report.
    detector.findUnsupportedValue().ifPresent(text -> checkDeclaredType(text, null));
    detector.findAmbiguity().ifPresent(reason -> ambiguity = "in " + location + ", " + reason);
  }

  /** Returns the text to cast, in case the column gets a type. */
  @Nullable String addCell(String text, CsvFormat.@Nullable Value value, boolean isQuoted) {
    checkDeclaredType(text, value);
    if (value == null
        && explicitType == null
        && CsvFormatDetector.PLACEHOLDER_PATTERN.matcher(text).matches()) {
      placeholder = text;
      return null;
    }
    valueTypes.add(value == null ? "VARCHAR" : value.type());
    if (value == null) {
      hasNameAmongValues |= namePattern.matcher(text).matches();
      word = word != null || NON_WORD_PATTERN.matcher(text).matches() ? word : text;
      amountSurplus += !isQuoted && AMOUNT_PATTERN.matcher(text).matches() ? 1 : -1;
      return text;
    }
    int pointIndex = (value.text() + ".").indexOf('.');
    int valueScale = Math.max(0, value.text().length() - pointIndex - 1);
    int valueIntegerDigitCount = pointIndex - (value.text().startsWith("-") ? 1 : 0);
    integerDigitCount = Math.max(integerDigitCount, valueIntegerDigitCount);
    scale = Math.max(scale, valueScale);
    minimumQuotedScale = isQuoted ? Math.min(minimumQuotedScale, valueScale) : minimumQuotedScale;
    if (value.isNumber() && value.text().length() > MAXIMUM_DOUBLE_INTEGER_DIGITS) {
      // Longer integers are identifiers.
      fitsDouble &=
          (value.type().equals("DOUBLE") || valueIntegerDigitCount <= MAXIMUM_DOUBLE_INTEGER_DIGITS)
              && CsvConversions.fitsDouble(new BigDecimal(value.text()));
    } else if (CsvConversions.hasSubmicrosecondDigits(value)) {
      submicrosecondText = text;
    }
    isRespelled |= !value.text().startsWith(text);
    return value.text();
  }

  private void checkDeclaredType(String text, CsvFormat.@Nullable Value value) {
    if (explicitType != null && !CsvConversions.isLossless(text, value, explicitType)) {
      throw StagewriteException.ofInvalidInput(
          "value '%s' in column '%s' %s its type %s. Correct the type, or pass %s and convert the text in the query",
          text,
          name,
          value == null ? "is not in one supported format of" : "does not fit",
          explicitType,
          options.formatArgument("type." + name + "=VARCHAR"));
    }
  }

  /** Returns whether the column has nothing but numbers, dates or booleans. */
  boolean hasOnlyTypedValues() {
    return !valueTypes.isEmpty() && word == null;
  }

  boolean hasNameAmongValues() {
    return hasNameAmongValues;
  }

  boolean isUntyped() {
    return explicitType == null && valueTypes.isEmpty() && placeholder == null;
  }

  boolean hasWordAsName() {
    return !NON_WORD_PATTERN.matcher(name).matches()
        && !CsvFormatDetector.isValue(name)
        && !CsvFormatDetector.PLACEHOLDER_PATTERN.matcher(name).matches();
  }

  /**
   * Chooses the type. {@code mergesValues} tells whether two spellings have one value in a type.
   */
  String chooseType(Predicate<String> mergesValues, boolean areAllCellsQuoted) {
    if (explicitType != null) {
      ambiguity = explicitType.equals("VARCHAR") ? null : ambiguity;
      return explicitType;
    }
    String type = inferType();
    boolean altersQuotedNumber =
        type.equals("DOUBLE")
            ? minimumQuotedScale < Integer.MAX_VALUE
            : type.startsWith("DECIMAL") && minimumQuotedScale < scale;
    if (altersQuotedNumber && areAllCellsQuoted && !mergesValues.test(type)) {
      ambiguity =
          "every cell is quoted, so its numbers may be amounts, or codes that %s would alter. For amounts, pass %s"
              .formatted(type, options.formatArgument("type." + name + "=" + type));
    } else if (word != null && amountSurplus > 0) {
      ambiguity = "most values are amounts, but '" + word + "' is not. Correct it";
    } else if (submicrosecondText != null && type.startsWith("TIME")) {
      ambiguity =
          "'%s' has digits below a microsecond, which %s would drop. Keep the text, and cast it in the query"
              .formatted(submicrosecondText, type);
    } else if (placeholder != null && !altersQuotedNumber && !type.equals("VARCHAR")) {
      ambiguity =
          "'%s' may be text or a missing value. If it is missing, pass %s"
              .formatted(placeholder, options.formatArgument("null=" + placeholder));
    }
    return altersQuotedNumber ? "VARCHAR" : type;
  }

  private String inferType() {
    return switch (String.join(" ", valueTypes)) {
      case "BOOLEAN", "DATE", "TIMESTAMP", "TIMESTAMPTZ" -> valueTypes.iterator().next();
      case "DATE TIMESTAMP" -> "TIMESTAMP";
      case "DATE TIMESTAMPTZ", "TIMESTAMP TIMESTAMPTZ", "DATE TIMESTAMP TIMESTAMPTZ" -> {
        ambiguity =
            "only some values have a UTC offset. To read the others in the job's time zone, pass "
                + options.formatArgument("type." + name + "=TIMESTAMPTZ");
        yield "TIMESTAMPTZ";
      }
      // Times of the form 09:05 sort correctly as text, and Spark cannot read a TIME column.
      case "TIME" -> isRespelled ? "TIME" : "VARCHAR";
      case "DOUBLE", "DECIMAL DOUBLE" ->
          fitsDouble ? "DOUBLE" : scale > 0 ? inferExactType() : "VARCHAR";
      case "DECIMAL" -> inferExactType();
      default -> "VARCHAR";
    };
  }

  private String inferExactType() {
    int precision = integerDigitCount + scale;
    if (precision <= INT64_PRECISION) {
      return scale == 0 ? "BIGINT" : SqlType.ofDecimal(INT64_PRECISION, scale).toString();
    }
    // Longer integers are identifiers.
    return scale == 0 || precision > Column.MAXIMUM_DECIMAL_PRECISION
        ? "VARCHAR"
        : SqlType.ofDecimal(Column.MAXIMUM_DECIMAL_PRECISION, scale).toString();
  }

  void refuseAmbiguity() {
    if (ambiguity != null) {
      throw StagewriteException.ofInvalidInput(
          "Column '%s' of CSV input '%s' is ambiguous: %s. To keep the text, pass %s",
          name,
          options.inputName(),
          ambiguity,
          options.formatArgument("type." + name + "=VARCHAR"));
    }
  }
}
