package dev.stagewrite.planner.estimate;

import dev.stagewrite.parquet.predicate.ValueRange;
import java.math.BigDecimal;

/**
 * What is known about the values of one column, before any filter.
 *
 * @param distinctCount a generous estimate of the number of distinct values
 * @param localDistinctFraction the distinct values for each row of one row group; 0 if unknown
 * @param storedBytes the compressed size of a value
 * @param decodedBytes the size of a value in the engine's memory
 * @param range the bounds of the values in the sampled files
 * @param isClustered whether a row group holds a small part of the values, so that pruning removes
 *     most rows that fail a comparison with a constant
 */
public record ColumnEstimate(
    double distinctCount,
    double localDistinctFraction,
    double storedBytes,
    double decodedBytes,
    ValueRange range,
    boolean isClustered) {
  /** The estimate of a column without statistics. */
  static final ColumnEstimate UNKNOWN =
      new ColumnEstimate(
          Double.POSITIVE_INFINITY, 0, 4, 16, new ValueRange(null, null, true, true));

  /** Creates the estimate of a column that is not clustered. */
  public ColumnEstimate(
      double distinctCount,
      double localDistinctFraction,
      double storedBytes,
      double decodedBytes,
      ValueRange range) {
    this(distinctCount, localDistinctFraction, storedBytes, decodedBytes, range, false);
  }

  /** Returns the distance between the bounds, for a date or timestamp in seconds; else infinity. */
  static double measureSpan(ValueRange range) {
    return range.lower() instanceof BigDecimal lower && range.upper() instanceof BigDecimal upper
        ? upper.subtract(lower).abs().doubleValue()
        : Double.POSITIVE_INFINITY;
  }

  ColumnEstimate withDistinctCount(double count) {
    return new ColumnEstimate(
        count, localDistinctFraction, storedBytes, decodedBytes, range, isClustered);
  }
}
