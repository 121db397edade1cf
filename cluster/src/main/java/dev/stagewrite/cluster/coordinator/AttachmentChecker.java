package dev.stagewrite.cluster.coordinator;

import dev.stagewrite.cluster.api.Failure;
import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.cluster.api.SubmissionKey;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobStateMachine;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.planner.request.QueryRequest;
import dev.stagewrite.planner.source.InputChanges;
import dev.stagewrite.planner.statement.DefinitionChecker;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;

/**
 * Compares the inputs of a new submission with those of the running job to which it would attach.
 * The job may already have read a file that was replaced since. Thread-safe.
 */
final class AttachmentChecker {
  /** A client polls several times a second, so one that is silent for this long has stopped. */
  private static final Duration RESULT_RETENTION = Duration.ofMinutes(1);

  private final TermContext context;
  private final PlannerPools planners;
  private final Map<SubmissionKey, Comparison> comparisons = new ConcurrentHashMap<>();

  private static final class Comparison {
    final CountDownLatch completion = new CountDownLatch(1);
    volatile @Nullable Failure failure;
  }

  AttachmentChecker(TermContext context, PlannerPools planners) {
    this.context = context;
    this.planners = planners;
  }

  /** Returns false if the comparison needs more than {@code timeout}, and throws its refusal. */
  boolean awaitComparison(JobSubmission submission, Duration timeout) {
    if (submission.isResumeOnly() || submission.shouldRestart()) {
      return true;
    }
    SubmissionKey key = submission.toSubmissionKey();
    Comparison created = new Comparison();
    Comparison comparison = comparisons.computeIfAbsent(key, unused -> created);
    if (comparison.equals(created)) {
      planners.getPool(submission.query()).execute(() -> runComparison(submission, created));
    }
    context.tasks().awaitLatch(comparison.completion, timeout);
    if (comparison.completion.getCount() > 0) {
      return false;
    }
    comparisons.remove(key, comparison);
    Failure failure = comparison.failure;
    if (failure != null) {
      throw failure.toException();
    }
    return true;
  }

  private void runComparison(JobSubmission submission, Comparison comparison) {
    try {
      compareInputs(submission);
    } catch (RuntimeException | Error e) {
      comparison.failure = Failure.of(e);
    }
    comparison.completion.countDown();
    context
        .tasks()
        .scheduleOnce(
            RESULT_RETENTION, () -> comparisons.remove(submission.toSubmissionKey(), comparison));
  }

  private void compareInputs(JobSubmission submission) {
    QueryRequest request = submission.query();
    Table table = Table.at(context.environment().withRights(submission.rights()), request.table());
    try {
      new JobStateMachine(table, request.jobId())
          .findState()
          .map(JobStateMachine.Observation::state)
          .filter(state -> !state.hasEnded() && JobEntry.of(submission, 0).hasOptionsOf(state))
          .map(state -> Job.load(table, request.jobId(), state))
          .ifPresent(
              job -> {
                DefinitionChecker.checkOpenJob(job);
                InputChanges.checkOpenJob(job, request.inputs());
              });
    } catch (StagewriteException e) {
      throw e.getCode() == ErrorCode.INVALID_INPUT
          ? new StagewriteException(
              e.getCode(),
              e.getMessage()
                  + ". The job is still running for an earlier submission, and publishes its rows unless it is restarted or aborted",
              e)
          : e;
    }
  }
}
