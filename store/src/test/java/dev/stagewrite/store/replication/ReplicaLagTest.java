package dev.stagewrite.store.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplicaLagTest {
  @TempDir Path root;

  @Test
  void nodeIsUnreadyWhileItReceivesNoEntries() throws IOException {
    try (TestCluster cluster = new TestCluster(root, 3)) {
      cluster.startAll();
      cluster.blockIncomingCalls(2);
      cluster.createKeys("key").forEach(key -> cluster.putValue(0, key, new byte[1]));
      TestCluster.waitUntil(
          "node 2 reports a backlog in every group",
          () ->
              cluster.getHealth(2).groups().stream()
                  .allMatch(group -> group.backlogEntryCount() > 0));
      assertThat(cluster.getHealth(2).problems()).anyMatch(problem -> problem.contains("behind"));
      cluster.healNetwork();
      cluster.startAll();
    }
  }
}
