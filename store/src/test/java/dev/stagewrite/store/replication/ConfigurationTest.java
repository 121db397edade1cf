package dev.stagewrite.store.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.store.disk.DataDirectory;
import dev.stagewrite.store.disk.DurableFiles;
import dev.stagewrite.store.peer.PeerOperation;
import dev.stagewrite.store.peer.PeerPort;
import dev.stagewrite.store.peer.PeerSecurity;
import dev.stagewrite.store.peer.Topology;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.net.PfxOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ConfigurationTest {
  @TempDir Path root;

  @Test
  void replicatesOverTlsAndRefusesOtherCredentials() throws Exception {
    String keyStore = root.resolve("peer.p12").toString();
    Process keytool =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "keytool").toString(),
                "-genkeypair",
                "-keyalg",
                "EC",
                "-alias",
                "peer",
                "-dname",
                "CN=peer",
                "-ext",
                "san=ip:127.0.0.1",
                "-storepass",
                "password",
                "-keystore",
                keyStore)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .start();
    assertThat(keytool.waitFor()).isZero();
    PfxOptions certificate = new PfxOptions().setPath(keyStore).setPassword("password");
    Vertx vertx = Vertx.vertx();
    try (TestCluster cluster = new TestCluster(root, 3)) {
      cluster.security = new PeerSecurity("secret", certificate, certificate);
      cluster.startAll();
      byte[] value = TestCluster.createValue(1, 3_000_000);
      cluster.putValue(0, "key", value);
      cluster.stopNodes(1);
      DurableFiles.deleteTree(cluster.getDirectory(1));
      cluster.startAll();
      assertThat(cluster.listBodyFiles(1)).hasSize(1);
      assertThat(cluster.getValue(1, "key")).isEqualTo(value);

      for (PeerPort port : PeerPort.values()) {
        Function<PeerSecurity, Buffer> readTerm =
            security ->
                cluster
                    .createClient(vertx, 0, security, port)
                    .callPeer(1, PeerOperation.GET_TERM, 0, Buffer.buffer())
                    .await();
        assertThat(readTerm.apply(cluster.security).getLong(0)).isPositive();
        assertThatThrownBy(
                () -> readTerm.apply(new PeerSecurity("other", certificate, certificate)))
            .hasMessageContaining("peer authentication failed");
        assertThatThrownBy(() -> readTerm.apply(new PeerSecurity("secret", certificate, null)))
            .isInstanceOf(SSLException.class);
      }
    } finally {
      vertx.close().await();
    }
  }

  @Test
  void refusesDirectoryOfAnotherNodeOrVersion() throws IOException {
    List<String> addresses = List.of("a:1", "b:1", "c:1");
    new DataDirectory(root, Topology.parseAddresses(addresses, 0), 0).close();
    assertThatThrownBy(() -> new DataDirectory(root, Topology.parseAddresses(addresses, 1), 0))
        .hasMessageContainingAll("nodeIndex=0", "nodeIndex=1");
    assertThatThrownBy(() -> new DataDirectory(root, Topology.SINGLE_NODE, 0))
        .hasMessageContainingAll("nodeCount=3", "nodeCount=1");
    Files.writeString(root.resolve("format"), "stagewrite-store version=3 nodeCount=1 nodeIndex=0");
    assertThatThrownBy(() -> new DataDirectory(root, Topology.SINGLE_NODE, 0))
        .hasMessageContainingAll("version=3", "version=2");
  }

  @Test
  void singleNodeRestartsAfterFullDiskEmptiedItsVoteFile() throws IOException {
    Path voteFile =
        root.resolve("node0/groups/0/replica/log/" + new UUID(1, 0) + "/current/raft-meta");
    try (TestCluster cluster = new TestCluster(root, 1)) {
      cluster.startAll();
      cluster.stopNodes(0);
      Files.writeString(voteFile, "term=1000\nvotedFor=node0\n");
      cluster.startAll();
      cluster.putValue(0, "before", new byte[] {1});
      cluster.stopNodes(0);
      Files.write(voteFile, new byte[0]);
      cluster.startAll();
      cluster.putValue(0, "after", new byte[] {2});
      cluster.stopNodes(0);
      assertThat(voteFile).content().contains("term=1002");
      cluster.startAll();
      assertThat(cluster.getValue(0, "before")).containsExactly(1);
      assertThat(cluster.getValue(0, "after")).containsExactly(2);
    }
  }

  @Test
  void singleNodeRestartsAfterTornLogWrite() throws IOException {
    try (TestCluster cluster = new TestCluster(root, 1)) {
      cluster.startAll();
      cluster.putValue(0, "acknowledged", new byte[] {1});
      byte[] torn = TestCluster.createValue(1, 20_000);
      Path appliedIndex = root.resolve("node0/groups/0/replica/applied-index");
      byte[] indexBeforeAppend = Files.readAllBytes(appliedIndex);
      cluster.putValue(0, "torn", torn);
      cluster.stopNodes(0);
      // An entry whose append is torn has not been applied.
      Files.write(appliedIndex, indexBeforeAppend);
      // Power loss during the last append: its final pages still hold the preallocated zeros.
      Path segment =
          root.resolve(
              "node0/groups/0/replica/log/" + new UUID(1, 0) + "/current/log_inprogress_0");
      byte[] content = Files.readAllBytes(segment);
      Files.write(segment, Arrays.copyOf(Arrays.copyOf(content, 8192), 1 << 20));
      cluster.startAll();
      assertThat(cluster.getValue(0, "acknowledged")).containsExactly(1);
      assertThat(cluster.getEntry(0, "torn")).isEmpty();
    }
  }

  @Test
  void reachesLeaderThroughFollowerWhileTheirLinkIsCut() throws IOException {
    try (TestCluster cluster = new TestCluster(root, 5)) {
      cluster.startAll();
      cluster.waitUntilBalanced();
      // Node 3 is no member of group 0, so node 0 keeps leading it.
      cluster.cutLink(0, 3);
      String key = cluster.createKeys("key").get(0);
      for (int sizeBytes : List.of(1, 3_000_000)) {
        byte[] value = TestCluster.createValue(1, sizeBytes);
        cluster.putValue(3, key, value);
        assertThat(cluster.getValue(3, key)).isEqualTo(value);
      }
      assertThat(cluster.isLeader(0, 0)).isTrue();
    }
  }
}
