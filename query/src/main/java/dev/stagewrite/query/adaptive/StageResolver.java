package dev.stagewrite.query.adaptive;

import dev.stagewrite.core.Json;
import dev.stagewrite.core.job.Fragment;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.Stage;
import dev.stagewrite.core.job.StageRecord;
import dev.stagewrite.query.exchange.ExchangeIndex;
import dev.stagewrite.query.exchange.ExchangeSizes;
import dev.stagewrite.query.plan.BatchDescription;
import dev.stagewrite.query.plan.JobStages;
import dev.stagewrite.query.plan.StageDecision;
import dev.stagewrite.query.plan.StagePlan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.function.IntPredicate;

/**
 * Writes the stage records of a job from the measured sizes of their dependencies (rule 12). Any
 * number of processes may do so at once; the first record wins. Thread-safe.
 */
public final class StageResolver {
  private final Job job;
  private final JobStages stages;
  private final ExchangeIndex index;
  private final ExchangeSizer sizer;

  /** Creates the resolver of a job that has a query. */
  public StageResolver(Job job) {
    this.job = job;
    this.stages = new JobStages(job);
    this.index = new ExchangeIndex(stages);
    this.sizer = new ExchangeSizer(stages.getPlan().sizing());
  }

  /**
   * Takes the record that won a batch, which then need not be read. It does not wait for the store.
   */
  public void addFragment(Fragment fragment) {
    index.addFragment(fragment);
  }

  /**
   * Decides every undecided stage whose dependencies are complete, and returns those stages. A
   * stage of no batches is complete once it is decided.
   */
  public List<Integer> resolveStages(IntPredicate isStageComplete) {
    List<Integer> resolved = new ArrayList<>();
    for (int stageIndex = 0; stageIndex < job.getPlan().stages().size(); stageIndex++) {
      if (job.getKnownBatchCount(stageIndex).isEmpty()
          && job.getPlan().stages().get(stageIndex).dependencies().stream()
              .allMatch(
                  dependency ->
                      job.getKnownBatchCount(dependency).orElse(-1) == 0
                          || isStageComplete.test(dependency))) {
        resolveStage(stageIndex);
        resolved.add(stageIndex);
      }
    }
    return resolved;
  }

  /**
   * Returns a stage's batch count, after writing its record if necessary. Throws FRAGMENTS_MISSING
   * if a batch whose size it needs is not staged.
   */
  public int resolveStage(int stageIndex) {
    return job.findBatchCount(stageIndex)
        .orElseGet(() -> job.createStageRecord(stageIndex, decideStage(stageIndex)).batchCount());
  }

  /**
   * Returns the input size of a batch that reads an exchange, if a known stage record describes it.
   */
  public OptionalLong findInputSizeBytes(int batchIndex) {
    int stageIndex = job.getPlan().getStageIndex(batchIndex);
    Stage stage = job.getPlan().stages().get(stageIndex);
    OptionalInt batchCount = job.getKnownBatchCount(stageIndex);
    if (batchCount.isEmpty()) {
      return OptionalLong.empty();
    }
    List<BatchDescription> batches = stages.readDecision(stageIndex).exchangeBatches();
    int offset = batchIndex - stage.firstBatchIndex() - (batchCount.getAsInt() - batches.size());
    return offset < 0 || offset >= batches.size()
        ? OptionalLong.empty()
        : OptionalLong.of(batches.get(offset).sumSizeBytes());
  }

  private StageRecord decideStage(int stageIndex) {
    StagePlan stage = stages.getPlan().stages().get(stageIndex);
    int scanBatchCount = job.getPlan().stages().get(stageIndex).inputCount();
    Map<Integer, ExchangeSizes> sizes = new HashMap<>();
    List<BatchDescription> batches =
        ExchangeDivider.divideSources(
            sizer,
            stage,
            scanBatchCount,
            source -> sizes.computeIfAbsent(source.producerStage(), index::measureStage));
    int batchCount = scanBatchCount + batches.size();
    long inputBytes =
        batches.stream().mapToLong(BatchDescription::sumSizeBytes).sum()
            + (scanBatchCount > 0 ? stage.estimatedInputBytes() : 0);
    return new StageRecord(
        batchCount,
        Json.MAPPER.valueToTree(
            new StageDecision(
                sizer.assignPartitionCount(stage, inputBytes, batchCount), stageIndex, batches)));
  }
}
