package dev.stagewrite.flight;

import dev.stagewrite.cluster.process.CallableProcess;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reassembles the Arrow messages of one result. The query process sends them in chunks, each of
 * which starts with its message's length. A message of several chunks waits for a budget that all
 * results share, so that wide rows cannot exhaust the coordinator's memory.
 */
final class MessageChunks implements AutoCloseable {
  /** Holds an ordinary batch with its metadata. */
  static final int CHUNK_SIZE_BYTES = (int) BatchEncoder.BATCH_SIZE_BYTES * 5 / 4;

  /** Two of the widest rows. Each is on the heap, in Arrow's memory and in gRPC's at once. */
  static final int BUDGET_BYTES = 32 << 20;

  private static final long POLL_INTERVAL_MILLIS = 200;

  private final Semaphore budget;
  private @Nullable ByteBuffer message;
  private int reservedBytes;

  /** {@code budget} has one permit for each of {@link #BUDGET_BYTES}. */
  MessageChunks(Semaphore budget) {
    this.budget = budget;
  }

  static void splitMessage(byte[] message, Consumer<byte[]> chunkConsumer) {
    for (int start = 0; start < message.length; start += CHUNK_SIZE_BYTES) {
      int length = Math.min(CHUNK_SIZE_BYTES, message.length - start);
      chunkConsumer.accept(
          ByteBuffer.allocate(Integer.BYTES + length)
              .putInt(message.length)
              .put(message, start, length)
              .array());
    }
  }

  /** Returns the message that {@code chunk} completes, or null. */
  byte @Nullable [] addChunk(byte[] chunk, BooleanSupplier isCancelled) {
    ByteBuffer content = ByteBuffer.wrap(chunk);
    int length = content.getInt();
    if (length <= CHUNK_SIZE_BYTES) {
      return Arrays.copyOfRange(chunk, Integer.BYTES, chunk.length);
    }
    if (message == null) {
      reserveBudget(Math.min(length, BUDGET_BYTES), isCancelled);
      message = ByteBuffer.allocate(length);
    }
    if (message.put(content).hasRemaining()) {
      return null;
    }
    byte[] completed = message.array();
    message = null;
    return completed;
  }

  private void reserveBudget(int sizeBytes, BooleanSupplier isCancelled) {
    try {
      while (!budget.tryAcquire(sizeBytes, POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS)) {
        if (isCancelled.getAsBoolean()) {
          throw CallableProcess.createCancellationFailure();
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw CallableProcess.createCancellationFailure();
    }
    reservedBytes += sizeBytes;
  }

  boolean hasReservation() {
    return reservedBytes > 0;
  }

  /** Must be called once the last message has left this process. */
  void releaseBudget() {
    budget.release(reservedBytes);
    reservedBytes = 0;
  }

  @Override
  public void close() {
    releaseBudget();
  }
}
