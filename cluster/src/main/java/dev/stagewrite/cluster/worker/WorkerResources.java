package dev.stagewrite.cluster.worker;

import dev.stagewrite.cluster.concurrent.ThreadPools;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.engine.MemoryBudget;
import java.util.PriorityQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;

/**
 * What the attempts of one worker share.
 *
 * @param slots one thread for each attempt that may compute; unlike a semaphore, it starts the next
 *     attempt without waking a thread (journal/tiny-batches.md)
 * @param fetchMegabytes lets each slot fetch one large batch at a time, so that at a job's start
 *     the prefetched batches do not delay the first ones
 * @param uploadKilobytes bounds the results that wait for the store; an attempt keeps its slot
 *     until it has its share
 */
record WorkerResources(
    WorkerSettings settings,
    RunnerCache runners,
    Executor slots,
    Semaphore fetchMegabytes,
    Semaphore uploadKilobytes) {
  private static final int FETCH_MEGABYTES_PER_SLOT = 128;
  private static final int UPLOAD_KILOBYTES_PER_SLOT = 128_000;

  /** Limits the number of concurrent uploads of tiny results, each of which has a thread. */
  private static final int UPLOADS_PER_SLOT = 32;

  private record SlotTask(long sequenceNumber, Runnable action)
      implements Runnable, Comparable<SlotTask> {
    @Override
    public void run() {
      action.run();
    }

    @Override
    public int compareTo(SlotTask other) {
      return Long.compare(sequenceNumber, other.sequenceNumber);
    }
  }

  static WorkerResources of(Environment environment, WorkerSettings settings) {
    return new WorkerResources(
        settings,
        new RunnerCache(
            environment, settings.scratchRoot(), settings.slotMemoryBytes(), settings.slotCount()),
        ThreadPools.createBoundedExecutor(
            "stagewrite-slot", settings.slotCount(), new PriorityQueue<>()),
        new Semaphore(settings.slotCount() * FETCH_MEGABYTES_PER_SLOT, true),
        new Semaphore(getUploadCapacity(settings), true));
  }

  /**
   * Returns the slots for one attempt. Of the fetched attempts, the lowest {@code sequenceNumber}
   * computes first, so that a job's last small batches do not overtake its larger ones.
   */
  Executor getSlotExecutor(long sequenceNumber) {
    return action -> slots.execute(new SlotTask(sequenceNumber, action));
  }

  /**
   * Acquires one slot's permits of {@code fetchMegabytes} if no attempt waits for them, and returns
   * their number.
   */
  int reserveFetchPermits() {
    return !fetchMegabytes.hasQueuedThreads() && fetchMegabytes.tryAcquire(FETCH_MEGABYTES_PER_SLOT)
        ? FETCH_MEGABYTES_PER_SLOT
        : 0;
  }

  /** Returns the permits of {@code fetchMegabytes} that an input takes. */
  static int getFetchPermits(long sizeBytes) {
    return (int) Math.min(FETCH_MEGABYTES_PER_SLOT, sizeBytes / 1_000_000);
  }

  /** Results are on the heap, where the running encoders need most of the space. */
  private static int getUploadCapacity(WorkerSettings settings) {
    return (int)
        Math.min(
            (long) settings.slotCount() * UPLOAD_KILOBYTES_PER_SLOT,
            MemoryBudget.UPLOAD_HEAP_BYTES / 1000);
  }

  /** Returns the permits of {@code uploadKilobytes} that a result takes. */
  int getUploadPermits(long sizeBytes) {
    int capacity = getUploadCapacity(settings);
    int minimumShare = capacity / (UPLOADS_PER_SLOT * settings.slotCount());
    return (int) Math.min(capacity, Math.max(minimumShare, sizeBytes / 1000));
  }
}
