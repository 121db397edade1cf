package dev.stagewrite.cluster.worker;

import dev.stagewrite.cluster.api.Failure;
import dev.stagewrite.cluster.api.JobKey;
import dev.stagewrite.cluster.api.WorkService;
import dev.stagewrite.core.Parallelism;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.query.execution.BatchRunner;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one batch at a time in each of its slots. */
public final class Worker implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Worker.class);
  private static final Duration HEARTBEAT_INTERVAL = Duration.ofSeconds(1);
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);
  private final Environment environment;
  private final WorkService coordinator;
  private final Path scratchRoot;
  private final Set<String> runningIds = ConcurrentHashMap.newKeySet();
  private final ExecutorService threads =
      Executors.newCachedThreadPool(Parallelism.createThreadFactory("stagewrite-slot"));
  private volatile boolean isClosed;

  /** Starts the slots and the heartbeat. */
  public Worker(Environment environment, WorkService coordinator, int slotCount, Path scratchRoot) {
    this.environment = environment;
    this.coordinator = coordinator;
    this.scratchRoot = scratchRoot;
    threads.execute(this::sendHeartbeats);
    for (int index = 0; index < slotCount; index++) {
      threads.execute(this::runSlot);
    }
  }

  private void sendHeartbeats() {
    while (!isClosed) {
      try {
        environment.sleeper().sleep(HEARTBEAT_INTERVAL);
        coordinator.renewLeases(new WorkService.Heartbeat(List.copyOf(runningIds)));
      } catch (StagewriteException e) {
        LOGGER.debug("Heartbeat failed: {}", e.getMessage());
      }
    }
  }

  private void runSlot() {
    BatchRunner runner = null;
    JobKey runnerKey = null;
    WorkService.Report report = null;
    while (!isClosed) {
      WorkService.Assignment assignment;
      try {
        assignment = coordinator.exchangeWork(new WorkService.WorkRequest(report)).assignment();
      } catch (StagewriteException e) {
        environment.sleeper().sleep(RETRY_DELAY);
        continue;
      }
      report = null;
      if (assignment == null) {
        continue;
      }
      if (assignment.isZombie()) {
        threads.execute(() -> runZombie(assignment));
        continue;
      }
      runningIds.add(assignment.id());
      try {
        if (runner == null || !assignment.job().equals(runnerKey)) {
          BatchRunner nextRunner = new BatchRunner(loadJob(assignment.job()), scratchRoot);
          if (runner != null) {
            runner.close();
          }
          runner = nextRunner;
          runnerKey = assignment.job();
        }
        report =
            new WorkService.Report(
                assignment, runner.runBatch(assignment.batchIndex(), () -> {}).orElse(null), null);
      } catch (RuntimeException e) {
        LOGGER.warn("job={} batch={} failed", assignment.job().jobId(), assignment.batchIndex(), e);
        report = new WorkService.Report(assignment, null, Failure.of(e));
      } finally {
        runningIds.remove(assignment.id());
      }
    }
    if (runner != null) {
      runner.close();
    }
  }

  private void runZombie(WorkService.Assignment assignment) {
    Job job = loadJob(assignment.job());
    try (BatchRunner runner = new BatchRunner(job, scratchRoot)) {
      while (!job.getStateMachine().readState().state().hasEnded()) {
        environment.sleeper().sleep(RETRY_DELAY);
      }
      runner.runBatch(assignment.batchIndex(), () -> {});
    }
  }

  private Job loadJob(JobKey key) {
    return Job.load(Table.at(environment, key.table()), key.jobId());
  }

  @Override
  public void close() {
    isClosed = true;
    threads.shutdownNow();
    try {
      threads.awaitTermination(1, TimeUnit.MINUTES);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
