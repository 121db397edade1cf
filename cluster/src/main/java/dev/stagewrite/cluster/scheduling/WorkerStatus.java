package dev.stagewrite.cluster.scheduling;

/**
 * A worker as its coordinator sees it.
 *
 * @param state active, slow, suspect, draining or unresponsive
 * @param attemptCount the attempts that it holds, in any phase
 */
public record WorkerStatus(
    String name,
    String state,
    int slotCount,
    int attemptCount,
    long stagedBatchCount,
    long failureCount) {}
