package dev.stagewrite.cluster.scheduling;

import dev.stagewrite.cluster.api.ReplayCause;
import dev.stagewrite.cluster.messages.Assignment;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Hands batches to workers: fairly between jobs, idle slots before prefetch, and at a job's tail by
 * moving and duplicating attempts.
 */
final class Dispatcher {
  /**
   * Speculation starts with this many unassigned batches left. An earlier straggler may still
   * finish in time, and the duplicate of a large batch must start before the small last ones.
   */
  private static final int TAIL_BATCHES_PER_SLOT = 4;

  /** The share of all slots that a job's duplicates of overdue attempts may occupy. */
  private static final double SPECULATION_FRACTION = 0.1;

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

  /** Fills the slots and the prefetch capacity of one worker. */
  void fillWorker(WorkerSession worker, long nowNanos) {
    boolean hasWork = true;
    while (hasWork && worker.hasPrefetchCapacity()) {
      hasWork = assignNextBatch(worker, nowNanos);
    }
  }

  /** Fills all workers evenly, then shortens the tails of the jobs. */
  void fillAllWorkers(long nowNanos) {
    if (jobs.isEmpty()) {
      return;
    }
    jobs.forEach(JobSchedule::adjustWindow);
    assignInRounds(WorkerSession::hasIdleSlot, nowNanos);
    assignInRounds(WorkerSession::hasPrefetchCapacity, nowNanos);
    List<WorkerSession> idleWorkers =
        workers.stream()
            .filter(WorkerSession::hasIdleSlot)
            .sorted(Comparator.comparing(WorkerSession::isSlow))
            .toList();
    if (!idleWorkers.isEmpty()) {
      moveWaitingBatches(idleWorkers, nowNanos);
    }
    for (JobSchedule job : jobs) {
      if (job.countUnassigned() <= TAIL_BATCHES_PER_SLOT * slotCount
          && !job.isCommitterBehind()
          && job.pollStragglerScan()) {
        speculateOnStragglers(job, SPECULATION_FRACTION * slotCount, nowNanos);
      }
    }
  }

  private void assignInRounds(Predicate<WorkerSession> hasCapacity, long nowNanos) {
    List<WorkerSession> candidates = List.copyOf(workers);
    while (!candidates.isEmpty()) {
      List<WorkerSession> served = new ArrayList<>();
      for (WorkerSession worker : candidates) {
        if (hasCapacity.test(worker) && assignNextBatch(worker, nowNanos)) {
          served.add(worker);
        }
      }
      candidates = served;
    }
  }

  /** Assigns a batch of the job that occupies the least capacity. */
  private boolean assignNextBatch(WorkerSession worker, long nowNanos) {
    List<JobSchedule> order = new ArrayList<>(jobs);
    order.sort(Comparator.comparingLong(job -> job.load));
    for (JobSchedule job : order) {
      JobSchedule.Work work = job.pollWork(worker, nowNanos);
      if (work != null) {
        assignWork(job, work, worker, nowNanos);
        jobs.remove(job);
        jobs.add(job);
        return true;
      }
    }
    return false;
  }

  /** Moves prefetched batches from the longest queues to idle slots. */
  private void moveWaitingBatches(List<WorkerSession> idleWorkers, long nowNanos) {
    Queue<WorkerSession> sources =
        new PriorityQueue<>(
            Comparator.comparing(WorkerSession::isSlow)
                .thenComparingInt(WorkerSession::countWaiting)
                .reversed());
    workers.stream()
        .filter(worker -> worker.countWaiting() > 0 && !worker.isUnresponsive)
        .forEach(sources::add);
    for (WorkerSession target : idleWorkers) {
      while (target.hasIdleSlot() && !target.isSlow() && !sources.isEmpty()) {
        Delivery delivery = sources.element().getLastWaiting();
        JobSchedule job = delivery.job;
        if (job != null && job.failures.isAvoided(target)) {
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

  private void moveDelivery(
      JobSchedule job, Delivery delivery, WorkerSession target, long nowNanos) {
    Assignment moved = delivery.assignment;
    assignWork(
                job,
                new JobSchedule.Work(
                    moved.batchIndex(), moved.kind(), moved.mayBeStaged(), moved.delayMillis()),
                target,
                nowNanos)
            .isSpeculative =
        delivery.isSpeculative;
    cancelDelivery(delivery, nowNanos);
    counters.incrementCount(EventCounters.Event.MOVED_ATTEMPTS);
  }

  private void speculateOnStragglers(JobSchedule job, double attemptLimit, long nowNanos) {
    long speculativeCount = job.countSpeculativeAttempts(nowNanos);
    for (Delivery straggler : job.findStragglers(nowNanos)) {
      WorkerSession source = straggler.worker;
      boolean hasSlowWorker = job.isDelayedBySlowWorker(straggler, nowNanos);
      if (!hasSlowWorker && (double) speculativeCount >= attemptLimit) {
        continue;
      }
      // A request that hangs can also be overtaken on the same worker.
      WorkerSession target = findTarget(job, source).orElse(source);
      if ((hasSlowWorker && target.isSlow()) || (target.equals(source) && !source.hasIdleSlot())) {
        continue;
      }
      JobSchedule.Work work =
          job.createRepeatedWork(
              straggler.assignment.batchIndex(),
              hasSlowWorker ? ReplayCause.SLOW_WORKER : ReplayCause.STRAGGLER);
      assignWork(job, work, target, nowNanos).isSpeculative = true;
      speculativeCount++;
      counters.incrementCount(EventCounters.Event.SPECULATIVE_ATTEMPTS);
      if (source.isComputing(straggler)
          && source.countWaiting() > 0
          && job.equals(source.getLastWaiting().job)) {
        findTarget(job, source)
            .ifPresent(next -> moveDelivery(job, source.getLastWaiting(), next, nowNanos));
      }
    }
  }

  /** Returns the worker other than {@code source} that would finish another attempt first. */
  private Optional<WorkerSession> findTarget(JobSchedule job, WorkerSession source) {
    return workers.stream()
        .filter(
            worker ->
                worker.isAvailable() && !worker.equals(source) && !job.failures.isAvoided(worker))
        .min(Comparator.comparingDouble(WorkerSession::estimateFinishTime));
  }

  private Delivery assignWork(
      JobSchedule job, JobSchedule.Work work, WorkerSession worker, long nowNanos) {
    Assignment assignment =
        new Assignment(
            nextAssignmentId++,
            job.plan,
            work.batchIndex(),
            work.kind(),
            work.mayBeStaged(),
            work.delayMillis(),
            job.inputs.findInput(work.batchIndex()));
    Delivery delivery =
        new Delivery(
            assignment, worker, job.getTimings(work.batchIndex()).getDepth(slotCount), nowNanos);
    delivery.job = job;
    job.load += delivery.load;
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
}
