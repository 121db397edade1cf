package dev.stagewrite.core.job;

import dev.stagewrite.core.table.PointerUpdate;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The one mutable object of a job.
 *
 * @param revision increments on every write, so that neither content nor ETag repeats
 * @param optionsHash the digest of the options that the user supplied, which outlives the plan
 * @param deadlineMillis when cleanup may abort the job as abandoned
 * @param intent present while COMMITTING
 * @param result present once COMMITTED
 * @param abortReason present once ABORTED
 */
public record JobState(
    Status status,
    long revision,
    String planId,
    String planHash,
    String optionsHash,
    long openedAtMillis,
    long deadlineMillis,
    @Nullable PointerUpdate intent,
    @Nullable CommitResult result,
    @Nullable String abortReason) {
  /** Refuses a damaged record, in which a required field is missing. */
  public JobState {
    Objects.requireNonNull(status, "status is missing");
    Objects.requireNonNull(planId, "planId is missing");
    Objects.requireNonNull(planHash, "planHash is missing");
    Objects.requireNonNull(optionsHash, "optionsHash is missing");
    if ((status == Status.COMMITTING && intent == null)
        || (status == Status.COMMITTED && result == null)) {
      throw new IllegalArgumentException("status=" + status + " lacks its intent or result");
    }
  }

  /** The phases of a job. */
  public enum Status {
    OPEN,
    COMMITTING,
    COMMITTED,
    ABORTED
  }

  /** Returns whether the job is COMMITTED or ABORTED, after which the state never changes. */
  public boolean hasEnded() {
    return status == Status.COMMITTED || status == Status.ABORTED;
  }

  /** Returns the successor that records an intent. */
  public JobState toCommitting(PointerUpdate update) {
    return createSuccessor(Status.COMMITTING, update, null, null);
  }

  JobState toPlan(String newPlanId, String newPlanHash) {
    return new JobState(
        Status.OPEN,
        revision + 1,
        newPlanId,
        newPlanHash,
        optionsHash,
        openedAtMillis,
        deadlineMillis,
        null,
        null,
        null);
  }

  JobState toOpen() {
    return createSuccessor(Status.OPEN, null, null, null);
  }

  /** Returns the successor of a published job. */
  public JobState toCommitted(CommitResult commitResult) {
    return createSuccessor(Status.COMMITTED, null, commitResult, null);
  }

  JobState toAborted(String reason) {
    return createSuccessor(Status.ABORTED, null, null, reason);
  }

  private JobState createSuccessor(
      Status nextStatus,
      @Nullable PointerUpdate update,
      @Nullable CommitResult commitResult,
      @Nullable String reason) {
    return new JobState(
        nextStatus,
        revision + 1,
        planId,
        planHash,
        optionsHash,
        openedAtMillis,
        deadlineMillis,
        update,
        commitResult,
        reason);
  }
}
