package dev.stagewrite.core.storage;

import static dev.stagewrite.core.testing.TestTable.assertFailure;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.catalog.Catalogs;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.testing.TestTable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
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
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The scope and the renewal of vended credentials. One server is the catalog and the store. */
class CredentialExpiryTest {
  private static final Location TABLE = Location.parse("iceberg://lake/billing/invoices");
  private static final Location FILE = Location.parse("s3://warehouse/invoices/data/0.parquet");

  private static final String DATA_PATH = "s3://warehouse/payroll";

  /** Exceeds the minimum delay between two requests for credentials. */
  private static final long REFRESH_DELAY_MILLIS = 1100;

  private final List<String> accessKeyIds = new CopyOnWriteArrayList<>();
  private final AtomicInteger loadCount = new AtomicInteger();
  private volatile String tableLocation = "s3://warehouse/invoices";
  private volatile boolean isDropped;
  private volatile long expiryMillis;
  @TempDir private Path directory;
  private Environment environment;
  private HttpServer server;

  @BeforeEach
  void startServer() throws IOException {
    server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    server.createContext("/v1/", this::handleCatalogRequest);
    server.createContext("/", this::handleStoreRequest);
    server.start();
    Path file =
        Files.writeString(
            directory.resolve("catalogs.properties"),
            "lake.state-location=s3://warehouse/_state\nlake.uri=" + getEndpoint());
    environment =
        Environment.fromVariables(
            Map.of(
                Catalogs.FILE_VARIABLE,
                file.toString(),
                "AWS_ENDPOINT_URL",
                getEndpoint(),
                "AWS_REGION",
                "us-east-1",
                "AWS_ACCESS_KEY_ID",
                "own",
                "AWS_SECRET_ACCESS_KEY",
                "secret"));
  }

  @AfterEach
  void stopServer() {
    server.stop(0);
  }

  @Test
  void credentialsBelongToHandleThatLoadedTable() {
    Table table = loadTable();

    table.getStore().headObject(FILE);
    environment.store().headObject(FILE);
    environment.openScope().store().headObject(FILE);

    assertThat(accessKeyIds).containsExactly("vended", "own", "own");
  }

  @Test
  void jobUsesOwnKeyForTableThatItAlsoNamesByPath() {
    Table output = Table.at(environment, Location.parse(tableLocation));
    output.getEnvironment().findCatalogTable(TABLE);

    output.getStore().headObject(FILE);

    assertThat(accessKeyIds).containsExactly("own");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void expiredCredentialsAreAnOutageUntilTableReturns(boolean dropsTable)
      throws InterruptedException {
    ObjectStore store = loadTable().getStore();
    isDropped = dropsTable;
    tableLocation = "s3://warehouse/moved";
    Thread.sleep(REFRESH_DELAY_MILLIS);

    assertFailure(() -> store.headObject(FILE), ErrorCode.STORE_UNAVAILABLE, "have expired");
    isDropped = false;
    tableLocation = "s3://warehouse/invoices";
    Thread.sleep(REFRESH_DELAY_MILLIS);
    store.headObject(FILE);

    assertThat(accessKeyIds).containsExactly("vended");
  }

  @Test
  void workerThatJoinsDuringRenameLoadsTableLater() {
    Environment job = environment.openScope();
    isDropped = true;
    assertFailure(() -> job.catalogs().loadGrants(TABLE), ErrorCode.STORE_UNAVAILABLE, "renamed");

    isDropped = false;
    job.catalogs().loadGrants(TABLE);
    job.store().headObject(FILE);

    assertThat(accessKeyIds).containsExactly("vended");
  }

  @Test
  void keepsVendedKeyUntilExpiry() throws InterruptedException {
    expiryMillis = Long.MAX_VALUE / 2;
    ObjectStore store = loadTable().getStore();
    isDropped = true;

    store.headObject(FILE);

    assertThat(accessKeyIds).containsExactly("vended");
  }

  @Test
  void rightToCatalogTableCoversOnlyItsLocation() {
    Environment reader =
        environment
            .withRights(
                new UserRights(
                    "reader",
                    List.of(new Location("iceberg://lake/billing")),
                    List.of(),
                    Location.parse("s3://warehouse/_users/reader"),
                    List.of()))
            .openScope();
    ObjectStore store = reader.store();
    assertFailure(() -> store.headObject(FILE), ErrorCode.INVALID_INPUT, "may not read");

    reader.findCatalogTable(TABLE);
    store.headObject(FILE);

    assertThat(accessKeyIds).containsExactly("vended");
    assertFailure(
        () -> store.deleteObjects(List.of(FILE)), ErrorCode.INVALID_INPUT, "may not write");
    assertFailure(
        () -> store.headObject(Location.parse(DATA_PATH + "/0.parquet")),
        ErrorCode.INVALID_INPUT,
        "may not read");
    assertFailure(
        () -> reader.findCatalogTable(Location.parse("iceberg://lake/payroll/salaries")),
        ErrorCode.INVALID_INPUT,
        "may not read");
    assertThat(loadCount).hasValue(1);
  }

  private Table loadTable() {
    Table table = Table.at(environment, TABLE);
    table.loadHead();
    return table;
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
            TestTable.SCHEMA,
            PartitionSpec.unpartitioned(),
            tableLocation,
            Map.of("write.data.path", DATA_PATH));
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
    exchange.getResponseHeaders().add("x-amz-request-id", "1");
    sendResponse(exchange, 404, "<Error><Code>NoSuchKey</Code></Error>");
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
