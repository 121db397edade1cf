package dev.stagewrite.cluster.coordinator;

import dev.stagewrite.cluster.scheduling.EventCounters;
import dev.stagewrite.cluster.scheduling.Scheduler;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.query.plan.PlanningEngineCache;
import java.util.concurrent.Executor;

/**
 * What the jobs of one coordinator term share.
 *
 * @param collectors the bounded pool that passes records to committers
 */
record TermContext(
    Environment environment,
    Scheduler scheduler,
    EventCounters counters,
    Executor collectors,
    PlanningEngineCache planningEngines) {}
