package dev.stagewrite.cluster.coordinator;

import dev.stagewrite.cluster.api.Failure;
import dev.stagewrite.cluster.api.JobKey;
import dev.stagewrite.cluster.api.JobProgress;
import dev.stagewrite.cluster.scheduling.EventCounters;
import dev.stagewrite.cluster.scheduling.ScheduleStatus;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobOpener;
import dev.stagewrite.core.job.JobState;
import dev.stagewrite.core.job.JobStateMachine;
import dev.stagewrite.core.maintenance.GarbageCollector;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.query.QueryRequest;
import dev.stagewrite.query.plan.QueryPlanner;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One job of a coordinator term, from its submission or recovery until its cleanup. Thread-safe.
 */
final class ManagedJob {
  private static final Logger LOGGER = LoggerFactory.getLogger(ManagedJob.class);
  private final TermContext context;
  private final JobEntry entry;
  private final Consumer<ManagedJob> endListener;
  private final long startNanos = System.nanoTime();
  private final CountDownLatch endLatch = new CountDownLatch(1);
  private final AtomicInteger zombieWriteCount = new AtomicInteger();
  private volatile @Nullable JobExecution execution;
  private volatile @Nullable JobProgress finalProgress;
  private volatile long endNanos;

  /** Whether the job exists in the store, so that a successor could continue it. */
  private volatile boolean isOpened;

  private volatile boolean isRegistered;
  private volatile boolean isCleanupDue;
  private volatile boolean isStopped;

  ManagedJob(TermContext context, JobEntry entry, Consumer<ManagedJob> endListener) {
    this.context = context;
    this.entry = entry;
    this.endListener = endListener;
  }

  /** Returns {@code progress} with the outcome of an ended job. */
  static JobProgress applyOutcome(JobProgress progress, JobState endedState) {
    try {
      return progress.withResult(Committer.getOutcome(progress.key().jobId(), endedState), 0);
    } catch (StagewriteException e) {
      return progress.withPhase(JobProgress.Phase.FAILED, Failure.of(e));
    }
  }

  /** Loads the classes that continuing a job needs, ahead of a takeover. It writes nothing. */
  static void warmUpRecovery(Environment environment, JobKey key) {
    try {
      Job job = Job.load(Table.at(environment, key.table()), key.jobId());
      Committer committer = new Committer(job);
      committer.prepareCommit();
      job.findFragment(0, null).ifPresent(committer::registerFragment);
    } catch (StagewriteException e) {
      LOGGER.debug("job={} was not loaded for the warm-up: {}", key.jobId(), e.getMessage());
    }
  }

  /**
   * Plans or resumes the job, starts it, and then runs {@code saveRegistry} outside the path of its
   * first batches.
   */
  void openJob(QueryRequest request, int slotCount, BooleanSupplier saveRegistry) {
    try {
      AtomicBoolean isNew = new AtomicBoolean();
      JobOpener.OpenedJob opened =
          new JobOpener(getTable())
              .openJob(
                  request.jobId(),
                  request.toOptions(),
                  head -> {
                    isNew.set(true);
                    return new QueryPlanner(
                            context.environment(), slotCount, context.planningEngines())
                        .defineJob(request, head);
                  });
      isOpened = true;
      Job job = opened.job();
      if (job == null) {
        endJob(applyOutcome(getProgress(), opened.state()));
        return;
      }
      startExecution(job, opened.state(), isNew.get() ? -1 : job.getPlan().batchCount());
    } catch (RuntimeException | Error e) {
      endJob(getProgress().withPhase(JobProgress.Phase.FAILED, Failure.of(e)));
      return;
    }
    isRegistered =
        OutageRetries.callThroughOutage(entry.key(), () -> isStopped, saveRegistry::getAsBoolean);
  }

  /** Marks a job from the registry, before the registry is next written. */
  void markRegistered() {
    isOpened = true;
    isRegistered = true;
  }

  /** Continues a job that a predecessor registered. */
  void recoverJob() {
    try {
      OutageRetries.callThroughOutage(
          entry.key(),
          () -> isStopped,
          () -> {
            JobState state =
                new JobStateMachine(getTable(), entry.key().jobId()).resolveState().state();
            if (state.hasEnded()) {
              endJob(applyOutcome(getProgress(), state));
            } else {
              startExecution(
                  Job.load(getTable(), entry.key().jobId(), state), state, entry.dispatchLimit());
            }
            return state;
          });
    } catch (RuntimeException | Error e) {
      endJob(getProgress().withPhase(JobProgress.Phase.FAILED, Failure.of(e)));
    }
  }

  private void startExecution(Job job, JobState state, int dispatchLimit) {
    JobExecution started =
        new JobExecution(context, entry, job, state.planId(), dispatchLimit, this::endJob);
    JobProgress progress = started.getProgress();
    LOGGER.info(
        "job={} runs with batchCount={} stagedBatchCount={} table={}",
        job.getId(),
        progress.batchCount(),
        progress.stagedBatchCount(),
        entry.key().table());
    execution = started;
    if (!isStopped) {
      started.startExecution();
    }
  }

  private void endJob(JobProgress progress) {
    Failure failure = progress.failure();
    synchronized (this) {
      if (finalProgress != null || isStopped) {
        return;
      }
      isCleanupDue =
          progress.result() != null || (failure != null && failure.code() == ErrorCode.JOB_ABORTED);
      endNanos = System.nanoTime();
      if (progress.phase() != JobProgress.Phase.STAGED) {
        context
            .counters()
            .incrementCount(
                failure == null
                    ? EventCounters.Event.COMMITTED_JOBS
                    : EventCounters.Event.FAILED_JOBS);
      }
      finalProgress = progress;
    }
    LOGGER.info(
        "job={} is {}: {}",
        entry.key().jobId(),
        progress.phase(),
        failure == null ? "rowCount=" + progress.rowCount() : failure.toSingleLine());
    stopJob();
    endListener.accept(this);
  }

  /** Releases the job's structures and waiting clients, and leaves it as it is in the store. */
  void stopJob() {
    isStopped = true;
    endLatch.countDown();
    JobExecution current = execution;
    execution = null;
    if (current != null) {
      current.stopExecution();
    }
  }

  void checkState() {
    JobExecution current = execution;
    if (current != null) {
      current.checkState();
    }
  }

  /**
   * Reclaims the losing attempts and the records of the ended job. After a failure, {@code gc} does
   * it.
   */
  void cleanJob() {
    if (!isCleanupDue) {
      return;
    }
    try {
      OutageRetries.callThroughOutage(
          entry.key(),
          Thread.currentThread()::isInterrupted,
          () -> new GarbageCollector(getTable()).collectJob(entry.key().jobId(), false));
      context.counters().incrementCount(EventCounters.Event.CLEANED_JOBS);
    } catch (RuntimeException e) {
      LOGGER.warn(
          "job={} was not cleaned up; run 'stagewrite gc': {}",
          entry.key().jobId(),
          Failure.of(e).toSingleLine());
    }
    isCleanupDue = false;
  }

  /** Refuses a submission that differs from the one that is running. */
  void checkSameSubmission(JobEntry other) {
    if (!other.optionsHash().equals(entry.optionsHash())
        || other.shouldCommit() != entry.shouldCommit()) {
      throw StagewriteException.ofInvalidInput(
          "Job '%s' is already running with other options. Use the same options to attach to it, or another job id",
          entry.key().jobId());
    }
  }

  /** Returns the job's entry in the registry, or empty if a successor would have nothing to do. */
  Optional<JobEntry> findEntry() {
    JobExecution current = execution;
    return isOpened && (!hasEnded() || isCleanupDue)
        ? Optional.of(
            entry.withDispatchLimit(
                Math.max(entry.dispatchLimit(), current == null ? 0 : current.getDispatchLimit())))
        : Optional.empty();
  }

  boolean hasEnded() {
    return finalProgress != null;
  }

  boolean isOpened() {
    return isOpened;
  }

  boolean isCleanupDue() {
    return isCleanupDue;
  }

  void countZombieWrite() {
    zombieWriteCount.incrementAndGet();
  }

  JobProgress awaitProgress(Duration timeout) {
    try {
      endLatch.await(timeout.toNanos(), TimeUnit.NANOSECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new StagewriteException(
          ErrorCode.FAILURE, "Interrupted while waiting for job '" + entry.key().jobId() + "'", e);
    }
    return getProgress();
  }

  JobProgress getProgress() {
    JobExecution current = execution;
    JobProgress ended = finalProgress;
    if (ended != null) {
      return ended.withZombieWriteCount(zombieWriteCount.get());
    }
    if (current == null) {
      return JobProgress.ofEmpty(entry.key(), JobProgress.Phase.PLANNING, null);
    }
    return isRegistered
        ? current.getProgress()
        : current.getProgress().withPhase(JobProgress.Phase.PLANNING, null);
  }

  JobStatus getStatus() {
    JobExecution current = execution;
    return new JobStatus(
        getProgress(),
        current == null ? ScheduleStatus.EMPTY : current.getScheduleStatus(),
        ((hasEnded() ? endNanos : System.nanoTime()) - startNanos) / 1_000_000);
  }

  private Table getTable() {
    return Table.at(context.environment(), entry.key().table());
  }
}
