package dev.stagewrite.cli.local;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.Sleeper;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.LocalFiles;
import dev.stagewrite.flight.FlightSqlServer;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Starts, inspects and stops the processes of a cluster whose files are in one directory. Not
 * thread-safe.
 */
public final class LocalCluster implements AutoCloseable {
  private static final String DESCRIPTION_FILE = "cluster.json";
  private static final Duration START_TIMEOUT = Duration.ofMinutes(3);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  private final Path directory;
  private final Map<String, String> variables;
  private final List<Node> nodes;
  private final AdminClient adminClient;

  private LocalCluster(Path directory, ClusterDescription description) {
    this.directory = directory;
    this.variables = description.variables();
    this.nodes = new ArrayList<>(description.nodes());
    this.adminClient = new AdminClient(requireNonNull(variables.get("STAGEWRITE_TOKEN")));
  }

  /**
   * Creates the cluster unless it exists, starts the nodes that are down, and returns when all are
   * ready. An existing cluster keeps its size. If a new cluster fails to start, its nodes are
   * stopped.
   */
  public static LocalCluster start(Path directory, ClusterSize size) throws IOException {
    Path root = Files.createDirectories(directory).toRealPath();
    // Of two concurrent starts, the second would record the ids of processes that fail to listen.
    try (FileChannel lock =
        FileChannel.open(
            root.resolve("start.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      lock.lock();
      return startNodes(root, size);
    }
  }

  private static LocalCluster startNodes(Path root, ClusterSize size) throws IOException {
    boolean isNew = !exists(root);
    LocalCluster cluster =
        isNew ? new LocalCluster(root, ClusterDescription.create(root, size)) : open(root);
    try {
      cluster.startMissingNodes();
    } catch (IOException | RuntimeException e) {
      if (isNew) {
        cluster.close();
      }
      throw e;
    }
    return cluster;
  }

  /** Returns whether a cluster was created in {@code directory}. */
  public static boolean exists(Path directory) {
    return !Files.notExists(directory.resolve(DESCRIPTION_FILE));
  }

  /** Opens an existing cluster without starting anything. */
  public static LocalCluster open(Path directory) throws IOException {
    if (!exists(directory)) {
      throw StagewriteException.ofInvalidInput(
          "No cluster in %s: %s does not exist", directory, DESCRIPTION_FILE);
    }
    ClusterDescription description =
        Json.decodeValue(
            Files.readAllBytes(directory.resolve(DESCRIPTION_FILE)), ClusterDescription.class);
    if (description.formatVersion() != ClusterDescription.FORMAT_VERSION) {
      throw StagewriteException.ofInvalidInput(
          "%s has formatVersion=%d; expected %d",
          directory.resolve(DESCRIPTION_FILE),
          description.formatVersion(),
          ClusterDescription.FORMAT_VERSION);
    }
    checkDirectory(directory, description);
    return new LocalCluster(directory, description);
  }

  /**
   * The description has the paths, ports and process ids of the directory that it was created in.
   */
  private static void checkDirectory(Path directory, ClusterDescription description)
      throws IOException {
    Path recorded = requireNonNull(Path.of(description.nodes().get(0).dataDirectory()).getParent());
    if (!LocalFiles.exists(recorded) || !Files.isSameFile(recorded, directory)) {
      throw StagewriteException.ofInvalidInput(
          "Cluster directory %s was copied or moved from %s, and its nodes would use the data there. Move it back, or start a cluster in a new directory and transfer its tables with: stagewrite copy",
          directory, recorded);
    }
  }

  /** Returns the environment variables with which clients reach this cluster. */
  public Map<String, String> getVariables() {
    return variables;
  }

  public List<Node> getNodes() {
    return List.copyOf(nodes);
  }

  /** Returns the nodes of one role: store, coordinator or worker. */
  public List<Node> getNodes(String role) {
    return nodes.stream().filter(node -> node.role().equals(role)).toList();
  }

  public AdminClient getAdminClient() {
    return adminClient;
  }

  /** Starts each node that is not running, and waits until every node is ready. */
  public void startMissingNodes() throws IOException {
    launchMissingNodes(node -> true);
    long deadlineNanos = System.nanoTime() + START_TIMEOUT.toNanos();
    for (Node node : nodes) {
      while (adminClient.readStatus(node).state() != AdminClient.State.READY) {
        // A node that waits for a dead one never becomes ready, so any exit ends the wait.
        Node failedNode =
            nodes.stream()
                .filter(other -> ProcessHandle.of(other.pid()).isEmpty())
                .findFirst()
                .orElse(System.nanoTime() > deadlineNanos ? node : null);
        if (failedNode != null) {
          throw StagewriteException.of(
              ErrorCode.FAILURE,
              "Node %s did not become ready; see %s",
              failedNode.name(),
              getLogFile(failedNode));
        }
        Sleeper.SYSTEM.sleep(POLL_INTERVAL);
      }
    }
  }

  /** Starts each selected node that is not running, without waiting for it. */
  public void launchMissingNodes(Predicate<Node> isSelected) throws IOException {
    try {
      for (int index = 0; index < nodes.size(); index++) {
        if (isSelected.test(nodes.get(index)) && nodes.get(index).findProcess().isEmpty()) {
          nodes.set(index, launchNode(nodes.get(index)));
        }
      }
    } finally {
      writePrivateFile(
          DESCRIPTION_FILE,
          Json.MAPPER
              .writerWithDefaultPrettyPrinter()
              .writeValueAsString(
                  new ClusterDescription(ClusterDescription.FORMAT_VERSION, nodes, variables)));
    }
    writePrivateFile(
        "cluster.env",
        variables.entrySet().stream()
            .map(entry -> "export " + entry.getKey() + "=" + quoteForShell(entry.getValue()) + "\n")
            .collect(Collectors.joining()));
  }

  /** Only the JDBC URL has such characters, and no value has a quote. */
  private static String quoteForShell(String value) {
    return value.contains("&") ? "'" + value + "'" : value;
  }

  /** In a smaller heap, a worker's collector copies each output file several times. */
  private static long chooseHeapMegabytes(Node node) {
    List<String> arguments = node.arguments();
    return switch (node.role()) {
      case "coordinator" -> 512;
      case "worker" ->
          Math.max(1024, 384 * Long.parseLong(arguments.get(arguments.indexOf("--slots") + 1)));
      default -> 1024;
    };
  }

  private Node launchNode(Node node) throws IOException {
    List<String> jvmOptions = new ArrayList<>(List.of(node.getProcessMarker()));
    jvmOptions.add("-Xmx" + chooseHeapMegabytes(node) + "m");
    jvmOptions.addAll(JvmOptions.BY_ROLE.getOrDefault(node.role(), List.of()));
    if (node.arguments().contains(ClusterDescription.SQL_PORT_OPTION)) {
      jvmOptions.add(FlightSqlServer.JVM_OPTION);
    }
    ProcessBuilder builder =
        JavaProcesses.prepareCommand(jvmOptions, ClusterDescription.listArguments(node), variables);
    return node.withPid(
        builder
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(getLogFile(node).toFile()))
            .start()
            .pid());
  }

  private Path getLogFile(Node node) {
    return directory.resolve(node.name() + ".log");
  }

  /** Replaces a file atomically. Only the owner can read it, because it holds credentials. */
  private void writePrivateFile(String name, String content) throws IOException {
    Files.move(
        Files.writeString(Files.createTempFile(directory, name, ".tmp"), content),
        directory.resolve(name),
        StandardCopyOption.ATOMIC_MOVE);
  }

  /**
   * Stops every node, workers first, with SIGTERM and after a timeout with SIGKILL. The data stays.
   */
  @Override
  public void close() {
    for (String role : List.of("worker", "coordinator", "store")) {
      List<Node> stoppingNodes = getNodes(role);
      stoppingNodes.forEach(node -> node.findProcess().ifPresent(ProcessHandle::destroy));
      long deadlineNanos = System.nanoTime() + STOP_TIMEOUT.toNanos();
      while (stoppingNodes.stream().anyMatch(node -> node.findProcess().isPresent())) {
        if (System.nanoTime() > deadlineNanos) {
          stoppingNodes.forEach(
              node -> node.findProcess().ifPresent(ProcessHandle::destroyForcibly));
        }
        Sleeper.SYSTEM.sleep(POLL_INTERVAL);
      }
    }
  }
}
