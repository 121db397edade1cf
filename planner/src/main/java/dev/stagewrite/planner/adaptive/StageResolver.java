package dev.stagewrite.planner.adaptive;

import dev.stagewrite.core.Json;
import dev.stagewrite.core.job.Fragment;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.StageRecord;
import dev.stagewrite.exchange.ExchangeIndex;
import dev.stagewrite.exchange.ExchangeSizes;
import dev.stagewrite.plan.BatchDescription;
import dev.stagewrite.plan.ExchangeSink;
import dev.stagewrite.plan.JobStages;
import dev.stagewrite.plan.JoinFilter;
import dev.stagewrite.plan.QueryPlan;
import dev.stagewrite.plan.StageChecker;
import dev.stagewrite.plan.StageDecision;
import dev.stagewrite.plan.StagePlan;
import dev.stagewrite.planner.correction.CorrectionResolver;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
  private final CorrectionResolver corrections;

  /** Creates the resolver of a job that has a query. */
  public StageResolver(Job job) {
    this.job = job;
    this.stages = new JobStages(job);
    this.corrections = new CorrectionResolver(stages);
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
        createRecord(stageIndex);
        resolved.add(stageIndex);
      }
    }
    index.awaitWrites();
    return resolved;
  }

  /**
   * Returns a stage's batch count, after writing its record if necessary. Throws FRAGMENTS_MISSING
   * if a batch whose size it needs is not staged.
   */
  public int resolveStage(int stageIndex) {
    int batchCount = job.findBatchCount(stageIndex).orElseGet(() -> createRecord(stageIndex));
    index.awaitWrites();
    return batchCount;
  }

  private int createRecord(int stageIndex) {
    return job.createStageRecord(
            stageIndex,
            corrections.decideStage(stageIndex).orElseGet(() -> decideStage(stageIndex)))
        .batchCount();
  }

  /** Names the files or exchange partitions of a batch. It may read the plan. */
  public String describeBatchInput(int batchIndex) {
    return stages
        .readBatch(batchIndex, null)
        .describeInput(stages.readDecision(job.getPlan().getStageIndex(batchIndex)).plan());
  }

  private StageRecord decideStage(int stageIndex) {
    QueryPlan plan = stages.getPlan();
    StagePlan stage = plan.stages().get(stageIndex);
    int scanStage = stageIndex;
    AdaptiveJoin ownJoin = AdaptiveJoin.findBroadcastJoin(plan, stageIndex).orElse(null);
    if (ownJoin != null && stages.readBatchCount(ownJoin.probeStage()) == 0) {
      StageDecision probe = stages.readDecision(ownJoin.probeStage());
      stage = ownJoin.inlineProbe(stage, probe.plan());
      scanStage = probe.scanStage();
    }
    int scanBatchCount = job.getPlan().stages().get(scanStage).inputCount();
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
            + (scanBatchCount > 0 ? StageGraph.limitEstimate(stage.estimatedInputBytes()) : 0);
    long outputBytes =
        StageGraph.limitEstimate(
            (long)
                ((double) stage.estimatedOutputBytes()
                    * inputBytes
                    / Math.max(1, stage.estimatedInputBytes())));
    stage = sizer.assignPartitionCount(stage, inputBytes, outputBytes, batchCount);
    Integer keyFilterStage = null;
    AdaptiveJoin nextJoin = AdaptiveJoin.findByProbe(plan, stageIndex).orElse(null);
    if (nextJoin != null) {
      ExchangeSizes build = index.measureStage(nextJoin.buildStage());
      if (nextJoin.shouldBroadcast(plan, stage, build, outputBytes, batchCount)) {
        batchCount = 0;
      } else if (nextJoin.shouldFilter(plan.sizing(), build, outputBytes)) {
        keyFilterStage = nextJoin.buildStage();
      }
      // The key columns of an inlined stage's scans are those of another sink.
      if ((batchCount == 0 || keyFilterStage != null)
          && nextJoin.option().canFilterProbe()
          && scanStage == stageIndex
          && JoinFilter.isWorthwhile((double) build.rowCount(), scanBatchCount, plan.sizing())) {
        stage =
            nextJoin.pruneScans(
                stage, (ExchangeSink) plan.stages().get(nextJoin.buildStage()).sink());
      }
    }
    // A stored record is final, so a defect must be found before it is written.
    StageChecker.checkStage(stageIndex, stage, plan.stages()::get, batches);
    return new StageRecord(
        batchCount,
        Json.MAPPER.valueToTree(new StageDecision(stage, scanStage, batches, keyFilterStage)));
  }
}
