package dev.stagewrite.core.storage;

import java.util.Arrays;
import java.util.OptionalDouble;
import java.util.stream.DoubleStream;

/** The bytes per second of a client's latest transfers in one direction. Thread-safe. */
final class RecentRates {
  private final double[] samples = new double[32];
  private long sampleCount;

  synchronized void addSample(double bytesPerSecond) {
    samples[(int) (sampleCount++ % samples.length)] = bytesPerSecond;
  }

  synchronized OptionalDouble findMedian() {
    return findMedian(Arrays.stream(samples).limit(sampleCount));
  }

  /** Returns the higher median of the positive {@code rates}. */
  static OptionalDouble findMedian(DoubleStream rates) {
    double[] sorted = rates.filter(rate -> rate > 0).sorted().toArray();
    return sorted.length == 0
        ? OptionalDouble.empty()
        : OptionalDouble.of(sorted[sorted.length / 2]);
  }
}
