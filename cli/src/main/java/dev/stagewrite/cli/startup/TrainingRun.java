package dev.stagewrite.cli.startup;

import dev.stagewrite.cli.Main;
import dev.stagewrite.cli.demo.Workload;
import dev.stagewrite.cli.local.ClusterDescription;
import dev.stagewrite.cli.local.JavaProcesses;
import dev.stagewrite.cli.local.Node;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.Parallelism;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Environment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadFactory;

/**
 * Runs every kind of node and two small jobs in one JVM, on loopback, so that the class data
 * archive holds their classes.
 */
final class TrainingRun {
  private static final String TABLE = "s3://warehouse/training";

  private static final String EXCHANGE_QUERY =
      "SELECT e.*, total FROM events e JOIN (SELECT currency, sum(weight_kg) AS total FROM events GROUP BY 1) USING (currency)";

  private TrainingRun() {}

  /** Takes the path of the cluster's description, then the JVM options of a separate client. */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    Path descriptionFile = Path.of(arguments[0]);
    ThreadFactory threads = Parallelism.createThreadFactory("training");
    for (Node node :
        Json.decodeValue(Files.readAllBytes(descriptionFile), ClusterDescription.class).nodes()) {
      List<String> nodeArguments = new ArrayList<>(node.arguments());
      if (!node.role().equals("store")) {
        nodeArguments.add("--in-process");
      }
      threads.newThread(() -> Main.runCommand(nodeArguments.toArray(String[]::new))).start();
    }
    Location input = Location.of(descriptionFile.resolveSibling("input"));
    Workload.generateInputs(Environment.fromVariables(System.getenv()), input, 2, 100_000);
    String[] command = {
      "run",
      "--sql",
      Workload.readInvoiceQuery(),
      "--input",
      "events=" + input.resolve("events"),
      "rates=" + input.resolve("rates.parquet"),
      "--table",
      TABLE
    };
    List<String> clientOptions = List.of(arguments).subList(1, arguments.length);
    int exitCode =
        Main.runCommand(command)
            | Main.runCommand(
                "run",
                "--sql",
                EXCHANGE_QUERY,
                "--input",
                "events=" + input.resolve("events"),
                "--batch-size",
                "0",
                "--broadcast-limit",
                "0",
                "--table",
                TABLE)
            | Main.runCommand("history", "--table", TABLE)
            | JavaProcesses.prepareCommand(clientOptions, List.of(command), System.getenv())
                .inheritIO()
                .start()
                .waitFor();
    // Halting skips the nodes' graceful shutdown.
    Runtime.getRuntime().halt(exitCode);
  }
}
