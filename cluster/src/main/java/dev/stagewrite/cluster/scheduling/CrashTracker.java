package dev.stagewrite.cluster.scheduling;

import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Tests whether a batch of one job crashes its workers. A count of losses cannot show that, because
 * preemptions reach any count. So a job with a suspect batch backs off for longer than that batch
 * ever ran, and then runs only that batch, as a probe. A crash is attributed to the batch if the
 * worker survived the backoff, and was then lost within a shorter time.
 *
 * <p>Any worker may hang or be busy. So the isolation, which is the backoff and the probe, and the
 * avoidance of a worker both have a timeout that depends on no other worker.
 */
final class CrashTracker {
  private static final int SUSPECT_LOSS_COUNT = 4;
  private static final int FAILED_PROBE_LIMIT = 3;

  /** A batch avoids the name of a worker with which it was lost this often. */
  private static final int AVOIDANCE_LOSS_COUNT = 2;

  /** A worker that has been registered this long is not in a crash loop, and is not avoided. */
  private static final long STABLE_UPTIME_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** Measured from the last loss of the batch. */
  private static final long AVOIDANCE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);

  /** The part of the isolation in which a probe may wait for a slot, also for a preemption. */
  private static final long PROBE_QUEUE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final JobSchedule job;
  private final Map<Integer, Losses> lossesByIndex = new HashMap<>();
  private Collection<WorkerSession> workers = List.of();
  private @Nullable Integer suspectIndex;
  private int failedProbeCount;

  /** Lengthens the isolation, so that a batch that cannot be tested crashes workers less often. */
  private int isolationTimeoutCount;

  private long backoffStartNanos;
  private long lastUpdateNanos;

  /** Whether the backoff has yet to start, because no worker has been available since the loss. */
  private boolean isAwaitingWorker;

  /** Null without a suspect, and during the backoff. */
  private @Nullable WorkerSession probeWorker;

  /** The attempts of one batch that were lost with their workers. */
  private static final class Losses {
    private final Map<Long, String> workerNamesByAssignmentId = new HashMap<>();
    private long lastLossNanos;
    private long maximumRunNanos;

    boolean isAvoided(WorkerSession worker, long nowNanos) {
      return nowNanos - worker.registeredAtNanos < STABLE_UPTIME_NANOS
          && nowNanos - lastLossNanos < AVOIDANCE_TIMEOUT_NANOS
          && workerNamesByAssignmentId.values().stream().filter(worker.name::equals).count()
              >= AVOIDANCE_LOSS_COUNT;
    }
  }

  CrashTracker(JobSchedule job) {
    this.job = job;
  }

  /** Counts an attempt whose worker is gone. Attempts that ran at the same time count once. */
  void addLoss(Delivery delivery, long nowNanos) {
    int index = delivery.assignment.batchIndex();
    Losses losses = lossesByIndex.computeIfAbsent(index, unused -> new Losses());
    if (countLosses(index) > 0 && delivery.startedAtNanos - losses.lastLossNanos < 0) {
      return;
    }
    long runNanos = nowNanos - delivery.startedAtNanos;
    if (isSuspect(index)
        && runNanos < getBackoffNanos()
        && hasSurvivedBackoff(delivery.worker, delivery.startedAtNanos)
        && (!hasIsolationTimedOut(delivery.startedAtNanos)
            || findOldestWorker().equals(Optional.of(delivery.worker)))) {
      failedProbeCount++;
    }
    if (isSuspect(index) && hasIsolationTimedOut(delivery.startedAtNanos)) {
      isolationTimeoutCount++;
    }
    losses.workerNamesByAssignmentId.put(delivery.assignment.id(), delivery.worker.name);
    losses.lastLossNanos = nowNanos;
    losses.maximumRunNanos = Math.max(losses.maximumRunNanos, runNanos);
  }

  /** Makes a batch that has just been lost the suspect, if it has enough losses. */
  void updateSuspect(int batchIndex, long nowNanos) {
    if (countLosses(batchIndex) >= SUSPECT_LOSS_COUNT) {
      if (!isSuspect(batchIndex)) {
        failedProbeCount = 0;
        isolationTimeoutCount = 0;
      }
      suspectIndex = batchIndex;
      restartBackoff(nowNanos);
    }
  }

  /** Withdraws the loss of an attempt whose worker has reconnected. */
  void removeLoss(Delivery delivery) {
    int index = delivery.assignment.batchIndex();
    Losses losses = lossesByIndex.get(index);
    if (losses != null
        && losses.workerNamesByAssignmentId.remove(delivery.assignment.id()) != null
        && isSuspect(index)) {
      clearSuspect();
    }
  }

  void addSuccess(int batchIndex) {
    lossesByIndex.remove(batchIndex);
    if (isSuspect(batchIndex)) {
      clearSuspect();
    }
  }

  void restartBackoff(long nowNanos) {
    backoffStartNanos = nowNanos;
    isAwaitingWorker = true;
    probeWorker = null;
  }

  void resetFailedProbes() {
    failedProbeCount = 0;
  }

  /** Lets the job run all its batches again. */
  void clearSuspect() {
    suspectIndex = null;
    probeWorker = null;
    failedProbeCount = 0;
  }

  /**
   * Selects the worker that has been registered longest, which is not one that crashes repeatedly,
   * once it has survived the backoff. {@code registeredWorkers} is a live view, oldest first.
   */
  void updateWorkers(Collection<WorkerSession> registeredWorkers, long nowNanos) {
    workers = registeredWorkers;
    lastUpdateNanos = nowNanos;
    if (suspectIndex != null && !job.isMissing(suspectIndex)) {
      clearSuspect();
    } else if (suspectIndex != null) {
      if (isAwaitingWorker) {
        backoffStartNanos = nowNanos;
        isAwaitingWorker =
            workers.stream().noneMatch(worker -> worker.isAvailable() && job.isCompatible(worker));
      }
      probeWorker =
          findOldestWorker()
              .filter(worker -> hasSurvivedBackoff(worker, nowNanos))
              .filter(worker -> !runsOtherSuspect(worker))
              .orElse(null);
    }
  }

  private Optional<WorkerSession> findOldestWorker() {
    return workers.stream().filter(job::canRepeatOn).findFirst();
  }

  private boolean runsOtherSuspect(WorkerSession worker) {
    return worker.deliveries.values().stream()
        .anyMatch(other -> !job.equals(other.job) && other.isSuspect());
  }

  /** Returns the suspect batch, if it needs an attempt and the backoff has ended. */
  OptionalInt findProbe() {
    return suspectIndex != null && probeWorker != null && job.needsAttempt(suspectIndex)
        ? OptionalInt.of(suspectIndex)
        : OptionalInt.empty();
  }

  /** Returns whether a batch that was assigned before may go to {@code worker}. */
  boolean canRunOn(int batchIndex, WorkerSession worker) {
    if (isIsolating() && !(isSuspectBlocked() && job.recovery.isLost(batchIndex))) {
      return isSuspect(batchIndex) && worker.equals(probeWorker) && !runsOtherSuspect(worker);
    }
    Losses losses = lossesByIndex.get(batchIndex);
    return losses == null
        || !losses.isAvoided(worker, lastUpdateNanos)
        || workers.stream()
            .filter(job::canRepeatOn)
            .allMatch(other -> losses.isAvoided(other, lastUpdateNanos));
  }

  /** Returns whether the job runs only its probe. The evidence remains after the timeout. */
  boolean isIsolating() {
    return suspectIndex != null && !hasIsolationTimedOut(lastUpdateNanos);
  }

  /** A probe that has run for longer than the backoff cannot fail any more. */
  private boolean hasIsolationTimedOut(long nowNanos) {
    return nowNanos - backoffStartNanos
        > 2 * getBackoffNanos() + (1 + isolationTimeoutCount) * PROBE_QUEUE_TIMEOUT_NANOS;
  }

  boolean isSuspect(int batchIndex) {
    return suspectIndex != null && suspectIndex == batchIndex;
  }

  /** Returns whether the suspect waits for lost exchange data, whose recomputation may then run. */
  boolean isSuspectBlocked() {
    return suspectIndex != null && isIsolating() && job.recovery.isBlocked(suspectIndex);
  }

  boolean hasReachedLimit() {
    return failedProbeCount >= FAILED_PROBE_LIMIT;
  }

  int countLosses(int batchIndex) {
    Losses losses = lossesByIndex.get(batchIndex);
    return losses == null ? 0 : losses.workerNamesByAssignmentId.size();
  }

  /** Twice the suspect's longest attempt, and once more for each failed probe. */
  long getBackoffNanos() {
    return requireNonNull(lossesByIndex.get(suspectIndex)).maximumRunNanos * (2 + failedProbeCount);
  }

  private boolean hasSurvivedBackoff(WorkerSession worker, long nowNanos) {
    return Math.min(nowNanos - backoffStartNanos, nowNanos - worker.registeredAtNanos)
        >= getBackoffNanos();
  }
}
