package dev.stagewrite.systemtests.s3;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.Parallelism;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.storage.S3ObjectStore;
import dev.stagewrite.core.storage.WriteCondition;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Many times the writers that the links between three nodes can serve. A full batch is in transit
 * for longer than the election timeout.
 */
class StoreOverloadTest {
  private static final int NODE_COUNT = 3;
  private static final int LINK_BYTES_PER_SECOND = 700_000;
  private static final int WRITER_COUNT = 160;
  private static final int KEY_COUNT = 240;
  private static final int SIZE_BYTES = 60_000;

  /** A value crosses two links, or three from a follower, and again after a change of leader. */
  private static final int MAXIMUM_TRANSFER_COUNT = 6;

  private static Location getLocation(int index) {
    return Location.of("warehouse", "overload/" + index);
  }

  private static byte[] createContent(int index) {
    byte[] content = new byte[SIZE_BYTES];
    new Random(index).nextBytes(content);
    return content;
  }

  private static void putObject(ObjectStore store, int index) {
    store.putObject(getLocation(index), Payload.of(createContent(index)), WriteCondition.IF_ABSENT);
  }

  private static void waitUntilReady(StoreProcesses nodes) throws InterruptedException {
    for (int node = 0; node < NODE_COUNT; node++) {
      while (!nodes.isReady(node)) {
        Thread.sleep(100);
      }
    }
  }

  @Test
  @Timeout(300)
  void keepsEveryWriteWithoutMultiplyingTraffic(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
    try (StoreProcesses nodes = new StoreProcesses(directory, NODE_COUNT);
        S3ObjectStore store =
            new S3ObjectStore(
                InProcessStore.createSettings(
                    Map.of(), nodes.getEndpoints().toArray(URI[]::new)))) {
      nodes.setCommandPrefix(List.of("prlimit", "--nofile=1024"));
      for (int node = 0; node < NODE_COUNT; node++) {
        nodes.startNode(node);
      }
      waitUntilReady(nodes);
      store.createBucket("warehouse");
      nodes.getEndpoints().forEach(unused -> store.findListingStaleness(getLocation(0)));

      nodes.listProxies().forEach(proxy -> proxy.limitRate(LINK_BYTES_PER_SECOND));
      Parallelism.ofThreads(WRITER_COUNT).forEachIndex(KEY_COUNT, index -> putObject(store, index));
      assertThat(nodes.listProxies().stream().mapToLong(proxy -> proxy.getCopiedBytes()).sum())
          .isLessThan((long) MAXIMUM_TRANSFER_COUNT * KEY_COUNT * SIZE_BYTES);

      nodes.listProxies().forEach(proxy -> proxy.limitRate(Long.MAX_VALUE));
      waitUntilReady(nodes);
      for (int node = 0; node < NODE_COUNT; node++) {
        assertThat(nodes.readLog(node)).doesNotContain("Too many open files");
      }
      // The other two replicas must have the keys that this node has acknowledged.
      nodes.killNodes(0);
      for (int index = 0; index < KEY_COUNT; index++) {
        assertThat(store.getObject(getLocation(index)).orElseThrow().content())
            .isEqualTo(createContent(index));
      }
    }
  }
}
