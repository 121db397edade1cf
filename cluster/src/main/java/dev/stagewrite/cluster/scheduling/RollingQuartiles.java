package dev.stagewrite.cluster.scheduling;

import java.util.Arrays;

/** The quartiles of the most recent samples. */
final class RollingQuartiles {
  private static final int WINDOW_SIZE = 63;
  private static final int UPDATE_INTERVAL = 16;
  private final double[] samples = new double[WINDOW_SIZE];
  private long sampleCount;
  private double[] sorted;

  RollingQuartiles(double initialValue) {
    sorted = new double[] {initialValue};
  }

  void addSample(double value) {
    samples[(int) (sampleCount++ % WINDOW_SIZE)] = value;
    if (sampleCount <= WINDOW_SIZE || sampleCount % UPDATE_INTERVAL == 0) {
      sorted = Arrays.copyOf(samples, (int) Math.min(sampleCount, WINDOW_SIZE));
      Arrays.sort(sorted);
    }
  }

  boolean isEmpty() {
    return sampleCount == 0;
  }

  double getMedian() {
    return sorted[sorted.length / 2];
  }

  /** Returns Tukey's outer fence: the third quartile plus three interquartile ranges. */
  double getOutlierBound() {
    double thirdQuartile = sorted[3 * sorted.length / 4];
    return thirdQuartile + 3 * (thirdQuartile - sorted[sorted.length / 4]);
  }
}
