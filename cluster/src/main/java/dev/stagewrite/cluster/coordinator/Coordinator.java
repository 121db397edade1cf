package dev.stagewrite.cluster.coordinator;

import dev.stagewrite.cluster.api.Failure;
import dev.stagewrite.cluster.api.JobKey;
import dev.stagewrite.cluster.api.JobProgress;
import dev.stagewrite.cluster.api.JobService;
import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.cluster.api.WorkService;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.job.CommitResult;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobOpener;
import dev.stagewrite.core.job.JobStateMachine;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.query.plan.QueryPlanner;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Plans jobs, leases their batches to workers, and commits them. Thread-safe; its methods block.
 */
public final class Coordinator implements JobService, WorkService {
  private static final Duration LEASE_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(250);
  private final Environment environment;
  private final Map<JobKey, RunningJob> jobs = new ConcurrentHashMap<>();
  private final Map<String, Lease> leases = new ConcurrentHashMap<>();

  private record Lease(Assignment assignment, long renewedAtNanos) {}

  public Coordinator(Environment environment) {
    this.environment = environment;
  }

  @Override
  public JobProgress submitJob(JobSubmission submission) {
    JobKey key = new JobKey(submission.query().table(), submission.query().jobId());
    boolean isResumed =
        new JobStateMachine(Table.at(environment, key.table()), key.jobId())
            .findState()
            .isPresent();
    JobOpener.OpenedJob opened = new QueryPlanner(environment).openJob(submission.query());
    Job job = opened.job();
    if (job == null) {
      CommitResult result = Committer.getOutcome(key.jobId(), opened.state());
      return new JobProgress(
          key,
          result.batchCount(),
          result.batchCount(),
          result.rowCount(),
          result.sizeBytes(),
          0,
          0,
          result,
          null);
    }
    RunningJob runningJob =
        jobs.compute(
            key,
            (unused, existing) ->
                existing != null && !existing.hasEnded()
                    ? existing
                    : new RunningJob(key, job, submission, isResumed));
    synchronized (this) {
      notifyAll();
    }
    runningJob.commitIfComplete(System.nanoTime());
    return runningJob.getProgress();
  }

  @Override
  public JobProgress awaitProgress(JobKey key) {
    RunningJob job = jobs.get(key);
    if (job == null) {
      throw StagewriteException.ofInvalidInput(
          "This coordinator does not run job '%s'", key.jobId());
    }
    try {
      return job.awaitProgress(POLL_TIMEOUT);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return job.getProgress();
    }
  }

  @Override
  public WorkResponse exchangeWork(WorkRequest request) {
    Report report = request.report();
    if (report != null) {
      environment.parallelism().executor().execute(() -> applyReport(report));
    }
    return new WorkResponse(awaitAssignment());
  }

  @Override
  public void renewLeases(Heartbeat heartbeat) {
    heartbeat
        .assignmentIds()
        .forEach(
            id ->
                leases.computeIfPresent(
                    id, (unused, lease) -> new Lease(lease.assignment(), System.nanoTime())));
    for (Lease lease : leases.values()) {
      if (System.nanoTime() - lease.renewedAtNanos() > LEASE_TIMEOUT.toNanos()) {
        applyReport(
            new Report(
                lease.assignment(),
                null,
                new Failure(
                    ErrorCode.FAILURE,
                    "Batch "
                        + lease.assignment().batchIndex()
                        + " failed: its worker stopped responding")));
      }
    }
  }

  private void applyReport(Report report) {
    leases.remove(report.assignment().id());
    RunningJob job = jobs.get(report.assignment().job());
    if (job == null || job.hasEnded()) {
      return;
    }
    try {
      if (report.fragment() != null) {
        job.addFragment(report.fragment());
      } else {
        job.retryBatch(
            report.assignment().batchIndex(),
            report.failure() != null
                ? report.failure()
                : new Failure(ErrorCode.JOB_ABORTED, "The job has ended"));
      }
    } catch (RuntimeException e) {
      job.retryBatch(report.assignment().batchIndex(), Failure.of(e));
    }
  }

  private synchronized @Nullable Assignment awaitAssignment() {
    long deadlineNanos = System.nanoTime() + POLL_TIMEOUT.toNanos();
    while (System.nanoTime() < deadlineNanos) {
      for (RunningJob job : jobs.values()) {
        Assignment assignment = job.pollAssignment();
        if (assignment != null) {
          if (!assignment.isZombie()) {
            leases.put(assignment.id(), new Lease(assignment, System.nanoTime()));
          }
          return assignment;
        }
      }
      try {
        wait(POLL_TIMEOUT.toMillis());
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        break;
      }
    }
    return null;
  }
}
