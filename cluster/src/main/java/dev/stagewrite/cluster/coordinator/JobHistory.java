package dev.stagewrite.cluster.coordinator;

import dev.stagewrite.cluster.api.Failure;
import dev.stagewrite.cluster.api.JobKey;
import dev.stagewrite.cluster.api.JobProfile;
import dev.stagewrite.cluster.api.JobProgress;
import dev.stagewrite.cluster.api.StageProfile;
import dev.stagewrite.cluster.api.StageProgress;
import dev.stagewrite.cluster.concurrent.TaskRunner;
import dev.stagewrite.cluster.scheduling.EventCounters;
import dev.stagewrite.cluster.scheduling.ScheduleStatus;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.commit.StagedTotals;
import dev.stagewrite.core.job.JobStateMachine;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.storage.StoredObject;
import dev.stagewrite.core.storage.WriteCondition;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.Table;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores the profiles of stopped jobs, and passes the latest outcomes to a successor. Thread-safe.
 */
final class JobHistory {
  private static final Logger LOGGER = LoggerFactory.getLogger(JobHistory.class);
  private static final int JOB_LIMIT = 100;
  private static final int TABLE_LIMIT = 200;

  private final Environment environment;
  private final TaskRunner tasks;
  private final EventCounters counters;
  private final BooleanSupplier confirmTerm;
  private final Map<JobKey, FutureTask<JobProfile>> pendingWrites = new ConcurrentHashMap<>();

  /** Oldest first. The status of a predecessor's job is empty until its profile has been read. */
  private final Map<JobKey, Optional<JobStatus>> statuses = new LinkedHashMap<>();

  private final Map<String, Long> lastCommitMillisByTable = new LinkedHashMap<>();

  /** {@code confirmTerm} renews the lease, and returns whether this term continues. */
  JobHistory(
      Environment environment,
      TaskRunner tasks,
      EventCounters counters,
      BooleanSupplier confirmTerm) {
    this.confirmTerm = confirmTerm;
    this.environment = environment;
    this.tasks = tasks;
    this.counters = counters;
  }

  /** Reads the outcomes of a predecessor's jobs in the background. */
  synchronized void restoreHistory(JobRegistry registry) {
    lastCommitMillisByTable.putAll(registry.lastCommitMillisByTable());
    Executor reader = tasks.createExecutor("stagewrite-history", 1);
    for (JobKey key : registry.endedJobs()) {
      statuses.put(key, Optional.empty());
      reader.execute(() -> restoreStatus(key));
    }
  }

  private void restoreStatus(JobKey key) {
    try {
      JobProfile profile = readProfile(key);
      List<StageProgress> stages = profile.stages().stream().map(StageProfile::toProgress).toList();
      JobProgress progress =
          JobProgress.ofStaged(
              key,
              profile.phase(),
              stages,
              new StagedTotals(
                  stages.stream().mapToInt(StageProgress::stagedBatchCount).sum(), 0, 0, 0),
              profile.stages().stream()
                  .flatMap(stage -> stage.retryCountsByCause().entrySet().stream())
                  .collect(
                      Collectors.toMap(
                          Map.Entry::getKey, Map.Entry::getValue, Integer::sum, TreeMap::new)));
      JobStatus status =
          new JobStatus(
              profile.result() == null
                  ? progress.withPhase(profile.phase(), profile.failure())
                  : progress.withResult(profile.result(), 0),
              ScheduleStatus.EMPTY,
              profile.submittedAtMillis(),
              profile.durationMillis());
      synchronized (this) {
        statuses.replace(key, Optional.empty(), Optional.of(status));
      }
    } catch (StagewriteException e) {
      LOGGER.debug("{} has no readable profile: {}", key.formatLogFields(), e.getMessage());
    }
  }

  /**
   * Adds a job that stopped, and stores its profile in the background. {@code profiler} may block.
   */
  synchronized void addJob(JobStatus status, Supplier<JobProfile> profiler) {
    JobKey key = status.progress().key();
    putLast(statuses, key, Optional.of(status), JOB_LIMIT);
    if (status.progress().result() != null) {
      putLast(
          lastCommitMillisByTable, key.table().uri(), environment.clock().millis(), TABLE_LIMIT);
    }
    FutureTask<JobProfile> write = new FutureTask<>(() -> writeProfile(profiler.get()));
    pendingWrites.put(key, write);
    tasks.scheduleOnce(
        Duration.ZERO,
        () -> {
          write.run();
          pendingWrites.remove(key, write);
        });
  }

  private JobProfile writeProfile(JobProfile profile) {
    profile.stages().stream()
        .filter(
            stage ->
                stage.status() == StageProgress.Status.FINISHED && stage.measuredBatchCount() > 0)
        .forEach(
            stage ->
                counters.addDuration(
                    EventCounters.Timing.STAGE, Duration.ofMillis(stage.durationMillis())));
    JobKey key = profile.key();
    Table table = Table.at(environment, key.table());
    try {
      // A job whose table was dropped must leave nothing.
      if (new JobStateMachine(table, key.jobId()).findState().isPresent()) {
        storeProfile(table, profile);
      }
    } catch (StagewriteException e) {
      LOGGER.warn(
          "{} profile was not stored: {}", key.formatLogFields(), Failure.of(e).toSingleLine());
    }
    return profile;
  }

  private void storeProfile(Table table, JobProfile profile) {
    Location location = table.getLayout().getProfile(profile.key().jobId());
    Payload payload = Payload.of(JobProfile.FORMAT.encodeRecord(profile));
    WriteCondition condition = WriteCondition.IF_ABSENT;
    while (table.getStore().putObject(location, payload, condition).isEmpty()) {
      StoredObject stored = table.getStore().getObject(location).orElse(null);
      if (stored == null || !shouldReplace(stored, location, profile)) {
        return;
      }
      condition = WriteCondition.ifUnchanged(stored.etag());
    }
  }

  /**
   * The profile of the run that committed the job is final. Any other is replaced only by that run,
   * or by the lease's holder: a former holder does not know what ran after it.
   */
  private boolean shouldReplace(StoredObject stored, Location location, JobProfile profile) {
    try {
      JobProfile previous = JobProfile.FORMAT.decodeRecord(stored.content(), location);
      if (isComplete(previous) && Objects.equals(previous.result(), profile.result())) {
        return false;
      }
    } catch (StagewriteException e) {
      LOGGER.debug("Replacing the unreadable profile {}", location, e);
    }
    return isComplete(profile) || confirmTerm.getAsBoolean();
  }

  private static boolean isComplete(JobProfile profile) {
    return profile.result() != null
        && profile.stages().stream()
            .allMatch(stage -> stage.status() == StageProgress.Status.FINISHED);
  }

  /** Returns the profile of a job that has stopped. */
  JobProfile readProfile(JobKey key) {
    FutureTask<JobProfile> write = pendingWrites.get(key);
    return write == null
        ? JobProfile.readProfile(Table.at(environment, key.table()), key.jobId())
        : finishWrite(write);
  }

  /** Returns once no profile is being stored. */
  void finishWrites() {
    pendingWrites.values().forEach(JobHistory::finishWrite);
  }

  private static JobProfile finishWrite(FutureTask<JobProfile> write) {
    write.run();
    try {
      return write.get();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new StagewriteException(ErrorCode.FAILURE, "Interrupted while storing a profile", e);
    } catch (ExecutionException e) {
      throw new StagewriteException(
          ErrorCode.FAILURE, "Cannot create a profile: " + e.getCause(), e);
    }
  }

  synchronized List<JobStatus> listStatuses() {
    return statuses.values().stream().flatMap(Optional::stream).toList();
  }

  synchronized JobRegistry createRegistry(List<JobEntry> jobs, List<JobKey> uncleanedJobs) {
    return new JobRegistry(
        jobs,
        uncleanedJobs,
        List.copyOf(statuses.keySet()),
        new LinkedHashMap<>(lastCommitMillisByTable));
  }

  private static <K, V> void putLast(Map<K, V> map, K key, V value, int sizeLimit) {
    map.remove(key);
    map.put(key, value);
    if (map.size() > sizeLimit) {
      map.remove(map.keySet().iterator().next());
    }
  }
}
