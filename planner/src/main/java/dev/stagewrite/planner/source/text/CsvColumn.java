package dev.stagewrite.planner.source.text;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.input.TextFormat;
import dev.stagewrite.input.text.TextFile;
import dev.stagewrite.input.text.TextOptions;
import dev.stagewrite.input.text.ValueConversions;
import dev.stagewrite.input.text.ValueFormat;
import dev.stagewrite.input.text.ValueSample;
import dev.stagewrite.input.text.csv.CsvCellConverter;
import dev.stagewrite.input.text.csv.CsvLayout;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the type of an undeclared column from its samples in all files. A column stays text
 * unless every value converts without loss.
 */
final class CsvColumn {
  private static final Pattern AMOUNT_PATTERN = Pattern.compile("-?[0-9]+[.,][0-9]+");

  /** A number with a unit, such as 120 kg, or after a currency code, such as EUR 9.50. */
  private static final Pattern QUANTITY_PATTERN =
      Pattern.compile(
          "[-+−]?(?!0\\d)\\d[\\d.,]*(?<suffix>\\h?[\\p{L}°][\\p{L}°/.²³]{0,11}[23]?)|(?<prefix>[A-Z]{3}\\h)[-−]?\\d[\\d.,]*[.,]\\d\\d");

  private static final Pattern SIGNED_NUMBER_PATTERN = Pattern.compile("[-+]?[0-9]+([.,][0-9]+)?");
  private static final int MAXIMUM_TEXT_COUNT = 16;

  private final String name;
  private final TextOptions options;
  private final ValueSummary summary = new ValueSummary();
  private final Map<BigDecimal, String> quotedTextsByNumber = new TreeMap<>();

  /** The units of the cells that are no values; the empty string for other text. At most two. */
  private final Set<String> units = new HashSet<>();

  /** The first cells that are no values. */
  private final Set<String> texts = new LinkedHashSet<>();

  private boolean hasOnlySignedTexts = true;
  private boolean hasNegativeNumber;
  private @Nullable String plusText;
  private @Nullable String version;
  private int minimumQuotedScale = Integer.MAX_VALUE;
  private boolean mergesQuotedTexts;
  private boolean isRespelled;

  /** In a column of text, how many more cells are amounts than are not. */
  private long amountSurplus;

  private @Nullable String submicrosecondText;
  private @Nullable String quantity;
  private @Nullable String word;
  private @Nullable String placeholder;
  private @Nullable String ambiguity;
  private TextFormat.@Nullable TextReason textReason;

  /** The refusal of a first row whose cell is a unit, provided that all other rows are typed. */
  private @Nullable Supplier<StagewriteException> unitRowFailure;

  CsvColumn(String name, TextOptions options) {
    this.name = name;
    this.options = options;
  }

  void addFile(TextFile file, CsvLayout layout, boolean hasDecimalCommas, ValueSample sample) {
    List<ValueSample.Example> examples = new ArrayList<>(sample.listExamples());
    if (!examples.isEmpty()
        && examples.get(0).getCount() == 1
        && layout.mayBeUnit(examples.get(0).getText(), examples.get(0).getRowOffset())) {
      String text = examples.remove(0).getText();
      addUnit(text);
      texts.add(text);
      unitRowFailure =
          () ->
              file.createFailure(layout.dataOffset(), CsvLayout.describeUnit(options, name, text));
    }
    CsvFormatDetector detector = new CsvFormatDetector(options);
    examples.forEach(
        example -> detector.addCell(example.getText(), layout.delimiter(), hasDecimalCommas));
    detector
        .findAmbiguity()
        .ifPresent(reason -> ambiguity = "in " + file.getInputFile().location() + ", " + reason);
    for (ValueSample.Example example : examples) {
      String text = example.getText();
      ValueFormat.Value value = detector.parseValue(text);
      boolean isQuoted = example.isQuoted() && text.indexOf(layout.delimiter()) < 0;
      if (value != null) {
        addValue(text, value, isQuoted);
      } else if (ValueFormat.isPlaceholder(text)) {
        placeholder = text;
      } else {
        addText(text, isQuoted, example.getCount());
      }
    }
  }

  private void addText(String text, boolean isQuoted, long count) {
    summary.addValue(null);
    if (word == null && ValueFormat.isWord(text)) {
      word = text;
    }
    amountSurplus += !isQuoted && AMOUNT_PATTERN.matcher(text).matches() ? count : -count;
    addUnit(text);
    if (texts.size() < MAXIMUM_TEXT_COUNT) {
      texts.add(text);
    }
    hasOnlySignedTexts &= SIGNED_NUMBER_PATTERN.matcher(text).matches();
    hasNegativeNumber |= text.startsWith("-");
    plusText = text.startsWith("+") ? text : plusText;
  }

  private void addUnit(String text) {
    if (units.size() < 2 && !text.equals("0")) {
      quantity = text;
      Matcher match = QUANTITY_PATTERN.matcher(text);
      units.add(
          match.matches()
              ? Objects.toString(match.group("suffix"), match.group("prefix")).replaceAll("\\h", "")
              : "");
    }
  }

  private void addValue(String text, ValueFormat.Value value, boolean isQuoted) {
    summary.addValue(value);
    if (isQuoted && value.isNumber()) {
      minimumQuotedScale = Math.min(minimumQuotedScale, ValueSummary.measureScale(value));
      mergesQuotedTexts |=
          !text.equals(
              quotedTextsByNumber.computeIfAbsent(new BigDecimal(value.text()), unused -> text));
    }
    if (ValueConversions.hasSubmicrosecondDigits(value)) {
      submicrosecondText = text;
    }
    if (CsvCellConverter.VERSION_PATTERN.matcher(text).matches()) {
      version = text;
    }
    hasNegativeNumber |= value.text().startsWith("-");
    isRespelled |= !value.text().startsWith(text);
  }

  /** Returns whether the column has nothing but numbers, numeric codes, dates or booleans. */
  boolean hasOnlyTypedValues() {
    return !summary.isEmpty() && word == null && unitRowFailure == null;
  }

  /**
   * Returns whether this column's name may be one of its values: it occurs among them, or it is a
   * code of their form, as DE is beside FR and PL.
   */
  boolean mayHaveValueAsName() {
    String form = describeForm(name);
    return texts.contains(name)
        || (!texts.isEmpty()
            && (form.contains("9") || (texts.size() > 1 && !form.contains("a")))
            && texts.stream().map(CsvColumn::describeForm).allMatch(form::equals));
  }

  private static String describeForm(String text) {
    return text.replaceAll("\\p{Lu}", "A")
        .replaceAll("[\\p{L}&&[^A]]+", "a")
        .replaceAll("\\d+", "9");
  }

  /** Chooses the type, and finds any ambiguity. */
  SqlType chooseType(boolean isComplete, boolean areAllCellsQuoted) {
    if (unitRowFailure != null) {
      if (!summary.isEmpty() && !summary.hasText()) {
        throw unitRowFailure.get();
      }
      summary.addValue(null);
    }
    SqlType type = summary.inferType(isComplete);
    // Times of the form 09:05 sort correctly as text, and Spark cannot read a TIME column.
    if (type.getKind() == SqlType.Kind.TIME && !isRespelled) {
      textReason = TextFormat.TextReason.SORTABLE_TIMES;
    } else if (summary.isEmpty() && placeholder != null) {
      textReason = TextFormat.TextReason.PLACEHOLDERS;
    }
    if (textReason != null) {
      type = SqlType.VARCHAR;
    }
    boolean altersQuotedNumber =
        type.isFloatingPoint()
            ? minimumQuotedScale < Integer.MAX_VALUE
            : type.getKind() == SqlType.Kind.DECIMAL && minimumQuotedScale < summary.getScale();
    if (altersQuotedNumber && areAllCellsQuoted && !mergesQuotedTexts) {
      ambiguity =
          "every cell is quoted, so its numbers may be amounts, or codes that %s would alter. For amounts, pass %s"
              .formatted(type, options.formatTypeArgument(name, type));
    } else if (!altersQuotedNumber) {
      findValueAmbiguity(type).ifPresent(reason -> ambiguity = reason);
    }
    return altersQuotedNumber ? SqlType.VARCHAR : type;
  }

  private Optional<String> findValueAmbiguity(SqlType type) {
    if (units.size() == 1 && !units.contains("")) {
      return Optional.of(
          "its numbers have a unit, as in '%s', and would be compared as text. Save plain numbers"
              .formatted(quantity));
    }
    if (word != null && amountSurplus > 0) {
      return Optional.of("most values are amounts, but '" + word + "' is not. Correct it");
    }
    if (hasNegativeNumber && hasOnlySignedTexts && plusText != null) {
      return Optional.of(
          "'%s' may be a code, or a number like its negative values. For numbers, pass %s"
              .formatted(plusText, options.formatTypeArgument(name, "DECIMAL(P,S)")));
    }
    if (type.equals(SqlType.VARCHAR)) {
      return Optional.empty();
    }
    if (version != null) {
      return Optional.of(
          "'%s' may be a version or a date. For a date, pass %s"
              .formatted(version, options.formatTypeArgument(name, "DATE")));
    }
    if (submicrosecondText != null) {
      return Optional.of(
          "'%s' has digits below a microsecond, which %s would drop. Keep the text, and cast it in the query"
              .formatted(submicrosecondText, type));
    }
    if (placeholder != null) {
      return Optional.of(
          "'%s' may be text or a missing value. If it is missing, pass %s"
              .formatted(placeholder, options.formatArgument("null=" + placeholder)));
    }
    return type.equals(SqlType.TIMESTAMPTZ) && summary.isMixed()
        ? Optional.of(
            "only some values have a UTC offset. To read the others in the job's time zone, pass "
                + options.formatTypeArgument(name, "TIMESTAMPTZ"))
        : Optional.empty();
  }

  /** Returns, after {@link #chooseType}, the message that refuses a query of this column. */
  Optional<String> findAmbiguity() {
    return Optional.ofNullable(ambiguity)
        .map(
            reason ->
                "Column '%s' of CSV input '%s' is ambiguous: %s. To keep the text, pass %s"
                    .formatted(
                        name,
                        options.inputName(),
                        reason,
                        options.formatTypeArgument(name, SqlType.VARCHAR)));
  }

  /** Returns, after {@link #chooseType}, what the values outside the sample must confirm. */
  Optional<TextFormat.TextReason> findTextReason() {
    return Optional.ofNullable(textReason).filter(reason -> ambiguity == null);
  }
}
