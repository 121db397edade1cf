package dev.stagewrite.query.planner;

import dev.stagewrite.query.estimate.Estimate;
import dev.stagewrite.query.input.PinnedInput;
import dev.stagewrite.query.source.InputSource;

/**
 * An input that the query reads.
 *
 * @param allFiles the input before any pruning
 * @param estimate the estimate of {@code allFiles}
 */
record PlanningInput(InputSource source, PinnedInput allFiles, Estimate estimate) {}
