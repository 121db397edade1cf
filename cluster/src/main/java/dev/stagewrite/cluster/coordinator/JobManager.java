package dev.stagewrite.cluster.coordinator;

import dev.stagewrite.cluster.api.Failure;
import dev.stagewrite.cluster.api.JobKey;
import dev.stagewrite.cluster.api.JobProgress;
import dev.stagewrite.cluster.api.JobService;
import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.cluster.concurrent.ThreadPools;
import dev.stagewrite.cluster.scheduling.EventCounters;
import dev.stagewrite.cluster.scheduling.JobSchedule;
import dev.stagewrite.cluster.scheduling.Scheduler;
import dev.stagewrite.cluster.scheduling.WorkerStatus;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Parallelism;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.CommitResult;
import dev.stagewrite.core.job.JobStateMachine;
import dev.stagewrite.core.status.JobInspector;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.query.QueryRequest;
import dev.stagewrite.query.plan.PlanningEngineCache;
import dev.stagewrite.query.plan.QueryExplanation;
import dev.stagewrite.query.plan.QueryPlanner;
import java.time.Duration;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.BooleanSupplier;

/** Runs the jobs of one coordinator term, or of one in-process run. Thread-safe. */
final class JobManager implements JobService {
  private static final int CLEANER_THREAD_COUNT = 4;
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(250);
  private static final Duration STATE_CHECK_INTERVAL = Duration.ofSeconds(1);

  /** Lets the losing attempts of an ended job finish, so that one cleanup finds their files. */
  private static final Duration CLEANUP_DELAY = Duration.ofSeconds(2);

  private static final int RUNNING_JOB_LIMIT = 256;
  private static final int RETAINED_JOB_COUNT = 100;

  /** The attempts that are running when dispatch pauses still report their records. */
  private static final int COLLECTOR_THREAD_COUNT = 2 * JobSchedule.COLLECTION_LIMIT;

  private static final int ENCODER_THREAD_COUNT = 3;
  private static final int PLANNER_THREAD_COUNT = 32;
  private final TermContext context;
  private final BooleanSupplier saveRegistry;
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Parallelism.createThreadFactory("stagewrite-scheduler"));
  private final Executor cleaners =
      ThreadPools.createBoundedExecutor("stagewrite-cleaner", CLEANER_THREAD_COUNT);
  private final Executor planners =
      ThreadPools.createBoundedExecutor("stagewrite-planner", PLANNER_THREAD_COUNT);

  /** In the order of submission. */
  private final Map<JobKey, ManagedJob> jobs = Collections.synchronizedMap(new LinkedHashMap<>());

  /**
   * Starts a term. {@code saveRegistry} stores {@link #getJobEntries()} and returns whether it
   * could.
   */
  JobManager(
      Environment environment, long epoch, EventCounters counters, BooleanSupplier saveRegistry) {
    this.saveRegistry = saveRegistry;
    Scheduler scheduler =
        new Scheduler(
            epoch,
            System::nanoTime,
            counters,
            key -> Optional.ofNullable(jobs.get(key)).ifPresent(ManagedJob::countZombieWrite));
    this.context =
        new TermContext(
            environment,
            scheduler,
            counters,
            ThreadPools.createBoundedExecutor("stagewrite-encoder", ENCODER_THREAD_COUNT),
            ThreadPools.createBoundedExecutor("stagewrite-collector", COLLECTOR_THREAD_COUNT),
            new PlanningEngineCache());
    ThreadPools.scheduleRepeatedly(timer, Scheduler.TICK_INTERVAL, scheduler::runTick);
    ThreadPools.scheduleRepeatedly(
        timer, STATE_CHECK_INTERVAL, () -> listJobs().forEach(ManagedJob::checkState));
  }

  Scheduler getScheduler() {
    return context.scheduler();
  }

  /** Continues the jobs of a predecessor in the background. */
  void recoverJobs(List<JobEntry> entries) {
    for (JobEntry entry : entries) {
      ManagedJob job = new ManagedJob(context, entry, this::scheduleCleanup);
      job.markRegistered();
      jobs.put(entry.key(), job);
      planners.execute(job::recoverJob);
    }
  }

  @Override
  public JobProgress submitJob(JobSubmission submission) {
    JobEntry entry = JobEntry.of(submission);
    int slotCount = countSlots();
    ManagedJob job;
    synchronized (jobs) {
      ManagedJob existing = jobs.get(entry.key());
      if (existing != null && !existing.hasEnded()) {
        existing.checkSameSubmission(entry);
        job = existing;
      } else {
        if (jobs.values().stream().filter(other -> !other.hasEnded()).count()
            >= RUNNING_JOB_LIMIT) {
          throw StagewriteException.of(
              ErrorCode.FAILURE,
              "Job '%s' was refused: the cluster already runs its limit of %d jobs",
              entry.key().jobId(),
              RUNNING_JOB_LIMIT);
        }
        ManagedJob created = new ManagedJob(context, entry, this::scheduleCleanup);
        jobs.remove(entry.key());
        jobs.put(entry.key(), created);
        evictEndedJobs();
        planners.execute(() -> created.openJob(submission.query(), slotCount, saveRegistry));
        job = created;
      }
    }
    JobProgress progress = job.awaitProgress(POLL_TIMEOUT);
    if (progress.hasEnded() && !job.isOpened()) {
      // A refused submission must not hide an earlier job with the same id.
      jobs.remove(entry.key(), job);
    }
    return detectRollback(progress);
  }

  @Override
  public JobProgress awaitProgress(JobKey key) {
    return detectRollback(findProgress(key));
  }

  /** The commit stands whatever this read finds, so an unavailable store leaves it COMMITTED. */
  private JobProgress detectRollback(JobProgress progress) {
    CommitResult result = progress.result();
    // A latency means that this coordinator committed the job, and a waiting client needs no
    // further request.
    if (result == null || progress.commitLatencyMillis() > 0) {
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
        && (!known.hasEnded() || known.result() != null || !job.isOpened())) {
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
    return new JobStateMachine(table, key.jobId())
        .findState()
        .flatMap(existing -> new JobInspector(table).findOutcome(key.jobId()))
        .map(state -> ManagedJob.applyOutcome(progress, state))
        .orElse(progress);
  }

  @Override
  public QueryExplanation explainQuery(QueryRequest request) {
    return new QueryPlanner(context.environment(), countSlots(), context.planningEngines())
        .explainQuery(request);
  }

  List<JobEntry> getJobEntries() {
    return listJobs().stream().flatMap(job -> job.findEntry().stream()).toList();
  }

  List<JobStatus> getJobStatuses() {
    return listJobs().stream().map(ManagedJob::getStatus).toList();
  }

  /** Runs the cleanups that are due, in the calling thread. */
  void cleanEndedJobs() {
    listJobs().forEach(ManagedJob::cleanJob);
  }

  /** Ends the term. Its jobs stay as they are in the store. */
  void stopManager() {
    context.scheduler().stopScheduling();
    context.planningEngines().close();
    timer.shutdownNow();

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

  private void evictEndedJobs() {
    Iterator<ManagedJob> oldestFirst = jobs.values().iterator();
    long excessCount =
        jobs.values().stream().filter(ManagedJob::hasEnded).count() - RETAINED_JOB_COUNT;
    while (excessCount > 0 && oldestFirst.hasNext()) {
      ManagedJob job = oldestFirst.next();
      if (job.hasEnded() && !job.isCleanupDue()) {
        oldestFirst.remove();
        excessCount--;
      }
    }
  }

  private void scheduleCleanup(ManagedJob job) {
    ThreadPools.scheduleOnce(timer, CLEANUP_DELAY, () -> cleaners.execute(job::cleanJob));
  }
}
