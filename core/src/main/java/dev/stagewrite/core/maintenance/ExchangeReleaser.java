package dev.stagewrite.core.maintenance;

import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobState;
import dev.stagewrite.core.job.Stage;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectInfo;
import dev.stagewrite.core.storage.ObjectStore;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Deletes exchange data that no batch of a running job needs any more (rule 15). It never deletes a
 * record or a published stage's file. What it misses in a stale listing is left to cleanup.
 * Thread-safe.
 */
public final class ExchangeReleaser {
  private final Job job;
  private final IntPredicate isReplicated;
  private final BitSet releasedStages = new BitSet();

  /** {@code isReplicated} is false for a stage whose exchange data has a single copy. */
  public ExchangeReleaser(Job job, IntPredicate isReplicated) {
    this.job = job;
    this.isReplicated = isReplicated;
  }

  /**
   * Deletes the data of each stage that became releasable since the last call, and returns those
   * stages.
   *
   * @param isStageComplete whether every batch of a stage has a record in this job's generation
   */
  public synchronized List<Integer> releaseStages(IntPredicate isStageComplete) {
    List<Integer> newlyReleased = new ArrayList<>();
    List<Stage> stages = job.getPlan().stages();
    // The stages that will not read their dependencies again.
    BitSet finalStages = new BitSet();
    for (int index = stages.size() - 1; index >= 0; index--) {
      if (!isStageComplete.test(index)) {
        continue;
      }
      boolean isPublished = stages.get(index).isPublished();
      boolean isUnneeded = job.getPlan().streamDependents(index).allMatch(finalStages::get);
      // The dependents of a stage without batches may read its sources in its stead.
      boolean hasDurableOutput =
          job.findBatchCount(index).orElse(0) > 0 && (isPublished || isReplicated.test(index));
      finalStages.set(index, isUnneeded || hasDurableOutput);
      if (isUnneeded && !isPublished && !releasedStages.get(index)) {
        deleteExchangeData(index);
        newlyReleased.add(0, index);
      }
    }
    return newlyReleased;
  }

  /**
   * Deletes the exchange data of this job's generations that {@code laterState} has replaced. That
   * state must have been read after the job's own; no generation is used twice.
   */
  public synchronized void releaseReplacedStages(JobState laterState) {
    for (int index = 0; index < job.getPlan().stages().size(); index++) {
      if (!job.isStageCurrent(index, laterState)
          && !job.getPlan().stages().get(index).isPublished()) {
        deleteExchangeData(index);
      }
    }
  }

  private void deleteExchangeData(int stageIndex) {
    ObjectStore store = job.getTable().getStore();
    store.forEachPage(
        job.getStageLayout(stageIndex).getExchangePrefix(),
        ObjectStore.Depth.DESCENDANTS,
        page -> {
          List<Location> locations = page.objects().stream().map(ObjectInfo::location).toList();
          for (int start = 0; start < locations.size(); start += ObjectStore.MAXIMUM_DELETE_COUNT) {
            store.deleteObjects(
                locations.subList(
                    start, Math.min(locations.size(), start + ObjectStore.MAXIMUM_DELETE_COUNT)));
          }
        });
    releasedStages.set(stageIndex);
  }
}
