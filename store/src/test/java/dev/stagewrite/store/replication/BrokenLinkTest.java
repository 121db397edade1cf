package dev.stagewrite.store.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BrokenLinkTest {
  @TempDir Path root;

  @Test
  void replacesLeaderThatCanSendOnlySmallMessages() throws IOException {
    try (TestCluster cluster = new TestCluster(root, 3)) {
      cluster.startAll();
      cluster.waitUntilBalanced();
      cluster.getProxies(0).forEach(proxy -> proxy.limitMessageSize(1200));
      String key = cluster.createKeys("key").get(0);
      byte[] value = TestCluster.createValue(1, 60_000);
      cluster.putValue(1, key, value);
      assertThat(cluster.getValue(2, key)).isEqualTo(value);
    }
  }
}
