package dev.stagewrite.planner.correction;

import dev.stagewrite.input.InputFile;
import dev.stagewrite.plan.BatchDescription;
import dev.stagewrite.plan.BatchInput;
import dev.stagewrite.plan.SizingSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;

/** Divides whole files into the batches of a row change or a compaction. */
record FileDivider(SizingSettings sizing) {
  /**
   * The most batches that read an upsert's result, or at which the division of an exchange aims.
   */
  private static final int MAXIMUM_BATCH_COUNT = 16_384;

  /** The most batches into which a stage record divides an exchange of uneven partitions. */
  static final int RESERVED_BATCH_COUNT = 4 * MAXIMUM_BATCH_COUNT;

  private static final long MINIMUM_BATCH_BYTES = 1_000_000;
  private static final long REWRITE_BATCH_BYTES = 160_000_000;

  /** A search reads only a few columns of its files. */
  private static final long SEARCH_BATCH_BYTES = 1_000_000_000;

  /** The record of such a batch has about 1 MB. */
  private static final int REMOVAL_FILE_COUNT = 5000;

  /** Each file costs a request or two, and a bitmap of up to a few megabytes. */
  private static final int VECTOR_FILE_COUNT = 64;

  /** A search copies no value, so it verifies no checksum. */
  List<BatchDescription> divideSearch(List<BaseFile> files) {
    return divideFiles(
        BaseVersion.INPUT_NAME,
        files.stream().map(base -> base.file().withRowCount(null)).toList(),
        totalBytes -> chooseBatchBytes(totalBytes, SEARCH_BATCH_BYTES, 1));
  }

  List<BatchDescription> divideResult(String viewName, List<InputFile> files) {
    return divideFiles(
        viewName,
        files,
        totalBytes ->
            Math.max(
                chooseBatchBytes(totalBytes, SEARCH_BATCH_BYTES, 1),
                totalBytes / MAXIMUM_BATCH_COUNT + 1));
  }

  List<BatchDescription> divideRewrite(List<InputFile> files) {
    return divideFiles(
        BaseVersion.INPUT_NAME,
        files,
        totalBytes -> chooseBatchBytes(totalBytes, REWRITE_BATCH_BYTES, 2));
  }

  /** Returns the size of a batch that compacts some of {@code totalBytes}. */
  long chooseCompactionBytes(long totalBytes) {
    return chooseBatchBytes(totalBytes, REWRITE_BATCH_BYTES, 4);
  }

  /** Returns at least one batch of a {@link RemovalSink}. */
  static List<BatchDescription> divideRemovals(List<InputFile> files, boolean writesVectors) {
    int fileCount = writesVectors ? VECTOR_FILE_COUNT : REMOVAL_FILE_COUNT;
    return IntStream.iterate(
            0, start -> start == 0 || start < files.size(), start -> start + fileCount)
        .mapToObj(
            start ->
                BatchDescription.of(
                    BaseVersion.INPUT_NAME,
                    BatchInput.of(files.subList(start, Math.min(files.size(), start + fileCount)))))
        .toList();
  }

  private static List<BatchDescription> divideFiles(
      String viewName, List<InputFile> files, LongUnaryOperator chooseBytes) {
    long batchBytes = Math.max(1, chooseBytes.applyAsLong(BatchInput.of(files).sumSizeBytes()));
    // A file belongs to the batch in whose share of all bytes it starts, so no small batch is left
    // over.
    Map<Long, List<InputFile>> groups = new TreeMap<>();
    long offset = 0;
    for (InputFile file : files) {
      groups.computeIfAbsent(offset / batchBytes, index -> new ArrayList<>()).add(file);
      offset += file.sizeBytes();
    }
    return groups.values().stream()
        .map(group -> BatchDescription.of(viewName, BatchInput.of(group)))
        .toList();
  }

  private long chooseBatchBytes(long totalBytes, long maximumBytes, int batchCountPerSlot) {
    return Objects.requireNonNullElse(
        sizing.batchSizeBytes(),
        Math.max(
            MINIMUM_BATCH_BYTES,
            Math.min(maximumBytes, totalBytes / sizing.slotCount() / batchCountPerSlot + 1)));
  }
}
