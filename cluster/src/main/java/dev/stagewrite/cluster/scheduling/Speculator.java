package dev.stagewrite.cluster.scheduling;

import dev.stagewrite.cluster.api.ReplayCause;
import dev.stagewrite.cluster.messages.Assignment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Duplicates the attempts that would delay the end of a query stage. */
final class Speculator {
  /**
   * Speculation starts with this many unassigned batches left. An earlier straggler may still
   * finish in time, and the duplicate of a large batch must start before the small last ones.
   */
  private static final int TAIL_BATCHES_PER_SLOT = 4;

  /** The share of all slots that a job's duplicates of overdue attempts may occupy. */
  private static final double SPECULATION_FRACTION = 0.1;

  private static final int CONCURRENT_ATTEMPT_LIMIT = 3;
  private static final int SCANNED_BATCHES_PER_TICK = 512;
  private static final int REPORTED_STRAGGLER_LIMIT = 20;

  private final Dispatcher dispatcher;
  private final EventCounters counters;

  Speculator(Dispatcher dispatcher, EventCounters counters) {
    this.dispatcher = dispatcher;
    this.counters = counters;
  }

  /** Returns a job's overdue attempts, slowest first. */
  static List<ScheduleStatus.Straggler> describeStragglers(JobSchedule job, long nowNanos) {
    return job.attemptsByIndex.values().stream()
        .flatMap(List::stream)
        .filter(attempt -> isOverdue(attempt, 1, nowNanos))
        .map(
            attempt ->
                new ScheduleStatus.Straggler(
                    attempt.assignment.batchIndex(),
                    attempt.worker.name,
                    (nowNanos - attempt.startedAtNanos) / 1_000_000))
        .sorted(Comparator.comparingLong(ScheduleStatus.Straggler::elapsedMillis).reversed())
        .limit(REPORTED_STRAGGLER_LIMIT)
        .toList();
  }

  /** Counts a tick. With many running batches, only some ticks search them for stragglers. */
  void duplicateStragglers(JobSchedule job, long nowNanos) {
    boolean isPreempted = job.share.peakDemand > 0 && job.share.slotCount == 0;
    if (job.isCommitterBehind() || isPreempted || job.stragglerScanDelay-- > 0) {
      return;
    }
    job.stragglerScanDelay = job.attemptsByIndex.size() / SCANNED_BATCHES_PER_TICK;
    long speculativeCount =
        job.attemptsByIndex.values().stream()
            .flatMap(List::stream)
            .filter(attempt -> attempt.isSpeculative && !isOverdue(attempt, 1, nowNanos))
            .count();
    for (Delivery straggler : findStragglers(job, nowNanos)) {
      boolean hasSlowWorker = isDelayedBySlowWorker(straggler, nowNanos);
      if (!hasSlowWorker
          && (double) speculativeCount >= SPECULATION_FRACTION * dispatcher.getSlotCount()) {
        continue;
      }
      WorkerSession target = findTarget(job, straggler).orElse(null);
      if (target == null && !hasSlowWorker) {
        target = findAvoidedTarget(job, straggler, nowNanos).orElse(null);
      }
      if (target == null || (hasSlowWorker && target.isSlow())) {
        continue;
      }
      Assignment duplicate =
          job.createRepeatedAssignment(
              straggler.assignment.batchIndex(),
              hasSlowWorker ? ReplayCause.SLOW_WORKER : ReplayCause.STRAGGLER);
      dispatcher.deliverAssignment(job, duplicate, target, nowNanos).isSpeculative = true;
      speculativeCount++;
      counters.incrementCount(EventCounters.Event.SPECULATIVE_ATTEMPTS);
      WorkerSession source = straggler.worker;
      if (source.isComputing(straggler) && source.countWaiting() > 0) {
        Delivery blocked = source.getLastWaiting();
        if (job.equals(blocked.job)) {
          findTarget(job, blocked)
              .ifPresent(next -> dispatcher.moveDelivery(job, blocked, next, nowNanos));
        }
      }
    }
  }

  /** Returns the newest attempt of each batch that merits another, oldest first. */
  private List<Delivery> findStragglers(JobSchedule job, long nowNanos) {
    List<Delivery> stragglers = new ArrayList<>();
    job.attemptsByIndex.forEach(
        (index, attempts) -> {
          if (job.isMissing(index)
              && job.getStage(index).countUnassigned()
                  <= TAIL_BATCHES_PER_SLOT * dispatcher.getSlotCount()
              && attempts.size() < CONCURRENT_ATTEMPT_LIMIT
              && attempts.stream()
                  .allMatch(
                      attempt ->
                          (attempts.size() == 1 && isDelayedBySlowWorker(attempt, nowNanos))
                              || isOverdue(attempt, attempts.size(), nowNanos))) {
            stragglers.add(attempts.get(attempts.size() - 1));
          }
        });
    stragglers.sort(Comparator.comparingLong(attempt -> attempt.startedAtNanos - nowNanos));
    return stragglers;
  }

  /**
   * Returns the worker that would finish another attempt of the batch first, among those that hold
   * none. The last permitted attempt prefers a worker that has staged a batch of the job.
   */
  private Optional<WorkerSession> findTarget(JobSchedule job, Delivery attempt) {
    int index = attempt.assignment.batchIndex();
    boolean isLastAttempt = job.getAttempts(index).size() == CONCURRENT_ATTEMPT_LIMIT - 1;
    return dispatcher.workers.stream()
        .filter(worker -> job.canCopyTo(index, worker))
        .min(
            Comparator.<WorkerSession, Boolean>comparing(
                    worker -> isLastAttempt && !job.failures.hasSucceeded(worker))
                .thenComparingInt(worker -> worker.faultCount)
                .thenComparingDouble(WorkerSession::estimateFinishTime));
  }

  /**
   * Returns an idle worker whose latest attempt failed. The workers without a failure may all hang,
   * and only a success ends the avoidance.
   */
  private Optional<WorkerSession> findAvoidedTarget(
      JobSchedule job, Delivery attempt, long nowNanos) {
    int index = attempt.assignment.batchIndex();
    return dispatcher.workers.stream()
        .filter(worker -> worker.hasIdleSlot() && job.canRetryOn(index, worker, nowNanos))
        .findFirst();
  }

  private static boolean isDelayedBySlowWorker(Delivery attempt, long nowNanos) {
    return attempt.worker.isSlow()
        && attempt.worker.isComputing(attempt)
        && attempt.getStage().timings.isRestartFaster(attempt, nowNanos);
  }

  private static boolean isOverdue(Delivery attempt, int attemptCount, long nowNanos) {

    return attempt.hasStarted
        && (double) (nowNanos - attempt.startedAtNanos)
            > attempt.getStage().timings.getStragglerThresholdNanos(attempt)
                * attemptCount
                * attemptCount;
  }
}
