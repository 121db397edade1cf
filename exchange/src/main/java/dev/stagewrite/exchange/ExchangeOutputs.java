package dev.stagewrite.exchange;

import dev.stagewrite.core.job.Fragment;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.plan.ExchangeSink;
import dev.stagewrite.plan.JobStages;
import dev.stagewrite.plan.StageKind;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The handles of the exchanges of one job. Thread-safe. */
public final class ExchangeOutputs {
  private final JobStages stages;
  private final ExchangeIndex index;
  private final Map<Integer, OutputHandle> handles = new ConcurrentHashMap<>();

  /** Creates handles that have read nothing yet. */
  public ExchangeOutputs(JobStages stages, IndexAccess access) {
    this(stages, new ExchangeIndex(stages, access));
  }

  ExchangeOutputs(JobStages stages, ExchangeIndex index) {
    this.stages = stages;
    this.index = index;
  }

  /** Returns the output that the consumers of {@code producerStage} read, which may be merged. */
  public OutputHandle resolveOutput(int producerStage) {
    return getOutput(stages.resolveProducer(producerStage));
  }

  /** Returns the objects of the batches of {@code producerStage}, which its merge stage reads. */
  public DirectOutput getUnmergedOutput(int producerStage) {
    return (DirectOutput) getOutput(producerStage);
  }

  private OutputHandle getOutput(int stageIndex) {
    return handles.computeIfAbsent(
        stageIndex,
        unused ->
            stages.getPlan().stages().get(stageIndex).kind() == StageKind.MERGE
                ? new MergedOutput(stages, stageIndex)
                : new DirectOutput(stages, stageIndex, index));
  }

  /** Takes the record that won a batch of any stage. It does not wait for the store. */
  public void addFragment(Fragment fragment) {
    Job job = stages.getJob();
    int stageIndex = job.getPlan().getStageIndex(fragment.batchIndex());
    if (stages.getPlan().stages().get(stageIndex).sink() instanceof ExchangeSink
        && job.getKnownBatchCount(stageIndex).isPresent()
        && fragment.stageGeneration() == job.getGeneration(stageIndex)) {
      getOutput(stageIndex).addFragment(fragment);
    }
  }

  /** Returns once the store has the index of a complete stage, if it needs one. Idempotent. */
  public void storeIndex(int stageIndex) {
    if (stages.getPlan().stages().get(stageIndex).sink() instanceof ExchangeSink
        && getOutput(stageIndex) instanceof DirectOutput) {
      index.storeGroups(stageIndex);
    }
  }

  /** Waits for the index groups that are being stored, whose records then leave the heap. */
  public void awaitWrites() {
    index.awaitWrites();
  }

  /** Replaces a group of an index, which a reader has reported as missing or damaged. */
  public void rebuildIndexGroup(IndexGroupId id) {
    index.rebuildGroup(id);
  }
}
