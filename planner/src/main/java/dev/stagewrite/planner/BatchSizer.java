package dev.stagewrite.planner;

import dev.stagewrite.input.InputFile;
import dev.stagewrite.input.InputSplitter;
import dev.stagewrite.plan.BatchInput;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.PriorityQueue;

/** Chooses the batch size of a job whose user gave none. */
public final class BatchSizer {
  /** The usual size for a large input. */
  public static final long LARGE_BATCH_BYTES = 160_000_000;

  /** Bounds the scratch space of a batch of a large job, and the work that a loss repeats. */
  static final long MAXIMUM_BATCH_BYTES = 500_000_000;

  /** The size below which more batches would only write smaller files. */
  static final long SMALL_BATCH_BYTES = 16_000_000;

  /** The fixed cost of a batch and its file, in input bytes. */
  private static final long BATCH_OVERHEAD_BYTES = 4_000_000;

  /** With more batches for each slot than this, the last round is a small share of the job. */
  private static final int MAXIMUM_SIMULATED_ROUND_COUNT = 20;

  /** The simulation holds 16 times this many parts of files, which take gigabytes beyond it. */
  private static final int MAXIMUM_SIMULATED_BATCH_COUNT = 50_000;

  private static final List<Double> SIZE_FACTORS = List.of(1.0, 1.1, 1.25, 0.6, 0.5, 0.33, 0.25);

  /**
   * Smaller batches than usual are not chosen beyond this count. They would enlarge the index of an
   * exchange, which then gets fewer partitions than its consumers need.
   */
  private static final int MAXIMUM_REFINED_COUNT = 8192;

  /** The batch size at a job's start and end. A smaller one would rarely cut a row group. */
  private static final long TAIL_BATCH_BYTES = LARGE_BATCH_BYTES / 4;

  /** With more rounds, the first fetch and a repeated batch are a small share of the stage. */
  private static final int OVERLAP_ROUND_COUNT = 4;

  /** The fixed cost of a batch that feeds an exchange, in bytes of the columns that it reads. */
  private static final double PRODUCER_OVERHEAD_BYTES = 1_500_000;

  /** The cost of adding one row to a hash table, in the same unit. */
  private static final double HASHED_ROW_BYTES = 32;

  /** The cost of one consumer's request, in the same unit. */
  private static final double REQUEST_BYTES = 64_000;

  private BatchSizer() {}

  /**
   * Returns the minimum number of batches for each slot of a scan that feeds an exchange. The first
   * fetch, which overlaps nothing, and a replay shrink with a batch; its fixed work does not. Their
   * sum is least at the square root of their ratio (journal/scan-rounds.md).
   *
   * @param repeatedRowCount the broadcast rows and the groups that every batch puts in hash tables
   */
  static int chooseMinimumRoundCount(
      double readBytes, double outputBytes, double repeatedRowCount, int slotCount) {
    double overheadBytes =
        PRODUCER_OVERHEAD_BYTES
            + HASHED_ROW_BYTES * repeatedRowCount
            + Math.min(outputBytes, REQUEST_BYTES * slotCount);
    return (int)
        Math.max(
            1, Math.min(OVERLAP_ROUND_COUNT, Math.sqrt(readBytes / slotCount / overheadBytes)));
  }

  /** Returns whether smaller batches in its last round would shorten a job noticeably. */
  static boolean needsSmallTail(int batchCount, long batchSizeBytes, int slotCount) {
    return batchSizeBytes >= 2 * TAIL_BATCH_BYTES
        && batchCount > slotCount
        && batchCount <= (long) MAXIMUM_SIMULATED_ROUND_COUNT * slotCount;
  }

  /**
   * Splits {@code files} into batches of {@code batchSizeBytes}, and one round of them into smaller
   * ones. Each slot starts with one of those, whose fetch is short. With the others last, the slots
   * finish together although replays and uneven batches have shifted them, and the last upload is
   * short (journal/main-job-pipeline.md).
   */
  static List<List<InputFile>> splitWithSmallerFirstAndLastBatches(
      List<InputFile> files, long batchSizeBytes, int slotCount) {
    List<List<InputFile>> evenBatches = InputSplitter.splitFiles(files, batchSizeBytes);
    if (evenBatches.size() <= slotCount && batchSizeBytes >= 2 * TAIL_BATCH_BYTES) {
      return halveLastRound(splitBatches(evenBatches), slotCount);
    }
    if (!needsSmallTail(evenBatches.size(), batchSizeBytes, slotCount)) {
      return evenBatches;
    }
    int headCount = (int) (slotCount * TAIL_BATCH_BYTES / LARGE_BATCH_BYTES);
    int tailStart = evenBatches.size() - (slotCount - headCount);
    List<List<InputFile>> batches =
        new ArrayList<>(splitBatches(evenBatches.subList(0, headCount)));
    batches.addAll(evenBatches.subList(headCount, tailStart));
    batches.addAll(splitBatches(evenBatches.subList(tailStart, evenBatches.size())));
    return batches;
  }

  /** After a few rounds of equal batches, one replay would add a whole round. */
  private static List<List<InputFile>> halveLastRound(
      List<List<InputFile>> batches, int slotCount) {
    int tailStart = Math.max(0, batches.size() - slotCount);
    List<List<InputFile>> result = new ArrayList<>(batches.subList(0, tailStart));
    for (List<InputFile> batch : batches.subList(tailStart, batches.size())) {
      List<List<InputFile>> halves =
          InputSplitter.splitFiles(batch, BatchInput.of(batch).sumSizeBytes() / 2);
      boolean hasSmallPart =
          halves.stream().anyMatch(half -> BatchInput.of(half).sumSizeBytes() < SMALL_BATCH_BYTES);
      result.addAll(hasSmallPart ? List.of(batch) : halves);
    }
    return result;
  }

  private static List<List<InputFile>> splitBatches(List<List<InputFile>> batches) {
    return batches.isEmpty()
        ? batches
        : InputSplitter.splitFiles(
            batches.stream().flatMap(List::stream).toList(), TAIL_BATCH_BYTES);
  }

  /**
   * Returns the size, among a few near the usual one, with which {@code slotCount} slots finish
   * first.
   */
  static long chooseBatchSize(List<InputFile> files, int slotCount, int minimumRoundCount) {
    long totalBytes = BatchInput.of(files).sumSizeBytes();
    long roundCount =
        Math.max(
            minimumRoundCount, Math.round((double) totalBytes / slotCount / LARGE_BATCH_BYTES));
    long evenBytes = totalBytes / (slotCount * roundCount) + 1;
    if (roundCount > MAXIMUM_SIMULATED_ROUND_COUNT
        || roundCount * slotCount > MAXIMUM_SIMULATED_BATCH_COUNT) {
      return evenBytes;
    }
    List<Long> sizes =
        SIZE_FACTORS.stream()
            .filter(
                factor -> factor >= 1 || roundCount * slotCount <= factor * MAXIMUM_REFINED_COUNT)
            .map(factor -> Math.max(SMALL_BATCH_BYTES, (long) (evenBytes * factor)))
            .distinct()
            .toList();
    List<Long> durations =
        sizes.parallelStream()
            .map(
                sizeBytes ->
                    estimateDuration(InputSplitter.splitFiles(files, sizeBytes), slotCount))
            .toList();
    return sizes.get(durations.indexOf(Collections.min(durations)));
  }

  /**
   * Returns the bytes that the busiest slot reads, if each batch in turn goes to the slot that is
   * free first.
   */
  static long estimateDuration(List<List<InputFile>> batches, int slotCount) {
    PriorityQueue<Long> slotBytes = new PriorityQueue<>(Collections.nCopies(slotCount, 0L));
    batches.forEach(
        files ->
            slotBytes.add(
                slotBytes.remove() + BatchInput.of(files).sumSizeBytes() + BATCH_OVERHEAD_BYTES));
    return Collections.max(slotBytes);
  }
}
