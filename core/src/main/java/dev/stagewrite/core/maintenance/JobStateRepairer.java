package dev.stagewrite.core.maintenance;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.CommitResult;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobState;
import dev.stagewrite.core.job.JobStateMachine;
import dev.stagewrite.core.job.StateReconciler;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.storage.StoredObject;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableHead;
import dev.stagewrite.core.table.TableLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Stream;
import org.apache.iceberg.Snapshot;
import org.jspecify.annotations.Nullable;

/** The job states that one repair has read, and their changes. A dry run writes none. */
final class JobStateRepairer {
  /** The state of a job; {@code state} is null if the record is corrupt. */
  private record StoredState(@Nullable JobState state, String etag) {}

  private final Table table;
  private final TableLayout layout;
  private final ObjectStore store;
  private final boolean isDryRun;
  private final Map<String, StoredState> states;

  /** Reads the state of every job. */
  JobStateRepairer(Table table, boolean isDryRun) {
    this.table = table;
    this.layout = table.getLayout();
    this.store = table.getStore();
    this.isDryRun = isDryRun;
    this.states = readStates();
  }

  private Map<String, StoredState> readStates() {
    Map<String, StoredState> found = new ConcurrentSkipListMap<>();
    store.forEachPage(
        layout.getStatesPrefix(),
        ObjectStore.Depth.CHILDREN,
        page ->
            table
                .getEnvironment()
                .parallelism()
                .forEach(
                    page.prefixes(),
                    prefix -> {
                      Location location = layout.getJobState(prefix.getName());
                      store
                          .getObject(location)
                          .ifPresent(
                              object -> found.put(prefix.getName(), decodeState(location, object)));
                    }));
    return found;
  }

  private static StoredState decodeState(Location location, StoredObject object) {
    try {
      return new StoredState(
          JobState.FORMAT.decodeRecord(object.content(), location), object.etag());
    } catch (StagewriteException e) {
      if (e.getCode() != ErrorCode.CORRUPT_DATA) {
        throw e;
      }
      return new StoredState(null, object.etag());
    }
  }

  boolean hasState(String jobId) {
    return states.containsKey(jobId);
  }

  boolean isUnfinished(String jobId) {
    return findState(jobId).filter(state -> !state.hasEnded()).isPresent();
  }

  /** Returns empty if the state is missing or corrupt. */
  Optional<JobState> findState(String jobId) {
    return Optional.ofNullable(states.get(jobId)).map(StoredState::state);
  }

  List<String> listUnfinishedJobs() {
    return states.keySet().stream().filter(this::isUnfinished).toList();
  }

  /**
   * Discards the staged batches of the unfinished jobs that {@code head} lacks, and returns them.
   */
  List<String> restartUnfinishedJobs(TableHead head) {
    return listUnfinishedJobs().stream()
        .filter(jobId -> !head.hasPublished(jobId))
        .filter(jobId -> isDryRun || restartStages(jobId))
        .toList();
  }

  /** Gives every stage a new generation, and returns false if the job has ended or has none. */
  private boolean restartStages(String jobId) {
    JobStateMachine stateMachine = new JobStateMachine(table, jobId);
    while (true) {
      JobStateMachine.Observation current = stateMachine.resolveState();
      JobState state = current.state();
      if (state.hasEnded() || state.generations().isEmpty()) {
        return false;
      }
      List<Long> generations =
          state.generations().stream().map(unused -> Job.drawGeneration(table)).toList();
      if (stateMachine.writeState(current, state.toGenerations(generations)).isPresent()) {
        return true;
      }
    }
  }

  /** Returns the version of each committed job that is not in the history of {@code head}. */
  Map<String, Long> findExcludedJobs(TableHead head) {
    Map<String, Long> versions = new TreeMap<>();
    states.forEach(
        (jobId, stored) -> {
          JobState state = stored.state();
          if (state != null
              && StateReconciler.findExclusion(state, head).isPresent()
              && head.findSnapshotOfJob(jobId).isEmpty()) {
            versions.put(jobId, requireNonNull(state.result()).version());
          }
        });
    return versions;
  }

  /** Returns the version of each committed job that has no table UUID, and is not excluded. */
  Map<String, Long> findJobsWithoutUuid(TableHead head) {
    Map<String, Long> versions = new TreeMap<>();
    states.values().stream()
        .map(StoredState::state)
        .filter(
            state ->
                state != null
                    && state.tableUuid() == null
                    && StateReconciler.findExclusion(state, head).isEmpty())
        .flatMap(state -> Stream.ofNullable(state.result()))
        .forEach(result -> versions.put(result.jobId(), result.version()));
    return versions;
  }

  /**
   * Aborts the jobs of discarded {@code versions}, removes them from {@code states}, and returns
   * them.
   */
  List<String> abortJobs(Map<String, Long> versions, String reasonPrefix) {

    versions.forEach(
        (jobId, version) -> {
          StoredState stored = states.remove(jobId);
          JobState state =
              stored == null
                  ? StateReconciler.createUnknownState(table.getEnvironment().clock().millis())
                  : requireNonNull(stored.state());
          JobState aborted = state.toAborted(reasonPrefix + version);
          if (!isDryRun
              && !tryWriteState(jobId, stored, aborted)
              && new JobStateMachine(table, jobId).readState().state().status()
                  != JobState.Status.ABORTED) {
            throw describeRace(layout.getJobState(jobId));
          }
        });
    return List.copyOf(versions.keySet());
  }

  List<String> repairStates(TableHead head) {
    Map<String, JobState> newStates = new TreeMap<>();
    Map<String, StoredState> statesWithoutSnapshot = new TreeMap<>(states);
    for (Snapshot snapshot : head.metadata().snapshots()) {
      CommitResult result = CommitResult.of(snapshot);
      StoredState stored = statesWithoutSnapshot.remove(result.jobId());
      // A state that contradicts its job's snapshot is that of another copy of the table.
      JobState state =
          Optional.ofNullable(stored)
              .map(StoredState::state)
              .filter(found -> StateReconciler.findExclusion(found, head).isEmpty())
              .orElse(null);
      if (state == null || state.result() == null) {
        JobState previous =
            state != null
                ? state
                : new StateReconciler(table, result.jobId()).rebuildOpenState(snapshot);
        newStates.put(result.jobId(), previous.toCommitted(result, head.metadata().uuid()));
      }
    }
    List<Location> corruptStates = new ArrayList<>();
    statesWithoutSnapshot.forEach(
        (jobId, stored) -> {
          JobState state = stored.state();
          Optional<JobState> expiredState =
              state != null && state.result() != null
                  ? Optional.empty()
                  : StateReconciler.findExpiredState(table, head, layout.getExpiredState(jobId));
          if (expiredState.isPresent()) {
            newStates.put(jobId, expiredState.get().withIntent(null));
          } else if (state == null) {
            corruptStates.add(layout.getJobState(jobId));
          } else if (state.result() != null && state.tableUuid() != null && !state.isExpired()) {
            newStates.put(jobId, state.toExpired());
          }
        });
    List<String> repairedJobs = new ArrayList<>();
    newStates.forEach(
        (jobId, state) -> {
          if (isDryRun || tryWriteState(jobId, states.get(jobId), state)) {
            repairedJobs.add(jobId);
          }
        });
    if (!corruptStates.isEmpty()) {
      throw StagewriteException.of(
          ErrorCode.CORRUPT_DATA,
          "These states are corrupt, and no retained version names their jobs: %s. Restore them from a backup, or delete them; gc then reports the jobs' objects as unknown and keeps them",
          corruptStates);
    }
    return repairedJobs;
  }

  private boolean tryWriteState(String jobId, @Nullable StoredState previous, JobState next) {
    return new JobStateMachine(table, jobId)
        .writeState(
            previous == null ? null : new JobStateMachine.Observation(next, previous.etag()), next)
        .isPresent();
  }

  static StagewriteException describeRace(Location location) {
    return StagewriteException.of(
        ErrorCode.CONFLICT, "%s changed during the repair. Run repair again", location);
  }
}
