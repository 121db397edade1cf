package dev.stagewrite.cluster.worker;

import dev.stagewrite.core.table.Environment;
import java.nio.file.Path;
import java.util.concurrent.Semaphore;

/**
 * What the attempts of one worker share.
 *
 * @param slots one permit for each attempt that may compute
 * @param uploadMegabytes bounds the results that wait for the store; an attempt keeps its slot
 *     until it has its share
 */
record WorkerResources(
    WorkerSettings settings,
    Path scratchDirectory,
    RunnerCache runners,
    Semaphore slots,
    Semaphore uploadMegabytes) {
  private static final int UPLOAD_MEGABYTES_PER_SLOT = 128;

  /** Limits a slot to 32 concurrent uploads of tiny results. */
  private static final int MINIMUM_UPLOAD_MEGABYTES = 4;

  static WorkerResources of(
      Environment environment, WorkerSettings settings, Path scratchDirectory) {
    return new WorkerResources(
        settings,
        scratchDirectory,
        new RunnerCache(environment, scratchDirectory, settings.slotMemoryBytes()),
        new Semaphore(settings.slotCount(), true),
        new Semaphore(settings.slotCount() * UPLOAD_MEGABYTES_PER_SLOT, true));
  }

  /** Returns the permits of {@code uploadMegabytes} that a result takes. */
  int getUploadShare(long sizeBytes) {
    return (int)
        Math.min(
            (long) settings.slotCount() * UPLOAD_MEGABYTES_PER_SLOT,
            Math.max(MINIMUM_UPLOAD_MEGABYTES, sizeBytes / 1_000_000));
  }
}
