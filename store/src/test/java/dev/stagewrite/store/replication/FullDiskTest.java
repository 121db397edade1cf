package dev.stagewrite.store.replication;

import static dev.stagewrite.store.replication.TestCluster.assertFails;
import static dev.stagewrite.store.replication.TestCluster.waitUntil;
import static dev.stagewrite.store.replication.TestCluster.writeValue;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.store.backend.CachePolicy;
import dev.stagewrite.store.backend.Failures;
import dev.stagewrite.store.backend.KeyValueStore.Condition;
import dev.stagewrite.store.backend.KeyValueStore.ValueWriter;
import dev.stagewrite.store.backend.WriteHints;
import dev.stagewrite.store.disk.DataDirectory;
import dev.stagewrite.store.disk.StorageSettings;
import io.vertx.core.Future;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.ratis.statemachine.StateMachine;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FullDiskTest {
  private static final long FULL_RESERVE_BYTES = Long.MAX_VALUE / 2;
  @TempDir Path root;

  private static StorageSettings createSettings(long reservedBytes) {
    return new StorageSettings(
        1 << 20, 1024, Duration.ZERO, Duration.ofHours(1), Duration.ofHours(1), reservedBytes);
  }

  private static Future<?> startWrite(TestCluster cluster, String key) {
    return cluster
        .startCall(0, store -> writeValue(store, key, new byte[1], Condition.NONE))
        .transform(
            result ->
                Future.succeededFuture(result.failed() && Failures.isDiskFull(result.cause())));
  }

  @Test
  void leaderRefusesWritesWhileBothFollowersAreFull() throws IOException {
    try (TestCluster cluster = new TestCluster(root, 3)) {
      cluster.startNodes(0);
      cluster.settings = createSettings(FULL_RESERVE_BYTES);
      cluster.startAll();
      waitUntil("node 0 leads group 0", () -> cluster.isLeader(0, 0));
      String key = cluster.createKeys("key").get(0);
      waitUntil("a write is refused", () -> startWrite(cluster, key).await().equals(true));
      cluster.runCall(0, store -> store.deleteKeys(List.of(key)));
      assertThat(cluster.getEntry(0, key)).isEmpty();
    }
  }

  @Test
  void keepsLogOfDeletesForStoppedFullNode() throws IOException {
    try (TestCluster cluster = new TestCluster(root, 3)) {
      // The interval is 128 small entries, and a segment has 32 KiB.
      cluster.setSnapshotInterval(256 << 10, Duration.ofHours(1));
      cluster.startNodes(0, 1);
      cluster.settings = createSettings(FULL_RESERVE_BYTES);
      cluster.startAll();
      waitUntil("node 2 reclaims space", () -> hasSnapshot(cluster, 2));
      cluster.stopNodes(2);
      List<String> keys = List.of(cluster.createKeys("key").get(0));
      for (int index = 0; index < 400; index++) {
        cluster.runCall(0, store -> store.deleteKeys(keys));
      }
      assertThat(List.of(0, 1)).noneMatch(node -> hasSnapshot(cluster, node));

      for (int index = 0; index < 5; index++) {
        cluster.putValue(0, keys.get(0), new byte[60_000]);
      }
      waitUntil("the size of the log is still bounded", () -> hasSnapshot(cluster, 0));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsLongLogForStoppedFullNodeOnlyIfDatabaseIsLarger(boolean isDatabaseLarge)
      throws IOException {
    try (TestCluster cluster = new TestCluster(root, 3)) {
      cluster.setSnapshotInterval(256 << 10, Duration.ofHours(1));
      cluster.startNodes(0, 1);
      cluster.settings = createSettings(FULL_RESERVE_BYTES);
      cluster.startAll();
      waitUntil("node 2 reclaims space", () -> hasSnapshot(cluster, 2));
      cluster.stopNodes(2);
      for (int index = 0; index < 5; index++) {
        // Zeros compress to a small table file.
        byte[] value = isDatabaseLarge ? TestCluster.createValue(index, 60_000) : new byte[60_000];
        cluster.putValue(0, cluster.createKeys("value" + index).get(0), value);
      }
      StateMachine stateMachine =
          cluster.getGroupField(0, 0, "replica.member.stateMachine", StateMachine.class);
      waitUntil("node 0 has a snapshot", () -> stateMachine.getLatestSnapshot() != null);
      long snapshotIndex = stateMachine.getLatestSnapshot().getIndex();

      // The entries have about two thirds of the interval, and count as more than twice of it.
      List<String> keys = List.of(cluster.createKeys("k".repeat(500)).get(0));
      for (int index = 0; index < 250; index++) {
        cluster.runCall(0, store -> store.deleteKeys(keys));
      }
      if (isDatabaseLarge) {
        assertThat(stateMachine.getLatestSnapshot().getIndex()).isEqualTo(snapshotIndex);
      } else {
        waitUntil(
            "a snapshot replaces the log",
            () -> stateMachine.getLatestSnapshot().getIndex() > snapshotIndex);
      }
    }
  }

  @Test
  void countsOnlyEntriesThatStoppedFullNodeLacks() throws IOException {
    try (TestCluster cluster = new TestCluster(root, 3)) {
      cluster.setSnapshotInterval(256 << 10, Duration.ofHours(1));
      cluster.startNodes(0, 1);
      cluster.settings = createSettings(FULL_RESERVE_BYTES);
      cluster.startAll();
      for (int index = 0; index < 3; index++) {
        cluster.putValue(
            0, cluster.createKeys("value" + index).get(0), TestCluster.createValue(index, 60_000));
      }
      List<String> keys = List.of(cluster.createKeys("key").get(0));
      StateMachine stateMachine =
          cluster.getGroupField(2, 0, "replica.member.stateMachine", StateMachine.class);
      waitUntil("node 2 reclaims space", () -> stateMachine.getLatestSnapshot() != null);
      // Its peers request its status several times between two snapshots.
      for (int count = 0; count < 2; count++) {
        long snapshotIndex = stateMachine.getLatestSnapshot().getIndex();
        cluster.runCall(0, store -> store.deleteKeys(keys));
        waitUntil(
            "node 2 takes another snapshot",
            () -> stateMachine.getLatestSnapshot().getIndex() > snapshotIndex);
      }
      cluster.stopNodes(2);

      for (int index = 0; index < 250; index++) {
        cluster.runCall(0, store -> store.deleteKeys(keys));
      }

      assertThat(List.of(0, 1)).noneMatch(node -> hasSnapshot(cluster, node));
    }
  }

  private static boolean hasSnapshot(TestCluster cluster, int node) {
    return !TestCluster.findFiles(cluster.getDirectory(node), "groups/0/replica/snapshots/.*")
        .isEmpty();
  }

  @Test
  void uploadsInProgressCountAgainstFreeSpace() throws IOException {
    try (TestCluster cluster = new TestCluster(root, 1)) {
      cluster.startAll();
      long sizeBytes = Files.getFileStore(root).getUsableSpace() / 3;
      List<ValueWriter> writers = new ArrayList<>();
      for (int index = 0; index < 2; index++) {
        writers.add(
            cluster.runCall(
                0, store -> Future.succeededFuture(store.startWrite("key", sizeBytes))));
      }
      waitUntil("both uploads have a file", () -> cluster.listBodyFiles(0).size() == 2);
      DataDirectory directory = cluster.getDataDirectory(0);
      assertThat(directory.hasFreeBytes(2 * sizeBytes)).isFalse();
      cluster.runCall(
          0,
          store -> {
            writers.forEach(ValueWriter::discardValue);
            return Future.succeededFuture(true);
          });
      waitUntil("the space is released", () -> directory.hasFreeBytes(2 * sizeBytes));
    }
  }

  @Test
  void deletesSucceedBesideRefusedReserveWrites() throws IOException {
    try (TestCluster cluster = new TestCluster(root, 1)) {
      cluster.startAll();
      cluster.getDataDirectory(0).releaseSpace(-FULL_RESERVE_BYTES);
      assertFails(
          507,
          cluster.startCall(0, store -> writeValue(store, "key", new byte[1], Condition.NONE)));
      WriteHints hints = new WriteHints(CachePolicy.KEEP, true, false);
      List<Future<Void>> deletes = new ArrayList<>();
      cluster.runCall(
          0,
          store -> {
            for (int index = 0; index < 200; index++) {
              store.startWrite("lease", 0, hints).commitValue("etag", Map.of(), Condition.NONE);
              deletes.add(store.deleteKeys(List.of("key")));
            }
            return Future.join(deletes).otherwiseEmpty();
          });
      assertThat(deletes).allMatch(Future::succeeded);
    }
  }

  @Test
  void fullStoreFreesDeletedInlineValues() throws IOException {
    try (TestCluster cluster = new TestCluster(root, 1)) {
      cluster.settings = createSettings(0);
      cluster.startAll();
      List<String> keys = IntStream.range(0, 100).mapToObj(index -> "key" + index).toList();
      keys.forEach(
          key -> cluster.putValue(0, key, TestCluster.createValue(key.hashCode(), 60_000)));
      cluster.stopNodes(0);
      cluster.settings = createSettings(FULL_RESERVE_BYTES);
      cluster.startAll();
      cluster.runCall(0, store -> store.deleteKeys(keys.subList(1, keys.size())));
      waitUntil(
          "the log and the table files take less than 1 MiB",
          () ->
              TestCluster.findFiles(cluster.getDirectory(0), ".*/(log_\\d+-\\d+|\\d+\\.sst)")
                      .stream()
                      .mapToLong(file -> file.toFile().length())
                      .sum()
                  < 1 << 20);
      cluster.stopNodes(0);
      cluster.startAll();
      assertThat(cluster.getValue(0, "key0"))
          .isEqualTo(TestCluster.createValue("key0".hashCode(), 60_000));
      assertThat(cluster.getEntry(0, "key1")).isEmpty();
    }
  }
}
