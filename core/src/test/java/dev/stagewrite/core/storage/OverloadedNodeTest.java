package dev.stagewrite.core.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.stagewrite.core.StagewriteException;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The client against one replica that refuses requests, and one node that would forward them. */
class OverloadedNodeTest {
  private static final Location OBJECT = Location.parse("s3://bucket/key");
  private static final Payload PAYLOAD = Payload.of(new byte[200_000]);
  private final List<HttpServer> servers = new ArrayList<>();
  private final List<String> uploads = new CopyOnWriteArrayList<>();
  private final AtomicInteger remainingRefusalCount = new AtomicInteger();
  private volatile boolean reportsOverload = true;

  @BeforeEach
  void startNodes() throws IOException {
    for (String role : List.of("replica", "forwarder")) {
      HttpServer server =
          HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
      server.createContext("/", exchange -> serveRequest(role, exchange));
      server.start();
      servers.add(server);
    }
  }

  private void serveRequest(String role, HttpExchange exchange) throws IOException {
    exchange.getRequestBody().transferTo(OutputStream.nullOutputStream());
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
    exchange.getResponseHeaders().add("ETag", "\"etag\"");
    exchange.sendResponseHeaders(isRefused ? 503 : 200, -1);
    exchange.close();
  }

  @AfterEach
  void stopNodes() {
    servers.forEach(server -> server.stop(0));
  }

  private void putObject(int refusalCount, int retryTimeoutMillis) {
    String endpoints =
        servers.stream()
            .map(server -> "http://127.0.0.1:" + server.getAddress().getPort())
            .collect(Collectors.joining(","));
    Map<String, String> variables =
        Map.of(
            "STAGEWRITE_S3_ENDPOINTS", endpoints,
            "STAGEWRITE_S3_STALL_TIMEOUT_MS", "60000",
            "STAGEWRITE_S3_RETRY_TIMEOUT_MS", Integer.toString(retryTimeoutMillis),
            "AWS_REGION", "us-east-1",
            "AWS_ACCESS_KEY_ID", "key",
            "AWS_SECRET_ACCESS_KEY", "secret");
    try (S3ObjectStore store = new S3ObjectStore(S3Settings.fromVariables(variables))) {
      // Requests without a key visit the endpoints in turn, which collects both hints.
      servers.forEach(unused -> store.findListingStaleness(OBJECT));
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
