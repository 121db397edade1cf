package dev.stagewrite.cluster.coordinator;

import dev.stagewrite.cluster.api.Failure;
import dev.stagewrite.cluster.api.JobKey;
import dev.stagewrite.cluster.api.JobProfile;
import dev.stagewrite.cluster.api.JobProgress;
import dev.stagewrite.cluster.api.JobService;
import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.cluster.api.SubmissionKey;
import dev.stagewrite.cluster.concurrent.TaskRunner;
import dev.stagewrite.cluster.scheduling.EventCounters;
import dev.stagewrite.cluster.scheduling.Scheduler;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.JobState;
import dev.stagewrite.core.job.JobStateMachine;
import dev.stagewrite.core.storage.UserRights;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.planner.QueryExplanation;
import dev.stagewrite.planner.request.QueryRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs the jobs of one coordinator term, or of one in-process run. Thread-safe. */
final class JobManager implements JobService {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(250);
  private static final Duration ADOPTION_CHECK_INTERVAL = Duration.ofMillis(500);

  /** Bounds the lease's size. After a takeover, any older backlog is left to {@code gc}. */
  private static final int REGISTERED_CLEANUP_LIMIT = 256;

  private static final int RUNNING_JOB_LIMIT = 256;
  private static final int RETAINED_JOB_COUNT = 100;

  private static final int COLLECTOR_THREAD_COUNT = 256;

  private static final int ENCODER_THREAD_COUNT = 3;

  private static final int LOADER_THREAD_COUNT = 8;

  /** From this {@code stalledTermCount}, jobs are continued one at a time. */
  private static final int ISOLATED_TERM_COUNT = JobLoader.STALLED_TERM_LIMIT - 3;

  private final TermContext context;
  private final PlannerPools planners;
  private final OutcomeReader outcomes;
  private final AttachmentChecker attachmentChecker;
  private final SubmissionIndex submissions = new SubmissionIndex();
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
    this(environment, tasks, backend, epoch, counters, saveRegistry, rights -> true);
  }

  /** As above, for a coordinator with named users. */
  JobManager(
      Environment environment,
      TaskRunner tasks,
      JobBackend backend,
      long epoch,
      EventCounters counters,
      BooleanSupplier saveRegistry,
      Predicate<UserRights> isGranted) {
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
    this.outcomes = new OutcomeReader(environment);
    this.planners = new PlannerPools(tasks, environment.catalogs());
    this.context =
        new TermContext(
            environment,
            tasks,
            backend,
            scheduler,
            counters,
            tasks.createExecutor("stagewrite-encoder", ENCODER_THREAD_COUNT),
            tasks.createExecutor("stagewrite-collector", COLLECTOR_THREAD_COUNT),
            new CommitQueue(tasks),
            new JobCleaner(environment, tasks, counters, () -> isStopped),
            new JobHistory(
                environment, tasks, counters, () -> saveRegistry.getAsBoolean() && !isStopped),
            saveRegistry,
            isGranted,
            this);
    this.attachmentChecker = new AttachmentChecker(context, planners);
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
    List<ManagedJob> stalledJobs = new ArrayList<>();
    for (JobEntry entry :
        registry.jobs().stream()
            .sorted(Comparator.comparingInt(JobEntry::unfinishedRecoveryCount))
            .toList()) {
      ManagedJob job = new ManagedJob(context, entry, LifecycleState.LOADING);
      jobs.put(entry.key(), job);
      entry
          .submissionIds()
          .forEach(id -> submissions.addSubmission(SubmissionKey.of(entry.key(), id), job));
      if (entry.stalledTermCount() >= ISOLATED_TERM_COUNT) {
        stalledJobs.add(job);
        job.getLoader().scheduleLoadingChecks();
      } else {
        (entry.unfinishedRecoveryCount() == 0 ? loaders : suspectLoader)
            .execute(job.getLoader()::adoptJob);
      }
    }
    stalledJobs.sort(Comparator.comparingInt(job -> job.getEntry().stalledTermCount()));
    adoptSequentially(stalledJobs);
    context.history().restoreHistory(registry);

    registry.uncleanedJobs().forEach(context.cleaner()::scheduleCleanup);
  }

  /** Continues each job once the previous one has made progress, or after a timeout. */
  @SuppressWarnings("FutureReturnValueIgnored") // The action only schedules a task.
  private void adoptSequentially(List<ManagedJob> stalledJobs) {
    if (!stalledJobs.isEmpty() && !isStopped) {
      ManagedJob job = stalledJobs.get(0);
      CompletableFuture<Void> crashWindowEnd = job.getCrashWindowEnd();
      crashWindowEnd.thenRun(() -> adoptSequentially(stalledJobs.subList(1, stalledJobs.size())));
      context
          .tasks()
          .scheduleOnce(
              JobSupervisor.CRASH_WINDOW.plusSeconds(5), () -> crashWindowEnd.complete(null));
      context.runAsync(job.getLoader()::adoptJob);
    }
  }

  @Override
  public JobProgress submitJob(JobSubmission submission) {
    SubmissionKey key = submission.toSubmissionKey();
    ManagedJob existing = jobs.get(submission.toKey());
    boolean mayAttach =
        existing != null && existing.getState().isActive() && submissions.findJob(key).isEmpty();
    // A job that is being opened has no plan to compare, but may already have read its inputs.
    ManagedJob comparedJob =
        existing != null && mayAttach && existing.getState() != LifecycleState.OPENING
            ? existing
            : null;
    if (comparedJob != null && !attachmentChecker.awaitComparison(submission, POLL_TIMEOUT)) {
      return JobProgress.ofEmpty(submission.toKey(), JobProgress.Phase.PLANNING, null);
    }
    // Read after the comparison, which skips a job that has ended.
    boolean hasEndedInStore =
        mayAttach && !submission.shouldRestart() && outcomes.hasEnded(submission.toKey());
    ManagedJob job = findOrStartJob(submission, comparedJob, hasEndedInStore ? existing : null);
    if (submissions.findJob(key).isEmpty()) {
      // It waits for a job that is being opened or loaded. The next poll makes the client resend
      // it.
      job.awaitProgress(POLL_TIMEOUT);
      return JobProgress.ofEmpty(submission.toKey(), JobProgress.Phase.PLANNING, null);
    }
    return awaitOwnOutcome(job);
  }

  /**
   * Attaches a new submission only to {@code comparedJob}, whose inputs and definitions are those
   * of the submission. Never attaches to {@code staleJob}, which another process has ended in the
   * store. That job notices its end by itself, and answers its own clients.
   */
  private ManagedJob findOrStartJob(
      JobSubmission submission, @Nullable ManagedJob comparedJob, @Nullable ManagedJob staleJob) {
    JobEntry entry = JobEntry.of(submission, context.environment().clock().millis());
    SubmissionKey key = submission.toSubmissionKey();
    int slotCount = context.countSlots();
    Executor pool = planners.getPool(submission.query());
    synchronized (jobs) {
      ManagedJob resent = submissions.findJob(key).orElse(null);
      if (resent != null) {
        resent.getEntry().checkResend(entry, key);
        return resent;
      }
      ManagedJob existing = jobs.get(entry.key());
      ManagedJob replaced =
          existing != null && existing.getState().isActive() && !existing.equals(staleJob)
              ? existing
              : null;
      if (replaced == null) {
        checkRunningJobLimit(entry.key());
      } else if (!replaced.admitSubmission(submission)) {
        return replaced;
      } else if (shouldAttach(replaced, entry, submission.shouldRestart())) {
        // A job that is being loaded may have been committed before this submission.
        if (replaced.getState() != LifecycleState.LOADING
            && (replaced.equals(comparedJob) || submission.isResumeOnly())) {
          submissions.addSubmission(key, replaced);
        }
        return replaced;
      }
      ManagedJob created = new ManagedJob(context, entry, LifecycleState.OPENING);
      jobs.remove(entry.key());
      jobs.put(entry.key(), created);
      submissions.addSubmission(key, created);
      if (replaced != null) {
        replaced.stopJob();
        if (replaced.getState() == LifecycleState.STOPPED) {
          submissions.transferSubmissions(replaced, created);
        }
      }
      evictEndedJobs();
      if (isStopped) {
        created.stopJob();
      } else {
        created.getLoader().scheduleOpening(pool, existing, submission, slotCount);
      }
      return created;
    }
  }

  /** Returns false if the submission of {@code entry} replaces {@code active}, or refuses it. */
  private static boolean shouldAttach(ManagedJob active, JobEntry entry, boolean shouldRestart) {
    // A successor can resume a job that its predecessor has already reported as staged.
    if (active.getEntry().isCommittedBy(entry)
        && (shouldRestart || active.getState() != LifecycleState.OPENING)) {
      return false;
    }
    active.getEntry().checkSameSubmission(entry);
    return !shouldRestart;
  }

  private void checkRunningJobLimit(JobKey key) {
    // A check belongs to a job that was admitted, and that cannot end without it.
    if (!context.cleaner().listCheckJobs().contains(key)
        && listJobs().stream().filter(job -> job.getState().isActive()).count()
            >= RUNNING_JOB_LIMIT) {
      throw new JobLimitException(key.jobId(), RUNNING_JOB_LIMIT);
    }
  }

  @Override
  public JobProgress awaitSubmission(SubmissionKey key) {
    return key.submissionId() == null
        ? awaitJobOutcome(key.toJobKey())
        : submissions
            .findJob(key)
            .map(this::answerPoll)
            .orElseGet(() -> outcomes.describeUnknownSubmission(key));
  }

  private JobProgress answerPoll(ManagedJob job) {
    job.recordClientPoll();
    return awaitOwnOutcome(job);
  }

  /** Answers a client that submitted {@code job}, or attached to it. */
  private JobProgress awaitOwnOutcome(ManagedJob job) {
    return awaitOutcome(job)
        .orElseGet(
            () ->
                JobProgress.ofEmpty(
                    job.getKey(),
                    JobProgress.Phase.FAILED,
                    OutcomeReader.describeDeletion(job.getKey())));
  }

  /** Answers a client that asks for whichever job has the id. */
  private JobProgress awaitJobOutcome(JobKey key) {
    ManagedJob job = jobs.get(key);
    if (job == null || (job.getState() == LifecycleState.STOPPED && !isStopped)) {
      return outcomes.confirmCommit(outcomes.readJobOutcome(key));
    }
    return outcomes.confirmCommit(
        awaitOutcome(job)
            // A refused submission must not hide an earlier job with the same id.
            .filter(
                progress ->
                    !progress.hasEnded()
                        || job.getState() != LifecycleState.REFUSED
                        || outcomes.findState(key).isEmpty())
            .orElseGet(() -> outcomes.readJobOutcome(key)));
  }

  /** Returns empty if {@code job} has ended, and the store no longer has it. */
  private Optional<JobProgress> awaitOutcome(ManagedJob job) {
    boolean wasActive = job.getState().isActive();
    JobProgress progress = job.awaitProgress(POLL_TIMEOUT);
    // A latency means that this coordinator committed the job. If it did so during the current
    // request, the waiting client is answered without a read of the table.
    if (!progress.hasEnded() || (wasActive && progress.commitLatencyMillis() > 0)) {
      return Optional.of(progress);
    }
    if (OutcomeReader.isJobOpen(progress) && (!job.deregisterJob() || isStopped)) {
      throw StagewriteException.of(
          ErrorCode.STORE_UNAVAILABLE,
          "Job '%s' continues on the next active coordinator",
          job.getKey().jobId());
    }
    if (job.getState() == LifecycleState.REFUSED) {
      return Optional.of(progress);
    }
    return wasActive && progress.result() != null
        ? Optional.of(outcomes.detectRollback(progress))
        : outcomes.refreshOutcome(job.getEntry(), progress);
  }

  @Override
  public QueryExplanation explainQuery(QueryRequest request) {
    return explainQuery(request, null);
  }

  QueryExplanation explainQuery(QueryRequest request, @Nullable UserRights rights) {
    return context.backend().explainQuery(request, context.countSlots(), rights);
  }

  JobRegistry getRegistry() {
    // No thread of a successor would wait for a check's job, so it is cleaned and not continued.
    List<JobKey> checkJobs = context.cleaner().listCheckJobs();
    return context
        .history()
        .createRegistry(
            listJobs().stream()
                .filter(
                    job -> job.getState() != LifecycleState.OPENING && job.getState().isActive())
                .filter(job -> !checkJobs.contains(job.getKey()))
                .map(job -> job.createRegistryEntry(submissions.listIds(job)))
                .toList(),
            Stream.concat(
                    context.cleaner().listBacklog(REGISTERED_CLEANUP_LIMIT).stream(),
                    checkJobs.stream())
                .toList());
  }

  List<JobStatus> getJobStatuses() {
    Map<JobKey, JobStatus> statuses = new LinkedHashMap<>();
    context
        .history()
        .listStatuses()
        .forEach(status -> statuses.put(status.progress().key(), status));
    for (ManagedJob job : listJobs()) {
      JobStatus status = job.getStatus();
      // A submission that ran nothing must not hide the figures of the one that did.
      boolean isRepetition =
          statuses.containsKey(job.getKey())
              && (job.getState() == LifecycleState.REFUSED
                  || status.progress().isAlreadyCommitted());
      if (job.getState() != LifecycleState.STOPPED && !isRepetition) {
        statuses.remove(job.getKey());
        statuses.put(job.getKey(), status);
      }
    }
    return List.copyOf(statuses.values());
  }

  JobProfile getProfile(JobKey key) {
    ManagedJob job = jobs.get(key);
    if (job != null
        && job.getState() == LifecycleState.REFUSED
        && outcomes.findState(key).isEmpty()) {
      JobStatus status = job.getStatus();
      return JobProfile.ofOutcome(
          status.progress(),
          job.getSql(),
          status.submittedAtMillis(),
          status.elapsedMillis(),
          status.elapsedMillis());
    }
    return Optional.ofNullable(job)
        .flatMap(ManagedJob::captureActiveProfile)
        .map(Supplier::get)
        .orElseGet(() -> outcomes.refreshProfile(context.history().readProfile(key)));
  }

  /** Aborts a job unless it has committed, and returns its outcome. */
  @Override
  public JobProgress abortJob(JobKey key) {
    ManagedJob job = jobs.get(key);
    Table table = Table.at(context.environment(), key.table());
    String reason = "a client requested it";
    if (job != null && job.getState() == LifecycleState.OPENING) {
      Optional<Failure> refusal = context.abortUnopenedJob(job.getEntry(), reason);
      if (refusal.isPresent()) {
        job.endWithFailure(refusal.get());
        return job.getProgress();
      }
    }
    JobState state = new JobStateMachine(table, key.jobId()).abortJob(reason);
    // A submission that is being opened finds a commit itself, after comparing the options.
    if (job != null
        && job.getState().isActive()
        && (state.result() == null
            || (job.getState() != LifecycleState.OPENING && job.getEntry().hasOptionsOf(state)))) {
      job.endJob(job.getProgress().withOutcome(state));
    } else {
      context.cleaner().scheduleCleanup(key);
    }
    return outcomes.detectRollback(
        JobProgress.ofEmpty(key, JobProgress.Phase.FAILED, null).withOutcome(state));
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
