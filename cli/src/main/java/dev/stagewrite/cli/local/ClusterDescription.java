package dev.stagewrite.cli.local;

import dev.stagewrite.core.table.Environment;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The content of {@code cluster.json}.
 *
 * @param variables the environment variables with which nodes and clients reach the cluster
 */
public record ClusterDescription(
    int formatVersion, List<Node> nodes, Map<String, String> variables) {
  static final int FORMAT_VERSION = 1;
  private static final String FAULT_INJECTION_OPTION = "--allow-fault-injection";
  static final String SQL_PORT_OPTION = "--sql-port";
  private static final String HOST = "127.0.0.1";
  // The S3 port, the peer port and the port after it.
  private static final int PORTS_PER_STORE = 3;

  /** Lays out a new cluster below {@code root}, on free ports and with random credentials. */
  public static ClusterDescription create(Path root, ClusterSize size) {
    int storePort =
        Ports.findFreeRange(
            size.storeCount() * PORTS_PER_STORE + 2 * size.coordinatorCount() + size.workerCount());
    int coordinatorPort = storePort + size.storeCount() * PORTS_PER_STORE;
    int workerPort = coordinatorPort + size.coordinatorCount();
    int sqlPort = workerPort + size.workerCount();
    String token = UUID.randomUUID().toString();
    String peers =
        IntStream.range(0, size.storeCount())
            .mapToObj(index -> HOST + ":" + (storePort + index * PORTS_PER_STORE + 1))
            .collect(Collectors.joining(","));
    List<Node> nodes = new ArrayList<>();
    for (int index = 0; index < size.storeCount(); index++) {
      List<String> arguments =
          new ArrayList<>(
              List.of(
                  "--directory",
                  root.resolve("store-" + index).toString(),
                  FAULT_INJECTION_OPTION));
      if (size.storeCount() > 1) {
        arguments.addAll(List.of("--peers", peers, "--node-index", String.valueOf(index)));
      }
      nodes.add(createNode(root, "store", index, storePort + index * PORTS_PER_STORE, arguments));
    }
    for (int index = 0; index < size.coordinatorCount(); index++) {
      nodes.add(
          createNode(
              root,
              "coordinator",
              index,
              coordinatorPort + index,
              List.of(SQL_PORT_OPTION, String.valueOf(sqlPort + index))));
    }
    for (int index = 0; index < size.workerCount(); index++) {
      nodes.add(
          createNode(
              root,
              "worker",
              index,
              workerPort + index,
              List.of(
                  "--directory",
                  root.resolve("worker-" + index).toString(),
                  "--slots",
                  String.valueOf(size.slotsPerWorker()))));
    }
    Map<String, String> variables =
        new TreeMap<>(
            Map.of(
                "AWS_ENDPOINT_URL",
                nodes.get(0).endpoint(),
                "STAGEWRITE_S3_ENDPOINTS",
                joinEndpoints(nodes, "store"),
                "AWS_ACCESS_KEY_ID",
                "stagewrite",
                "AWS_SECRET_ACCESS_KEY",
                UUID.randomUUID().toString(),
                "AWS_REGION",
                "us-east-1",
                "AWS_EC2_METADATA_DISABLED",
                "true",
                "STAGEWRITE_COORDINATORS",
                joinEndpoints(nodes, "coordinator"),
                "STAGEWRITE_TOKEN",
                token,
                Environment.WAREHOUSE_VARIABLE,
                "s3://warehouse",
                "STAGEWRITE_READ_TOKEN",
                UUID.randomUUID().toString()));
    variables.put(
        "STAGEWRITE_SQL_URL",
        "jdbc:stagewrite://" + HOST + ":" + sqlPort + "/?useEncryption=false&token=" + token);
    return new ClusterDescription(FORMAT_VERSION, nodes, variables);
  }

  /** Returns the command line of a node. A description from release 0.1.0 lacks one option. */
  static List<String> listArguments(Node node) {
    return node.role().equals("store") && !node.arguments().contains(FAULT_INJECTION_OPTION)
        ? Stream.concat(node.arguments().stream(), Stream.of(FAULT_INJECTION_OPTION)).toList()
        : node.arguments();
  }

  /** Omits the values of the variables, which include credentials. */
  @Override
  public String toString() {
    return "ClusterDescription[nodes=" + nodes + ", variables=" + variables.keySet() + "]";
  }

  private static Node createNode(
      Path root, String role, int index, int port, List<String> arguments) {
    String name = role + "-" + index;
    return new Node(
        role,
        name,
        0,
        "http://" + HOST + ":" + port,
        root.resolve(name).toString(),
        Stream.concat(Stream.of(role, "--port", String.valueOf(port)), arguments.stream())
            .toList());
  }

  private static String joinEndpoints(List<Node> nodes, String role) {
    return nodes.stream()
        .filter(node -> node.role().equals(role))
        .map(Node::endpoint)
        .collect(Collectors.joining(","));
  }
}
