package dev.stagewrite.systemtests.promises;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.Sleeper;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Drops all TCP packets from and to the ports of one process and its children, with Linux's routing
 * rules. A connection that such a process opens works until the next poll finds its port.
 */
final class NetworkPartition implements AutoCloseable {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final int DROP_PRIORITY = 10;
  private static final Pattern SOCKET_PATTERN =
      Pattern.compile("^(?:\\S+\\s+){3}\\S+:(\\d+)\\s.*\\bpid=(\\d+)", Pattern.MULTILINE);
  private final ProcessHandle process;
  private final Set<String> ports = new HashSet<>();
  private final CompletableFuture<Void> poller;
  private volatile boolean isClosed;

  /** Starts the partition. It needs {@link #prepareNamespace}. */
  NetworkPartition(ProcessHandle process) {
    this.process = process;
    poller =
        CompletableFuture.runAsync(
            () -> {
              while (!isClosed) {
                dropNewPorts();
                Sleeper.SYSTEM.sleep(POLL_INTERVAL);
              }
            },
            task -> new Thread(task, "network-partition").start());
  }

  /** Starts the loopback device of a new network namespace, and refuses any other namespace. */
  static void prepareNamespace() {
    assertThat(Commands.runCommand("", "ip", "-oneline", "link", "show", "up"))
        .as("the devices that are up; -Dstagewrite.partitions needs `unshare --net`")
        .isEmpty();
    // The rule for local addresses otherwise precedes all others.
    runBatch(
        List.of(
            "link set lo up",
            "rule add priority " + (DROP_PRIORITY + 1) + " lookup local",
            "rule delete priority 0"));
  }

  private void dropNewPorts() {
    Set<Long> processIds =
        Stream.concat(Stream.of(process), process.descendants())
            .map(ProcessHandle::pid)
            .collect(Collectors.toSet());
    runBatch(
        SOCKET_PATTERN
            .matcher(Commands.runCommand("", "ss", "--tcp", "--all", "--numeric", "--processes"))
            .results()
            .filter(socket -> processIds.contains(Long.valueOf(socket.group(2))))
            .map(socket -> socket.group(1))
            .filter(ports::add)
            .flatMap(port -> formatRules("add", port))
            .toList());
  }

  private static Stream<String> formatRules(String action, String port) {
    return Stream.of("sport", "dport")
        .map(
            selector ->
                "rule %s priority %d ipproto tcp %s %s blackhole"
                    .formatted(action, DROP_PRIORITY, selector, port));
  }

  private static void runBatch(List<String> commands) {
    Commands.runCommand(String.join("\n", commands) + "\n", "ip", "-batch", "-");
  }

  /** Heals the partition. */
  @Override
  public void close() {
    isClosed = true;
    poller.join();
    assertThat(ports).as("the ports of pid=%d", process.pid()).isNotEmpty();
    runBatch(ports.stream().flatMap(port -> formatRules("delete", port)).toList());
  }
}
