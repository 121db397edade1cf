package dev.stagewrite.cluster.worker;

import dev.stagewrite.cluster.concurrent.ThreadPools;
import dev.stagewrite.core.Parallelism;
import dev.stagewrite.core.maintenance.ExchangeEvictor;
import java.time.Duration;
import java.util.concurrent.Executors;
import org.slf4j.LoggerFactory;

/**
 * Copies a worker's exchange objects to the store while its job runs. Consumers read the worker,
 * and the store after its loss. It is a prototype, which the system property {@code
 * stagewrite.background-upload} enables (journal/merge-stage.md).
 */
public final class BackgroundUpload {
  private static final Duration INTERVAL = Duration.ofMillis(500);

  private BackgroundUpload() {}

  /** Starts the uploads on a daemon thread, if they are enabled. */
  public static void startUploads(Worker worker, ExchangeEvictor evictor) {
    if (Boolean.getBoolean("stagewrite.background-upload")) {
      ThreadPools.scheduleRepeatedly(
          Executors.newSingleThreadScheduledExecutor(
              Parallelism.createThreadFactory("stagewrite-upload")),
          INTERVAL,
          () -> uploadObjects(worker, evictor));
    }
  }

  private static void uploadObjects(Worker worker, ExchangeEvictor evictor) {
    try {
      evictor.uploadObjects(worker::addStoredObject);
    } catch (RuntimeException e) {
      LoggerFactory.getLogger(BackgroundUpload.class)
          .warn("Cannot upload the exchange data: {}", e.toString());
    }
  }
}
