package dev.stagewrite.cluster.scheduling;

import dev.stagewrite.cluster.messages.WorkerMessage;

/**
 * What the recent batches of one job took, and the prefetch depth and straggler threshold that
 * follow from it.
 */
final class BatchTimings {
  private static final int MINIMUM_DEPTH = 2;
  private static final int MAXIMUM_DEPTH = 32;
  private static final double PREFETCH_BYTES_PER_SLOT = 256e6;
  private static final double STRAGGLER_FACTOR = 1.5;
  private static final double STRAGGLER_MARGIN_NANOS = 100e6;
  private final RollingMedian computeNanos = new RollingMedian(1);
  private final RollingMedian latencyNanos = new RollingMedian(0);
  private final RollingMedian inputBytes = new RollingMedian(1);

  /** Until a batch has finished, an attempt is a straggler after one and a half minutes. */
  private final RollingMedian attemptNanos = new RollingMedian(60e9);

  /**
   * Adds the sample of an attempt that was assigned {@code elapsedNanos} ago, and returns how many
   * times slower than the median it computed.
   */
  double addComputed(WorkerMessage.Computed computed, long elapsedNanos) {
    computeNanos.addSample((double) Math.max(1, computed.computeNanos()));
    latencyNanos.addSample(
        (double) Math.max(0, elapsedNanos - computed.computeNanos() - computed.waitNanos()));
    inputBytes.addSample((double) Math.max(1, computed.inputSizeBytes()));
    return (double) computed.computeNanos()
        / computeNanos.getMedian()
        / Math.max(1, (double) computed.inputSizeBytes() / inputBytes.getMedian());
  }

  void addAttemptDuration(long nanos) {
    attemptNanos.addSample((double) nanos);
  }

  /**
   * Returns how many batches a slot must hold so that computing covers the round trip and the fetch
   * of the next ones.
   */
  int getDepth() {
    double neededDepth = 1 + Math.ceil(2 * latencyNanos.getMedian() / computeNanos.getMedian());
    double limit = Math.min(MAXIMUM_DEPTH, PREFETCH_BYTES_PER_SLOT / inputBytes.getMedian());
    return Math.max(MINIMUM_DEPTH, (int) Math.min(neededDepth, limit));
  }

  long getStragglerThresholdNanos() {
    return (long) (STRAGGLER_FACTOR * attemptNanos.getMedian() + STRAGGLER_MARGIN_NANOS);
  }
}
