package dev.stagewrite.planner.adaptive;

import dev.stagewrite.plan.ExchangeSink;
import dev.stagewrite.plan.ExchangeSource;
import dev.stagewrite.plan.QueryPlan;
import dev.stagewrite.plan.ReadMode;
import dev.stagewrite.plan.SizingSettings;
import dev.stagewrite.plan.StagePlan;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;
import java.util.function.LongToIntFunction;

/**
 * Decides whether an exchange is merged, and the shapes of its two levels. Its sizes are estimates
 * while a job is planned, and measurements later (journal/merge-stage.md).
 */
record MergePolicy(ExchangeSizer sizer) {
  /**
   * From this size a job runs long enough to lose workers, and batches of the maximum size cannot
   * read 200 KB from each producer.
   */
  private static final long DURABLE_EXCHANGE_BYTES = 500_000_000_000L;

  /**
   * Bounds the index groups and the ranges that one batch holds on its heap. It exceeds the count
   * from which scan batches grow, so that no scan is merged only for having reached that.
   */
  static final int MAXIMUM_READ_COUNT = 10_240;

  /** This many reads of a stage cost less than a further stage, whatever their size. */
  private static final long NEGLIGIBLE_READ_COUNT = 1_000_000;

  /** The segments of an exchange that may stay direct. Their index has 375 MB. */
  private static final long MAXIMUM_SEGMENT_COUNT = 12_500_000;

  /** A consumer's read, which may go to the store, costs as much as this many from a worker. */
  private static final double STORE_READ_COST = 16;

  /** More coarse partitions leave a producer's blocks few rows, and enlarge the index. */
  private static final int MAXIMUM_COARSE_COUNT = 1600;

  /**
   * A size estimate is taken to be too low by at most this factor, beyond which a merge corrects
   * it.
   */
  private static final int ESTIMATE_ERROR_FACTOR = 8;

  /**
   * Lets adjacent partitions be combined into even batches. More enlarge the records that consumers
   * read.
   */
  private static final int PARTITIONS_PER_READER = 2;

  /** The size of a partition that one pass can process near the CPU cache. */
  private static final long PASS_BYTES = 2_000_000;

  /** More segments of a merged object would enlarge its record, which each consumer reads. */
  private static final int MAXIMUM_PASS_SEGMENT_COUNT = 256;

  /** What is known of a stage before it runs. */
  record ProducerSizes(long inputBytes, long outputBytes, int batchCount) {}

  /** Returns whether {@code readerCount} batches should not read {@code producerCount} directly. */
  boolean needsMerge(long sizeBytes, int producerCount, int readerCount) {
    long scaledBytes = sizer.settings().scaleSize(sizeBytes);
    long readCount = sizer.countRequests(producerCount) * readerCount;
    return scaledBytes
            >= Long.getLong(SizingSettings.MERGE_THRESHOLD_PROPERTY, DURABLE_EXCHANGE_BYTES)
        || producerCount > MAXIMUM_READ_COUNT
        || (readCount > NEGLIGIBLE_READ_COUNT
            && scaledBytes / readCount < ExchangeSizer.MINIMUM_READ_BYTES);
  }

  /**
   * Returns the number of hash ranges among which merge batches divide a range of producers. It
   * minimizes the cost of the reads of both levels: each of those ranges costs a read of every
   * producer, and each range of producers one of every reader.
   */
  int chooseHashRangeCount(long sizeBytes, int producerCount, int readerCount) {
    int batchCount = sizer.chooseMergeCount(sizeBytes);
    return (int)
        Math.max(
            1,
            Math.min(
                batchCount,
                Math.sqrt(
                    STORE_READ_COST * readerCount * batchCount / Math.max(1, producerCount))));
  }

  /**
   * Returns {@code stage}, which has {@code stageIndex} in {@code plan}, with its partition count.
   */
  StagePlan assignPartitionCount(
      QueryPlan plan,
      int stageIndex,
      StagePlan stage,
      ProducerSizes sizes,
      IntUnaryOperator getScanBatchCount) {
    if (!plan.hasMergeStage(stageIndex)
        || !(stage.sink() instanceof ExchangeSink sink)
        || sink.keyColumns().isEmpty()) {
      return separateSplits(plan, stageIndex, assignDirectCount(stage, sizes), sizes);
    }
    int readerCount =
        countReaders(
            plan,
            stageIndex,
            index -> index == stageIndex ? sizes.outputBytes() : estimateOutputBytes(plan, index),
            getScanBatchCount);
    return stage.withSink(
        sink.withPartitionCount(
            chooseCoarseCount(sizes, readerCount, feedsTablePartitions(plan, stageIndex))));
  }

  /**
   * A scan's {@code inputBytes} include the columns that it does not read. If those that it reads
   * are too small for a merge, its index gets the limit of an exchange that may stay direct.
   */
  StagePlan assignDirectCount(StagePlan stage, ProducerSizes sizes) {
    StagePlan sized =
        sizer.assignPartitionCount(
            stage, sizes.inputBytes(), sizes.outputBytes(), sizes.batchCount());
    long maximumBytes =
        StageGraph.limitEstimate(Math.max(stage.estimatedInputBytes(), sizes.outputBytes()));
    if (!(sized.sink() instanceof ExchangeSink sink)
        || needsMerge(maximumBytes, sizes.batchCount(), 1)) {
      return sized;
    }
    int count = sink.partitionCount();
    while ((long) count * sizes.batchCount() > MAXIMUM_SEGMENT_COUNT) {
      count /= 2;
    }
    return sized.withSink(sink.withPartitionCount(count));
  }

  /** Such an exchange stays direct at any size while its reads are large. */
  static boolean feedsTablePartitions(QueryPlan plan, int producerStage) {
    return plan.listConsumers(producerStage).stream()
        .allMatch(consumer -> OutputFileSizer.writesTablePartitions(plan.stages().get(consumer)));
  }

  /** A split reads its whole partition, so a large BY_SPLIT exchange gets one for each split. */
  private static StagePlan separateSplits(
      QueryPlan plan, int stageIndex, StagePlan stage, ProducerSizes sizes) {
    if (!(stage.sink() instanceof ExchangeSink sink)
        || plan.listConsumers(stageIndex).stream()
            .flatMap(
                consumer -> plan.stages().get(consumer).listExchanges(ReadMode.BY_SPLIT).stream())
            .noneMatch(source -> source.producerStage() == stageIndex)) {
      return stage;
    }
    // The period is the number of splits.
    long count =
        Math.min(
            Math.min(sink.keyPeriod(), sizes.outputBytes() / PASS_BYTES),
            MAXIMUM_SEGMENT_COUNT / Math.max(1, sizes.batchCount()));
    return stage.withSink(sink.withPartitionCount((int) Math.max(sink.partitionCount(), count)));
  }

  static long estimateOutputBytes(QueryPlan plan, int stageIndex) {
    return StageGraph.limitEstimate(plan.stages().get(stageIndex).estimatedOutputBytes());
  }

  /**
   * Returns the partition count of a producer that has a merge stage. It follows the estimated
   * output, since the merge stage can divide partitions that turn out too large.
   */
  private int chooseCoarseCount(
      ProducerSizes sizes, int readerCount, boolean feedsTablePartitions) {
    long outputBytes = sizes.outputBytes();
    int producerCount = sizes.batchCount();
    long maximumBytes =
        Math.max(outputBytes, Math.min(sizes.inputBytes(), ESTIMATE_ERROR_FACTOR * outputBytes));
    // The second term keeps the reads of a far larger output than estimated at a tolerable size.
    int coarseCount =
        sizer.roundPartitionCount(
            Math.max(
                chooseHashRangeCount(outputBytes, producerCount, readerCount),
                (long) Math.sqrt(producerCount) / 8),
            MAXIMUM_COARSE_COUNT);
    return needsMerge(outputBytes / 2, producerCount, 1) && !feedsTablePartitions
        ? coarseCount
        : Math.max(
            coarseCount,
            sizer.roundPartitionCount(
                sizer.choosePartitionCount(maximumBytes, outputBytes, producerCount),
                MAXIMUM_SEGMENT_COUNT / Math.max(1, producerCount)));
  }

  /** Returns the partition count of the merged output, a multiple of {@code coarseCount}. */
  int chooseFineCount(long sizeBytes, int coarseCount, int hashRangeCount, int readerCount) {
    long minimumCount =
        Math.max(
            (long) PARTITIONS_PER_READER * readerCount,
            Math.min(
                sizer.settings().scaleSize(sizeBytes) / PASS_BYTES,
                (long) MAXIMUM_PASS_SEGMENT_COUNT * hashRangeCount / 2));
    int count = coarseCount;
    while (count < minimumCount) {
      count *= 2;
    }
    return count;
  }

  /**
   * Returns the most batches that a consumer of {@code producerStage} should have.
   *
   * @param getOutputBytes returns the size of a stage's output
   * @param getScanBatchCount returns the number of batches that the plan describes for a stage
   */
  int countReaders(
      QueryPlan plan,
      int producerStage,
      IntToLongFunction getOutputBytes,
      IntUnaryOperator getScanBatchCount) {
    return countReaders(
        plan, producerStage, getOutputBytes, getScanBatchCount, sizer::chooseUnconstrainedCount);
  }

  /** As {@link #countReaders}, but only as many as fill the slots and keep the batches short. */
  int countRequiredReaders(
      QueryPlan plan,
      int producerStage,
      IntToLongFunction getOutputBytes,
      IntUnaryOperator getScanBatchCount) {
    return countReaders(
        plan,
        producerStage,
        getOutputBytes,
        getScanBatchCount,
        sizeBytes ->
            (int)
                Math.min(
                    sizer.chooseUnconstrainedCount(sizeBytes),
                    Math.max(sizer.settings().slotCount(), sizer.chooseMinimumCount(sizeBytes))));
  }

  private static int countReaders(
      QueryPlan plan,
      int producerStage,
      IntToLongFunction getOutputBytes,
      IntUnaryOperator getScanBatchCount,
      LongToIntFunction chooseBatchCount) {
    int count = 1;
    for (int consumer : plan.listConsumers(producerStage)) {
      StagePlan stage = plan.stages().get(consumer);
      if (stage.listExchanges(ReadMode.BY_SPLIT).stream()
          .anyMatch(source -> source.producerStage() == producerStage)) {
        count = Math.max(count, getScanBatchCount.applyAsInt(consumer));
      }
      List<Integer> producers =
          stage.listExchanges(ReadMode.PARTITIONED).stream()
              .map(ExchangeSource::producerStage)
              .toList();
      if (producers.contains(producerStage)) {
        count =
            Math.max(
                count,
                chooseBatchCount.applyAsInt(
                    producers.stream().mapToLong(getOutputBytes::applyAsLong).sum()));
      }
    }
    return count;
  }
}
