package dev.stagewrite.cluster.worker;

import dev.stagewrite.core.table.Environment;
import java.nio.file.Path;
import java.util.concurrent.Semaphore;

/**
 * What the attempts of one worker share.
 *
 * @param slots one permit for each attempt that may compute
 * @param fetchMegabytes lets each slot fetch one large batch at a time, so that at a job's start
 *     the prefetched batches do not delay the first ones
 * @param uploadMegabytes bounds the results that wait for the store; an attempt keeps its slot
 *     until it has its share
 */
record WorkerResources(
    WorkerSettings settings,
    Path scratchDirectory,
    RunnerCache runners,
    Semaphore slots,
    Semaphore fetchMegabytes,
    Semaphore uploadMegabytes) {
  private static final int FETCH_MEGABYTES_PER_SLOT = 128;
  private static final int UPLOAD_MEGABYTES_PER_SLOT = 128;

  private static final int HEAP_DIVISOR = 4;

  /** Limits the number of concurrent uploads of tiny results, each of which has a thread. */
  private static final int MINIMUM_UPLOAD_MEGABYTES = 2;

  static WorkerResources of(
      Environment environment, WorkerSettings settings, Path scratchDirectory) {
    return new WorkerResources(
        settings,
        scratchDirectory,
        new RunnerCache(environment, scratchDirectory, settings.slotMemoryBytes()),
        new Semaphore(settings.slotCount(), true),
        new Semaphore(settings.slotCount() * FETCH_MEGABYTES_PER_SLOT, true),
        new Semaphore(getUploadCapacity(settings), true));
  }

  /** Returns the permits of {@code fetchMegabytes} that an input takes. */
  static int getFetchShare(long sizeBytes) {
    return (int) Math.min(FETCH_MEGABYTES_PER_SLOT, sizeBytes / 1_000_000);
  }

  /** Results are on the heap, where the running encoders need most of the space. */
  private static int getUploadCapacity(WorkerSettings settings) {
    return (int)
        Math.min(
            (long) settings.slotCount() * UPLOAD_MEGABYTES_PER_SLOT,
            Runtime.getRuntime().maxMemory() / HEAP_DIVISOR / 1_000_000);
  }

  /** Returns the permits of {@code uploadMegabytes} that a result takes. */
  int getUploadShare(long sizeBytes) {
    return (int)
        Math.min(
            getUploadCapacity(settings), Math.max(MINIMUM_UPLOAD_MEGABYTES, sizeBytes / 1_000_000));
  }
}
