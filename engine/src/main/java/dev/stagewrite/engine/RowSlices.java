package dev.stagewrite.engine;

import dev.stagewrite.core.StagewriteException;
import java.util.function.IntToLongFunction;

/** Bounds the rows of a chunk that are copied to the heap at once, whatever their mean size is. */
public final class RowSlices {
  private static final long LIMIT_BYTES = 16L << 20;

  /** A row is copied to a buffer, a page, a compressed frame and a file. */
  private static final long MAXIMUM_ROW_BYTES = Runtime.getRuntime().maxMemory() / 4;

  private RowSlices() {}

  /**
   * Halves {@code rowCount} until the slice has one row or at most 16 MiB. Refuses a row that would
   * exhaust the heap.
   *
   * @param chunkSizeBytes the size of the whole chunk
   * @param sliceSizeBytes returns the size of the slice for a row count
   */
  public static int limitRowCount(
      int rowCount, long chunkSizeBytes, IntToLongFunction sliceSizeBytes) {
    int count = rowCount;
    while (count > 1
        && chunkSizeBytes > LIMIT_BYTES
        && sliceSizeBytes.applyAsLong(count) > LIMIT_BYTES) {
      count /= 2;
    }
    if (count == 1
        && chunkSizeBytes > MAXIMUM_ROW_BYTES
        && sliceSizeBytes.applyAsLong(1) > MAXIMUM_ROW_BYTES) {
      throw StagewriteException.ofInvalidInput(
          "A row has %d bytes, which passes the limit of %d, a quarter of the heap. Shorten its values, or raise -Xmx in STAGEWRITE_JAVA_OPTIONS",
          sliceSizeBytes.applyAsLong(1), MAXIMUM_ROW_BYTES);
    }
    return count;
  }
}
