package dev.stagewrite.benchmarks.store;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;

/**
 * Gives each store node a network namespace with a rate-limited link, and a disk with slow syncs.
 * This process must have network and mount namespaces of its own, whose end removes all of that.
 */
public final class ThrottledMachines {
  private static final String SUBNET = "192.168.0.";
  private static final int FIRST_HOST_NUMBER = 10;
  private final List<String> variables =
      new ArrayList<>(
          List.of(
              "STAGEWRITE_TRUSTED_NETWORK=true", "STAGEWRITE_PEER_SECRET=" + UUID.randomUUID()));

  /** Connects the nodes to a bridge. {@code linkMegabits} limits each direction, unless it is 0. */
  public ThrottledMachines(int nodeCount, int linkMegabits)
      throws IOException, InterruptedException {
    if (Files.readAllLines(Path.of("/proc/self/net/route")).size() > 1) {
      throw new IllegalStateException("The process has no empty network namespace of its own");
    }
    runCommand("mount -t tmpfs tmpfs /run");
    runCommand("ip link set lo up");
    runCommand("ip link add name bridge0 up type bridge");
    runCommand("ip address add " + SUBNET + "1/24 dev bridge0");
    for (int node = 0; node < nodeCount; node++) {
      String name = "node" + node;
      runCommand("ip netns add " + name);
      runCommand(
          "ip link add name %s master bridge0 up type veth peer name uplink netns %s"
              .formatted(name, name));
      runCommand("ip -n %s address add %s/24 dev uplink".formatted(name, getHost(node)));
      runCommand("ip -n %s link set uplink up".formatted(name));
      runCommand("ip -n %s link set lo up".formatted(name));
      if (linkMegabits > 0) {
        String limit = " root tbf rate " + linkMegabits + "mbit burst 128k latency 50ms";
        runCommand("tc qdisc add dev " + name + limit);
        runCommand("tc -n " + name + " qdisc add dev uplink" + limit);
      }
    }
  }

  public static String getHost(int node) {
    return SUBNET + (FIRST_HOST_NUMBER + node);
  }

  /** Compiles a library into {@code directory}, which later nodes preload. */
  public void delaySyncs(Path directory, int delayMillis) throws IOException, InterruptedException {
    Path source = directory.resolve("slow_sync.c");
    Path library = directory.resolve("slow_sync.so").toAbsolutePath();
    try (InputStream content = ThrottledMachines.class.getResourceAsStream("/store/slow_sync.c")) {
      Files.copy(Objects.requireNonNull(content), source);
    }
    runCommand(
        List.of(
            "cc",
            "-shared",
            "-fPIC",
            "-DSYNC_DELAY_MILLIS=" + delayMillis,
            "-o",
            library.toString(),
            source.toString()));
    variables.add("LD_PRELOAD=" + library);
  }

  /** Returns a command that executes its further arguments on the machine of {@code node}. */
  public List<String> getCommandPrefix(int node) {
    List<String> prefix =
        new ArrayList<>(List.of("nsenter", "--net=/run/netns/node" + node, "env"));
    prefix.addAll(variables);
    return prefix;
  }

  private static void runCommand(String command) throws IOException, InterruptedException {
    runCommand(List.of(command.split(" ")));
  }

  private static void runCommand(List<String> command) throws IOException, InterruptedException {
    int exitCode = new ProcessBuilder(command).inheritIO().start().waitFor();
    if (exitCode != 0) {
      throw new IOException(String.join(" ", command) + " failed with exitCode=" + exitCode);
    }
  }
}
