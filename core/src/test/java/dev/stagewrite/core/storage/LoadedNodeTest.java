package dev.stagewrite.core.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Large transfers avoid the nodes that have a backlog, and leave a node that is slow. */
@Timeout(120)
class LoadedNodeTest {
  private static final int NODE_COUNT = 9;
  private static final Payload LARGE_PAYLOAD = Payload.of(new byte[64 << 20]);

  private final FakeNodes nodes = new FakeNodes();
  private final List<Integer> transferNodeIndexes = new CopyOnWriteArrayList<>();
  private final long[] incomingBytes = new long[NODE_COUNT];
  private final long[] outgoingBytes = new long[NODE_COUNT];
  private final byte[] content = new byte[1 << 20];
  private final AtomicBoolean stallsNextTransfer = new AtomicBoolean();
  private final CompletableFuture<Boolean> testEnd = new CompletableFuture<>();

  private volatile int slowNodeIndex = -1;
  private volatile int transferStatus = 200;

  @AfterEach
  void stopNodes() {
    testEnd.complete(true);
    nodes.close();
  }

  /** No timeout ends a stalled transfer, and the client knows only the first node's hint. */
  private S3ObjectStore startStore() throws IOException {
    new Random(1).nextBytes(content);
    nodes.startStreamingNodes(NODE_COUNT, this::serveRequest);
    S3ObjectStore store = nodes.createClient(Map.of("STAGEWRITE_S3_STALL_TIMEOUT_MS", "600000"));
    store.headObject(getLocation(0));
    return store;
  }

  private void serveRequest(int nodeIndex, HttpExchange exchange) throws IOException {
    exchange.getResponseHeaders().add("ETag", "\"etag\"");
    exchange
        .getResponseHeaders()
        .add(
            PlacementHint.HEADER_NAME,
            "v1 groups=%d holds=%d,%d,%d leads=%d"
                .formatted(
                    NODE_COUNT,
                    nodeIndex,
                    Math.floorMod(nodeIndex - 1, NODE_COUNT),
                    Math.floorMod(nodeIndex - 2, NODE_COUNT),
                    nodeIndex));
    if (exchange.getRequestMethod().equals("HEAD")) {
      exchange
          .getResponseHeaders()
          .add(
              LoadReport.HEADER_NAME,
              "v1 in=%d out=%d rate=%d"
                  .formatted(
                      incomingBytes[nodeIndex],
                      outgoingBytes[nodeIndex],
                      nodeIndex == slowNodeIndex ? 5_000_000 : 100_000_000));
      exchange.sendResponseHeaders(404, -1);
      return;
    }
    transferNodeIndexes.add(nodeIndex);
    if (stallsNextTransfer.getAndSet(false)) {
      testEnd.join();
    }
    exchange.getRequestBody().transferTo(OutputStream.nullOutputStream());
    exchange.sendResponseHeaders(transferStatus, content.length);
    exchange.getResponseBody().write(content);
  }

  private static Location getLocation(int groupIndex) {
    return getLocation(groupIndex, "");
  }

  private static Location getLocation(int groupIndex, String suffix) {
    return IntStream.iterate(0, index -> index + 1)
        .mapToObj(index -> Location.of("bucket", "key" + index + suffix))
        .filter(location -> PlacementHint.computeKeyHash(location) % NODE_COUNT == groupIndex)
        .findFirst()
        .orElseThrow();
  }

  private static Location selectAmongGroups(ObjectStore store, long sizeBytes) {
    Iterator<Location> alternatives = Stream.of(getLocation(3), getLocation(6)).iterator();
    return store.selectLocation(getLocation(0), alternatives::next, sizeBytes);
  }

  @Test
  void selectsGroupWithLeastBacklogForLargeObjectOnly() throws IOException {
    incomingBytes[2] = 200_000_000;
    incomingBytes[4] = 100_000_000;
    incomingBytes[8] = 300_000_000;
    try (S3ObjectStore store = startStore()) {
      assertThat(selectAmongGroups(store, LARGE_PAYLOAD.getSizeBytes())).isEqualTo(getLocation(3));
      assertThat(selectAmongGroups(store, 1 << 20)).isEqualTo(getLocation(0));
    }
  }

  @Test
  void singleCopyAvoidsSlowNodeAlthoughItHasLessBacklog() throws IOException {
    slowNodeIndex = 0;
    incomingBytes[3] = 200_000_000;
    Location alternative = getLocation(3, ObjectStore.SINGLE_COPY_SUFFIX);
    try (S3ObjectStore store = startStore()) {
      assertThat(
              store.selectLocation(
                  getLocation(0, ObjectStore.SINGLE_COPY_SUFFIX),
                  () -> alternative,
                  LARGE_PAYLOAD.getSizeBytes()))
          .isEqualTo(alternative);
    }
  }

  @Test
  void keepsPreferredLocationOnIdleStore() throws IOException {
    try (S3ObjectStore store = startStore()) {
      assertThat(selectAmongGroups(store, LARGE_PAYLOAD.getSizeBytes())).isEqualTo(getLocation(0));
    }
  }

  @Test
  void uploadStartsAtReplicaWithLeastToForwardAndLeavesItIfItIsSlow() throws IOException {
    outgoingBytes[3] = 200_000_000;
    outgoingBytes[5] = 100_000_000;
    stallsNextTransfer.set(true);
    try (S3ObjectStore store = startStore()) {
      assertThat(store.putObject(getLocation(3), LARGE_PAYLOAD, WriteCondition.NONE)).isPresent();
    }
    assertThat(transferNodeIndexes).startsWith(4, 5);
  }

  @Test
  void slowUploadOfSingleCopyEndsIfItsPayloadAllowsThat() throws IOException {
    Location location = Location.of("bucket", "key" + ObjectStore.SINGLE_COPY_SUFFIX);
    stallsNextTransfer.set(true);
    try (S3ObjectStore store = startStore()) {
      Payload payload = LARGE_PAYLOAD.withAbandonment();
      assertThat(store.putObject(location, payload, WriteCondition.NONE)).isEmpty();
      assertThat(transferNodeIndexes).hasSize(1);
      assertThat(store.putObject(location, payload, WriteCondition.NONE)).isPresent();
    }
  }

  @Test
  void uploadToFullNodeEndsWithoutErrorIfItsPayloadAllowsThat() throws IOException {
    Location location = getLocation(3, ObjectStore.SINGLE_COPY_SUFFIX);
    Payload payload = Payload.of(content);
    transferStatus = 507;
    try (S3ObjectStore store = startStore()) {
      assertThat(store.putObject(location, payload.withAbandonment(), WriteCondition.NONE))
          .isEmpty();
      assertThatThrownBy(() -> store.putObject(location, payload, WriteCondition.NONE))
          .hasMessageContaining("HTTP 507");
    }
  }

  @Test
  void readUsesOnlyReplicasAndLeavesSlowOne() throws IOException {
    try (S3ObjectStore store = startStore()) {
      store.readBytes(getLocation(3), null, 0, content.length);
      stallsNextTransfer.set(true);
      assertThat(store.readBytes(getLocation(3), null, 0, content.length)).isEqualTo(content);
    }
    assertThat(transferNodeIndexes).hasSizeGreaterThan(2).isSubsetOf(3, 4, 5);
    assertThat(transferNodeIndexes.get(2)).isNotEqualTo(transferNodeIndexes.get(1));
  }
}
