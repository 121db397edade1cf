package dev.stagewrite.cli.job;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.stagewrite.cli.common.OutputOption;
import dev.stagewrite.cli.common.TableOption;
import dev.stagewrite.cluster.api.Failure;
import dev.stagewrite.cluster.api.JobProgress;
import dev.stagewrite.cluster.http.CoordinatorClient;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.CommitResult;
import dev.stagewrite.core.job.JobStateMachine;
import dev.stagewrite.core.status.JobInspector;
import dev.stagewrite.core.status.JobSummary;
import dev.stagewrite.core.table.Table;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** The commands for a job's separate steps. */
@Command(
    name = "job",
    description = "Opens, stages, commits and inspects jobs step by step.",
    footer = {
      "%nExample:",
      "  stagewrite job open --table out --job-id nightly-1 --sql-file query.sql --input events=data",
      "  stagewrite job run-batch --table out --job-id nightly-1 --index 0-49",
      "  stagewrite job commit --table out --job-id nightly-1"
    },
    subcommands = {
      OpenCommand.class,
      RunBatchCommand.class,
      StageCommand.class,
      CommitCommand.class,
      FollowCommand.class,
      ProfileCommand.class
    })
public final class JobCommand {
  private record Status(@JsonUnwrapped JobSummary summary, @JsonUnwrapped StageListing listing) {}

  private record Abort(String jobId, JobSummary.Status status) {}

  @Command(
      name = "status",
      description =
          "Shows a job's state, its staged rows, its missing batches and those that can run.",
      footer = {
        "",
        "Example:",
        "  stagewrite job status --table s3://warehouse/invoices --job-id nightly-2027-01-07"
      })
  void showStatus(@Mixin JobOption job, @Mixin OutputOption output) {
    Table table = job.openTable();
    StageListing listing = StageListing.advanceStages(table, job.getJobId());
    output.printResult(new Status(new JobInspector(table).summarizeJob(job.getJobId()), listing));
  }

  @Command(
      name = "list",
      description = "Lists a table's jobs. A job that was opened a moment ago may be missing.",
      footer = {"", "Example:", "  stagewrite job list --table s3://warehouse/invoices"})
  void listJobs(@Mixin TableOption table, @Mixin OutputOption output) {
    output.printResult(Map.of("jobs", new JobInspector(table.openTable()).listJobs()));
  }

  @Command(
      name = "abort",
      description =
          "Ends a job without publishing it, so that gc can delete its files. Fails if the job has committed.",
      footer = {
        "",
        "Example:",
        "  stagewrite job abort --table s3://warehouse/invoices --job-id nightly-2027-01-07"
      })
  void abortJob(@Mixin JobOption job, @Mixin OutputOption output) {
    Optional<CoordinatorClient> cluster = job.findClusterIfRefused();
    if (cluster.isPresent()) {
      JobProgress progress = cluster.get().abortJob(job.toKey());
      refuseCommittedJob(progress.result());
      Failure failure = progress.failure();
      if (failure != null && failure.code() != ErrorCode.JOB_ABORTED) {
        throw failure.toException();
      }
      output.printResult(new Abort(job.getJobId(), JobSummary.Status.ABORTED));
      return;
    }
    Table table = job.openTable();
    JobStateMachine stateMachine = new JobStateMachine(table, job.getJobId());
    if (stateMachine.findState().isEmpty()) {
      // Only the coordinator knows of a job that is still being planned.
      CoordinatorClient.fromVariables(System.getenv())
          .ifPresent(client -> client.abortJob(job.toKey()));
    }
    refuseCommittedJob(stateMachine.abortJob("requested by 'job abort'").result());
    output.printResult(new JobInspector(table).summarizeJob(job.getJobId()));
  }

  private static void refuseCommittedJob(@Nullable CommitResult result) {
    if (result != null) {
      throw StagewriteException.of(
          ErrorCode.FAILURE,
          "Job '%s' cannot be aborted: it is committed as version %d. Use 'rollback' to undo it",
          result.jobId(),
          result.version());
    }
  }
}
