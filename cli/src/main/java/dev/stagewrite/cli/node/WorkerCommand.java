package dev.stagewrite.cli.node;

import dev.stagewrite.cli.common.Variables;
import dev.stagewrite.cluster.http.CoordinatorClient;
import dev.stagewrite.cluster.worker.Worker;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.query.engine.Engine;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs one worker. */
@Command(
    name = "worker",
    description = "Runs one worker for the coordinators in STAGEWRITE_COORDINATORS.")
public final class WorkerCommand implements Callable<Integer> {
  @Option(names = "--slots", description = "Concurrent batches (default: the number of cores).")
  private int slotCount = Runtime.getRuntime().availableProcessors();

  @Option(names = "--directory", description = "The scratch directory.")
  private Path directory = Engine.getDefaultScratchRoot();

  @Override
  public Integer call() throws InterruptedException {
    Variables.getRequired("STAGEWRITE_COORDINATORS");
    Worker worker =
        new Worker(
            Environment.fromVariables(System.getenv()),
            CoordinatorClient.fromVariables(System.getenv()).orElseThrow(),
            slotCount,
            directory);
    try (worker) {
      Thread.currentThread().join();
    }
    return 0;
  }
}
