package dev.stagewrite.cluster.scheduling;

import dev.stagewrite.cluster.messages.WorkerMessage;

/**
 * What the recent batches of one stage of a job took, and the prefetch depth and straggler
 * threshold that follow from it. Durations are stored per byte of input, because the batches differ
 * in size.
 */
final class BatchTimings {
  private static final int MINIMUM_DEPTH = 2;
  private static final int MAXIMUM_DEPTH = 32;
  private static final double PREFETCH_BYTES_PER_SLOT = 256e6;

  /**
   * Bounds the depth times the cluster's slots. On a saturated store, more prefetch only raises the
   * latency, which would raise the depth again.
   */
  private static final int PREFETCH_BATCHES_PER_CLUSTER = 1024;

  /** The input size that takes about as long as a batch's requests and statements. */
  private static final double FIXED_COST_BYTES = 2e6;

  private static final double PEAK_DECAY_FACTOR = 0.95;
  private static final double STRAGGLER_FACTOR = 2;
  private static final double STRAGGLER_MARGIN_NANOS = 100e6;
  private static final double INITIAL_STRAGGLER_THRESHOLD_NANOS = 90e9;

  /** Gives a larger batch as much time for each byte as one of 180 MB has in that threshold. */
  private static final double INITIAL_NANOS_PER_BYTE = 500;

  private static final double INITIAL_UPLOAD_THRESHOLD_NANOS = 10e9;

  private final RollingQuartiles costBytes = new RollingQuartiles(FIXED_COST_BYTES);
  private final RollingQuartiles computeNanosPerByte = new RollingQuartiles(1);

  /** The round trip to the worker, and the fetch. */
  private final RollingQuartiles latencyNanosPerByte = new RollingQuartiles(0);

  /** From taking a slot until the report. */
  private final RollingQuartiles attemptNanosPerByte = new RollingQuartiles(0);

  /** A decaying maximum that includes prefetched batches, because a job starts with small ones. */
  private double peakCostBytes;

  void addInputSize(Delivery attempt) {
    peakCostBytes = Math.max(peakCostBytes * PEAK_DECAY_FACTOR, getCostBytes(attempt));
  }

  /**
   * Adds the sample of an attempt that has released its slot, and returns how many times slower
   * than the median it computed.
   */
  double addComputed(Delivery attempt, WorkerMessage.Computed computed, long nowNanos) {
    double cost = getCostBytes(attempt);
    double computeSample = (double) Math.max(1, computed.computeNanos()) / cost;
    long latencyNanos =
        nowNanos - attempt.assignedAtNanos - computed.computeNanos() - computed.waitNanos();
    costBytes.addSample(cost);
    computeNanosPerByte.addSample(computeSample);
    latencyNanosPerByte.addSample((double) Math.max(0, latencyNanos) / cost);
    return computeSample / computeNanosPerByte.getMedian();
  }

  void addStaged(Delivery attempt, long nowNanos) {
    attemptNanosPerByte.addSample(
        (double) (nowNanos - attempt.startedAtNanos) / getCostBytes(attempt));
  }

  /** Returns how many times longer than the median an unfinished attempt has taken so far. */
  double measureMinimumSlowdown(Delivery attempt, long nowNanos) {
    return attemptNanosPerByte.isEmpty()
        ? 1
        : (double) (nowNanos - attempt.startedAtNanos)
            / getCostBytes(attempt)
            / Math.max(Double.MIN_NORMAL, attemptNanosPerByte.getMedian());
  }

  /** Returns the median time in a slot, which is infinite until a batch has computed. */
  double getComputeNanos() {
    return computeNanosPerByte.isEmpty()
        ? Double.POSITIVE_INFINITY
        : computeNanosPerByte.getMedian() * costBytes.getMedian();
  }

  /** Returns the median time of the round trip and the fetch. */
  double getLatencyNanos() {
    return latencyNanosPerByte.getMedian() * costBytes.getMedian();
  }

  /**
   * Returns how many batches a slot must hold so that computing covers the round trip and the fetch
   * of the next ones.
   */
  int getDepth(int slotCount) {
    double neededDepth =
        1 + Math.ceil(2 * latencyNanosPerByte.getMedian() / computeNanosPerByte.getMedian());
    double countLimit = Math.min(MAXIMUM_DEPTH, (double) PREFETCH_BATCHES_PER_CLUSTER / slotCount);
    double limit =
        Math.min(
            countLimit, PREFETCH_BYTES_PER_SLOT / Math.max(peakCostBytes, costBytes.getMedian()));
    return Math.max(MINIMUM_DEPTH, (int) Math.min(neededDepth, limit));
  }

  /**
   * Returns the running time from which {@code attempt} is an outlier, given its size and its
   * worker's speed. A saturated store widens the distribution, and so raises the threshold.
   */
  double getStragglerThresholdNanos(Delivery attempt) {
    if (attemptNanosPerByte.isEmpty()) {
      return Math.max(
          INITIAL_STRAGGLER_THRESHOLD_NANOS, INITIAL_NANOS_PER_BYTE * getCostBytes(attempt));
    }
    double nanosPerByte =
        Math.max(
                STRAGGLER_FACTOR * attemptNanosPerByte.getMedian(),
                attemptNanosPerByte.getOutlierBound())
            + latencyNanosPerByte.getMedian()
            + Math.max(0, attempt.worker.getSlowdown() - 1) * computeNanosPerByte.getMedian();
    return nanosPerByte * getCostBytes(attempt) + STRAGGLER_MARGIN_NANOS;
  }

  /**
   * Returns whether {@code attempt} has uploaded for too long, while the stage has no staged batch
   * to compare it with. A duplicate repeats the fetch and the computation, so the upload gets at
   * least as much time as those took.
   */
  boolean isInitialUploadOverdue(Delivery attempt, long nowNanos) {
    return attemptNanosPerByte.isEmpty()
        && (double) attempt.getUploadNanos(nowNanos)
            > Math.max(
                    INITIAL_UPLOAD_THRESHOLD_NANOS,
                    (double) (attempt.computedAtNanos - attempt.startedAtNanos))
                + INITIAL_NANOS_PER_BYTE * (double) attempt.outputSizeBytes;
  }

  /**
   * Returns whether a median worker would fetch and compute the batch before the worker of {@code
   * attempt} has computed it. That worker's fetch is taken to be as slow as its computation.
   */
  boolean isRestartFaster(Delivery attempt, long nowNanos) {
    double savedNanosPerByte =
        (attempt.worker.getSlowdown() - 1)
            * (computeNanosPerByte.getMedian() + latencyNanosPerByte.getMedian());
    return (double) (nowNanos - attempt.startedAtNanos) < savedNanosPerByte * getCostBytes(attempt);
  }

  private double getCostBytes(Delivery attempt) {
    Long sizeBytes = attempt.inputSizeBytes;
    return sizeBytes == null ? costBytes.getMedian() : sizeBytes.doubleValue() + FIXED_COST_BYTES;
  }
}
