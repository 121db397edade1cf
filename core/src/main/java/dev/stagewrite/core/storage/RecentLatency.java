package dev.stagewrite.core.storage;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** The longest recent latency of a client's small requests, which decays with time. Thread-safe. */
final class RecentLatency {
  private static final long HALF_LIFE_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** A latency below this extends no timeout. */
  private static final long MINIMUM_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final LongSupplier nanoClock;
  private long peakNanos;
  private long recordedAtNanos;

  RecentLatency(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    recordedAtNanos = nanoClock.getAsLong();
  }

  void recordLatency(long latencyNanos) {
    if (latencyNanos >= MINIMUM_NANOS) {
      synchronized (this) {
        peakNanos = Math.max(getNanos(), latencyNanos);
        recordedAtNanos = nanoClock.getAsLong();
      }
    }
  }

  synchronized long getNanos() {
    double halfLifeCount = (double) (nanoClock.getAsLong() - recordedAtNanos) / HALF_LIFE_NANOS;
    return (long) (peakNanos * Math.pow(0.5, halfLifeCount));
  }
}
