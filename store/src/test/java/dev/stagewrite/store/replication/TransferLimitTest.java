package dev.stagewrite.store.replication;

import static dev.stagewrite.store.replication.TestCluster.waitUntil;
import static dev.stagewrite.store.replication.TestCluster.writeValue;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.store.backend.CachePolicy;
import dev.stagewrite.store.backend.Failures;
import dev.stagewrite.store.backend.KeyValueStore.Condition;
import dev.stagewrite.store.backend.KeyValueStore.Entry;
import dev.stagewrite.store.backend.WriteHints;
import dev.stagewrite.store.state.BodyId;
import io.vertx.core.MultiMap;
import io.vertx.core.buffer.Buffer;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The tests take a node's permits in place of thousands of other transfers. */
class TransferLimitTest {
  private static final byte[] VALUE = TestCluster.createValue(1, 1_000_000);
  private static final String DOWNLOAD_PERMITS = "environment.downloadLimiter.permits";
  @TempDir Path root;

  @Test
  void replicasRefuseUploadsBeyondLimit() throws IOException {
    try (TestCluster cluster = new TestCluster(root, 3)) {
      cluster.startAll();
      String path = "environment.uploadLimiter.permits";
      Semaphore permits = cluster.getGroupField(1, 0, path, Semaphore.class);
      permits.drainPermits();
      cluster.getGroupField(2, 0, path, Semaphore.class).drainPermits();
      assertThatThrownBy(() -> cluster.putValue(0, "key", VALUE)).matches(Failures::isOverloaded);

      permits.release();
      cluster.putValue(0, "key", VALUE);
      waitUntil("the permit is released", () -> permits.availablePermits() == 1);
      waitUntil("node 2 has repaired its copy", () -> cluster.listBodyFiles(2).size() == 1);
      assertThat(cluster.getValue(2, "key")).isEqualTo(VALUE);
    }
  }

  @Test
  void forwarderReportsRefusalOfAllReplicasAsOverload() throws IOException {
    try (TestCluster cluster = new TestCluster(root, 4)) {
      cluster.startAll();
      String key = cluster.createKeys("key").get(0);
      cluster.putValue(0, key, VALUE);
      waitUntil(
          "all replicas have their copies",
          () ->
              Stream.of(0, 1, 2)
                  .allMatch(
                      node ->
                          TestCluster.findFiles(cluster.getDirectory(node), "groups/0/bodies/.*")
                                  .size()
                              == 1));
      List<Semaphore> permits =
          Stream.of(0, 1, 2)
              .map(node -> cluster.getGroupField(node, 0, DOWNLOAD_PERMITS, Semaphore.class))
              .toList();
      permits.forEach(Semaphore::drainPermits);
      assertThatThrownBy(() -> cluster.getValue(3, key)).matches(Failures::isOverloaded);

      permits.get(0).release();
      assertThat(cluster.getValue(3, key)).isEqualTo(VALUE);
    }
  }

  @Test
  void overloadedHolderDoesNotLoseSingleCopy() throws IOException, InterruptedException {
    try (TestCluster cluster = new TestCluster(root, 3)) {
      cluster.startAll();
      WriteHints hints =
          WriteHints.parseHeaders(
              MultiMap.caseInsensitiveMultiMap().add("x-stagewrite-copies", "1"));
      cluster.runCall(
          0,
          store -> writeValue(store.startWrite("key", VALUE.length, hints), VALUE, Condition.NONE));
      Semaphore permits = cluster.getGroupField(0, 0, DOWNLOAD_PERMITS, Semaphore.class);
      permits.drainPermits();
      assertThatThrownBy(() -> cluster.getValue(1, "key")).matches(Failures::isOverloaded);
      // A holder that fails every read for 5 s counts as lost.
      Thread.sleep(5100);
      assertThatThrownBy(() -> cluster.getValue(1, "key")).matches(Failures::isOverloaded);

      permits.release();
      assertThat(cluster.getValue(1, "key")).isEqualTo(VALUE);
    }
  }

  @Test
  void replicaClosesStalledUploadsOnlyOfUnreachableNode() throws IOException {
    try (TestCluster cluster = new TestCluster(root, 3)) {
      cluster.startAll();
      Semaphore permits =
          cluster.getGroupField(2, 0, "environment.uploadLimiter.permits", Semaphore.class);
      permits.drainPermits();
      permits.release(2);
      for (int node : List.of(1, 0)) {
        cluster.runCall(
            node,
            store -> store.startWrite("key", 2L * VALUE.length).appendData(Buffer.buffer(VALUE)));
        waitUntil("the upload has a permit", () -> permits.availablePermits() == node);
      }
      waitUntil("both uploads have a file", () -> cluster.listBodyFiles(2).size() == 2);

      long startNanos = System.nanoTime();
      cluster.isolateNode(0);
      waitUntil("a permit is released", () -> permits.availablePermits() > 0);

      // The idle timeout of a peer connection is 120 s.
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .isLessThan(Duration.ofSeconds(90));
      cluster.putValue(1, "key", VALUE);
      waitUntil("only the upload of node 1 has a permit", () -> permits.availablePermits() == 1);
      assertThat(cluster.getValue(2, "key")).isEqualTo(VALUE);
    }
  }

  @Test
  void readsUsePageCacheBeyondLimitOfDirectReads() throws IOException {
    try (TestCluster cluster = new TestCluster(root, 1)) {
      cluster.startAll();
      byte[] value = TestCluster.createValue(2, 3_000_000);
      cluster.putValue(0, "key", value, CachePolicy.BYPASS);
      @SuppressWarnings("unchecked")
      Map<BodyId, Long> directlyReadBytes =
          cluster.getGroupField(0, 0, "bodies.files.uncachedBodies.directlyReadBytes", Map.class);
      // A slow disk or the file system may have prevented the direct write.
      directlyReadBytes.put(
          BodyId.findBody(cluster.getEntry(0, "key").orElseThrow()).orElseThrow(), 0L);
      Semaphore permits =
          cluster.getGroupField(0, 0, "environment.directReadPermits", Semaphore.class);
      permits.drainPermits();
      assertThat(cluster.downloadRange(0, "key", 0, value.length)).isEqualTo(value);
      assertThat(directlyReadBytes.values()).containsExactly(0L);

      permits.release();
      assertThat(cluster.downloadRange(0, "key", 0, value.length)).isEqualTo(value);
      assertThat(directlyReadBytes.values()).containsExactly((long) value.length);
      waitUntil("the permit is released", () -> permits.availablePermits() == 1);
    }
  }

  @Test
  void readsUseSmallSegmentsAndThenFail() throws IOException {
    try (TestCluster cluster = new TestCluster(root, 1)) {
      cluster.startAll();
      cluster.putValue(0, "key", VALUE);
      Entry entry = cluster.getEntry(0, "key").orElseThrow();
      AtomicLong allocatedBytes =
          cluster.getGroupField(
              0, 0, "environment.segmentLimiter.allocatedBytes", AtomicLong.class);
      long limitBytes = Runtime.getRuntime().maxMemory() / 3;
      for (long otherBytes : List.of(0L, limitBytes - (256 << 10))) {
        allocatedBytes.set(otherBytes);
        assertThat(cluster.getRange(0, entry, 7, 900_000))
            .isEqualTo(Arrays.copyOfRange(VALUE, 7, 900_007));
        assertThat(allocatedBytes).hasValue(otherBytes);
      }
      allocatedBytes.set(limitBytes);
      assertThatThrownBy(() -> cluster.getValue(0, "key"))
          .hasMessageContaining("the reads in progress hold");
    }
  }
}
