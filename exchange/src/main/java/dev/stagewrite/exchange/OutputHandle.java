package dev.stagewrite.exchange;

import dev.stagewrite.core.job.Fragment;
import dev.stagewrite.plan.ExchangeRange;
import dev.stagewrite.plan.ExchangeSink;
import dev.stagewrite.plan.JobStages;
import dev.stagewrite.plan.ReadMode;
import java.util.Arrays;
import java.util.List;

/**
 * The staged output of one stage that writes an exchange. It hides how the segments of a consumer
 * are found. Its methods throw FRAGMENTS_MISSING if a record that they need is missing.
 * Thread-safe.
 */
public abstract sealed class OutputHandle permits DirectOutput, MergedOutput {
  final JobStages stages;
  final int stageIndex;

  OutputHandle(JobStages stages, int stageIndex) {
    this.stages = stages;
    this.stageIndex = stageIndex;
  }

  /** Returns the sink as the stage's record has it, with the final partition count. */
  public ExchangeSink readSink() {
    return (ExchangeSink) stages.readDecision(stageIndex).plan().sink();
  }

  /**
   * Returns the number of batches, to which the producer offsets of an {@link ExchangeRange} refer.
   */
  public int readProducerCount() {
    return stages.readBatchCount(stageIndex);
  }

  /** Returns the sizes of the output. */
  public abstract ExchangeSizes measureRows();

  /**
   * Takes the record that won a batch, which then need not be read. It does not wait for the store.
   */
  abstract void addFragment(Fragment fragment);

  /**
   * Returns the segments that hold {@code range}, in batch order. Those of a PARTITIONED source
   * also hold other rows, unless the range is aligned.
   */
  abstract List<ObjectRange> findSegments(ReadMode mode, ExchangeRange range);

  /** Returns for each producer the size of its segments in a range of partitions. */
  long[] measureRange(ExchangeRange range) {
    long[] sizes = new long[readProducerCount()];
    findSegments(ReadMode.PARTITIONED, range)
        .forEach(
            object -> sizes[object.batchIndex() - getFirstBatchIndex()] = object.sumSizeBytes());
    return sizes;
  }

  int getFirstBatchIndex() {
    return stages.getJob().getPlan().stages().get(stageIndex).firstBatchIndex();
  }

  /** The rows of a hot key compress well, but take as long as others. */
  static void addWeightedSizes(long[] partitionBytes, long[] sizes, long[] rowCounts) {
    double rowBytes =
        (double) Arrays.stream(sizes).sum() / (double) Math.max(1, Arrays.stream(rowCounts).sum());
    for (int index = 0; index < sizes.length; index++) {
      partitionBytes[index % partitionBytes.length] +=
          Math.max(sizes[index], (long) (rowBytes * (double) rowCounts[index]));
    }
  }
}
