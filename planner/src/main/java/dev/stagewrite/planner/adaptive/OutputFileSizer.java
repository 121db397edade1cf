package dev.stagewrite.planner.adaptive;

import dev.stagewrite.plan.SizingSettings;
import dev.stagewrite.plan.StagePlan;
import dev.stagewrite.plan.TableSink;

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

  /** Returns the number of batches that may divide one exchange partition among them. */
  static int countWriters(StagePlan stage, long sizeBytes) {
    return stage.sink() instanceof TableSink sink
            && sink.arrangement() == TableSink.Arrangement.TABLE_PARTITIONS
        ? countFiles(sink, sizeBytes / EXCHANGE_BYTES_PER_FILE_BYTE)
        : 1;
  }

  private static int countFiles(TableSink sink, double outputBytes) {
    return (int) Math.max(1, outputBytes / sink.fileSizeBytes());
  }
}
