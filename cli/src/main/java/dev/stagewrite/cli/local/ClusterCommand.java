package dev.stagewrite.cli.local;

import dev.stagewrite.cli.common.OutputOption;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Manages a local multi-process cluster. */
@Command(name = "cluster", description = "Manages a multi-process cluster on this machine.")
public final class ClusterCommand {
  @Command(name = "start", description = "Starts the cluster, or restarts the nodes that are down.")
  void startCluster(
      @Option(names = "--directory", required = true) Path directory,
      @Option(names = "--workers", defaultValue = "4") int workerCount,
      @Mixin OutputOption output)
      throws IOException {
    int slotCount = Math.max(1, Runtime.getRuntime().availableProcessors() / workerCount);
    output.printResult(
        Map.of(
            "nodes",
            LocalCluster.start(directory, new ClusterSize(1, 1, workerCount, slotCount))
                .getNodes()));
  }

  @Command(name = "stop", description = "Stops every node. The data stays.")
  void stopCluster(@Option(names = "--directory", required = true) Path directory)
      throws IOException {
    LocalCluster.open(directory).close();
  }
}
