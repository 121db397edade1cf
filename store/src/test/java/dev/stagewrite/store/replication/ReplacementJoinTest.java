package dev.stagewrite.store.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.store.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplacementJoinTest {
  @TempDir Path root;

  @Test
  void joinsAlthoughFirstMemberCannotReachItsAddress() throws IOException {
    try (TestCluster cluster = new TestCluster(root, 3)) {
      cluster.startAll();
      cluster.stopNodes(2);
      Path format = cluster.getDirectory(2).resolve("format");
      String expected = Files.readString(format);
      DurableFiles.deleteTree(cluster.getDirectory(2));
      // The last two proxies of node 0 lead to node 2.
      cluster.getProxies(0).subList(2, 4).forEach(proxy -> proxy.setBlocked(true));
      cluster.startNodes(2);
      TestCluster.waitUntil(
          "node 2 has joined the store",
          () -> !cluster.getHealth(2).problems().toString().matches(".*(store id|join).*"));
      assertThat(format).hasContent(expected);
    }
  }
}
