package dev.stagewrite.cluster.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One query stage of a job.
 *
 * @param batchCount null until the stage's record has decided it
 */
public record StageProgress(
    int stageIndex,
    String description,
    List<Integer> dependencies,
    Status status,
    @Nullable Integer batchCount,
    int stagedBatchCount) {
  /** Whether the stage's batches can run. */
  public enum Status {
    WAITING,
    RUNNING,
    FINISHED
  }
}
