package dev.stagewrite.systemtests.s3;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.cli.local.JavaProcesses;
import dev.stagewrite.cli.local.Ports;
import dev.stagewrite.store.replication.TcpProxy;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Store nodes as real processes, with a proxy on each link between two of them. */
final class StoreProcesses implements AutoCloseable {
  private static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private static final int PORTS_PER_LINK = 2;
  private final Path root;
  private final int nodeCount;
  private final int basePort;
  private final Map<Integer, Process> processes = new HashMap<>();
  private final List<Link> links = new ArrayList<>();

  private List<String> commandPrefix = List.of();

  private record Link(int source, int target, TcpProxy proxy) {}

  StoreProcesses(Path root, int nodeCount) throws IOException {
    this.root = root;
    this.nodeCount = nodeCount;
    basePort = Ports.findFreeRange(nodeCount + nodeCount * nodeCount * PORTS_PER_LINK);
    for (int source = 0; source < nodeCount; source++) {
      for (int target = 0; target < nodeCount; target++) {
        for (int offset = 0; source != target && offset < PORTS_PER_LINK; offset++) {
          links.add(
              new Link(
                  source,
                  target,
                  new TcpProxy(
                      getPeerPort(source, target) + offset, getPeerPort(target, target) + offset)));
        }
      }
    }
  }

  /**
   * Returns the port at which {@code source} reaches {@code target}; for equal nodes, the real
   * port.
   */
  private int getPeerPort(int source, int target) {
    return basePort + nodeCount + (source * nodeCount + target) * PORTS_PER_LINK;
  }

  List<URI> getEndpoints() {
    return IntStream.range(0, nodeCount)
        .mapToObj(node -> URI.create("http://127.0.0.1:" + (basePort + node)))
        .toList();
  }

  /** Starts later nodes through a program that executes its arguments. */
  void setCommandPrefix(List<String> prefix) {
    commandPrefix = prefix;
  }

  /** Sets the soft limit on open files of a running node. */
  void setDescriptorLimit(int node, int limit) throws IOException, InterruptedException {
    runCommand("prlimit", "--pid=" + processes.get(node).pid(), "--nofile=" + limit + ":");
  }

  String readLog(int node) throws IOException {
    return Files.readString(getLog(node));
  }

  private Path getLog(int node) {
    return root.resolve("store-" + node + ".log");
  }

  void startNode(int node) throws IOException {
    if (processes.containsKey(node)) {
      return;
    }
    String peers =
        IntStream.range(0, nodeCount)
            .mapToObj(target -> "127.0.0.1:" + getPeerPort(node, target))
            .collect(Collectors.joining(","));
    ProcessBuilder builder =
        JavaProcesses.prepareCommand(
            List.of(
                "-Xmx384m",
                "-XX:TieredStopAtLevel=1",
                "-XX:+UseSerialGC",
                "-Djava.io.tmpdir=" + Files.createDirectories(getTemporaryDirectory(node))),
            List.of(
                "store",
                "--directory=" + getDisk(node),
                "--port=" + (basePort + node),
                "--peers=" + peers,
                "--node-index=" + node),
            InProcessStore.CREDENTIALS);
    builder.command(Stream.concat(commandPrefix.stream(), builder.command().stream()).toList());
    processes.put(
        node,
        builder
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(getLog(node).toFile()))
            .start());
  }

  /** Sends SIGKILL to all the nodes before it waits for any. */
  void killNodes(int... nodes) throws IOException, InterruptedException {
    List<Process> killed =
        IntStream.of(nodes)
            .mapToObj(processes::remove)
            .filter(Objects::nonNull)
            .map(Process::destroyForcibly)
            .toList();
    for (Process process : killed) {
      process.waitFor();
    }
    for (int node : nodes) {
      runCommand("rm", "-rf", getTemporaryDirectory(node));
    }
  }

  void sendSignal(int node, String signal) throws IOException, InterruptedException {
    runCommand("sh", "-c", "kill -" + signal + " " + processes.get(node).pid());
  }

  /** Blocks the traffic between the pairs of nodes that {@code isBlocked} accepts, and no other. */
  void blockLinks(BiPredicate<Integer, Integer> isBlocked) {
    blockCalls(
        (source, target) -> isBlocked.test(source, target) || isBlocked.test(target, source));
  }

  /** Like {@link #blockLinks}, but only for the connections that the first node of a pair opens. */
  void blockCalls(BiPredicate<Integer, Integer> isBlocked) {
    links.forEach(link -> link.proxy().setBlocked(isBlocked.test(link.source(), link.target())));
  }

  List<TcpProxy> listProxies() {
    return links.stream().map(Link::proxy).toList();
  }

  void wipeDisk(int node) throws IOException, InterruptedException {
    killNodes(node);
    runCommand("rm", "-rf", getDisk(node));
  }

  /**
   * Copies the disk of a node, which is killed first so that the copy is a state that a crash
   * leaves.
   */
  void backUpDisk(int node) throws IOException, InterruptedException {
    killNodes(node);
    runCommand("cp", "-a", getDisk(node), root.resolve("backup"));
  }

  void restoreDisk(int node) throws IOException, InterruptedException {
    wipeDisk(node);
    Files.move(root.resolve("backup"), getDisk(node));
  }

  boolean isReady(int node) {
    assertThat(processes.get(node).isAlive()).as("node %d is alive; see %s", node, root).isTrue();
    return requestHealth(node).filter(response -> response.statusCode() == 200).isPresent();
  }

  /** Returns the node's health, or empty if it does not answer. */
  Optional<HttpResponse<String>> requestHealth(int node) {
    HttpRequest request =
        HttpRequest.newBuilder(getEndpoints().get(node).resolve("/_admin/health"))
            .header("Authorization", "Bearer token")
            .timeout(Duration.ofSeconds(5))
            .build();
    return HTTP.sendAsync(request, HttpResponse.BodyHandlers.ofString())
        .handle((response, failure) -> Optional.ofNullable(response))
        .join();
  }

  private Path getDisk(int node) {
    return root.resolve("store-" + node);
  }

  private Path getTemporaryDirectory(int node) {
    return root.resolve("temporary-" + node);
  }

  private static void runCommand(Object... command) throws IOException, InterruptedException {
    assertThat(
            new ProcessBuilder(Stream.of(command).map(Object::toString).toList()).start().waitFor())
        .as(Arrays.toString(command))
        .isZero();
  }

  @Override
  public void close() throws IOException, InterruptedException {
    killNodes(IntStream.range(0, nodeCount).toArray());
    for (Link link : links) {
      link.proxy().close();
    }
  }
}
