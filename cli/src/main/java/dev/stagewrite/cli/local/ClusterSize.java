package dev.stagewrite.cli.local;

/** The number of processes of each role, and the slots of each worker. */
public record ClusterSize(
    int storeCount, int coordinatorCount, int workerCount, int slotsPerWorker) {}
