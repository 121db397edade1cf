package dev.stagewrite.cli.node;

import dev.stagewrite.cli.common.Variables;
import dev.stagewrite.cluster.coordinator.Coordinator;
import dev.stagewrite.cluster.http.CoordinatorServer;
import dev.stagewrite.core.table.Environment;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs one coordinator. */
@Command(name = "coordinator", description = "Runs one coordinator.")
public final class CoordinatorCommand implements Callable<Integer> {
  @Option(names = "--host", description = "The address to bind (default 127.0.0.1).")
  private String host = "127.0.0.1";

  @Option(names = "--port", description = "The HTTP port (default 8100).")
  private int port = 8100;

  @Override
  public Integer call() throws InterruptedException {
    CoordinatorServer.startServer(
        new Coordinator(Environment.fromVariables(System.getenv())),
        host,
        port,
        Variables.getRequired("STAGEWRITE_TOKEN"));
    Thread.currentThread().join();
    return 0;
  }
}
