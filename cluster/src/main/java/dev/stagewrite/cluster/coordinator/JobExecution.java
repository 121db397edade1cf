package dev.stagewrite.cluster.coordinator;

import dev.stagewrite.cluster.api.Failure;
import dev.stagewrite.cluster.api.JobProgress;
import dev.stagewrite.cluster.messages.PlanKey;
import dev.stagewrite.cluster.scheduling.EventCounters;
import dev.stagewrite.cluster.scheduling.JobListener;
import dev.stagewrite.cluster.scheduling.JobSchedule;
import dev.stagewrite.cluster.scheduling.ScheduleStatus;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.job.CommitResult;
import dev.stagewrite.core.job.Fragment;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobState;
import dev.stagewrite.core.job.JobStateMachine;
import dev.stagewrite.query.inspect.StagedResultChecker;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Drives one open job from its missing batches to its commit. It holds the job's large structures,
 * and is dropped when the job ends. Thread-safe.
 */
final class JobExecution implements JobListener {
  private static final Logger LOGGER = LoggerFactory.getLogger(JobExecution.class);
  private final TermContext context;
  private final Job job;
  private final JobEntry entry;
  private final Committer committer;
  private final JobSchedule schedule;
  private final Consumer<JobProgress> endListener;

  private final AtomicBoolean isFinishing = new AtomicBoolean();
  private final AtomicBoolean isCheckingState = new AtomicBoolean();
  private volatile boolean isStopped;
  private volatile long lastReportNanos;

  /**
   * Reads what is staged, unless the job is new.
   *
   * @param dispatchLimit the bound of the indexes that may have run before; -1 for a new job
   * @param endListener receives the final progress, possibly more than once
   */
  JobExecution(
      TermContext context,
      JobEntry entry,
      Job job,
      String planId,
      int dispatchLimit,
      Consumer<JobProgress> endListener) {
    this.context = context;
    this.job = job;
    this.entry = entry;
    this.endListener = endListener;
    this.committer = new Committer(job);
    if (dispatchLimit >= 0) {
      committer.recoverStartedRanges();
    }

    this.schedule =
        new JobSchedule(
            new PlanKey(entry.key(), planId),
            BatchInputCache.of(job),
            committer.getMissingIndexes(),
            job.getPlan().intermediateBatchCount(),
            dispatchLimit,
            entry.faults(),
            this);
  }

  void startExecution() {
    lastReportNanos = System.nanoTime();
    context.scheduler().addJob(schedule);
    runAsync(committer::prepareCommit);
    finishIfComplete();
  }

  /** Stops scheduling, and leaves the job as it is in the store. */
  void stopExecution() {
    isStopped = true;
    context.scheduler().removeJob(schedule);
  }

  @Override
  public void collectFragment(Fragment fragment) {
    lastReportNanos = System.nanoTime();
    context.encoders().execute(() -> registerFragment(fragment));
  }

  @Override
  public void failJob(Failure failure) {
    runAsync(() -> endWithFailure(failure));
  }

  /** Ends the job in the background if another process has committed or aborted it. */
  void checkState() {
    if (!isFinishing.get() && isCheckingState.compareAndSet(false, true)) {
      runAsync(
          () -> {
            try {
              endIfEndedElsewhere();
            } finally {
              isCheckingState.set(false);
            }
          });
    }
  }

  JobProgress getProgress() {
    return JobProgress.ofStaged(
        entry.key(),
        isFinishing.get() ? JobProgress.Phase.COMMITTING : JobProgress.Phase.RUNNING,
        job.getPlan().batchCount(),
        committer.getStagedTotals(),
        context.scheduler().getReplayCounts(schedule));
  }

  ScheduleStatus getScheduleStatus() {
    return context.scheduler().getJobStatus(schedule);
  }

  int getDispatchLimit() {
    return context.scheduler().getDispatchLimit(schedule);
  }

  private void registerFragment(Fragment fragment) {
    if (runCollectionStep(fragment, committer::registerFragment)) {
      finishIfComplete();
      context.collectors().execute(() -> checkFiles(fragment));
    }
  }

  private void checkFiles(Fragment fragment) {
    if (runCollectionStep(fragment, committer::checkFiles)) {
      context.counters().incrementCount(EventCounters.Event.STAGED_BATCHES);
      context.counters().addCount(EventCounters.Event.STAGED_ROWS, fragment.sumRowCounts());
      context.counters().addCount(EventCounters.Event.STAGED_BYTES, fragment.sumSizeBytes());
      context.scheduler().finishCollection(schedule, fragment.batchIndex(), null);
    }
  }

  /** Returns false if {@code step} failed, after which the batch is delivered again. */
  private boolean runCollectionStep(Fragment fragment, Consumer<Fragment> step) {
    try {
      if (!isStopped) {
        step.accept(fragment);
      }
      return true;
    } catch (RuntimeException | Error e) {
      context.scheduler().finishCollection(schedule, fragment.batchIndex(), Failure.of(e));
      return false;
    }
  }

  private void finishIfComplete() {
    if (!committer.isComplete() || !isFinishing.compareAndSet(false, true)) {
      return;
    }
    runAsync(
        () -> {
          try {
            if (entry.shouldCommit()) {
              commitJob();
            } else {
              StagedResultChecker.checkStagedResult(job, committer);
              endListener.accept(getProgress().withPhase(JobProgress.Phase.STAGED, null));
            }
          } catch (RuntimeException | Error e) {
            endWithFailure(Failure.of(e));
          }
        });
  }

  private void commitJob() {
    long startNanos = System.nanoTime();
    OutageRetries.callThroughOutage(
        entry.key(),
        () -> isStopped,
        () -> {
          StagedResultChecker.checkStagedResult(job, committer);
          return committer.commitJob(
              job.getPlan().baseVersion(), result -> announceResult(result, startNanos));
        });
  }

  private void announceResult(CommitResult result, long startNanos) {
    double latencyMillis = (System.nanoTime() - lastReportNanos) / 1e6;
    endListener.accept(getProgress().withResult(result, latencyMillis));
    LOGGER.info(
        "job={} commitMillis={} queueMillis={} {}",
        job.getId(),
        Math.round(latencyMillis),
        (startNanos - lastReportNanos) / 1_000_000,
        committer.getCommitPhases());
  }

  /**
   * The cleanup after another process's commit or abort makes batches and checks fail, so that
   * outcome takes precedence.
   */
  private void endWithFailure(Failure failure) {
    if (!endIfEndedElsewhere()) {
      endListener.accept(getProgress().withPhase(JobProgress.Phase.FAILED, failure));
    }
  }

  private boolean endIfEndedElsewhere() {
    try {
      JobState state =
          job.getStateMachine().findState().map(JobStateMachine.Observation::state).orElse(null);
      if (state == null || !state.planId().equals(schedule.getPlanId())) {
        endListener.accept(
            getProgress()
                .withPhase(
                    JobProgress.Phase.FAILED,
                    new Failure(
                        ErrorCode.FAILURE,
                        "The state of job '"
                            + job.getId()
                            + "' was deleted from "
                            + entry.key().table())));
        return true;
      }
      if (state.hasEnded()) {
        endListener.accept(ManagedJob.applyOutcome(getProgress(), state));
      }
      return state.hasEnded();
    } catch (StagewriteException e) {
      LOGGER.warn("job={} state was not read: {}", job.getId(), Failure.of(e).toSingleLine());
      return false;
    }
  }

  private void runAsync(Runnable task) {
    context.environment().parallelism().executor().execute(task);
  }
}
