package dev.stagewrite.cluster.worker;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.engine.MemoryBudget;
import dev.stagewrite.engine.MemoryPool;
import java.nio.file.Path;

/**
 * The resources of a worker.
 *
 * @param name what logs and the status page call the worker
 * @param slotCount the number of batches that compute at one time
 * @param scratchRoot the parent of the worker's scratch directory
 * @param slotMemoryBytes the memory of one slot's engine, beyond which it spills to the scratch
 *     directory
 */
public record WorkerSettings(String name, int slotCount, Path scratchRoot, long slotMemoryBytes) {
  private static final int MAXIMUM_SLOT_COUNT = 4096;
  private static final long MINIMUM_SLOT_MEMORY_BYTES = 64_000_000;

  /** With less, a slot's heap and engine together cannot hold a batch of the default size. */
  private static final long MACHINE_BYTES_PER_SLOT = 1_000_000_000;

  /** Refuses values that are out of range. */
  public WorkerSettings {
    if (slotCount < 1 || slotCount > MAXIMUM_SLOT_COUNT) {
      throw StagewriteException.ofInvalidInput(
          "slotCount=%d must be between 1 and %d", slotCount, MAXIMUM_SLOT_COUNT);
    }
    if (slotMemoryBytes < MINIMUM_SLOT_MEMORY_BYTES) {
      throw StagewriteException.ofInvalidInput(
          "slotMemoryBytes=%d must be at least %d", slotMemoryBytes, MINIMUM_SLOT_MEMORY_BYTES);
    }
  }

  /** Returns one slot for each core of the machine or container, as far as its memory allows. */
  public static int getDefaultSlotCount() {
    return (int)
        Math.max(
            1,
            Math.min(
                Runtime.getRuntime().availableProcessors(),
                MemoryBudget.MACHINE_BYTES / MACHINE_BYTES_PER_SLOT));
  }

  /** Returns settings whose slots share up to half of the machine's or the container's memory. */
  public static WorkerSettings of(String name, int slotCount, Path scratchRoot) {
    return new WorkerSettings(
        name,
        slotCount,
        scratchRoot,
        Math.max(
            MINIMUM_SLOT_MEMORY_BYTES,
            MemoryBudget.ENGINE_BYTES / MemoryPool.countShares(slotCount)));
  }
}
