package dev.stagewrite.cluster.coordinator;

import dev.stagewrite.cluster.exchange.CopyTracker;
import dev.stagewrite.core.job.Fragment;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.exchange.IndexGroupId;
import dev.stagewrite.exchange.StageCopies;
import dev.stagewrite.plan.InputReport;
import dev.stagewrite.plan.JobStages;
import dev.stagewrite.plan.MergeRanges;
import dev.stagewrite.plan.QueryPlan;
import dev.stagewrite.plan.ReadMode;
import dev.stagewrite.plan.ScanSource;
import dev.stagewrite.plan.StageKind;
import dev.stagewrite.plan.StagePlan;
import dev.stagewrite.planner.adaptive.StageResolver;
import java.util.BitSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The query stages of a SQL job. */
final class QueryStageGraph implements JobBackend.StageGraph {
  private final Job job;
  private final QueryPlan plan;
  private final StageResolver resolver;
  private final CopyTracker copies;
  private final Map<Integer, MergeRanges> rangesByProducerStage = new ConcurrentHashMap<>();

  QueryStageGraph(Job job, IntSupplier countSlots) {
    this.job = job;
    this.plan = QueryPlan.of(job);
    this.copies = new CopyTracker(job);
    this.resolver = new StageResolver(job, countSlots);
  }

  @Override
  public void addFragment(Fragment fragment) {
    resolver.addFragment(fragment);
    copies.addFragment(fragment);
  }

  @Override
  public void resolveStages(IntPredicate isStageComplete) {
    resolver.resolveStages(isStageComplete);
    for (int index = 0; index < plan.stages().size(); index++) {
      if (plan.hasMergeStage(index)
          && job.getKnownBatchCount(index + 1).isPresent()
          && !rangesByProducerStage.containsKey(index)) {
        rangesByProducerStage.put(index, new MergeRanges(new JobStages(job), index + 1));
      }
    }
  }

  @Override
  public void storeSourceIndexes(int stageIndex) {
    resolver.storeSourceIndexes(stageIndex);
  }

  @Override
  public void rebuildIndexGroup(IndexGroupId id) {
    resolver.rebuildIndexGroup(id);
  }

  @Override
  public Optional<MergeRanges.Readers> findMergeBatches(int batchIndex) {
    return Optional.ofNullable(rangesByProducerStage.get(job.getPlan().getStageIndex(batchIndex)))
        .flatMap(ranges -> ranges.findReaders(batchIndex));
  }

  @Override
  public void checkPlan() {
    JobStages.checkTiling(job);
  }

  @Override
  public String describeStage(int stageIndex) {
    return plan.stages().get(stageIndex).description();
  }

  @Override
  public ProgressEstimator.PlannedSizes getPlannedSizes(int stageIndex) {
    StagePlan stage = plan.stages().get(stageIndex);
    return stage.servesHotKeys()
        ? ProgressEstimator.PlannedSizes.UNKNOWN
        : new ProgressEstimator.PlannedSizes(
            stage.estimatedInputBytes(),
            stage.estimatedOutputBytes(),
            estimateReadFraction(stage),
            stage.kind() == StageKind.MERGE);
  }

  /** A batch reports the size of its splits, and the plan that of the columns which it reads. */
  private double estimateReadFraction(StagePlan stage) {
    Set<String> inputNames =
        stage.sources().stream()
            .flatMap(
                source ->
                    source instanceof ScanSource scan && scan.mode() == ReadMode.SPLIT
                        ? Stream.of(scan.inputName())
                        : Stream.empty())
            .collect(Collectors.toSet());
    long splitBytes =
        plan.report().inputs().stream()
            .filter(input -> inputNames.contains(input.name()))
            .mapToLong(InputReport.InputSummary::sizeBytes)
            .sum();
    return splitBytes == 0 || stage.estimatedInputBytes() == 0
        ? 1
        : Math.min(1, (double) stage.estimatedInputBytes() / (double) splitBytes);
  }

  @Override
  public String describeBatchInput(int batchIndex) {
    return resolver.describeBatchInput(batchIndex);
  }

  @Override
  public boolean isReplicated(int stageIndex) {
    return copies.isReplicated(stageIndex);
  }

  @Override
  public Optional<String> findEngineVersion() {
    return Optional.ofNullable(plan.engineVersion());
  }

  @Override
  public StageCopies readCopies(int stageIndex, BitSet missingOffsets) {
    return StageCopies.readCopies(job, stageIndex, missingOffsets);
  }
}
