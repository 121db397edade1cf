package dev.stagewrite.core.storage;

import static dev.stagewrite.core.testing.TestTable.assertFailure;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.catalog.Catalogs;
import dev.stagewrite.core.testing.TestTable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;

/** Vended credentials that the catalog does not renew. One server is the catalog and the store. */
class CredentialExpiryTest {
  private static final Location TABLE = Location.parse("iceberg://lake/billing/invoices");
  private static final Location FILE = Location.parse("s3://warehouse/invoices/data/0.parquet");

  private final List<String> accessKeyIds = new CopyOnWriteArrayList<>();
  private final AtomicInteger loadCount = new AtomicInteger();
  private volatile String tableLocation = "s3://warehouse/invoices";
  private volatile boolean isDropped;
  private volatile boolean isOwnKeyRefused;
  private volatile long expiryMillis;
  private HttpServer server;

  @BeforeEach
  void startServer() throws IOException {
    server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    server.createContext("/v1/", this::handleCatalogRequest);
    server.createContext("/", this::handleStoreRequest);
    server.start();
  }

  @AfterEach
  void stopServer() {
    server.stop(0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void usesOwnKeyAtFormerLocation(boolean dropsTable) throws InterruptedException {
    ObjectStore store = createStoreWithDueRefresh(getEndpoint());
    isDropped = dropsTable;
    tableLocation = "s3://warehouse/moved";

    store.headObject(FILE);
    store.headObject(FILE);

    assertThat(accessKeyIds).containsOnly("own");
    assertThat(loadCount).hasValue(2);
  }

  @Test
  void loadsTableAgainAfterRefusalOfOwnKey() throws InterruptedException {
    ObjectStore store = createStoreWithDueRefresh(getEndpoint());
    isOwnKeyRefused = true;
    isDropped = true;
    assertFailure(() -> store.headObject(FILE), ErrorCode.FAILURE, "403");

    isDropped = false;
    store.headObject(FILE);

    assertThat(accessKeyIds).startsWith("own").endsWith("vended");
  }

  @Test
  void keepsVendedKeyUntilExpiry() {
    CredentialRoutes routes = new CredentialRoutes();
    routes.putGrant(
        Location.parse(tableLocation),
        new CredentialRoutes.Grant(
            AwsBasicCredentials.create("vended", "secret"),
            null,
            null,
            Map.of(),
            Instant.EPOCH,
            Instant.MAX),
        () -> {});

    createStore(getEndpoint(), routes).headObject(FILE);

    assertThat(accessKeyIds).containsOnly("vended");
  }

  @Test
  void keepsVendedKeyOfAnotherEndpoint() throws InterruptedException {
    ObjectStore store = createStoreWithDueRefresh(getEndpoint() + "/other");
    isDropped = true;

    store.headObject(FILE);

    assertThat(accessKeyIds).containsOnly("vended");
  }

  private ObjectStore createStoreWithDueRefresh(String ownEndpoint) throws InterruptedException {
    Catalogs catalogs = Catalogs.of(Map.of("lake.uri", getEndpoint()));
    catalogs.getClient(TABLE).findTable(TABLE);
    // Exceeds the minimum refresh delay.
    Thread.sleep(1100);
    return createStore(ownEndpoint, catalogs.getCredentialRoutes());
  }

  private static ObjectStore createStore(String ownEndpoint, CredentialRoutes routes) {
    return ObjectStores.fromVariables(
        Map.of(
            "AWS_ENDPOINT_URL",
            ownEndpoint,
            "AWS_ACCESS_KEY_ID",
            "own",
            "AWS_SECRET_ACCESS_KEY",
            "secret"),
        routes);
  }

  private String getEndpoint() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  private void handleCatalogRequest(HttpExchange exchange) throws IOException {
    if (exchange.getRequestURI().getPath().endsWith("/config")) {
      sendResponse(exchange, 200, "{\"defaults\":{},\"overrides\":{}}");
      return;
    }
    loadCount.incrementAndGet();
    if (isDropped) {
      sendResponse(exchange, 404, "{\"error\":{\"code\":404,\"type\":\"NoSuchTableException\"}}");
      return;
    }
    TableMetadata metadata =
        TableMetadata.newTableMetadata(
            TestTable.SCHEMA, PartitionSpec.unpartitioned(), tableLocation, Map.of());
    sendResponse(
        exchange,
        200,
        """
        {"metadata": %s, "config": {"s3.access-key-id": "vended", "s3.secret-access-key": "secret",
         "s3.endpoint": "%s/", "s3.session-token-expires-at-ms": "%d"}}
        """
            .formatted(TableMetadataParser.toJson(metadata), getEndpoint(), expiryMillis));
  }

  private void handleStoreRequest(HttpExchange exchange) throws IOException {
    boolean isOwnKey =
        String.valueOf(exchange.getRequestHeaders().getFirst("Authorization"))
            .contains("Credential=own/");
    accessKeyIds.add(isOwnKey ? "own" : "vended");
    boolean isRefused = isOwnKey && isOwnKeyRefused;
    sendResponse(
        exchange,
        isRefused ? 403 : 404,
        "<Error><Code>%s</Code></Error>".formatted(isRefused ? "AccessDenied" : "NoSuchKey"));
  }

  private static void sendResponse(HttpExchange exchange, int status, String text)
      throws IOException {
    try (exchange) {
      boolean hasBody = !exchange.getRequestMethod().equals("HEAD");
      exchange.sendResponseHeaders(status, hasBody ? 0 : -1);
      if (hasBody) {
        exchange.getResponseBody().write(text.getBytes(UTF_8));
      }
    }
  }
}
