package dev.stagewrite.cli.job;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.stagewrite.cli.common.LocalOption;
import dev.stagewrite.cli.common.OutputOption;
import dev.stagewrite.cli.common.Units;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.commit.LoadFailureClassifier;
import dev.stagewrite.core.job.CommitResult;
import dev.stagewrite.core.status.JobInspector;
import dev.stagewrite.core.storage.RetryPolicy;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.plan.JobStages;
import dev.stagewrite.query.inspect.CheckRunner;
import dev.stagewrite.query.inspect.TableQuery;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Publishes a staged job. */
@Command(
    name = "commit",
    description =
        "Publishes a job, or refuses and names the missing batches. Safe to repeat; it also resolves an unknown outcome.",
    footer = {
      "",
      "Example:",
      "  stagewrite job commit --table s3://warehouse/invoices --job-id nightly-2027-01-07 --wait 10m"
    })
final class CommitCommand implements Runnable {
  @Mixin private JobOption job;
  @Mixin private LocalOption local;
  @Mixin private OutputOption output;

  @Option(
      names = "--wait",
      paramLabel = "DURATION",
      description = "How long to wait for missing batches, such as 10m (default 0).")
  private String waitDuration = "0";

  @Option(
      names = "--base-version",
      paramLabel = "N",
      description = "Commits on this version of the table, after a conflict.")
  private @Nullable Long baseVersion;

  private record Report(@JsonUnwrapped CommitResult result, boolean isAlreadyCommitted) {}

  @Override
  public void run() {
    RetryPolicy waitPolicy = RetryPolicy.ofTimeout(Units.parseDuration("--wait", waitDuration));
    Table table = job.openTable();
    try {
      output.printResult(loadAndCommitJob(table, waitPolicy));
    } catch (StagewriteException e) {
      throw new LoadFailureClassifier(table.getEnvironment(), table.getLocation(), job.getJobId())
          .classifyFailure(e, state -> true);
    }
  }

  private Report loadAndCommitJob(Table table, RetryPolicy waitPolicy) {
    boolean isAlreadyCommitted = new JobInspector(table).findOutcome(job.getJobId()).isPresent();
    CommitResult result =
        job.applyUnlessEnded(
            openedJob -> {
              JobStages.checkTiling(openedJob);
              Committer committer = new Committer(openedJob);
              CheckRunner.enableChecks(
                  openedJob,
                  committer,
                  new TableQuery(openedJob.getTable().getEnvironment()),
                  local.findCluster());
              return waitPolicy.retryOn(ErrorCode.FRAGMENTS_MISSING, () -> commitJob(committer));
            },
            outcome -> outcome);
    result.checkDefect();
    return new Report(result, isAlreadyCommitted);
  }

  private CommitResult commitJob(Committer committer) {
    return baseVersion == null ? committer.commitJob() : committer.commitJob(baseVersion);
  }
}
