package dev.stagewrite.store.body;

import dev.stagewrite.store.backend.Failures;
import io.vertx.core.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;

/**
 * Bounds the heap of the reads that a node copies through memory, each of which holds two segments.
 * Reads get small segments above an eighth of the heap, and fail above a third. Thread-safe.
 */
public final class SegmentLimiter {
  private static final int SMALL_SEGMENT_BYTES = 2 * BlockChecksums.BLOCK_BYTES;
  private final long heapBytes = Runtime.getRuntime().maxMemory();
  private final AtomicLong allocatedBytes = new AtomicLong();

  /** Calls {@code read} with its segment size, or fails with 503 and does not call it. */
  Future<Void> admitRead(long lengthBytes, IntFunction<Future<Void>> read) {
    return admitRead(lengthBytes, BodyRange.SEGMENT_BYTES, heapBytes / 8, read);
  }

  private Future<Void> admitRead(
      long lengthBytes, int segmentBytes, long limitBytes, IntFunction<Future<Void>> read) {
    long sizeBytes = Math.min(lengthBytes, 2L * segmentBytes);
    if (allocatedBytes.addAndGet(sizeBytes) <= limitBytes) {
      return Future.succeededFuture(segmentBytes)
          .compose(read::apply)
          .andThen(unused -> allocatedBytes.addAndGet(-sizeBytes));
    }
    allocatedBytes.addAndGet(-sizeBytes);
    return segmentBytes > SMALL_SEGMENT_BYTES
        ? admitRead(lengthBytes, SMALL_SEGMENT_BYTES, heapBytes / 3, read)
        : Future.failedFuture(
            Failures.createOverloaded(
                "the reads in progress hold "
                    + limitBytes
                    + " bytes, the limit for the node's -Xmx"));
  }
}
