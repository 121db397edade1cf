package dev.stagewrite.cli.job;

import dev.stagewrite.cli.common.OutputOption;
import dev.stagewrite.cli.common.TableOption;
import dev.stagewrite.cluster.api.JobKey;
import dev.stagewrite.cluster.http.CoordinatorClient;
import dev.stagewrite.core.StagewriteException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Follows a job that a cluster runs. */
@Command(
    name = "follow",
    description =
        "Shows the progress of a job on the cluster until it ends, and exits as 'run' does.",
    footer = {
      "%nExample:",
      "  stagewrite job follow --table s3://warehouse/invoice_lines --job-id nightly-2027-01-07"
    })
public final class FollowCommand implements Callable<Integer> {
  @Mixin private TableOption table;

  @Option(
      names = "--job-id",
      required = true,
      paramLabel = "ID",
      description = "The job to follow.")
  private String jobId;

  @Mixin private OutputOption output;

  @Override
  public Integer call() {
    CoordinatorClient client =
        CoordinatorClient.fromVariables(System.getenv())
            .orElseThrow(
                () ->
                    StagewriteException.ofInvalidInput(
                        "'job follow' needs STAGEWRITE_COORDINATORS; without a cluster, use 'job status'"));
    JobKey key = new JobKey(table.getLocation(), jobId);
    output.printResult(JobReport.awaitClusterReport(key, bar -> client.followJob(key, bar)));
    return 0;
  }
}
