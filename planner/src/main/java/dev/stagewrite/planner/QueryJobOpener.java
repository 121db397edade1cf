package dev.stagewrite.planner;

import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobOpener;
import dev.stagewrite.core.job.JobState;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.plan.JobStages;
import dev.stagewrite.plan.QueryPlan;
import dev.stagewrite.planner.request.QueryRequest;
import dev.stagewrite.planner.source.InputChanges;
import dev.stagewrite.planner.statement.DefinitionChecker;
import java.util.ArrayList;
import java.util.List;

/** Opens, resumes or restarts the job of a query. */
public final class QueryJobOpener {
  /**
   * An opened job.
   *
   * @param isNew whether this call wrote the job's plan, so that no batch of it has run
   * @param warnings what the user must know about the job's inputs
   */
  public record Result(JobOpener.OpenedJob opened, boolean isNew, List<String> warnings) {}

  private QueryJobOpener() {}

  /**
   * Opens the request's job. Without {@code shouldRestart}, an unfinished job of which an input
   * file, a view or a macro was replaced is invalid input. So is a committed job that fails {@link
   * InputChanges#checkCommittedJob}.
   */
  public static Result openJob(
      Environment environment,
      QueryRequest request,
      boolean shouldRestart,
      JobOpener.Planner planner) {
    Result result = openPinnedJob(environment, request, shouldRestart, planner);
    Job job = result.opened().job();
    if (job != null && request.inspection() == null) {
      DefinitionChecker.checkUnpinnedJob(
          job,
          head -> new QueryPlanner(job.getTable().getEnvironment()).listDefinitions(request, head),
          planner);
    }
    return result;
  }

  /** Does {@link #openJob}, but calls {@code planner} only for a plan that it stores. */
  public static Result openPinnedJob(
      Environment environment,
      QueryRequest request,
      boolean shouldRestart,
      JobOpener.Planner planner) {
    Table table = Table.at(environment, request.table());
    JobOpener opener = new JobOpener(table);
    JobOpener.OpenedJob opened =
        shouldRestart
            ? opener.restartJob(request.jobId(), request.toOptions(), planner)
            : opener.openDerivedJob(request.jobId(), request.toOptions(), planner);
    Job job = opened.job();
    if (job == null) {
      if (opened.state().status() != JobState.Status.COMMITTED) {
        return new Result(opened, opened.isNew(), List.of());
      }
      DefinitionChecker.checkCommittedJob(table, request.jobId(), opened.state());
      return new Result(
          opened,
          opened.isNew(),
          InputChanges.checkCommittedJob(table, opened.state(), request.inputs()));
    }
    if (opened.state().status() == JobState.Status.COMMITTING) {
      // A job that turns out to be published is reported like any committed job.
      job.getStateMachine().resolveState();
      return openPinnedJob(environment, request, false, planner);
    }
    if (request.inspection() != null) {
      return new Result(opened, opened.isNew(), List.of());
    }
    List<String> warnings = new ArrayList<>(QueryPlan.of(job).report().warnings());
    if (!opened.isNew()) {
      JobStages.checkTiling(job);
      DefinitionChecker.checkOpenJob(job);
      warnings.addAll(InputChanges.checkOpenJob(job, request.inputs()));
    }
    if (job.hasUnpinnedPlan()) {
      warnings.add(
          "Job '%s' keeps the plan and the staged rows of release 0.4.0, without the fixes of later releases. If the changelog lists a wrong result for its query, roll its version back and run it under another job id"
              .formatted(job.getId()));
    }
    return new Result(opened, opened.isNew(), warnings);
  }
}
