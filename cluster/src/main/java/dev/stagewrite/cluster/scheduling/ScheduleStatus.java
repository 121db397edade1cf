package dev.stagewrite.cluster.scheduling;

import java.util.List;

/**
 * The scheduling state of one job.
 *
 * @param missingBatches the batches without a record, as intervals
 * @param stragglers the attempts that have run much longer than the median, slowest first
 */
public record ScheduleStatus(
    int runningBatchCount, String missingBatches, List<Straggler> stragglers) {
  /** The status of a job without a schedule. */
  public static final ScheduleStatus EMPTY = new ScheduleStatus(0, "", List.of());

  /** A slow attempt. */
  public record Straggler(int batchIndex, String workerName, long elapsedMillis) {}
}
