package dev.stagewrite.core.job;

import dev.stagewrite.core.Digests;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.storage.RecordFormat;
import dev.stagewrite.core.storage.UserRights;
import dev.stagewrite.core.table.PointerUpdate;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The one mutable object of a job.
 *
 * @param revision increments on every write, so that neither content nor ETag repeats
 * @param generations one for each stage of the plan; empty in a job of format version 1
 * @param optionsHash the digest of the options that the user supplied, which outlives the plan
 * @param deadlineMillis when cleanup may abort the job as abandoned
 * @param intent present while COMMITTING, and in the second copy of a state until the table copy
 *     that wrote it has updated the pointer
 * @param result present once COMMITTED
 * @param abortReason present once ABORTED
 * @param tableUuid always present for a catalog table; otherwise once COMMITTED, except in format
 *     version 1
 * @param isExpired whether expiry may have dropped the job's version
 * @param user the named user of the plan, or empty without one; null before format version 4
 */
public record JobState(
    Status status,
    long revision,
    String planId,
    String planHash,
    List<Long> generations,
    String optionsHash,
    long openedAtMillis,
    long deadlineMillis,
    @Nullable PointerUpdate intent,
    @Nullable CommitResult result,
    @Nullable String abortReason,
    @Nullable String tableUuid,
    boolean isExpired,
    @Nullable String user) {

  /** The {@code user} of a job that no named user opened. */
  static final String ADMINISTRATOR = "";

  public static final RecordFormat<JobState> FORMAT =
      RecordFormat.of("state", JobState.class)
          .withVersion1Upgrade(state -> state.put("isExpired", false).putArray("generations"));

  /** Refuses a damaged record, in which a required field is missing. */
  public JobState {
    Objects.requireNonNull(status, "status is missing");
    Objects.requireNonNull(planId, "planId is missing");
    Objects.requireNonNull(planHash, "planHash is missing");
    Objects.requireNonNull(optionsHash, "optionsHash is missing");
    generations = List.copyOf(Objects.requireNonNull(generations, "generations is missing"));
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

  /** Returns whether the job is COMMITTED or ABORTED, after which only its expiry mark changes. */
  public boolean hasEnded() {
    return status == Status.COMMITTED || status == Status.ABORTED;
  }

  /** Returns whether {@code rights} are those of a named user who did not open the job. */
  public boolean isForeignTo(@Nullable UserRights rights) {
    return rights != null && user != null && !user.equals(rights.name());
  }

  /** Returns whether both plans are known and differ, as those of two runs of one id do. */
  public boolean hasOtherPlanThan(JobState other) {
    return !planId.equals(other.planId)
        && !planId.equals(StateReconciler.UNKNOWN)
        && !other.planId.equals(StateReconciler.UNKNOWN);
  }

  /** Returns the successor that records an intent. */
  public JobState toCommitting(PointerUpdate update) {
    return createSuccessor(Status.COMMITTING, update, null, null);
  }

  /** Returns the generation of a stage, which is 0 in a job of format version 1. */
  public long getGeneration(int stageIndex) {
    return generations.isEmpty() ? 0 : generations.get(stageIndex);
  }

  /** Returns a name for the plan and all generations, which every restart changes. */
  public String formatExecutionId() {
    return generations.isEmpty()
        ? planId
        : planId + "-" + Digests.computeSha256(Json.encodeValue(generations)).substring(0, 16);
  }

  /** Returns the OPEN successor in which each stage has the given generation. */
  public JobState toGenerations(List<Long> newGenerations) {
    return new JobState(
        Status.OPEN,
        revision + 1,
        planId,
        planHash,
        newGenerations,
        optionsHash,
        openedAtMillis,
        deadlineMillis,
        null,
        null,
        null,
        tableUuid,
        false,
        user);
  }

  JobState toOpen() {
    return createSuccessor(Status.OPEN, null, null, null);
  }

  /** Returns the successor of a job that was published in the table with {@code newTableUuid}. */
  public JobState toCommitted(CommitResult commitResult, String newTableUuid) {
    return new JobState(
        Status.COMMITTED,
        revision + 1,
        planId,
        planHash,
        generations,
        optionsHash,
        openedAtMillis,
        deadlineMillis,
        null,
        commitResult,
        null,
        newTableUuid,
        false,
        user);
  }

  /** Returns the successor of a committed job whose version expiry is about to drop. */
  public JobState toExpired() {
    return new JobState(
        status,
        revision + 1,
        planId,
        planHash,
        generations,
        optionsHash,
        openedAtMillis,
        deadlineMillis,
        intent,
        result,
        abortReason,
        tableUuid,
        true,
        user);
  }

  /** Returns this state with another intent, for the second copy of an expired job's state. */
  public JobState withIntent(@Nullable PointerUpdate update) {
    return new JobState(
        status,
        revision,
        planId,
        planHash,
        generations,
        optionsHash,
        openedAtMillis,
        deadlineMillis,
        update,
        result,
        abortReason,
        tableUuid,
        isExpired,
        user);
  }

  /** Returns this state with {@code defaultUser}, unless it names a user. */
  JobState withDefaultUser(@Nullable String defaultUser) {
    return new JobState(
        status,
        revision,
        planId,
        planHash,
        generations,
        optionsHash,
        openedAtMillis,
        deadlineMillis,
        intent,
        result,
        abortReason,
        tableUuid,
        isExpired,
        user == null ? defaultUser : user);
  }

  /** Returns the successor of a job that will never commit. */
  public JobState toAborted(String reason) {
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
        generations,
        optionsHash,
        openedAtMillis,
        deadlineMillis,
        update,
        commitResult,
        reason,
        tableUuid,
        false,
        user);
  }
}
