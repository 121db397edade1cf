package dev.stagewrite.store.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.store.backend.CachePolicy;
import dev.stagewrite.store.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks the order of a node's fsyncs, which the JDK's flight recorder reports. */
class DurabilityTest {
  private Path root;

  /**
   * The recorder pools strings below 128 characters, and can lose a pooled one between recordings.
   */
  @BeforeEach
  void createLongDirectory(@TempDir Path directory) throws IOException {
    root = Files.createDirectory(directory.resolve("d".repeat(128)));
  }

  private interface Action {
    void run() throws IOException;
  }

  @Test
  void syncsEachFileAndItsDirectoryBeforeItIsUsed() throws IOException {
    try (TestCluster cluster = new TestCluster(root, 1)) {
      cluster.setSnapshotInterval(128 << 10, Duration.ofHours(1));
      assertThat(recordSyncs(cluster::startAll))
          .containsSubsequence(
              "format.partial", "nodeN", "groups", "store-id.partial", "log", "current");
      for (CachePolicy policy : CachePolicy.values()) {
        assertThat(recordSyncs(() -> cluster.putValue(0, "body", new byte[3_000_000], policy)))
            .containsSubsequence("partial-bodies/N", "bodies", "log_inprogress_N");
      }
      assertThat(recordSyncs(() -> writeSnapshot(cluster, 0)))
          .containsSubsequence("log_inprogress_N", "current", "log_inprogress_N")
          .containsSubsequence("CHECKSUMS.partial", "N_N.partial", "snapshots");
      cluster.stopNodes(0);
      // An earlier fsync may have failed, so the log's content is written again.
      assertThat(recordSyncs(cluster::startAll))
          .containsSubsequence("segment.partial", "current", "log_inprogress_N");
    }
  }

  @Test
  void syncsReceivedSnapshotAndRepairedBody() throws IOException {
    try (TestCluster cluster = new TestCluster(root, 3)) {
      cluster.setSnapshotInterval(128 << 10, Duration.ofHours(1));
      cluster.startAll();
      cluster.putValue(1, "body", new byte[100_000]);
      cluster.stopNodes(0);
      DurableFiles.deleteTree(cluster.getDirectory(0));
      writeSnapshot(cluster, 1);
      writeSnapshot(cluster, 2);
      assertThat(recordSyncs(cluster::startAll))
          .containsSubsequence("N.sst", "replica")
          .containsSubsequence("partial-bodies/N", "bodies");
    }
  }

  /** Overwrites one key until {@code node} has dropped the start of that group's log. */
  private static void writeSnapshot(TestCluster cluster, int node) {
    Path log =
        cluster
            .getDirectory(node)
            .resolve("groups/" + cluster.getTopology(node).getGroupIndex("key") + "/replica/log");
    TestCluster.waitUntil(
        "the log is compacted",
        () -> {
          cluster.putValue(node, "key", new byte[20_000]);
          List<Path> segments = TestCluster.findFiles(log, ".*/log_.*");
          return !segments.isEmpty()
              && segments.stream()
                  .noneMatch(
                      path -> path.getFileName().toString().matches("log_(inprogress_0|0-.*)"));
        });
  }

  /** Returns the names of the paths that node 0 synced, in order, with N for each number. */
  private List<String> recordSyncs(Action action) throws IOException {
    Path file = root.resolve("syncs.jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold().withoutStackTrace();
      recording.start();
      action.run();
      recording.stop();
      recording.dump(file);
    }
    return RecordingFile.readAllEvents(file).stream()
        .sorted(Comparator.comparing(RecordedEvent::getEndTime))
        .map(event -> event.getString("path"))
        .filter(path -> path != null && Path.of(path).startsWith(root.resolve("node0")))
        .map(
            path ->
                path.replaceFirst(".*?/((partial-bodies/)?[^/]+)$", "$1").replaceAll("\\d+", "N"))
        .toList();
  }
}
