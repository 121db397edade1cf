package dev.stagewrite.store.replication;

import static dev.stagewrite.store.replication.TestCluster.createValue;
import static dev.stagewrite.store.replication.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.store.backend.Codec;
import dev.stagewrite.store.disk.DurableFiles;
import dev.stagewrite.store.disk.StorageSettings;
import dev.stagewrite.store.peer.PeerOperation;
import dev.stagewrite.store.raft.RaftMember;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.ratis.proto.RaftProtos.FileChunkProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.ProtoUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Group 0 has 20 values of 60 kB. The disk of node 2 then fills. */
class FullReplicaTest {
  private static final long ALLOCATED_BYTES = Long.MAX_VALUE / 2;
  private static final byte[] VALUE = createValue(1, 60_000);
  @TempDir Path root;
  private TestCluster cluster;
  private List<String> keys;
  private Path replicaDirectory;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = new TestCluster(root, 3);
    cluster.settings =
        new StorageSettings(
            64 << 20, 1024, Duration.ZERO, Duration.ofHours(1), Duration.ofHours(1), 0);
    cluster.startAll();
    keys =
        IntStream.range(0, 20).mapToObj(index -> cluster.createKeys(index + "/").get(0)).toList();
    keys.forEach(key -> cluster.putValue(0, key, VALUE));
    replicaDirectory = cluster.getDirectory(2).resolve("groups/0/replica");
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  private RaftMember getMember(int node, int groupIndex) {
    return cluster.getGroupField(node, groupIndex, "replica.member", RaftMember.class);
  }

  private void failSnapshotOnFullDisk() {
    cluster.getDataDirectory(2).releaseSpace(-ALLOCATED_BYTES);
    failSnapshot(0);
  }

  /** Ratis cannot write this chunk, because its file has no name. */
  private void failSnapshot(int groupIndex) {
    InstallSnapshotRequestProto.Builder request =
        InstallSnapshotRequestProto.newBuilder()
            .setLeaderTerm(getMember(2, groupIndex).requireFenced() + 1);
    request
        .getServerRequestBuilder()
        .setRequestorId(ByteString.copyFromUtf8("node0"))
        .setReplyId(ByteString.copyFromUtf8("node2"))
        .setRaftGroupId(
            ProtoUtils.toRaftGroupIdProtoBuilder(
                cluster.getGroupField(2, groupIndex, "replica.member.groupId", RaftGroupId.class)));
    request
        .getSnapshotChunkBuilder()
        .setRequestId("transfer")
        .setTermIndex(TermIndex.valueOf(request.getLeaderTerm(), 1000).toProto())
        .addFileChunks(FileChunkProto.getDefaultInstance());
    assertThat(
            getMember(2, groupIndex)
                .receiveMessage(PeerOperation.INSTALL_SNAPSHOT, request.build().toByteArray()))
        .failsWithin(Duration.ofMinutes(2));
    waitUntil(
        "the replica closes",
        () ->
            cluster.getHealth(2).problems().stream()
                .anyMatch(
                    problem -> problem.matches("(?s)group " + groupIndex + ":.*does not fit.*")));
  }

  private void deleteValues() {
    cluster.runCall(0, store -> store.deleteKeys(keys.subList(1, keys.size())));
  }

  @Test
  void replacesStaleReplicaWithSnapshot() throws IOException {
    failSnapshotOnFullDisk();
    deleteValues();
    waitUntil("the replica is deleted", () -> Files.notExists(replicaDirectory));

    cluster.getDataDirectory(2).releaseSpace(ALLOCATED_BYTES);
    cluster.startAll();

    assertThat(TestCluster.findFiles(replicaDirectory, "snapshots/.*")).isNotEmpty();
    assertThat(replicaDirectory.resolveSibling("discarded-replica")).doesNotExist();
    cluster.stopNodes(0);
    assertThat(cluster.getValue(2, keys.get(0))).isEqualTo(VALUE);
    assertThat(cluster.getEntry(2, keys.get(1))).isEmpty();
  }

  @Test
  void keepsReplicaWhileAnotherMemberIsDown() {
    cluster.stopNodes(1);
    failSnapshotOnFullDisk();
    waitUntil(
        "the replica has asked its peers repeatedly",
        () -> cluster.getGroupField(2, 0, "replica.discarder.callCount", Integer.class) > 8);
    assertThat(TestCluster.findFiles(replicaDirectory, "log/.*/log_.*")).isNotEmpty();
  }

  /** Expected to fail: each group compares its snapshot with all free bytes of the node. */
  @Test
  void knownIssueTwoReplicasAreDeletedForSpaceOfOneSnapshot()
      throws IOException, ReflectiveOperationException {
    FixedFileStore disk = FixedFileStore.install(cluster.getDataDirectory(2));
    failSnapshotOnFullDisk();
    failSnapshot(1);
    for (int index = 0; index < 200; index++) {
      cluster
          .createKeys("new" + index + "/")
          .subList(0, 2)
          .forEach(key -> cluster.putValue(0, key, VALUE));
    }
    List<Path> replicas =
        List.of(replicaDirectory, cluster.getDirectory(2).resolve("groups/1/replica"));
    // Each group has at least 12 MB of values.
    disk.setCapacity(
        22_000_000
            + DurableFiles.measureTree(cluster.getDirectory(2))
            - DurableFiles.measureTree(replicas.get(0))
            - DurableFiles.measureTree(replicas.get(1)));

    waitUntil("both replicas are deleted", () -> replicas.stream().allMatch(Files::notExists));
  }

  @Test
  void snapshotFitsOnlyAfterDeletes() {
    assertThat(prepareSnapshot()).isFalse();
    assertThat(TestCluster.findFiles(cluster.getDirectory(0), "groups/0/replica/snapshots/.*"))
        .isEmpty();
    deleteValues();
    waitUntil("the snapshot fits", this::prepareSnapshot);
  }

  private boolean prepareSnapshot() {
    try {
      return Codec.decodeBytes(
          getMember(0, 0).prepareSnapshot(Codec.encodeBytes(300_000L)), Boolean.class);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
