package dev.stagewrite.store.chunk;

import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.internal.buffer.BufferInternal;
import java.nio.ByteBuffer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Collects small buffers into chunks, so that system calls and thread switches are paid once per
 * chunk. Each chunk but the last has a multiple of {@link ChunkPool#ALIGNMENT_BYTES} bytes.
 */
public final class ChunkWriter {
  private final Function<ByteBuffer, Future<?>> consumer;
  private @Nullable ByteBuffer chunk;

  /** {@code consumer} may use each chunk until its future completes. */
  public ChunkWriter(Function<ByteBuffer, Future<?>> consumer) {
    this.consumer = consumer;
  }

  /**
   * Appends {@code data} and takes ownership of it. A received chunk is not copied if it starts at
   * a chunk boundary.
   */
  public void writeData(Buffer data) {
    if (!(((BufferInternal) data).unwrap() instanceof ReceivedChunk received)) {
      writeBytes(ByteBuffers.viewBytes(data));
      return;
    }
    if (chunk == null) {
      chunk = received.chunk.limit(received.chunk.capacity());
    } else {
      writeBytes(received.chunk.flip());
      ChunkPool.releaseChunk(received.chunk);
    }
    if (chunk != null && chunk.position() % ChunkPool.ALIGNMENT_BYTES == 0) {
      flushChunk();
    }
  }

  /** Appends a copy of the remaining bytes of {@code source}. */
  public void writeBytes(ByteBuffer source) {
    int end = source.limit();
    while (source.position() < end) {
      ByteBuffer target = chunk == null ? ChunkPool.takeChunk(0) : chunk;
      chunk = target.put(source.limit(Math.min(end, source.position() + target.remaining())));
      if (!target.hasRemaining()) {
        flushChunk();
      }
    }
  }

  /** Passes on the bytes that do not fill a chunk. */
  public void flushChunk() {
    ByteBuffer full = chunk;
    if (full != null) {
      chunk = null;
      ChunkPool.releaseChunkAfter(full, consumer.apply(full.flip()));
    }
  }
}
