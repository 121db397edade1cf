package dev.stagewrite.core.maintenance;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.CommitResult;
import dev.stagewrite.core.job.JobState;
import dev.stagewrite.core.job.StateReconciler;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.storage.StoredObject;
import dev.stagewrite.core.storage.WriteCondition;
import dev.stagewrite.core.table.PointerUpdate;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableHead;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;

/**
 * Copies the states of ended jobs. A job becomes COMMITTED in the target only after the pointer
 * update, which may fail. Until then its snapshot or the second copy of its state protects its id.
 *
 * @param states the source's states that agree with {@code head}
 * @param targetStates the target's states when the copy started
 * @param checkNotDropped throws once a drop of the target has started
 */
record StateCopier(
    Table source,
    Table target,
    TableHead head,
    Map<String, JobState> states,
    Map<String, JobState> targetStates,
    Runnable checkNotDropped) {
  /**
   * Writes what is true of the target whether or not its pointer moves to {@code pointerValue}.
   *
   * @param lastTargetVersion the target's highest version number, or 0 for a new table
   * @return the second copies that were written with that pointer update as their intent
   */
  Map<Location, JobState> prepareUpdate(String pointerValue, long lastTargetVersion) {
    Set<String> existingNames =
        new PrefixLister(target).listNames(target.getLayout().getExpiredStatesPrefix());
    Map<Location, JobState> pendingCopies = new ConcurrentHashMap<>();
    BiConsumer<Location, JobState> writeCopy =
        (copy, state) -> {
          PointerUpdate intent = null;
          if (requireNonNull(state.result()).version() > lastTargetVersion) {
            intent = new PointerUpdate(null, pointerValue);
            pendingCopies.put(copy, state);
          }
          writeState(copy, state.withIntent(intent), /* shouldReplace= */ true);
        };
    forEachState(
        (jobId, state) -> {
          Location copy = target.getLayout().getExpiredState(jobId);
          CommitResult result = state.result();
          if (result != null
              && head.findSnapshot(result.version()).isEmpty()
              && !(existingNames.contains(copy.getName()) && targetStates.containsKey(jobId))) {
            InventoryKeeper.keepInventory(source, target, jobId, state);
            writeCopy.accept(copy, state.toCommitted(result, head.metadata().uuid()).toExpired());
          }
          if (targetStates.containsKey(jobId) && !state.equals(targetStates.get(jobId))) {
            replaceState(jobId, state);
          } else if (result == null && !targetStates.containsKey(jobId)) {
            writeState(target.getLayout().getJobState(jobId), state, /* shouldReplace= */ false);
          }
        });
    copyExpiredStatesOfLostJobs(writeCopy);
    return pendingCopies;
  }

  /** Creates the states of the jobs that the pointer update has published in the target. */
  void writeCommittedStates(Map<Location, JobState> pendingCopies) {
    source
        .getEnvironment()
        .parallelism()
        .forEach(
            List.copyOf(pendingCopies.entrySet()),
            copy ->
                writeState(
                    copy.getKey(), copy.getValue().withIntent(null), /* shouldReplace= */ true));
    forEachState(
        (jobId, state) -> {
          if (state.result() != null && !targetStates.containsKey(jobId)) {
            // Cleanup of the target can have rebuilt the state meanwhile, without the expiry.
            writeState(
                target.getLayout().getJobState(jobId),
                state,
                /* shouldReplace= */ state.isExpired());
          }
        });
  }

  private void copyExpiredStatesOfLostJobs(BiConsumer<Location, JobState> writeCopy) {
    Location prefix = source.getLayout().getExpiredStatesPrefix();
    Set<String> names = new PrefixLister(source).listNames(prefix);
    states
        .keySet()
        .forEach(jobId -> names.remove(source.getLayout().getExpiredState(jobId).getName()));
    for (String name : names) {
      Location copy = target.getLayout().getExpiredStatesPrefix().resolve(name);
      StateReconciler.findExpiredState(source, head, prefix.resolve(name))
          .filter(state -> state.result() != null)
          .ifPresent(
              state -> {
                writeCopy.accept(copy, state);
                String jobId = requireNonNull(state.result()).jobId();
                if (targetStates.containsKey(jobId)) {
                  replaceState(jobId, state.withIntent(null));
                }
              });
    }
  }

  /** Refuses to replace the state of a job that the target has run itself under the same id. */
  private void replaceState(String jobId, JobState state) {
    JobState replaced = requireNonNull(targetStates.get(jobId));
    boolean isReplaceable =
        replaced.result() == null
            ? state.result() == null
            : replaced.planId().equals(state.planId())
                || (state.result() != null && !replaced.hasOtherPlanThan(state));
    if (!replaced.hasEnded() || !isReplaceable) {
      throw StagewriteException.of(
          ErrorCode.CONFLICT,
          "Table %s changed during the copy: it has its own job '%s'",
          target.getLocation(),
          jobId);
    }
    writeState(target.getLayout().getJobState(jobId), state, /* shouldReplace= */ true);
  }

  private void forEachState(BiConsumer<String, JobState> action) {
    source
        .getEnvironment()
        .parallelism()
        .forEach(
            List.copyOf(states.entrySet()), job -> action.accept(job.getKey(), job.getValue()));
  }

  /**
   * The keys of states recur in the next table. So only an object that was read before the check is
   * replaced, even if the request is delayed.
   */
  private void writeState(Location location, JobState state, boolean shouldReplace) {
    ObjectStore store = target.getStore();
    Payload payload = Payload.of(JobState.FORMAT.encodeRecord(state));
    String etag;
    do {
      etag = shouldReplace ? store.getObject(location).map(StoredObject::etag).orElse(null) : null;
      checkNotDropped.run();
    } while (store.putObject(location, payload, WriteCondition.ifUnchanged(etag)).isEmpty()
        && shouldReplace);
  }
}
