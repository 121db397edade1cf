package dev.stagewrite.core.job;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a producer declares about one stage of a job.
 *
 * @param batchInputs the descriptions of the stage's first batches
 * @param batchCount null if a {@link StageRecord} decides it while the job runs
 * @param reservedBatchCount the largest batch count that the stage can have
 * @param dependencies the earlier stages that it reads, or whose measurements decide its record
 * @param isPublished false if its files only feed later stages
 */
public record StageDefinition(
    List<?> batchInputs,
    @Nullable Integer batchCount,
    int reservedBatchCount,
    List<Integer> dependencies,
    boolean isPublished) {
  /** Copies the caller's lists. */
  public StageDefinition {
    batchInputs = List.copyOf(batchInputs);
    dependencies = List.copyOf(dependencies);
  }

  /** Returns a stage with one batch for each of {@code batchInputs}. */
  public static StageDefinition ofFixed(
      List<?> batchInputs, List<Integer> dependencies, boolean isPublished) {
    return new StageDefinition(
        batchInputs, batchInputs.size(), batchInputs.size(), dependencies, isPublished);
  }

  /** Returns a stage that has no batches until {@link Job#createStageRecord} decides them. */
  public static StageDefinition ofAdaptive(
      List<?> batchInputs,
      int reservedBatchCount,
      List<Integer> dependencies,
      boolean isPublished) {
    return new StageDefinition(batchInputs, null, reservedBatchCount, dependencies, isPublished);
  }
}
