package dev.stagewrite.cluster.scheduling;

import dev.stagewrite.cluster.api.Failure;
import dev.stagewrite.core.ErrorCode;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stops a job whose batch kills its workers. A count of lost attempts cannot show that, because
 * preemptions reach any count. So the count only starts a {@link CrashExperiment}, whose results
 * decide. See journal/retry-rules.md.
 */
final class CrashTracker {
  private static final Logger LOGGER = LoggerFactory.getLogger(CrashTracker.class);

  /**
   * An experiment pauses its job, so the loss of a third of the workers should rarely start one.
   */
  private static final int SUSPECT_LOSS_COUNT = 4;

  /** A preemption can coincide with one probe. Each further probe costs a worker. */
  private static final int FAILED_PROBE_LIMIT = 3;

  private final JobSchedule job;
  private final Map<Integer, Losses> lossesByIndex = new HashMap<>();
  private @Nullable CrashExperiment experiment;

  /** The attempts of one batch that were lost with their workers. */
  private static final class Losses {
    private final Set<Long> assignmentIds = new HashSet<>();
    private long maximumRunNanos;
    private int failedProbeCount;
    private long duplicateLossNanos;
    private long duplicateBackoffNanos;
  }

  CrashTracker(JobSchedule job) {
    this.job = job;
  }

  /** Counts an attempt whose worker is gone. */
  void addLoss(Delivery delivery, long nowNanos) {
    int index = delivery.assignment.batchIndex();
    Losses losses = lossesByIndex.computeIfAbsent(index, unused -> new Losses());
    long runNanos = nowNanos - delivery.startedAtNanos;
    if (!delivery.isOldestAttempt(nowNanos)) {
      losses.duplicateBackoffNanos = 2 * Math.max(losses.duplicateBackoffNanos, runNanos);
      losses.duplicateLossNanos = nowNanos;
      return;
    }
    losses.assignmentIds.add(delivery.assignment.id());
    losses.maximumRunNanos = Math.max(losses.maximumRunNanos, runNanos);
    if (job.isStopping
        || losses.assignmentIds.size() < SUSPECT_LOSS_COUNT
        || (experiment != null && !isSuspect(index))) {
      return;
    }
    if (experiment != null
        && experiment.isProbe(delivery)
        && !experiment.hasOutlivedPause(delivery, nowNanos)
        && ++losses.failedProbeCount >= FAILED_PROBE_LIMIT) {
      stopJob(delivery, losses.assignmentIds.size());
      return;
    }
    long pauseNanos = losses.maximumRunNanos * (2 + losses.failedProbeCount);
    experiment = new CrashExperiment(job, index, pauseNanos);
    LOGGER.warn(
        "{} has lossCount={}; the job waits pauseMillis={}, and then runs only that batch",
        delivery.assignment.describeBatch(),
        losses.assignmentIds.size(),
        pauseNanos / 1_000_000);
  }

  private void stopJob(Delivery probe, int lossCount) {
    job.isStopping = true;
    job.listener.failJob(
        new Failure(
            ErrorCode.FAILURE,
            String.format(
                Locale.ROOT,
                "Job '%s' stopped, because %d attempts of batch %d were lost with their workers, the last with worker %s, and the workers survived while the batch did not run. Check the workers' logs and memory limits; 'stagewrite run' with this --job-id resumes the job",
                job.plan.job().jobId(),
                lossCount,
                probe.assignment.batchIndex(),
                probe.worker.name)));
  }

  /** Withdraws the loss of an attempt whose worker has reconnected. */
  void removeLoss(Delivery delivery) {
    int index = delivery.assignment.batchIndex();
    Losses losses = lossesByIndex.get(index);
    if (losses != null
        && losses.assignmentIds.remove(delivery.assignment.id())
        && isSuspect(index)) {
      discardEvidence();
    }
  }

  /**
   * Notes that a worker has left.
   *
   * @param ranSuspectJob whether it was lost with a batch of any job that has a suspect
   */
  void removeWorker(WorkerSession worker, boolean ranSuspectJob) {
    if (experiment != null) {
      experiment.removeWorker(worker, ranSuspectJob);
      if (experiment.hasControlGroupFailed()) {
        discardEvidence();
      }
    }
  }

  private void discardEvidence() {
    experiment = null;
    lossesByIndex.values().forEach(losses -> losses.failedProbeCount = 0);
  }

  void addSuccess(int batchIndex) {
    lossesByIndex.remove(batchIndex);
    if (isSuspect(batchIndex)) {
      experiment = null;
    }
  }

  /** Advances the experiment. {@code workers} are in the order of their registration. */
  void advanceExperiment(Collection<WorkerSession> workers, long nowNanos) {
    if (experiment != null) {
      experiment.advanceTo(workers, nowNanos);
      if (experiment.hasEnded()) {
        experiment = null;
      }
    }
  }

  /** Returns the suspect batch, if it needs an attempt and the pause has ended. */
  OptionalInt findProbe() {
    return experiment != null
            && experiment.findProbeWorker().isPresent()
            && job.needsAttempt(experiment.batchIndex)
        ? OptionalInt.of(experiment.batchIndex)
        : OptionalInt.empty();
  }

  /** Returns whether a batch that was assigned before may go to {@code worker}. */
  boolean canRunOn(int batchIndex, WorkerSession worker) {
    return experiment == null
        || (isSuspectBlocked() && job.recovery.isLost(batchIndex))
        || (isSuspect(batchIndex)
            && experiment.findProbeWorker().filter(worker::equals).isPresent());
  }

  /** Returns whether the batch lost a duplicate so recently that it gets no other yet. */
  boolean delaysDuplicate(int batchIndex, long nowNanos) {
    Losses losses = lossesByIndex.get(batchIndex);
    return losses != null
        && losses.duplicateBackoffNanos > 0
        && nowNanos - losses.duplicateLossNanos < losses.duplicateBackoffNanos;
  }

  /** Returns whether the job runs only its probe. */
  boolean isIsolating() {
    return experiment != null;
  }

  boolean isSuspect(int batchIndex) {
    return experiment != null && experiment.batchIndex == batchIndex;
  }

  /** Returns whether the suspect waits for lost exchange data, whose recomputation may then run. */
  boolean isSuspectBlocked() {
    return experiment != null && job.recovery.isBlocked(experiment.batchIndex);
  }
}
