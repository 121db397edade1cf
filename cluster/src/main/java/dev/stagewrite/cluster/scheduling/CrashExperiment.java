package dev.stagewrite.cluster.scheduling;

import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Finds out whether one batch kills its workers. The job starts nothing for longer than the batch
 * has ever run, while the remaining workers form a control group. If most of them survive that
 * pause, the oldest runs the batch, as a probe.
 */
final class CrashExperiment {
  /** How long a probe may wait for a slot. It allows for a preemption, which takes 10 s. */
  private static final long PROBE_QUEUE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

  final int batchIndex;

  private final JobSchedule job;
  private final long pauseNanos;

  /** Oldest first. It is empty until a worker is available, which starts the pause. */
  private final Set<WorkerSession> controlGroup = new LinkedHashSet<>();

  private int unrelatedLossCount;
  private long pauseEndNanos;
  private long nowNanos;

  CrashExperiment(JobSchedule job, int batchIndex, long pauseNanos) {
    this.job = job;
    this.batchIndex = batchIndex;
    this.pauseNanos = pauseNanos;
  }

  void advanceTo(Collection<WorkerSession> workers, long timeNanos) {
    nowNanos = timeNanos;
    if (controlGroup.isEmpty()) {
      workers.stream()
          .filter(worker -> worker.isAvailable() && job.isCompatible(worker))
          .forEach(controlGroup::add);
      pauseEndNanos = nowNanos + pauseNanos;
    }
  }

  void removeWorker(WorkerSession worker, boolean ranSuspectJob) {
    if (controlGroup.remove(worker) && !ranSuspectJob) {
      unrelatedLossCount++;
    }
  }

  /** Returns whether half of the control group has left, so that losses have another cause. */
  boolean hasControlGroupFailed() {
    return unrelatedLossCount > 0 && unrelatedLossCount >= controlGroup.size();
  }

  /** Returns the worker that may run the probe now. Two jobs' probes never share one. */
  Optional<WorkerSession> findProbeWorker() {
    return controlGroup.stream()
        .filter(job::canRepeatOn)
        .findFirst()
        .filter(worker -> nowNanos - pauseEndNanos >= 0)
        .filter(
            worker ->
                worker.deliveries.values().stream()
                    .noneMatch(other -> !job.equals(other.job) && other.isSuspect()));
  }

  /** Returns whether an attempt of the batch started on a worker that had survived the pause. */
  boolean isProbe(Delivery attempt) {
    return attempt.hasStarted
        && controlGroup.contains(attempt.worker)
        && attempt.startedAtNanos - pauseEndNanos >= 0;
  }

  boolean hasOutlivedPause(Delivery attempt, long timeNanos) {
    return timeNanos - attempt.startedAtNanos >= pauseNanos;
  }

  /**
   * Returns whether the probe has outlived the length of the pause, or has found no slot in time.
   */
  boolean hasEnded() {
    return !job.isMissing(batchIndex)
        || nowNanos - pauseEndNanos > pauseNanos + PROBE_QUEUE_TIMEOUT_NANOS
        || job.getAttempts(batchIndex).stream()
            .anyMatch(attempt -> isProbe(attempt) && hasOutlivedPause(attempt, nowNanos));
  }
}
