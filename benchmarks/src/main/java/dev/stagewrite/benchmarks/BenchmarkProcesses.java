package dev.stagewrite.benchmarks;

import dev.stagewrite.cli.local.ClusterDescription;
import dev.stagewrite.cli.local.ClusterSize;
import dev.stagewrite.cli.local.LocalCluster;
import dev.stagewrite.cli.local.Node;
import dev.stagewrite.core.Json;
import dev.stagewrite.engine.ScratchDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;

/** Pins and ends the processes that a benchmark starts. */
final class BenchmarkProcesses {
  private BenchmarkProcesses() {}

  /** Ensures that an interrupted benchmark also leaves no process and no data. */
  static void releaseAtExit(Path directory) {
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> {
                  List<ProcessHandle> processes = ProcessHandle.current().descendants().toList();
                  processes.forEach(ProcessHandle::destroyForcibly);
                  processes.forEach(process -> process.onExit().join());
                  ScratchDirectory.deleteRecursively(directory);
                }));
  }

  /**
   * Starts a coordinator and workers that use the store of {@code cluster}, with a lease of their
   * own.
   */
  static LocalCluster startOnSameStore(LocalCluster cluster, Path directory, ClusterSize size)
      throws IOException {
    ClusterDescription description =
        ClusterDescription.create(Files.createDirectories(directory), size);
    Map<String, String> variables = new TreeMap<>(cluster.getVariables());
    variables.remove("STAGEWRITE_COORDINATORS");
    description.variables().forEach(variables::putIfAbsent);
    List<Node> nodes = new ArrayList<>();
    for (Node node : description.nodes()) {
      List<String> arguments = new ArrayList<>(node.arguments());
      if (node.role().equals("coordinator")) {
        arguments.addAll(List.of("--state", "s3://warehouse/_" + directory.getFileName()));
      }
      if (!node.role().equals("store")) {
        nodes.add(
            new Node(
                node.role(), node.name(), 0, node.endpoint(), node.dataDirectory(), arguments));
      }
    }
    Json.MAPPER.writeValue(
        directory.resolve("cluster.json").toFile(),
        new ClusterDescription(description.formatVersion(), nodes, variables));
    return LocalCluster.start(directory, size);
  }

  static void pinWorkers(LocalCluster cluster, List<String> cpuLists) throws IOException {
    pinNodes(cluster, "worker", cpuLists);
  }

  /**
   * Restarts each node of {@code role} on its element of {@code cpuLists}. A process inherits the
   * CPUs of the thread that starts it, so the node sizes its thread pools for them.
   */
  static void pinNodes(LocalCluster cluster, String role, List<String> cpuLists)
      throws IOException {
    List<Node> nodes = cluster.getNodes(role);
    for (int index = 0; index < nodes.size(); index++) {
      Node node = nodes.get(index);
      String cpus = cpuLists.get(index);
      node.findProcess()
          .ifPresent(
              process -> {
                process.destroyForcibly();
                process.onExit().join();
              });
      FutureTask<Boolean> restart =
          new FutureTask<>(
              () -> {
                String threadId =
                    Files.readSymbolicLink(Path.of("/proc/thread-self")).getFileName().toString();
                if (new ProcessBuilder("taskset", "-p", "-c", cpus, threadId)
                        .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                        .start()
                        .waitFor()
                    != 0) {
                  throw new IOException("taskset refused the CPUs " + cpus);
                }
                cluster.launchMissingNodes(node::equals);
                return true;
              });
      new Thread(restart).start();
      try {
        restart.get();
      } catch (ExecutionException | InterruptedException e) {
        throw new IOException("Node " + node.name() + " did not restart", e);
      }
    }
    cluster.startMissingNodes();
  }
}
