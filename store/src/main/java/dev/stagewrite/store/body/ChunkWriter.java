package dev.stagewrite.store.body;

import io.vertx.core.Future;
import java.nio.ByteBuffer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Collects small buffers into chunks, so that system calls and thread switches are paid once per
 * chunk.
 */
final class ChunkWriter {
  private final ChunkPool pool;
  private final Function<ByteBuffer, Future<?>> consumer;
  private @Nullable ByteBuffer chunk;

  /** {@code consumer} may use each chunk until its future completes. */
  ChunkWriter(ChunkPool pool, Function<ByteBuffer, Future<?>> consumer) {
    this.pool = pool;
    this.consumer = consumer;
  }

  void writeBytes(ByteBuffer source) {
    int end = source.limit();
    while (source.position() < end) {
      ByteBuffer target = chunk == null ? pool.takeChunk() : chunk;
      chunk = target.put(source.limit(Math.min(end, source.position() + target.remaining())));
      if (!target.hasRemaining()) {
        flushChunk();
      }
    }
  }

  void flushChunk() {
    ByteBuffer full = chunk;
    if (full != null) {
      chunk = null;
      pool.releaseChunk(full, consumer.apply(full.flip()));
    }
  }
}
