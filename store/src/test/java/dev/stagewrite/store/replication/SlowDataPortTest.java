package dev.stagewrite.store.replication;

import static dev.stagewrite.store.replication.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Data ports hold their requests while Raft messages pass, as on nodes that lack CPU time. */
class SlowDataPortTest {
  private static final long ALLOCATED_BYTES = Long.MAX_VALUE / 2;
  private static final byte[] VALUE = {1};
  @TempDir Path root;
  private TestCluster cluster;
  private String key;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = new TestCluster(root, 3);
    cluster.startAll();
    cluster.waitUntilBalanced();
    key = cluster.createKeys("key").get(0);
    cluster.putValue(0, key, VALUE);
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void followersReplaceLeaderThatSendsOnlyHeartbeats() throws IOException {
    cluster.blockDataPort(0);
    waitUntil("a follower leads", () -> cluster.isLeader(1, 0) || cluster.isLeader(2, 0));
    assertThat(cluster.getValue(1, key)).isEqualTo(VALUE);

    cluster.healNetwork();
    cluster.waitUntilBalanced();
  }

  @Test
  void fullLeaderTransfersLeadershipToResponsiveMember() {
    cluster.blockDataPort(0);
    waitUntil("a follower leads", () -> cluster.isLeader(1, 0) || cluster.isLeader(2, 0));
    cluster.getDataDirectory(2).releaseSpace(-ALLOCATED_BYTES);
    waitUntil("node 1 leads group 2", () -> cluster.isLeader(1, 2));
  }

  @Test
  void leaderConfirmsReadsWithoutDataPorts() throws IOException {
    cluster.blockDataPort(1);
    cluster.blockDataPort(2);
    assertThat(cluster.getValue(0, key)).isEqualTo(VALUE);
  }
}
