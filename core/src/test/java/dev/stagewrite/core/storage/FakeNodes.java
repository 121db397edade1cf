package dev.stagewrite.core.storage;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Loopback servers that answer a client with a status and headers. */
final class FakeNodes implements AutoCloseable {
  interface Responder {
    /** May add response headers, and returns the status. */
    int serveRequest(int nodeIndex, HttpExchange exchange);
  }

  interface StreamingResponder {
    /** Reads the request body and sends the whole response. */
    void serveRequest(int nodeIndex, HttpExchange exchange) throws IOException;
  }

  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final List<HttpServer> servers = new ArrayList<>();

  void startNodes(int nodeCount, Responder responder) throws IOException {
    startStreamingNodes(
        nodeCount,
        (nodeIndex, exchange) -> {
          exchange.getRequestBody().transferTo(OutputStream.nullOutputStream());
          exchange.getResponseHeaders().add("ETag", "\"etag\"");
          exchange.sendResponseHeaders(responder.serveRequest(nodeIndex, exchange), -1);
        },
        null);
  }

  /** Starts nodes that serve requests concurrently. */
  void startStreamingNodes(int nodeCount, StreamingResponder responder) throws IOException {
    startStreamingNodes(nodeCount, responder, executor);
  }

  private void startStreamingNodes(
      int nodeCount, StreamingResponder responder, @Nullable Executor requestExecutor)
      throws IOException {
    for (int index = 0; index < nodeCount; index++) {
      int nodeIndex = index;
      HttpServer server =
          HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
      server.createContext(
          "/",
          exchange -> {
            try (exchange) {
              responder.serveRequest(nodeIndex, exchange);
            }
          });
      server.setExecutor(requestExecutor);
      server.start();
      servers.add(server);
    }
  }

  /** Returns a client that knows nothing about the nodes but their addresses. */
  S3ObjectStore createClient(Map<String, String> extraVariables) {
    return new S3ObjectStore(createSettings(extraVariables));
  }

  S3Settings createSettings(Map<String, String> extraVariables) {
    Map<String, String> variables = new HashMap<>(extraVariables);
    variables.put(
        "STAGEWRITE_S3_ENDPOINTS",
        servers.stream()
            .map(server -> "http://127.0.0.1:" + server.getAddress().getPort())
            .collect(Collectors.joining(",")));
    variables.put("AWS_REGION", "us-east-1");
    variables.put("AWS_ACCESS_KEY_ID", "key");
    variables.put("AWS_SECRET_ACCESS_KEY", "secret");
    return S3Settings.fromVariables(variables);
  }

  @Override
  public void close() {
    servers.forEach(server -> server.stop(0));
    executor.shutdownNow();
  }
}
