package dev.stagewrite.cluster.coordinator;

import dev.stagewrite.cluster.api.Failure;
import dev.stagewrite.cluster.api.JobKey;
import dev.stagewrite.cluster.api.JobProgress;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.CommitResult;
import dev.stagewrite.core.job.JobState;
import dev.stagewrite.core.job.JobStateMachine;
import dev.stagewrite.core.storage.UserRights;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes a loaded {@link ManagedJob} to its outcome: it enforces the job's limits, follows its state
 * in the store, and commits it. Thread-safe.
 */
final class JobSupervisor implements StageTracker.Owner {
  /** A job that sends this coordinator no record for so long is not what stops it later. */
  static final Duration CRASH_WINDOW = Duration.ofSeconds(30);

  private static final Logger LOGGER = LoggerFactory.getLogger(JobSupervisor.class);

  /** Counts only restarts without progress, and exceeds what one series of lost workers causes. */
  private static final int RELOAD_LIMIT = 10;

  /** A client polls four times a second. */
  private static final Duration CLIENT_TIMEOUT = Duration.ofSeconds(10);

  private static final Duration MAXIMUM_POLL_AGE = Duration.ofMillis(500);

  private final TermContext context;
  private final ManagedJob job;
  private final JobKey key;
  private final Runnable reloader;

  /**
   * The restarts of stages since one found more batches staged than every earlier restart. Guarded
   * by the monitor of {@code job}, as is the next field.
   */
  private int reloadCount;

  private long maximumStagedBatchCount;

  /** {@code reloader} loads the job again after its plan or a stage's generation has changed. */
  JobSupervisor(TermContext context, ManagedJob job, JobKey key, Runnable reloader) {
    this.context = context;
    this.job = job;
    this.key = key;
    this.reloader = reloader;
  }

  void startTracker(StageTracker started, LifecycleState nextState) {
    if (!job.changeState(nextState, started)) {
      return;
    }
    JobProgress progress = job.getProgress();
    LOGGER.info(
        "{} runs with batchCount={} stagedBatchCount={}",
        key.formatLogFields(),
        progress.batchCount(),
        progress.stagedBatchCount());
    context.runAsync(started.committer::prepareCommit);
    context.scheduleChecks(() -> !isUsing(started), () -> checkJob(started));
    context.scheduleChecks(() -> !isUsing(started), started::releaseExchangeData);
    context.schedulePeriodically(
        StatisticsCheckpoints.INTERVAL, () -> !isUsing(started), started::saveStatistics);
    started.advanceStages();
  }

  private void checkJob(StageTracker current) {
    if (current.hasNewRecord()
        || (job.getState() == LifecycleState.RUNNING
            && context.tasks().getNanos() - current.getLastReportNanos()
                > CRASH_WINDOW.toNanos())) {
      job.endCrashWindow();
    }
    if (abortIfOverLimit(current) || stopIfRightsRevoked(current)) {
      return;
    }
    // The committer reports its own commit, but does not notice an abort while a check runs.
    if (job.getState() != LifecycleState.COMMITTING
        || findStoredState(current)
            .filter(stored -> stored.status() == JobState.Status.ABORTED)
            .isPresent()) {
      followStoredState(current);
    }
  }

  private boolean abortIfOverLimit(StageTracker current) {
    Optional<String> reason =
        job.getEntry()
            .findExceededLimit(context.environment().clock().millis(), current.sumOutputBytes());
    if (reason.isEmpty()) {
      return false;
    }
    JobState state =
        context.abortOwnJob(
            current.job.getStateMachine(),
            reason.get(),
            stored ->
                isUsing(current)
                    && job.getEntry().hasOptionsOf(stored)
                    && current.job.getPlanId().equals(stored.planId()));
    if (state.hasEnded() && job.getEntry().hasOptionsOf(state)) {
      job.endJob(job.getProgress().withOutcome(state));
    } else {
      followStoredState(current);
    }
    return true;
  }

  /** The job stays open, so that an error in the users file loses no staged batch. */
  private boolean stopIfRightsRevoked(StageTracker current) {
    UserRights rights = current.job.getPlan().rights();
    // An administrator can resume the job of any user.
    if (job.getEntry().user() == null || rights == null || context.isGranted().test(rights)) {
      return false;
    }
    failJob(
        current,
        new Failure(
            ErrorCode.INVALID_INPUT,
            "Job '%s' stopped, because user '%s' no longer has the rights with which it was planned. Restore them and repeat the command, or repeat it with --restart"
                .formatted(key.jobId(), rights.name())));
    return true;
  }

  private static Optional<JobState> findStoredState(StageTracker current) {
    return current.job.getStateMachine().findState().map(JobStateMachine.Observation::state);
  }

  /** Returns whether the job has ended or restarted in the store, and then follows it. */
  private boolean followStoredState(StageTracker current) {
    JobState stored = findStoredState(current).orElse(null);
    if (stored == null) {
      job.endWithFailure(OutcomeReader.describeDeletion(key));
    } else if (!job.getEntry().hasOptionsOf(stored)) {
      releaseReplacedJob();
    } else if (stored.hasEnded()) {
      job.endJob(job.getProgress().withOutcome(stored));
    } else if (current.job.isCurrent(stored)) {
      return false;
    } else {
      reloadJob(current, stored);
    }
    return true;
  }

  /** A client that still waits resends its submission, which is then compared with that job. */
  void releaseReplacedJob() {
    LOGGER.warn("{} is not continued: another process has replaced it", key.formatLogFields());
    job.stopJob();
  }

  @Override
  public void reloadJob(StageTracker current, JobState restartedState) {
    synchronized (job) {
      replaceTracker(current, restartedState);
    }
  }

  private void replaceTracker(StageTracker current, JobState restartedState) {
    long stagedBatchCount = isUsing(current) ? job.getProgress().stagedBatchCount() : 0;
    if (stagedBatchCount > maximumStagedBatchCount) {
      maximumStagedBatchCount = stagedBatchCount;
      reloadCount = 0;
    }
    if (isUsing(current) && ++reloadCount > RELOAD_LIMIT) {
      job.endWithFailure(
          new Failure(
              ErrorCode.FAILURE,
              "Job '"
                  + key.jobId()
                  + "' stopped after "
                  + RELOAD_LIMIT
                  + " restarts of stages whose exchange data was lost, with no progress between them"));
    } else if (isUsing(current) && job.changeState(LifecycleState.LOADING, null)) {
      job.setEntry(
          current.updateEntry(job.getEntry()).withSubmissions(List.of(), restartedState.planId()));
      LOGGER.info("{} has a new plan or new generations", key.formatLogFields());
      context.runAsync(reloader);
      context.runAsync(() -> current.releaseReplacedStages(restartedState));
    }
  }

  @Override
  public boolean isUsing(StageTracker candidate) {
    return job.hasTracker(candidate);
  }

  @Override
  public void finishJob(StageTracker current) {
    synchronized (job) {
      if (!isUsing(current) || !job.changeState(LifecycleState.COMMITTING, current)) {
        return;
      }
    }
    context
        .backend()
        .enableChecks(
            current.job,
            current.committer,
            new CheckJobs(
                context, job.getEntry(), current.job.getPlan().rights(), () -> !isUsing(current)),
            () -> !isUsing(current));
    // The caller may be one of the planner or loader threads, which a check's own job needs.
    if (job.getEntry().shouldCommit()) {
      long stagedNanos = context.tasks().getNanos();
      context
          .commits()
          .submitCommit(key.table(), wasQueued -> commitJob(current, stagedNanos, wasQueued));
    } else {
      context.runAsync(() -> runFinalStep(current, () -> checkStagedJob(current)));
    }
  }

  private void runFinalStep(StageTracker current, Runnable step) {
    current.runStep(
        () -> {
          if (!abortIfOverLimit(current) && !stopIfRightsRevoked(current)) {
            step.run();
          }
        });
  }

  private void checkStagedJob(StageTracker current) {
    current.committer.checkVersion();
    current.saveStatistics();
    if (!followStoredState(current)) {
      job.endJob(job.getProgress().withPhase(JobProgress.Phase.STAGED, null));
    }
  }

  private void commitJob(StageTracker current, long stagedNanos, boolean wasQueued) {
    if (wasQueued) {
      current.committer.discardPreparedBase();
    }
    if (job.getEntry().limits().requiresClient()) {
      AtomicBoolean isContended = new AtomicBoolean(wasQueued);
      current.committer.setPrecondition(
          () -> checkClient(stagedNanos, isContended.getAndSet(true)));
    }
    runFinalStep(
        current,
        () -> {
          long commitStartNanos = context.tasks().getNanos();
          context
              .backend()
              .commitJob(
                  current.job,
                  current.committer,
                  result -> announceResult(current, result, commitStartNanos));
        });
  }

  /**
   * A queued or retried commit accepts a recent poll from after {@code stagedNanos}, because a wait
   * would delay the whole queue, or let a concurrent commit win again.
   */
  private void checkClient(long stagedNanos, boolean isContended) {
    boolean hasRecentPoll = isContended && job.hasRecentPoll(stagedNanos, MAXIMUM_POLL_AGE);
    if (!hasRecentPoll && !job.awaitClientPoll(CLIENT_TIMEOUT)) {
      throw StagewriteException.of(
          ErrorCode.FAILURE,
          "Job '%s' was not committed, because its client sent no request for %d s. Repeat the submission to commit it",
          key.jobId(),
          CLIENT_TIMEOUT.toSeconds());
    }
  }

  private void announceResult(StageTracker current, CommitResult result, long commitStartNanos) {
    double latencyMillis = (context.tasks().getNanos() - current.getLastReportNanos()) / 1e6;
    job.endJob(job.getProgress().withResult(result, latencyMillis));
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
            context.tasks(), key, () -> !isUsing(current), unused -> job.endWithFailure(failure))
        .runStep(
            () -> {
              if (!followStoredState(current)
                  && !AutomaticCompactions.restartOvertakenJob(
                      context.jobs(),
                      job.getSubmission(),
                      current.job,
                      failure,
                      () -> isUsing(current))) {
                job.endWithFailure(failure);
              }
            });
  }
}
