package dev.stagewrite.cluster.messages;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.stagewrite.core.exchange.LossUpdate;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a coordinator sends to a worker. A message with empty lists is a heartbeat.
 *
 * @param epoch the coordinator's term of the lease; {@link #STANDBY_EPOCH} on a standby
 * @param cancelledIds the assignments whose result is no longer needed
 * @param endedPlans the jobs whose engines the worker can release
 * @param lossUpdate present if the worker has yet to learn of lost or replaced exchange data
 * @param retentions the changes since the previous message, which apply before {@code endedPlans}
 * @param isUnreachable true if another worker cannot reach this one's exchange port, or else null
 */
public record CoordinatorMessage(
    long epoch,
    List<Assignment> assignments,
    List<Long> cancelledIds,
    List<PlanKey> endedPlans,
    @Nullable LossUpdate lossUpdate,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<StageRetention> retentions,
    @Nullable Boolean isUnreachable) {
  /** The epoch of a coordinator that does not hold the lease. */
  public static final long STANDBY_EPOCH = 0;

  /** Creates a message without a loss update or retentions. */
  public CoordinatorMessage(
      long epoch, List<Assignment> assignments, List<Long> cancelledIds, List<PlanKey> endedPlans) {
    this(epoch, assignments, cancelledIds, endedPlans, null, List.of(), null);
  }

  /** Returns a message that only carries {@code update}. */
  public static CoordinatorMessage ofLossUpdate(LossUpdate update) {
    return new CoordinatorMessage(
        STANDBY_EPOCH, List.of(), List.of(), List.of(), update, List.of(), null);
  }

  /** Returns a message that only cancels assignments. */
  public static CoordinatorMessage ofCancellation(List<Long> assignmentIds) {
    return new CoordinatorMessage(STANDBY_EPOCH, List.of(), assignmentIds, List.of());
  }

  /** Returns a heartbeat. */
  public static CoordinatorMessage ofHeartbeat(long epoch) {
    return new CoordinatorMessage(epoch, List.of(), List.of(), List.of());
  }
}
