package dev.stagewrite.store.replication;

import static dev.stagewrite.store.replication.TestCluster.assertFails;
import static dev.stagewrite.store.replication.TestCluster.createValue;
import static dev.stagewrite.store.replication.TestCluster.waitUntil;
import static dev.stagewrite.store.replication.TestCluster.writeValue;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.stagewrite.store.backend.CachePolicy;
import dev.stagewrite.store.backend.Failures;
import dev.stagewrite.store.backend.KeyValueStore.Condition;
import dev.stagewrite.store.backend.KeyValueStore.Outcome;
import dev.stagewrite.store.backend.KeyValueStore.ValueWriter;
import dev.stagewrite.store.backend.WriteHints;
import dev.stagewrite.store.chunk.ChunkPool;
import dev.stagewrite.store.disk.DurableFiles;
import dev.stagewrite.store.disk.StorageSettings;
import dev.stagewrite.store.state.BodyId;
import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class BodyMaintenanceTest {
  private static final byte[] VALUE = createValue(1, 5_000_000);
  private static final StorageSettings FULL_DISK_SETTINGS =
      createSettings(TestCluster.SETTINGS.scrubInterval(), Long.MAX_VALUE);
  @TempDir Path root;
  private TestCluster cluster;

  @BeforeEach
  void createCluster() throws IOException {
    cluster = new TestCluster(root, 3);
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  private static StorageSettings createSettings(Duration scrubInterval, long reservedBytes) {
    StorageSettings base = TestCluster.SETTINGS;
    return new StorageSettings(
        base.snapshotIntervalBytes(),
        base.retainedEntryCount(),
        base.deletionDelay(),
        base.scanInterval(),
        scrubInterval,
        reservedBytes);
  }

  private void waitForFileCount(int count) {
    waitUntil(
        "each node has " + count + " files",
        () -> IntStream.range(0, 3).allMatch(node -> cluster.listBodyFiles(node).size() == count));
  }

  private List<Path> putReplicatedValue() {
    return putReplicatedValue(CachePolicy.KEEP);
  }

  private List<Path> putReplicatedValue(CachePolicy cachePolicy) {
    cluster.putValue(0, "key", VALUE, cachePolicy);
    Supplier<List<Path>> listCopies =
        () ->
            IntStream.range(0, 3)
                .mapToObj(cluster::listBodyFiles)
                .flatMap(List::stream)
                .filter(file -> file.getParent().endsWith("bodies"))
                .toList();
    waitUntil("three copies exist", () -> listCopies.get().size() == 3);
    return listCopies.get();
  }

  private static void corruptByte(Path file, int offset) throws IOException {
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      channel.write(ByteBuffer.wrap(new byte[] {(byte) ~VALUE[offset]}), offset);
    }
  }

  private static boolean isIntact(Path file) {
    return TestCluster.hasContent(file, VALUE);
  }

  @Test
  void bypassesAndRepairsCorruptAndMissingCopies() throws IOException {
    cluster.startAll();
    List<Path> copies = putReplicatedValue();
    corruptByte(copies.get(0), 4_999_999);
    Files.delete(copies.get(1));
    assertThat(cluster.getValue(0, "key")).isEqualTo(VALUE);
    waitUntil(
        "all copies are intact", () -> copies.stream().allMatch(BodyMaintenanceTest::isIntact));

    for (Path copy : copies) {
      corruptByte(copy, 7);
    }
    assertThatThrownBy(() -> cluster.getValue(0, "key"))
        .hasMessageContaining("no intact copy")
        .hasMessageContaining("checksum mismatch")
        .matches(Failures::isLost);
  }

  @ParameterizedTest
  @EnumSource
  void downloadSwitchesToPeerAtDamagedBlock(CachePolicy cachePolicy) throws IOException {
    cluster.startAll();
    List<Path> copies = putReplicatedValue(cachePolicy);
    corruptByte(copies.get(0), 4_999_990);
    Files.delete(copies.get(1));
    for (int node = 0; node < 3; node++) {
      assertThat(cluster.downloadRange(node, "key", 7, VALUE.length - 8))
          .isEqualTo(Arrays.copyOfRange(VALUE, 7, VALUE.length - 1));
    }
    waitUntil(
        "all copies are intact", () -> copies.stream().allMatch(BodyMaintenanceTest::isIntact));
  }

  @Test
  void uncachedUploadDropsStalledReplicaWhichLaterCopiesBody() throws IOException {
    cluster.startAll();
    cluster.isolateNode(2);
    // It exceeds the window and the socket buffers.
    byte[] value = createValue(2, 40_000_000);
    String key = cluster.createKeys("key").get(0);
    cluster.putValue(0, key, value, CachePolicy.BYPASS);
    assertThat(cluster.downloadRange(1, key, 0, value.length)).isEqualTo(value);
    cluster.healNetwork();
    Path copy = cluster.getDirectory(0).relativize(cluster.listBodyFiles(0).get(0));
    waitUntil(
        "node 2 has a copy",
        () -> TestCluster.hasContent(cluster.getDirectory(2).resolve(copy), value));
  }

  @Test
  void nodeReportsThatItCopiesBodies() throws IOException {
    cluster.startAll();
    Path copy = putReplicatedValue().get(2);
    Files.delete(copy);
    assertThat(cluster.getValue(2, "key")).isEqualTo(VALUE);
    waitUntil("the copy is intact", () -> isIntact(copy));
    assertThat(
            cluster.<Boolean>runCall(
                2, store -> Future.succeededFuture(store.getPlacement().isRepairing())))
        .isTrue();
  }

  @Test
  void scrubRepairsCopyThatNobodyReads() throws IOException {
    cluster.settings = createSettings(Duration.ofMillis(100), TestCluster.SETTINGS.reservedBytes());
    cluster.startAll();
    Path copy = putReplicatedValue().get(2);
    corruptByte(copy, 3_000_000);
    waitUntil("the copy is intact", () -> isIntact(copy));
  }

  @ParameterizedTest
  @EnumSource
  void reclaimsGarbageButNotUploadInProgress(CachePolicy cachePolicy) throws IOException {
    assertReclamationKeepsUpload(cachePolicy, VALUE);
  }

  @ParameterizedTest
  @EnumSource
  void reclaimsGarbageButNotCompleteUncommittedUpload(CachePolicy cachePolicy) throws IOException {
    assertReclamationKeepsUpload(cachePolicy, createValue(4, 1_200_000));
  }

  private void assertReclamationKeepsUpload(CachePolicy cachePolicy, byte[] value)
      throws IOException {
    cluster.startAll();
    ValueWriter slow =
        cluster.runCall(1, store -> Future.succeededFuture(store.startWrite("key", value.length)));
    // The prefix fits in the upload's window, so no replica is dropped for being slow.
    Buffer content = Buffer.buffer(value);
    cluster.runCall(1, store -> slow.appendData(content.getBuffer(0, 1_200_000)));
    cluster.putValue(1, "key", createValue(2, 100_000));
    cluster.putValue(1, "key", createValue(3, 100_000));
    assertThat(
            cluster.<Outcome>runCall(
                1, store -> writeValue(store, "key", VALUE, new Condition(true, null))))
        .isEqualTo(Outcome.CONDITION_FAILED);
    cluster.runCall(
        2,
        store -> {
          ValueWriter discarded =
              store.startWrite(
                  "discarded", VALUE.length, WriteHints.DEFAULT.withCachePolicy(cachePolicy));
          return discarded
              .appendData(Buffer.buffer(VALUE))
              .onSuccess(unused -> discarded.discardValue());
        });
    cluster.runCall(0, store -> store.deleteKeys(List.of("key")));
    waitForFileCount(1);
    waitUntil(
        "only the upload in progress has files",
        () ->
            IntStream.range(0, 3)
                .mapToObj(cluster::listBodyFiles)
                .flatMap(List::stream)
                .allMatch(file -> file.getParent().endsWith("partial-bodies")));
    if (value.length > 1_200_000) {
      cluster.runCall(1, store -> slow.appendData(content.getBuffer(1_200_000, value.length)));
    }
    assertThat(
            cluster.<Outcome>runCall(
                1, store -> slow.commitValue("etag", Map.of(), Condition.NONE)))
        .isEqualTo(Outcome.WRITTEN);
    assertThat(cluster.getValue(2, "key")).isEqualTo(value);
  }

  @Test
  void reclaimsDurableBodyOnceItsWriterHasRestarted() throws IOException {
    cluster.startAll();
    Path committed = putReplicatedValue().get(1);
    BodyId body = BodyId.parseName(committed.getFileName().toString()).orElseThrow();
    // The state after a crash between the upload and the commit.
    Path abandoned =
        Files.copy(
            committed,
            committed.resolveSibling(
                new BodyId(0, body.epoch(), body.number() + 1, body.sizeBytes(), 7).toName()));
    cluster.stopNodes(0);
    assertThat(abandoned).exists();
    cluster.startAll();
    waitForFileCount(1);
    assertThat(cluster.getValue(1, "key")).isEqualTo(VALUE);
  }

  @Test
  void oneFullDiskRefusesNoWrite() throws IOException {
    cluster.startNodes(1, 2);
    cluster.settings = FULL_DISK_SETTINGS;
    cluster.startAll();
    for (String key : cluster.createKeys("key")) {
      cluster.putValue(0, key, new byte[1]);
      cluster.putValue(0, key, VALUE);
      assertThat(cluster.getValue(0, key)).isEqualTo(VALUE);
    }
    assertThat(cluster.isLeader(0, 0)).isFalse();
  }

  @Test
  void fullDiskRefusesWritesButServesReadsAndDeletes() throws IOException {
    cluster.startAll();
    cluster.putValue(0, "key", VALUE);
    cluster.stopNodes(0, 1, 2);
    cluster.settings = FULL_DISK_SETTINGS;
    cluster.startAll();
    assertFails(
        507, cluster.startCall(0, store -> writeValue(store, "key", new byte[1], Condition.NONE)));
    assertFails(
        507,
        cluster.startCall(
            1, store -> writeValue(store, "key", new byte[20_000_000], Condition.NONE)));
    assertFails(
        507,
        cluster.startCall(
            2,
            store ->
                writeValue(
                    store.startWrite(
                        "key",
                        VALUE.length,
                        WriteHints.DEFAULT.withCachePolicy(CachePolicy.BYPASS)),
                    VALUE,
                    Condition.NONE)));
    assertThat(cluster.getValue(2, "key")).isEqualTo(VALUE);
    // Expiry creates a metadata file and replaces the pointer before it deletes anything.
    for (byte[] value : List.of(new byte[200_000], new byte[1])) {
      cluster.runCall(
          0,
          store ->
              writeValue(
                  store.startWrite(
                      "key", value.length, new WriteHints(CachePolicy.KEEP, true, false)),
                  value,
                  Condition.NONE));
    }
    cluster.runCall(
        0,
        store ->
            writeValue(
                store,
                "key",
                new byte[2],
                new Condition(false, TestCluster.computeEtag(new byte[1]))));
    assertThat(cluster.getValue(2, "key")).hasSize(2);
    cluster.runCall(0, store -> store.deleteKeys(List.of("key")));
    waitForFileCount(0);
  }

  @Test
  void nodeIsReadyOnlyWithEveryBodyThatAPeerCanSupply() throws IOException {
    cluster.startAll();
    List<Path> copies = putReplicatedValue();
    Path directory = copies.get(0).getParent();
    DurableFiles.deleteTree(directory);
    waitUntil("the directory is repaired", () -> isIntact(copies.get(0)));

    // A directory of the body's name makes every repair fail.
    cluster.stopNodes(0);
    Files.delete(copies.get(0));
    Files.createDirectories(copies.get(0).resolve("child"));
    cluster.startNodes(0);
    waitUntil(
        "a repair has failed",
        () -> cluster.getHealth(0).problems().toString().contains("last failure"));
    assertThat(cluster.getHealth(0).ready()).isFalse();

    Files.delete(copies.get(1));
    Files.delete(copies.get(2));
    cluster.startAll();
    assertThat(cluster.getHealth(0).missingBodyCount()).isEqualTo(1);
  }

  @Test
  void nodeStaysUnreadyWhilePeersFailToReadItsMissingBody() throws IOException {
    cluster.startAll();
    List<Path> copies = putReplicatedValue();
    cluster.stopNodes(0);
    Path saved = Files.move(copies.get(0), root.resolve("saved"));
    for (Path copy : copies.subList(1, 3)) {
      // Every open of a link to itself fails.
      Files.move(
          Files.createSymbolicLink(root.resolve("link"), copy),
          copy,
          StandardCopyOption.ATOMIC_MOVE);
    }
    cluster.settings = StorageSettings.DEFAULT;
    cluster.startNodes(0);
    int groupIndex = cluster.getTopology(0).getGroupIndex("key");
    waitUntil(
        "both peers have reported their error",
        () ->
            cluster
                .getGroupField(0, groupIndex, "maintenance.repairer.lastFailure", String.class)
                .matches(".*node .*unreadable.*node .*unreadable.*"));
    waitUntil(
        "the health check reports the repair",
        () -> cluster.getHealth(0).problems().toString().contains("last failure"));
    Files.move(saved, copies.get(1), StandardCopyOption.ATOMIC_MOVE);
    waitUntil("node 0 is ready", () -> cluster.getHealth(0).ready());
    assertThat(copies.get(0)).matches(BodyMaintenanceTest::isIntact);
  }

  @Test
  void repairAndReadsRejectBytesThatWereDamagedInTransit() throws IOException {
    cluster.startAll();
    cluster.waitUntilBalanced();
    String key = cluster.createKeys("key").get(0);
    for (int repeatCount : List.of(1, 20_000)) {
      byte[] value = "amount=100.00".repeat(repeatCount).getBytes(UTF_8);
      cluster.putValue(0, key, value);
      if (repeatCount > 1) {
        cluster.stopNodes(2);
        DurableFiles.deleteTree(cluster.getDirectory(2));
      }
      cluster.getProxies(2).forEach(proxy -> proxy.damageText("100.00"));
      cluster.startAll();
      assertThat(cluster.getValue(2, key)).isEqualTo(value);
      assertThat(cluster.getProxies(2)).anyMatch(proxy -> !proxy.isDamagePending());
    }
  }

  @Test
  void pausedPeerHoldsNoBufferOfAnEndedUpload() throws IOException {
    cluster.startAll();
    cluster.isolateNode(2);
    byte[] value = new byte[16_000_000];
    String key = cluster.createKeys("key").get(0);
    int initialCount = ChunkPool.countChunksInFlight();
    for (int index = 0; index < 5; index++) {
      cluster.putValue(0, key, value);
    }
    waitUntil("every chunk is released", () -> ChunkPool.countChunksInFlight() <= initialCount);
  }

  @Test
  void singleCopyIsReadThroughEveryNodeAndIsLostWithItsHolder() throws IOException {
    cluster.startAll();
    cluster.runCall(
        1,
        store ->
            writeValue(
                store.startWrite(
                    "key", VALUE.length, new WriteHints(CachePolicy.KEEP, false, true)),
                VALUE,
                Condition.NONE));
    for (int node = 0; node < 3; node++) {
      assertThat(cluster.downloadRange(node, "key", 0, VALUE.length)).isEqualTo(VALUE);
    }
    cluster.stopNodes(1);
    waitUntil(
        "the value is lost",
        () -> Failures.isLost(catchThrowable(() -> cluster.getValue(0, "key"))));
    cluster.startAll();
    assertThat(cluster.getValue(0, "key")).isEqualTo(VALUE);
    assertThat(IntStream.range(0, 3).map(node -> cluster.listBodyFiles(node).size()))
        .containsExactly(0, 1, 0);
    cluster.runCall(0, store -> store.deleteKeys(List.of("key")));
    waitForFileCount(0);
  }

  @Test
  void repairSucceedsIfUploadEndsDuringCopy() throws IOException {
    cluster.startAll();
    Path file = putReplicatedValue().get(2);
    cluster.getProxies(2).forEach(proxy -> proxy.setBlocked(true));
    Path moved = Files.move(file, cluster.getDirectory(2).resolve("moved"));
    waitUntil("the repair has started", () -> !cluster.listBodyFiles(2).isEmpty());
    int groupIndex = cluster.getTopology(2).getGroupIndex("key");
    Set<?> unreadableBodies =
        cluster.getGroupField(2, groupIndex, "bodies.files.unreadableBodies", Set.class);
    waitUntil("the local read has failed", () -> !unreadableBodies.isEmpty());
    // These are the two effects of an upload's publication.
    Files.move(moved, file);
    unreadableBodies.clear();
    cluster.healNetwork();
    waitUntil("the repair has ended", () -> cluster.getHealth(2).missingBodyCount() == 0);
    assertThat(
            cluster.getGroupField(2, groupIndex, "maintenance.repairer.lastFailure", String.class))
        .doesNotContain("already stored");
  }
}
