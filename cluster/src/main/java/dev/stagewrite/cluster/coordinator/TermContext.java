package dev.stagewrite.cluster.coordinator;

import dev.stagewrite.cluster.scheduling.EventCounters;
import dev.stagewrite.cluster.scheduling.Scheduler;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.query.plan.PlanningEngineCache;
import java.util.concurrent.Executor;

/**
 * What the jobs of one coordinator term share.
 *
 * @param encoders the few threads that encode records into manifests
 * @param collectors the bounded pool that checks the files of records
 */
record TermContext(
    Environment environment,
    Scheduler scheduler,
    EventCounters counters,
    Executor encoders,
    Executor collectors,
    PlanningEngineCache planningEngines) {}
