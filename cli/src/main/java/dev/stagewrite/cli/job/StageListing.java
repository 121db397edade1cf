package dev.stagewrite.cli.job;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.commit.StagingReader;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobState;
import dev.stagewrite.core.job.JobStateMachine;
import dev.stagewrite.core.job.Stage;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.planner.adaptive.StageProgress;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What {@code job open} and {@code job status} tell a scheduler about the stages of an unfinished
 * query.
 *
 * @param runnableBatches all intervals of missing batches whose stages are runnable, such as {@code
 *     0-9}
 */
record StageListing(@Nullable List<String> runnableBatches, @Nullable List<StageProgress> stages) {
  static final StageListing NONE = new StageListing(null, null);

  /** As {@link #advanceStages(Job, boolean)}, unless the job is not open. */
  static StageListing advanceStages(Table table, String jobId) {
    JobStateMachine stateMachine = new JobStateMachine(table, jobId);
    JobState state = stateMachine.readState().state();
    try {
      return state.status() == JobState.Status.OPEN
          ? advanceStages(Job.load(table, jobId, state), false)
          : NONE;
    } catch (StagewriteException e) {
      // Cleanup deletes the plan and the records of a job that ends meanwhile.
      if (stateMachine.readState().state().hasEnded()) {
        return NONE;
      }
      throw e;
    }
  }

  /**
   * Writes the stage records that are due, and lists the stages. A job that {@code isNew} has no
   * records to read.
   */
  static StageListing advanceStages(Job job, boolean isNew) {
    if (!job.getPlan().producer().has("sql")) {
      return NONE;
    }
    BitSet missingIndexes =
        isNew ? listFixedBatches(job) : new StagingReader(job).readProgress().missingIndexes();
    List<StageProgress> stages = StageProgress.advanceStages(job, missingIndexes);
    BitSet runnableIndexes = new BitSet();
    missingIndexes.stream()
        .filter(index -> stages.get(job.getPlan().getStageIndex(index)).isRunnable())
        .forEach(runnableIndexes::set);
    List<String> intervals = new ArrayList<>();
    for (int first = runnableIndexes.nextSetBit(0); first >= 0; ) {
      int end = runnableIndexes.nextClearBit(first);
      intervals.add(first + "-" + (end - 1));
      first = runnableIndexes.nextSetBit(end);
    }
    return new StageListing(intervals, stages);
  }

  private static BitSet listFixedBatches(Job job) {
    BitSet indexes = new BitSet();
    for (Stage stage : job.getPlan().stages()) {
      indexes.set(
          stage.firstBatchIndex(),
          stage.firstBatchIndex() + Objects.requireNonNullElse(stage.batchCount(), 0));
    }
    return indexes;
  }
}
