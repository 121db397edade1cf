package dev.stagewrite.cluster.coordinator;

import dev.stagewrite.cluster.api.Failure;
import dev.stagewrite.cluster.api.JobKey;
import dev.stagewrite.cluster.api.JobProfile;
import dev.stagewrite.cluster.api.JobProgress;
import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.cluster.scheduling.EventCounters;
import dev.stagewrite.cluster.scheduling.ScheduleStatus;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.storage.UserRights;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The state machine of one job in a coordinator term, from its submission or recovery until its
 * outcome, and what clients see of it. {@link JobLoader} and {@link JobSupervisor} cause its
 * transitions. Thread-safe; no request is sent under its monitor.
 */
final class ManagedJob {

  private static final Logger LOGGER = LoggerFactory.getLogger(ManagedJob.class);

  private final TermContext context;
  private final JobKey key;
  private final JobLoader loader;

  private final CountDownLatch endLatch = new CountDownLatch(1);
  private final AtomicInteger zombieWriteCount = new AtomicInteger();

  private volatile CountDownLatch clientPoll = new CountDownLatch(0);
  private volatile long lastPollNanos = Long.MIN_VALUE;
  private volatile LifecycleState state;
  private volatile JobEntry entry;

  /** Completes once a stop of this coordinator no longer counts against the job. */
  private final CompletableFuture<Void> crashWindowEnd = new CompletableFuture<>();

  /** Whether the stored registry may have an entry of this job, or of one that it replaced. */
  private volatile boolean mayBeRegistered;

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
    this.loader = new JobLoader(context, this, key);

    if (state != LifecycleState.LOADING) {
      crashWindowEnd.complete(null);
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

  synchronized void markRegistered() {
    if (state == LifecycleState.REGISTERING) {
      changeState(LifecycleState.RUNNING, tracker);
    }
  }

  /** Takes over the registry entry of the {@code previous} submission of this job, if any. */
  void setSubmission(JobSubmission newSubmission, @Nullable ManagedJob previous) {
    submission = newSubmission;
    mayBeRegistered = previous != null && previous.mayBeRegistered;
  }

  @Nullable JobSubmission getSubmission() {
    return submission;
  }

  /**
   * Returns whether {@code other} may attach to this active job, or replace it. Returns false while
   * that depends on a plan that is not loaded, and refuses the submission of another named user.
   */
  boolean admitSubmission(JobSubmission other) {
    StageTracker current = tracker;
    UserRights rights = other.rights();
    if (current == null) {
      return Objects.equals(entry.user(), UserRights.findName(rights));
    }
    if (rights != null) {
      rights.checkJobOwner(
          key.jobId(), UserRights.findName(current.job.getPlan().rights()), "running");
    }
    return true;
  }

  void setWarnings(List<String> newWarnings) {
    warnings = newWarnings;
  }

  void endCrashWindow() {
    crashWindowEnd.complete(null);
  }

  CompletableFuture<Void> getCrashWindowEnd() {
    return crashWindowEnd.copy();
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
      if (tracker != null) {
        tracker.releaseWorkerFiles();
      }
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
  synchronized boolean changeState(LifecycleState nextState, @Nullable StageTracker nextTracker) {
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

  boolean hasTracker(StageTracker candidate) {
    return candidate.equals(tracker);
  }

  JobLoader getLoader() {
    return loader;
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

  void setEntry(JobEntry newEntry) {
    entry = newEntry;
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

  void recordClientPoll() {
    lastPollNanos = context.tasks().getNanos();
    clientPoll.countDown();
  }

  /**
   * Returns whether the last poll came after {@code startNanos}, at most {@code maximumAge} ago.
   */
  boolean hasRecentPoll(long startNanos, Duration maximumAge) {
    long pollNanos = lastPollNanos;
    return pollNanos > startNanos && context.tasks().getNanos() - pollNanos <= maximumAge.toNanos();
  }

  /** Returns whether a client of a submission starts a poll within {@code timeout}. */
  boolean awaitClientPoll(Duration timeout) {
    CountDownLatch nextPoll = new CountDownLatch(1);
    clientPoll = nextPoll;
    context.tasks().awaitLatch(nextPoll, timeout);
    return nextPoll.getCount() == 0;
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
