package dev.stagewrite.cluster.scheduling;

import dev.stagewrite.cluster.api.ReplayCause;
import dev.stagewrite.cluster.messages.Assignment;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;

/**
 * Duplicates the attempts that would delay the end of a query stage. At {@link
 * #CONCURRENT_ATTEMPT_LIMIT}, a duplicate replaces the newest attempt. The older ones continue, and
 * each replacement raises the timeout, so a long batch finishes on any worker that does not hang.
 */
final class Speculator {
  /**
   * Speculation starts with this many unassigned batches left. An earlier straggler may still
   * finish in time, and the duplicate of a large batch must start before the small last ones.
   */
  private static final int TAIL_BATCHES_PER_SLOT = 4;

  /** The share of all slots that a job's duplicates of overdue attempts may occupy. */
  private static final double SPECULATION_FRACTION = 0.1;

  /**
   * If the stragglers that wait for the store exceed this share of the slots, and {@link
   * #MINIMUM_STALLED_UPLOAD_LIMIT}, the store is slow. Duplicates would only add to its load.
   */
  private static final double STALLED_UPLOAD_FRACTION = 0.02;

  private static final int MINIMUM_STALLED_UPLOAD_LIMIT = 2;

  /** An upload of this duration on a second worker indicates a slow store. */
  private static final long SLOW_UPLOAD_NANOS = 5_000_000_000L;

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
        .filter(attempt -> isOverdue(attempt, nowNanos))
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
            .filter(attempt -> attempt.isSpeculative && !hasTimedOut(attempt, 1, nowNanos))
            .count();
    for (Delivery straggler : findStragglers(job, nowNanos)) {
      boolean hasSlowWorker = isDelayedBySlowWorker(straggler, nowNanos);
      if (!hasSlowWorker
          && (double) speculativeCount >= SPECULATION_FRACTION * dispatcher.getSlotCount()) {
        continue;
      }
      int index = straggler.assignment.batchIndex();
      WorkerSession target =
          Stream.concat(
                  findTarget(job, straggler).stream(),
                  hasSlowWorker ? Stream.empty() : streamAvoidedTargets(job, index, nowNanos))
              .reduce(BinaryOperator.minBy(createReplacementOrder(job, index)))
              .orElse(null);
      if (target == null || (hasSlowWorker && target.isSlow())) {
        continue;
      }
      Assignment duplicate =
          job.createRepeatedAssignment(
              index, hasSlowWorker ? ReplayCause.SLOW_WORKER : ReplayCause.STRAGGLER);
      dispatcher.deliverAssignment(job, duplicate, target, nowNanos).isSpeculative = true;
      speculativeCount++;
      counters.incrementCount(EventCounters.Event.SPECULATIVE_ATTEMPTS);
      WorkerSession source = straggler.worker;
      if (job.getAttempts(index).size() > CONCURRENT_ATTEMPT_LIMIT) {
        job.replacedWorkerNames
            .computeIfAbsent(index, unused -> new ArrayList<>())
            .add(source.name);
        dispatcher.cancelDelivery(straggler, nowNanos);
      } else if (source.isComputing(straggler) && source.countWaiting() > 0) {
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
    Comparator<Delivery> startOrder =
        Comparator.comparingLong(attempt -> attempt.startedAtNanos - nowNanos);
    job.attemptsByIndex.forEach(
        (index, attempts) -> {
          int attemptCount = attempts.size() + getReplacedWorkerNames(job, index).size();
          if (job.isMissing(index)
              && !job.recovery.isBlocked(index)
              && !job.crashes.delaysDuplicate(index, nowNanos)
              && job.getStage(index).countUnassigned()
                  <= TAIL_BATCHES_PER_SLOT * dispatcher.getSlotCount()
              && (areAllOnSlowWorkers(attempts, nowNanos)
                  || (attemptCount == 1 && isOnlyStalledUploader(attempts.get(0), nowNanos))
                  || attempts.stream()
                      .allMatch(
                          attempt ->
                              (attempt.hasStarted || attempt.isSpeculative)
                                  && hasTimedOut(attempt, attemptCount, nowNanos)))) {
            stragglers.add(Collections.max(attempts, startOrder));
          }
        });
    // After the timeout of a second attempt, an upload may hang instead.
    List<Delivery> stalled =
        stragglers.stream()
            .filter(attempt -> attempt.isWaitingForStore() && !hasTimedOut(attempt, 2, nowNanos))
            .toList();
    if (stalled.size()
        > Math.max(
            MINIMUM_STALLED_UPLOAD_LIMIT, STALLED_UPLOAD_FRACTION * dispatcher.getSlotCount())) {
      stragglers.removeAll(Set.copyOf(stalled));
    }
    stragglers.sort(startOrder);
    return stragglers;
  }

  /**
   * Returns whether the initial upload of {@code attempt} is overdue, and no other worker has a
   * slow upload of any job (journal/bugs/first-batch-hangs-in-upload.md).
   */
  private boolean isOnlyStalledUploader(Delivery attempt, long nowNanos) {
    return attempt.getStage().timings.isInitialUploadOverdue(attempt, nowNanos)
        && dispatcher.workers.stream()
            .filter(worker -> !worker.equals(attempt.worker) && !worker.isUnresponsive)
            .flatMap(worker -> worker.deliveries.values().stream())
            .noneMatch(other -> other.getUploadNanos(nowNanos) > SLOW_UPLOAD_NANOS);
  }

  /**
   * Returns the worker that would finish another attempt of the batch first, among those that hold
   * none. The last permitted attempt prefers a worker that has staged a batch of the job.
   */
  private Optional<WorkerSession> findTarget(JobSchedule job, Delivery attempt) {
    int index = attempt.assignment.batchIndex();
    boolean isLastAttempt = job.getAttempts(index).size() >= CONCURRENT_ATTEMPT_LIMIT - 1;
    return dispatcher.workers.stream()
        .filter(worker -> job.canCopyTo(index, worker))
        .min(
            createReplacementOrder(job, index)
                .thenComparing(worker -> isLastAttempt && !job.failures.hasSucceeded(worker))
                .thenComparingInt(worker -> worker.faultCount)
                .thenComparingDouble(WorkerSession::estimateFinishTime));
  }

  /**
   * Returns the idle workers whose latest attempt failed. The workers without a failure may all
   * hang, and only a success ends the avoidance.
   */
  private Stream<WorkerSession> streamAvoidedTargets(JobSchedule job, int index, long nowNanos) {
    return dispatcher.workers.stream()
        .filter(worker -> worker.hasIdleSlot() && job.canRetryOn(index, worker, nowNanos));
  }

  /**
   * Orders workers by the last replacement of their attempt of a batch, those without one first.
   */
  private static Comparator<WorkerSession> createReplacementOrder(JobSchedule job, int index) {
    List<String> names = getReplacedWorkerNames(job, index);
    return Comparator.comparingInt(worker -> names.lastIndexOf(worker.name));
  }

  private static List<String> getReplacedWorkerNames(JobSchedule job, int index) {
    return job.replacedWorkerNames.getOrDefault(index, List.of());
  }

  /** A batch and its replay are usually on one worker. */
  private static boolean areAllOnSlowWorkers(List<Delivery> attempts, long nowNanos) {
    return attempts.size() < CONCURRENT_ATTEMPT_LIMIT
        && attempts.stream().allMatch(attempt -> attempt.worker.isSlow())
        && attempts.stream()
            .filter(attempt -> attempt.hasStarted)
            .allMatch(attempt -> isDelayedBySlowWorker(attempt, nowNanos))
        && attempts.stream().anyMatch(attempt -> attempt.hasStarted);
  }

  private static boolean isDelayedBySlowWorker(Delivery attempt, long nowNanos) {
    return attempt.worker.isSlow()
        && attempt.worker.isComputing(attempt)
        && attempt.getStage().timings.isRestartFaster(attempt, nowNanos);
  }

  private static boolean isOverdue(Delivery attempt, long nowNanos) {
    return attempt.hasStarted && hasTimedOut(attempt, 1, nowNanos);
  }

  /** An attempt that waits, possibly behind one that hangs, counts from its assignment. */
  private static boolean hasTimedOut(Delivery attempt, int attemptCount, long nowNanos) {
    return (double) (nowNanos - attempt.startedAtNanos)
        > attempt.getStage().timings.getStragglerThresholdNanos(attempt)
            * attemptCount
            * attemptCount;
  }
}
