package dev.stagewrite.store.chunk;

import dev.stagewrite.store.backend.StoreException;
import io.vertx.core.Future;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/**
 * Bounds the number of bodies that a node receives at once. Each holds up to two small chunks of
 * direct memory, whose default limit is that of the heap. Together the uploads of clients and of
 * peers take at most three quarters of it. Thread-safe.
 */
public final class UploadLimiter {
  private final int maximumUploadCount;
  private final Semaphore permits;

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
      return Future.failedFuture(
          new StoreException(
              503,
              "SlowDown",
              "the node is receiving " + maximumUploadCount + " uploads, the limit for its -Xmx"));
    }
    return Future.succeededFuture()
        .compose(unused -> upload.get())
        .andThen(unused -> permits.release());
  }
}
