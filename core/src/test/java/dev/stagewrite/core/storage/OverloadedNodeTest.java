package dev.stagewrite.core.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import dev.stagewrite.core.StagewriteException;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The client against one replica that refuses requests, and one node that would forward them. */
class OverloadedNodeTest {
  private static final Location OBJECT = Location.parse("s3://bucket/key");
  private static final List<String> ROLES = List.of("replica", "forwarder");
  private static final Payload PAYLOAD = Payload.of(new byte[200_000]);
  private final FakeNodes nodes = new FakeNodes();
  private final List<String> uploads = new CopyOnWriteArrayList<>();
  private final AtomicInteger remainingRefusalCount = new AtomicInteger();
  private volatile boolean reportsOverload = true;

  @BeforeEach
  void startNodes() throws IOException {
    nodes.startNodes(
        ROLES.size(), (nodeIndex, exchange) -> serveRequest(ROLES.get(nodeIndex), exchange));
  }

  private int serveRequest(String role, HttpExchange exchange) {
    boolean isUpload = exchange.getRequestMethod().equals("PUT");
    boolean isRefused = isUpload && remainingRefusalCount.getAndDecrement() > 0;
    if (isUpload) {
      uploads.add(role);
    }
    if (isRefused && reportsOverload) {
      exchange.getResponseHeaders().add("x-stagewrite-overloaded", "1");
    }
    exchange
        .getResponseHeaders()
        .add(
            PlacementHint.HEADER_NAME,
            "v1 groups=1 holds=" + (role.equals("replica") ? "0" : "") + " leads=");
    return isRefused ? 503 : 200;
  }

  @AfterEach
  void stopNodes() {
    nodes.close();
  }

  private void putObject(int refusalCount, int retryTimeoutMillis) {
    try (S3ObjectStore store =
        nodes.createClient(
            Map.of(
                "STAGEWRITE_S3_STALL_TIMEOUT_MS",
                "60000",
                "STAGEWRITE_S3_RETRY_TIMEOUT_MS",
                Integer.toString(retryTimeoutMillis)))) {
      // Requests without a key visit the endpoints in turn, which collects both hints.
      ROLES.forEach(unused -> store.findListingStaleness(OBJECT));
      remainingRefusalCount.set(refusalCount);
      store.putObject(OBJECT, PAYLOAD, WriteCondition.NONE);
    }
  }

  @Test
  void repeatsRefusedUploadOnlyAtReplica() {
    putObject(4, 60_000);
    assertThat(uploads).hasSize(5).containsOnly("replica");
  }

  @Test
  void repeatsFailedUploadThroughForwarder() {
    reportsOverload = false;
    putObject(1, 60_000);
    assertThat(uploads).containsExactly("replica", "forwarder");
  }

  @Test
  void refusalsOutlastRetryTimeout() {
    putObject(6, 1);
    assertThat(uploads).hasSize(7);
  }

  @Test
  void otherFailuresEndAtRetryTimeout() {
    reportsOverload = false;
    assertThatThrownBy(() -> putObject(6, 1)).isInstanceOf(StagewriteException.class);
    assertThat(uploads).hasSizeLessThanOrEqualTo(2);
  }

  @Test
  void zeroRetryTimeoutAllowsOneAttempt() {
    assertThatThrownBy(() -> putObject(1, 0)).isInstanceOf(StagewriteException.class);
    assertThat(uploads).hasSize(1);
  }
}
