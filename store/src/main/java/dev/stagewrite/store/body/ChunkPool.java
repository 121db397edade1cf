package dev.stagewrite.store.body;

import io.vertx.core.Future;
import java.nio.ByteBuffer;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Recycles the direct buffers in which uploads travel to sockets and files. A buffer that is never
 * returned is freed by the garbage collector.
 */
public final class ChunkPool {
  private static final int CHUNK_BYTES = 512 * 1024;
  private static final int WINDOW_CHUNK_COUNT = 4;
  private static final int BUDGET_CHUNK_COUNT = 256;
  private final Deque<ByteBuffer> freeChunks = new ConcurrentLinkedDeque<>();
  private final AtomicInteger inFlightCount = new AtomicInteger();

  ByteBuffer takeChunk() {
    ByteBuffer chunk = freeChunks.pollFirst();
    return chunk == null ? ByteBuffer.allocateDirect(CHUNK_BYTES) : chunk.clear();
  }

  /** Takes {@code chunk} back once {@code writes} has completed. */
  void releaseChunk(ByteBuffer chunk, Future<?> writes) {
    inFlightCount.incrementAndGet();
    writes.onComplete(
        result -> {
          inFlightCount.decrementAndGet();
          // After a failure, a socket may still refer to the chunk.
          if (result.succeeded()) {
            freeChunks.addFirst(chunk);
          }
        });
  }

  /**
   * Returns how many chunks one stream may have in flight. Many concurrent streams get one each,
   * which bounds their memory.
   */
  int getWindowChunkCount() {
    return inFlightCount.get() < BUDGET_CHUNK_COUNT ? WINDOW_CHUNK_COUNT : 1;
  }
}
