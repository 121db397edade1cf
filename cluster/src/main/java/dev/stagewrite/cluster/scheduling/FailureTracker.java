package dev.stagewrite.cluster.scheduling;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** Tells a batch that fails from a worker that fails, within one job. */
final class FailureTracker {
  /** The failures of one batch that fail its job. */
  static final int FAILURE_LIMIT = 4;

  private static final long INITIAL_BACKOFF_NANOS = 10_000_000;
  private static final int MAXIMUM_BACKOFF_EXPONENT = 10;
  private final Map<Integer, Integer> failureCounts = new HashMap<>();
  private final Map<Integer, Set<String>> failedWorkerNames = new HashMap<>();

  /**
   * Also has the workers that could not reach the store. They may run the batch again, since the
   * store may be the cause.
   */
  private final Map<Integer, Set<String>> faultyWorkerNames = new HashMap<>();

  /** The workers whose latest attempt failed. */
  private final Map<WorkerSession, Backoff> backoffs = new HashMap<>();

  private final Set<WorkerSession> successfulWorkers = new HashSet<>();

  private Collection<WorkerSession> workers = List.of();
  private boolean hasHealthyWorker = true;

  private record Backoff(int exponent, long endNanos, boolean isStoreFailure) {}

  /** Counts a failure against a batch, and returns whether it has reached the limit. */
  boolean addBatchFailure(int batchIndex) {
    return failureCounts.merge(batchIndex, 1, Integer::sum) >= FAILURE_LIMIT;
  }

  void addFailedAttempt(int batchIndex, WorkerSession worker, boolean isStoreFailure) {
    faultyWorkerNames.computeIfAbsent(batchIndex, index -> new HashSet<>()).add(worker.name);
    if (!isStoreFailure) {
      failedWorkerNames.computeIfAbsent(batchIndex, index -> new HashSet<>()).add(worker.name);
    }
  }

  /**
   * Returns whether the batch has failed on {@code worker}, while a healthy worker that satisfies
   * {@code isCandidate} has not failed it.
   */
  boolean prefersOtherWorker(
      int batchIndex, WorkerSession worker, Predicate<WorkerSession> isCandidate) {
    Set<String> names = failedWorkerNames.getOrDefault(batchIndex, Set.of());
    return names.contains(worker.name)
        && workers.stream()
            .anyMatch(
                other ->
                    isHealthy(other) && !names.contains(other.name) && isCandidate.test(other));
  }

  void addWorkerFailure(WorkerSession worker, boolean isStoreFailure, long nowNanos) {
    Backoff previous = backoffs.get(worker);
    int exponent =
        previous == null ? 0 : Math.min(MAXIMUM_BACKOFF_EXPONENT, previous.exponent() + 1);
    backoffs.put(
        worker,
        new Backoff(exponent, nowNanos + (INITIAL_BACKOFF_NANOS << exponent), isStoreFailure));
  }

  /** Records the success of a batch, and counts a fault for each worker that failed it. */
  void addBatchSuccess(int batchIndex) {
    failedWorkerNames.remove(batchIndex);
    Set<String> names = faultyWorkerNames.remove(batchIndex);
    if (names != null) {
      workers.stream()
          .filter(worker -> names.contains(worker.name))
          .forEach(worker -> worker.faultCount++);
    }
  }

  void addWorkerSuccess(WorkerSession worker) {
    backoffs.remove(worker);
    successfulWorkers.add(worker);
    worker.faultCount = 0;
  }

  boolean hasSucceeded(WorkerSession worker) {
    return successfulWorkers.contains(worker);
  }

  void forgetWorker(WorkerSession worker) {
    successfulWorkers.remove(worker);
    backoffs.remove(worker);
  }

  /**
   * Notes whether any of {@code registeredWorkers}, a live view, could take over from the failing
   * ones.
   */
  void updateHealth(Collection<WorkerSession> registeredWorkers) {
    workers = registeredWorkers;
    hasHealthyWorker = backoffs.isEmpty() || workers.stream().anyMatch(this::isHealthy);
  }

  boolean isHealthy(WorkerSession worker) {
    return worker.isAvailable() && !backoffs.containsKey(worker);
  }

  /**
   * Returns whether repeated attempts are kept from a worker, so that a broken one cannot use up a
   * batch's failure limit.
   */
  boolean isAvoided(WorkerSession worker) {
    return hasHealthyWorker && backoffs.containsKey(worker);
  }

  /**
   * Returns whether a worker gets no batch of the job at this time. If all workers fail, they
   * repeat at once so that the job fails soon, unless the store is the cause.
   */
  boolean isBackingOff(WorkerSession worker, long nowNanos) {
    Backoff backoff = backoffs.get(worker);
    return backoff != null
        && (hasHealthyWorker || backoff.isStoreFailure())
        && nowNanos - backoff.endNanos() < 0;
  }
}
