package dev.stagewrite.plan;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import org.jspecify.annotations.Nullable;

/**
 * The parameters of the decisions that a job makes from measured sizes.
 *
 * @param slotCount the number of slots when the job was planned
 * @param batchSizeBytes the batch size that the user chose; null lets the job choose
 * @param broadcastLimitBytes the largest decoded size of a join input that is broadcast
 * @param sizeScale the number of bytes as which each byte of an exchange counts. Above 1, small
 *     inputs take the paths of large ones, for tests.
 */
public record SizingSettings(
    int slotCount,
    @Nullable Long batchSizeBytes,
    long broadcastLimitBytes,
    @JsonSetter(nulls = Nulls.AS_EMPTY) long sizeScale) {
  /** The system property from which a planner takes {@code sizeScale}. */
  public static final String SIZE_SCALE_PROPERTY = "stagewrite.size-scale";

  /**
   * The system property with the size from which an exchange is merged, for measurements. Unlike
   * {@code sizeScale}, it leaves the batches their usual sizes.
   */
  public static final String MERGE_THRESHOLD_PROPERTY = "stagewrite.merge-threshold-bytes";

  /** Gives a {@code sizeScale} of 1 to a plan of format version 2, which has none. */
  @JsonCreator
  public SizingSettings {
    sizeScale = Math.max(1, sizeScale);
  }

  /** Creates the settings of a job whose sizes count as they are. */
  public SizingSettings(int slotCount, @Nullable Long batchSizeBytes, long broadcastLimitBytes) {
    this(slotCount, batchSizeBytes, broadcastLimitBytes, 1);
  }

  /** Returns the same settings for {@code otherSlotCount} slots. */
  public SizingSettings withSlotCount(int otherSlotCount) {
    return new SizingSettings(otherSlotCount, batchSizeBytes, broadcastLimitBytes, sizeScale);
  }

  /**
   * Returns {@code size} times {@code sizeScale}, limited so that sums of results cannot overflow.
   */
  public long scaleSize(long size) {
    return sizeScale == 1 ? size : (long) Math.min(1L << 52, (double) size * (double) sizeScale);
  }
}
