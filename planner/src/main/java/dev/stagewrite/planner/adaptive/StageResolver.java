package dev.stagewrite.planner.adaptive;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.Json;
import dev.stagewrite.core.job.Fragment;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.Stage;
import dev.stagewrite.core.job.StageRecord;
import dev.stagewrite.exchange.ExchangeOutputs;
import dev.stagewrite.exchange.ExchangeSizes;
import dev.stagewrite.exchange.IndexAccess;
import dev.stagewrite.exchange.IndexGroupId;
import dev.stagewrite.plan.BatchDescription;
import dev.stagewrite.plan.ExchangeSink;
import dev.stagewrite.plan.HotKeyRole;
import dev.stagewrite.plan.JobStages;
import dev.stagewrite.plan.JoinFilter;
import dev.stagewrite.plan.QueryPlan;
import dev.stagewrite.plan.SizingSettings;
import dev.stagewrite.plan.StageChecker;
import dev.stagewrite.plan.StageDecision;
import dev.stagewrite.plan.StageKind;
import dev.stagewrite.plan.StagePlan;
import dev.stagewrite.plan.StateSink;
import dev.stagewrite.planner.correction.CorrectionResolver;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/**
 * Writes the stage records of a job from the measured sizes of their dependencies (rule 12). Any
 * number of processes may do so at once; the first record wins. Thread-safe.
 */
public final class StageResolver {
  private final Job job;
  private final JobStages stages;
  private final ExchangeOutputs outputs;
  private final IntSupplier countSlots;
  private final CorrectionResolver corrections;

  /** Creates the resolver of a job that has a query, for the slots that it was planned for. */
  public StageResolver(Job job) {
    this(job, () -> 0);
  }

  /**
   * {@code countSlots} returns the current number of slots. While it is 0, the planned one applies.
   */
  public StageResolver(Job job, IntSupplier countSlots) {
    this.job = job;
    this.stages = new JobStages(job);
    this.outputs = new ExchangeOutputs(stages, IndexAccess.READ_WRITE);
    this.corrections = new CorrectionResolver(stages, outputs);
    this.countSlots = countSlots;
  }

  /**
   * Takes the record that won a batch, which then need not be read. It does not wait for the store.
   */
  public void addFragment(Fragment fragment) {
    outputs.addFragment(fragment);
  }

  /**
   * Decides every undecided stage whose dependencies are complete, and returns those stages. A
   * stage of no batches is complete once it is decided.
   */
  public List<Integer> resolveStages(IntPredicate isStageComplete) {
    List<Integer> resolved = new ArrayList<>();
    Map<Integer, Supplier<Integer>> stepWrites = new HashMap<>();
    for (int stageIndex = 0; stageIndex < job.getPlan().stages().size(); stageIndex++) {
      if (job.getKnownBatchCount(stageIndex).isEmpty()
          && job.getPlan().stages().get(stageIndex).dependencies().stream()
              .allMatch(
                  dependency ->
                      stepWrites.containsKey(dependency)
                          || job.getKnownBatchCount(dependency).orElse(-1) == 0
                          || isStageComplete.test(dependency))) {
        writeRecord(stageIndex, stepWrites);
        resolved.add(stageIndex);
      }
    }
    stepWrites.values().forEach(write -> requireNonNull(write.get()));
    return resolved;
  }

  /**
   * Without hot parts, every process gives the steps for hot keys no batches, and their consumer
   * does not read them. So their records, which join {@code stepWrites}, are written beside its
   * own.
   */
  private void writeRecord(int stageIndex, Map<Integer, Supplier<Integer>> stepWrites) {
    if (!HotKeyStages.isDecidedWithoutSteps(stages, stageIndex)) {
      stepWrites.values().forEach(write -> requireNonNull(write.get()));
      createRecord(stageIndex);
    } else if (stages.getPlan().stages().get(stageIndex).hasRole(HotKeyRole.Type.STEP)) {
      stepWrites.put(
          stageIndex,
          job.getTable().getEnvironment().parallelism().startTask(() -> createRecord(stageIndex)));
    } else {
      createRecord(stageIndex);
    }
  }

  /**
   * Returns a stage's batch count, after writing its record if necessary. Throws FRAGMENTS_MISSING
   * if a batch whose size it needs is not staged.
   */
  public int resolveStage(int stageIndex) {
    int batchCount = job.findBatchCount(stageIndex).orElseGet(() -> createRecord(stageIndex));
    outputs.awaitWrites();
    return batchCount;
  }

  /** Returns once the store has the exchange indexes of a stage's complete dependencies. */
  public void storeSourceIndexes(int stageIndex) {
    job.getPlan().stages().get(stageIndex).dependencies().forEach(outputs::storeIndex);
  }

  /** As {@link ExchangeOutputs#rebuildIndexGroup}. */
  public void rebuildIndexGroup(IndexGroupId id) {
    outputs.rebuildIndexGroup(id);
  }

  private int createRecord(int stageIndex) {
    return job.createStageRecord(
            stageIndex,
            corrections
                .decideStage(stageIndex)
                .map(scan -> completeDecision(stageIndex, scan))
                .orElseGet(() -> decideStage(stageIndex)))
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
    if (stage.kind() == StageKind.MERGE) {
      StageDecision decision =
          MergeDivider.decideStage(createSizer(stageIndex, stage), stages, outputs, stageIndex);
      return createCheckedRecord(stageIndex, decision.listExchangeBatches().size(), decision);
    }
    if (stage.sink() instanceof StateSink) {
      List<BatchDescription> batches =
          measureStage(stage.listExchanges().get(0).producerStage()).sumSizeBytes()
                  > StateSink.LIMIT_BYTES
              ? List.of()
              : List.of(BatchDescription.EMPTY);
      return createCheckedRecord(
          stageIndex, batches.size(), StageDecision.of(stage, stageIndex, batches, null));
    }
    StagePlan planned = stage;
    Optional<StageDecision> empty =
        HotKeyStages.decideEmptyStage(
            stages,
            stageIndex,
            () ->
                HotKeyDivider.selectHotParts(
                    createSizer(stageIndex, planned),
                    planned,
                    source -> measureStage(source.producerStage())));
    if (empty.isPresent()) {
      return createCheckedRecord(stageIndex, 0, empty.get());
    }
    stage = HotKeyStages.applySelection(stages, stageIndex);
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
        HotKeyDivider.divideSources(
            createSizer(stageIndex, stage),
            stage,
            scanBatchCount,
            source -> sizes.computeIfAbsent(source.producerStage(), this::measureStage));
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
    stage =
        assignPartitionCount(
            stageIndex, stage, new MergePolicy.ProducerSizes(inputBytes, outputBytes, batchCount));
    Integer keyFilterStage = null;
    AdaptiveJoin nextJoin = AdaptiveJoin.findByProbe(plan, stageIndex).orElse(null);
    if (nextJoin != null) {
      ExchangeSizes build = measureStage(nextJoin.buildStage());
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
    return createCheckedRecord(
        stageIndex, batchCount, StageDecision.of(stage, scanStage, batches, keyFilterStage));
  }

  private StageRecord completeDecision(int stageIndex, CorrectionResolver.FileBatches decided) {
    int batchCount = decided.batches().size();
    StagePlan stage =
        assignPartitionCount(
            stageIndex,
            decided.plan(),
            new MergePolicy.ProducerSizes(
                decided.outputBytes(), decided.outputBytes(), batchCount));
    return createCheckedRecord(
        stageIndex, batchCount, StageDecision.of(stage, stageIndex, decided.batches(), null));
  }

  /** Counts derive from the planned slot count, so that the sides of a join have common bounds. */
  private StagePlan assignPartitionCount(
      int stageIndex, StagePlan stage, MergePolicy.ProducerSizes sizes) {
    return new MergePolicy(new ExchangeSizer(stages.getPlan().sizing()))
        .assignPartitionCount(
            stages.getPlan(),
            stageIndex,
            stage,
            sizes,
            index -> job.getPlan().stages().get(index).inputCount());
  }

  /** A stored record is final, so a defect must be found before it is written. */
  private StageRecord createCheckedRecord(int stageIndex, int batchCount, StageDecision decision) {
    StageChecker.checkStage(
        stageIndex,
        decision.plan(),
        stages.getPlan().stages()::get,
        decision.listExchangeBatches());
    return new StageRecord(batchCount, Json.MAPPER.valueToTree(decision));
  }

  private ExchangeSizes measureStage(int stageIndex) {
    return outputs.resolveOutput(stageIndex).measureRows();
  }

  private ExchangeSizer createSizer(int stageIndex, StagePlan stage) {
    SizingSettings planned = stages.getPlan().sizing();
    int slotCount = countSlots.getAsInt();
    Stage stored = job.getPlan().stages().get(stageIndex);
    return new ExchangeSizer(
        slotCount > 0 ? planned.withSlotCount(slotCount) : planned,
        StageGraph.countUsableBatches(stage, stored.reservedBatchCount() - stored.inputCount()));
  }
}
