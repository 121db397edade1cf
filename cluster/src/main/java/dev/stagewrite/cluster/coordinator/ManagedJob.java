package dev.stagewrite.cluster.coordinator;

import dev.stagewrite.cluster.api.Failure;
import dev.stagewrite.cluster.api.JobKey;
import dev.stagewrite.cluster.api.JobProfile;
import dev.stagewrite.cluster.api.JobProgress;
import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.cluster.scheduling.EventCounters;
import dev.stagewrite.cluster.scheduling.ScheduleStatus;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.job.CommitResult;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobState;
import dev.stagewrite.core.job.JobStateMachine;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.planner.QueryJobOpener;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The state machine of one job in a coordinator term, from its submission or recovery until its
 * outcome. Thread-safe; no request is sent under its monitor.
 */
final class ManagedJob implements StageTracker.Owner {
  /**
   * The coordinators that may stop while they load a job, before the next one suspends it. Loading
   * takes seconds, so unrelated crashes rarely coincide with it.
   */
  static final int UNFINISHED_RECOVERY_LIMIT = 3;

  /**
   * As above, for coordinators that stop while they collect a job's records or commit it. It is
   * higher, because that takes much longer.
   */
  static final int STALLED_TERM_LIMIT = 8;

  /** A job that sends this coordinator no record for so long is not what stops it later. */
  static final Duration CRASH_WINDOW = Duration.ofSeconds(30);

  private static final Logger LOGGER = LoggerFactory.getLogger(ManagedJob.class);
  private static final Duration STATE_CHECK_INTERVAL = Duration.ofSeconds(1);

  /** Counts only restarts without progress, and exceeds what one series of lost workers causes. */
  private static final int RELOAD_LIMIT = 10;

  private final TermContext context;
  private final JobKey key;

  private final CountDownLatch endLatch = new CountDownLatch(1);
  private final AtomicInteger zombieWriteCount = new AtomicInteger();

  private volatile LifecycleState state;
  private volatile JobEntry entry;

  /** The restarts of stages since one found more batches staged than every earlier restart. */
  private int reloadCount;

  private long maximumStagedBatchCount;

  /** Completes once a stop of this coordinator no longer counts against the job. */
  private final CompletableFuture<Void> crashWindowEnd = new CompletableFuture<>();

  /** Whether the stored registry may have an entry of this job, or of one that it replaced. */
  private volatile boolean mayBeRegistered;

  /** Completes once no planner works for this submission, or for an earlier one of the job. */
  private volatile CompletableFuture<Void> opening = CompletableFuture.completedFuture(null);

  /** Null for a job that a predecessor started. */
  private volatile @Nullable JobSubmission submission;

  private volatile List<String> warnings = List.of();

  /** Present in REGISTERING, RUNNING and COMMITTING. */
  private volatile @Nullable StageTracker tracker;

  /** Present in ENDED and REFUSED. */
  private volatile @Nullable JobStatus finalStatus;

  /** {@code state} is OPENING for a submission, and LOADING for an entry of the registry. */
  ManagedJob(TermContext context, JobEntry entry, LifecycleState state) {
    this.context = context;
    this.key = entry.key();
    this.entry = entry;
    this.state = state;
    this.mayBeRegistered = state == LifecycleState.LOADING;

    if (state != LifecycleState.LOADING) {
      crashWindowEnd.complete(null);
    }
  }

  /**
   * Opens the job on {@code planners} after {@code previous} has been opened, whose plan could
   * otherwise replace this one.
   */
  void scheduleOpening(
      Executor planners, @Nullable ManagedJob previous, JobSubmission submission, int slotCount) {
    this.submission = submission;
    mayBeRegistered = previous != null && previous.mayBeRegistered;
    opening =
        (previous == null ? opening : previous.opening)
            .handleAsync(
                (unused, failure) -> {
                  openJob(submission, slotCount);
                  return null;
                },
                planners);
    if (entry.limits().timeoutMillis() != null || submission.shouldRestart()) {
      scheduleChecks(() -> state != LifecycleState.OPENING, this::checkOpening);
    }
  }

  private void scheduleChecks(BooleanSupplier isStopped, Runnable check) {
    context
        .tasks()
        .scheduleOnce(
            STATE_CHECK_INTERVAL,
            () -> context.tasks().scheduleRepeatedly(STATE_CHECK_INTERVAL, isStopped, check));
  }

  /** Ends a job that passes its timeout, or is aborted in the store, while it is planned. */
  private void checkOpening() {
    Optional<String> reason = entry.findExceededLimit(context.environment().clock().millis(), 0);
    reason.flatMap(text -> context.abortUnopenedJob(entry, text)).ifPresent(this::endWithFailure);
    // The planner reports a commit, and refuses a submission whose options differ from the job's.
    endIfAborted(reason, stored -> state == LifecycleState.OPENING && entry.hasOptionsOf(stored));
  }

  /** Ends an adopted job that passes its timeout, or is aborted, while it waits to be loaded. */
  void scheduleLoadingChecks() {
    scheduleChecks(
        () -> state != LifecycleState.LOADING,
        () ->
            endIfAborted(
                entry.findExceededLimit(context.environment().clock().millis(), 0),
                stored -> state == LifecycleState.LOADING && !entry.isReplacedBy(stored)));
  }

  /** Aborts the stored job if there is a {@code reason}, provided that {@code isOwnState} holds. */
  private void endIfAborted(Optional<String> reason, Predicate<JobState> isOwnState) {
    JobStateMachine stateMachine =
        new JobStateMachine(Table.at(context.environment(), key.table()), key.jobId());
    stateMachine
        .findState()
        .map(JobStateMachine.Observation::state)
        .filter(isOwnState)
        .map(stored -> reason.map(stateMachine::abortJob).orElse(stored))
        .filter(stored -> stored.status() == JobState.Status.ABORTED)
        .ifPresent(aborted -> endJob(getProgress().withOutcome(aborted)));
  }

  /** Plans or resumes the job. A new job is registered after its first batches were dispatched. */
  private void openJob(JobSubmission submission, int slotCount) {
    try {
      QueryJobOpener.Result result =
          context.planJob(submission, slotCount, () -> !state.isActive()).orElse(null);
      if (result == null) {
        stopJob();
        return;
      }
      warnings = result.warnings();
      Job job = result.opened().job();
      if (job == null) {
        endJob(getProgress().withOutcome(result.opened().state()).withEarlierOutcome());
      } else if (result.isNew()) {
        StageTracker started = new StageTracker(context, entry, job, true, this);
        startTracker(started, LifecycleState.REGISTERING);
        started.runStep(this::registerJob);
      } else if (changeState(LifecycleState.LOADING, null)) {
        recoverJob();
      }
    } catch (RuntimeException | Error e) {
      endWithLoadFailure(Failure.of(e));
    }
  }

  /**
   * Removes the entry of a job that is being opened or has ended from the stored registry. Returns
   * false if the lease was lost, so that a successor may continue the job.
   */
  boolean deregisterJob() {
    if (mayBeRegistered && !context.saveRegistry().getAsBoolean()) {
      return false;
    }
    mayBeRegistered = false;
    return true;
  }

  private void registerJob() {
    if (context.saveRegistry().getAsBoolean()) {
      synchronized (this) {
        if (state == LifecycleState.REGISTERING) {
          changeState(LifecycleState.RUNNING, tracker);
        }
      }
    }
  }

  /** Continues a predecessor's job. */
  void adoptJob() {
    int stalledTermCount = entry.stalledTermCount();
    if (stalledTermCount >= STALLED_TERM_LIMIT) {
      endWithFailure(
          OutcomeReader.describeSuspension(key, stalledTermCount, "ran it without progress"));
    } else {
      entry = entry.withStalledTermCount(stalledTermCount + 1);
      recoverJob();
    }
  }

  CompletableFuture<Void> getCrashWindowEnd() {
    return crashWindowEnd.copy();
  }

  /**
   * Continues an existing job. The registry counts the try first, in case it stops this process.
   */
  private void recoverJob() {
    int recoveryCount = entry.unfinishedRecoveryCount();
    if (recoveryCount >= UNFINISHED_RECOVERY_LIMIT) {
      endWithFailure(OutcomeReader.describeSuspension(key, recoveryCount, "loaded it"));
      return;
    }
    new OutageRetries(
            context.tasks(), key, () -> state != LifecycleState.LOADING, this::endWithLoadFailure)
        .runStep(
            () -> {
              entry = entry.withUnfinishedRecoveryCount(recoveryCount + 1);
              try {
                if (context.saveRegistry().getAsBoolean()) {
                  loadJob();
                }
              } finally {
                entry = entry.withUnfinishedRecoveryCount(0);
              }
              registerJob();
            });
  }

  private void loadJob() {
    Table table = Table.at(context.environment(), key.table());
    JobState stored = new JobStateMachine(table, key.jobId()).resolveState().state();
    if (entry.isReplacedBy(stored)) {
      releaseReplacedJob();
    } else if (stored.hasEnded()) {
      endJob(getProgress().withOutcome(stored));
    } else {
      startTracker(
          new StageTracker(context, entry, Job.load(table, key.jobId(), stored), false, this),
          LifecycleState.RUNNING);
    }
  }

  /** A client that still waits resends its submission, which is then compared with that job. */
  private void releaseReplacedJob() {
    LOGGER.warn("{} is not continued: another process has replaced it", key.formatLogFields());
    stopJob();
  }

  private void startTracker(StageTracker started, LifecycleState nextState) {
    if (!changeState(nextState, started)) {
      return;
    }
    JobProgress progress = getProgress();
    LOGGER.info(
        "{} runs with batchCount={} stagedBatchCount={}",
        key.formatLogFields(),
        progress.batchCount(),
        progress.stagedBatchCount());
    context.runAsync(started.committer::prepareCommit);
    scheduleChecks(() -> !isUsing(started), () -> checkJob(started));
    scheduleChecks(() -> !isUsing(started), started::releaseExchangeData);
    context
        .tasks()
        .scheduleOnce(
            StatisticsCheckpoints.INTERVAL,
            () ->
                context
                    .tasks()
                    .scheduleRepeatedly(
                        StatisticsCheckpoints.INTERVAL,
                        () -> !isUsing(started),
                        started::saveStatistics));
    started.advanceStages();
  }

  private void checkJob(StageTracker current) {
    if (current.hasNewRecord()
        || (state == LifecycleState.RUNNING
            && context.tasks().getNanos() - current.getLastReportNanos()
                > CRASH_WINDOW.toNanos())) {
      crashWindowEnd.complete(null);
    }
    if (abortIfOverLimit(current)) {
      return;
    }
    // The committer reports its own commit, but does not notice an abort while a check runs.
    if (state != LifecycleState.COMMITTING
        || findStoredState(current)
            .filter(stored -> stored.status() == JobState.Status.ABORTED)
            .isPresent()) {
      followStoredState(current);
    }
  }

  private boolean abortIfOverLimit(StageTracker current) {
    Optional<String> reason =
        entry.findExceededLimit(context.environment().clock().millis(), current.sumOutputBytes());
    reason.ifPresent(
        text -> endJob(getProgress().withOutcome(current.job.getStateMachine().abortJob(text))));
    return reason.isPresent();
  }

  private static Optional<JobState> findStoredState(StageTracker current) {
    return current.job.getStateMachine().findState().map(JobStateMachine.Observation::state);
  }

  /** Returns whether the job has ended or restarted in the store, and then follows it. */
  private boolean followStoredState(StageTracker current) {
    JobState stored = findStoredState(current).orElse(null);
    if (stored == null) {
      endWithFailure(OutcomeReader.describeDeletion(key));
    } else if (!entry.hasOptionsOf(stored)) {
      releaseReplacedJob();
    } else if (stored.hasEnded()) {
      endJob(getProgress().withOutcome(stored));
    } else if (current.job.isCurrent(stored)) {
      return false;
    } else {
      reloadJob(current, stored);
    }
    return true;
  }

  @Override
  public synchronized void reloadJob(StageTracker current, JobState restartedState) {
    long stagedBatchCount = isUsing(current) ? getProgress().stagedBatchCount() : 0;
    if (stagedBatchCount > maximumStagedBatchCount) {
      maximumStagedBatchCount = stagedBatchCount;
      reloadCount = 0;
    }
    if (isUsing(current) && ++reloadCount > RELOAD_LIMIT) {
      endWithFailure(
          new Failure(
              ErrorCode.FAILURE,
              "Job '"
                  + key.jobId()
                  + "' stopped after "
                  + RELOAD_LIMIT
                  + " restarts of stages whose exchange data was lost, with no progress between them"));
    } else if (isUsing(current) && changeState(LifecycleState.LOADING, null)) {
      entry = current.updateEntry(entry).withSubmissions(List.of(), restartedState.planId());
      LOGGER.info("{} has a new plan or new generations", key.formatLogFields());
      context.runAsync(this::recoverJob);
      context.runAsync(() -> current.releaseReplacedStages(restartedState));
    }
  }

  @Override
  public boolean isUsing(StageTracker candidate) {
    return candidate.equals(tracker);
  }

  @Override
  public void finishJob(StageTracker current) {
    synchronized (this) {
      if (!isUsing(current) || !changeState(LifecycleState.COMMITTING, current)) {
        return;
      }
    }
    context
        .backend()
        .enableChecks(
            current.job,
            current.committer,
            new CheckJobs(context, entry, current.job.getPlan().rights(), () -> !isUsing(current)),
            () -> !isUsing(current));
    Runnable commit =
        () -> {
          if (abortIfOverLimit(current)) {
            return;
          }
          if (entry.shouldCommit()) {
            long commitStartNanos = context.tasks().getNanos();
            context
                .backend()
                .commitJob(
                    current.job,
                    current.committer,
                    result -> announceResult(current, result, commitStartNanos));
          } else {
            current.committer.checkVersion();
            current.saveStatistics();
            if (!followStoredState(current)) {
              endJob(getProgress().withPhase(JobProgress.Phase.STAGED, null));
            }
          }
        };
    // The caller may be one of the planner or loader threads, which a check's own job needs.
    context.runAsync(() -> current.runStep(commit));
  }

  private void announceResult(StageTracker current, CommitResult result, long commitStartNanos) {
    double latencyMillis = (context.tasks().getNanos() - current.getLastReportNanos()) / 1e6;
    endJob(getProgress().withResult(result, latencyMillis));
    LOGGER.info(
        "{} commitMillis={} queueMillis={} {}",
        key.formatLogFields(),
        Math.round(latencyMillis),
        (commitStartNanos - current.getLastReportNanos()) / 1_000_000,
        current.committer.getCommitPhases());
  }

  /** Another process's commit, abort or restart makes batches fail, so it takes precedence. */
  @Override
  public void failJob(StageTracker current, Failure failure) {
    new OutageRetries(
            context.tasks(), key, () -> !isUsing(current), unused -> endWithFailure(failure))
        .runStep(
            () -> {
              if (!followStoredState(current)
                  && !AutomaticCompactions.restartOvertakenJob(
                      context.jobs(), submission, current.job, failure, () -> isUsing(current))) {
                endWithFailure(failure);
              }
            });
  }

  private void endWithLoadFailure(Failure failure) {
    endWithFailure(new OutcomeReader(context.environment()).classifyLoadFailure(entry, failure));
  }

  void endWithFailure(Failure failure) {
    endJob(getProgress().withPhase(JobProgress.Phase.FAILED, failure));
  }

  synchronized void endJob(JobProgress progress) {
    if (!state.isActive()) {
      return;
    }
    Failure failure = progress.failure();
    finalStatus =
        new JobStatus(
            progress, ScheduleStatus.EMPTY, entry.submittedAtMillis(), getElapsedMillis());
    // A job that was found ended keeps the profile of the run that ended it.
    if (tracker != null
        || (state == LifecycleState.LOADING
            && failure != null
            && failure.code() != ErrorCode.JOB_ABORTED)) {
      context.history().addJob(finalStatus, captureProfile(progress));
    }
    if (progress.phase() != JobProgress.Phase.STAGED) {
      context
          .counters()
          .incrementCount(
              failure == null
                  ? EventCounters.Event.COMMITTED_JOBS
                  : EventCounters.Event.FAILED_JOBS);
    }
    if (progress.result() != null || (failure != null && failure.code() == ErrorCode.JOB_ABORTED)) {
      context.cleaner().scheduleCleanup(key);
    }
    changeState(
        state == LifecycleState.OPENING && failure != null
            ? LifecycleState.REFUSED
            : LifecycleState.ENDED,
        null);
    LOGGER.info(
        "{} is {}: {}",
        key.formatLogFields(),
        progress.phase(),
        failure == null ? "rowCount=" + progress.rowCount() : failure.toSingleLine());
  }

  /** Releases the job's structures and waiting clients, and leaves it as it is in the store. */
  void stopJob() {
    changeState(LifecycleState.STOPPED, null);
  }

  /** The only writer of {@code state} and {@code tracker}. Returns false if it changed nothing. */
  private synchronized boolean changeState(
      LifecycleState nextState, @Nullable StageTracker nextTracker) {
    if (!state.canBecome(nextState)) {
      return false;
    }
    StageTracker previous = tracker;
    state = nextState;
    tracker = nextTracker;
    if (nextState.isActive()) {
      mayBeRegistered = true;
    }
    if (previous == null && nextTracker != null) {
      nextTracker.addSchedule();
    } else if (previous != null && nextTracker == null) {
      previous.committer.cancelCommit();
      previous.removeSchedule(finalStatus != null && finalStatus.progress().failure() == null);
    }
    if (!nextState.isActive()) {
      endLatch.countDown();
      crashWindowEnd.complete(null);
    }
    return true;
  }

  LifecycleState getState() {
    return state;
  }

  JobKey getKey() {
    return key;
  }

  String getSql() {
    JobSubmission known = submission;
    return known == null ? "" : known.query().sql();
  }

  JobEntry getEntry() {
    return entry;
  }

  /** Returns what a successor needs to continue the job. */
  JobEntry createRegistryEntry(List<String> submissionIds) {
    StageTracker current = tracker;
    JobEntry updated = current == null ? entry : current.updateEntry(entry);
    String planId = current == null ? updated.planId() : current.job.getPlanId();
    boolean isInCrashWindow =
        !crashWindowEnd.isDone() && (current == null || !current.hasNewRecord());
    return updated
        .withSubmissions(submissionIds, planId)
        .withStalledTermCount(isInCrashWindow ? updated.stalledTermCount() : 0);
  }

  void countZombieWrite() {
    zombieWriteCount.incrementAndGet();
  }

  JobProgress awaitProgress(Duration timeout) {
    context.tasks().awaitLatch(endLatch, timeout);
    return getProgress();
  }

  synchronized JobProgress getProgress() {
    StageTracker current = tracker;
    if (finalStatus != null) {
      return finalStatus.progress().withZombieWriteCount(zombieWriteCount.get());
    }
    return (current == null
            ? JobProgress.ofEmpty(key, state.toPhase(), null)
            : current.getProgress(state.toPhase()))
        .withWarnings(warnings);
  }

  synchronized JobStatus getStatus() {
    StageTracker current = tracker;
    return new JobStatus(
        getProgress(),
        current == null ? ScheduleStatus.EMPTY : current.getScheduleStatus(),
        entry.submittedAtMillis(),
        finalStatus == null ? getElapsedMillis() : finalStatus.elapsedMillis());
  }

  /** Returns a supplier of the current profile, unless the job has stopped. It may block. */
  synchronized Optional<Supplier<JobProfile>> captureActiveProfile() {
    return state.isActive() ? Optional.of(captureProfile(getProgress())) : Optional.empty();
  }

  private Supplier<JobProfile> captureProfile(JobProgress progress) {
    StageTracker current = tracker;
    long durationMillis = getElapsedMillis();
    long planningMillis = state == LifecycleState.OPENING ? durationMillis : 0;
    return current != null
        ? current.captureProfile(progress, durationMillis)
        : () ->
            JobProfile.ofOutcome(
                progress, getSql(), entry.submittedAtMillis(), durationMillis, planningMillis);
  }

  private long getElapsedMillis() {
    return context.environment().clock().millis() - entry.submittedAtMillis();
  }
}
