package dev.stagewrite.core.storage;

import dev.stagewrite.core.Sleeper;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.apache.hc.core5.concurrent.Cancellable;
import org.jspecify.annotations.Nullable;

/**
 * Cancels one attempt when it stops making progress, or when its thread is interrupted. A socket
 * timeout would not do: it does not apply to a write, which blocks for ever if the peer is paused.
 *
 * <p>A busy store can starve one connection for seconds, and repeating the request would add to its
 * load. So an attempt continues while its endpoint answers other requests or probes: a large
 * transfer for 30 s more, and a small request for a multiple of the recent latency.
 */
final class StallTimer implements AutoCloseable {
  private static final long CHECK_INTERVAL_MILLIS = 50;
  // An attempt fails if it transfers fewer bytes than this per timeout.
  private static final long MINIMUM_BYTES_PER_TIMEOUT = 256 << 10;
  // The store gets one further timeout for each such amount that it must make durable.
  private static final long SYNCED_BYTES_PER_TIMEOUT = 8 << 20;
  // The further time for which an attempt may stall at an endpoint that answers.
  private static final long BUSY_LIMIT_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final int BUSY_LATENCY_FACTOR = 4;
  private static final Set<StallTimer> ACTIVE_TIMERS = ConcurrentHashMap.newKeySet();

  static {
    Thread thread =
        new Thread(
            () -> {
              while (true) {
                Sleeper.SYSTEM.sleep(Duration.ofMillis(CHECK_INTERVAL_MILLIS));
                ACTIVE_TIMERS.forEach(StallTimer::cancelIfStalled);
              }
            },
            "s3-stall-timer");
    thread.setDaemon(true);
    thread.start();
  }

  /**
   * The signs of life of an attempt's endpoint.
   *
   * @param latencyNanos see {@link RecentLatency}
   */
  record Liveness(
      LongSupplier answeredAtNanos,
      Runnable startProbe,
      LongSupplier latencyNanos,
      boolean isLargeTransfer) {}

  private final LongSupplier nanoClock;
  private final @Nullable Liveness liveness;
  private volatile long progressedAtNanos;
  private volatile boolean wasEndpointAlive;
  private volatile long stalledMillis;
  private final Thread owner = Thread.currentThread();
  private final Cancellable request;
  private final long timeoutNanos;
  private volatile long deadlineNanos;
  private volatile boolean isSuspended;
  private volatile @Nullable TransferMonitor monitor;
  private long bytesSinceExtension;

  StallTimer(
      LongSupplier nanoClock, Cancellable request, Duration timeout, @Nullable Liveness liveness) {
    this.nanoClock = nanoClock;
    progressedAtNanos = nanoClock.getAsLong();
    this.liveness = liveness;
    this.request = request;
    timeoutNanos = timeout.toNanos();
    deadlineNanos = nanoClock.getAsLong() + timeoutNanos;
    ACTIVE_TIMERS.add(this);
  }

  /** Also cancels the attempt when {@code transferMonitor} abandons it. */
  void setMonitor(@Nullable TransferMonitor transferMonitor) {
    monitor = transferMonitor;
  }

  void recordProgress(int sizeBytes) {
    TransferMonitor current = monitor;
    if (current != null && sizeBytes > 0) {
      current.recordProgress(sizeBytes);
    }
    bytesSinceExtension += sizeBytes;
    if (bytesSinceExtension >= MINIMUM_BYTES_PER_TIMEOUT) {
      bytesSinceExtension = 0;
      restartTimeout(0);
    }
  }

  /**
   * Starts a new timeout, extended for {@code writtenBytes} that the store has yet to make durable.
   */
  void restartTimeout(long writtenBytes) {
    progressedAtNanos = nanoClock.getAsLong();
    deadlineNanos =
        nanoClock.getAsLong() + timeoutNanos * (1 + writtenBytes / SYNCED_BYTES_PER_TIMEOUT);
  }

  /** Returns a view of a response body that is timed only while it waits for the store. */
  InputStream monitorStream(InputStream body) {
    restartTimeout(0);
    return new FilterInputStream(body) {
      private long returnedAtNanos = nanoClock.getAsLong();

      @Override
      public int read(byte[] buffer, int offset, int length) throws IOException {
        long suspendedNanos = nanoClock.getAsLong() - returnedAtNanos;
        long deadline = deadlineNanos;
        long progressedAt = progressedAtNanos;
        deadlineNanos = deadline + suspendedNanos;
        progressedAtNanos = progressedAt + suspendedNanos;
        isSuspended = false;
        int count = super.read(buffer, offset, length);
        isSuspended = count >= 0;
        returnedAtNanos = nanoClock.getAsLong();
        recordProgress(count);
        return count;
      }
    };
  }

  /** Times the rest of the attempt again, after the caller has read what it needs. */
  void resumeTimeout() {
    restartTimeout(0);
    isSuspended = false;
  }

  /** Returns how long the attempt had made no progress when it was cancelled. */
  long getStalledMillis() {
    return stalledMillis;
  }

  /** Returns whether the attempt was cancelled although its endpoint answered other requests. */
  boolean wasEndpointAlive() {
    return wasEndpointAlive;
  }

  synchronized void cancelIfStalled() {
    long nowNanos = nanoClock.getAsLong();
    TransferMonitor current = monitor;
    if (owner.isInterrupted()
        || (!isSuspended
            && (checkStall(nowNanos) || (current != null && current.abandonIfSlow())))) {
      stalledMillis = TimeUnit.NANOSECONDS.toMillis(nowNanos - progressedAtNanos);
      request.cancel();
    }
  }

  /** Returns whether the attempt has timed out, and probes an endpoint that has become silent. */
  private boolean checkStall(long nowNanos) {
    if (liveness == null) {
      return nowNanos - deadlineNanos > 0;
    }
    long silentNanos =
        Math.min(nowNanos - progressedAtNanos, nowNanos - liveness.answeredAtNanos().getAsLong());
    if (silentNanos > timeoutNanos / 3) {
      liveness.startProbe().run();
    }
    long latencyNanos = liveness.latencyNanos().getAsLong();
    long overdueNanos = nowNanos - deadlineNanos;
    long silenceLimitNanos =
        Math.max(
            liveness.isLargeTransfer() ? timeoutNanos * 5 / 3 : timeoutNanos,
            Math.min(BUSY_LIMIT_NANOS, latencyNanos * 3 / 2));
    if (silentNanos > silenceLimitNanos) {
      return liveness.isLargeTransfer() || overdueNanos > 0;
    }
    long busyLimitNanos =
        liveness.isLargeTransfer()
            ? BUSY_LIMIT_NANOS
            : Math.min(
                BUSY_LIMIT_NANOS, Math.max(timeoutNanos, BUSY_LATENCY_FACTOR * latencyNanos));
    wasEndpointAlive = overdueNanos > busyLimitNanos;
    return wasEndpointAlive;
  }

  @Override
  public void close() {
    ACTIVE_TIMERS.remove(this);
  }
}
