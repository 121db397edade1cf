package dev.stagewrite.store.body;

import dev.stagewrite.store.backend.KeyValueStore.UploadLoad;
import io.vertx.core.Future;
import java.nio.ByteBuffer;
import java.util.function.LongSupplier;

/**
 * Measures the uploads that a node is receiving, from clients and from peers, so that a client can
 * choose a group and judge its own upload (journal/store-load-balancing.md). Thread-safe.
 */
public final class ArrivalMonitor {
  /** The duration of a smaller upload is mostly latency. */
  private static final long MINIMUM_MEASURED_BYTES = 1 << 20;

  private static final double DECAY_SECONDS = 2;

  /** The rate is unknown once the decayed duration of the uploads is below this. */
  private static final double MINIMUM_MEASURED_SECONDS = 0.01;

  private final LongSupplier nanoClock;
  private long updatedAtNanos;
  private long incomingBytes;
  private long outgoingBytes;
  private int activeCount;
  private double recentBytes;

  /** The sum of the uploads' durations, with the decay of {@link #recentBytes}. */
  private double recentSeconds;

  public ArrivalMonitor(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    updatedAtNanos = nanoClock.getAsLong();
  }

  /**
   * Returns a view of {@code sink} whose bytes are backlog until it has taken them or is aborted.
   * Only a sink that {@code isLocal} counts towards the rate, so that each upload counts once.
   */
  BodySink monitorSink(BodySink sink, long sizeBytes, boolean isLocal) {
    if (sizeBytes < MINIMUM_MEASURED_BYTES) {
      return sink;
    }
    updateTotals(isLocal, 1, sizeBytes, 0);
    return new BodySink() {
      private long remainingBytes = sizeBytes;

      @Override
      public Future<Void> writeChunk(ByteBuffer chunk) {
        int length = chunk.remaining();
        return sink.writeChunk(chunk)
            .andThen(
                result ->
                    reduceBacklog(result.succeeded() ? length : sizeBytes, result.succeeded()));
      }

      @Override
      public Future<Void> finishFile() {
        return sink.finishFile().andThen(unused -> reduceBacklog(sizeBytes, false));
      }

      @Override
      public void abortFile() {
        reduceBacklog(sizeBytes, false);
        sink.abortFile();
      }

      private synchronized void reduceBacklog(long byteCount, boolean isWritten) {
        long removedBytes = Math.min(remainingBytes, byteCount);
        if (removedBytes > 0) {
          remainingBytes -= removedBytes;
          updateTotals(
              isLocal, remainingBytes == 0 ? -1 : 0, -removedBytes, isWritten ? removedBytes : 0);
        }
      }
    };
  }

  /** {@code missingBytes} is the size of the bodies that the node must repair. */
  public synchronized UploadLoad getLoad(long missingBytes) {
    updateTotals(true, 0, 0, 0);
    return new UploadLoad(
        incomingBytes + missingBytes,
        outgoingBytes,
        recentSeconds < MINIMUM_MEASURED_SECONDS ? 0 : (long) (recentBytes / recentSeconds));
  }

  private synchronized void updateTotals(
      boolean isLocal, int countDelta, long backlogDelta, long receivedBytes) {
    if (!isLocal) {
      outgoingBytes += backlogDelta;
      return;
    }
    long nowNanos = nanoClock.getAsLong();
    double decay = Math.exp((double) (updatedAtNanos - nowNanos) / 1e9 / DECAY_SECONDS);
    updatedAtNanos = nowNanos;
    recentSeconds = recentSeconds * decay + activeCount * DECAY_SECONDS * (1 - decay);
    recentBytes = recentBytes * decay + (double) receivedBytes;
    activeCount += countDelta;
    incomingBytes += backlogDelta;
  }
}
