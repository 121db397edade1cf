package dev.stagewrite.cli.job;

import dev.stagewrite.cli.common.LimitOptions;
import dev.stagewrite.cli.common.OutputOption;
import dev.stagewrite.cli.common.Units;
import dev.stagewrite.cli.common.WarehouseOption;
import dev.stagewrite.cluster.api.InjectedFaults;
import dev.stagewrite.cluster.api.JobService;
import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.cluster.coordinator.InProcessCluster;
import dev.stagewrite.cluster.http.CoordinatorClient;
import dev.stagewrite.cluster.worker.WorkerSettings;
import dev.stagewrite.engine.NativeLibraries;
import dev.stagewrite.engine.ScratchDirectory;
import dev.stagewrite.planner.request.QueryRequest;
import java.util.Optional;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that say how a job runs, on a cluster or in this process. */
final class ExecutionOptions {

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

  @Mixin private WarehouseOption warehouse;
  @Mixin private OutputOption output;

  /** Runs or explains the job of {@code request}, and prints the result. */
  void runJob(QueryRequest request) {
    Optional<CoordinatorClient> client = CoordinatorClient.fromVariables(System.getenv());
    if (client.isEmpty()) {
      NativeLibraries.startLoading();
    }
    InjectedFaults faults =
        new InjectedFaults(
            replayFraction,
            zombieCount,
            delayFraction,
            Units.parseDuration("--injected-delay", delay).toMillis());
    JobSubmission submission =
        new JobSubmission(request, !skipsCommit, faults)
            .withRestart(shouldRestart)
            .withPriority(priority)
            .withLimits(limits.toLimits());
    if (client.isPresent()) {
      warehouse.requireAbsence();
      runSubmission(client.get(), submission);
      return;
    }
    try (InProcessCluster cluster =
        new InProcessCluster(
            warehouse.createEnvironment(),
            WorkerSettings.of("in-process", slotCount, ScratchDirectory.getDefaultRoot()))) {
      runSubmission(cluster, submission);
    }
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
