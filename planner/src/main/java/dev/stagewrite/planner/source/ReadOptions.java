package dev.stagewrite.planner.source;

import java.util.function.Predicate;

/**
 * How the types of Parquet files become those of an input.
 *
 * @param keepsNanoseconds whether a column keeps a nanosecond type even if its bounds are whole
 *     microseconds. Otherwise it is read in microseconds, and a finer value fails
 * @param isTextDirectory selects, by name, the directory columns for which no type is inferred
 */
public record ReadOptions(boolean keepsNanoseconds, Predicate<String> isTextDirectory) {
  public static final ReadOptions DEFAULT = new ReadOptions(false, name -> false);
}
