package dev.stagewrite.planner;

import dev.stagewrite.input.PinnedInput;
import dev.stagewrite.planner.estimate.Estimate;
import dev.stagewrite.planner.source.InputSource;

/**
 * An input that the query reads.
 *
 * @param allFiles the input before any pruning
 * @param estimate the estimate of {@code allFiles}
 */
record PlanningInput(InputSource source, PinnedInput allFiles, Estimate estimate) {}
