package dev.stagewrite.cluster.scheduling;

import dev.stagewrite.cluster.api.InjectedFaults;
import dev.stagewrite.cluster.api.ReplayCause;
import dev.stagewrite.cluster.messages.Assignment;
import dev.stagewrite.cluster.messages.PlanKey;
import dev.stagewrite.core.commit.Committer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Deque;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * The batches of one job that have yet to be staged. Memory is one bit for each batch, plus the
 * running attempts.
 */
public final class JobSchedule {
  /** How far beyond the last batch known to be staged a resumed job looks for records. */
  private static final int LOOKUP_MARGIN = 4096;

  /**
   * Dispatch pauses while the committer is checking this many records, so that a saturated store
   * slows the workers and leaves no backlog for the commit.
   */
  public static final int COLLECTION_LIMIT = 1024;

  private static final int MINIMUM_WINDOW_SIZE = 2 * COLLECTION_LIMIT;
  private static final int WINDOW_GROWTH_PER_TICK = 32;
  private static final int CONCURRENT_ATTEMPT_LIMIT = 3;
  private static final int SCANNED_BATCHES_PER_TICK = 512;
  private static final int REPORTED_STRAGGLER_LIMIT = 20;
  private static final long PROCESS_START_NANOS = TimeUnit.SECONDS.toNanos(30);
  final PlanKey plan;
  final JobListener listener;
  final BatchInputs inputs;
  final FailureTracker failures = new FailureTracker();

  /** The sum of the loads of the job's deliveries that have yet to compute. */
  long load;

  final AtomicInteger collectingCount = new AtomicInteger();

  /** The ticks until the next search for stragglers. */
  private int stragglerScanDelay;

  private final InjectedFaults faults;
  private final int intermediateBatchCount;
  private final BatchTimings intermediateTimings = new BatchTimings();
  private final BatchTimings resultTimings = new BatchTimings();
  private final Map<ReplayCause, Integer> replayCounts = new EnumMap<>(ReplayCause.class);
  private final BitSet missingIndexes;
  private final Map<Integer, List<Delivery>> deliveriesByIndex = new HashMap<>();
  private final Deque<Integer> retryQueue = new ArrayDeque<>();
  private final Deque<Work> injectedQueue = new ArrayDeque<>();
  private int remainingZombieCount;

  /** The congestion window: no new batch starts while this many are running. */
  private long windowSize = Integer.MAX_VALUE;

  private int cursor;
  private int lookupLimit;
  private boolean isExchangeStaged;

  /** An assignment without its id. */
  record Work(int batchIndex, Assignment.Kind kind, boolean mayBeStaged, long delayMillis) {}

  /**
   * Creates the schedule of the batches in {@code missingIndexes}, of which it takes ownership.
   *
   * @param dispatchLimit the approximate bound of the indexes that earlier coordinators assigned;
   *     -1 for a new job
   */
  public JobSchedule(
      PlanKey plan,
      BatchInputs inputs,
      BitSet missingIndexes,
      int intermediateBatchCount,
      int dispatchLimit,
      InjectedFaults faults,
      JobListener listener) {
    this.plan = plan;
    this.inputs = inputs;
    this.missingIndexes = missingIndexes;
    this.intermediateBatchCount = intermediateBatchCount;
    this.faults = faults;
    this.listener = listener;
    this.lookupLimit = dispatchLimit < 0 ? 0 : dispatchLimit + LOOKUP_MARGIN;
    this.remainingZombieCount = faults.zombieCount();
  }

  /** Removes and returns the next batch that {@code worker} may run. */
  @Nullable Work pollWork(WorkerSession worker, long nowNanos) {
    if (isCommitterBehind() || failures.isBackingOff(worker, nowNanos)) {
      return null;
    }
    while (!retryQueue.isEmpty() && !failures.isAvoided(worker)) {
      int index = retryQueue.remove();
      if (needsAttempt(index)) {
        return createRepeatedWork(index, ReplayCause.REDELIVERY);
      }
    }
    if (!injectedQueue.isEmpty()) {
      Work work = injectedQueue.remove();
      countReplay(
          work.kind() == Assignment.Kind.ZOMBIE ? ReplayCause.ZOMBIE : ReplayCause.INJECTED);
      return work;
    }
    for (int index = missingIndexes.nextSetBit(cursor);
        index >= 0
            && deliveriesByIndex.size() < windowSize
            && isRunnable(index)
            && inputs.prepareInput(index);
        index = missingIndexes.nextSetBit(cursor)) {
      cursor = index + 1;
      if (needsAttempt(index)) {
        return createFirstWork(index);
      }
    }
    return null;
  }

  private Work createFirstWork(int index) {
    if (remainingZombieCount > 0 && index >= intermediateBatchCount) {
      remainingZombieCount--;
      injectedQueue.add(new Work(index, Assignment.Kind.ZOMBIE, false, 0));
    }
    Assignment.Kind kind =
        faults.replaysBatch(index) ? Assignment.Kind.REPLAYED : Assignment.Kind.REGULAR;
    if (kind == Assignment.Kind.REPLAYED) {
      injectedQueue.add(new Work(index, kind, false, 0));
    }
    return new Work(index, kind, index < lookupLimit, faults.getDelayMillis(index));
  }

  /** Returns a redelivery or a speculative attempt. */
  Work createRepeatedWork(int index, ReplayCause cause) {
    countReplay(cause);
    return new Work(
        index,
        failures.needsIsolation(index) ? Assignment.Kind.ISOLATED : Assignment.Kind.REGULAR,
        true,
        0);
  }

  private void countReplay(ReplayCause cause) {
    replayCounts.merge(cause, 1, Integer::sum);
  }

  BatchTimings getTimings(int index) {
    return index < intermediateBatchCount ? intermediateTimings : resultTimings;
  }

  /** Returns an upper bound of the batches of the current stage that were never assigned. */
  int countUnassigned() {
    int stageLimit =
        isRunnable(intermediateBatchCount) ? missingIndexes.length() : intermediateBatchCount;
    return Math.max(0, stageLimit - cursor);
  }

  /**
   * Counts a tick. After a pause for the committer, dispatch resumes gradually: all slots at once
   * would take the store from the committer again.
   */
  void adjustWindow() {
    windowSize =
        isCommitterBehind()
            ? Math.max(MINIMUM_WINDOW_SIZE, deliveriesByIndex.size())
            : windowSize + WINDOW_GROWTH_PER_TICK;
  }

  boolean isCommitterBehind() {
    return collectingCount.get() >= COLLECTION_LIMIT;
  }

  private boolean isRunnable(int index) {
    if (!isExchangeStaged && index >= intermediateBatchCount) {
      isExchangeStaged = missingIndexes.nextSetBit(0) >= intermediateBatchCount;
    }
    return isExchangeStaged || index < intermediateBatchCount;
  }

  private boolean needsAttempt(int index) {
    return missingIndexes.get(index) && !deliveriesByIndex.containsKey(index);
  }

  /** Counts a delivery as a running attempt of its batch. */
  void addAttempt(Delivery delivery) {
    if (delivery.assignment.kind() != Assignment.Kind.ZOMBIE) {
      deliveriesByIndex
          .computeIfAbsent(delivery.assignment.batchIndex(), index -> new ArrayList<>(1))
          .add(delivery);
    }
  }

  /** Stops counting on a delivery, and queues its batch if nothing else runs it. Idempotent. */
  void removeAttempt(Delivery delivery) {
    int index = delivery.assignment.batchIndex();
    List<Delivery> attempts = deliveriesByIndex.get(index);
    if (attempts != null && attempts.remove(delivery) && attempts.isEmpty()) {
      deliveriesByIndex.remove(index);
      if (missingIndexes.get(index)) {
        retryQueue.add(index);
      }
    }
  }

  List<Delivery> getAttempts(int index) {
    return List.copyOf(deliveriesByIndex.getOrDefault(index, List.of()));
  }

  boolean isMissing(int index) {
    return missingIndexes.get(index);
  }

  void markStaged(int index, boolean wasAlreadyStaged) {
    missingIndexes.clear(index);
    failures.forgetBatch(index);
    if (wasAlreadyStaged && lookupLimit > 0) {
      lookupLimit = Math.max(lookupLimit, index + LOOKUP_MARGIN);
    }
  }

  /** Queues a batch whose record the committer could not take. */
  void markMissing(int index) {
    missingIndexes.set(index);
    retryQueue.add(index);
  }

  /** Counts a tick. With many running batches, only some ticks search them for stragglers. */
  boolean pollStragglerScan() {
    if (stragglerScanDelay-- > 0) {
      return false;
    }
    stragglerScanDelay = deliveriesByIndex.size() / SCANNED_BATCHES_PER_TICK;
    return true;
  }

  /**
   * Returns, for each batch that merits a speculative attempt, its newest attempt; the oldest come
   * first.
   */
  List<Delivery> findStragglers(long nowNanos) {
    List<Delivery> stragglers = new ArrayList<>();
    deliveriesByIndex.forEach(
        (index, attempts) -> {
          if (missingIndexes.get(index)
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

  /** Counts the speculative attempts that are running and are not stragglers themselves. */
  long countSpeculativeAttempts(long nowNanos) {
    return deliveriesByIndex.values().stream()
        .flatMap(List::stream)
        .filter(attempt -> attempt.isSpeculative && !isOverdue(attempt, 1, nowNanos))
        .count();
  }

  boolean isDelayedBySlowWorker(Delivery attempt, long nowNanos) {
    return attempt.worker.isSlow()
        && attempt.worker.isComputing(attempt)
        && getTimings(attempt.assignment.batchIndex()).isRestartFaster(attempt, nowNanos);
  }

  private boolean isOverdue(Delivery attempt, int attemptCount, long nowNanos) {
    long allowanceNanos =
        attempt.assignment.kind() == Assignment.Kind.ISOLATED ? PROCESS_START_NANOS : 0;
    return attempt.hasStarted
        && (double) (nowNanos - attempt.startedAtNanos - allowanceNanos)
            > getTimings(attempt.assignment.batchIndex()).getStragglerThresholdNanos(attempt)
                * attemptCount
                * attemptCount;
  }

  public String getPlanId() {
    return plan.planId();
  }

  int getCursor() {
    return cursor;
  }

  Map<ReplayCause, Integer> getReplayCounts() {
    return new EnumMap<>(replayCounts);
  }

  ScheduleStatus getStatus(long nowNanos) {
    return new ScheduleStatus(
        deliveriesByIndex.size(),
        Committer.formatIndexes(missingIndexes),
        deliveriesByIndex.values().stream()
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
            .toList());
  }
}
