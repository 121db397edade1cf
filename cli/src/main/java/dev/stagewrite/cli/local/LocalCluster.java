package dev.stagewrite.cli.local;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.Sleeper;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.RetryPolicy;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;

/** Starts, inspects and stops the processes of a cluster whose files are in one directory. */
public final class LocalCluster implements AutoCloseable {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);
  private final Path directory;
  private final Map<String, String> variables;
  private final List<Node> nodes;

  /** The content of {@code cluster.json}. */
  record Description(int formatVersion, List<Node> nodes, Map<String, String> variables) {}

  private LocalCluster(Path directory, Description description) {
    this.directory = directory;
    this.variables = description.variables();
    this.nodes = new ArrayList<>(description.nodes());
  }

  /**
   * Creates the cluster unless it exists, starts the nodes that are down, and returns when they are
   * ready.
   */
  public static LocalCluster start(Path directory, ClusterSize size) throws IOException {
    Path root = Files.createDirectories(directory).toRealPath();
    LocalCluster cluster =
        Files.exists(root.resolve("cluster.json"))
            ? open(root)
            : new LocalCluster(root, describeNewCluster(root, size));
    cluster.startMissingNodes();
    return cluster;
  }

  /** Opens an existing cluster without starting anything. */
  public static LocalCluster open(Path directory) throws IOException {
    if (!Files.exists(directory.resolve("cluster.json"))) {
      throw StagewriteException.ofInvalidInput(
          "No cluster in %s: cluster.json does not exist", directory);
    }
    return new LocalCluster(
        directory,
        Json.decodeValue(Files.readAllBytes(directory.resolve("cluster.json")), Description.class));
  }

  private static Description describeNewCluster(Path root, ClusterSize size) throws IOException {
    List<Node> nodes = new ArrayList<>();
    int storePort = findFreePort();
    int coordinatorPort = findFreePort();
    String storeDirectory = root.resolve("store-0").toString();
    nodes.add(
        new Node(
            "store",
            "store-0",
            0,
            "http://127.0.0.1:" + storePort,
            storeDirectory,
            List.of("store", "--directory", storeDirectory, "--port", String.valueOf(storePort))));
    nodes.add(
        new Node(
            "coordinator",
            "coordinator-0",
            0,
            "http://127.0.0.1:" + coordinatorPort,
            root.resolve("coordinator-0").toString(),
            List.of("coordinator", "--port", String.valueOf(coordinatorPort))));
    for (int index = 0; index < size.workerCount(); index++) {
      String workerDirectory = root.resolve("worker-" + index).toString();
      nodes.add(
          new Node(
              "worker",
              "worker-" + index,
              0,
              null,
              workerDirectory,
              List.of(
                  "worker",
                  "--directory",
                  workerDirectory,
                  "--slots",
                  String.valueOf(size.slotsPerWorker()))));
    }
    return new Description(
        1,
        nodes,
        new TreeMap<>(
            Map.of(
                "AWS_ENDPOINT_URL",
                "http://127.0.0.1:" + storePort,
                "AWS_ACCESS_KEY_ID",
                "stagewrite",
                "AWS_SECRET_ACCESS_KEY",
                UUID.randomUUID().toString(),
                "AWS_REGION",
                "us-east-1",
                "AWS_EC2_METADATA_DISABLED",
                "true",
                "STAGEWRITE_COORDINATORS",
                "http://127.0.0.1:" + coordinatorPort,
                "STAGEWRITE_TOKEN",
                UUID.randomUUID().toString())));
  }

  /** Returns the environment variables with which clients reach this cluster. */
  public Map<String, String> getVariables() {
    return variables;
  }

  public List<Node> getNodes() {
    return List.copyOf(nodes);
  }

  /** Starts each node that is not running, and waits until it is ready. */
  public void startMissingNodes() throws IOException {
    for (int index = 0; index < nodes.size(); index++) {
      if (nodes.get(index).findProcess().isEmpty()) {
        nodes.set(index, startNode(nodes.get(index)));
      }
    }
    writePrivateFile(
        "cluster.json",
        Json.MAPPER
            .writerWithDefaultPrettyPrinter()
            .writeValueAsString(new Description(1, nodes, variables)));
    writePrivateFile(
        "cluster.env",
        variables.entrySet().stream()
            .map(entry -> "export " + entry.getKey() + "=" + entry.getValue() + "\n")
            .collect(Collectors.joining()));
    for (Node node : nodes) {
      if (node.endpoint() != null) {
        URI endpoint = URI.create(node.endpoint());
        RetryPolicy.ofTimeout(START_TIMEOUT)
            .retryOn(
                ErrorCode.STORE_UNAVAILABLE,
                () -> {
                  try (Socket socket = new Socket(endpoint.getHost(), endpoint.getPort())) {
                    return socket.isConnected();
                  } catch (IOException e) {
                    throw StagewriteException.of(
                        node.findProcess().isPresent()
                            ? ErrorCode.STORE_UNAVAILABLE
                            : ErrorCode.FAILURE,
                        "Node %s did not start; see %s",
                        node.name(),
                        directory.resolve(node.name() + ".log"));
                  }
                });
      }
    }
  }

  private Node startNode(Node node) throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                node.getProcessMarker(),
                "-Xmx512m",
                "dev.stagewrite.cli.Main"));
    command.addAll(node.arguments());
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(
                ProcessBuilder.Redirect.appendTo(directory.resolve(node.name() + ".log").toFile()));
    builder.environment().putAll(variables);
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    return node.withPid(builder.start().pid());
  }

  private void writePrivateFile(String name, String content) throws IOException {
    Files.move(
        Files.writeString(Files.createTempFile(directory, name, ".tmp"), content),
        directory.resolve(name),
        StandardCopyOption.ATOMIC_MOVE);
  }

  private static int findFreePort() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return socket.getLocalPort();
    }
  }

  /** Stops every node. The data stays. */
  @Override
  public void close() {
    List<ProcessHandle> processes =
        nodes.stream().flatMap(node -> node.findProcess().stream()).toList();
    processes.forEach(ProcessHandle::destroyForcibly);
    while (nodes.stream().anyMatch(node -> node.findProcess().isPresent())) {
      Sleeper.SYSTEM.sleep(Duration.ofMillis(20));
    }
  }
}
