package dev.stagewrite.cluster.messages;

import dev.stagewrite.cluster.api.JobKey;

/**
 * Identifies a job's plan and generations.
 *
 * @param planId the job's execution id, which changes with every restart of the job or of a stage
 */
public record PlanKey(JobKey job, String planId) {}
