package dev.stagewrite.cluster.exchange;

import dev.stagewrite.cluster.concurrent.ThreadPools;
import dev.stagewrite.core.Parallelism;
import dev.stagewrite.core.exchange.ExchangeDirectory;
import dev.stagewrite.core.exchange.ObjectAdopter;
import dev.stagewrite.core.exchange.WorkerAddress;
import dev.stagewrite.core.maintenance.ExchangeEvictor;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.engine.ScratchDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the files of stages that were released, restarted or whose job has ended. It polls the
 * store only for stages that no coordinator retains (journal/exchange-release-messages.md). It also
 * suspends the use of the disk when a reader reports that this worker is unreachable.
 */
public final class ExchangeCleaner implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ExchangeCleaner.class);
  private static final long TICK_MILLIS = 1000;

  /** The interval between two checks of a stage grows to this, which bounds the store's load. */
  private static final int MAXIMUM_INTERVAL_TICKS = 20;

  private static final int MINIMUM_SUSPENSION_TICKS = 300;
  private static final int MAXIMUM_SUSPENSION_TICKS = 86_400;

  private static final class Schedule {
    long dueTick;
    int intervalTicks;
  }

  private final ExchangeEvictor evictor;
  private final ExchangeDirectory directory;
  private final WorkerAddress address;
  private final StageRetentions retentions;
  private final ObjectAdopter adopter;
  private final Map<ExchangeDirectory.Owner, Schedule> schedules = new HashMap<>();
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          Parallelism.createThreadFactory("stagewrite-exchange-cleaner"));
  private long tick;
  private long resumptionTick = -1;
  private int suspensionTicks = MINIMUM_SUSPENSION_TICKS;

  public ExchangeCleaner(
      Environment environment,
      ExchangeDirectory directory,
      WorkerAddress address,
      StageRetentions retentions,
      ObjectAdopter adopter) {
    this.adopter = adopter;
    this.retentions = retentions;
    this.evictor = new ExchangeEvictor(environment, directory);
    this.directory = directory;
    this.address = address;
    ThreadPools.scheduleRepeatedly(executor, Duration.ofMillis(TICK_MILLIS), this::checkStages);
  }

  private void checkStages() {
    try {
      if (++tick == resumptionTick) {
        directory.setSuspended(false);
      }
      if (retentions.pollUnreachableReport() && tick >= resumptionTick) {
        suspendWrites();
      }
      Set<ExchangeDirectory.Owner> releasedStages = retentions.drainReleasedStages();
      for (Map.Entry<ExchangeDirectory.Owner, Path> stage : directory.listStages().entrySet()) {
        Schedule schedule = schedules.computeIfAbsent(stage.getKey(), owner -> new Schedule());
        if (releasedStages.contains(stage.getKey())) {
          deleteStage(stage.getKey(), stage.getValue());
        } else if (tick >= schedule.dueTick) {
          schedule.intervalTicks = Math.min(MAXIMUM_INTERVAL_TICKS, schedule.intervalTicks + 1);
          schedule.dueTick = tick + schedule.intervalTicks;
          if (!retentions.isRetained(stage.getKey()) && !evictor.isNeeded(stage.getKey())) {
            deleteStage(stage.getKey(), stage.getValue());
          }
        }
      }
    } catch (IOException | RuntimeException e) {
      LOGGER.warn("Cannot check the exchange data in {}: {}", directory.getRoot(), e.toString());
    }
  }

  private void deleteStage(ExchangeDirectory.Owner owner, Path path) throws IOException {
    ScratchDirectory.deleteRecursively(path);
    schedules.remove(owner);
    adopter.forgetStage(owner);
  }

  private void suspendWrites() throws IOException {
    LOGGER.warn(
        "Another worker cannot reach {}:{}, so exchange data goes to the store for {} s; check --advertised-host and --exchange-port",
        address.host(),
        address.port(),
        suspensionTicks * TICK_MILLIS / 1000);
    directory.setSuspended(true);
    resumptionTick = tick + suspensionTicks;
    suspensionTicks = Math.min(MAXIMUM_SUSPENSION_TICKS, 2 * suspensionTicks);
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }
}
