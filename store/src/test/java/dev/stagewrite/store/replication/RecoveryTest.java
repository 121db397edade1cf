package dev.stagewrite.store.replication;

import static dev.stagewrite.store.replication.TestCluster.assertFails;
import static dev.stagewrite.store.replication.TestCluster.createValue;
import static dev.stagewrite.store.replication.TestCluster.waitUntil;
import static dev.stagewrite.store.replication.TestCluster.writeValue;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.store.backend.Codec;
import dev.stagewrite.store.backend.KeyValueStore.Condition;
import dev.stagewrite.store.backend.KeyValueStore.Entry;
import dev.stagewrite.store.backend.KeyValueStore.Outcome;
import dev.stagewrite.store.backend.StoreException;
import dev.stagewrite.store.disk.DurableFiles;
import dev.stagewrite.store.disk.StorageSettings;
import dev.stagewrite.store.peer.PeerClient;
import dev.stagewrite.store.peer.PeerOperation;
import dev.stagewrite.store.peer.PeerPort;
import dev.stagewrite.store.state.Mutation;
import dev.stagewrite.store.state.MutationBatch;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecoveryTest {
  @TempDir Path root;
  private TestCluster cluster;
  private final Map<String, byte[]> expected = new HashMap<>();

  @BeforeEach
  void createCluster() throws IOException {
    cluster = new TestCluster(root, 3);
    StorageSettings base = TestCluster.SETTINGS;
    cluster.settings =
        new StorageSettings(
            256 * 1024,
            2,
            base.deletionDelay(),
            base.scanInterval(),
            base.scrubInterval(),
            base.reservedBytes());
    cluster.startAll();
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  private void writeKeys(int node, String prefix, int sizeBytes) {
    for (String key : cluster.createKeys(prefix)) {
      byte[] value = createValue(key.hashCode() + sizeBytes, sizeBytes);
      cluster.putValue(node, key, value);
      expected.put(key, value);
    }
  }

  private void assertAllValues(int node) throws IOException {
    for (Map.Entry<String, byte[]> entry : expected.entrySet()) {
      assertThat(cluster.getValue(node, entry.getKey()))
          .as(entry.getKey())
          .isEqualTo(entry.getValue());
    }
  }

  /** Writes until every replica of {@code node} has deleted the first segment of its log. */
  private void writeUntilCompacted(int node) {
    AtomicInteger round = new AtomicInteger();
    waitUntil(
        "the logs are compacted",
        () -> {
          writeKeys(node, "filler" + round.incrementAndGet() + "-", 20_000);
          return IntStream.range(0, 3)
              .allMatch(
                  group ->
                      Arrays.stream(getLogDirectory(node, group).toFile().list())
                          .noneMatch(name -> name.matches("log_(inprogress_0|0-.*)")));
        });
  }

  private Path getLogDirectory(int node, int group) {
    return cluster
        .getDirectory(node)
        .resolve("groups/" + group + "/replica/log/" + new UUID(1, group) + "/current");
  }

  @Test
  void survivesWipingEachNodeInTurn() throws IOException {
    writeKeys(0, "large", 3_000_000);
    writeUntilCompacted(1);
    for (int node = 0; node < 3; node++) {
      cluster.stopNodes(node);
      DurableFiles.deleteTree(cluster.getDirectory(node));
      cluster.startAll();
      assertThat(cluster.listBodyFiles(node)).hasSize(3);
    }
    cluster.stopNodes(0, 1, 2);
    cluster.startAll();
    assertAllValues(0);
  }

  @Test
  void rolledBackNodeAndLaggingPeerRefuseUntilTheThirdNodeReturns() throws IOException {
    writeKeys(0, "key", 10);
    cluster.stopNodes(0);
    TestCluster.copyTree(cluster.getDirectory(0), root.resolve("backup"));
    cluster.startAll();
    cluster.isolateNode(2);
    writeKeys(0, "key", 11);
    cluster.stopNodes(0, 1);
    TestCluster.copyTree(root.resolve("backup"), cluster.getDirectory(0));
    cluster.healNetwork();
    cluster.startNodes(0);

    List<Future<?>> requests = new ArrayList<>();
    for (int node : List.of(0, 2)) {
      expected
          .keySet()
          .forEach(key -> requests.add(cluster.startCall(node, store -> store.getEntry(key))));
      requests.add(
          cluster.startCall(
              node, store -> writeValue(store, "refused", new byte[1], Condition.NONE)));
    }
    requests.forEach(request -> assertFails(503, request));
    assertThat(cluster.getHealth(0).ready()).isFalse();
    assertThat(cluster.getHealth(0).groups()).allMatch(group -> group.role().equals("RECOVERING"));

    cluster.startAll();
    assertAllValues(2);
  }

  @Test
  void partitionedLeaderServesNoStaleValue() throws IOException {
    writeKeys(0, "key", 10);
    String key = cluster.createKeys("key").get(0);
    int leader =
        IntStream.range(0, 3).filter(node -> cluster.isLeader(node, 0)).findFirst().orElseThrow();
    assertAllValues(leader);
    cluster.isolateNode(leader);
    // Nothing has been written since the last read, so the commit index is unchanged.
    Future<?> read = cluster.startCall(leader, store -> store.getEntry(key));
    writeKeys((leader + 1) % 3, "key", 20_000_000);
    assertFails(503, read);
    assertThat(cluster.getHealth(leader).ready()).isFalse();
    cluster.healNetwork();
    cluster.startAll();
    assertAllValues(leader);
    waitUntil(
        "the third copies exist",
        () ->
            cluster.listBodyFiles(leader).stream()
                    .filter(file -> file.getParent().endsWith("bodies"))
                    .count()
                == 3);
  }

  @Test
  void appliesEachConditionalWriteOnceAcrossElectionsAndRebalancing() throws Exception {
    AtomicBoolean running = new AtomicBoolean(true);
    AtomicInteger counter = new AtomicInteger();
    IntFunction<byte[]> encode = number -> Integer.toString(number).getBytes(UTF_8);
    List<String> keys = cluster.createKeys("counter");
    keys.forEach(key -> cluster.putValue(0, key, encode.apply(0)));
    CompletableFuture<Void> writer =
        CompletableFuture.runAsync(
            () -> {
              for (; running.get(); counter.incrementAndGet()) {
                Condition condition =
                    new Condition(false, TestCluster.computeEtag(encode.apply(counter.get())));
                List<Future<Outcome>> writes =
                    keys.stream()
                        .map(
                            key ->
                                cluster.startCall(
                                    0,
                                    store ->
                                        writeValue(
                                            store,
                                            key,
                                            encode.apply(counter.get() + 1),
                                            condition)))
                        .toList();
                assertThat(writes.stream().map(write -> write.await()))
                    .containsOnly(Outcome.WRITTEN);
              }
            });
    for (int node = 1; node < 3; node++) {
      cluster.isolateNode(node);
      int target = counter.get() + 20;
      waitUntil("writes resume", () -> writer.isDone() || counter.get() >= target);
      cluster.healNetwork();
      cluster.startAll();
    }
    cluster.waitUntilBalanced();
    running.set(false);
    writer.get();
    for (String key : keys) {
      assertThat(cluster.getValue(2, key)).isEqualTo(encode.apply(counter.get()));
    }
  }

  @Test
  void replacesCorruptSnapshotAndLogAfterFullRestart() throws IOException {
    writeUntilCompacted(0);
    writeKeys(0, "tail", 5000);
    cluster.stopNodes(0, 1, 2);
    corruptFiles(cluster.getDirectory(0).resolve("groups/0/replica/snapshots"), ".*\\.sst");
    corruptFiles(getLogDirectory(0, 1), "log_.*");
    DurableFiles.deleteTree(cluster.getDirectory(0).resolve("groups/2/replica/snapshots"));
    cluster.startAll();
    writeKeys(0, "after", 10);
    assertAllValues(0);
    waitUntil(
        "all replicas are current",
        () ->
            IntStream.range(0, 3)
                .mapToObj(cluster::getHealth)
                .allMatch(
                    health ->
                        health.ready()
                            && health.groups().stream()
                                .allMatch(group -> group.backlogEntryCount() == 0)));
    cluster.stopNodes(1);
    writeKeys(0, "without-node-1", 10);
    assertAllValues(0);
  }

  @Test
  void replacesLeaderThatAcceptsNoCalls() throws IOException {
    cluster.waitUntilBalanced();
    cluster.blockIncomingCalls(0);
    writeKeys(1, "key", 10);
    assertAllValues(2);
  }

  @Test
  void servesThroughEveryNodeWhileOneLinkIsCut() throws IOException {
    cluster.cutLink(0, 1);
    waitUntil(
        "node 2 leads every group",
        () -> IntStream.range(0, 3).allMatch(group -> cluster.isLeader(2, group)));
    writeKeys(0, "key", 10);
    assertAllValues(1);
  }

  @Test
  void commitsNoBatchThatReplicasCannotApply() throws IOException {
    Entry withoutBody = new Entry("key", 1 << 20, "etag", 0, Map.of(), new byte[1]);
    List<Buffer> batches = new ArrayList<>(List.of(Buffer.buffer(new byte[1])));
    for (Mutation mutation :
        Arrays.asList(
            null,
            new Mutation("key", null, null),
            new Mutation("key", withoutBody, Condition.NONE))) {
      batches.add(Codec.encodeBuffer(new MutationBatch(9, 1, 0, 0, 0, Arrays.asList(mutation))));
    }
    cluster.waitUntilBalanced();
    Vertx vertx = Vertx.vertx();
    try {
      PeerClient client = cluster.createClient(vertx, 1, cluster.security, PeerPort.DATA);
      for (Buffer batch : batches) {
        assertThatThrownBy(() -> client.callPeer(0, PeerOperation.WRITE_KEYS, 0, batch).await())
            .isInstanceOf(StoreException.class);
      }
    } finally {
      vertx.close().await();
    }
    writeKeys(0, "key", 10);
    assertAllValues(1);
  }

  @Test
  void electsLeaderOnceVotesCanBeSavedAgain() throws IOException {
    cluster.waitUntilBalanced();
    // Like a full disk, this keeps Ratis from writing the temporary file of a vote.
    List<Path> voteFiles =
        Stream.of(1, 2).map(node -> getLogDirectory(node, 0).resolve("raft-meta.tmp")).toList();
    for (Path file : voteFiles) {
      Files.createDirectories(file.resolve("child"));
    }
    cluster.isolateNode(0);
    String key = cluster.createKeys("key").get(0);
    assertFails(503, cluster.startCall(1, store -> store.getEntry(key)));
    for (Path file : voteFiles) {
      DurableFiles.deleteTree(file);
    }
    waitUntil("group 0 has a leader", () -> cluster.getHealth(1).ready());
    writeKeys(1, "key", 10);
    assertAllValues(2);
  }

  @Test
  void keepsLogsWhoseVoteFilesWereEmptiedOnFullDisks() throws IOException {
    writeKeys(0, "key", 10);
    cluster.stopNodes(0, 1, 2);
    for (int nodeIndex = 0; nodeIndex < 3; nodeIndex++) {
      Files.write(getLogDirectory(nodeIndex, 0).resolve("raft-meta"), new byte[0]);
    }
    cluster.startAll();
    writeKeys(1, "after", 10);
    assertAllValues(2);
  }

  @Test
  void acceptsEntriesAfterCrashBetweenReceivingSnapshotAndDeletingLog() throws IOException {
    cluster.stopNodes(0);
    TestCluster.copyTree(getLogDirectory(0, 1), root.resolve("backup"));
    writeUntilCompacted(1);
    cluster.startAll();
    cluster.stopNodes(0);
    TestCluster.copyTree(root.resolve("backup"), getLogDirectory(0, 1));
    cluster.startAll();
    cluster.stopNodes(2);
    writeKeys(0, "after", 10);
    assertAllValues(0);
  }

  private static void corruptFiles(Path directory, String namePattern) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      List<Path> files =
          paths.filter(path -> path.getFileName().toString().matches(namePattern)).toList();
      assertThat(files).isNotEmpty();
      for (Path file : files) {
        byte[] content = Files.readAllBytes(file);
        content[Math.min(100, content.length - 1)] ^= 1;
        Files.write(file, content);
      }
    }
  }
}
