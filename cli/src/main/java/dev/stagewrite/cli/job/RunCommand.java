package dev.stagewrite.cli.job;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.cli.common.OutputOption;
import dev.stagewrite.cluster.api.JobProgress;
import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.cluster.coordinator.Coordinator;
import dev.stagewrite.cluster.http.CoordinatorClient;
import dev.stagewrite.cluster.worker.Worker;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.query.engine.Engine;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Runs a query and publishes its result. */
@Command(name = "run", description = "Runs a query and publishes its result as one table version.")
public final class RunCommand implements Callable<Integer> {
  @Mixin private QueryOptions query;
  @Mixin private OutputOption output;

  @Override
  public Integer call() throws IOException {
    JobSubmission submission = JobSubmission.of(query.toRequest());
    Optional<CoordinatorClient> client = CoordinatorClient.fromVariables(System.getenv());
    output.printResult(
        requireNonNull(
            (client.isPresent()
                    ? client.get().runJob(submission, progress -> {})
                    : runInProcess(submission))
                .result()));
    return 0;
  }

  private static JobProgress runInProcess(JobSubmission submission) {
    Environment environment = Environment.fromVariables(System.getenv());
    Coordinator coordinator = new Coordinator(environment);
    Worker worker =
        new Worker(
            environment,
            coordinator,
            Runtime.getRuntime().availableProcessors(),
            Engine.getDefaultScratchRoot());
    try (worker) {
      return coordinator.runJob(submission, progress -> {});
    }
  }
}
