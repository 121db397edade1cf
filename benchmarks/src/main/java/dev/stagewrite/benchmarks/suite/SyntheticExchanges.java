package dev.stagewrite.benchmarks.suite;

import dev.stagewrite.core.Json;
import dev.stagewrite.core.Parallelism;
import dev.stagewrite.core.job.FileMetrics;
import dev.stagewrite.core.job.Fragment;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.StagedFile;
import dev.stagewrite.exchange.ExchangeOutput;
import dev.stagewrite.exchange.PartitionWindow;
import dev.stagewrite.exchange.block.BlockOutput;
import dev.stagewrite.plan.BatchDescription;
import dev.stagewrite.plan.ExchangeRange;
import dev.stagewrite.plan.ExchangeSink;
import dev.stagewrite.plan.JobStages;
import dev.stagewrite.plan.StageDecision;
import dev.stagewrite.plan.StageKind;
import dev.stagewrite.plan.StagePlan;
import dev.stagewrite.planner.adaptive.StageResolver;
import java.lang.management.ManagementFactory;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Decides the stages of a job as its coordinator does, from fragment records without data. Each
 * stage has its estimated output, spread evenly over its batches and partitions.
 */
public final class SyntheticExchanges {
  private static final long ROW_BYTES = 32;
  private static final int THREAD_COUNT = 4;

  /** The index is built in the background, and a real job's records arrive far more slowly. */
  private static final int PENDING_RECORD_LIMIT = 2048;

  private final Job job;
  private final JobStages stages;
  private final StageResolver resolver;
  private final Parallelism parallelism = Parallelism.ofThreads(THREAD_COUNT);

  /** Takes an opened job of which no batch is staged. */
  public SyntheticExchanges(Job job) {
    this.job = job;
    stages = new JobStages(job);
    resolver = new StageResolver(job);
  }

  /** Prints each stage's batches, the time of its decision and the live heap after it. */
  public void printStages() {
    for (int index = 0; index < job.getPlan().stages().size(); index++) {
      long startNanos = System.nanoTime();
      int batchCount = resolver.resolveStage(index);
      double seconds = (System.nanoTime() - startNanos) / 1e9;
      int firstIndex = job.getPlan().stages().get(index).firstBatchIndex();
      StagePlan stage = stages.readDecision(index).plan();
      List<BatchDescription> exchangeBatches = stages.readDecision(index).listExchangeBatches();
      int scanCount = batchCount - exchangeBatches.size();
      LongSummaryStatistics sizes =
          Stream.concat(
                  IntStream.range(0, Math.max(0, scanCount))
                      .mapToObj(offset -> stages.readBatch(firstIndex + offset, null)),
                  exchangeBatches.stream())
              .mapToLong(BatchDescription::sumSizeBytes)
              .summaryStatistics();
      String output =
          batchCount > 0 && stage.sink() instanceof ExchangeSink sink
              ? stageBatches(index, batchCount, sink)
              : "";
      System.gc();
      System.out.printf(
          Locale.ROOT,
          "  %d: %,d batches of up to %,d MB%s; decided in %.1f s; heap %,d MB; %.60s%n",
          index,
          batchCount,
          Math.max(0, sizes.getMax()) / 1_000_000,
          output,
          seconds,
          ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() / 1_000_000,
          stage.description());
    }
  }

  /** Reports a record for each batch, and describes the output. */
  private String stageBatches(int stageIndex, int batchCount, ExchangeSink sink) {
    StageDecision decision = stages.readDecision(stageIndex);
    long totalBytes = decision.plan().estimatedOutputBytes();
    List<ExchangeRange> tiles =
        decision.plan().kind() == StageKind.MERGE
            ? decision.listExchangeBatches().stream()
                .map(batch -> batch.ranges().values().iterator().next())
                .toList()
            : Collections.nCopies(
                batchCount, new ExchangeRange(0, 0, 0, 1, 1, totalBytes / batchCount));
    for (int start = 0; start < batchCount; start += PENDING_RECORD_LIMIT) {
      int firstOffset = start;
      parallelism.forEachIndex(
          Math.min(PENDING_RECORD_LIMIT, batchCount - start),
          offset ->
              resolver.addFragment(
                  createFragment(
                      stageIndex, firstOffset + offset, tiles.get(firstOffset + offset), sink)));
      resolver.resolveStage(stageIndex);
    }
    double readCount =
        tiles.stream()
            .mapToDouble(tile -> (double) (tile.endPart() - tile.firstPart()) / tile.partCount())
            .sum();
    return String.format(
        Locale.ROOT,
        ", writes %,.1f GB in %,d partitions, each in %,.0f objects",
        totalBytes / 1e9,
        sink.partitionCount(),
        readCount);
  }

  private Fragment createFragment(
      int stageIndex, int offset, ExchangeRange tile, ExchangeSink sink) {
    PartitionWindow window = PartitionWindow.of(tile, sink.partitionCount());
    long segmentBytes = Math.max(ROW_BYTES, tile.sizeBytes() / (window.end() - window.first()));
    BlockOutput segments = new BlockOutput();
    for (int partition = window.first(); partition < window.end(); partition++) {
      LongStream.of(partition, segmentBytes, segmentBytes / ROW_BYTES, Integer.MAX_VALUE)
          .forEach(segments::writeVarint);
    }
    int batchIndex = job.getPlan().stages().get(stageIndex).firstBatchIndex() + offset;
    String attemptId = job.getTable().getEnvironment().generateUuid();
    return new Fragment(
        batchIndex,
        job.getGeneration(stageIndex),
        null,
        attemptId,
        List.of(
            new StagedFile(
                job.getStageLayout(stageIndex).getFile(batchIndex, attemptId, 0),
                tile.sizeBytes(),
                0,
                FileMetrics.ofRowCount(tile.sizeBytes() / ROW_BYTES))),
        Json.MAPPER.valueToTree(
            new ExchangeOutput(
                sink.partitionCount(),
                2 * tile.sizeBytes(),
                "0",
                false,
                segments.toByteArray(),
                null)));
  }
}
