package dev.stagewrite.core.job;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One stage of a stored plan. {@link StageDefinition} describes the shared components.
 *
 * @param firstBatchIndex the start of the index range that is reserved for this stage
 * @param inputCount the number of batch descriptions that the plan's chunks hold for this stage
 */
public record Stage(
    int firstBatchIndex,
    int reservedBatchCount,
    @Nullable Integer batchCount,
    int inputCount,
    List<Integer> dependencies,
    boolean isPublished) {}
