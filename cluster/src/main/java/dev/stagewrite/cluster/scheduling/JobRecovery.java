package dev.stagewrite.cluster.scheduling;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.cluster.api.Failure;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;

/**
 * Decides which lost exchange data of one job is recomputed, and when its consumers run again (rule
 * 16). A consumer that waits holds no slot; its worker keeps the input that it has fetched.
 */
final class JobRecovery {
  final CopyDirectory copies = new CopyDirectory();

  /**
   * The stages of a resumed job whose copies are being read. Their losses may have replacements.
   */
  int loadingStageCount;

  private final JobSchedule job;
  private final RecoveryTracker losses = new RecoveryTracker();

  /** In the order of the stages, so that a batch follows the lost ones that it reads. */
  private final NavigableSet<Integer> queuedIndexes = new TreeSet<>();

  /** Batches that could not be reproduced. Only a consumer's report makes them run again. */
  private final Set<Integer> abandonedIndexes = new HashSet<>();

  private final Map<Integer, BlockedInput> blockedInputs = new HashMap<>();
  private final Map<Integer, WorkerSession> workerByUnblockedBatch = new TreeMap<>();

  private record BlockedInput(WorkerSession worker, long sizeBytes) {}

  JobRecovery(JobSchedule job) {
    this.job = job;
  }

  boolean isLost(int batchIndex) {
    return losses.isLost(batchIndex);
  }

  boolean isBlocked(int batchIndex) {
    return losses.isBlocked(batchIndex);
  }

  int countQueued() {
    return queuedIndexes.size();
  }

  void queueBatch(int lostIndex) {
    queuedIndexes.add(lostIndex);
  }

  /** Removes and returns the next lost batch that {@code worker} may recompute. */
  OptionalInt pollBatch(WorkerSession worker) {
    while (loadingStageCount == 0 && !queuedIndexes.isEmpty()) {
      int index = queuedIndexes.first();
      boolean needsAttempt = isLost(index) && job.needsAttempt(index);
      if (needsAttempt
          && (job.getStage(index).isBlockedOn(worker) || !job.canRunOn(index, worker))) {
        break;
      }
      queuedIndexes.remove(index);
      if (needsAttempt) {
        return OptionalInt.of(index);
      }
    }
    return OptionalInt.empty();
  }

  /**
   * Removes and returns the batches whose wait has ended, with the worker that keeps their input.
   */
  Map<Integer, WorkerSession> pollUnblockedBatches() {
    Map<Integer, WorkerSession> unblocked = new TreeMap<>(workerByUnblockedBatch);
    workerByUnblockedBatch.clear();
    return unblocked;
  }

  /** Makes a batch wait until the data that it could not read has been written again. */
  void addReportedLoss(Delivery consumer, Failure.ExchangeLoss loss, long nowNanos) {
    int consumerIndex = consumer.assignment.batchIndex();
    List<Integer> lostIndexes =
        loss.batchIndexes().stream()
            .filter(
                index ->
                    isLost(index) || !losses.wasRecoveredAfter(index, consumer.assignedAtNanos))
            .toList();
    for (int lostIndex : lostIndexes) {
      if (!loss.isRecoverable() || losses.hasReachedLimit(lostIndex)) {
        losses
            .findFinalConsumer(consumerIndex, job::isMissing)
            .ifPresentOrElse(
                finalIndex -> {
                  job.isRestarting = true;
                  job.listener.restartStage(lostIndex, finalIndex);
                },
                () -> abandonBatch(consumerIndex, nowNanos));
        return;
      }
    }
    for (int lostIndex : lostIndexes) {
      markLost(lostIndex);
      losses.addConsumer(lostIndex, consumerIndex);
    }
    if (!isBlocked(consumerIndex)) {
      workerByUnblockedBatch.put(consumerIndex, consumer.worker);
    } else if (!blockedInputs.containsKey(consumerIndex)) {
      BlockedInput input =
          new BlockedInput(consumer.worker, StageSchedule.getBlockedBytes(consumer));
      blockedInputs.put(consumerIndex, input);
      job.getStage(consumerIndex).addBlockedBytes(input.worker(), input.sizeBytes());
    }
  }

  private void markLost(int index) {
    if (!isLost(index)) {
      losses.addLoss(index);
      job.markMissing(index);
    }
  }

  private void abandonBatch(int index, long nowNanos) {
    if (isLost(index)) {
      abandonedIndexes.add(index);
      losses.listConsumers(index).forEach(consumerIndex -> abandonBatch(consumerIndex, nowNanos));
      endLoss(index, false, nowNanos);
    }
  }

  /** Marks a lost batch as staged, and queues the batches that waited only for it. */
  void endLoss(int lostIndex, boolean wasRecomputed, long nowNanos) {
    job.getStage(lostIndex).markStaged(lostIndex, false);
    queuedIndexes.remove(lostIndex);
    for (int consumerIndex : losses.removeLoss(lostIndex, wasRecomputed, nowNanos)) {
      BlockedInput input = requireNonNull(blockedInputs.remove(consumerIndex));
      job.getStage(consumerIndex).addBlockedBytes(input.worker(), -input.sizeBytes());
      workerByUnblockedBatch.put(consumerIndex, input.worker());
      job.queueBatch(consumerIndex);
    }
  }

  /**
   * Queues the batches whose objects on {@code lostHolders} may still be read, also by another
   * recomputation. Returns the lost batches that nothing needs any more, for the caller to end.
   */
  List<Integer> updateLosses(Set<String> lostHolders) {
    Map<StageSchedule, Boolean> neededByStage = new HashMap<>();
    IntPredicate isNeeded =
        index ->
            neededByStage.computeIfAbsent(
                    job.getStage(index),
                    stage ->
                        job.listener.listReaders(stage.stageIndex).stream()
                            .anyMatch(job::isUnfinished))
                && job.listener.findMergeBatches(index).map(job::isUnfinished).orElse(true);
    if (loadingStageCount == 0) {
      for (int index : copies.listBatches(lostHolders)) {
        if (!job.isMissing(index) && !abandonedIndexes.contains(index) && isNeeded.test(index)) {
          markLost(index);
        }
      }
    }
    return losses.listLostBatches().stream()
        .filter(
            index ->
                !isNeeded.test(index)
                    && losses.listConsumers(index).stream().noneMatch(job::isMissing))
        .toList();
  }
}
