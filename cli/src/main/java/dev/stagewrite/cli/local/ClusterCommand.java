package dev.stagewrite.cli.local;

import dev.stagewrite.cli.common.OutputOption;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Parallelism;
import dev.stagewrite.core.StagewriteException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Manages a local multi-process cluster. */
@Command(
    name = "cluster",
    description = "Manages a multi-process cluster on this machine.",
    footer = {
      "",
      "Example:",
      "  stagewrite cluster start --directory my-cluster && source my-cluster/cluster.env"
    })
public final class ClusterCommand {
  /** The options of every subcommand. */
  static final class DirectoryOption {
    @Option(
        names = "--directory",
        required = true,
        paramLabel = "DIRECTORY",
        description = "Holds the cluster's data, logs and credentials.")
    Path path;
  }

  @Command(
      name = "start",
      description = "Starts each node as its own process, or restarts the nodes that are down.",
      footer = "%nExample:%n  stagewrite cluster start --directory my-cluster --workers 2")
  void startCluster(
      @Mixin DirectoryOption directory,
      @Option(names = "--stores", paramLabel = "N", description = "Store nodes (default 3).")
          @Nullable Integer storeCount,
      @Option(
              names = "--coordinators",
              paramLabel = "N",
              description = "Coordinators; all but one are standbys (default 2).")
          @Nullable Integer coordinatorCount,
      @Option(
              names = "--workers",
              paramLabel = "N",
              description = "Workers, which share this machine's cores (default 4).")
          @Nullable Integer workerCount,
      @Mixin OutputOption output)
      throws IOException {
    if (LocalCluster.exists(directory.path)) {
      LocalCluster existing = LocalCluster.open(directory.path);
      checkCount(existing, "store", storeCount);
      checkCount(existing, "coordinator", coordinatorCount);
      checkCount(existing, "worker", workerCount);
    }
    ClusterSize size =
        ClusterSize.of(
            Objects.requireNonNullElse(storeCount, 3),
            Objects.requireNonNullElse(coordinatorCount, 2),
            Objects.requireNonNullElse(workerCount, 4));
    printStatus(LocalCluster.start(directory.path, size), output);
    System.err.println("To use the cluster, run: source " + directory.path.resolve("cluster.env"));
  }

  @Command(
      name = "status",
      description =
          "Shows each node's health, and the store's replication backlog. Exits with 1 unless all are ready.",
      footer = "%nExample:%n  stagewrite cluster status --directory my-cluster")
  int showStatus(@Mixin DirectoryOption directory, @Mixin OutputOption output) throws IOException {
    return printStatus(LocalCluster.open(directory.path), output)
        ? 0
        : ErrorCode.FAILURE.getExitCode();
  }

  @Command(
      name = "stop",
      description = "Stops every node. The data stays.",
      footer = "%nExample:%n  stagewrite cluster stop --directory my-cluster")
  void stopCluster(@Mixin DirectoryOption directory, @Mixin OutputOption output)
      throws IOException {
    LocalCluster cluster = LocalCluster.open(directory.path);
    cluster.close();
    printStatus(cluster, output);
  }

  private static void checkCount(
      LocalCluster cluster, String role, @Nullable Integer requestedCount) {
    if (requestedCount != null && requestedCount != cluster.getNodes(role).size()) {
      throw StagewriteException.ofInvalidInput(
          "--%ss is %d, but this cluster was created with %d. Omit the option, or use a new directory",
          role, requestedCount, cluster.getNodes(role).size());
    }
  }

  /** Returns whether every node is ready. */
  private static boolean printStatus(LocalCluster cluster, OutputOption output) {
    List<AdminClient.NodeStatus> statuses =
        Parallelism.ofThreads(cluster.getNodes().size())
            .map(cluster.getNodes(), cluster.getAdminClient()::readStatus);
    output.printResult(Map.of("nodes", statuses));
    return statuses.stream().allMatch(status -> status.state() == AdminClient.State.READY);
  }
}
