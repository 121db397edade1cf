package dev.stagewrite.cluster.coordinator;

import dev.stagewrite.cluster.api.JobProgress;
import dev.stagewrite.cluster.scheduling.ScheduleStatus;

/**
 * A job as the status page shows it.
 *
 * @param elapsedMillis how long this coordinator has worked on it
 */
public record JobStatus(
    JobProgress progress, ScheduleStatus schedule, long submittedAtMillis, long elapsedMillis) {}
