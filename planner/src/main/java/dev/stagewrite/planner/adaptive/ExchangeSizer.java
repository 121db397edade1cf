package dev.stagewrite.planner.adaptive;

import dev.stagewrite.plan.ExchangeSink;
import dev.stagewrite.plan.SizingSettings;
import dev.stagewrite.plan.StagePlan;

/** Chooses how many partitions an exchange has, and how many batches read it. */
public record ExchangeSizer(SizingSettings settings, int maximumBatchCount) {
  /** The most partitions that one producer writes, and for which it buffers rows. */
  private static final int MAXIMUM_PARTITION_COUNT = 16_384;

  /** An index of this many segments has 3 GB. Only an exchange without a merge stage reaches it. */
  private static final long MAXIMUM_SEGMENT_COUNT = 100_000_000;

  /** Beyond this many batches, larger ones keep the records of a stage few. */
  private static final int USUAL_BATCH_COUNT = 16_384;

  /** Keeps the reserved batch indexes of all stages within an integer. */
  static final int MAXIMUM_BATCH_COUNT = 1 << 21;

  private static final long USUAL_BATCH_BYTES = 96_000_000;

  /**
   * Bounds what a loss repeats. An uneven batch has up to 1.5 times this size, so at most 500 MB.
   */
  private static final long MAXIMUM_BATCH_BYTES = 320_000_000;

  /** Batches grow until a read of this size remains for each producer. */
  private static final long TARGET_READ_BYTES = 400_000;

  /**
   * A request costs as much as processing this many bytes, so smaller reads do not shorten a stage.
   */
  static final long MINIMUM_READ_BYTES = 64_000;

  /** A number of requests that is negligible whatever their size. */
  private static final int NEGLIGIBLE_READ_COUNT = 1024;

  /** A request to a worker costs as much as this many further ranges in it. */
  private static final int RANGES_PER_REQUEST_COST = 8;

  /** The size of a batch whose fixed cost is about that of its rows. */
  private static final long MINIMUM_BATCH_BYTES = 256_000;

  /** With this many batches for each slot, most fetches overlap an earlier batch's computation. */
  private static final int OVERLAP_ROUND_COUNT = 4;

  /** A batch of this size computes for about 100 ms, which is ten times its fixed cost. */
  private static final long MINIMUM_OVERLAP_BATCH_BYTES = 12_000_000;

  /** The most batches into which one of a stage's last round is cut. */
  private static final int MAXIMUM_TAIL_FACTOR = 4;

  /** Up to this many rounds, a last round that writes no data files is still halved. */
  private static final int MAXIMUM_HALVED_ROUND_COUNT = 8;

  /** Batches are not divided for overlap if their stage would then send more requests. */
  private static final int MAXIMUM_OVERLAP_READ_COUNT = 2_000_000;

  /** The usual ratio of decoded to stored bytes. */
  static final int COMPRESSION_RATIO = 4;

  /** Several partitions for each batch let adjacent ones be combined into even batches. */
  private static final int PARTITIONS_PER_BATCH = 4;

  /** The size of a partition that a consumer can process in the CPU cache. */
  private static final long PASS_BYTES = 1_000_000;

  /**
   * More partitions cost the producers more than smaller passes save (journal/exchange-passes.md).
   */
  private static final int MAXIMUM_PASS_PARTITION_COUNT = 128;

  /** The size of a range that a consumer can sort on its heap. */
  private static final long SORT_RANGE_BYTES = 2_500_000;

  /** The partition count above which further ones cost more in small blocks than they balance. */
  private static final int MAXIMUM_SPARE_PARTITION_COUNT = 512;

  /** The stored size of a join's build partition that the heap of a slot of 4 GB can hold. */
  private static final long HEAP_PARTITION_BYTES = 8_000_000;

  /** Up to this count, smaller blocks cost less than refining the partitions of a join. */
  private static final int MAXIMUM_HEAP_PARTITION_COUNT = 1024;

  /** Creates a sizer for a stage whose batch indexes are not reserved yet. */
  ExchangeSizer(SizingSettings settings) {
    this(settings, MAXIMUM_BATCH_COUNT);
  }

  /**
   * Returns the output size for each producer batch at which an exchange of {@code totalBytes} has
   * no small reads.
   */
  public static long chooseProducerOutputBytes(long totalBytes) {
    return Math.max(USUAL_BATCH_BYTES, (long) Math.sqrt((double) totalBytes * TARGET_READ_BYTES));
  }

  /**
   * Returns the number of requests that cost as much as a batch's {@code readCount} reads. Those
   * from one worker share a request, and there are no more workers than slots.
   */
  long countRequests(long readCount) {
    return Math.max(
        Math.min(readCount, Math.max(NEGLIGIBLE_READ_COUNT, settings.slotCount())),
        Math.max(1, readCount / RANGES_PER_REQUEST_COST));
  }

  /** Returns the number of batches of the maximum size in {@code sizeBytes}. */
  long chooseMinimumCount(long sizeBytes) {
    return divideUp(settings.scaleSize(sizeBytes), MAXIMUM_BATCH_BYTES);
  }

  /**
   * Returns the number of batches for {@code sizeBytes} if the size of their reads did not matter.
   */
  int chooseUnconstrainedCount(long sizeBytes) {
    int count = chooseBatchCount(sizeBytes, 0, 1);
    return settings.batchSizeBytes() != null
        ? count
        : (int)
            Math.max(
                1,
                Math.min(
                    count, divideUp(settings.scaleSize(sizeBytes), MINIMUM_OVERLAP_BATCH_BYTES)));
  }

  /**
   * Returns the number of merge batches for {@code sizeBytes}. A large requested size does not
   * apply, because a slot needs several batches to overlap fetches and uploads.
   */
  int chooseMergeCount(long sizeBytes) {
    SizingSettings defaults =
        new SizingSettings(settings.slotCount(), null, settings.broadcastLimitBytes());
    return Math.max(
        chooseUnconstrainedCount(sizeBytes),
        new ExchangeSizer(defaults, maximumBatchCount).chooseUnconstrainedCount(sizeBytes));
  }

  /**
   * Returns the number of batches for rows of which each batch must make {@code readCount} reads.
   */
  int chooseBatchCount(long storedBytes, long decodedBytes, long readCount) {
    long sizeBytes = settings.scaleSize(Math.max(storedBytes, decodedBytes / COMPRESSION_RATIO));
    long reads = countRequests(readCount);
    Long requestedBytes = settings.batchSizeBytes();
    int slotCount = Math.max(1, settings.slotCount());
    long count;
    if (requestedBytes != null) {
      count =
          Math.max(
              divideUp(storedBytes, Math.max(MINIMUM_READ_BYTES, requestedBytes)),
              Math.min(
                  slotCount,
                  divideUp(sizeBytes, Math.max(1, Math.min(MINIMUM_BATCH_BYTES, requestedBytes)))));
    } else {
      long requiredCount =
          divideUp(
              sizeBytes,
              Math.min(
                  MAXIMUM_BATCH_BYTES,
                  Math.max(
                      Math.max(USUAL_BATCH_BYTES, sizeBytes / USUAL_BATCH_COUNT),
                      reads * TARGET_READ_BYTES)));
      long usefulCount =
          Math.min(
              sizeBytes / MINIMUM_BATCH_BYTES,
              Math.max(NEGLIGIBLE_READ_COUNT, sizeBytes / MINIMUM_READ_BYTES) / reads);
      long roundCount =
          Math.max(
              divideUp(requiredCount, slotCount),
              Math.min(
                  Math.min(OVERLAP_ROUND_COUNT, MAXIMUM_OVERLAP_READ_COUNT / reads / slotCount),
                  sizeBytes / MINIMUM_OVERLAP_BATCH_BYTES / slotCount));
      count =
          Math.max(
              requiredCount,
              usefulCount < slotCount
                  ? usefulCount
                  : Math.min(usefulCount / slotCount, roundCount) * slotCount);
    }
    return (int) Math.max(1, Math.min(maximumBatchCount, count));
  }

  /**
   * Returns the number of batches into which each of the last round's is cut. After a few rounds of
   * equal batches, one replay would run alone for a whole further round (journal/scan-rounds.md).
   */
  int chooseTailFactor(long storedBytes, int batchCount, long readCount, boolean writesFiles) {
    int slotCount = Math.max(1, settings.slotCount());
    if (settings.batchSizeBytes() != null || batchCount <= slotCount) {
      return 1;
    }
    int maximumFactor = MAXIMUM_TAIL_FACTOR;
    if (batchCount >= OVERLAP_ROUND_COUNT * slotCount) {
      maximumFactor = writesFiles || batchCount > MAXIMUM_HALVED_ROUND_COUNT * slotCount ? 1 : 2;
    }
    long minimumBytes =
        Math.max(MINIMUM_OVERLAP_BATCH_BYTES / 2, countRequests(readCount) * MINIMUM_READ_BYTES);
    return (int) Math.max(1, Math.min(maximumFactor, storedBytes / batchCount / minimumBytes));
  }

  /** Returns the partition count of an exchange that may reach {@code sizeBytes}. */
  int choosePartitionCount(long sizeBytes, long expectedBytes, int producerCount) {
    int batchCount = chooseBatchCount(sizeBytes, 0, producerCount);
    long minimumCount =
        Math.max(
            Math.max(
                batchCount,
                Math.min(expectedBytes / HEAP_PARTITION_BYTES, MAXIMUM_HEAP_PARTITION_COUNT)),
            Math.min(
                Math.max(
                    (long) PARTITIONS_PER_BATCH * batchCount,
                    Math.min(MAXIMUM_PASS_PARTITION_COUNT, expectedBytes / PASS_BYTES)),
                MAXIMUM_SPARE_PARTITION_COUNT));
    return roundPartitionCount(minimumCount, MAXIMUM_SEGMENT_COUNT / Math.max(1, producerCount));
  }

  /**
   * Returns the least count from {@code minimumCount}, or else the greatest up to {@code
   * maximumCount}, that is the slot count times a power of two. So the partitions of a join's sides
   * have common bounds.
   */
  int roundPartitionCount(long minimumCount, long maximumCount) {
    int count = Math.max(1, settings.slotCount());
    while (count < minimumCount) {
      count *= 2;
    }
    while (count > 1
        && (count / 2 >= minimumCount || count > Math.min(MAXIMUM_PARTITION_COUNT, maximumCount))) {
      count /= 2;
    }
    return count;
  }

  /**
   * Returns {@code stage} with the partition count for its estimated sizes. Too few partitions
   * would limit the parallelism of its consumers, so the output is taken to be as large as the
   * input.
   */
  StagePlan assignPartitionCount(
      StagePlan stage, long inputBytes, long outputBytes, int batchCount) {
    if (!(stage.sink() instanceof ExchangeSink sink) || sink.keyColumns().isEmpty()) {
      return stage;
    }
    int count = choosePartitionCount(Math.max(inputBytes, outputBytes), outputBytes, batchCount);
    while (sink.ranges() != null
        && count < MAXIMUM_SPARE_PARTITION_COUNT
        && outputBytes / count > SORT_RANGE_BYTES) {
      count *= 2;
    }
    return stage.withSink(sink.withPartitionCount(count));
  }

  static long divideUp(long dividend, long divisor) {
    return -Math.floorDiv(-dividend, divisor);
  }
}
