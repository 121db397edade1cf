package dev.stagewrite.planner.source.text;

import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.input.text.CanonicalText;
import dev.stagewrite.input.text.ValueConversions;
import dev.stagewrite.input.text.ValueFormat;
import java.math.BigDecimal;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the type that holds a set of parsed values without loss. */
final class ValueSummary {
  private static final int INT64_PRECISION = 18;
  private static final int MAXIMUM_DOUBLE_INTEGER_DIGITS = 15;

  /** Values outside a sample may be a thousand times as large as those in it. */
  private static final int RESERVED_INTEGER_DIGITS = 3;

  /** Amounts and rates have at most this scale. More digits, if they vary, are computed values. */
  private static final int MAXIMUM_AMOUNT_SCALE = 6;

  /** A computed value outside a sample may be a million times as small as those in it. */
  private static final int RESERVED_SCALE = 6;

  private final Set<String> valueTypes = new TreeSet<>();
  private int integerDigitCount;
  private int scale;
  private int minimumScale = Integer.MAX_VALUE;
  private boolean fitsDouble = true;

  /** Returns the number of digits after the decimal point. */
  static int measureScale(ValueFormat.Value value) {
    int pointIndex = value.text().indexOf('.');
    return pointIndex < 0 ? 0 : value.text().length() - pointIndex - 1;
  }

  /**
   * Returns whether {@code type} prints each of {@code texts} unchanged. A decimal outside an
   * incomplete sample often has another scale.
   */
  static boolean isCanonical(SqlType type, Stream<String> texts, boolean isComplete) {
    return switch (type.getKind()) {
      case BIGINT, DATE -> texts.noneMatch(text -> CanonicalText.isRespelled(type, text));
      case DECIMAL ->
          isComplete
              && texts.allMatch(
                  Pattern.compile("-?(0|[1-9]\\d*)\\.\\d{" + type.getScale() + "}")
                      .asMatchPredicate());
      default -> false;
    };
  }

  /** Adds a value, or text if {@code value} is null. */
  void addValue(ValueFormat.@Nullable Value value) {
    valueTypes.add(value == null ? "VARCHAR" : value.type());
    if (value == null || !value.isNumber()) {
      return;
    }
    int digitCount = (value.text() + ".").indexOf('.') - (value.text().startsWith("-") ? 1 : 0);
    integerDigitCount = Math.max(integerDigitCount, digitCount);
    scale = Math.max(scale, measureScale(value));
    minimumScale = Math.min(minimumScale, measureScale(value));
    if (value.text().length() > MAXIMUM_DOUBLE_INTEGER_DIGITS) {
      // Longer integers are identifiers.
      fitsDouble &=
          (value.type().equals("DOUBLE") || digitCount <= MAXIMUM_DOUBLE_INTEGER_DIGITS)
              && ValueConversions.fitsDouble(new BigDecimal(value.text()));
    }
  }

  boolean isEmpty() {
    return valueTypes.isEmpty();
  }

  boolean hasText() {
    return valueTypes.contains("VARCHAR");
  }

  /** Returns whether the values have several types, such as timestamps with and without offsets. */
  boolean isMixed() {
    return valueTypes.size() > 1;
  }

  int getScale() {
    return scale;
  }

  /** Returns the type, with room for further values unless the sample {@code isComplete}. */
  SqlType inferType(boolean isComplete) {
    String types = String.join(" ", valueTypes);
    return switch (types) {
      case "" -> SqlType.NULL;
      case "BOOLEAN", "DATE", "TIME", "TIMESTAMP" -> SqlType.parse(types);
      case "DATE TIMESTAMP" -> SqlType.TIMESTAMP;
      case "TIMESTAMPTZ",
          "DATE TIMESTAMPTZ",
          "TIMESTAMP TIMESTAMPTZ",
          "DATE TIMESTAMP TIMESTAMPTZ" ->
          SqlType.TIMESTAMPTZ;
      case "DOUBLE", "DECIMAL DOUBLE" ->
          fitsDouble
              ? SqlType.of(SqlType.Kind.DOUBLE)
              : scale > 0 ? inferExactType(isComplete) : SqlType.VARCHAR;
      case "DECIMAL" -> inferExactType(isComplete);
      default -> SqlType.VARCHAR;
    };
  }

  /** Returns whether the values are integers that {@code DECIMAL(38,0)} holds. */
  boolean hasOnlyDecimalIntegers() {
    return valueTypes.equals(Set.of("DECIMAL"))
        && scale == 0
        && integerDigitCount <= Column.MAXIMUM_DECIMAL_PRECISION;
  }

  private SqlType inferExactType(boolean isComplete) {
    if (scale == 0) {
      // Longer integers are identifiers.
      return integerDigitCount <= INT64_PRECISION ? SqlType.BIGINT : SqlType.VARCHAR;
    }
    if (integerDigitCount + scale > Column.MAXIMUM_DECIMAL_PRECISION) {
      return SqlType.VARCHAR;
    }
    int digitCount = integerDigitCount + (isComplete ? 0 : RESERVED_INTEGER_DIGITS);
    int typeScale = scale;
    if (!isComplete && scale > MAXIMUM_AMOUNT_SCALE && minimumScale < scale) {
      typeScale =
          Math.max(
              scale,
              Math.min(scale + RESERVED_SCALE, Column.MAXIMUM_DECIMAL_PRECISION - digitCount));
    }
    return SqlType.ofDecimal(
        digitCount + typeScale <= INT64_PRECISION
            ? INT64_PRECISION
            : Column.MAXIMUM_DECIMAL_PRECISION,
        typeScale);
  }
}
