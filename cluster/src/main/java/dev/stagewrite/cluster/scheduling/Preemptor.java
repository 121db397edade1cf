package dev.stagewrite.cluster.scheduling;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/** Cancels attempts of jobs above their share, for jobs that do not get theirs by waiting. */
final class Preemptor {
  /** Between equal priorities: how long a job waits, and how long its victim has run. */
  private static final long STARVATION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final int MAXIMUM_EVICTION_COUNT = 10;

  private final Dispatcher dispatcher;
  private final EventCounters counters;

  Preemptor(Dispatcher dispatcher, EventCounters counters) {
    this.dispatcher = dispatcher;
    this.counters = counters;
  }

  /** Call it after dispatch. {@code elapsedNanos} is the time since the previous call. */
  void preemptForStarvedJobs(long nowNanos, long elapsedNanos) {
    if (dispatcher.jobs.stream().anyMatch(Preemptor::isStarved)) {
      dispatcher.jobs.forEach(job -> cancelExcessPrefetches(job, nowNanos));
    }
    for (JobSchedule job : List.copyOf(dispatcher.jobs)) {
      if (!isStarved(job)) {
        job.share.starvedNanos = 0;
        continue;
      }
      job.share.starvedNanos += elapsedNanos;
      // With more jobs than slots, each eviction quadruples the wait, so that long batches finish.
      boolean hasTimedOut =
          job.share.starvedNanos >= STARVATION_TIMEOUT_NANOS << (2 * job.share.evictionCount);
      if (hasTimedOut
          || dispatcher.jobs.stream().anyMatch(other -> other.priority < job.priority)) {
        for (Delivery victim : listCandidates(job, hasTimedOut, nowNanos)) {
          SlotShare victimShare = requireNonNull(victim.job).share;
          // A job can lack any slot although no other exceeds its share, if it avoids the idle
          // workers.
          if (isStarved(job)
              && (victimShare.computingCount > victimShare.slotCount
                  || (hasTimedOut && job.share.computingCount == 0))) {
            preemptDelivery(job, victim, nowNanos);
          }
        }
      }
    }
  }

  /** Batches that were prefetched before another job arrived would delay it for a further round. */
  private void cancelExcessPrefetches(JobSchedule job, long nowNanos) {
    if (job.share.isContended && job.share.pendingCount > 2 * job.share.pendingLimit) {
      job.attemptsByIndex.values().stream()
          .flatMap(List::stream)
          .filter(delivery -> !delivery.hasStarted)
          .limit(job.share.pendingCount - job.share.pendingLimit)
          .toList()
          .forEach(delivery -> dispatcher.cancelDelivery(delivery, nowNanos));
    }
  }

  private static boolean isStarved(JobSchedule job) {
    return job.share.computingCount
        < Math.min(
            job.share.getGuaranteedSlotCount(), job.share.pendingCount + job.countAssignable());
  }

  /** Returns the lowest priority first, and within it the attempts that lose the least work. */
  private List<Delivery> listCandidates(JobSchedule job, boolean hasTimedOut, long nowNanos) {
    return dispatcher.workers.stream()
        .filter(worker -> job.canRepeatOn(worker) || isWaitingOn(job, worker))
        .flatMap(WorkerSession::streamComputing)
        .filter(
            delivery ->
                delivery.job != null
                    && !delivery.job.equals(job)
                    && dispatcher.jobs.contains(delivery.job)
                    && (delivery.job.priority < job.priority
                        || (delivery.job.priority == job.priority
                            && hasTimedOut
                            && isPreemptible(delivery, nowNanos))))
        .sorted(
            Comparator.<Delivery>comparingInt(delivery -> requireNonNull(delivery.job).priority)
                .thenComparingLong(delivery -> nowNanos - delivery.startedAtNanos))
        .toList();
  }

  /** Each preemption quadruples the time that a batch may run, so that it eventually finishes. */
  private static boolean isPreemptible(Delivery delivery, long nowNanos) {
    int preemptionCount =
        isDuplicate(delivery)
            ? 0
            : requireNonNull(delivery.job)
                .share
                .preemptionCounts
                .getOrDefault(delivery.assignment.batchIndex(), 0);
    return nowNanos - delivery.startedAtNanos
        >= STARVATION_TIMEOUT_NANOS << (2 * Math.min(MAXIMUM_EVICTION_COUNT, preemptionCount));
  }

  /** Returns whether an attempt of the same batch has computed for longer. */
  private static boolean isDuplicate(Delivery delivery) {
    return requireNonNull(delivery.job).getAttempts(delivery.assignment.batchIndex()).stream()
        .anyMatch(
            other ->
                other.worker.isComputing(other)
                    && other.startedAtNanos - delivery.startedAtNanos < 0);
  }

  private void preemptDelivery(JobSchedule job, Delivery victim, long nowNanos) {
    WorkerSession worker = victim.worker;
    if (!queueDelivery(job, worker, nowNanos)) {
      return;
    }
    JobSchedule victimJob = requireNonNull(victim.job);
    if (victimJob.share.computingCount == 1 && victimJob.priority == job.priority) {
      victimJob.share.evictionCount =
          Math.min(MAXIMUM_EVICTION_COUNT, victimJob.share.evictionCount + 1);
    }
    if (victimJob.priority == job.priority) {
      victimJob.share.preemptionCounts.merge(victim.assignment.batchIndex(), 1, Integer::sum);
    }
    victimJob.share.preemptedBy = job;
    job.share.preemptedBy = null;
    job.share.hasPreempted = true;
    // Any prefetched batch of another job could take the slot first.
    for (Delivery waiting : worker.listWaiting()) {
      if (waiting.job != null && !waiting.job.equals(job) && waiting.job.priority <= job.priority) {
        dispatcher.cancelDelivery(waiting, nowNanos);
      }
    }
    dispatcher.cancelDelivery(victim, nowNanos);
    counters.incrementCount(EventCounters.Event.PREEMPTED_ATTEMPTS);
  }

  private static boolean isWaitingOn(JobSchedule job, WorkerSession worker) {
    return worker.listWaiting().stream().anyMatch(delivery -> job.equals(delivery.job));
  }

  /** Makes a delivery of {@code job} wait on {@code worker}, and returns whether it could. */
  private boolean queueDelivery(JobSchedule job, WorkerSession worker, long nowNanos) {
    if (isWaitingOn(job, worker) || dispatcher.assignBatch(job, worker, nowNanos)) {
      return worker.countWaiting() > 0;
    }
    Optional<Delivery> waiting =
        job.attemptsByIndex.values().stream()
            .flatMap(List::stream)
            .filter(
                delivery -> !delivery.hasStarted && job.isMissing(delivery.assignment.batchIndex()))
            .findFirst();
    waiting.ifPresent(delivery -> dispatcher.moveDelivery(job, delivery, worker, nowNanos));
    return waiting.isPresent();
  }
}
