package dev.stagewrite.cli.job;

import dev.stagewrite.cli.common.LimitOptions;
import dev.stagewrite.cli.common.OutputOption;
import dev.stagewrite.cli.common.Units;
import dev.stagewrite.cluster.api.InjectedFaults;
import dev.stagewrite.cluster.api.JobService;
import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.cluster.coordinator.InProcessCluster;
import dev.stagewrite.cluster.http.CoordinatorClient;
import dev.stagewrite.cluster.worker.WorkerSettings;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.query.engine.NativeLibraries;
import dev.stagewrite.query.engine.ScratchDirectory;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs a query and publishes its result. */
@Command(
    name = "run",
    description = {
      "Runs a query and publishes its result as one table version.",
      "It runs on the cluster in STAGEWRITE_COORDINATORS, and otherwise in this process. Repeating it with the same --job-id attaches to the job, resumes it or reports its outcome."
    },
    footer = {
      "%nExample:",
      "  stagewrite run --sql 'SELECT * FROM events WHERE weight > 0' \\",
      "    --input events=s3://warehouse/events --table s3://warehouse/shipments"
    })
public final class RunCommand implements Callable<Integer> {
  @Mixin private QueryOptions query;

  @Option(
      names = "--dry-run",
      description = "Prints the query's class, batch count and schema, and writes nothing.")
  private boolean isDryRun;

  @Option(
      names = "--no-commit",
      description = "Stages every batch and reports the row count; 'job commit' publishes later.")
  private boolean skipsCommit;

  @Option(
      names = "--restart",
      description =
          "Plans an open job again on the current inputs; nothing that it staged is published.")
  private boolean shouldRestart;

  @Option(
      names = "--priority",
      paramLabel = "N",
      description =
          "A job with a higher number takes slots first, and preempts others (default 0).")
  private int priority;

  @Mixin private LimitOptions limits;

  @Option(
      names = "--slots",
      paramLabel = "COUNT",
      description =
          "Without a cluster: batches that compute at one time (default: the number of cores).")
  private int slotCount = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--inject-replays",
      paramLabel = "FRACTION",
      description = "For tests: runs this fraction of the batches twice.")
  private double replayFraction;

  @Option(
      names = "--inject-zombies",
      paramLabel = "COUNT",
      description = "For tests: adds attempts that write after the commit.")
  private int zombieCount;

  @Option(
      names = "--inject-delays",
      paramLabel = "FRACTION",
      description = "For tests: delays the first attempt of this fraction of the batches.")
  private double delayFraction;

  @Option(
      names = "--injected-delay",
      paramLabel = "DURATION",
      description = "The length of an injected delay (default 5s).")
  private String delay = "5s";

  @Mixin private OutputOption output;

  @Override
  public Integer call() throws IOException {
    Optional<CoordinatorClient> client = CoordinatorClient.fromVariables(System.getenv());
    if (client.isEmpty()) {
      NativeLibraries.startLoading();
    }
    InjectedFaults faults =
        new InjectedFaults(
            replayFraction, zombieCount, delayFraction, Units.parseDuration(delay).toMillis());
    JobSubmission submission =
        new JobSubmission(query.toRequest(), !skipsCommit, faults)
            .withRestart(shouldRestart)
            .withPriority(priority)
            .withLimits(limits.toLimits());
    if (client.isPresent()) {
      runSubmission(client.get(), submission);
      return 0;
    }
    try (InProcessCluster cluster =
        new InProcessCluster(
            Environment.fromVariables(System.getenv()),
            WorkerSettings.of("in-process", slotCount, ScratchDirectory.getDefaultRoot()))) {
      runSubmission(cluster, submission);
    }
    return 0;
  }

  private void runSubmission(JobService service, JobSubmission submission) {
    output.printResult(
        isDryRun
            ? service.explainQuery(submission.query())
            : service instanceof CoordinatorClient
                ? JobReport.awaitClusterReport(
                    submission.toKey(), bar -> service.runJob(submission, bar))
                : JobReport.awaitReport(bar -> service.runJob(submission, bar)));
  }
}
