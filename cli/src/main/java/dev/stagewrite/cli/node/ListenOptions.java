package dev.stagewrite.cli.node;

import dev.stagewrite.cluster.http.ServerSettings;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStores;
import dev.stagewrite.core.table.Environment;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The address of a coordinator or a worker, and the lifetime of its process. */
final class ListenOptions {
  @Option(
      names = "--host",
      paramLabel = "ADDRESS",
      description = "The address to bind (default 127.0.0.1).")
  private String host = "127.0.0.1";

  @Option(
      names = "--advertised-host",
      paramLabel = "HOST",
      description =
          "The name or address at which other nodes reach this one (default: derived from --host).")
  private @Nullable String advertisedHost;

  Optional<String> findAdvertisedHost() {
    return Optional.ofNullable(advertisedHost);
  }

  ServerSettings toSettings(int port) {
    NetworkExposure.requireEncryption(host, System.getenv());
    return ServerSettings.fromVariables(host, port, System.getenv());
  }

  /**
   * Returns a name that tells the node from all others: its address, or its machine's name and its
   * process id if the port is chosen later.
   */
  String getNodeName(int port) {
    String suffix = port == 0 ? "/" + ProcessHandle.current().pid() : ":" + port;
    if (advertisedHost != null) {
      return advertisedHost + suffix;
    }
    try {
      return (port == 0 || InetAddress.getByName(host).isAnyLocalAddress()
              ? InetAddress.getLocalHost().getHostName()
              : host)
          + suffix;
    } catch (UnknownHostException e) {
      return host + "/" + UUID.randomUUID() + suffix;
    }
  }

  /**
   * Returns the variables that this node adds to its environment. Unless the operator has listed
   * the allowed locations, a node that other machines can reach allows every bucket and no local
   * path outside {@code warehouse}.
   */
  Map<String, String> getDefaultVariables(@Nullable Location warehouse) {
    if (System.getenv(ObjectStores.ALLOWED_LOCATIONS_VARIABLE) != null
        || NetworkExposure.isLoopback(host)) {
      return Map.of();
    }
    String entries = ObjectStores.ALL_BUCKETS;
    if (warehouse != null && warehouse.isLocal()) {
      String path = warehouse.toPath().toString();
      if (path.contains(",")) {
        throw StagewriteException.ofInvalidInput(
            "--warehouse %s contains a comma. Set %s to a directory above it",
            path, ObjectStores.ALLOWED_LOCATIONS_VARIABLE);
      }
      entries += "," + path;
    }
    return Map.of(ObjectStores.ALLOWED_LOCATIONS_VARIABLE, entries);
  }

  static Environment createEnvironment(Map<String, String> defaultVariables) {
    Map<String, String> variables = new HashMap<>(System.getenv());
    variables.putAll(defaultVariables);
    return Environment.fromVariables(variables);
  }

  /** Blocks until the process is told to stop, and runs {@code stopAction} before it exits. */
  static void runUntilTerminated(Runnable stopAction) throws InterruptedException {
    Runtime.getRuntime().addShutdownHook(new Thread(stopAction, "stagewrite-shutdown"));
    Thread.currentThread().join();
  }
}
