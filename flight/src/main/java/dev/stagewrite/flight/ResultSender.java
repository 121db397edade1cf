package dev.stagewrite.flight;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.stagewrite.cluster.process.CallableProcess;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.apache.arrow.flight.BackpressureStrategy;
import org.apache.arrow.flight.FlightProducer.ServerStreamListener;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.BaseVariableWidthVector;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.VectorLoader;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.ipc.ReadChannel;
import org.apache.arrow.vector.ipc.message.ArrowRecordBatch;
import org.apache.arrow.vector.ipc.message.MessageSerializer;
import org.apache.arrow.vector.types.pojo.Schema;
import org.jspecify.annotations.Nullable;

/** Sends one result to a client, no faster than the client reads it. */
final class ResultSender implements AutoCloseable {
  /** A client that stops reading holds an engine, and one of the server's streams. */
  private static final Duration READ_TIMEOUT = Duration.ofMinutes(10);

  private final BufferAllocator allocator;
  private final ServerStreamListener listener;
  private final MessageChunks chunks;
  private final BackpressureStrategy backpressure =
      new BackpressureStrategy.CallbackBackpressureStrategy();
  private @Nullable VectorSchemaRoot root;
  private @Nullable RuntimeException failure;

  /** Must be called on the thread that received the request. */
  ResultSender(BufferAllocator allocator, ServerStreamListener listener, Semaphore wideRowBudget) {
    this.chunks = new MessageChunks(wideRowBudget);
    this.allocator = allocator;
    this.listener = listener;
    backpressure.register(listener);
  }

  /** Returns whether the client has cancelled the result, or sending it has failed. */
  boolean isCancelled() {
    return failure != null || listener.isCancelled();
  }

  /**
   * Runs {@code action}. If {@link #relayChunk} has dropped a message, it throws the cause of that.
   */
  void runStream(Consumer<ResultSender> action) {
    try {
      action.accept(this);
    } catch (StagewriteException e) {
      throw requireNonNullElse(failure, e);
    }
    if (failure != null) {
      throw failure;
    }
  }

  /** Relays a chunk of a {@link BatchEncoder}. After a failure, it drops them all. */
  void relayChunk(byte[] chunk) {
    if (failure != null) {
      return;
    }
    try {
      byte[] message = chunks.addChunk(chunk, listener::isCancelled);
      if (message != null) {
        sendMessage(message);
        if (chunks.hasReservation()) {
          awaitClient();
          requireNonNull(root).clear();
          chunks.releaseBudget();
        }
      }
    } catch (IOException e) {
      failure = new UncheckedIOException(e);
    } catch (RuntimeException e) {
      failure = e;
    }
  }

  private void sendMessage(byte[] message) throws IOException {
    try (ReadChannel channel =
        new ReadChannel(Channels.newChannel(new ByteArrayInputStream(message)))) {
      if (root == null) {
        startResult(MessageSerializer.deserializeSchema(channel));
        return;
      }
      try (ArrowRecordBatch batch = MessageSerializer.deserializeRecordBatch(channel, allocator)) {
        new VectorLoader(root).load(batch);
      }
      root.getFieldVectors().forEach(ResultSender::allocateEmptyVectors);
      sendBatch();
    }
  }

  /** Arrow sends the first offset of a nested vector without values, even if it has no buffer. */
  private static void allocateEmptyVectors(FieldVector vector) {
    if (vector.getValueCount() == 0) {
      vector.setInitialCapacity(1);
      vector.allocateNew();
    } else {
      vector.getChildrenFromFields().forEach(ResultSender::allocateEmptyVectors);
    }
  }

  /** Sends a whole result, whose values are strings, byte arrays or null. */
  void sendRows(Schema schema, List<? extends List<?>> rows) {
    VectorSchemaRoot vectors = startResult(schema);
    vectors.allocateNew();
    int rowCount = 0;
    long sizeBytes = 0;
    for (List<?> row : rows) {
      for (int column = 0; column < row.size(); column++) {
        Object value = row.get(column);
        if (value != null) {
          byte[] bytes = value instanceof byte[] binary ? binary : value.toString().getBytes(UTF_8);
          ((BaseVariableWidthVector) vectors.getVector(column)).setSafe(rowCount, bytes);
          sizeBytes += bytes.length;
        }
      }
      rowCount++;
      if (sizeBytes > BatchEncoder.BATCH_SIZE_BYTES) {
        vectors.setRowCount(rowCount);
        sendBatch();
        vectors.allocateNew();
        rowCount = 0;
        sizeBytes = 0;
      }
    }
    vectors.setRowCount(rowCount);
    sendBatch();
  }

  private VectorSchemaRoot startResult(Schema schema) {
    root = VectorSchemaRoot.create(schema, allocator);
    listener.start(root);
    return root;
  }

  private void sendBatch() {
    awaitClient();
    listener.putNext();
  }

  /** Waits until gRPC buffers less than one ordinary batch. */
  private void awaitClient() {
    BackpressureStrategy.WaitResult result = backpressure.waitForListener(READ_TIMEOUT.toMillis());
    if (result == BackpressureStrategy.WaitResult.TIMEOUT) {
      throw StagewriteException.of(
          ErrorCode.FAILURE,
          "The result is incomplete, because the client read no rows for %d minutes",
          READ_TIMEOUT.toMinutes());
    }
    if (result != BackpressureStrategy.WaitResult.READY) {
      throw CallableProcess.createCancellationFailure();
    }
  }

  @Override
  public void close() {
    chunks.close();
    if (root != null) {
      root.close();
    }
  }
}
