package dev.stagewrite.store.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.store.backend.KeyValueStore.Condition;
import dev.stagewrite.store.backend.KeyValueStore.ValueWriter;
import dev.stagewrite.store.backend.StoreException;
import dev.stagewrite.store.disk.DataDirectory;
import dev.stagewrite.store.peer.StoreIdentity;
import dev.stagewrite.store.s3.Digest;
import io.vertx.core.buffer.Buffer;
import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UnmaskedBodyTest {
  private static final int SIZE_BYTES = 100_000;
  @TempDir Path root;

  @Test
  void refusesFileOfAnotherBodyOfEqualSize() throws Exception {
    try (TestCluster cluster = new TestCluster(root, 1)) {
      cluster.startAll();
      removeStoreId(cluster, 0);
      for (int index = 0; index < 3; index++) {
        byte[] value = TestCluster.createValue(index, SIZE_BYTES);
        String key = "key" + index;
        String etag =
            index == 1
                ? "opaque"
                : '"'
                    + HexFormat.of().formatHex(MessageDigest.getInstance("MD5").digest(value))
                    + '"';
        Map<String, String> attributes =
            index == 1
                ? Map.of(
                    "x-amz-checksum-sha256",
                    Base64.getEncoder()
                        .encodeToString(MessageDigest.getInstance("SHA-256").digest(value)))
                : Map.of();
        cluster.runCall(
            0,
            store -> {
              ValueWriter writer = store.startWrite(key, SIZE_BYTES);
              return writer
                  .appendData(Buffer.buffer(value))
                  .compose(unused -> writer.commitValue(etag, attributes, Condition.NONE));
            });
      }
      cluster.stopNodes(0);
      cluster.startAll();
      for (int index = 0; index < 3; index++) {
        assertThat(cluster.getValue(0, "key" + index))
            .isEqualTo(TestCluster.createValue(index, SIZE_BYTES));
      }

      List<Path> files = cluster.listBodyFiles(0).stream().sorted().toList();
      for (int index : List.of(1, 2)) {
        Files.write(files.get(index), Files.readAllBytes(files.get(0)));
        assertThatThrownBy(() -> cluster.getValue(0, "key" + index))
            .hasMessageContaining("digest differs");
      }
    }
  }

  /** A store without an id writes bodies as release 0.1.0 does. A restart restores the id. */
  private static void removeStoreId(TestCluster cluster, int... nodes) throws Exception {
    Field identity = DataDirectory.class.getDeclaredField("identity");
    identity.setAccessible(true);
    for (int node : nodes) {
      identity.set(cluster.getDataDirectory(node), new StoreIdentity("", List.of("token")));
    }
  }

  /**
   * Writes the value of each seed from 0 to {@code etags.size() - 1} to group 0 without a mask, and
   * stops the nodes. Returns the keys.
   */
  private static List<String> writeBodies(TestCluster cluster, List<String> etags, int... nodes)
      throws Exception {
    return writeBodies(cluster, etags, Map.of(), nodes);
  }

  private static List<String> writeBodies(
      TestCluster cluster, List<String> etags, Map<String, String> attributes, int... nodes)
      throws Exception {
    cluster.startAll();
    removeStoreId(cluster, nodes);
    List<String> keys = new ArrayList<>();
    for (String etag : etags) {
      byte[] value = TestCluster.createValue(keys.size(), SIZE_BYTES);
      String key = cluster.createKeys(keys.size() + "-").get(0);
      cluster.runCall(
          0,
          store -> {
            ValueWriter writer = store.startWrite(key, SIZE_BYTES);
            return writer
                .appendData(Buffer.buffer(value))
                .compose(unused -> writer.commitValue(etag, attributes, Condition.NONE));
          });
      keys.add(key);
    }
    for (int node : nodes) {
      TestCluster.waitUntil(
          "node " + node + " has every body", () -> listFiles(cluster, node).size() == keys.size());
    }
    cluster.stopNodes(nodes);
    return keys;
  }

  private static List<Path> listFiles(TestCluster cluster, int node) {
    return TestCluster.findFiles(cluster.getDirectory(node), "groups/0/bodies/\\d+(-\\d+){3}");
  }

  private static String computeMd5Etag(int seed) throws Exception {
    byte[] value = TestCluster.createValue(seed, SIZE_BYTES);
    return '"' + HexFormat.of().formatHex(MessageDigest.getInstance("MD5").digest(value)) + '"';
  }

  /** Writes the content of {@code source} to {@code target}, with a flipped bit in block 1. */
  private static void copyWithDamage(Path source, Path target) throws IOException {
    byte[] content = Files.readAllBytes(source);
    content[SIZE_BYTES - 1] ^= 1;
    Files.write(target, content);
  }

  private static void assertFirstBlock(TestCluster cluster, String key, int seed)
      throws IOException {
    assertThat(cluster.getRange(0, cluster.getEntry(0, key).orElseThrow(), 0, 16))
        .isEqualTo(TestCluster.createValue(seed, 16));
  }

  /** Returns the bytes of body files that reading the first block of {@code key} takes. */
  private long measureReadBytes(TestCluster cluster, String key) throws IOException {
    Path recordingFile = root.resolve("reads.jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileRead").withoutThreshold().withoutStackTrace();
      recording.start();
      assertFirstBlock(cluster, key, 0);
      recording.dump(recordingFile);
    }
    return RecordingFile.readAllEvents(recordingFile).stream()
        .filter(event -> event.getEventType().getName().equals("jdk.FileRead"))
        .filter(event -> listFiles(cluster, 0).get(0).toString().equals(event.getString("path")))
        .mapToLong(event -> event.getLong("bytesRead"))
        .sum();
  }

  @ParameterizedTest
  @CsvSource({"3, md5", "1, md5", "1, crc32c"})
  void rangeReadDoesNotHashConfirmedBody(int nodeCount, String algorithm) throws Exception {
    try (TestCluster cluster = new TestCluster(root, nodeCount)) {
      int[] nodes = IntStream.range(0, nodeCount).toArray();
      String header = "x-amz-checksum-" + algorithm;
      Digest digest = Digest.ofHeader(header);
      digest.updater().accept(ByteBuffer.wrap(TestCluster.createValue(0, SIZE_BYTES)));
      Map<String, String> attributes =
          Map.of(header, Base64.getEncoder().encodeToString(digest.finishDigest()));
      String key = writeBodies(cluster, List.of("opaque"), attributes, nodes).get(0);
      cluster.startAll();
      if (nodeCount == 1 && algorithm.equals("md5")) {
        assertThat(measureReadBytes(cluster, key)).isGreaterThan(SIZE_BYTES);
        cluster.stopNodes(0);
        cluster.startAll();
      }
      assertThat(measureReadBytes(cluster, key)).isBetween(65_536L, 66_000L);
    }
  }

  @Test
  void singleNodeRefusesFileReplacedBeforeUpgradeByDigest() throws Exception {
    try (TestCluster cluster = new TestCluster(root, 1)) {
      List<String> keys = writeBodies(cluster, List.of("opaque", computeMd5Etag(1)), 0);
      List<Path> files = listFiles(cluster, 0);
      Files.write(files.get(1), Files.readAllBytes(files.get(0)));
      cluster.startAll();
      assertThatThrownBy(() -> cluster.getValue(0, keys.get(1)))
          .hasMessageContaining("digest differs");
    }
  }

  @Test
  void singleNodeRefusesDamagedFileWhoseDigestCannotBeChecked() throws Exception {
    try (TestCluster cluster = new TestCluster(root, 1)) {
      List<String> keys = writeBodies(cluster, List.of("opaque", computeMd5Etag(1)), 0);
      List<Path> files = listFiles(cluster, 0);
      copyWithDamage(files.get(0), files.get(1));

      cluster.startAll();

      assertThatThrownBy(
              () -> cluster.getRange(0, cluster.getEntry(0, keys.get(1)).orElseThrow(), 0, 16))
          .hasMessageContaining("checksum");
    }
  }

  @Test
  void comparesFilesThatNoDigestVerifiesWithPeers() throws Exception {
    try (TestCluster cluster = new TestCluster(root, 3)) {
      List<String> keys =
          writeBodies(cluster, List.of("opaque", "opaque", computeMd5Etag(2), "opaque"), 0, 1, 2);
      List<Path> files = listFiles(cluster, 0);
      Files.write(files.get(1), Files.readAllBytes(files.get(0)));
      copyWithDamage(files.get(0), files.get(2));
      Files.delete(listFiles(cluster, 1).get(3));
      Files.delete(listFiles(cluster, 2).get(3));
      cluster.startAll();

      for (int seed : List.of(2, 1, 3)) {
        assertFirstBlock(cluster, keys.get(seed), seed);
        TestCluster.waitUntil(
            "the file is intact",
            () ->
                TestCluster.hasContent(files.get(seed), TestCluster.createValue(seed, SIZE_BYTES)));
      }
      cluster.stopNodes(2);
      assertFirstBlock(cluster, keys.get(0), 0);
    }
  }

  @Test
  void refusesReadWhileOnlyTwoDifferentFilesAreReachable() throws Exception {
    try (TestCluster cluster = new TestCluster(root, 3)) {
      List<String> keys = writeBodies(cluster, List.of("opaque", "opaque"), 0, 1, 2);
      List<Path> files = listFiles(cluster, 0);
      Files.write(files.get(1), Files.readAllBytes(files.get(0)));
      cluster.startAll();
      cluster.stopNodes(2);
      assertThatThrownBy(() -> cluster.getValue(0, keys.get(1)))
          .hasMessageContaining("no other replica confirms");
      cluster.startAll();
      assertFirstBlock(cluster, keys.get(1), 1);
    }
  }

  @Test
  void singleNodeComparesFilesWithRecordedChecksums() throws Exception {
    try (TestCluster cluster = new TestCluster(root, 1)) {
      List<String> keys = writeBodies(cluster, List.of("opaque", "opaque", computeMd5Etag(2)), 0);
      cluster.startAll();
      cluster.stopNodes(0);
      List<Path> files = listFiles(cluster, 0);
      Files.write(files.get(1), Files.readAllBytes(files.get(0)));
      copyWithDamage(files.get(0), files.get(2));
      copyWithDamage(files.get(0), files.get(0));
      cluster.startAll();

      assertFirstBlock(cluster, keys.get(0), 0);
      for (int seed : List.of(1, 2)) {
        assertThatThrownBy(() -> assertFirstBlock(cluster, keys.get(seed), seed))
            .isInstanceOf(StoreException.class)
            .hasMessageContaining("digest differs");
      }
    }
  }
}
