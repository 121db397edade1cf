package dev.stagewrite.cluster.process;

import dev.stagewrite.cluster.process.CallableProcess.ProcessEndedException;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One long-lived {@link CallableProcess}. When it crashes, each of its requests is repeated in a
 * process of its own, so only the culprit fails. If it was killed because of one request, the
 * others are repeated together in its replacement. Thread-safe.
 */
public final class SupervisedProcess implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(SupervisedProcess.class);
  private static final int ISOLATED_PROCESS_LIMIT = 2;

  /** Later repetitions are isolated, so that a series of cancellations cannot starve a request. */
  private static final int SHARED_REPETITION_LIMIT = 2;

  private final String name;
  private final Supplier<CallableProcess> processFactory;
  private final Semaphore isolatedProcesses = new Semaphore(ISOLATED_PROCESS_LIMIT, true);
  private @Nullable CallableProcess sharedProcess;
  private boolean isClosed;

  /** Starts nothing yet. {@code name} completes "The ... process" in messages. */
  public SupervisedProcess(String name, Supplier<CallableProcess> processFactory) {
    this.name = name;
    this.processFactory = processFactory;
  }

  /** Returns the handler's result, or throws its failure. */
  public <T> T sendRequest(Object request, Class<T> resultType, BooleanSupplier isCancelled) {
    return sendRequest(request, resultType, isCancelled, null);
  }

  /**
   * As above, for a handler that streams to {@code chunkConsumer}, which may block and must not
   * fail. The request is not repeated after its first chunk.
   */
  public <T> T sendRequest(
      Object request,
      Class<T> resultType,
      BooleanSupplier isCancelled,
      @Nullable Consumer<byte[]> chunkConsumer) {
    AtomicBoolean hasChunk = new AtomicBoolean();
    Consumer<byte[]> consumer =
        chunkConsumer == null ? null : chunkConsumer.andThen(chunk -> hasChunk.set(true));
    try {
      for (int repetitionCount = 0; ; repetitionCount++) {
        try {
          return startProcess().callHandler(request, resultType, isCancelled, consumer);
        } catch (ProcessEndedException e) {
          startProcess();
          LOGGER.warn("The {} process {}", name, e.getMessage());
          if (hasChunk.get()) {
            throw new StagewriteException(
                ErrorCode.FAILURE,
                "The result is incomplete, because the " + name + " process " + e.getMessage(),
                e);
          }
          if (!e.hasKnownCause() || repetitionCount == SHARED_REPETITION_LIMIT) {
            return sendIsolatedRequest(request, resultType, isCancelled, consumer);
          }
          checkNotCancelled(isCancelled);
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new StagewriteException(
          ErrorCode.FAILURE, "Interrupted while waiting for the " + name + " process", e);
    }
  }

  private <T> T sendIsolatedRequest(
      Object request,
      Class<T> resultType,
      BooleanSupplier isCancelled,
      @Nullable Consumer<byte[]> chunkConsumer)
      throws InterruptedException {
    do {
      checkNotCancelled(isCancelled);
    } while (!isolatedProcesses.tryAcquire(1, TimeUnit.SECONDS));
    try (CallableProcess process = processFactory.get()) {
      return process.callHandler(request, resultType, isCancelled, chunkConsumer);
    } catch (ProcessEndedException e) {
      throw new StagewriteException(
          ErrorCode.INVALID_INPUT, "The process that handled only this query " + e.getMessage(), e);
    } finally {
      isolatedProcesses.release();
    }
  }

  private static void checkNotCancelled(BooleanSupplier isCancelled) {
    if (isCancelled.getAsBoolean()) {
      throw CallableProcess.createCancellationFailure();
    }
  }

  /** Starts the shared process unless it is running, and returns it. */
  public synchronized CallableProcess startProcess() {
    if (isClosed) {
      throw StagewriteException.of(ErrorCode.FAILURE, "The coordinator is stopping");
    }
    if (sharedProcess == null || sharedProcess.hasEnded()) {
      sharedProcess = processFactory.get();
    }
    return sharedProcess;
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    if (sharedProcess != null) {
      sharedProcess.close();
    }
  }
}
