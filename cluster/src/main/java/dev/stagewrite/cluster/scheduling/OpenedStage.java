package dev.stagewrite.cluster.scheduling;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * A query stage whose batches can run.
 *
 * @param missingOffsets the batches without a record, counted from {@code firstBatchIndex}
 * @param dispatchedCount about how many batches earlier coordinators assigned; null for a new job
 */
public record OpenedStage(
    int stageIndex,
    int firstBatchIndex,
    boolean isPublished,
    BitSet missingOffsets,
    @Nullable Integer dispatchedCount,
    BatchInputs inputs) {}
