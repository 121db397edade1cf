package dev.stagewrite.core.storage;

import java.util.OptionalDouble;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Decides when a large transfer would end much earlier if it started again at another replica
 * (journal/store-load-balancing.md). Thread-safe.
 */
final class TransferMonitor {
  /** A repetition must promise this factor, and {@link #MINIMUM_GAIN_SECONDS} more. */
  private static final double MINIMUM_SPEEDUP = 2;

  private static final double MINIMUM_GAIN_SECONDS = 0.5;

  /** A node refuses a transfer that has waited for this long. */
  private static final double QUEUE_SECONDS = 1;

  /** The times after the first byte from which a transfer's rate is measured, and judged. */
  enum Direction {
    DOWNLOAD(0, 1),
    /** An upload first fills the buffers, and may then wait until a lagging replica is dropped. */
    UPLOAD(0.5, 2);

    private final double startSeconds;
    private final double decisionSeconds;

    Direction(double startSeconds, double decisionSeconds) {
      this.startSeconds = startSeconds;
      this.decisionSeconds = decisionSeconds;
    }
  }

  private final LongSupplier nanoClock;
  private final Direction direction;
  private final long sizeBytes;
  private final Supplier<OptionalDouble> typicalRate;
  private final double decisionSeconds;
  private final long startNanos;
  private long firstByteAtNanos;
  private long transferredBytes;
  private long unmeasuredBytes;
  private boolean isAbandoned;

  /**
   * Starts the measurement.
   *
   * @param moveCount the abandoned attempts of the call, each of which delays the decision
   * @param typicalRate gives the bytes per second of a repetition, or empty to prevent one
   */
  TransferMonitor(
      LongSupplier nanoClock,
      Direction direction,
      long sizeBytes,
      int moveCount,
      Supplier<OptionalDouble> typicalRate) {
    this.nanoClock = nanoClock;
    this.direction = direction;
    this.sizeBytes = sizeBytes;
    this.typicalRate = typicalRate;
    decisionSeconds = direction.decisionSeconds * (1 + moveCount);
    startNanos = nanoClock.getAsLong();
  }

  synchronized void recordProgress(long byteCount) {
    if (transferredBytes == 0) {
      firstByteAtNanos = nanoClock.getAsLong();
    }
    transferredBytes += byteCount;
    if (getSecondsSince(firstByteAtNanos) < direction.startSeconds) {
      unmeasuredBytes = transferredBytes;
    }
  }

  /** Returns false for a transfer that has failed or was refused. */
  synchronized boolean hasSample() {
    return isAbandoned || transferredBytes >= sizeBytes;
  }

  /** Returns the mean rate since the start of the request. */
  synchronized double getBytesPerSecond() {
    return (double) transferredBytes / getSecondsSince(startNanos);
  }

  /**
   * Returns whether the caller must cancel the transfer. An upload whose last byte is sent is never
   * cancelled, because the store could still commit it.
   */
  synchronized boolean abandonIfSlow() {
    // A request that leaves a node's queue would have to wait at the end of another.
    double elapsedSeconds =
        transferredBytes == 0
            ? getSecondsSince(startNanos) - QUEUE_SECONDS
            : getSecondsSince(firstByteAtNanos);
    if (transferredBytes >= sizeBytes || elapsedSeconds < decisionSeconds / 2) {
      return false;
    }
    double remainingSeconds =
        (double) (sizeBytes - transferredBytes)
            * (elapsedSeconds - direction.startSeconds)
            / (double) (transferredBytes - unmeasuredBytes);
    if (remainingSeconds > MINIMUM_GAIN_SECONDS) {
      // The supplier may have to ask the store, so it is called before its result is needed.
      double restartSeconds = (double) sizeBytes / typicalRate.get().orElse(0);
      isAbandoned |=
          elapsedSeconds >= decisionSeconds
              && remainingSeconds > MINIMUM_SPEEDUP * restartSeconds + MINIMUM_GAIN_SECONDS;
    }
    return isAbandoned;
  }

  synchronized boolean isAbandoned() {
    return isAbandoned;
  }

  private double getSecondsSince(long timeNanos) {
    return (double) (nanoClock.getAsLong() - timeNanos) / 1e9;
  }
}
