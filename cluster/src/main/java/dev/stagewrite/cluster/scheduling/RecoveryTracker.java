package dev.stagewrite.cluster.scheduling;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** The staged batches of one job whose exchange data is lost, and the batches that wait for it. */
final class RecoveryTracker {
  /** A batch that needs more recoveries than this has its stage restarted. */
  private static final int RECOVERY_LIMIT = 10;

  private final Map<Integer, Set<Integer>> consumersByLostBatch = new HashMap<>();
  private final Map<Integer, Integer> lostInputCounts = new HashMap<>();
  private final Map<Integer, Recoveries> recoveriesByBatch = new HashMap<>();

  private record Recoveries(int count, long lastEndNanos) {}

  boolean isLost(int batchIndex) {
    return consumersByLostBatch.containsKey(batchIndex);
  }

  boolean isBlocked(int batchIndex) {
    return lostInputCounts.containsKey(batchIndex);
  }

  /** Returns whether an attempt that was assigned at {@code nanos} may have missed a recovery. */
  boolean wasRecoveredAfter(int batchIndex, long nanos) {
    Recoveries recoveries = recoveriesByBatch.get(batchIndex);
    return recoveries != null && recoveries.lastEndNanos() - nanos > 0;
  }

  boolean hasReachedLimit(int batchIndex) {
    Recoveries recoveries = recoveriesByBatch.get(batchIndex);
    return recoveries != null && recoveries.count() >= RECOVERY_LIMIT;
  }

  void addLoss(int lostIndex, int consumerIndex) {
    if (consumersByLostBatch
        .computeIfAbsent(lostIndex, index -> new TreeSet<>())
        .add(consumerIndex)) {
      lostInputCounts.merge(consumerIndex, 1, Integer::sum);
    }
  }

  /** Ends the loss of a batch, and returns the consumers that wait for no other. */
  List<Integer> addRecovery(int lostIndex, long nowNanos) {
    recoveriesByBatch.merge(
        lostIndex,
        new Recoveries(1, nowNanos),
        (previous, added) -> new Recoveries(previous.count() + 1, nowNanos));
    List<Integer> unblockedIndexes = new ArrayList<>();
    for (int consumerIndex : requireNonNull(consumersByLostBatch.remove(lostIndex))) {
      if (lostInputCounts.merge(consumerIndex, -1, Integer::sum) == 0) {
        lostInputCounts.remove(consumerIndex);
        unblockedIndexes.add(consumerIndex);
      }
    }
    return unblockedIndexes;
  }

  /** Returns {@code batchIndex}, or if that is lost, a batch that waits for it and is not. */
  int findFinalConsumer(int batchIndex) {
    Set<Integer> consumers = consumersByLostBatch.get(batchIndex);
    return consumers == null ? batchIndex : findFinalConsumer(consumers.iterator().next());
  }
}
