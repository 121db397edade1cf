package dev.stagewrite.query;

import dev.stagewrite.core.job.JobOpener;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.Table;
import java.util.List;

/** Opens, resumes or restarts the job of a query. */
public final class QueryJobOpener {
  /**
   * An opened job.
   *
   * @param isNew whether this call wrote the job's plan, so that no batch of it has run
   * @param warnings what the user must know about a resumed job's inputs
   */
  public record Result(JobOpener.OpenedJob opened, boolean isNew, List<String> warnings) {}

  private QueryJobOpener() {}

  /** Opens the request's job. */
  public static Result openJob(
      Environment environment,
      QueryRequest request,
      boolean shouldRestart,
      JobOpener.Planner planner) {
    JobOpener opener = new JobOpener(Table.at(environment, request.table()));
    JobOpener.OpenedJob opened =
        shouldRestart
            ? opener.restartJob(request.jobId(), request.toOptions(), planner)
            : opener.openJob(request.jobId(), request.toOptions(), planner);
    return new Result(opened, false, List.of());
  }
}
