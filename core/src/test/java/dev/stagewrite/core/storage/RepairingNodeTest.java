package dev.stagewrite.core.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A large upload does not pass through a node that is copying the bodies that it missed. */
class RepairingNodeTest {
  private static final int NODE_COUNT = 3;
  private static final Payload LARGE_PAYLOAD = Payload.of(new byte[16 << 20]);

  private final List<HttpServer> servers = new ArrayList<>();
  private final List<String> requests = new CopyOnWriteArrayList<>();

  private void startNodes(Set<Integer> repairingIndexes) throws IOException {
    for (int index = 0; index < NODE_COUNT; index++) {
      int nodeIndex = index;
      HttpServer server =
          HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
      server.createContext(
          "/",
          exchange -> {
            exchange.getRequestBody().transferTo(OutputStream.nullOutputStream());
            requests.add(exchange.getRequestMethod() + " " + nodeIndex);
            if (repairingIndexes.contains(nodeIndex)) {
              exchange.getResponseHeaders().add(S3Endpoint.REPAIRING_HEADER, "1");
            }
            exchange.getResponseHeaders().add("ETag", "\"etag\"");
            exchange.sendResponseHeaders(exchange.getRequestMethod().equals("PUT") ? 200 : 404, -1);
            exchange.close();
          });
      server.start();
      servers.add(server);
    }
  }

  @AfterEach
  void stopNodes() {
    servers.forEach(server -> server.stop(0));
  }

  /** Uploads with a new client, which knows nothing about the nodes. */
  private void putObject(Payload payload) {
    String endpoints =
        servers.stream()
            .map(server -> "http://127.0.0.1:" + server.getAddress().getPort())
            .collect(Collectors.joining(","));
    Map<String, String> variables =
        Map.of(
            "STAGEWRITE_S3_ENDPOINTS", endpoints,
            "AWS_REGION", "us-east-1",
            "AWS_ACCESS_KEY_ID", "key",
            "AWS_SECRET_ACCESS_KEY", "secret");
    try (S3ObjectStore store = new S3ObjectStore(S3Settings.fromVariables(variables))) {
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
