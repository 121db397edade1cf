package dev.stagewrite.cluster.worker;

import dev.stagewrite.cluster.concurrent.ThreadPools;
import dev.stagewrite.core.Parallelism;
import dev.stagewrite.core.exchange.ExchangeDirectory;
import dev.stagewrite.core.storage.Location;
import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells the coordinator which exchange objects the worker's processes have moved to the store, so
 * that it does not recompute them after the worker's loss.
 */
public final class EvictionReporter implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(EvictionReporter.class);
  private static final Duration INTERVAL = Duration.ofSeconds(1);

  private final Worker worker;
  private final ExchangeDirectory directory;
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          Parallelism.createThreadFactory("stagewrite-eviction-reporter"));
  private Set<Location> reportedLocations = Set.of();

  /** Starts reporting the evictions from {@code directory}, which belongs to {@code worker}. */
  public EvictionReporter(Worker worker, ExchangeDirectory directory) {
    this.worker = worker;
    this.directory = directory;
    ThreadPools.scheduleRepeatedly(executor, INTERVAL, this::reportEvictions);
  }

  /** Sends the uploads that it has not reported yet. */
  public synchronized void reportEvictions() {
    try {
      Set<Location> locations = directory.listUploads();
      if (!reportedLocations.containsAll(locations)) {
        locations.stream()
            .filter(location -> !reportedLocations.contains(location))
            .forEach(worker::addStoredObject);
        worker.sendMessage();
      }
      reportedLocations = locations;
    } catch (IOException e) {
      LOGGER.warn("Cannot list the uploads from {}: {}", directory.getRoot(), e.toString());
    }
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }
}
