package dev.stagewrite.cluster.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One query stage of a job.
 *
 * @param batchCount null until the stage's record has decided it
 * @param expectedInputBytes what all its batches read; an estimate until the stage has finished
 * @param stagedInputBytes what its staged batches have read
 */
public record StageProgress(
    int stageIndex,
    String description,
    List<Integer> dependencies,
    Status status,
    @Nullable Integer batchCount,
    int stagedBatchCount,
    long expectedInputBytes,
    long stagedInputBytes) {
  /** Creates the progress of a stage whose sizes are unknown. */
  public StageProgress(
      int stageIndex,
      String description,
      List<Integer> dependencies,
      Status status,
      @Nullable Integer batchCount,
      int stagedBatchCount) {
    this(stageIndex, description, dependencies, status, batchCount, stagedBatchCount, 0, 0);
  }

  /** Returns a copy with other sizes. */
  public StageProgress withInputBytes(long expectedBytes, long stagedBytes) {
    return new StageProgress(
        stageIndex,
        description,
        dependencies,
        status,
        batchCount,
        stagedBatchCount,
        expectedBytes,
        stagedBytes);
  }

  /** Whether the stage's batches can run. */
  public enum Status {
    WAITING,
    RUNNING,
    FINISHED
  }
}
