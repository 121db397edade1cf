package dev.stagewrite.cli.demo;

import dev.stagewrite.cli.common.OutputOption;
import dev.stagewrite.cli.local.ClusterSize;
import dev.stagewrite.cli.local.LocalCluster;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.engine.NativeLibraries;
import dev.stagewrite.engine.ScratchDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs the demo on a temporary cluster. */
@Command(
    name = "demo",
    description =
        "Starts a temporary cluster, publishes two versions under replays, a zombie and stale listings while a reader polls, verifies them, and cleans up.",
    footer = {"", "Example:", "  stagewrite demo --rows-per-file 500000"})
public final class DemoCommand implements Callable<Integer> {
  private static final ClusterSize SIZE = new ClusterSize(3, 1, 4, 1);
  @Mixin private OutputOption output;

  @Option(
      names = "--rows-per-file",
      paramLabel = "N",
      description = "Events in each of the 50 input files (default 20000).")
  private int rowsPerFile = 20_000;

  @Override
  public Integer call() throws IOException {
    if (rowsPerFile < 1) {
      throw StagewriteException.ofInvalidInput(
          "--rows-per-file is %d; expected at least 1", rowsPerFile);
    }
    NativeLibraries.startLoading();
    Path directory = Files.createTempDirectory("stagewrite-demo-");
    Thread stopHook =
        new Thread(
            () -> ProcessHandle.current().children().forEach(ProcessHandle::destroyForcibly));
    Runtime.getRuntime().addShutdownHook(stopHook);
    Demo.printStep("Starting 3 store nodes, 1 coordinator and 4 workers in " + directory);
    Demo.Report report;
    try (LocalCluster cluster = LocalCluster.start(directory, SIZE)) {
      report = new Demo(cluster).runDemo(rowsPerFile);
      Demo.printStep("All checks passed; stopping the cluster");
    }
    // After a failure the directory stays, for its logs.
    ScratchDirectory.deleteRecursively(directory);
    output.printResult(report);
    return 0;
  }
}
