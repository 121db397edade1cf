package dev.stagewrite.cluster.api;

import dev.stagewrite.core.job.JobState;
import org.jspecify.annotations.Nullable;

/**
 * How a request compares with the stored job that has its id.
 *
 * @param status null if the table has no such job
 * @param hasSameOptions whether {@code run} would accept the request for that job
 * @param hasSameInputs whether the options are the same, and a new plan would pin the same inputs
 */
public record JobComparison(
    JobState.@Nullable Status status, boolean hasSameOptions, boolean hasSameInputs) {}
