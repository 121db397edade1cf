package dev.stagewrite.store.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.store.backend.StoreException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A replica gives up its entries only if the other members hold them. */
class ReplacementTest {
  @TempDir Path root;

  private static void flipBit(Path segment) throws IOException {
    byte[] content = Files.readAllBytes(segment);
    content[20] ^= 1;
    Files.write(segment, content);
  }

  private static Path findSegment(TestCluster cluster, int node) {
    return TestCluster.findFiles(cluster.getDirectory(node), "groups/0/replica/log/.*/log_.*")
        .get(0);
  }

  private static void waitForProblem(TestCluster cluster, int node, String problem) {
    TestCluster.waitUntil(
        "node " + node + " reports '" + problem + "' or is ready",
        () ->
            cluster.getHealth(node).ready()
                || cluster.getHealth(node).problems().toString().contains(problem));
    assertThat(cluster.getHealth(node).ready()).isFalse();
  }

  /** Node 1 restarts empty, and all nodes stop when it has copied entries but not caught up. */
  private void interruptCopy(TestCluster cluster) throws IOException {
    cluster.waitUntilBalanced();
    cluster.stopNodes(1);
    Path replica = cluster.getDirectory(1).resolve("groups/0/replica");
    Path savedLog = Files.move(replica.resolve("log"), root.resolve("log"));
    Files.deleteIfExists(replica.resolve("applied-index"));
    cluster.stopNodes(2);
    cluster.startNodes(1);
    waitForProblem(cluster, 1, "group 0: the replica is recovering");
    cluster.stopNodes(0, 1);
    TestCluster.copyTree(savedLog, replica.resolve("log"));
  }

  @Test
  void damagedReplicaIsKeptWhileAnotherIsEmptied() throws IOException {
    try (TestCluster cluster = new TestCluster(root, 3)) {
      cluster.startAll();
      String key = cluster.createKeys("key").get(0);
      cluster.putValue(0, key, new byte[] {1});
      interruptCopy(cluster);

      Path segment = findSegment(cluster, 0);
      flipBit(segment);
      byte[] damaged = Files.readAllBytes(segment);
      cluster.startNodes(0, 1, 2);
      waitForProblem(cluster, 0, "the other members are not known to hold its entries");
      cluster.stopNodes(0);
      assertThat(segment).hasBinaryContent(damaged);

      flipBit(segment);
      cluster.startAll();
      assertThat(cluster.getValue(1, key)).containsExactly(1);
      for (int node : List.of(0, 1, 2)) {
        assertThat(TestCluster.findFiles(cluster.getDirectory(node), ".*/emptied")).isEmpty();
      }
    }
  }

  /** Expected to fail: node 2 has every entry, but no member can prove that. */
  @Test
  void knownIssueDamageDuringCopyStopsGroup() throws IOException {
    try (TestCluster cluster = new TestCluster(root, 3)) {
      cluster.startAll();
      String key = cluster.createKeys("key").get(0);
      cluster.putValue(0, key, new byte[] {1});
      interruptCopy(cluster);
      flipBit(findSegment(cluster, 0));
      cluster.startNodes(0, 1, 2);
      waitForProblem(cluster, 0, "the other members are not known to hold its entries");

      assertThatThrownBy(() -> cluster.getValue(2, key))
          .isInstanceOfSatisfying(
              StoreException.class, failure -> assertThat(failure.getStatus()).isEqualTo(503));
    }
  }
}
