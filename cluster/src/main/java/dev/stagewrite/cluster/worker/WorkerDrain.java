package dev.stagewrite.cluster.worker;

import dev.stagewrite.core.Sleeper;
import dev.stagewrite.core.maintenance.ExchangeEvictor;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Prepares a worker's exit, so that no work is repeated: it finishes the running attempts, and
 * uploads the exchange data, which other workers read from it meanwhile.
 */
public final class WorkerDrain {
  private static final Logger LOGGER = LoggerFactory.getLogger(WorkerDrain.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(5);

  private final Worker worker;
  private final ExchangeEvictor evictor;
  private final AtomicLong lastProgressNanos = new AtomicLong(System.nanoTime());

  /** {@code evictor} has the exchange directory of {@code worker}. */
  public WorkerDrain(Worker worker, ExchangeEvictor evictor) {
    this.worker = worker;
    this.evictor = evictor;
  }

  /**
   * Gives the running attempts {@code timeout}. The uploads go on until none has finished for that
   * long, and each is reported at once, so a SIGKILL loses only the rest.
   */
  public void drainWorker(Duration timeout) {
    Executor executor = evictor.environment().parallelism().executor();
    CompletableFuture<Void> firstPass = CompletableFuture.runAsync(this::uploadObjects, executor);
    worker.drainAttempts(timeout);
    lastProgressNanos.set(System.nanoTime());
    // The coordinator ignores an upload that precedes the report of its attempt.
    CompletableFuture<Void> secondPass = firstPass.thenRunAsync(this::uploadObjects, executor);
    while (!secondPass.isDone()
        && System.nanoTime() - lastProgressNanos.get() < timeout.toNanos()) {
      Sleeper.SYSTEM.sleep(POLL_INTERVAL);
    }
    if (!secondPass.isDone()) {
      LOGGER.warn("No upload of exchange data finished in {} ms", timeout.toMillis());
    }
    worker.sendMessage();
  }

  private void uploadObjects() {
    try {
      evictor.directory().stopWrites();
      evictor.uploadObjects(
          location -> {
            lastProgressNanos.set(System.nanoTime());
            worker.addStoredObject(location);
          });
    } catch (IOException | RuntimeException e) {
      LOGGER.warn("Cannot upload the exchange data: {}", e.toString());
    }
  }
}
