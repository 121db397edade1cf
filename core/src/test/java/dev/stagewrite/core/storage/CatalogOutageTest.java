package dev.stagewrite.core.storage;

import static dev.stagewrite.core.testing.TestTable.assertFailure;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Parallelism;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.catalog.CatalogClient;
import dev.stagewrite.core.catalog.Catalogs;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.iceberg.rest.requests.UpdateTableRequest;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A catalog whose OAuth2 tokens expire, or whose gateway answers in its place. */
class CatalogOutageTest {
  private static final Location TABLE = Location.parse("iceberg://lake/billing/invoices");
  private static final String ERROR =
      "{\"error\":{\"code\":%d,\"type\":\"CatalogException\",\"message\":\"refused\"}}";

  private final AtomicInteger issuedTokenCount = new AtomicInteger();
  private volatile String validToken = "first";
  private volatile int tokenStatus = 200;
  private volatile int expiryStatus = 401;
  private volatile int tableStatus = 404;
  private volatile String tableBody = ERROR.formatted(404);
  private HttpServer server;
  private CatalogClient client;

  @BeforeEach
  void startServer() throws IOException {
    server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    server.createContext("/", this::handleRequest);
    server.start();
    String uri = "http://127.0.0.1:" + server.getAddress().getPort();
    client =
        Catalogs.of(
                Map.of(
                    "lake.uri",
                    uri,
                    "lake.credential",
                    "id:secret",
                    "lake.oauth2-server-uri",
                    uri + "/token"))
            .getClient(TABLE);
    assertThat(client.findTable(TABLE)).isEmpty();
  }

  @AfterEach
  void stopServer() {
    server.stop(0);
  }

  @ParameterizedTest
  @ValueSource(ints = {401, 403, 419})
  void replacesExpiredToken(int status) {
    expiryStatus = status;
    validToken = "second";

    assertThat(client.findTable(TABLE)).isEmpty();
    assertThat(client.findTable(TABLE)).isEmpty();
    assertThat(issuedTokenCount).hasValue(2);
  }

  @Test
  void outageOfTokenEndpointIsRetryable() {
    validToken = "second";
    tokenStatus = 500;
    assertFailure(() -> client.findTable(TABLE), ErrorCode.STORE_UNAVAILABLE);

    tokenStatus = 200;
    assertThat(client.findTable(TABLE)).isEmpty();
  }

  @Test
  void refusalOfNewTokenIsInvalidInput() {
    tableStatus = 403;
    tableBody = ERROR.formatted(403);

    assertFailure(() -> client.findTable(TABLE), ErrorCode.INVALID_INPUT, "Forbidden");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "404 page not found",
        "{\"status\":404,\"error\":\"Not Found\"}",
        "{\"error\":{\"code\":404,\"message\":\"Method not found.\",\"status\":\"NOT_FOUND\"}}",
        "{\"error\":{\"code\":404,\"message\":\"Not Found\"}}"
      })
  void notFoundOfGatewayIsNoAbsence(String body) {
    tableBody = body;

    assertFailure(() -> client.findTable(TABLE), ErrorCode.STORE_UNAVAILABLE, "HTTP 404");
    assertFailure(
        () -> client.updateTable(TABLE, new UpdateTableRequest(List.of(), List.of())),
        ErrorCode.STORE_UNAVAILABLE);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "NoSuchTableException",
        "NoSuchNamespaceException",
        "NoSuchIcebergTableException",
        "BaseException"
      })
  void notFoundWithErrorTypeIsAbsence(String type) {
    tableBody = ERROR.formatted(404).replace("CatalogException", type);

    assertThat(client.findTable(TABLE)).isEmpty();
  }

  @Test
  void waitingThreadsShareTimeoutOfConnection() throws Exception {
    // The kernel accepts connections, and nothing answers them.
    try (ServerSocket socket = new ServerSocket(0, 100, InetAddress.getLoopbackAddress())) {
      CatalogClient hungClient =
          Catalogs.of(
                  Map.of(
                      "lake.uri",
                      "http://127.0.0.1:" + socket.getLocalPort(),
                      "lake.rest.client.socket-timeout-ms",
                      "2000"))
              .getClient(TABLE);
      Set<Throwable> causes = ConcurrentHashMap.newKeySet();
      int threadCount = 8;

      Parallelism.ofThreads(threadCount)
          .forEachIndex(
              threadCount,
              index -> {
                Throwable failure = catchThrowable(() -> hungClient.findTable(TABLE));
                assertThat(StagewriteException.getCodeOf(failure))
                    .isEqualTo(ErrorCode.STORE_UNAVAILABLE);
                causes.add(failure.getCause());
              });

      // One lost request must not fail the threads that waited for it.
      assertThat(causes).hasSizeBetween(2, 3);
    }
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    String path = exchange.getRequestURI().getPath();
    if (path.equals("/token")) {
      issuedTokenCount.incrementAndGet();
      sendResponse(
          exchange,
          tokenStatus,
          "{\"access_token\":\"" + validToken + "\",\"token_type\":\"bearer\"}");
    } else if (!("Bearer " + validToken)
        .equals(exchange.getRequestHeaders().getFirst("Authorization"))) {
      sendResponse(exchange, expiryStatus, ERROR.formatted(expiryStatus));
    } else if (path.endsWith("/config")) {
      sendResponse(exchange, 200, "{\"defaults\":{},\"overrides\":{}}");
    } else {
      sendResponse(exchange, tableStatus, tableBody);
    }
  }

  private static void sendResponse(HttpExchange exchange, int status, String text)
      throws IOException {
    try (exchange) {
      byte[] body = text.getBytes(UTF_8);
      exchange.sendResponseHeaders(status, body.length);
      exchange.getResponseBody().write(body);
    }
  }
}
