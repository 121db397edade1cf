package dev.stagewrite.cli.node;

import dev.stagewrite.cluster.http.ServerSettings;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.UUID;
import picocli.CommandLine.Option;

/** The address of a coordinator or a worker, and the lifetime of its process. */
final class ListenOptions {
  @Option(
      names = "--host",
      paramLabel = "ADDRESS",
      description = "The address to bind (default 127.0.0.1).")
  private String host = "127.0.0.1";

  ServerSettings toSettings(int port) {
    return ServerSettings.fromVariables(host, port, System.getenv());
  }

  /**
   * Returns a name that tells the node from all others: its address, or its machine's name and its
   * process id if the port is chosen later.
   */
  String getNodeName(int port) {
    String suffix = port == 0 ? "/" + ProcessHandle.current().pid() : ":" + port;
    try {
      return (port == 0 || InetAddress.getByName(host).isAnyLocalAddress()
              ? InetAddress.getLocalHost().getHostName()
              : host)
          + suffix;
    } catch (UnknownHostException e) {
      return host + "/" + UUID.randomUUID() + suffix;
    }
  }

  /** Blocks until the process is told to stop, and runs {@code stopAction} before it exits. */
  static void runUntilTerminated(Runnable stopAction) throws InterruptedException {
    Runtime.getRuntime().addShutdownHook(new Thread(stopAction, "stagewrite-shutdown"));
    Thread.currentThread().join();
  }
}
