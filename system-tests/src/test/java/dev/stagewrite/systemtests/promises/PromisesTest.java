package dev.stagewrite.systemtests.promises;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stagewrite.cli.local.ClusterSize;
import dev.stagewrite.cli.local.LocalCluster;
import dev.stagewrite.cli.local.Node;
import dev.stagewrite.core.Sleeper;
import dev.stagewrite.core.catalog.Catalogs;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.testing.TestCatalog;
import dev.stagewrite.engine.ScratchDirectory;
import dev.stagewrite.store.s3.FaultSettings;
import dev.stagewrite.systemtests.promises.LedgerClients.Mechanism;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Checks the history of {@link LoadDriver} on real processes that are killed, paused, drained and
 * lose a disk. For a longer run, set {@code -Dstagewrite.rounds} (each round has every fault once,
 * in random order, and the load includes large jobs) and {@code -Dstagewrite.seed}. {@code
 * -Dstagewrite.tls} turns on TLS, and {@code -Dstagewrite.partitions} cuts nodes off.
 */
class PromisesTest {
  private static final Duration PROGRESS_TIMEOUT = Duration.ofMinutes(4);

  /** Exceeds the time after which a silent node counts as lost. */
  private static final Duration MINIMUM_PARTITION_DURATION = Duration.ofSeconds(6);

  private final long seed = Long.getLong("stagewrite.seed", 1);
  private final int roundCount = Integer.getInteger("stagewrite.rounds", 0);
  private final boolean hasLargeJobs =
      roundCount > 0 && !Boolean.getBoolean("stagewrite.no-large-jobs");
  private final Duration faultPeriod =
      Duration.ofMinutes(Integer.getInteger("stagewrite.minutes", Integer.MAX_VALUE));
  private final boolean hasPartitions = Boolean.getBoolean("stagewrite.partitions");
  private final Random random = new Random(seed);
  private final Set<Node> killedNodes = new HashSet<>();
  private LocalCluster cluster;
  private LoadDriver driver;

  private enum Fault {
    KILL_COORDINATOR_AND_WORKER,
    PAUSE_COORDINATOR_AND_WORKER,
    PAUSE_STORE,
    WIPE_STORE,
    KILL_ONE_OF_EACH,
    PAUSE_ALL_STORES,
    KILL_ALL,
    DRAIN_ONE_OF_EACH,
    WIPE_WORKER,
    ROLL_BACK_STORE,
    ROLL_BACK_WORKER,
    CUT_OFF_STORE,
    CUT_OFF_COORDINATOR,
    CUT_OFF_WORKER
  }

  @Test
  @Timeout(value = 2, unit = TimeUnit.HOURS)
  void historyKeepsEveryPromiseUnderFaults(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
    Path historyFile = directory.resolve("history.jsonl");
    if (hasPartitions) {
      NetworkPartition.prepareNamespace();
    }
    ClusterSize size = new ClusterSize(3, 2, 3, 2);
    try (TestCatalog catalog = new TestCatalog(Location.parse("s3://warehouse/lake"));
        LocalCluster processes =
            TlsSetup.startCluster(directory, size, createVariables(directory, catalog))) {
      cluster = processes;
      restoreCluster();
      try (LoadDriver load =
          new LoadDriver(cluster.getVariables(), historyFile, seed, hasLargeJobs)) {
        driver = load;
        Instant endTime = Instant.now().plus(faultPeriod);
        for (Fault fault : chooseFaults()) {
          if (Instant.now().isAfter(endTime)) {
            break;
          }
          System.out.printf(
              "%s %s commitCount=%d%n", Instant.now(), fault, driver.getCommitCount());
          injectFault(fault);
          restoreCluster();
        }
        awaitCommits();
        awaitMechanisms(
            Set.of(
                Mechanism.MERGED_EXCHANGE,
                Mechanism.INCREMENTAL_REFRESH,
                Mechanism.DELETION_VECTOR));
        driver.finishLoad();
        // Maintenance visits a table every 30 seconds and yields to jobs, so it may not have run.
        awaitMechanisms(Set.of(Mechanism.values()));
        driver.auditLedgers();
      }
    }
    List<Event> events = History.readEvents(historyFile);
    System.out.println(HistoryChecker.countEvents(events));
    assertThat(HistoryChecker.findViolations(events))
        .as("-Dstagewrite.seed=%d; history and logs in %s", seed, directory)
        .isEmpty();
    assertThat(HistoryChecker.countEvents(events))
        .containsKeys(
            "POINTER rows", "CATALOG rows", "GC succeeded", "EXPIRE succeeded", "TAG succeeded");
  }

  private static Map<String, String> createVariables(Path directory, TestCatalog catalog)
      throws Exception {
    Map<String, String> variables =
        new HashMap<>(
            Map.of(Catalogs.FILE_VARIABLE, catalog.writeProperties(directory).toString()));
    if (Boolean.getBoolean("stagewrite.tls")) {
      variables.putAll(TlsSetup.createVariables(directory));
    }
    return variables;
  }

  private List<Fault> chooseFaults() {
    List<Fault> faults = new ArrayList<>();
    Collections.nCopies(roundCount, List.of(Fault.values())).forEach(faults::addAll);
    faults.removeIf(fault -> !hasPartitions && fault.name().startsWith("CUT_OFF"));
    if (faults.isEmpty()) {
      faults.addAll(
          List.of(
              Fault.KILL_COORDINATOR_AND_WORKER,
              Fault.PAUSE_COORDINATOR_AND_WORKER,
              Fault.PAUSE_STORE,
              Fault.WIPE_STORE));
    }
    Collections.shuffle(faults, random);
    return faults;
  }

  /** While one node of each role is down, jobs must still commit. */
  private void injectFault(Fault fault) throws Exception {
    Sleeper.SYSTEM.sleep(Duration.ofMillis(random.nextInt(500)));
    Node store = cluster.getNodes("store").get(random.nextInt(3));
    Node worker = cluster.getNodes("worker").get(random.nextInt(3));
    Node coordinator = findActiveCoordinator();
    switch (fault) {
      case KILL_COORDINATOR_AND_WORKER -> {
        killNodes(List.of(coordinator, worker));
        awaitCommits();
      }
      case KILL_ONE_OF_EACH -> {
        killNodes(List.of(store, coordinator, worker));
        awaitCommits();
      }
      case KILL_ALL -> killNodes(cluster.getNodes());
      case PAUSE_COORDINATOR_AND_WORKER ->
          pauseNodes(List.of(coordinator, worker), this::awaitCommits);
      case PAUSE_STORE -> pauseNodes(List.of(store), this::awaitCommits);
      case PAUSE_ALL_STORES ->
          pauseNodes(cluster.getNodes("store"), () -> Sleeper.SYSTEM.sleep(Duration.ofSeconds(6)));
      case DRAIN_ONE_OF_EACH -> {
        stopNodes(List.of(store, coordinator, worker), ProcessHandle::destroy);
        awaitCommits();
      }
      case WIPE_STORE -> wipeNode(store);
      case WIPE_WORKER -> wipeNode(worker);
      case ROLL_BACK_STORE -> rollBackNode(store);
      case ROLL_BACK_WORKER -> rollBackNode(worker);
      case CUT_OFF_STORE -> cutOffNode(store);
      case CUT_OFF_COORDINATOR -> cutOffNode(coordinator);
      case CUT_OFF_WORKER -> cutOffNode(worker);
    }
  }

  private void wipeNode(Node node) throws IOException {
    killNodes(List.of(node));
    removeDirectory(node);
    awaitCommits();
  }

  /** The children of a killed worker can still use its directory, so it is renamed first. */
  private static void removeDirectory(Node node) throws IOException {
    ScratchDirectory.deleteRecursively(
        Files.move(
            Path.of(node.dataDirectory()),
            Path.of(node.dataDirectory() + "-lost-" + UUID.randomUUID())));
  }

  /** Replaces the node's directory by a copy from before some commits. */
  private void rollBackNode(Node node) throws Exception {
    String copy = node.dataDirectory() + "-old";
    List<ProcessHandle> processes =
        Stream.concat(Stream.of(getProcess(node)), getProcess(node).descendants()).toList();
    pauseProcesses(
        processes, () -> Commands.runCommand("", "cp", "-a", node.dataDirectory(), copy));
    awaitCommits();
    killNodes(List.of(node));
    removeDirectory(node);
    Files.move(Path.of(copy), Path.of(node.dataDirectory()));
  }

  private void cutOffNode(Node node) {
    NetworkPartition partition = new NetworkPartition(getProcess(node));
    try (partition) {
      Sleeper.SYSTEM.sleep(MINIMUM_PARTITION_DURATION);
      awaitCommits();
    }
  }

  private Node findActiveCoordinator() {
    return cluster.getNodes("coordinator").stream()
        .filter(
            node -> {
              JsonNode health = cluster.getAdminClient().readStatus(node).health();
              return health != null && health.path("role").asText().equals("active");
            })
        .findFirst()
        .orElse(cluster.getNodes("coordinator").get(0));
  }

  private static ProcessHandle getProcess(Node node) {
    return node.findProcess()
        .orElseThrow(
            () -> new AssertionError("Node " + node.name() + " exited without an injected fault"));
  }

  private void killNodes(List<Node> nodes) {
    stopNodes(nodes, ProcessHandle::destroyForcibly);
  }

  private void stopNodes(List<Node> nodes, Consumer<ProcessHandle> sendSignal) {
    List<ProcessHandle> processes = nodes.stream().map(PromisesTest::getProcess).toList();
    killedNodes.addAll(nodes);
    processes.forEach(sendSignal);
    processes.forEach(process -> process.onExit().join());
  }

  private static void pauseNodes(List<Node> nodes, Runnable action) {
    pauseProcesses(nodes.stream().map(PromisesTest::getProcess).toList(), action);
  }

  private static void pauseProcesses(List<ProcessHandle> processes, Runnable action) {
    try {
      sendSignal("STOP", processes);
      action.run();
    } finally {
      sendSignal("CONT", processes);
    }
  }

  private static void sendSignal(String signal, List<ProcessHandle> processes) {
    String pids =
        processes.stream()
            .map(process -> String.valueOf(process.pid()))
            .collect(Collectors.joining(" "));
    Commands.runCommand("", "sh", "-c", "kill -" + signal + " " + pids);
  }

  /**
   * Restarts what was killed. Listings are stale and paged, and one write in a hundred loses its
   * response.
   */
  private void restoreCluster() throws IOException {
    cluster.getNodes().stream()
        .filter(node -> !killedNodes.contains(node))
        .forEach(PromisesTest::getProcess);
    killedNodes.clear();
    cluster.startMissingNodes();
    for (Node node : cluster.getNodes("store")) {
      cluster
          .getAdminClient()
          .setFaults(
              node,
              new FaultSettings(
                  random.nextLong(),
                  0,
                  0,
                  50,
                  0.05,
                  TableClients.LISTING_STALENESS_MILLIS,
                  0,
                  0,
                  0,
                  0.01,
                  0));
    }
  }

  private void awaitMechanisms(Set<Mechanism> expected) {
    long startNanos = System.nanoTime();
    while (!driver.findObservedMechanisms().containsAll(expected)) {
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .as(
              "time until the load has used %s; it has used %s",
              expected, driver.findObservedMechanisms())
          .isLessThan(PROGRESS_TIMEOUT);
      Sleeper.SYSTEM.sleep(TableClients.RETRY_DELAY);
    }
  }

  /**
   * Waits for more commits than there are writers, so that some job both started and ended
   * meanwhile, and for a commit in every table.
   */
  private void awaitCommits() {
    int targetCount = driver.getCommitCount() + driver.getWriterCount() + 1;
    Set<Map.Entry<Location, Integer>> initialCounts = driver.getCommitCountsByTable().entrySet();
    long startNanos = System.nanoTime();
    while (driver.getCommitCount() < targetCount
        || !Collections.disjoint(initialCounts, driver.getCommitCountsByTable().entrySet())) {
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .as(
              "time until commitCount=%d and a commit in every table; counts were %s and are %s, -Dstagewrite.seed=%d",
              targetCount, initialCounts, driver.getCommitCountsByTable(), seed)
          .isLessThan(PROGRESS_TIMEOUT);
      Sleeper.SYSTEM.sleep(Duration.ofMillis(20));
    }
  }
}
