package dev.stagewrite.cluster.coordinator;

import dev.stagewrite.cluster.api.Failure;
import dev.stagewrite.cluster.api.JobKey;
import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobState;
import dev.stagewrite.core.job.JobStateMachine;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.planner.QueryJobOpener;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Takes a {@link ManagedJob} from OPENING or LOADING to RUNNING: it plans a submission, or loads a
 * job that exists in the store. Thread-safe.
 */
final class JobLoader {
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

  private final TermContext context;
  private final ManagedJob job;
  private final JobKey key;
  private final JobSupervisor supervisor;

  /** Completes once no planner works for this submission, or for an earlier one of the job. */
  private volatile CompletableFuture<Void> opening = CompletableFuture.completedFuture(null);

  JobLoader(TermContext context, ManagedJob job, JobKey key) {
    this.context = context;
    this.job = job;
    this.key = key;
    this.supervisor = new JobSupervisor(context, job, key, this::recoverJob);
  }

  /**
   * Opens the job on {@code planners} after {@code previous} has been opened, whose plan could
   * otherwise replace this one.
   */
  void scheduleOpening(
      Executor planners, @Nullable ManagedJob previous, JobSubmission submission, int slotCount) {
    job.setSubmission(submission, previous);
    opening =
        (previous == null ? opening : previous.getLoader().opening)
            .handleAsync(
                (unused, failure) -> {
                  openJob(submission, slotCount);
                  return null;
                },
                planners);
    if (job.getEntry().limits().timeoutMillis() != null || submission.shouldRestart()) {
      context.scheduleChecks(() -> job.getState() != LifecycleState.OPENING, this::checkOpening);
    }
  }

  /** Ends a job that passes its timeout, or is aborted in the store, while it is planned. */
  private void checkOpening() {
    Optional<String> reason =
        job.getEntry().findExceededLimit(context.environment().clock().millis(), 0);
    reason
        .filter(
            text ->
                context.saveRegistry().getAsBoolean() && job.getState() == LifecycleState.OPENING)
        .flatMap(text -> context.abortUnopenedJob(job.getEntry(), text))
        .ifPresent(job::endWithFailure);
    // The planner reports a commit, and refuses a submission whose options differ from the job's.
    endIfAborted(
        reason,
        stored -> job.getState() == LifecycleState.OPENING && job.getEntry().hasOptionsOf(stored));
  }

  /** Ends an adopted job that passes its timeout, or is aborted, while it waits to be loaded. */
  void scheduleLoadingChecks() {
    context.scheduleChecks(
        () -> job.getState() != LifecycleState.LOADING,
        () ->
            endIfAborted(
                job.getEntry().findExceededLimit(context.environment().clock().millis(), 0),
                stored ->
                    job.getState() == LifecycleState.LOADING
                        && !job.getEntry().isReplacedBy(stored)));
  }

  /** Aborts the stored job if there is a {@code reason}, provided that {@code isOwnState} holds. */
  private void endIfAborted(Optional<String> reason, Predicate<JobState> isOwnState) {
    JobStateMachine stateMachine =
        new JobStateMachine(Table.at(context.environment(), key.table()), key.jobId());
    stateMachine
        .findState()
        .map(JobStateMachine.Observation::state)
        .filter(isOwnState)
        .map(
            stored ->
                reason
                    .map(text -> context.abortOwnJob(stateMachine, text, isOwnState))
                    .orElse(stored))
        .filter(stored -> stored.status() == JobState.Status.ABORTED)
        .ifPresent(aborted -> job.endJob(job.getProgress().withOutcome(aborted)));
  }

  /** Plans or resumes the job. A new job is registered after its first batches were dispatched. */
  private void openJob(JobSubmission submission, int slotCount) {
    try {
      QueryJobOpener.Result result =
          context.planJob(submission, slotCount, () -> !job.getState().isActive()).orElse(null);
      if (result == null) {
        job.stopJob();
        return;
      }
      job.setWarnings(result.warnings());
      Job opened = result.opened().job();
      if (opened == null) {
        job.endJob(job.getProgress().withOutcome(result.opened().state()).withEarlierOutcome());
      } else if (result.isNew()) {
        StageTracker started = new StageTracker(context, job.getEntry(), opened, true, supervisor);
        supervisor.startTracker(started, LifecycleState.REGISTERING);
        started.runStep(this::registerJob);
      } else if (job.changeState(LifecycleState.LOADING, null)) {
        recoverJob();
      }
    } catch (RuntimeException | Error e) {
      endWithLoadFailure(Failure.of(e));
    }
  }

  private void registerJob() {
    if (context.saveRegistry().getAsBoolean()) {
      job.markRegistered();
    }
  }

  /** Continues a predecessor's job. */
  void adoptJob() {
    int stalledTermCount = job.getEntry().stalledTermCount();
    if (stalledTermCount >= STALLED_TERM_LIMIT) {
      job.endWithFailure(
          OutcomeReader.describeSuspension(key, stalledTermCount, "ran it without progress"));
    } else {
      job.setEntry(job.getEntry().withStalledTermCount(stalledTermCount + 1));
      recoverJob();
    }
  }

  /**
   * Continues an existing job. The registry counts the try first, in case it stops this process.
   */
  private void recoverJob() {
    int recoveryCount = job.getEntry().unfinishedRecoveryCount();
    if (recoveryCount >= UNFINISHED_RECOVERY_LIMIT) {
      job.endWithFailure(OutcomeReader.describeSuspension(key, recoveryCount, "loaded it"));
      return;
    }
    new OutageRetries(
            context.tasks(),
            key,
            () -> job.getState() != LifecycleState.LOADING,
            this::endWithLoadFailure)
        .runStep(
            () -> {
              job.setEntry(job.getEntry().withUnfinishedRecoveryCount(recoveryCount + 1));
              try {
                if (context.saveRegistry().getAsBoolean()) {
                  loadJob();
                }
              } finally {
                job.setEntry(job.getEntry().withUnfinishedRecoveryCount(0));
              }
              registerJob();
            });
  }

  private void loadJob() {
    Table table = Table.at(context.environment(), key.table());
    JobState stored = new JobStateMachine(table, key.jobId()).resolveState().state();
    if (job.getEntry().isReplacedBy(stored)) {
      supervisor.releaseReplacedJob();
    } else if (stored.hasEnded()) {
      job.endJob(job.getProgress().withOutcome(stored));
    } else {
      supervisor.startTracker(
          new StageTracker(
              context, job.getEntry(), Job.load(table, key.jobId(), stored), false, supervisor),
          LifecycleState.RUNNING);
    }
  }

  private void endWithLoadFailure(Failure failure) {
    job.endWithFailure(
        new OutcomeReader(context.environment()).classifyLoadFailure(job.getEntry(), failure));
  }
}
