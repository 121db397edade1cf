package dev.stagewrite.plan;

import org.jspecify.annotations.Nullable;

/**
 * The parameters of the decisions that a job makes from measured sizes.
 *
 * @param slotCount the number of slots when the job was planned
 * @param batchSizeBytes the batch size that the user chose; null lets the job choose
 * @param broadcastLimitBytes the largest decoded size of a join input that is broadcast
 */
public record SizingSettings(
    int slotCount, @Nullable Long batchSizeBytes, long broadcastLimitBytes) {}
