package dev.stagewrite.cli.startup;

import dev.stagewrite.cli.Main;
import dev.stagewrite.cli.demo.Workload;
import dev.stagewrite.cli.local.ClusterDescription;
import dev.stagewrite.cli.local.Node;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.Parallelism;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Environment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ThreadFactory;

/**
 * Runs every kind of node and one small job in one JVM, on loopback, so that the class data archive
 * holds their classes.
 */
final class TrainingRun {
  private static final String TABLE = "s3://warehouse/training";

  private TrainingRun() {}

  /** Takes the path of the cluster's description. */
  public static void main(String[] arguments) throws IOException {
    Path descriptionFile = Path.of(arguments[0]);
    ThreadFactory threads = Parallelism.createThreadFactory("training");
    for (Node node :
        Json.decodeValue(Files.readAllBytes(descriptionFile), ClusterDescription.class).nodes()) {
      threads.newThread(() -> Main.runCommand(node.arguments().toArray(String[]::new))).start();
    }
    Location input = Location.of(descriptionFile.resolveSibling("input"));
    Workload.generateInputs(Environment.fromVariables(System.getenv()), input, 1, 1000);
    int exitCode =
        Main.runCommand(
            "run",
            "--sql",
            Workload.readInvoiceQuery(),
            "--input",
            "events=" + input.resolve("events"),
            "rates=" + input.resolve("rates.parquet"),
            "--table",
            TABLE);
    // Halting skips the nodes' graceful shutdown.
    Runtime.getRuntime().halt(Math.max(exitCode, Main.runCommand("history", "--table", TABLE)));
  }
}
