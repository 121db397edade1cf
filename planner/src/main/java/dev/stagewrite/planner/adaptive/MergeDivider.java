package dev.stagewrite.planner.adaptive;

import dev.stagewrite.exchange.DirectOutput;
import dev.stagewrite.exchange.ExchangeOutputs;
import dev.stagewrite.exchange.ExchangeSizes;
import dev.stagewrite.plan.BatchDescription;
import dev.stagewrite.plan.BatchTiling;
import dev.stagewrite.plan.ExchangeRange;
import dev.stagewrite.plan.ExchangeSink;
import dev.stagewrite.plan.ExchangeSource;
import dev.stagewrite.plan.JobStages;
import dev.stagewrite.plan.QueryPlan;
import dev.stagewrite.plan.StageDecision;
import dev.stagewrite.plan.StagePlan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;

/**
 * Decides the batches of a merge stage from the measured output of its producers (rule 30). It cuts
 * the producers into ranges, and each range by partitions, so that the batches that run together
 * read the same objects.
 */
final class MergeDivider {
  /** Table partitions whose rows are read in ranges of this size gain nothing from a merge. */
  private static final long LARGE_READ_BYTES = 256_000;

  /**
   * Below this multiple of the mean, a partition is taken to be spread as its producers' sizes are.
   */
  private static final int HOT_PARTITION_FACTOR = 4;

  /** A batch above this multiple of the intended size is divided by its producers. */
  private static final double MAXIMUM_SIZE_FACTOR = 1.4;

  private final MergePolicy policy;
  private final ExchangeSource source;
  private final DirectOutput output;
  private final ExchangeSizes sizes;
  private final List<BatchDescription> batches = new ArrayList<>();

  private MergeDivider(MergePolicy policy, ExchangeSource source, DirectOutput output) {
    this.policy = policy;
    this.source = source;
    this.output = output;
    this.sizes = output.measureRows();
  }

  /** Returns the decision of a merge stage, which has no batches if the exchange stays direct. */
  static StageDecision decideStage(
      ExchangeSizer sizer, JobStages stages, ExchangeOutputs outputs, int stageIndex) {
    ExchangeSource source =
        stages.getPlan().stages().get(stageIndex).findMergedSource().orElseThrow();
    return new MergeDivider(
            new MergePolicy(sizer), source, outputs.getUnmergedOutput(source.producerStage()))
        .decideStage(stages, stageIndex);
  }

  private StageDecision decideStage(JobStages stages, int stageIndex) {
    QueryPlan plan = stages.getPlan();
    StagePlan stage = plan.stages().get(stageIndex);
    ExchangeSink sink = output.readSink();
    long sizeBytes =
        Math.max(sizes.sumSizeBytes(), sizes.decodedBytes() / ExchangeSizer.COMPRESSION_RATIO);
    int producerStage = source.producerStage();
    IntToLongFunction getOutputBytes =
        index -> index == producerStage ? sizeBytes : MergePolicy.estimateOutputBytes(plan, index);
    IntUnaryOperator getScanBatchCount =
        index -> stages.getJob().getPlan().stages().get(index).inputCount();
    if (!needsMerge(
        plan,
        sizeBytes,
        policy.countRequiredReaders(plan, producerStage, getOutputBytes, getScanBatchCount))) {
      return StageDecision.of(stage, stageIndex, List.of(), null);
    }
    int readerCount = policy.countReaders(plan, producerStage, getOutputBytes, getScanBatchCount);
    int batchCount = policy.sizer().chooseMergeCount(sizeBytes);
    int hashRangeCount =
        Math.min(
            sink.partitionCount(),
            policy.chooseHashRangeCount(sizeBytes, output.readProducerCount(), readerCount));
    divideProducers(
        (double) Arrays.stream(sizes.partitionBytes()).sum() / batchCount, hashRangeCount);
    BatchTiling.checkExchanges(stage, batches, unused -> output.readProducerCount());
    return StageDecision.of(
        sink.keyColumns().isEmpty()
            ? stage
            : stage.withSink(
                sink.withPartitionCount(
                    policy.chooseFineCount(
                        sizeBytes, sink.partitionCount(), hashRangeCount, readerCount))),
        stageIndex,
        batches,
        null);
  }

  private boolean needsMerge(QueryPlan plan, long sizeBytes, int readerCount) {
    if (sizes.rowCount() == 0) {
      return false;
    }
    long segmentCount =
        sizes.readCount()
            * Arrays.stream(sizes.partitionBytes()).filter(bytes -> bytes > 0).count();
    // The writers of table partitions divide a large one by its producers, so they read few.
    if (sizes.sumSizeBytes() / segmentCount >= LARGE_READ_BYTES
        && MergePolicy.feedsTablePartitions(plan, source.producerStage())) {
      return false;
    }
    ExchangeSink sink = output.readSink();
    return policy.needsMerge(sizeBytes, output.readProducerCount(), readerCount)
        || (!sink.keyColumns().isEmpty()
            && sink.partitionCount() < policy.sizer().chooseMinimumCount(sizeBytes));
  }

  private void divideProducers(double batchBytes, int hashRangeCount) {
    List<DirectOutput.GroupSizes> groups = output.measureGroups();
    long[] groupBytes =
        groups.stream().mapToLong(group -> Arrays.stream(group.partitionBytes()).sum()).toArray();
    int maximumGroupCount =
        Math.max(1, MergePolicy.MAXIMUM_READ_COUNT / groups.get(0).endProducer());
    for (ExchangeDivider.Interval interval :
        ExchangeDivider.divideEvenly(groupBytes, batchBytes * hashRangeCount)) {
      for (int first = interval.first(); first < interval.end(); first += maximumGroupCount) {
        dividePartitions(
            groups.subList(first, Math.min(interval.end(), first + maximumGroupCount)), batchBytes);
      }
    }
  }

  private void dividePartitions(List<DirectOutput.GroupSizes> groups, double batchBytes) {
    int firstProducer = groups.get(0).firstProducer();
    int endProducer = groups.get(groups.size() - 1).endProducer();
    long[] partBytes = new long[sizes.partitionBytes().length];
    groups.forEach(
        group -> Arrays.setAll(partBytes, part -> partBytes[part] + group.partitionBytes()[part]));
    long meanBytes = Arrays.stream(partBytes).sum() / partBytes.length;
    for (ExchangeDivider.Interval parts : ExchangeDivider.divideEvenly(partBytes, batchBytes)) {
      ExchangeRange range =
          new ExchangeRange(
              firstProducer,
              endProducer,
              parts.first(),
              parts.end(),
              partBytes.length,
              parts.sizeBytes());
      // Rounding to whole partitions and groups can leave an interval at twice the intended size.
      int splitCount =
          (int) Math.max(1, Math.ceil(parts.sizeBytes() / (MAXIMUM_SIZE_FACTOR * batchBytes)));
      splitCount =
          Math.max(splitCount, ExchangeDivider.countParts(parts, parts.sizeBytes(), batchBytes));
      if (splitCount == 1) {
        addBatch(range);
      } else {
        splitPartition(
            range,
            splitCount,
            parts.sizeBytes() > HOT_PARTITION_FACTOR * meanBytes * (parts.end() - parts.first())
                ? sizes.rangeSizes().apply(range)
                : sizes.producerBytes());
      }
    }
  }

  private void splitPartition(ExchangeRange range, int splitCount, long[] producerWeights) {
    long[] weights =
        Arrays.copyOfRange(producerWeights, range.firstProducer(), range.endProducer());
    double totalWeight = (double) Math.max(1, Arrays.stream(weights).sum());
    for (ExchangeDivider.Interval producers :
        ExchangeDivider.divideEvenly(weights, totalWeight / splitCount)) {
      addBatch(
          new ExchangeRange(
              range.firstProducer() + producers.first(),
              range.firstProducer() + producers.end(),
              range.firstPart(),
              range.endPart(),
              range.partCount(),
              (long) ((double) range.sizeBytes() * (double) producers.sizeBytes() / totalWeight)));
    }
  }

  private void addBatch(ExchangeRange range) {
    batches.add(new BatchDescription(Map.of(), Map.of(source.viewName(), range)));
  }
}
