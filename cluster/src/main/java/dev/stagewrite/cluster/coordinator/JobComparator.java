package dev.stagewrite.cluster.coordinator;

import dev.stagewrite.cluster.api.JobComparison;
import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobState;
import dev.stagewrite.core.job.JobStateMachine;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.planner.request.QueryRequest;
import dev.stagewrite.planner.source.InputChanges;
import dev.stagewrite.planner.statement.DefinitionChecker;

/** Lets a scheduler tell a repetition of a job from a new write. It writes nothing. */
final class JobComparator {
  private JobComparator() {}

  static JobComparison compareJob(Environment environment, QueryRequest request) {
    Table table = Table.at(environment, request.table());
    JobState state =
        new JobStateMachine(table, request.jobId())
            .findState()
            .map(JobStateMachine.Observation::state)
            .orElse(null);
    if (state == null) {
      return new JobComparison(null, false, false);
    }
    boolean hasSameOptions = JobEntry.of(JobSubmission.of(request), 0).hasOptionsOf(state);
    boolean hasSameInputs =
        hasSameOptions
            && state.status() != JobState.Status.ABORTED
            && hasSameInputs(table, request, state);
    return new JobComparison(state.status(), hasSameOptions, hasSameInputs);
  }

  private static boolean hasSameInputs(Table table, QueryRequest request, JobState state) {
    try {
      Job job = Job.load(table, request.jobId(), state);
      DefinitionChecker.checkOpenJob(job);
      return InputChanges.checkOpenJob(job, request.inputs()).isEmpty();
    } catch (StagewriteException e) {
      if (e.getCode().isRetryable()) {
        throw e;
      }
      // An input file or a view was replaced, or the plan is gone because its version expired.
      return false;
    }
  }
}
