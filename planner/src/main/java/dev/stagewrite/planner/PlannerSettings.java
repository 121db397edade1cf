package dev.stagewrite.planner;

import dev.stagewrite.plan.SizingSettings;
import org.jspecify.annotations.Nullable;

/**
 * What the distribution of one query depends on.
 *
 * @param singleBatchLimitBytes the most stored bytes that one batch may have to read whole
 * @param isAdaptive whether the graph may have any number of barriers
 * @param splitInput if not null, the only input that is divided; the others are broadcast
 * @param splitKey if not null, the column by which every scan of {@code splitInput} is partitioned
 */
record PlannerSettings(
    SizingSettings sizing,
    long singleBatchLimitBytes,
    boolean isAdaptive,
    @Nullable String splitInput,
    @Nullable String splitKey) {}
