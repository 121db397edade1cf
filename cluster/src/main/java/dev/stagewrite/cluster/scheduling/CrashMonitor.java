package dev.stagewrite.cluster.scheduling;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.cluster.api.Failure;
import dev.stagewrite.core.ErrorCode;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies the loss of a worker to the {@link CrashTracker} of every job. The loss of a worker that
 * ran no suspect batch shows another cause, and discards the evidence against all suspects.
 */
final class CrashMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(CrashMonitor.class);

  private final Dispatcher dispatcher;

  /** The last loss of each worker name since the oldest worker registered. */
  private final Map<String, Long> lossNanosByName = new HashMap<>();

  CrashMonitor(Dispatcher dispatcher) {
    this.dispatcher = dispatcher;
  }

  /** Call it while {@code worker} is still registered and has its deliveries. */
  void addWorkerLoss(WorkerSession worker, long nowNanos) {
    List<Delivery> started =
        worker.deliveries.values().stream()
            .filter(delivery -> delivery.hasStarted && delivery.isNeeded())
            .toList();
    boolean ranSuspect = started.stream().anyMatch(Delivery::isSuspect);
    boolean isCrashLoop = recordLoss(worker, nowNanos);
    started.forEach(delivery -> getCrashes(delivery).addLoss(delivery, nowNanos));
    dispatcher.jobs.forEach(job -> updateSuspect(job, started, nowNanos));
    if (isCrashLoop && !ranSuspect) {
      return;
    }
    // The other running batches of a job with a suspect may crash workers as well.
    boolean ranSuspectJob =
        ranSuspect || started.stream().anyMatch(delivery -> getCrashes(delivery).isIsolating());
    boolean isOldest = findOldestWorker(worker).equals(worker);
    for (JobSchedule job : dispatcher.jobs) {
      // Losses of younger workers with another job's batch could extend a backoff without limit.
      if (isOldest || started.stream().anyMatch(delivery -> job.equals(delivery.job))) {
        job.crashes.restartBackoff(nowNanos);
      }
      if (!ranSuspectJob) {
        job.crashes.clearSuspect();
      } else if (!ranSuspect) {
        job.crashes.resetFailedProbes();
      }
    }
  }

  /** Ends the backoffs if the oldest worker has drained, because no worker may outlive them. */
  void addWorkerDrain(WorkerSession worker) {
    if (findOldestWorker(worker).equals(worker)) {
      dispatcher.jobs.forEach(job -> job.crashes.clearSuspect());
    }
  }

  private WorkerSession findOldestWorker(WorkerSession leavingWorker) {
    return dispatcher.workers.stream()
        .filter(worker -> worker.isAvailable() || worker.equals(leavingWorker))
        .findFirst()
        .orElse(leavingWorker);
  }

  /** Returns whether another worker has outlived two consecutive losses of this worker's name. */
  private boolean recordLoss(WorkerSession worker, long nowNanos) {
    WorkerSession oldest = findOldestWorker(worker);
    lossNanosByName.values().removeIf(lossNanos -> lossNanos - oldest.registeredAtNanos <= 0);
    return lossNanosByName.put(worker.name, nowNanos) != null && !oldest.equals(worker);
  }

  private static void updateSuspect(JobSchedule job, List<Delivery> started, long nowNanos) {
    Delivery lost =
        started.stream()
            .filter(delivery -> job.equals(delivery.job))
            .max(
                Comparator.comparing(Delivery::isSuspect)
                    .thenComparingInt(
                        delivery -> job.crashes.countLosses(delivery.assignment.batchIndex())))
            .orElse(null);
    if (lost == null || job.isStopping) {
      return;
    }
    int batchIndex = lost.assignment.batchIndex();
    job.crashes.updateSuspect(batchIndex, nowNanos);
    if (job.crashes.hasReachedLimit()) {
      job.isStopping = true;
      job.listener.failJob(
          new Failure(
              ErrorCode.FAILURE,
              String.format(
                  Locale.ROOT,
                  "Job '%s' stopped, because %d attempts of batch %d were lost with their workers, the last with worker %s, and the workers survived while the batch did not run. Check the workers' logs and memory limits; 'stagewrite run' with this --job-id resumes the job",
                  job.plan.job().jobId(),
                  job.crashes.countLosses(batchIndex),
                  batchIndex,
                  lost.worker.name)));
    } else if (lost.isSuspect()) {
      LOGGER.warn(
          "{} has lossCount={}; the job waits backoffMillis={}, and then runs only that batch",
          lost.assignment.describeBatch(),
          job.crashes.countLosses(batchIndex),
          job.crashes.getBackoffNanos() / 1_000_000);
    }
  }

  private static CrashTracker getCrashes(Delivery delivery) {
    return requireNonNull(delivery.job).crashes;
  }
}
