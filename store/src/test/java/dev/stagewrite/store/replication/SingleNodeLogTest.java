package dev.stagewrite.store.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A single node has no other copy, so it must not start without an acknowledged entry. */
class SingleNodeLogTest {
  @TempDir Path root;

  private static Path writeLog(TestCluster cluster) throws IOException {
    cluster.startAll();
    for (int version = 0; version < 10; version++) {
      cluster.putValue(0, "key", new byte[] {(byte) version});
    }
    cluster.stopNodes(0);
    return TestCluster.findFiles(cluster.getDirectory(0), ".*/log_inprogress_0").get(0);
  }

  private static int findEntryOffset(byte[] content, int entryIndex) throws IOException {
    CodedInputStream input = CodedInputStream.newInstance(content);
    input.skipRawBytes(8);
    for (int index = 0; index < entryIndex; index++) {
      input.skipRawBytes(input.readRawVarint32() + 4);
    }
    return input.getTotalBytesRead();
  }

  private static void assertRefused(TestCluster cluster, String cause) throws IOException {
    cluster.startNodes(0);
    TestCluster.waitUntil(
        "the node is ready or reports '" + cause + "'",
        () ->
            cluster.getHealth(0).ready()
                || cluster.getHealth(0).problems().toString().contains(cause));
    assertThat(cluster.getHealth(0).ready()).isFalse();
    cluster.stopNodes(0);
  }

  @Test
  void refusesLogThatHasLostItsEnd() throws IOException {
    try (TestCluster cluster = new TestCluster(root, 1)) {
      Path segment = writeLog(cluster);
      byte[] content = Files.readAllBytes(segment);
      Files.write(segment, Arrays.copyOf(content, findEntryOffset(content, 5) + 50));
      assertRefused(cluster, "the log ends at index 4");
      Files.delete(segment);
      assertRefused(cluster, "the log ends at index -1");
    }
  }

  @Test
  void keepsEntriesBehindDamagedLength() throws IOException {
    try (TestCluster cluster = new TestCluster(root, 1)) {
      Path segment = writeLog(cluster);
      byte[] content = Files.readAllBytes(segment);
      int offset = findEntryOffset(content, 5);
      content[offset + 1] ^= 0x40;
      Files.write(segment, content);
      assertRefused(cluster, "is corrupt at byte " + offset);
      assertThat(segment).hasBinaryContent(content);

      content[offset + 1] ^= 0x40;
      Files.write(segment, content);
      cluster.startAll();
      assertThat(cluster.getValue(0, "key")).containsExactly(9);
    }
  }

  @Test
  void refusesLogThatHasLostTheEndOfItsLastEntry() throws IOException {
    try (TestCluster cluster = new TestCluster(root, 1)) {
      Path segment = writeLog(cluster);
      byte[] content = Files.readAllBytes(segment);
      int length = content.length;
      while (content[length - 1] == 0) {
        length--;
      }
      Files.write(segment, Arrays.copyOf(content, length - 10));
      assertRefused(cluster, "was applied");
    }
  }

  @Test
  void restartsWithMalformedOrMissingVote() throws IOException {
    try (TestCluster cluster = new TestCluster(root, 1)) {
      Path voteFile = writeLog(cluster).resolveSibling("raft-meta");
      Files.writeString(voteFile, "term=q\nvotedFor=node0\n");
      cluster.startAll();
      cluster.putValue(0, "later", new byte[] {1});
      cluster.stopNodes(0);
      Files.delete(voteFile);
      cluster.startAll();
      assertThat(cluster.getValue(0, "key")).containsExactly(9);
      assertThat(cluster.getValue(0, "later")).containsExactly(1);
    }
  }
}
