package dev.stagewrite.core.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A large upload does not pass through a node that is copying the bodies that it missed. */
class RepairingNodeTest {
  private static final int NODE_COUNT = 3;
  private static final Payload LARGE_PAYLOAD = Payload.of(new byte[16 << 20]);

  private final FakeNodes nodes = new FakeNodes();
  private final List<String> requests = new CopyOnWriteArrayList<>();

  private void startNodes(Set<Integer> repairingIndexes) throws IOException {
    nodes.startNodes(
        NODE_COUNT,
        (nodeIndex, exchange) -> {
          requests.add(exchange.getRequestMethod() + " " + nodeIndex);
          if (repairingIndexes.contains(nodeIndex)) {
            exchange.getResponseHeaders().add(S3Endpoint.REPAIRING_HEADER, "1");
          }
          return exchange.getRequestMethod().equals("PUT") ? 200 : 404;
        });
  }

  @AfterEach
  void stopNodes() {
    nodes.close();
  }

  private void putObject(Payload payload) {
    try (S3ObjectStore store =
        nodes.createClient(Map.of("STAGEWRITE_S3_STALL_TIMEOUT_MS", "60000"))) {
      store.putObject(Location.parse("s3://bucket/key"), payload, WriteCondition.NONE);
    }
  }

  @Test
  void sendsLargeUploadsToTheOtherReplica() throws IOException {
    startNodes(Set.of(0, 2));
    for (int index = 0; index < 8; index++) {
      putObject(LARGE_PAYLOAD);
    }
    assertThat(requests).filteredOn(request -> request.startsWith("PUT")).containsOnly("PUT 1");
  }

  @Test
  void uploadsIfEveryNodeIsRepairing() throws IOException {
    startNodes(Set.of(0, 1, 2));
    putObject(LARGE_PAYLOAD);
    assertThat(requests).filteredOn(request -> request.startsWith("PUT")).hasSize(1);
  }

  @Test
  void sendsSmallUploadAtOnce() throws IOException {
    startNodes(Set.of());
    putObject(Payload.of(new byte[1 << 20]));
    assertThat(requests).singleElement().asString().startsWith("PUT");
  }
}
