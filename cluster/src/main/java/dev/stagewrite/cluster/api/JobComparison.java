package dev.stagewrite.cluster.api;

import dev.stagewrite.core.job.JobState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a request compares with the stored job that has its id.
 *
 * @param status null if the table has no such job
 * @param hasSameOptions whether {@code run} would accept the request for that job
 * @param hasSameInputs whether the options are the same, and a new plan would pin the same inputs
 * @param differentOptions the names of the options that differ; null if none does, or if the job's
 *     plan is gone
 * @param hasModifiedInputFile whether the job has committed with the same options, and a file that
 *     it pinned now has another size or content digest; false if the job's plan is gone
 */
public record JobComparison(
    JobState.@Nullable Status status,
    boolean hasSameOptions,
    boolean hasSameInputs,
    @Nullable List<String> differentOptions,
    boolean hasModifiedInputFile) {}
