package dev.stagewrite.store.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.store.state.BodyId;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Truncates, flips a bit in, deletes or restores each kind of file of one node. */
class DamageTest {
  private static final long SEED = Long.getLong("stagewrite.seed", 1);
  private static final int NODE_COUNT = 3;
  private static final List<String> GROUP_FILE_PATTERNS =
      List.of(
          "replica/snapshots/[0-9_]+/MANIFEST-\\d+",
          "replica/snapshots/[0-9_]+/CURRENT",
          "replica/snapshots/[0-9_]+/OPTIONS-\\d+",
          "replica/snapshots/[0-9_]+/CHECKSUMS",
          "replica/snapshots/[0-9_]+/\\d+\\.sst",
          "replica/log/.*/log_\\d+-\\d+",
          "replica/log/.*/log_inprogress_\\d+",
          "replica/log/.*/raft-meta",
          "replica/log/.*/raft-meta.conf",
          "bodies/.*");

  private enum Fault {
    TRUNCATE,
    FLIP_BIT,
    DELETE,
    RESTORE
  }

  private record Damage(String pattern, Fault fault) {}

  private final Random random = new Random(SEED);
  private final Map<String, byte[]> expected = new HashMap<>();
  @TempDir Path root;
  private TestCluster cluster;

  @BeforeEach
  void createCluster() throws IOException {
    cluster = new TestCluster(root, NODE_COUNT);
    cluster.setSnapshotInterval(128 << 10, Duration.ofHours(1));
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void nodeRepairsEachKindOfFileOfAGroup() throws IOException {
    List<Damage> damages = new ArrayList<>();
    GROUP_FILE_PATTERNS.forEach(
        pattern ->
            Stream.of(Fault.values()).forEach(fault -> damages.add(new Damage(pattern, fault))));
    Collections.shuffle(damages, random);
    cluster.startAll();
    writeValues("body", 70_000);
    writeSnapshots();
    cluster.stopNodes(0);
    Path backup = root.resolve("backup");
    TestCluster.copyTree(cluster.getDirectory(0).resolve("groups"), backup);
    cluster.startAll();
    for (int first = 0; first < damages.size(); first += NODE_COUNT) {
      writeValues("body" + first + "-", 70_000);
      writeSnapshots();
      cluster.stopNodes(0);
      // The groups are independent, so each gets one damage for each restart.
      List<Damage> round = damages.subList(first, Math.min(damages.size(), first + NODE_COUNT));
      for (int group = 0; group < round.size(); group++) {
        applyDamage(
            round.get(group),
            cluster.getDirectory(0).resolve("groups/" + group),
            backup.resolve(Integer.toString(group)));
      }
      System.out.println("seed=" + SEED + " damages=" + round);
      cluster.startAll();
      assertEveryCopyIsIntact();
    }
  }

  @Test
  void nodeRefusesDamagedIdentityAndDeletesNothing() throws IOException {
    cluster.startAll();
    writeValues("body", 70_000);
    cluster.stopNodes(0);
    Path directory = cluster.getDirectory(0);
    Path backup = Files.createDirectory(root.resolve("backup"));
    Files.writeString(
        backup.resolve("format"), "stagewrite-store version=1 nodeCount=3 nodeIndex=0\n");
    for (String name : List.of("format", "groups/1/store-id")) {
      byte[] intact = Files.readAllBytes(directory.resolve(name));
      for (Fault fault :
          name.equals("format")
              ? EnumSet.allOf(Fault.class)
              : EnumSet.of(Fault.TRUNCATE, Fault.FLIP_BIT)) {
        applyDamage(new Damage(name, fault), directory, backup);
        assertThatThrownBy(() -> cluster.startNodes(0)).hasMessageContaining(directory.toString());
        Files.write(directory.resolve(name), intact);
      }
    }
    Files.delete(directory.resolve("groups/1/store-id"));
    cluster.startAll();
    assertEveryCopyIsIntact();
  }

  @Test
  void restartedNodeCatchesUpAlthoughLeaderSnapshotIsDamaged() throws IOException {
    cluster.startAll();
    cluster.waitUntilBalanced();
    cluster.stopNodes(2);
    writeSnapshots();
    applyDamage(
        new Damage("groups/0/replica/snapshots/.*sst", Fault.DELETE),
        cluster.getDirectory(0),
        root);
    cluster.startAll();
    assertEveryCopyIsIntact();
  }

  @Test
  void scrubReplacesReplicaWhoseSnapshotIsDamaged() throws IOException {
    cluster.setSnapshotInterval(128 << 10, Duration.ofMillis(200));
    cluster.startAll();
    writeSnapshots();
    Path group = cluster.getDirectory(0).resolve("groups/1");
    applyDamage(new Damage(GROUP_FILE_PATTERNS.get(0), Fault.TRUNCATE), group, root);
    TestCluster.waitUntil(
        "the replica is replaced", () -> Files.exists(group.resolve("corrupt-replica")));
    cluster.startAll();
    assertEveryCopyIsIntact();
  }

  @Test
  void damagedMembershipIsNeverUsed() throws IOException {
    cluster.startAll();
    writeValues("value", 10);
    waitUntilApplied(0);
    cluster.stopNodes(0);
    List<Path> files = TestCluster.findFiles(cluster.getDirectory(0), ".*/raft-meta.conf");
    assertThat(files).hasSize(NODE_COUNT);
    for (Path file : files) {
      Files.writeString(
          file,
          Files.readString(file, StandardCharsets.ISO_8859_1).replace("node0", "node4"),
          StandardCharsets.ISO_8859_1);
    }
    cluster.startAll();
    assertEveryCopyIsIntact();
  }

  private void writeValues(String prefix, int sizeBytes) {
    for (String key : cluster.createKeys(prefix)) {
      expected.put(key, TestCluster.createValue(random.nextLong(), sizeBytes));
      cluster.putValue(1, key, expected.get(key));
    }
  }

  /** Leaves each replica of node 0 with a new snapshot, and a closed and an open log segment. */
  private void writeSnapshots() {
    for (int index = 0; index < 8; index++) {
      writeValues("value" + index + "-", 17_000);
    }
    waitUntilApplied(0);
    TestCluster.waitUntil(
        "each replica has one snapshot",
        () ->
            TestCluster.findFiles(cluster.getDirectory(0), ".*/replica/snapshots/[0-9_]+/CHECKSUMS")
                    .size()
                == NODE_COUNT);
    writeValues("tail", 17_000);
    writeValues("tail", 17_000);
    waitUntilApplied(0);
  }

  private void applyDamage(Damage damage, Path directory, Path backup) throws IOException {
    // A start deletes the membership file, and Ratis writes it again only in a new term.
    if (damage.pattern().endsWith("raft-meta.conf")
        && TestCluster.findFiles(directory, damage.pattern()).isEmpty()) {
      Path earlier = chooseFile(backup, damage);
      Files.copy(earlier, directory.resolve(backup.relativize(earlier)));
    }
    Path file = chooseFile(directory, damage);
    byte[] content = Files.readAllBytes(file);
    int length = content.length;
    // An open log segment is padded with zeros.
    while (length > 1 && content[length - 1] == 0) {
      length--;
    }
    int offset = random.nextInt(length);
    switch (damage.fault()) {
      case TRUNCATE -> Files.write(file, Arrays.copyOf(content, offset));
      case FLIP_BIT -> {
        content[offset] ^= (byte) (1 << random.nextInt(8));
        Files.write(file, content);
      }
      case DELETE -> Files.delete(file);
      case RESTORE -> Files.write(file, Files.readAllBytes(chooseFile(backup, damage)));
    }
  }

  private Path chooseFile(Path directory, Damage damage) {
    List<Path> files = TestCluster.findFiles(directory, damage.pattern());
    assertThat(files).as("%s in %s", damage, directory).isNotEmpty();
    return files.get(random.nextInt(files.size()));
  }

  private void waitUntilApplied(int node) {
    expected.forEach(
        (key, value) ->
            TestCluster.waitUntil(
                "node " + node + " has the entry of " + key,
                () ->
                    cluster
                        .getReplicaState(node, cluster.getTopology(node).getGroupIndex(key))
                        .readValues(List.of(key))
                        .get(0)
                        .decodeEntry()
                        .filter(entry -> entry.etag().equals(TestCluster.computeEtag(value)))
                        .filter(
                            entry ->
                                BodyId.findBody(entry).isPresent()
                                    || Arrays.equals(entry.locator(), value))
                        .isPresent()));
  }

  private void assertEveryCopyIsIntact() throws IOException {
    for (int node = 0; node < NODE_COUNT; node++) {
      waitUntilApplied(node);
      for (Map.Entry<String, byte[]> value : expected.entrySet()) {
        String key = value.getKey();
        assertThat(Arrays.equals(cluster.getValue(node, key), value.getValue()))
            .as("%s through node %d", key, node)
            .isTrue();
        Path bodies =
            cluster
                .getDirectory(node)
                .resolve("groups/" + cluster.getTopology(0).getGroupIndex(key) + "/bodies");
        BodyId.findBody(cluster.getEntry(node, key).orElseThrow())
            .ifPresent(
                body ->
                    TestCluster.waitUntil(
                        bodies + " has " + key,
                        () ->
                            TestCluster.hasContent(
                                bodies.resolve(body.toName()), value.getValue())));
      }
    }
  }
}
