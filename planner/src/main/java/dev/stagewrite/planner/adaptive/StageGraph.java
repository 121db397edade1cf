package dev.stagewrite.planner.adaptive;

import dev.stagewrite.core.job.JobOpener;
import dev.stagewrite.core.job.StageDefinition;
import dev.stagewrite.exchange.ExchangeSizes;
import dev.stagewrite.plan.BatchDescription;
import dev.stagewrite.plan.BatchTiling;
import dev.stagewrite.plan.ExchangeSink;
import dev.stagewrite.plan.HotKeyRole;
import dev.stagewrite.plan.QueryPlan;
import dev.stagewrite.plan.ReadMode;
import dev.stagewrite.plan.StageChecker;
import dev.stagewrite.plan.StageKind;
import dev.stagewrite.plan.StagePlan;
import dev.stagewrite.plan.TableSink;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A query as the protocol stores it.
 *
 * @param plan the {@code producer} of the job's definition, with partition counts
 */
public record StageGraph(QueryPlan plan, List<StageDefinition> stages) {
  /** Keeps sums of estimates from overflowing. */
  private static final long MAXIMUM_ESTIMATE_BYTES = 1L << 48;

  /**
   * The batches of each source group for which every stage reserves indexes, whatever its estimate.
   */
  private static final int USUAL_RESERVED_COUNT = 16_384;

  /**
   * A large stage reserves indexes for this multiple of its estimate. Beyond it, its batches grow.
   */
  private static final int RESERVATION_MARGIN = 8;

  /**
   * The stages for hot keys, which are many, share a fifth of the indexes that a job can reserve.
   */
  private static final int HOT_KEY_BATCH_COUNT = 5_000_000;

  /**
   * Defines the stages of a job.
   *
   * @param scanBatches for each stage, the batches that read its SPLIT scans; none without such
   *     scans
   * @param isAdaptive whether measured sizes decide the batches that read an exchange; otherwise
   *     the plan's estimates do, now
   */
  public static StageGraph of(
      QueryPlan plan, List<List<BatchDescription>> scanBatches, boolean isAdaptive) {
    StageChecker.checkPlan(plan.stages());
    for (int index = 0; index < plan.stages().size(); index++) {
      BatchTiling.checkScans(plan.stages().get(index), scanBatches.get(index).stream());
    }
    return isAdaptive
        ? defineAdaptiveStages(MergeStages.insertStages(plan, scanBatches))
        : defineFixedStages(plan, scanBatches);
  }

  private static StageGraph defineFixedStages(
      QueryPlan plan, List<List<BatchDescription>> scanBatches) {
    ExchangeSizer sizer = new ExchangeSizer(plan.sizing(), USUAL_RESERVED_COUNT);
    List<StagePlan> stagePlans = new ArrayList<>();
    List<StageDefinition> definitions = new ArrayList<>();
    List<ExchangeSizes> estimates = new ArrayList<>();
    for (StagePlan stage : plan.stages()) {
      int index = definitions.size();
      List<BatchDescription> batches = new ArrayList<>(scanBatches.get(index));
      batches.addAll(
          ExchangeDivider.divideSources(
              sizer, stage, batches.size(), source -> estimates.get(source.producerStage())));
      StagePlan sized =
          sizer.assignPartitionCount(
              stage,
              sumSizeBytes(batches),
              limitEstimate(stage.estimatedOutputBytes()),
              batches.size());
      stagePlans.add(sized);
      estimates.add(estimateSizes(sized, batches.size()));
      definitions.add(
          StageDefinition.ofFixed(
              batches,
              List.copyOf(listDependencies(plan, index)),
              stage.sink() instanceof TableSink));
    }
    return new StageGraph(plan.withStages(stagePlans), definitions);
  }

  /** If the stages would reserve more indexes than a job has, the largest get larger batches. */
  private static StageGraph defineAdaptiveStages(MergeStages graph) {
    for (int maximumCount = ExchangeSizer.MAXIMUM_BATCH_COUNT; ; maximumCount /= 2) {
      StageGraph result = defineAdaptiveStages(graph, maximumCount);
      long reservedCount =
          result.stages().stream().mapToLong(StageDefinition::reservedBatchCount).sum();
      if (reservedCount <= JobOpener.MAXIMUM_RESERVED_BATCH_COUNT || maximumCount == 1) {
        return result;
      }
    }
  }

  private static StageGraph defineAdaptiveStages(MergeStages graph, int maximumUsableCount) {
    QueryPlan plan = graph.plan();
    MergePolicy policy = new MergePolicy(new ExchangeSizer(plan.sizing()));
    int[] batchCounts = graph.estimateBatchCounts();
    long hotKeyBatchCount =
        HOT_KEY_BATCH_COUNT
            / Math.max(
                1,
                IntStream.range(0, batchCounts.length)
                    .filter(index -> isForHotKeys(plan, index))
                    .count());
    List<StagePlan> stagePlans = new ArrayList<>();
    List<StageDefinition> definitions = new ArrayList<>();
    for (StagePlan stage : plan.stages()) {
      int index = definitions.size();
      List<BatchDescription> described = graph.scanBatches().get(index);
      stagePlans.add(
          stage.kind() == StageKind.MERGE
              ? stage
              : policy.assignPartitionCount(
                  plan,
                  index,
                  stage,
                  new MergePolicy.ProducerSizes(
                      sumSizeBytes(described) + graph.estimateExchangeBytes(index),
                      limitEstimate(stage.estimatedOutputBytes()),
                      batchCounts[index]),
                  consumer -> graph.scanBatches().get(consumer).size()));
      Set<Integer> dependencies = listDependencies(plan, index);
      boolean isPublished = stage.sink() instanceof TableSink;
      Optional<AdaptiveJoin> nextJoin = AdaptiveJoin.findByProbe(plan, index);
      if (stage.hasRole(HotKeyRole.Type.VARIANT)) {
        definitions.add(StageDefinition.ofFixed(List.of(), List.of(), false));
        continue;
      }
      HotKeyStages.findSelector(plan, index).ifPresent(dependencies::add);
      OptionalInt variant = HotKeyStages.findVariant(plan, index);
      variant.ifPresent(other -> dependencies.addAll(listDependencies(plan, other)));
      if (countSourceGroups(stage) == 0 && nextJoin.isEmpty() && stage.hotKeys() == null) {
        definitions.add(
            StageDefinition.ofFixed(
                described.isEmpty() ? List.of(BatchDescription.EMPTY) : described,
                List.copyOf(dependencies),
                isPublished));
        continue;
      }
      nextJoin.ifPresent(join -> dependencies.add(getLastStage(plan, join.buildStage())));
      long usableCount =
          Math.min(
              maximumUsableCount,
              Math.max(USUAL_RESERVED_COUNT, (long) RESERVATION_MARGIN * batchCounts[index]));
      if (isForHotKeys(plan, index)) {
        usableCount = Math.min(usableCount, hotKeyBatchCount);
      }
      int reservedCount =
          Math.toIntExact(
              Math.max(1, described.size())
                  + usableCount
                      * countSourceGroups(plan.stages().get(variant.orElse(index)))
                      * ExchangeDivider.MAXIMUM_COUNT_FACTOR);
      AdaptiveJoin ownJoin = AdaptiveJoin.findBroadcastJoin(plan, index).orElse(null);
      if (ownJoin != null) {
        // This stage may run the batches of the probe stage, over that stage's sources.
        StageDefinition probe = definitions.get(ownJoin.probeStage());
        dependencies.addAll(probe.dependencies());
        reservedCount = Math.max(reservedCount, probe.reservedBatchCount());
      }
      definitions.add(
          StageDefinition.ofAdaptive(
              described, reservedCount, List.copyOf(dependencies), isPublished));
    }
    return new StageGraph(plan.withStages(stagePlans), definitions);
  }

  /** Returns the most batches at which each source group of {@code stage} may aim. */
  static int countUsableBatches(StagePlan stage, int reservedCount) {
    return Math.max(
        1,
        reservedCount
            / Math.max(1, countSourceGroups(stage))
            / ExchangeDivider.MAXIMUM_COUNT_FACTOR);
  }

  /** Each SPLIT exchange has batches of its own, and so have the PARTITIONED ones together. */
  private static int countSourceGroups(StagePlan stage) {
    return stage.listExchanges(ReadMode.SPLIT).size()
        + Math.min(1, stage.listExchanges(ReadMode.PARTITIONED).size());
  }

  /**
   * A consumer depends only on the merge stage, so that merged objects replace those of the
   * producer.
   */
  private static Set<Integer> listDependencies(QueryPlan plan, int stageIndex) {
    return plan.stages().get(stageIndex).listExchanges().stream()
        .map(source -> Math.min(stageIndex - 1, getLastStage(plan, source.producerStage())))
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private static boolean isForHotKeys(QueryPlan plan, int stageIndex) {
    boolean isMerge = plan.stages().get(stageIndex).kind() == StageKind.MERGE;
    return plan.stages().get(isMerge ? stageIndex - 1 : stageIndex).servesHotKeys();
  }

  private static int getLastStage(QueryPlan plan, int producerStage) {
    return producerStage + (plan.hasMergeStage(producerStage) ? 1 : 0);
  }

  private static long sumSizeBytes(List<BatchDescription> batches) {
    return batches.stream().mapToLong(BatchDescription::sumSizeBytes).sum();
  }

  static long limitEstimate(long sizeBytes) {
    return Math.max(0, Math.min(MAXIMUM_ESTIMATE_BYTES, sizeBytes));
  }

  private static ExchangeSizes estimateSizes(StagePlan stage, int batchCount) {
    long sizeBytes = limitEstimate(stage.estimatedOutputBytes());
    long[] producerBytes = spreadBytes(sizeBytes, batchCount);
    return new ExchangeSizes(
        producerBytes,
        spreadBytes(
            sizeBytes, stage.sink() instanceof ExchangeSink sink ? sink.partitionCount() : 1),
        0,
        0,
        range -> spreadBytes(range.sizeBytes(), batchCount));
  }

  private static long[] spreadBytes(long sizeBytes, int count) {
    long[] sizes = new long[count];
    Arrays.fill(sizes, ExchangeSizer.divideUp(sizeBytes, count));
    return sizes;
  }
}
