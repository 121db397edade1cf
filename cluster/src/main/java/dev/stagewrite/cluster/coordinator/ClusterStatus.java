package dev.stagewrite.cluster.coordinator;

import dev.stagewrite.cluster.scheduling.WorkerStatus;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one coordinator knows. A standby has no jobs and no workers.
 *
 * @param role starting, active, standby or disconnected
 * @param activeName the last known holder of the lease; null until the store has answered
 * @param throughput one sample for each of the latest seconds, oldest first
 */
public record ClusterStatus(
    String name,
    String role,
    long epoch,
    @Nullable String activeName,
    List<JobStatus> jobs,
    List<WorkerStatus> workers,
    List<ThroughputSample> throughput) {
  /** The totals of what had been staged through this coordinator at one time. */
  public record ThroughputSample(long timeMillis, long batchCount, long rowCount, long sizeBytes) {}
}
