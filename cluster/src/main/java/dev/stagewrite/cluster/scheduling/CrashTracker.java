package dev.stagewrite.cluster.scheduling;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Tells a batch that crashes its workers from workers that are preempted, within one job. Lost
 * attempts are consecutive while the job stages no batch, and every lost worker runs a batch that
 * was lost before.
 */
final class CrashTracker {
  static final int CONSECUTIVE_LOSS_LIMIT = 5;
  static final int TOTAL_LOSS_LIMIT = 20;

  /** A batch's last attempts before a limit share no worker with another suspect batch. */
  private static final int ISOLATED_ATTEMPT_COUNT = 2;

  private static final int SUSPECT_LOSS_COUNT = 2;

  /** The assignment ids of the attempts that were lost with their workers, by batch index. */
  private final Map<Integer, Set<Long>> lostIds = new HashMap<>();

  private final Set<Long> consecutiveIds = new HashSet<>();

  /** Counts an attempt whose worker is gone, and returns whether its batch has reached a limit. */
  boolean addLoss(Delivery delivery) {
    int batchIndex = delivery.assignment.batchIndex();
    lostIds.computeIfAbsent(batchIndex, index -> new HashSet<>()).add(delivery.assignment.id());
    consecutiveIds.add(delivery.assignment.id());
    return countRemainingAttempts(batchIndex) <= 0;
  }

  /** Withdraws the loss of an attempt whose worker has reconnected. */
  void removeLoss(Delivery delivery) {
    Set<Long> ids = lostIds.get(delivery.assignment.batchIndex());
    if (ids != null) {
      ids.remove(delivery.assignment.id());
    }
  }

  void addSuccess(int batchIndex) {
    lostIds.remove(batchIndex);
  }

  void resetConsecutiveLosses() {
    consecutiveIds.clear();
  }

  int countLosses(int batchIndex) {
    return lostIds.getOrDefault(batchIndex, Set.of()).size();
  }

  /** Returns whether a loss of {@code worker} could be attributed, if it also ran this batch. */
  boolean canRunOn(int batchIndex, WorkerSession worker) {
    if (countLosses(batchIndex) < SUSPECT_LOSS_COUNT) {
      return true;
    }
    for (Delivery other : worker.deliveries.values()) {
      int otherIndex = other.assignment.batchIndex();
      if (other.job != null
          && other.isNeeded()
          && other.job.crashes.countLosses(otherIndex) >= SUSPECT_LOSS_COUNT
          && (isIsolated(batchIndex) || other.job.crashes.isIsolated(otherIndex))) {
        return false;
      }
    }
    return true;
  }

  private boolean isIsolated(int batchIndex) {
    return countRemainingAttempts(batchIndex) <= ISOLATED_ATTEMPT_COUNT;
  }

  private long countRemainingAttempts(int batchIndex) {
    Set<Long> ids = lostIds.getOrDefault(batchIndex, Set.of());
    return Math.min(
        TOTAL_LOSS_LIMIT - ids.size(),
        CONSECUTIVE_LOSS_LIMIT - ids.stream().filter(consecutiveIds::contains).count());
  }
}
