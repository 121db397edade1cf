package dev.stagewrite.cluster.coordinator;

import dev.stagewrite.cluster.api.JobService;
import dev.stagewrite.cluster.concurrent.TaskRunner;
import dev.stagewrite.cluster.scheduling.EventCounters;
import dev.stagewrite.cluster.scheduling.Scheduler;
import dev.stagewrite.core.table.Environment;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;

/**
 * What the jobs of one coordinator term share.
 *
 * @param encoders the few threads that encode records into manifests
 * @param collectors the bounded pool that checks the files of records
 * @param saveRegistry stores the entries of all jobs, and returns whether the lease is still held
 */
record TermContext(
    Environment environment,
    TaskRunner tasks,
    JobBackend backend,
    Scheduler scheduler,
    EventCounters counters,
    Executor encoders,
    Executor collectors,
    JobCleaner cleaner,
    JobHistory history,
    BooleanSupplier saveRegistry,
    JobService jobs) {
  void runAsync(Runnable task) {
    tasks.scheduleOnce(Duration.ZERO, task);
  }
}
