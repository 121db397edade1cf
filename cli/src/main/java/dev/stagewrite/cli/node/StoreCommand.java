package dev.stagewrite.cli.node;

import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.store.StoreNode;
import dev.stagewrite.store.peer.Topology;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs one store node. */
@Command(
    name = "store",
    description =
        "Runs one node of the bundled S3 store. Its credentials are AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY.",
    footer = {
      "",
      "Example:",
      "  stagewrite store --directory /data/store --host 0.0.0.0 --port 9000 \\",
      "    --peers store0:9100,store1:9100,store2:9100 --node-index 0"
    })
public final class StoreCommand implements Callable<Integer> {
  @Option(
      names = "--directory",
      paramLabel = "DIRECTORY",
      required = true,
      description = "The data directory.")
  private Path directory;

  @Option(
      names = "--host",
      paramLabel = "ADDRESS",
      description = "The address to bind (default 127.0.0.1).")
  private String host = "127.0.0.1";

  @Option(names = "--port", paramLabel = "PORT", description = "The S3 port (default 9000).")
  private int port = 9000;

  @Option(
      names = "--peers",
      split = ",",
      paramLabel = "HOST:PORT",
      description =
          "All nodes, in the same order on each: one, or at least three. A node uses its port and the next one.")
  private List<String> peers = List.of();

  @Option(
      names = "--node-index",
      paramLabel = "I",
      description = "The index of this node in --peers, from 0.")
  private @Nullable Integer nodeIndex;

  @Option(
      names = "--allow-fault-injection",
      description = "Enables /_admin/faults, for tests and demonstrations.")
  private boolean allowsFaultInjection;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Thread.setDefaultUncaughtExceptionHandler(StoreCommand::handleUncaught);
    try (StoreNode node = startNode()) {
      LoggerFactory.getLogger(StoreCommand.class).info("Serving S3 on {}:{}", host, node.getPort());
      Thread.currentThread().join();
    }
    return 0;
  }

  /** An error, such as a failed thread start, may have ended a task that the node depends on. */
  private static void handleUncaught(Thread thread, Throwable failure) {
    try {
      LoggerFactory.getLogger(StoreCommand.class)
          .error("Uncaught failure in thread {}", thread.getName(), failure);
    } finally {
      if (failure instanceof Error) {
        Runtime.getRuntime().halt(1);
      }
    }
  }

  private StoreNode startNode() throws IOException {
    if (peers.isEmpty() != (nodeIndex == null)) {
      throw StagewriteException.ofInvalidInput("--peers and --node-index must be given together");
    }
    NetworkExposure.requireEncryption(host, System.getenv());
    if (peers.size() > 1) {
      NetworkExposure.requirePeerSecret(host, System.getenv());
    }
    try {
      return new StoreNode(
          directory,
          host,
          port,
          Topology.parseAddresses(peers, Objects.requireNonNullElse(nodeIndex, 0)),
          allowsFaultInjection,
          System.getenv());
    } catch (IllegalArgumentException e) {
      throw StagewriteException.ofInvalidInput("%s", String.valueOf(e.getMessage()));
    }
  }
}
