package dev.stagewrite.query.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stagewrite.query.predicate.ValueRange;
import dev.stagewrite.query.source.csv.CsvConversions;
import dev.stagewrite.query.type.SqlType;
import java.math.BigDecimal;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Compares the statistics of a stored column with the value of a directory of the same name. */
final class DirectoryConflicts {
  /** No writer truncates a bound to fewer bytes. */
  private static final int MINIMUM_TRUNCATED_BYTES = 12;

  private DirectoryConflicts() {}

  /**
   * Returns whether {@code range} shows a value other than {@code text}, which is null for NULL.
   */
  static boolean hasOtherValue(ValueRange range, SqlType type, @Nullable String text) {
    if (text == null) {
      // Hive and Spark give an empty string the directory of NULL.
      return range.upper() instanceof BigDecimal
          || (range.upper() instanceof byte[] bytes && bytes.length > 0);
    }
    if (!range.mayHaveValue()) {
      return !allowsNull(text);
    }
    Object value = ValueRange.ofConstant(type, text).lower();
    return value != null
        && (isDifferent(range.lower(), value) || isDifferent(range.upper(), value));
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
    return CsvConversions.NULL_DIRECTORY_TEXTS.contains(text.toLowerCase(Locale.ROOT));
  }

  private static boolean isDifferent(@Nullable Object bound, Object value) {
    if (bound instanceof byte[] bytes && value instanceof byte[] expected) {
      String text = new String(bytes, UTF_8);
      // The last character of a truncated upper bound is incremented.
      boolean mayBeTruncated =
          bytes.length >= MINIMUM_TRUNCATED_BYTES && bytes.length < expected.length;
      return mayBeTruncated
          ? !new String(expected, UTF_8)
              .startsWith(text.substring(0, text.offsetByCodePoints(text.length(), -1)))
          : ValueRange.compareBounds(bound, value) != 0;
    }
    return bound instanceof BigDecimal
        && value instanceof BigDecimal
        && ValueRange.compareBounds(bound, value) != 0;
  }
}
