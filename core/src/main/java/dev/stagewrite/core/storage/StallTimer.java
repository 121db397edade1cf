package dev.stagewrite.core.storage;

import dev.stagewrite.core.Sleeper;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.hc.core5.concurrent.Cancellable;

/**
 * Cancels one attempt when it stops making progress, or when its thread is interrupted. A socket
 * timeout would not do: it does not apply to a write, which blocks for ever if the peer is paused.
 */
final class StallTimer implements AutoCloseable {
  private static final long CHECK_INTERVAL_MILLIS = 50;
  // An attempt fails if it transfers fewer bytes than this per timeout.
  private static final long MINIMUM_BYTES_PER_TIMEOUT = 256 << 10;
  // The store gets one further timeout for each such amount that it must make durable.
  private static final long SYNCED_BYTES_PER_TIMEOUT = 8 << 20;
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

  private final Thread owner = Thread.currentThread();
  private final Cancellable request;
  private final long timeoutNanos;
  private volatile long deadlineNanos;
  private volatile boolean isSuspended;
  private long bytesSinceExtension;

  StallTimer(Cancellable request, Duration timeout) {
    this.request = request;
    timeoutNanos = timeout.toNanos();
    deadlineNanos = System.nanoTime() + timeoutNanos;
    ACTIVE_TIMERS.add(this);
  }

  void recordProgress(int sizeBytes) {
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
    deadlineNanos =
        System.nanoTime() + timeoutNanos * (1 + writtenBytes / SYNCED_BYTES_PER_TIMEOUT);
  }

  /**
   * Returns a view of a response body that is timed only while it waits for the store. S3 sends
   * status 200 before it has assembled the {@code writtenBytes} of a multipart upload.
   */
  InputStream monitorStream(InputStream body, long writtenBytes) {
    restartTimeout(writtenBytes);
    return new FilterInputStream(body) {
      private long returnedAtNanos = System.nanoTime();

      @Override
      public int read(byte[] buffer, int offset, int length) throws IOException {
        long deadline = deadlineNanos;
        deadlineNanos = deadline + System.nanoTime() - returnedAtNanos;
        isSuspended = false;
        int count = super.read(buffer, offset, length);
        isSuspended = count >= 0;
        returnedAtNanos = System.nanoTime();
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

  private void cancelIfStalled() {
    if (owner.isInterrupted() || (!isSuspended && System.nanoTime() - deadlineNanos > 0)) {
      request.cancel();
    }
  }

  @Override
  public void close() {
    ACTIVE_TIMERS.remove(this);
  }
}
