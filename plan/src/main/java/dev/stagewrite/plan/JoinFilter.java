package dev.stagewrite.plan;

import java.util.List;

/**
 * Lets a scan skip the rows whose {@code column} equals no key of a join's other side.
 *
 * @param keysSql a query of those keys, as one column of the same type
 * @param sources the WHOLE sources of {@code keysSql}
 */
public record JoinFilter(String column, String keysSql, List<StageSource> sources) {
  /** Listing the keys of this many rows takes about as long as a request. */
  private static final long SMALL_ROW_COUNT = 100_000;

  /** The batches for each slot from which the wait for the keys is a small part of a stage. */
  private static final int MANY_ROUNDS = 8;

  /**
   * Returns whether a scan of {@code batchCount} batches should wait for the keys of {@code
   * rowCount} rows.
   */
  public static boolean isWorthwhile(double rowCount, int batchCount, SizingSettings sizing) {
    return rowCount < SMALL_ROW_COUNT || batchCount >= MANY_ROUNDS * sizing.slotCount();
  }
}
