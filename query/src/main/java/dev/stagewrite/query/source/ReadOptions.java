package dev.stagewrite.query.source;

import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * How the types of Parquet files become those of an input.
 *
 * @param keepsNanoseconds selects, by name, the columns that keep a nanosecond type even if their
 *     bounds are whole microseconds. Any other is read in microseconds, and a finer value fails
 * @param isTextDirectory selects, by name, the directory columns for which no type is inferred
 */
public record ReadOptions(Predicate<String> keepsNanoseconds, Predicate<String> isTextDirectory) {
  public static final ReadOptions DEFAULT = new ReadOptions(false, name -> false);

  /** {@code supportsNanoseconds} tells whether the output can store nanoseconds. */
  public ReadOptions(boolean supportsNanoseconds, Predicate<String> isTextDirectory) {
    this(name -> supportsNanoseconds, isTextDirectory);
  }

  /**
   * Also keeps the nanoseconds of a column that {@code sql} casts to a timestamp, so that the cast
   * can drop them. A wrong match changes a type, but no value.
   */
  public static ReadOptions ofQuery(boolean supportsNanoseconds, String sql) {
    return new ReadOptions(
        name ->
            supportsNanoseconds
                || Pattern.compile(
                        "(?i)(?<!\\w)" + Pattern.quote(name) + "\"?\\s*(::|AS\\s)\\s*TIMESTAMP")
                    .matcher(sql)
                    .find(),
        name -> false);
  }
}
