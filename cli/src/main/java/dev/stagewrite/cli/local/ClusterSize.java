package dev.stagewrite.cli.local;

import dev.stagewrite.core.StagewriteException;

/** The number of processes of each role, and the slots of each worker. */
public record ClusterSize(
    int storeCount, int coordinatorCount, int workerCount, int slotsPerWorker) {
  private static final int NODE_LIMIT = 256;

  /** Refuses a size that cannot run. */
  public ClusterSize {
    if (storeCount < 1
        || coordinatorCount < 0
        || workerCount < 0
        || slotsPerWorker < 1
        || (long) storeCount + coordinatorCount + workerCount > NODE_LIMIT) {
      throw StagewriteException.ofInvalidInput(
          "Cluster size stores=%d, coordinators=%d, workers=%d, slots=%d is invalid: expected at least 1 store and 1 slot, and at most %d nodes",
          storeCount, coordinatorCount, workerCount, slotsPerWorker, NODE_LIMIT);
    }
  }

  /** Divides this machine's cores among the workers. */
  public static ClusterSize of(int storeCount, int coordinatorCount, int workerCount) {
    return new ClusterSize(
        storeCount,
        coordinatorCount,
        workerCount,
        Math.max(1, Runtime.getRuntime().availableProcessors() / Math.max(1, workerCount)));
  }
}
