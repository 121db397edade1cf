package dev.stagewrite.store.replication;

import static dev.stagewrite.store.replication.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.store.backend.Codec;
import dev.stagewrite.store.disk.DurableFiles;
import dev.stagewrite.store.raft.RaftMember;
import dev.stagewrite.store.raft.Replica;
import dev.stagewrite.store.state.MutationBatch;
import io.vertx.core.Future;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SnapshotTransferTest {
  @TempDir Path root;

  @Test
  void conflictingTailIsNeverReplicatedAfterSnapshot() throws IOException {
    try (TestCluster cluster = new TestCluster(root, 3)) {
      // Node 0 keeps its whole log in one segment.
      cluster.startNodes(0);
      cluster.setSnapshotInterval(128 << 10, Duration.ofHours(1));
      cluster.startAll();
      waitUntil("node 0 leads group 0", () -> cluster.isLeader(0, 0));
      cluster.putValue(0, cluster.createKeys("first").get(0), new byte[1]);
      RaftMember leader = cluster.getGroupField(0, 0, "replica", Replica.class).requireMember();
      byte[] batch = Codec.encodeBytes(new MutationBatch(0, 1, 0, 0, 0, List.of()));
      cluster.isolateNode(0);
      // A call fails if node 0 has already stepped down.
      for (int index = 0; index < 60; index++) {
        cluster.startCall(0, store -> Future.fromCompletionStage(leader.commitBatch(batch)));
      }
      List<String> keys =
          IntStream.range(0, 12).mapToObj(index -> cluster.createKeys(index + "-").get(0)).toList();
      keys.forEach(key -> cluster.putValue(1, key, new byte[30_000]));
      waitUntil(
          "nodes 1 and 2 have purged their logs",
          () ->
              IntStream.of(1, 2)
                  .allMatch(
                      node ->
                          TestCluster.findFiles(cluster.getDirectory(node), "groups/0/.*/log_0-.*")
                              .isEmpty()));
      cluster.healNetwork();
      waitUntil(
          "node 0 has received a snapshot",
          () ->
              !TestCluster.findFiles(cluster.getDirectory(0), "groups/0/replica/snapshots/.*")
                  .isEmpty());
      cluster.putValue(1, cluster.createKeys("last").get(0), new byte[1]);
      waitUntil("node 0 leads group 0 again", () -> cluster.isLeader(0, 0));

      cluster.stopNodes(2);
      DurableFiles.deleteTree(cluster.getDirectory(2));
      cluster.startAll();

      assertThat(cluster.getReplicaState(2, 0).readValues(keys))
          .allMatch(value -> value.decodeEntry().isPresent());
    }
  }
}
