package dev.stagewrite.cluster.coordinator;

import dev.stagewrite.cluster.api.Failure;
import dev.stagewrite.cluster.api.JobKey;
import dev.stagewrite.cluster.api.JobProfile;
import dev.stagewrite.cluster.api.JobProgress;
import dev.stagewrite.cluster.api.JobService;
import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.cluster.concurrent.TaskRunner;
import dev.stagewrite.cluster.scheduling.EventCounters;
import dev.stagewrite.cluster.scheduling.JobSchedule;
import dev.stagewrite.cluster.scheduling.Scheduler;
import dev.stagewrite.cluster.scheduling.WorkerStatus;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.CommitResult;
import dev.stagewrite.core.job.JobState;
import dev.stagewrite.core.job.JobStateMachine;
import dev.stagewrite.core.status.JobInspector;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.query.QueryRequest;
import dev.stagewrite.query.planner.QueryExplanation;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Runs the jobs of one coordinator term, or of one in-process run. Thread-safe. */
final class JobManager implements JobService {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(250);
  private static final Duration ADOPTION_CHECK_INTERVAL = Duration.ofMillis(500);

  /** Bounds the lease's size. After a takeover, any older backlog is left to {@code gc}. */
  private static final int REGISTERED_CLEANUP_LIMIT = 256;

  private static final int RUNNING_JOB_LIMIT = 256;
  private static final int RETAINED_JOB_COUNT = 100;

  /** The attempts that are running when dispatch pauses still report their records. */
  private static final int COLLECTOR_THREAD_COUNT = 2 * JobSchedule.COLLECTION_LIMIT;

  private static final int ENCODER_THREAD_COUNT = 3;
  private static final int PLANNER_THREAD_COUNT = 32;
  private static final int LOADER_THREAD_COUNT = 8;
  private final TermContext context;
  private final Executor planners;
  private volatile boolean isStopped;

  /** In the order of submission. */
  private final Map<JobKey, ManagedJob> jobs = Collections.synchronizedMap(new LinkedHashMap<>());

  /**
   * Starts a term. {@code saveRegistry} stores {@link #getRegistry()} and returns whether it could.
   */
  JobManager(
      Environment environment,
      TaskRunner tasks,
      JobBackend backend,
      long epoch,
      EventCounters counters,
      BooleanSupplier saveRegistry) {
    Scheduler scheduler =
        new Scheduler(
            epoch,
            tasks::getNanos,
            counters,
            key ->
                tasks.scheduleOnce(
                    Duration.ZERO,
                    () ->
                        Optional.ofNullable(jobs.get(key))
                            .ifPresent(ManagedJob::countZombieWrite)));
    this.planners = tasks.createExecutor("stagewrite-planner", PLANNER_THREAD_COUNT);
    this.context =
        new TermContext(
            environment,
            tasks,
            backend,
            scheduler,
            counters,
            tasks.createExecutor("stagewrite-encoder", ENCODER_THREAD_COUNT),
            tasks.createExecutor("stagewrite-collector", COLLECTOR_THREAD_COUNT),
            new JobCleaner(environment, tasks, counters, () -> isStopped),
            new JobHistory(environment, tasks, counters),
            saveRegistry,
            this);
    tasks.scheduleRepeatedly(Scheduler.TICK_INTERVAL, () -> isStopped, scheduler::runTick);
    tasks.scheduleRepeatedly(
        ADOPTION_CHECK_INTERVAL,
        () -> isStopped,
        () -> scheduler.cancelUnadoptedAttempts(listLoadingJobs()));
  }

  Scheduler getScheduler() {
    return context.scheduler();
  }

  /**
   * Continues the work of a predecessor in the background. Jobs that were loading when it stopped
   * load one at a time, so that a further stop counts against only one of them.
   */
  void recoverJobs(JobRegistry registry) {
    Executor loaders = context.tasks().createExecutor("stagewrite-loader", LOADER_THREAD_COUNT);
    Executor suspectLoader = context.tasks().createExecutor("stagewrite-suspect-loader", 1);
    for (JobEntry entry :
        registry.jobs().stream()
            .sorted(Comparator.comparingInt(JobEntry::unfinishedRecoveryCount))
            .toList()) {
      ManagedJob job = new ManagedJob(context, entry, LifecycleState.LOADING);
      jobs.put(entry.key(), job);
      (entry.unfinishedRecoveryCount() == 0 ? loaders : suspectLoader).execute(job::recoverJob);
    }
    context.history().restoreHistory(registry);
    registry.uncleanedJobs().forEach(context.cleaner()::scheduleCleanup);
  }

  @Override
  public JobProgress submitJob(JobSubmission submission) {
    ManagedJob job = findOrStartJob(submission);
    JobProgress progress = job.awaitProgress(POLL_TIMEOUT);
    if (progress.hasEnded() && job.getState() == LifecycleState.REFUSED) {
      // A refused submission must not hide an earlier job with the same id.
      jobs.remove(submission.toKey(), job);
    }
    return detectRollback(progress, true);
  }

  private ManagedJob findOrStartJob(JobSubmission submission) {
    JobEntry entry = JobEntry.of(submission, context.environment().clock().millis());
    int slotCount = countSlots();
    synchronized (jobs) {
      ManagedJob existing = jobs.get(entry.key());
      if (existing != null && existing.getState().isActive()) {
        boolean isOpening = existing.getState() == LifecycleState.OPENING;
        // A successor can resume a job that its predecessor has already reported as staged.
        if (isOpening || !existing.getEntry().isCommittedBy(entry)) {
          existing.getEntry().checkSameSubmission(entry);
          // A restart that finds its job being planned is a resent request.
          if (!submission.shouldRestart() || isOpening) {
            return existing;
          }
        }
        existing.stopJob();
      } else if (jobs.values().stream()
              .map(ManagedJob::getState)
              .filter(state -> state.isActive() && state != LifecycleState.LOADING)
              .count()
          >= RUNNING_JOB_LIMIT) {
        throw StagewriteException.of(
            ErrorCode.FAILURE,
            "Job '%s' was refused: the cluster already runs its limit of %d jobs",
            entry.key().jobId(),
            RUNNING_JOB_LIMIT);
      }
      ManagedJob created = new ManagedJob(context, entry, LifecycleState.OPENING);
      jobs.remove(entry.key());
      jobs.put(entry.key(), created);
      evictEndedJobs();
      if (isStopped) {
        created.stopJob();
      } else {
        planners.execute(() -> created.openJob(submission, slotCount));
      }
      return created;
    }
  }

  @Override
  public JobProgress awaitProgress(JobKey key) {
    ManagedJob job = jobs.get(key);
    boolean wasActive = job != null && job.getState().isActive();
    return detectRollback(findProgress(key), wasActive);
  }

  /**
   * The commit stands whatever this read finds, so an unavailable store leaves it COMMITTED.
   *
   * @param wasActive whether the job was active on this coordinator during the current request
   */
  private JobProgress detectRollback(JobProgress progress, boolean wasActive) {
    CommitResult result = progress.result();
    // A latency means that this coordinator committed the job. If it did so during the current
    // request, the waiting client is answered without a read of the table.
    if (result == null || (wasActive && progress.commitLatencyMillis() > 0)) {
      return progress;
    }
    try {
      return Table.at(context.environment(), progress.key().table())
              .loadHead()
              .isRolledBack(result.version())
          ? progress.withPhase(JobProgress.Phase.ROLLED_BACK, null)
          : progress;
    } catch (StagewriteException e) {
      return progress;
    }
  }

  private JobProgress findProgress(JobKey key) {
    ManagedJob job = jobs.get(key);
    JobProgress known = job == null ? null : job.awaitProgress(POLL_TIMEOUT);
    // Another process can still end a job that is staged, or that stopped after it was opened.
    if (job != null
        && known != null
        && (!known.hasEnded()
            || known.result() != null
            || job.getState() == LifecycleState.REFUSED)) {
      return known;
    }
    JobProgress progress =
        known != null
            ? known
            : JobProgress.ofEmpty(
                key,
                JobProgress.Phase.NOT_RUNNING,
                new Failure(
                    ErrorCode.INVALID_INPUT,
                    "Job '"
                        + key.jobId()
                        + "' of table "
                        + key.table()
                        + " is not running on this cluster. To start or resume it, use 'stagewrite run' with this --job-id"));
    Table table = Table.at(context.environment(), key.table());
    try {
      return new JobStateMachine(table, key.jobId())
          .findState()
          .flatMap(existing -> new JobInspector(table).findOutcome(key.jobId()))
          .map(progress::withOutcome)
          .orElse(progress);
    } catch (StagewriteException e) {
      // Any other code would tell the client that nothing was published.
      Failure failure = progress.failure();
      if (failure != null && failure.code() == ErrorCode.OUTCOME_UNKNOWN) {
        return progress;
      }
      throw e;
    }
  }

  @Override
  public QueryExplanation explainQuery(QueryRequest request) {
    return context.backend().explainQuery(request, countSlots());
  }

  JobRegistry getRegistry() {
    return context
        .history()
        .createRegistry(
            listJobs().stream()
                .filter(
                    job -> job.getState() != LifecycleState.OPENING && job.getState().isActive())
                .map(ManagedJob::getEntry)
                .toList(),
            context.cleaner().listBacklog(REGISTERED_CLEANUP_LIMIT));
  }

  List<JobStatus> getJobStatuses() {
    List<ManagedJob> known = listJobs();
    Set<JobKey> keys = known.stream().map(ManagedJob::getKey).collect(Collectors.toSet());
    return Stream.concat(
            context.history().listStatuses().stream()
                .filter(status -> !keys.contains(status.progress().key())),
            known.stream().map(ManagedJob::getStatus))
        .toList();
  }

  JobProfile getProfile(JobKey key) {
    return Optional.ofNullable(jobs.get(key))
        .flatMap(ManagedJob::captureActiveProfile)
        .map(Supplier::get)
        .orElseGet(() -> context.history().readProfile(key));
  }

  /** Aborts a job unless it has committed, and returns its outcome. */
  @Override
  public JobProgress abortJob(JobKey key) {
    ManagedJob job = jobs.get(key);
    if (job != null && job.getState() == LifecycleState.OPENING) {
      // The job has no state yet. This code makes the client repeat its request.
      throw StagewriteException.of(
          ErrorCode.STORE_UNAVAILABLE, "Job '%s' is still being planned", key.jobId());
    }
    JobState state =
        new JobStateMachine(Table.at(context.environment(), key.table()), key.jobId())
            .abortJob("a client requested it");
    if (job != null && job.getState().isActive()) {
      job.endJob(job.getProgress().withOutcome(state));
    } else {
      context.cleaner().scheduleCleanup(key);
    }
    return detectRollback(
        JobProgress.ofEmpty(key, JobProgress.Phase.FAILED, null).withOutcome(state), false);
  }

  /** Stores the profiles and runs the cleanups that are due, in the calling thread. */
  void cleanEndedJobs() {
    context.history().finishWrites();
    context.cleaner().cleanBacklog();
  }

  /** Ends the term. Its jobs stay as they are in the store. */
  void stopManager() {
    isStopped = true;
    context.scheduler().stopScheduling();

    listJobs().forEach(ManagedJob::stopJob);
  }

  private int countSlots() {
    return context.scheduler().getWorkers().stream().mapToInt(WorkerStatus::slotCount).sum();
  }

  private List<ManagedJob> listJobs() {
    synchronized (jobs) {
      return List.copyOf(jobs.values());
    }
  }

  private Set<JobKey> listLoadingJobs() {
    return listJobs().stream()
        .filter(
            job ->
                job.getState() == LifecycleState.OPENING
                    || job.getState() == LifecycleState.LOADING)
        .map(ManagedJob::getKey)
        .collect(Collectors.toSet());
  }

  private void evictEndedJobs() {
    List<ManagedJob> endedJobs =
        jobs.values().stream().filter(job -> !job.getState().isActive()).toList();
    endedJobs
        .subList(0, Math.max(0, endedJobs.size() - RETAINED_JOB_COUNT))
        .forEach(job -> jobs.remove(job.getKey()));
  }
}
