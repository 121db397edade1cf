package dev.stagewrite.core.maintenance;

import dev.stagewrite.core.job.CommitResult;
import dev.stagewrite.core.job.JobState;
import dev.stagewrite.core.job.StateReconciler;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.storage.WriteCondition;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableHead;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;

/**
 * Copies the states of ended jobs. A job becomes COMMITTED in the target only after the pointer
 * update, which may fail. Until then its snapshot or the second copy of its state protects its id.
 *
 * @param states the source's states that agree with {@code head}
 * @param targetStates the target's states when the copy started
 */
record StateCopier(
    Table source,
    Table target,
    TableHead head,
    Map<String, JobState> states,
    Map<String, JobState> targetStates) {
  /** Writes what is true of the target whether or not its pointer moves to {@code head}. */
  void prepareUpdate() {
    Location prefix = target.getLayout().getExpiredStatesPrefix();
    Set<String> existingNames = TableCopier.listNames(target, prefix);
    forEachState(
        (jobId, state) -> {
          Location copy = target.getLayout().getExpiredState(jobId);
          CommitResult result = state.result();
          if (result != null
              && head.findSnapshot(result.version()).isEmpty()
              && !existingNames.contains(copy.getName())) {
            writeState(
                copy,
                state.toCommitted(result, head.metadata().uuid()).toExpired(),
                WriteCondition.NONE);
          }
          if (targetStates.containsKey(jobId) && !state.equals(targetStates.get(jobId))) {
            writeState(target.getLayout().getJobState(jobId), state, WriteCondition.NONE);
          } else if (result == null && !targetStates.containsKey(jobId)) {
            writeState(target.getLayout().getJobState(jobId), state, WriteCondition.IF_ABSENT);
          }
        });
    copyExpiredStatesOfLostJobs(existingNames);
  }

  /** Creates the states of the jobs that the pointer update has published in the target. */
  void writeCommittedStates() {
    forEachState(
        (jobId, state) -> {
          if (state.result() != null && !targetStates.containsKey(jobId)) {
            writeState(target.getLayout().getJobState(jobId), state, WriteCondition.IF_ABSENT);
          }
        });
  }

  private void copyExpiredStatesOfLostJobs(Set<String> existingNames) {
    Location prefix = source.getLayout().getExpiredStatesPrefix();
    Set<String> names = TableCopier.listNames(source, prefix);
    names.removeAll(existingNames);
    states
        .keySet()
        .forEach(jobId -> names.remove(source.getLayout().getExpiredState(jobId).getName()));
    for (String name : names) {
      JobState.FORMAT
          .findRecord(source.getStore(), prefix.resolve(name))
          .filter(state -> StateReconciler.findExclusion(state, head).isEmpty())
          .ifPresent(
              state ->
                  writeState(
                      target.getLayout().getExpiredStatesPrefix().resolve(name),
                      state,
                      WriteCondition.NONE));
    }
  }

  private void forEachState(BiConsumer<String, JobState> action) {
    source
        .getEnvironment()
        .parallelism()
        .forEach(
            List.copyOf(states.entrySet()), job -> action.accept(job.getKey(), job.getValue()));
  }

  private void writeState(Location location, JobState state, WriteCondition condition) {
    target
        .getStore()
        .putObject(location, Payload.of(JobState.FORMAT.encodeRecord(state)), condition);
  }
}
