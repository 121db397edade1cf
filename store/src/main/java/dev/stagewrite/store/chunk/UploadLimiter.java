package dev.stagewrite.store.chunk;

import dev.stagewrite.store.backend.StoreException;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Bounds the number of bodies that a node receives at once. Each holds up to two small chunks of
 * direct memory, whose default limit is that of the heap. Together the uploads of clients and of
 * peers take at most three quarters of it. Thread-safe.
 */
public final class UploadLimiter {
  /** An upload that has received no byte for this time may be closed at the limit. */
  public static final long STALL_TIMEOUT_MILLIS = 5000;

  private static final long STALL_CHECK_INTERVAL_MILLIS = 1000;

  /** Identifies a refusal, also within the failure of an upload that its replicas refused. */
  private static final String REFUSAL_SUFFIX = " uploads, the limit for its -Xmx";

  private static final long SATURATION_NANOS = TimeUnit.SECONDS.toNanos(3);
  private final int maximumUploadCount;
  private final Semaphore permits;
  private volatile long refusedAtNanos = System.nanoTime() - SATURATION_NANOS;

  private UploadLimiter(int quarterCount) {
    maximumUploadCount =
        (int)
            (Runtime.getRuntime().maxMemory() / 4 * quarterCount / 2 / ChunkPool.SMALL_CHUNK_BYTES);
    permits = new Semaphore(maximumUploadCount);
  }

  /** In a replicated store, each upload of a client causes two uploads to peers. */
  public static UploadLimiter createClientLimiter(boolean isReplicated) {
    return new UploadLimiter(isReplicated ? 1 : 3);
  }

  public static UploadLimiter createPeerLimiter() {
    return new UploadLimiter(2);
  }

  /**
   * Counts {@code upload} until it completes. At the bound, fails with 503 and does not start it.
   */
  public <T> Future<T> admitUpload(Supplier<Future<T>> upload) {
    if (!permits.tryAcquire()) {
      refusedAtNanos = System.nanoTime();
      return Future.failedFuture(
          new StoreException(
              503, "SlowDown", "the node is receiving " + maximumUploadCount + REFUSAL_SUFFIX));
    }
    return Future.succeededFuture()
        .compose(unused -> upload.get())
        .andThen(
            result -> {
              permits.release();
              if (result.failed()
                  && String.valueOf(result.cause().getMessage()).contains(REFUSAL_SUFFIX)) {
                refusedAtNanos = System.nanoTime();
              }
            });
  }

  /**
   * Runs {@code check} periodically on this context while saturated, until {@code upload}
   * completes.
   */
  public void scheduleStallChecks(Future<?> upload, Runnable check) {
    Vertx vertx = Vertx.currentContext().owner();
    long timerId =
        vertx.setPeriodic(
            STALL_CHECK_INTERVAL_MILLIS,
            unused -> {
              if (isSaturated()) {
                check.run();
              }
            });
    upload.onComplete(unused -> vertx.cancelTimer(timerId));
  }

  /** Returns whether no permit is free, or this node or a replica has just refused an upload. */
  private boolean isSaturated() {
    return permits.availablePermits() == 0 || System.nanoTime() - refusedAtNanos < SATURATION_NANOS;
  }
}
