package dev.stagewrite.cluster.messages;

import dev.stagewrite.cluster.api.JobKey;

/**
 * Identifies a job's plan. A table that is deleted and written again can reuse a job id, but never
 * a plan id.
 */
public record PlanKey(JobKey job, String planId) {}
