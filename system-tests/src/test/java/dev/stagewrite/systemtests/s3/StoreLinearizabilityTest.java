package dev.stagewrite.systemtests.s3;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Records S3 requests through every node of a store while nodes fail, and checks the history. For a
 * longer run, set {@code -Dstagewrite.rounds} (each round has every fault once, in random order),
 * {@code -Dstagewrite.seed} and {@code -Dstagewrite.nodes}.
 */
class StoreLinearizabilityTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(120);
  private static final List<Fault> SHORT_SEQUENCE =
      List.of(Fault.PAUSE, Fault.ISOLATE, Fault.ROLL_BACK_BESIDE_LAGGING_PEER, Fault.WIPE_EACH);
  private final long seed = Long.getLong("stagewrite.seed", 1);
  private final int nodeCount = Integer.getInteger("stagewrite.nodes", 3);
  private final Random random = new Random(seed);
  private StoreProcesses cluster;
  private RecordedWorkload workload;

  private enum Fault {
    KILL,
    KILL_ALL,
    KILL_DURING_RECOVERY,
    PAUSE,
    ISOLATE,
    ISOLATE_EACH,
    CUT_LINK,
    BLOCK_INCOMING,
    BLOCK_OUTGOING,
    ROLL_BACK,
    ROLL_BACK_BESIDE_LAGGING_PEER,
    WIPE_BESIDE_LAGGING_PEER,
    WIPE_EACH
  }

  @Test
  @Timeout(value = 2, unit = TimeUnit.HOURS)
  void historyIsLinearizableUnderFaults(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
      throws Exception {
    try (StoreProcesses processes = new StoreProcesses(directory, nodeCount);
        RecordedWorkload clients = new RecordedWorkload(processes.getEndpoints(), seed)) {
      cluster = processes;
      workload = clients;
      restoreCluster();
      for (Fault fault : chooseFaults()) {
        int node = random.nextInt(nodeCount);
        System.out.printf("%d us: %s, node %d%n", workload.getNanos() / 1000, fault, node);
        injectFault(fault, node);
        restoreCluster();
      }
      assertThat(workload.findViolations())
          .as("-Dstagewrite.seed=%d; logs in %s", seed, directory)
          .isEmpty();
    }
  }

  private List<Fault> chooseFaults() {
    List<Fault> faults = new ArrayList<>();
    for (int round = 0; round < Integer.getInteger("stagewrite.rounds", 0); round++) {
      faults.addAll(List.of(Fault.values()));
    }
    Collections.shuffle(faults, random);
    return faults.isEmpty() ? SHORT_SEQUENCE : faults;
  }

  private void injectFault(Fault fault, int node) throws Exception {
    int next = (node + 1) % nodeCount;
    switch (fault) {
      case KILL -> {
        cluster.killNodes(node);
        awaitWrites();
      }
      case KILL_ALL -> cluster.killNodes(IntStream.range(0, nodeCount).toArray());
      case KILL_DURING_RECOVERY -> {
        cluster.wipeDisk(node);
        startUntilAnswering(node);
        Thread.sleep(random.nextInt(1000));
        cluster.killNodes(random.nextBoolean() ? node : next);
      }
      case PAUSE -> {
        cluster.sendSignal(node, "STOP");
        awaitWrites();
        cluster.sendSignal(node, "CONT");
      }
      case ISOLATE -> {
        isolateNode(node);
        awaitWrites();
      }
      case ISOLATE_EACH -> {
        for (int step = 0; step < 2 * nodeCount; step++) {
          isolateNode((node + step) % nodeCount);
          Thread.sleep(random.nextInt(1500));
        }
      }
      case CUT_LINK -> {
        cluster.blockLinks((first, second) -> first == node && second == next);
        awaitWrites();
      }
      case BLOCK_INCOMING, BLOCK_OUTGOING -> {
        cluster.blockCalls(
            (source, target) -> (fault == Fault.BLOCK_INCOMING ? target : source) == node);
        Thread.sleep(2500);
        awaitWrites();
      }
      case ROLL_BACK -> {
        cluster.backUpDisk(node);
        restoreCluster();
        cluster.restoreDisk(node);
      }
      case ROLL_BACK_BESIDE_LAGGING_PEER, WIPE_BESIDE_LAGGING_PEER ->
          loseDiskBesideLaggingPeer(fault, node);
      case WIPE_EACH -> {
        for (int step = 0; step < nodeCount; step++) {
          cluster.wipeDisk((node + step) % nodeCount);
          restoreCluster();
        }
      }
    }
  }

  /**
   * Leaves a majority up in which no node has the latest writes. It must not answer from its old
   * state.
   */
  private void loseDiskBesideLaggingPeer(Fault fault, int node) throws Exception {
    if (fault == Fault.ROLL_BACK_BESIDE_LAGGING_PEER) {
      cluster.backUpDisk(node);
      restoreCluster();
    }
    isolateNode((node + 2) % nodeCount);
    awaitWrites();
    cluster.killNodes(node, (node + 1) % nodeCount);
    if (fault == Fault.ROLL_BACK_BESIDE_LAGGING_PEER) {
      cluster.restoreDisk(node);
    } else {
      cluster.wipeDisk(node);
    }
    cluster.blockLinks((first, second) -> false);
    startUntilAnswering(node);
    Thread.sleep(2500);
  }

  private void isolateNode(int node) {
    cluster.blockLinks((first, second) -> first == node);
  }

  private void startUntilAnswering(int node) throws Exception {
    cluster.startNode(node);
    waitUntil("node " + node + " answers", () -> cluster.requestHealth(node).isPresent());
  }

  private void restoreCluster() throws Exception {
    cluster.blockLinks((first, second) -> false);
    for (int node = 0; node < nodeCount; node++) {
      cluster.startNode(node);
    }
    waitUntil(
        "all nodes are ready", () -> IntStream.range(0, nodeCount).allMatch(cluster::isReady));
    awaitWrites();
  }

  /** The writes go to all groups, so this also checks that the store is available. */
  private void awaitWrites() throws InterruptedException {
    int targetCount = workload.getWriteCount() + 50 + random.nextInt(100);
    waitUntil("writes are acknowledged", () -> workload.getWriteCount() >= targetCount);
  }

  private void waitUntil(String description, BooleanSupplier condition)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - startNanos > TIMEOUT.toNanos()) {
        throw new AssertionError(
            "Timeout with -Dstagewrite.seed="
                + seed
                + " while waiting until "
                + description
                + ". Health: "
                + IntStream.range(0, nodeCount)
                    .mapToObj(
                        node ->
                            cluster
                                .requestHealth(node)
                                .map(response -> response.body())
                                .orElse("no answer"))
                    .toList());
      }
      Thread.sleep(20);
    }
    System.out.printf(
        "  %s after %d ms%n", description, (System.nanoTime() - startNanos) / 1_000_000);
  }
}
