package dev.stagewrite.cluster.coordinator;

import dev.stagewrite.cluster.api.JobKey;
import java.util.List;

/**
 * The work that a coordinator passes to its successor.
 *
 * @param uncleanedJobs the latest ended jobs whose cleanup is due
 */
record JobRegistry(List<JobEntry> jobs, List<JobKey> uncleanedJobs) {
  static final JobRegistry EMPTY = new JobRegistry(List.of(), List.of());
}
