package dev.stagewrite.cluster.api;

import org.jspecify.annotations.Nullable;

/**
 * The attempt that staged a batch, or one that is still running.
 *
 * @param startMillis when it took a slot, counted from the start of the job's first stage
 * @param durationMillis from then until its report, or until now
 * @param input its files or exchange partitions; present only for a stage's slowest batches
 */
public record BatchProfile(
    int batchIndex,
    int stageIndex,
    String workerName,
    Phase phase,
    long startMillis,
    long durationMillis,
    long inputSizeBytes,
    long spilledBytes,
    @Nullable String input) {
  /** How far the attempt is. COMPUTING includes a fetch that its slot waits for. */
  public enum Phase {
    COMPUTING,
    UPLOADING,
    STAGED
  }

  /** Returns a copy with another {@code input}. */
  public BatchProfile withInput(String description) {
    return new BatchProfile(
        batchIndex,
        stageIndex,
        workerName,
        phase,
        startMillis,
        durationMillis,
        inputSizeBytes,
        spilledBytes,
        description);
  }
}
