package dev.stagewrite.cluster.api;

import dev.stagewrite.core.storage.Location;

/** Identifies a job across tables. */
public record JobKey(Location table, String jobId) {}
