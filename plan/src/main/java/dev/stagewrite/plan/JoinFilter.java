package dev.stagewrite.plan;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;

/**
 * Lets a scan skip the rows whose {@code column} equals no key of a join's other side.
 *
 * @param keysSql a query of those keys, as one column of the same type, unless {@code hasRanges}
 * @param sources the WHOLE sources of {@code keysSql}
 * @param hasRanges whether {@code keysSql} returns ranges that contain the keys: whether a row
 *     stands for the key NULL, and else the text of both inclusive limits, of which NULL is
 *     infinite
 */
public record JoinFilter(
    String column,
    String keysSql,
    List<StageSource> sources,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) @JsonSetter(nulls = Nulls.AS_EMPTY)
        boolean hasRanges) {
  /** Listing the keys of this many rows takes about as long as a request. */
  private static final long SMALL_ROW_COUNT = 100_000;

  /** The batches for each slot from which the wait for the keys is a small part of a stage. */
  private static final int MANY_ROUNDS = 8;

  /** Creates a filter whose query returns the keys. */
  public JoinFilter(String column, String keysSql, List<StageSource> sources) {
    this(column, keysSql, sources, false);
  }

  /** Returns a filter whose query returns ranges. */
  public static JoinFilter ofRanges(String column, String rangesSql, ExchangeSource source) {
    return new JoinFilter(column, rangesSql, List.of(source), true);
  }

  /** Returns the same filter over other sources. */
  public JoinFilter withSources(List<StageSource> otherSources) {
    return new JoinFilter(column, keysSql, otherSources, hasRanges);
  }

  /**
   * Returns whether a scan of {@code batchCount} batches should wait for the keys of {@code
   * rowCount} rows.
   */
  public static boolean isWorthwhile(double rowCount, int batchCount, SizingSettings sizing) {
    return rowCount < SMALL_ROW_COUNT || batchCount >= MANY_ROUNDS * sizing.slotCount();
  }
}
