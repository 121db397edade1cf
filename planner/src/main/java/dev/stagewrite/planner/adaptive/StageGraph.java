package dev.stagewrite.planner.adaptive;

import dev.stagewrite.core.job.StageDefinition;
import dev.stagewrite.exchange.ExchangeSizes;
import dev.stagewrite.plan.BatchDescription;
import dev.stagewrite.plan.BatchTiling;
import dev.stagewrite.plan.ExchangeSink;
import dev.stagewrite.plan.ExchangeSource;
import dev.stagewrite.plan.QueryPlan;
import dev.stagewrite.plan.ReadMode;
import dev.stagewrite.plan.StageChecker;
import dev.stagewrite.plan.StagePlan;
import dev.stagewrite.plan.TableSink;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * A query as the protocol stores it.
 *
 * @param plan the {@code producer} of the job's definition, with partition counts
 */
public record StageGraph(QueryPlan plan, List<StageDefinition> stages) {
  /** Keeps sums of estimates from overflowing. */
  private static final long MAXIMUM_ESTIMATE_BYTES = 1L << 48;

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
    ExchangeSizer sizer = new ExchangeSizer(plan.sizing());
    List<StagePlan> stagePlans = new ArrayList<>();
    List<StageDefinition> definitions = new ArrayList<>();
    List<ExchangeSizes> estimates = new ArrayList<>();
    for (StagePlan stage : plan.stages()) {
      List<BatchDescription> described = scanBatches.get(definitions.size());
      BatchTiling.checkScans(stage, described.stream());
      List<BatchDescription> batches = new ArrayList<>(described);
      batches.addAll(
          ExchangeDivider.divideSources(
              sizer, stage, described.size(), source -> estimates.get(source.producerStage())));
      StagePlan sized =
          sizer.assignPartitionCount(
              stage,
              batches.stream().mapToLong(BatchDescription::sumSizeBytes).sum(),
              limitEstimate(stage.estimatedOutputBytes()),
              batches.size());
      stagePlans.add(sized);
      estimates.add(estimateSizes(sized, batches.size()));
      Set<Integer> dependencies =
          stage.listExchanges().stream()
              .map(ExchangeSource::producerStage)
              .collect(Collectors.toCollection(TreeSet::new));
      boolean isPublished = stage.sink() instanceof TableSink;
      int groupCount =
          stage.listExchanges(ReadMode.SPLIT).size()
              + Math.min(1, stage.listExchanges(ReadMode.PARTITIONED).size());
      Optional<AdaptiveJoin> nextJoin = AdaptiveJoin.findByProbe(plan, definitions.size());
      if (!isAdaptive || (groupCount == 0 && nextJoin.isEmpty())) {
        definitions.add(StageDefinition.ofFixed(batches, List.copyOf(dependencies), isPublished));
        continue;
      }
      nextJoin.ifPresent(join -> dependencies.add(join.buildStage()));
      int reservedCount =
          Math.max(1, described.size())
              + groupCount
                  * ExchangeDivider.MAXIMUM_COUNT_FACTOR
                  * ExchangeSizer.MAXIMUM_PARTITION_COUNT;
      AdaptiveJoin ownJoin = AdaptiveJoin.findBroadcastJoin(plan, definitions.size()).orElse(null);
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
