package dev.stagewrite.cluster.coordinator;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import dev.stagewrite.cluster.api.JobKey;
import java.util.List;
import java.util.Map;

/**
 * The work that a coordinator passes to its successor.
 *
 * @param uncleanedJobs the latest ended jobs whose cleanup is due
 * @param endedJobs the latest jobs that have a stored profile, oldest first
 * @param lastCommitMillisByTable the tables that this cluster committed to most recently
 */
@JsonIgnoreProperties("committedSubmissions") // A lease of release 0.3.0 has it.
record JobRegistry(
    List<JobEntry> jobs,
    List<JobKey> uncleanedJobs,
    List<JobKey> endedJobs,
    Map<String, Long> lastCommitMillisByTable) {
  static final JobRegistry EMPTY = new JobRegistry(List.of(), List.of(), List.of(), Map.of());

  /** Returns the registry of a coordinator that stops in order, which no job has caused. */
  JobRegistry withoutStalledTerms() {
    return new JobRegistry(
        jobs.stream().map(entry -> entry.withStalledTermCount(0)).toList(),
        uncleanedJobs,
        endedJobs,
        lastCommitMillisByTable);
  }
}
