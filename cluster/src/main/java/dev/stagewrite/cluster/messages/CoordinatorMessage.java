package dev.stagewrite.cluster.messages;

import java.util.List;

/**
 * What a coordinator sends to a worker. A message with empty lists is a heartbeat.
 *
 * @param epoch the coordinator's term of the lease; {@link #STANDBY_EPOCH} on a standby
 * @param cancelledIds the assignments whose result is no longer needed
 * @param endedPlans the jobs whose engines the worker can release
 */
public record CoordinatorMessage(
    long epoch, List<Assignment> assignments, List<Long> cancelledIds, List<PlanKey> endedPlans) {
  /** The epoch of a coordinator that does not hold the lease. */
  public static final long STANDBY_EPOCH = 0;

  /** Returns a message that only cancels assignments. */
  public static CoordinatorMessage ofCancellation(List<Long> assignmentIds) {
    return new CoordinatorMessage(STANDBY_EPOCH, List.of(), assignmentIds, List.of());
  }

  /** Returns a heartbeat. */
  public static CoordinatorMessage ofHeartbeat(long epoch) {
    return new CoordinatorMessage(epoch, List.of(), List.of(), List.of());
  }
}
