package dev.stagewrite.query.plan;

import java.util.List;

/**
 * The {@code producer} of a query stage's record.
 *
 * @param plan the stage as its batches run it, which replaces that of the {@link QueryPlan}
 * @param scanStage the stage whose batch descriptions in the plan are those of the first batches
 * @param exchangeBatches the batches that follow those
 */
public record StageDecision(
    StagePlan plan, int scanStage, List<BatchDescription> exchangeBatches) {}
