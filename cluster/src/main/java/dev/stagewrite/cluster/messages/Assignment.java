package dev.stagewrite.cluster.messages;

import com.fasterxml.jackson.annotation.JsonAlias;
import dev.stagewrite.core.job.JobState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One delivery of a batch to a worker.
 *
 * @param mayBeStaged whether the worker looks for the batch's record before it runs the batch
 * @param input the JSON text of the plan's description of the batch; null if the worker must read
 *     it
 * @param delayMillis an injected wait before staging
 * @param isUrgent whether it takes a slot before earlier assignments, because its job has less than
 *     its share
 * @param records present if the coordinator has any that it has not yet sent to this worker
 */
public record Assignment(
    long id,
    PlanKey plan,
    int batchIndex,
    Kind kind,
    boolean mayBeStaged,
    long delayMillis,
    @Nullable String input,
    boolean isUrgent,
    @Nullable JobRecords records) {
  /** The state that names the plan, and records that the worker would otherwise read. */
  public record JobRecords(JobState state, List<RecordCache.CachedRecord> records) {}

  /** How the attempt runs. */
  public enum Kind {
    @JsonAlias("ISOLATED")
    REGULAR,
    /** Writes the lost exchange data of a staged batch again (rule 16). */
    RECOVERY,
    /** Injected: one of two attempts of a batch, which is not cancelled when it loses. */
    REPLAYED,
    /** Injected: uploads and stages only after the job has ended. */
    ZOMBIE
  }

  /** Returns a copy for another delivery. */
  public Assignment withDelivery(long newId, boolean isNewUrgent, @Nullable JobRecords newRecords) {
    return new Assignment(
        newId, plan, batchIndex, kind, mayBeStaged, delayMillis, input, isNewUrgent, newRecords);
  }

  /** Returns a copy for a worker that starts the attempt again. */
  public Assignment toRepetition() {
    return new Assignment(id, plan, batchIndex, kind, true, delayMillis, input, isUrgent, records);
  }

  /** Returns whether the attempt is an injected fault, which runs to its end. */
  public boolean isInjected() {
    return kind == Kind.REPLAYED || kind == Kind.ZOMBIE;
  }

  /** Returns the prefix of log lines about the attempt. */
  public String describeBatch() {
    return plan.job().formatLogFields() + " batch=" + batchIndex;
  }
}
