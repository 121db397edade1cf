package dev.stagewrite.planner.adaptive;

import dev.stagewrite.plan.BatchDescription;
import dev.stagewrite.plan.ExchangeSink;
import dev.stagewrite.plan.ExchangeSource;
import dev.stagewrite.plan.MergeStage;
import dev.stagewrite.plan.QueryPlan;
import dev.stagewrite.plan.ReadMode;
import dev.stagewrite.plan.ScanSource;
import dev.stagewrite.plan.StagePlan;
import dev.stagewrite.plan.StageSource;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntToLongFunction;

/**
 * A plan with a merge stage after each exchange that may need one. The others get none, since its
 * record would cost a small job a round trip.
 *
 * @param scanBatches for each stage, the batches that read its SPLIT scans
 */
record MergeStages(QueryPlan plan, List<List<BatchDescription>> scanBatches) {

  /** An exchange may need a merge stage if this multiple of its stage's input or output would. */
  private static final int SIZE_MARGIN = 2;

  /** Returns {@code plan} with merge stages, which changes the indexes of the stages after them. */
  static MergeStages insertStages(QueryPlan plan, List<List<BatchDescription>> scanBatches) {
    MergePolicy policy = new MergePolicy(new ExchangeSizer(plan.sizing()));
    int[] batchCounts = new MergeStages(plan, scanBatches).estimateBatchCounts();
    IntToLongFunction getMaximumBytes =
        index ->
            SIZE_MARGIN
                * StageGraph.limitEstimate(
                    Math.max(
                        plan.stages().get(index).estimatedInputBytes(),
                        plan.stages().get(index).estimatedOutputBytes()));
    int[] newIndexes = new int[batchCounts.length];
    List<StagePlan> stages = new ArrayList<>();
    List<List<BatchDescription>> batches = new ArrayList<>();
    for (int index = 0; index < batchCounts.length; index++) {
      StagePlan original = plan.stages().get(index);
      StagePlan stage = original.withSources(renumberSources(original.sources(), newIndexes));
      newIndexes[index] = stages.size();
      stages.add(stage);
      batches.add(scanBatches.get(index));
      // Without keys, only small objects gain, from being concatenated.
      if (stage.sink() instanceof ExchangeSink sink
          && policy.needsMerge(
              sink.keyColumns().isEmpty() ? 0 : getMaximumBytes.applyAsLong(index),
              batchCounts[index],
              policy.countReaders(
                  plan, index, getMaximumBytes, consumer -> scanBatches.get(consumer).size()))) {
        stages.add(MergeStage.createStage(stage, newIndexes[index]));
        batches.add(List.of());
      }
    }
    return new MergeStages(plan.withStages(stages), batches);
  }

  /** Returns for each stage the number of batches that it would have with the estimated sizes. */
  int[] estimateBatchCounts() {
    ExchangeSizer sizer = new ExchangeSizer(plan.sizing());
    int[] counts = new int[plan.stages().size()];
    for (int index = 0; index < counts.length; index++) {
      long exchangeBytes = estimateExchangeBytes(index);
      counts[index] =
          Math.max(
              Math.max(
                  1,
                  scanBatches.get(index).size()
                      + (exchangeBytes == 0 ? 0 : sizer.chooseUnconstrainedCount(exchangeBytes))),
              AdaptiveJoin.findBroadcastJoin(plan, index)
                  .map(join -> counts[join.probeStage()])
                  .orElse(0));
    }
    return counts;
  }

  /** Returns the estimated size of the exchanges that the batches of a stage divide. */
  long estimateExchangeBytes(int stageIndex) {
    return plan.stages().get(stageIndex).listExchanges().stream()
        .filter(source -> source.mode() == ReadMode.SPLIT || source.mode() == ReadMode.PARTITIONED)
        .mapToLong(source -> MergePolicy.estimateOutputBytes(plan, source.producerStage()))
        .sum();
  }

  private static List<StageSource> renumberSources(List<StageSource> sources, int[] newIndexes) {
    return sources.stream().map(source -> renumberSource(source, newIndexes)).toList();
  }

  private static StageSource renumberSource(StageSource source, int[] newIndexes) {
    if (source instanceof ExchangeSource exchange) {
      return new ExchangeSource(
          exchange.viewName(),
          newIndexes[exchange.producerStage()],
          exchange.mode(),
          exchange.inputName(),
          exchange.order());
    }
    ScanSource scan = (ScanSource) source;
    return scan.withJoinFilters(
        scan.joinFilters().stream()
            .map(filter -> filter.withSources(renumberSources(filter.sources(), newIndexes)))
            .toList(),
        scan.keyColumns());
  }
}
