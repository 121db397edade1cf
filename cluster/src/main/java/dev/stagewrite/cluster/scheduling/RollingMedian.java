package dev.stagewrite.cluster.scheduling;

import java.util.Arrays;

/** The median of the most recent samples. */
final class RollingMedian {
  private static final int WINDOW_SIZE = 63;
  private static final int UPDATE_INTERVAL = 16;
  private final double[] samples = new double[WINDOW_SIZE];
  private long sampleCount;
  private double median;

  RollingMedian(double initialValue) {
    median = initialValue;
  }

  void addSample(double value) {
    samples[(int) (sampleCount++ % WINDOW_SIZE)] = value;
    if (sampleCount <= WINDOW_SIZE || sampleCount % UPDATE_INTERVAL == 0) {
      double[] sorted = Arrays.copyOf(samples, (int) Math.min(sampleCount, WINDOW_SIZE));
      Arrays.sort(sorted);
      median = sorted[sorted.length / 2];
    }
  }

  double getMedian() {
    return median;
  }
}
