package dev.stagewrite.cluster.scheduling;

import dev.stagewrite.cluster.api.Failure;
import dev.stagewrite.cluster.messages.WorkerVersions;
import dev.stagewrite.core.job.Fragment;
import dev.stagewrite.exchange.IndexGroupId;
import dev.stagewrite.plan.MergeRanges;
import java.util.List;
import java.util.Optional;

/**
 * Receives the events of one job. It is called under the scheduler's monitor, and must not block.
 */
public interface JobListener {
  /**
   * Takes the record of a batch. The listener must later call {@link Scheduler#finishCollection}.
   */
  void collectFragment(Fragment fragment);

  /** Stops the job, because one of its batches keeps failing. */
  void failJob(Failure failure);

  /**
   * Restarts the stage of a batch whose data is lost for good, and which a consumer needs (rule
   * 16).
   */
  void restartStage(int lostBatchIndex, int consumerBatchIndex);

  /**
   * Stores a group of an exchange index again. The listener must later call {@link
   * Scheduler#finishIndexRebuild}, or stop the job.
   */
  void rebuildIndexGroup(IndexGroupId id);

  /** Returns whether a worker can run the job. The result must depend only on {@code versions}. */
  boolean canRunOn(WorkerVersions versions);

  /** Returns the stages that may read the exchange data of a stage. */
  List<Integer> listReaders(int stageIndex);

  /**
   * Returns the only batches that read a batch's exchange data, if a merge stage has taken it over.
   */
  default Optional<MergeRanges.Readers> findMergeBatches(int batchIndex) {
    return Optional.empty();
  }
}
