package dev.stagewrite.cli.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stagewrite.core.Digests;
import java.util.List;
import java.util.Optional;

/**
 * One process of a local cluster, as {@code cluster.json} records it.
 *
 * @param role store, coordinator or worker
 * @param pid 0 before the first start
 * @param arguments the command line after {@code stagewrite}
 */
public record Node(
    String role,
    String name,
    long pid,
    String endpoint,
    String dataDirectory,
    List<String> arguments) {
  /**
   * Returns the node's process if it is running. An unrelated process that reuses the pid does not
   * count.
   */
  public Optional<ProcessHandle> findProcess() {
    return ProcessHandle.of(pid)
        .filter(process -> process.info().commandLine().orElse("").contains(getProcessMarker()));
  }

  String getProcessMarker() {
    return "-Dstagewrite.node="
        + name
        + "-"
        + Digests.computeSha256(dataDirectory.getBytes(UTF_8)).substring(0, 16);
  }

  Node withPid(long newPid) {
    return new Node(role, name, newPid, endpoint, dataDirectory, arguments);
  }
}
