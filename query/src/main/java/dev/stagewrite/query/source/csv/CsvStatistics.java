package dev.stagewrite.query.source.csv;

import java.math.BigDecimal;
import java.util.stream.DoubleStream;

/** The statistics that a spreadsheet may print below a column of amounts. */
record CsvStatistics(
    long count, double minimum, double maximum, double mean, double squaredDeviationSum) {
  static final CsvStatistics EMPTY =
      new CsvStatistics(0, Double.POSITIVE_INFINITY, Double.NEGATIVE_INFINITY, 0, 0);

  private static final double MINIMUM_RELATIVE_TOLERANCE = 1e-9;
  private static final double MAXIMUM_RELATIVE_TOLERANCE = 0.01;

  /** Applies Welford's update. */
  CsvStatistics addAmount(double amount) {
    double nextMean = mean + (amount - mean) / (double) (count + 1);
    return new CsvStatistics(
        count + 1,
        Math.min(minimum, amount),
        Math.max(maximum, amount),
        nextMean,
        squaredDeviationSum + (amount - mean) * (amount - nextMean));
  }

  /** Returns whether {@code amount} is a rounded statistic of at least two amounts. */
  boolean containsAmount(BigDecimal amount) {
    return count > 1
        && containsRoundedAmount(
            DoubleStream.concat(
                DoubleStream.of((double) count, minimum, maximum, mean), computeDeviations()),
            amount);
  }

  /** Returns the standard deviations of a population and of a sample. */
  DoubleStream computeDeviations() {
    return DoubleStream.of(
        Math.sqrt(squaredDeviationSum / (double) count),
        Math.sqrt(squaredDeviationSum / (double) (count - 1)));
  }

  static boolean containsRoundedAmount(DoubleStream statistics, BigDecimal amount) {
    double value = amount.doubleValue();
    double tolerance =
        Math.min(amount.ulp().doubleValue() / 2, Math.abs(value) * MAXIMUM_RELATIVE_TOLERANCE)
            + Math.abs(value) * MINIMUM_RELATIVE_TOLERANCE;
    return statistics.anyMatch(statistic -> Math.abs(statistic - value) <= tolerance);
  }
}
