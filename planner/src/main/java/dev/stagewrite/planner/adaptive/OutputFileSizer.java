package dev.stagewrite.planner.adaptive;

import dev.stagewrite.exchange.ExchangeSizes;
import dev.stagewrite.plan.SizingSettings;
import dev.stagewrite.plan.StagePlan;
import dev.stagewrite.plan.TableSink;
import java.util.Arrays;

/** Keeps the batches that write an exchange's rows to the table large enough for full files. */
final class OutputFileSizer {
  /** Rows take more bytes in an exchange than in a data file. */
  private static final double EXCHANGE_BYTES_PER_FILE_BYTE = 1.5;

  /** Keeps files at half of their target size if uncompressed strings take four times the bytes. */
  private static final double MAXIMUM_EXCHANGE_BYTES_PER_FILE_BYTE = 2;

  /** File sizes never leave a stage fewer batches for each slot than this. */
  private static final int MINIMUM_ROUND_COUNT = 2;

  /**
   * With this many batches for each slot, the first fetch, a replay and the last upload are short.
   */
  private static final int SHORT_ROUND_COUNT = 8;

  /** Batches are shortened only while each reads this much from every producer. */
  private static final long MINIMUM_READ_BYTES = 400_000;

  /** Large table partitions are divided until each slot has this many batches. */
  private static final int DIVIDED_ROUND_COUNT = 4;

  /** The least input of such a batch, relative to the target file size. */
  private static final double MINIMUM_FILE_FRACTION = 0.25;

  /**
   * An exchange partition of this multiple of the mean consists mostly of a few table partitions.
   * Any other may hold thousands, each of which would get a file from every writer.
   */
  private static final double FEW_PARTITIONS_FACTOR = 1.5;

  private OutputFileSizer() {}

  /**
   * Returns {@code batchCount}, or fewer if the stage's files would be too small or too many. A
   * stage that writes whole table partitions may get more, which changes no file.
   */
  static int limitBatchCount(
      SizingSettings settings, StagePlan stage, int batchCount, long sizeBytes, int producerCount) {
    if (!(stage.sink() instanceof TableSink sink) || sink.fileSizeBytes() == 0) {
      return batchCount;
    }
    if (sink.arrangement() == TableSink.Arrangement.TABLE_PARTITIONS) {
      return settings.batchSizeBytes() != null
          ? batchCount
          : (int)
              Math.max(
                  batchCount,
                  Math.min(
                      (long) SHORT_ROUND_COUNT * settings.slotCount(),
                      sizeBytes / Math.max(1, producerCount) / MINIMUM_READ_BYTES));
    }
    int parallelCount =
        settings.batchSizeBytes() == null ? MINIMUM_ROUND_COUNT * settings.slotCount() : batchCount;
    if (sink.arrangement() == TableSink.Arrangement.SORT_RANGES) {
      parallelCount = Math.min(parallelCount, producerCount);
    }
    double ratio =
        Math.max(
            EXCHANGE_BYTES_PER_FILE_BYTE,
            Math.min(
                MAXIMUM_EXCHANGE_BYTES_PER_FILE_BYTE,
                sizeBytes / (stage.estimatedOutputBytes() + 1.0)));
    return Math.min(batchCount, Math.max(parallelCount, countFiles(sink, sizeBytes / ratio)));
  }

  static boolean writesTablePartitions(StagePlan stage) {
    return stage.sink() instanceof TableSink sink
        && sink.arrangement() == TableSink.Arrangement.TABLE_PARTITIONS;
  }

  /**
   * Returns the number of batches that divide an exchange partition of {@code sizeBytes} by its
   * producers, which adds no read. That is {@code evenCount} if each of those writes a full file,
   * and more if the stage would otherwise have few rounds (journal/last-stage-size.md).
   */
  static int countWriters(
      SizingSettings settings,
      StagePlan stage,
      ExchangeSizes sizes,
      long sizeBytes,
      int evenCount) {
    TableSink sink = (TableSink) stage.sink();
    int fullCount = Math.min(evenCount, countFiles(sink, sizeBytes / EXCHANGE_BYTES_PER_FILE_BYTE));
    double totalBytes = (double) Arrays.stream(sizes.partitionBytes()).sum();
    if (settings.batchSizeBytes() != null
        || sizeBytes < FEW_PARTITIONS_FACTOR * totalBytes / sizes.partitionBytes().length) {
      return fullCount;
    }
    // At most one further file for each producer keeps the documented bound on the file count.
    long batchCount =
        Math.min((long) DIVIDED_ROUND_COUNT * settings.slotCount(), sizes.producerBytes().length);
    double batchBytes =
        Math.max(
            totalBytes / Math.max(1, batchCount), MINIMUM_FILE_FRACTION * sink.fileSizeBytes());
    return (int) Math.max(fullCount, Math.round(sizeBytes / Math.max(1, batchBytes)));
  }

  private static int countFiles(TableSink sink, double outputBytes) {
    return (int) Math.max(1, outputBytes / sink.fileSizeBytes());
  }
}
