package dev.stagewrite.cluster.api;

import dev.stagewrite.core.storage.Location;
import java.util.Objects;

/** Identifies a job across tables. */
public record JobKey(Location table, String jobId) {
  /** Refuses a request that lacks a field. */
  public JobKey {
    Objects.requireNonNull(table, "table is missing");
    Objects.requireNonNull(jobId, "jobId is missing");
  }

  /** Returns the prefix of log lines about the job. */
  public String formatLogFields() {
    return "table=" + table + " job=" + jobId;
  }
}
