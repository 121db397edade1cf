package dev.stagewrite.store.chunk;

import io.vertx.core.Future;
import java.lang.ref.Cleaner;
import java.nio.ByteBuffer;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Recycles the direct buffers in which bodies travel between sockets and files. A buffer that is
 * never returned is freed by the garbage collector.
 */
public final class ChunkPool {
  /** The alignment of the address and the capacity of every chunk, as direct I/O requires. */
  public static final int ALIGNMENT_BYTES = 4096;

  /** The capacity of the chunks of small values, and of all chunks once the large ones run out. */
  public static final int SMALL_CHUNK_BYTES = 512 << 10;

  static final int LARGE_CHUNK_BYTES = 4 << 20;

  private static final int WINDOW_CHUNK_COUNT = 4;
  private static final int BUDGET_CHUNK_COUNT = 256;

  private static final Deque<ByteBuffer> SMALL_CHUNKS = new ConcurrentLinkedDeque<>();
  private static final Deque<ByteBuffer> LARGE_CHUNKS = new ConcurrentLinkedDeque<>();
  private static final AtomicInteger IN_FLIGHT_COUNT = new AtomicInteger();
  private static final Cleaner CLEANER = Cleaner.create();

  // The limit of the heap is the best measure of the memory that the node may use.
  private static final Semaphore LARGE_CHUNK_PERMITS =
      new Semaphore(
          (int) Math.min(256 << 20, Runtime.getRuntime().maxMemory() / 4) / LARGE_CHUNK_BYTES);

  private ChunkPool() {}

  /** Returns an empty chunk for a stream that has {@code remainingBytes} left; 0 means unknown. */
  public static ByteBuffer takeChunk(long remainingBytes) {
    ByteBuffer chunk = remainingBytes > SMALL_CHUNK_BYTES ? findLargeChunk() : null;
    if (chunk == null) {
      chunk = SMALL_CHUNKS.pollFirst();
    }
    return chunk == null ? allocateAligned(SMALL_CHUNK_BYTES) : chunk.clear();
  }

  private static @Nullable ByteBuffer findLargeChunk() {
    ByteBuffer chunk = LARGE_CHUNKS.pollFirst();
    if (chunk == null && LARGE_CHUNK_PERMITS.tryAcquire()) {
      chunk = allocateAligned(LARGE_CHUNK_BYTES);
      CLEANER.register(chunk, LARGE_CHUNK_PERMITS::release);
    }
    return chunk;
  }

  /** Allocates an unpooled buffer; {@code sizeBytes} is a multiple of {@link #ALIGNMENT_BYTES}. */
  public static ByteBuffer allocateAligned(int sizeBytes) {
    return ByteBuffer.allocateDirect(sizeBytes + ALIGNMENT_BYTES - 1).alignedSlice(ALIGNMENT_BYTES);
  }

  public static void releaseChunk(ByteBuffer chunk) {
    (chunk.capacity() == LARGE_CHUNK_BYTES ? LARGE_CHUNKS : SMALL_CHUNKS).addFirst(chunk);
  }

  /** Takes {@code chunk} back once {@code writes} has completed. */
  static void releaseChunkAfter(ByteBuffer chunk, Future<?> writes) {
    IN_FLIGHT_COUNT.incrementAndGet();
    writes.onComplete(
        unused -> {
          IN_FLIGHT_COUNT.decrementAndGet();
          // A write fails only once the connection has discarded its buffer.
          releaseChunk(chunk);
        });
  }

  /**
   * Returns how many chunks one stream may have in flight. Many concurrent streams get one each,
   * which bounds their memory.
   */
  public static int getWindowChunkCount() {
    return countChunksInFlight() < BUDGET_CHUNK_COUNT ? WINDOW_CHUNK_COUNT : 1;
  }

  /** Returns the number of chunks that wait for a socket or a disk. */
  public static int countChunksInFlight() {
    return IN_FLIGHT_COUNT.get();
  }
}
