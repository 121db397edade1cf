package dev.stagewrite.benchmarks.store;

import dev.stagewrite.cli.Main;
import dev.stagewrite.cli.local.JvmOptions;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.storage.RetryPolicy;
import dev.stagewrite.core.storage.S3ObjectStore;
import dev.stagewrite.core.storage.S3Settings;
import dev.stagewrite.core.storage.WriteCondition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The bundled store, MinIO or SeaweedFS as processes on loopback, with the bucket {@code
 * warehouse}.
 */
public final class StoreCluster implements AutoCloseable {
  private static final Map<String, String> CREDENTIALS =
      Map.of("AWS_ACCESS_KEY_ID", "test-access-key", "AWS_SECRET_ACCESS_KEY", "test-secret-key");
  private static final int PORTS_PER_NODE = 10;
  private static final int IDLE_TIMEOUT_SECONDS = 15;
  private static final double IDLE_CORE_LIMIT = 0.5;
  private final List<Process> processes = new ArrayList<>();
  private final List<String> endpoints = new ArrayList<>();
  private final Kind kind;
  private final int nodeCount;
  private final int basePort;
  private final IntFunction<String> hostOfNode;

  /** A store and its node count. */
  public enum Kind {
    STAGEWRITE(3),
    /** One process with four erasure-coded drives, which sends nothing between nodes. */
    MINIO(1),
    /** Four processes with one erasure-coded drive each. */
    MINIO_CLUSTER(4),
    SEAWEEDFS(3);

    private final int nodeCount;

    Kind(int nodeCount) {
      this.nodeCount = nodeCount;
    }
  }

  /** The nodes use the ports from {@code basePort} to {@code basePort + 39}. */
  public StoreCluster(Kind kind, int basePort, String minioHost) {
    this(
        kind,
        kind.nodeCount,
        basePort,
        node -> kind == Kind.MINIO_CLUSTER ? minioHost : "127.0.0.1");
  }

  /** Creates a bundled store whose nodes use 10 ports each. */
  public StoreCluster(int nodeCount, int basePort, IntFunction<String> hostOfNode) {
    this(Kind.STAGEWRITE, nodeCount, basePort, hostOfNode);
  }

  private StoreCluster(Kind kind, int nodeCount, int basePort, IntFunction<String> hostOfNode) {
    this.kind = kind;
    this.nodeCount = nodeCount;
    this.basePort = basePort;
    this.hostOfNode = hostOfNode;
  }

  /** Starts the nodes on {@code cpus}, and returns once each accepts writes. */
  public void startNodes(Path directory, Path peerPrograms, String cpus) throws IOException {
    startNodes(directory, peerPrograms, node -> List.of("taskset", "-c", cpus));
  }

  /** Starts each node through a program, such as {@code taskset}, that executes its arguments. */
  public void startNodes(Path directory, Path peerPrograms, IntFunction<List<String>> prefixOfNode)
      throws IOException {
    for (int node = 0; node < nodeCount; node++) {
      List<String> command = new ArrayList<>(prefixOfNode.apply(node));
      command.addAll(
          buildCommand(
              node, Files.createDirectories(directory.resolve("node-" + node)), peerPrograms));
      ProcessBuilder builder =
          new ProcessBuilder(command)
              .redirectErrorStream(true)
              .redirectOutput(directory.resolve("node-" + node + ".log").toFile());
      builder.environment().putAll(CREDENTIALS);
      builder.environment().put("JDK_JAVA_OPTIONS", String.join(" ", JvmOptions.STORE));
      builder
          .environment()
          .putAll(
              Map.of(
                  "MINIO_ROOT_USER",
                  "test-access-key",
                  "MINIO_ROOT_PASSWORD",
                  "test-secret-key",
                  "MINIO_UPDATE",
                  "off",
                  "MINIO_BROWSER",
                  "off",
                  "MINIO_CALLHOME_ENABLE",
                  "off",
                  "MINIO_CI_CD",
                  "on",
                  "HOME",
                  directory.toString()));
      processes.add(builder.start());
      endpoints.add(formatEndpoint(node));
    }
    for (String endpoint : endpoints) {
      try (S3ObjectStore client = createClient(endpoint)) {
        RetryPolicy.ofTimeout(Duration.ofSeconds(60))
            .retryOn(
                ErrorCode.FAILURE,
                () -> {
                  client.createBucket("warehouse");
                  return client.putObject(
                      Location.of("warehouse", "ready"),
                      Payload.of(new byte[1]),
                      WriteCondition.NONE);
                });
      }
    }
  }

  private List<String> buildCommand(int node, Path directory, Path peerPrograms) {
    return switch (kind) {
      case STAGEWRITE ->
          List.of(
              Path.of(System.getProperty("java.home"), "bin/java").toString(),
              "-Xmx1g",
              "-Djava.io.tmpdir=" + directory.getParent(),
              "-cp",
              System.getProperty("java.class.path"),
              Main.class.getName(),
              "store",
              "--directory=" + directory,
              "--host=" + hostOfNode.apply(node),
              "--port=" + getPort(node, 0),
              "--peers=" + joinAddresses(1),
              "--node-index=" + node);
      case MINIO ->
          List.of(
              peerPrograms.resolve("minio").toString(),
              "server",
              "--address",
              "127.0.0.1:" + getPort(node, 0),
              directory + "/drive-{1...4}");
      case MINIO_CLUSTER ->
          Stream.concat(
                  Stream.of(
                      peerPrograms.resolve("minio").toString(),
                      "server",
                      "--address",
                      hostOfNode.apply(node) + ":" + getPort(node, 0)),
                  IntStream.range(0, nodeCount)
                      .mapToObj(
                          peer -> formatEndpoint(peer) + directory.resolveSibling("node-" + peer)))
              .toList();
      case SEAWEEDFS ->
          List.of(
              peerPrograms.resolve("weed").toString(),
              "server",
              "-dir=" + directory,
              "-ip=127.0.0.1",
              "-ip.bind=127.0.0.1",
              "-s3.ip.bind=127.0.0.1",
              "-master.telemetry=false",
              "-master.peers=" + joinAddresses(2),
              "-master.defaultReplication=002",
              "-master.volumeSizeLimitMB=2048",
              "-volume.max=100",
              "-s3",
              "-s3.port=" + getPort(node, 0),
              "-s3.port.grpc=" + getPort(node, 1),
              "-s3.port.iceberg=0",
              "-master.port=" + getPort(node, 2),
              "-volume.port=" + getPort(node, 4),
              "-volume.port.grpc=" + getPort(node, 5),
              "-filer.port=" + getPort(node, 6),
              "-filer.port.grpc=" + getPort(node, 7));
    };
  }

  private String formatEndpoint(int node) {
    return "http://" + hostOfNode.apply(node) + ":" + getPort(node, 0);
  }

  private int getPort(int node, int offset) {
    return basePort + node * PORTS_PER_NODE + offset;
  }

  private String joinAddresses(int offset) {
    return IntStream.range(0, nodeCount)
        .mapToObj(node -> hostOfNode.apply(node) + ":" + getPort(node, offset))
        .collect(Collectors.joining(","));
  }

  public Kind getKind() {
    return kind;
  }

  public List<String> getEndpoints() {
    return endpoints;
  }

  /**
   * Returns the clients over which a load spreads its threads. With a peer, a thread keeps to one
   * node, because another SeaweedFS filer may not know its keys yet.
   */
  List<S3ObjectStore> createClients() {
    return kind == Kind.STAGEWRITE
        ? List.of(createClient(String.join(",", endpoints)))
        : endpoints.stream().map(StoreCluster::createClient).toList();
  }

  /** Returns a client of comma-separated endpoints. */
  public static S3ObjectStore createClient(String endpointList) {
    Map<String, String> variables = new HashMap<>(CREDENTIALS);
    variables.put("STAGEWRITE_S3_ENDPOINTS", endpointList);
    return new S3ObjectStore(S3Settings.fromVariables(variables));
  }

  /** Returns the process id of each node. */
  public List<Long> getProcessIds() {
    return processes.stream().map(Process::pid).toList();
  }

  /** Returns the CPU time of all running nodes. */
  public double readCpuSeconds() {
    return processes.stream()
            .mapToLong(
                process -> process.info().totalCpuDuration().orElse(Duration.ZERO).toMillis())
            .sum()
        / 1000.0;
  }

  /**
   * Waits, up to a timeout, for the background work that a load has left, such as JIT compilation.
   */
  public void waitUntilIdle() throws InterruptedException {
    for (int second = 0; second < IDLE_TIMEOUT_SECONDS; second++) {
      double startCpuSeconds = readCpuSeconds();
      Thread.sleep(1000);
      if (readCpuSeconds() - startCpuSeconds < IDLE_CORE_LIMIT) {
        return;
      }
    }
  }

  /** Sends KILL, STOP or CONT to a node. */
  public void sendSignal(int node, String signal) throws IOException, InterruptedException {
    new ProcessBuilder("sh", "-c", "kill -" + signal + " " + processes.get(node).pid())
        .start()
        .waitFor();
  }

  @Override
  public void close() {
    processes.forEach(process -> process.destroyForcibly().onExit().join());
  }
}
