package dev.stagewrite.planner.source;

import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.input.text.DirectoryValue;
import dev.stagewrite.parquet.predicate.ValueRange;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Compares the statistics of a stored column with the value of a directory of the same name. */
final class DirectoryConflicts {

  private DirectoryConflicts() {}

  /**
   * Returns whether {@code range} proves that no row has the value {@code text}, which is null for
   * NULL. A bound need not be a stored value: it can be truncated, or an unused label of an enum.
   */
  static boolean hasOtherValue(ValueRange range, SqlType type, @Nullable String text) {
    if (text == null) {
      // The directory of NULL can also hold empty strings and NaN, so its rows are read.
      return false;
    }
    if (!range.mayHaveValue()) {
      return !allowsNull(text);
    }
    Object value = ValueRange.ofConstant(type, text).lower();
    return !allowsNull(text) && (isLess(value, range.lower()) || isLess(range.upper(), value));
  }

  /** Returns whether {@code range} proves that every row has the value {@code text}. */
  static boolean hasOnlyValue(ValueRange range, SqlType type, @Nullable String text) {
    if (text == null || !range.mayHaveValue()) {
      return !range.mayHaveValue() && (text == null || allowsNull(text));
    }
    Object value = ValueRange.ofConstant(type, text).lower();
    return value != null
        && !range.mayHaveNull()
        && Stream.of(range.lower(), range.upper())
            .allMatch(
                bound ->
                    bound != null
                        && bound.getClass() == value.getClass()
                        && ValueRange.compareBounds(bound, value) == 0);
  }

  /** Returns whether a file may store NULL below a directory with the value {@code text}. */
  static boolean allowsNull(String text) {
    return DirectoryValue.NULL_TEXTS.contains(text.toLowerCase(Locale.ROOT));
  }

  private static boolean isLess(@Nullable Object left, @Nullable Object right) {
    return left != null
        && right != null
        && left.getClass() == right.getClass()
        && ValueRange.compareBounds(left, right) < 0;
  }
}
