package dev.stagewrite.engine;

import java.util.function.IntToLongFunction;

/** Bounds the rows of a chunk that are copied to the heap at once, whatever their mean size is. */
public final class RowSlices {
  private static final long LIMIT_BYTES = 16L << 20;

  private RowSlices() {}

  /**
   * Halves {@code rowCount} until the slice has one row or at most 16 MiB.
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
    return count;
  }
}
