package dev.stagewrite.cluster.maintenance;

import dev.stagewrite.cluster.api.Failure;
import dev.stagewrite.cluster.api.JobKey;
import dev.stagewrite.cluster.api.JobProgress;
import dev.stagewrite.cluster.coordinator.AutomaticCompactions;
import dev.stagewrite.cluster.coordinator.Coordinator;
import dev.stagewrite.cluster.coordinator.JobStatus;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobStateMachine;
import dev.stagewrite.core.status.JobInspector;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.planner.source.PinnedSnapshots;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.iceberg.Snapshot;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds the unfinished jobs to which the maintenance of {@code table} must yield. */
record OpenJobs(Coordinator coordinator, Table table) {
  private static final Logger LOGGER = LoggerFactory.getLogger(OpenJobs.class);
  private static final Set<ErrorCode> PERMANENT_CODES =
      Set.of(ErrorCode.INVALID_INPUT, ErrorCode.OBJECT_CHANGED, ErrorCode.CORRUPT_DATA);
  private static final Duration PLANNING_POLL_INTERVAL = Duration.ofMillis(200);

  /** A minute in all. Expiry is tried again at the next visit. */
  private static final int PLANNING_POLL_LIMIT = 300;

  /** Returns the ids of the table's stored jobs that have not ended, whoever runs them. */
  List<String> listStoredIds() {
    return new JobInspector(table)
        .listStates().entrySet().stream()
            .filter(entry -> !entry.getValue().hasEnded())
            .map(Map.Entry::getKey)
            .toList();
  }

  /** Returns whether a user's job writes the table, or is being planned for it. */
  boolean hasWriter() {
    Stream<String> runningIds =
        listKeys(progress -> !progress.hasEnded()).stream()
            .filter(key -> key.table().equals(table.getLocation()))
            .map(JobKey::jobId);
    return !Stream.concat(runningIds, listStoredIds().stream())
        .allMatch(AutomaticCompactions::isAutomatic);
  }

  /**
   * Returns a test for the snapshots that an open job reads, or passes over at its commit. Returns
   * empty while that is unknown, because a job's planning takes long or its store does not answer.
   */
  Optional<Predicate<Snapshot>> findPinnedSnapshots() {
    // A job whose planning starts later pins this version or a later one, unless it travels in
    // time.
    long firstVersion = table.loadHead().getCurrentVersion();
    if (!awaitPlanning()) {
      return Optional.empty();
    }
    Set<JobKey> keys = new HashSet<>(listKeys(progress -> progress.result() == null));
    listStoredIds().forEach(jobId -> keys.add(new JobKey(table.getLocation(), jobId)));
    Set<Long> snapshotIds = new HashSet<>();
    for (JobKey key : keys) {
      boolean writesTable = key.table().equals(table.getLocation());
      try {
        Job job = findOpenJob(key).orElse(null);
        if (job != null) {
          snapshotIds.addAll(PinnedSnapshots.listSnapshotIds(job));
          if (writesTable) {
            firstVersion = Math.min(firstVersion, job.getPlan().baseVersion());
          }
        }
      } catch (StagewriteException e) {
        if (writesTable) {
          throw e;
        }
        LOGGER.warn("{} cannot be loaded: {}", key.formatLogFields(), Failure.of(e).toSingleLine());
        // A job whose bucket, table or plan is gone can never read its inputs again.
        if (!PERMANENT_CODES.contains(e.getCode())) {
          return Optional.empty();
        }
      }
    }
    long firstPinnedVersion = firstVersion;
    return Optional.of(
        snapshot ->
            snapshot.sequenceNumber() >= firstPinnedVersion
                || snapshotIds.contains(snapshot.snapshotId()));
  }

  private Optional<Job> findOpenJob(JobKey key) {
    Table written = Table.at(table.getEnvironment(), key.table());
    return new JobStateMachine(written, key.jobId())
        .findState()
        .map(JobStateMachine.Observation::state)
        .filter(state -> !state.hasEnded())
        .map(state -> Job.load(written, key.jobId(), state));
  }

  /** Returns whether all jobs that are being planned now have got their plans in time. */
  private boolean awaitPlanning() {
    Predicate<JobProgress> isPlanning = progress -> progress.phase() == JobProgress.Phase.PLANNING;
    Set<JobKey> keys = new HashSet<>(listKeys(isPlanning));
    for (int count = 0; !keys.isEmpty() && count < PLANNING_POLL_LIMIT; count++) {
      table.getEnvironment().sleeper().sleep(PLANNING_POLL_INTERVAL);
      keys.retainAll(listKeys(isPlanning));
    }
    return keys.isEmpty();
  }

  /** Omits refused submissions, which have no batches and may name an unusable table. */
  private List<JobKey> listKeys(Predicate<JobProgress> filter) {
    return coordinator.getStatus().jobs().stream()
        .map(JobStatus::progress)
        .filter(progress -> !progress.hasEnded() || progress.batchCount() > 0)
        .filter(filter)
        .map(JobProgress::key)
        .toList();
  }
}
