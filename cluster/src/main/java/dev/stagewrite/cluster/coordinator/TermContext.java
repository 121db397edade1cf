package dev.stagewrite.cluster.coordinator;

import dev.stagewrite.cluster.api.Failure;
import dev.stagewrite.cluster.api.JobService;
import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.cluster.concurrent.TaskRunner;
import dev.stagewrite.cluster.scheduling.EventCounters;
import dev.stagewrite.cluster.scheduling.Scheduler;
import dev.stagewrite.cluster.scheduling.WorkerStatus;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.JobOpener;
import dev.stagewrite.core.job.JobState;
import dev.stagewrite.core.job.JobStateMachine;
import dev.stagewrite.core.storage.UserRights;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.planner.QueryJobOpener;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/**
 * What the jobs of one coordinator term share.
 *
 * @param encoders the few threads that encode records into manifests
 * @param collectors the bounded pool that checks the files of records
 * @param saveRegistry stores the entries of all jobs, and returns whether the lease is still held
 * @param isGranted returns whether a named user still has all the given rights
 */
record TermContext(
    Environment environment,
    TaskRunner tasks,
    JobBackend backend,
    Scheduler scheduler,
    EventCounters counters,
    Executor encoders,
    Executor collectors,
    CommitQueue commits,
    JobCleaner cleaner,
    JobHistory history,
    BooleanSupplier saveRegistry,
    Predicate<UserRights> isGranted,
    JobService jobs) {
  private static final Duration STATE_CHECK_INTERVAL = Duration.ofSeconds(1);

  void runAsync(Runnable task) {
    tasks.scheduleOnce(Duration.ZERO, task);
  }

  /** Runs {@code check} at the interval at which a job's state is checked. */
  void scheduleChecks(BooleanSupplier isStopped, Runnable check) {
    schedulePeriodically(STATE_CHECK_INTERVAL, isStopped, check);
  }

  /** Runs {@code task} after each {@code interval}, until {@code isStopped} returns true. */
  void schedulePeriodically(Duration interval, BooleanSupplier isStopped, Runnable task) {
    tasks.scheduleOnce(interval, () -> tasks.scheduleRepeatedly(interval, isStopped, task));
  }

  /** Returns empty if the job has stopped. Only the lease's holder starts or repeats a restart. */
  Optional<QueryJobOpener.Result> planJob(
      JobSubmission submission, int slotCount, BooleanSupplier isStopped) {
    while (true) {
      // The renewal of the lease proves that this plan is not that of a successor.
      String replacedPlanId =
          submission.shouldRestart()
              ? new OutcomeReader(environment).findPlanId(submission.toKey())
              : null;
      // The saved registry omits the job, so a successor does not resume the plan that is replaced.
      if ((submission.shouldRestart() && !saveRegistry.getAsBoolean())
          || isStopped.getAsBoolean()) {
        return Optional.empty();
      }
      try {
        return Optional.of(backend.openJob(submission, replacedPlanId, slotCount, isStopped));
      } catch (StagewriteException e) {
        if (!Failure.of(e).equals(JobBackend.REPLACED_PLAN_FAILURE)) {
          throw e;
        }
      }
    }
  }

  /**
   * Aborts the stored job for a limit, if {@code isOwnState} accepts its state and the lease is
   * still held, and returns its state. A successor can stage the job in time without changing that
   * state.
   */
  JobState abortOwnJob(
      JobStateMachine stateMachine, String reason, Predicate<JobState> isOwnState) {
    // The renewal comes first, because it can end the term and so stop the job.
    return stateMachine.abortJob(
        reason, stored -> saveRegistry.getAsBoolean() && isOwnState.test(stored));
  }

  /**
   * Stores an ABORTED state unless the job has a state. Returns the refusal of the table's location
   * if no state may be stored there.
   */
  Optional<Failure> abortUnopenedJob(JobEntry entry, String reason) {
    Table table = Table.at(environment, entry.key().table());
    try {
      new JobOpener(table).abortUnopenedJob(entry.key().jobId(), entry.optionsHash(), reason);
      return Optional.empty();
    } catch (StagewriteException e) {
      if (e.getCode() != ErrorCode.INVALID_INPUT
          || table.isInCatalog()
          || new JobStateMachine(table, entry.key().jobId()).findState().isPresent()) {
        throw e;
      }
      return Optional.of(Failure.of(e));
    }
  }

  int countSlots() {
    return scheduler().getWorkers().stream().mapToInt(WorkerStatus::slotCount).sum();
  }
}
