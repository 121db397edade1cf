package dev.stagewrite.cluster.scheduling;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;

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

  /** Returns the lost batches, those of the last stage first. */
  List<Integer> listLostBatches() {
    return consumersByLostBatch.keySet().stream().sorted(Comparator.reverseOrder()).toList();
  }

  List<Integer> listConsumers(int lostIndex) {
    return List.copyOf(consumersByLostBatch.getOrDefault(lostIndex, Set.of()));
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

  void addLoss(int lostIndex) {
    consumersByLostBatch.put(lostIndex, new HashSet<>());
  }

  void addConsumer(int lostIndex, int consumerIndex) {
    if (requireNonNull(consumersByLostBatch.get(lostIndex)).add(consumerIndex)) {
      lostInputCounts.merge(consumerIndex, 1, Integer::sum);
    }
  }

  /** Ends the loss of a batch, and returns the consumers that wait for no other. */
  List<Integer> removeLoss(int lostIndex, boolean wasRecomputed, long nowNanos) {
    recoveriesByBatch.merge(
        lostIndex,
        new Recoveries(wasRecomputed ? 1 : 0, nowNanos),
        (previous, added) -> new Recoveries(previous.count() + added.count(), nowNanos));
    List<Integer> unblockedIndexes = new ArrayList<>();
    for (int consumerIndex : requireNonNull(consumersByLostBatch.remove(lostIndex))) {
      if (lostInputCounts.merge(consumerIndex, -1, Integer::sum) == 0) {
        lostInputCounts.remove(consumerIndex);
        unblockedIndexes.add(consumerIndex);
      }
    }
    return unblockedIndexes;
  }

  /**
   * Returns a batch without a record that is {@code batchIndex}, or waits for it through any number
   * of lost batches.
   */
  Optional<Integer> findFinalConsumer(int batchIndex, IntPredicate isMissing) {
    Set<Integer> visited = new HashSet<>();
    Deque<Integer> pending = new ArrayDeque<>(List.of(batchIndex));
    while (!pending.isEmpty()) {
      int index = pending.remove();
      if (!isLost(index) && isMissing.test(index)) {
        return Optional.of(index);
      }
      listConsumers(index).stream().filter(visited::add).forEach(pending::add);
    }
    return Optional.empty();
  }
}
