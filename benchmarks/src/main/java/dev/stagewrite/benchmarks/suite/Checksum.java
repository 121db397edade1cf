package dev.stagewrite.benchmarks.suite;

import java.math.BigInteger;
import java.util.List;
import java.util.stream.IntStream;

/**
 * An order-independent digest of rows.
 *
 * @param hashSum the sum of the hashes of each row's exact columns
 * @param weightedSums the sum of each floating-point column, weighted by that hash
 */
record Checksum(long rowCount, BigInteger hashSum, List<Double> weightedSums) {
  /** Spark rounds the average and the quotient of decimals to six fractional digits. */
  private static final double RELATIVE_TOLERANCE = 1e-4;

  static Checksum parse(List<String> values) {
    return new Checksum(
        Long.parseLong(values.get(0)),
        new BigInteger(values.get(1)),
        values.stream().skip(2).map(Double::valueOf).toList());
  }

  Checksum addChecksum(Checksum other) {
    return new Checksum(
        rowCount + other.rowCount,
        hashSum.add(other.hashSum),
        IntStream.range(0, weightedSums.size())
            .mapToObj(index -> weightedSums.get(index) + other.weightedSums.get(index))
            .toList());
  }

  boolean matchesChecksum(Checksum other) {
    return rowCount == other.rowCount
        && hashSum.equals(other.hashSum)
        && IntStream.range(0, weightedSums.size())
            .allMatch(
                index ->
                    Math.abs(weightedSums.get(index) - other.weightedSums.get(index))
                        <= RELATIVE_TOLERANCE * Math.abs(weightedSums.get(index)));
  }
}
