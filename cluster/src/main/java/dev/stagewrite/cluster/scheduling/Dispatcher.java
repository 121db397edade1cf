package dev.stagewrite.cluster.scheduling;

import dev.stagewrite.cluster.api.ReplayCause;
import dev.stagewrite.cluster.messages.Assignment;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/** Hands batches to workers: within each job's share, and to idle slots before any prefetch. */
final class Dispatcher {
  /** A prefetched batch moves to a slow worker only after it has waited this long. */
  private static final long SLOW_TARGET_DELAY_NANOS = TimeUnit.SECONDS.toNanos(8);

  /**
   * With more jobs than slots, the others wait here. A worker would fetch the inputs of all, and
   * run them in the order of arrival, whatever time their jobs have had.
   */
  private static final int QUEUED_BATCHES_PER_SLOT = 2;

  private static final Comparator<JobSchedule> JOB_ORDER =
      Comparator.<JobSchedule>comparingInt(job -> job.priority)
          .reversed()
          .thenComparingDouble(
              job -> (double) job.share.pendingCount / (double) Math.max(1, job.share.pendingLimit))
          .thenComparingDouble(job -> -job.share.creditNanos);

  private static final Comparator<WorkerSession> WORKER_ORDER =
      Comparator.<WorkerSession>comparingInt(worker -> worker.faultCount)
          .thenComparing(WorkerSession::isSlow)
          .thenComparingDouble(WorkerSession::getUtilization);

  /** The scheduled jobs, least recently served first. */
  final List<JobSchedule> jobs = new ArrayList<>();

  final Set<WorkerSession> workers = new LinkedHashSet<>();
  private final Set<WorkerSession> workersWithDirectives = new LinkedHashSet<>();
  private final long epoch;
  private final EventCounters counters;
  private int slotCount;

  /**
   * Random, so that it cannot collide with the ids that a worker holds from another coordinator.
   */
  private long nextAssignmentId = new SecureRandom().nextLong() >>> 2;

  Dispatcher(long epoch, EventCounters counters) {
    this.epoch = epoch;
    this.counters = counters;
  }

  void addWorker(WorkerSession worker) {
    workers.add(worker);
    slotCount += worker.slotCount;
  }

  void removeWorker(WorkerSession worker) {
    workers.remove(worker);
    slotCount -= worker.slotCount;
  }

  int getSlotCount() {
    return slotCount;
  }

  /** Fills the slots and the prefetch capacity of one worker. */
  void fillWorker(WorkerSession worker, long nowNanos) {
    boolean hasWork = true;
    while (hasWork && worker.hasPrefetchCapacity()) {
      hasWork = assignNextBatch(worker, nowNanos);
    }
  }

  /** Fills all workers evenly, the least loaded first. */
  void fillAllWorkers(long nowNanos) {
    SlotAllocator.allocateSlots(jobs, workers, nowNanos);
    jobs.forEach(job -> assignRecoveryWork(job, nowNanos));
    if (jobs.stream().anyMatch(job -> job.countAssignable() > 0)) {
      List<WorkerSession> order = workers.stream().sorted(WORKER_ORDER).toList();
      assignInRounds(order, worker -> worker.hasIdleSlot() && assignNextBatch(worker, nowNanos));
      for (JobSchedule job :
          jobs.stream().filter(job -> job.share.isBelowShare()).sorted(JOB_ORDER).toList()) {
        assignInRounds(
            workers.stream().sorted(WORKER_ORDER).toList(),
            worker ->
                job.share.isBelowShare()
                    && (job.share.slotCount >= 1
                        || worker.countWaiting() < QUEUED_BATCHES_PER_SLOT * worker.slotCount)
                    && assignBatch(job, worker, nowNanos));
      }
      assignInRounds(
          order, worker -> worker.hasPrefetchCapacity() && assignNextBatch(worker, nowNanos));
    }
    moveWaitingBatches(nowNanos);
  }

  /**
   * Returns unblocked batches to the workers that keep their input, and spreads recomputations over
   * all slots. Neither waits for prefetch capacity.
   */
  private void assignRecoveryWork(JobSchedule job, long nowNanos) {
    job.recovery
        .pollUnblockedBatches()
        .forEach(
            (index, worker) -> {
              if (job.needsAttempt(index)
                  && !job.isRestarting
                  && job.share.slotCount > 0
                  && workers.contains(worker)
                  && job.canRepeatOn(worker)
                  && job.canRunOn(index, worker)) {
                deliverAssignment(
                    job,
                    job.createRepeatedAssignment(index, ReplayCause.LOST_INPUT),
                    worker,
                    nowNanos);
              }
            });
    if (job.recovery.countQueued() > 0) {
      assignInRounds(
          workers.stream().sorted(WORKER_ORDER).toList(),
          worker -> {
            Assignment assignment =
                job.share.isBelowLimit() && worker.countPendingRecoveries() < worker.slotCount
                    ? job.pollRecovery(worker, nowNanos)
                    : null;
            if (assignment != null) {
              deliverAssignment(job, assignment, worker, nowNanos);
            }
            return assignment != null;
          });
    }
  }

  /** Calls {@code assigner} for each worker in turn, until it has returned false for all. */
  private static void assignInRounds(List<WorkerSession> order, Predicate<WorkerSession> assigner) {
    List<WorkerSession> candidates = new ArrayList<>(order);
    while (!candidates.isEmpty()) {
      candidates.removeIf(assigner.negate());
    }
  }

  private boolean assignNextBatch(WorkerSession worker, long nowNanos) {
    List<JobSchedule> order = new ArrayList<>(jobs);
    order.sort(JOB_ORDER);
    for (JobSchedule job : order) {
      // Beyond its share, a job prefetches only behind its own batches.
      if (job.share.isBelowLimit()
          && (!job.share.isContended
              || job.share.isBelowShare()
              || worker.hasIdleSlot()
              || worker.streamComputing().anyMatch(delivery -> job.equals(delivery.job)))
          && assignBatch(job, worker, nowNanos)) {
        return true;
      }
    }
    return false;
  }

  /** Assigns the next batch of a job, and returns whether it had one for {@code worker}. */
  boolean assignBatch(JobSchedule job, WorkerSession worker, long nowNanos) {
    Assignment assignment = job.pollAssignment(worker, nowNanos);
    if (assignment != null) {
      deliverAssignment(job, assignment, worker, nowNanos);
      jobs.remove(job);
      jobs.add(job);
    }
    return assignment != null;
  }

  /** Moves prefetched batches from the longest queues to idle slots. */
  private void moveWaitingBatches(long nowNanos) {
    List<WorkerSession> idleWorkers =
        workers.stream().filter(WorkerSession::hasIdleSlot).sorted(WORKER_ORDER).toList();
    if (idleWorkers.isEmpty()) {
      return;
    }

    Queue<WorkerSession> sources =
        new PriorityQueue<>(
            Comparator.comparing(WorkerSession::isSlow)
                .thenComparingInt(WorkerSession::countWaiting)
                .reversed());
    workers.stream()
        .filter(worker -> worker.countWaiting() > 0 && !worker.isUnresponsive)
        .forEach(sources::add);
    for (WorkerSession target : idleWorkers) {
      while (target.hasIdleSlot() && !sources.isEmpty()) {
        Delivery delivery = sources.element().getLastWaiting();
        if (target.isSlow() && nowNanos - delivery.assignedAtNanos < SLOW_TARGET_DELAY_NANOS) {
          break;
        }
        JobSchedule job = delivery.job;
        if (job != null && !job.canCopyTo(delivery.assignment.batchIndex(), target)) {
          break;
        }
        WorkerSession source = sources.remove();
        if (job != null && jobs.contains(job)) {
          moveDelivery(job, delivery, target, nowNanos);
          if (source.countWaiting() > 0) {
            sources.add(source);
          }
        }
      }
    }
  }

  void moveDelivery(JobSchedule job, Delivery delivery, WorkerSession target, long nowNanos) {
    deliverAssignment(job, delivery.assignment, target, nowNanos).isSpeculative =
        delivery.isSpeculative;
    cancelDelivery(delivery, nowNanos);
    counters.incrementCount(EventCounters.Event.MOVED_ATTEMPTS);
  }

  /** Sends a copy of {@code template} with a new id. */
  Delivery deliverAssignment(
      JobSchedule job, Assignment template, WorkerSession worker, long nowNanos) {
    Assignment assignment =
        template.withDelivery(
            nextAssignmentId++,
            job.share.isBelowShare()
                || (template.kind() == Assignment.Kind.RECOVERY && !job.share.isContended),
            job.records.pollRecords(worker, workers.size()));
    job.share.timings = job.getStage(assignment.batchIndex()).timings;
    Delivery delivery =
        new Delivery(assignment, worker, job.share.timings.getDepth(slotCount), nowNanos);
    delivery.job = job;
    job.addAttempt(delivery);
    worker.addPending(delivery, nowNanos);
    worker.enqueueAssignment(assignment);
    workersWithDirectives.add(worker);
    counters.incrementCount(EventCounters.Event.ASSIGNED_ATTEMPTS);
    return delivery;
  }

  /** Forgets a delivery, and queues its batch if that is still needed. */
  void removeDelivery(Delivery delivery, long nowNanos) {
    delivery.worker.deliveries.remove(delivery.assignment.id());
    if (delivery.job != null && delivery.hasStarted && !delivery.isMeasured) {
      delivery.job.statistics.addRepeatedWork(delivery, nowNanos);
    }
    delivery.worker.releaseSlot(delivery, nowNanos);
    if (delivery.job != null) {
      delivery.job.removeAttempt(delivery);
    }
  }

  /** Removes a delivery and tells its worker to stop it. */
  void cancelDelivery(Delivery delivery, long nowNanos) {
    removeDelivery(delivery, nowNanos);
    delivery.worker.enqueueCancellation(delivery.assignment.id());
    workersWithDirectives.add(delivery.worker);
    counters.incrementCount(EventCounters.Event.CANCELLED_ATTEMPTS);
  }

  /** Sends one message to each worker that has new assignments or cancellations. */
  void sendDirectives() {
    workersWithDirectives.forEach(worker -> worker.sendDirectives(epoch, List.of()));
    workersWithDirectives.clear();
  }

  void sendRetentions() {
    workers.stream().filter(WorkerSession::hasRetentions).forEach(workersWithDirectives::add);
    sendDirectives();
  }

  void sendLossUpdates() {
    workers.stream()
        .filter(worker -> worker.hasLossUpdate() || worker.hasUnreachableReport)
        .forEach(workersWithDirectives::add);
    sendDirectives();
  }
}
