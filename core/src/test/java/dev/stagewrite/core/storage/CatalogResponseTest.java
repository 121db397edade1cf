package dev.stagewrite.core.storage;

import static dev.stagewrite.core.testing.TestTable.assertFailure;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.catalog.CatalogClient;
import dev.stagewrite.core.catalog.Catalogs;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.table.TableLayout;
import dev.stagewrite.core.testing.TestTable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.rest.requests.UpdateTableRequest;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The access rules that a catalog can return with a table. */
class CatalogResponseTest {
  private static final Location TABLE = Location.parse("iceberg://lake/billing/invoices");
  private static final UpdateTableRequest COMMIT = new UpdateTableRequest(List.of(), List.of());

  private final List<String> commitAuthorizations = new CopyOnWriteArrayList<>();
  private final List<String> requestPaths = new CopyOnWriteArrayList<>();
  private final List<String> uploadEncryptions = new CopyOnWriteArrayList<>();
  private volatile String defaults = "{}";
  private volatile String otherFields = "";
  private volatile boolean isBusy;
  private HttpServer server;
  private Catalogs catalogs;
  private CatalogClient client;

  @BeforeEach
  void startServer() throws IOException {
    server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    server.createContext("/", this::handleRequest);
    server.start();
    catalogs =
        Catalogs.of(
            Map.of(
                "lake.uri",
                "http://127.0.0.1:" + server.getAddress().getPort(),
                "lake.token",
                "catalog-token"));
    client = catalogs.getClient(TABLE);
  }

  @AfterEach
  void stopServer() {
    server.stop(0);
  }

  @Test
  void refusesReadRestrictions() {
    otherFields = ",\"read-restrictions\":{\"required-column-projections\":[]}";
    assertThat(client.findTable(TABLE)).isPresent();
    otherFields = ",\"read-restrictions\":{\"required-row-filter\":false}";
    assertFailure(() -> client.findTable(TABLE), ErrorCode.INVALID_INPUT, "read-restrictions");
  }

  @Test
  void commitsWithTokenOfTable() {
    otherFields = ",\"config\":{\"token\":\"table-token\"}";
    client.findTable(TABLE);
    client.updateTable(TABLE, COMMIT);
    assertThat(commitAuthorizations).containsExactly("Bearer table-token");
  }

  @Test
  void timeoutEndsWaitForRetryAfter() {
    isBusy = true;
    assertFailure(
        () -> client.updateTable(TABLE, COMMIT, Duration.ofMillis(300)),
        ErrorCode.STORE_UNAVAILABLE,
        "timeout=");
  }

  @Test
  void eachScopeLoadsItsTableOnce() {
    for (Catalogs scope : List.of(catalogs.openScope(), catalogs.openScope())) {
      scope.loadGrants(TABLE);
      scope.loadGrants(TABLE);
    }

    assertThat(requestPaths).filteredOn(path -> path.endsWith("/invoices")).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ",\"s3.access-key-id\":\"key\",\"s3.secret-access-key\":\"secret\""})
  void uploadsWithEncryptionOfCatalogOrTable(String vendedCredentials, @TempDir Path directory)
      throws IOException {
    Environment environment = createEnvironment(directory);
    defaults = "{\"s3.sse.type\":\"kms\",\"s3.sse.key\":\"catalog-key\"}";
    for (String setting :
        List.of("\"other\":\"\"", "\"s3.sse.key\":\"table-key\"", "\"s3.sse.type\":\"s3\"")) {
      otherFields = ",\"config\":{" + setting + vendedCredentials + "}";
      Table table = Table.at(environment, TABLE);
      table.writeFile(table.getLayout().getDataPrefix().resolve("file"), new byte[1]);
    }

    assertThat(uploadEncryptions)
        .containsExactly("aws:kms catalog-key", "aws:kms table-key", "AES256 null");
  }

  @Test
  void encryptsRecordsAndExchangeDataWithKeyOfTable(@TempDir Path directory) throws IOException {
    Environment environment = createEnvironment(directory);
    otherFields = ",\"config\":{\"s3.sse.type\":\"kms\",\"s3.sse.key\":\"table-key\"}";
    TableLayout layout = Table.at(environment, TABLE).getLayout();
    for (Location file :
        List.of(
            layout.getProfile("job"),
            layout.getExchangePrefix().resolve("job/0"),
            layout.getJobState("job"))) {
      Table.at(environment, TABLE).writeFile(file, new byte[1]);
    }

    assertThat(uploadEncryptions)
        .containsExactly("aws:kms table-key", "aws:kms table-key", "aws:kms own-key");
  }

  private Environment createEnvironment(Path directory) throws IOException {
    String endpoint = "http://127.0.0.1:" + server.getAddress().getPort();
    Path file =
        Files.writeString(
            directory.resolve("catalogs.properties"),
            "lake.state-location=s3://warehouse/_state\nlake.uri=" + endpoint);
    return Environment.fromVariables(
        Map.of(
            Catalogs.FILE_VARIABLE,
            file.toString(),
            "AWS_ENDPOINT_URL_S3",
            endpoint,
            "AWS_REGION",
            "us-east-1",
            "AWS_ACCESS_KEY_ID",
            "own",
            "AWS_SECRET_ACCESS_KEY",
            "own",
            "STAGEWRITE_S3_KMS_KEY_ID",
            "own-key"));
  }

  @Test
  void refusesEncryptionWithCustomerKey() {
    otherFields = ",\"config\":{\"s3.sse.type\":\"custom\"}";

    assertFailure(
        () -> catalogs.openScope().findTable(TABLE), ErrorCode.INVALID_INPUT, "s3.sse.type=custom");
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      requestPaths.add(exchange.getRequestURI().getPath());
      if (exchange.getRequestURI().toString().matches(".*(\\.probe-|\\?delete).*")) {
        exchange.getRequestBody().readAllBytes();
        exchange.sendResponseHeaders(412, -1);
        return;
      }
      if (exchange.getRequestMethod().equals("PUT")) {
        Headers headers = exchange.getRequestHeaders();
        uploadEncryptions.add(
            headers.getFirst("x-amz-server-side-encryption")
                + " "
                + headers.getFirst("x-amz-server-side-encryption-aws-kms-key-id"));
        exchange.getRequestBody().readAllBytes();
        exchange.getResponseHeaders().add("ETag", "\"etag\"");
        exchange.sendResponseHeaders(200, -1);
        return;
      }
      boolean isCommit = exchange.getRequestMethod().equals("POST");
      if (isCommit) {
        commitAuthorizations.add(exchange.getRequestHeaders().getFirst("Authorization"));
      }
      TableMetadata metadata =
          TableMetadata.newTableMetadata(
              TestTable.SCHEMA, PartitionSpec.unpartitioned(), TestTable.LOCATION.uri(), Map.of());
      byte[] body =
          (exchange.getRequestURI().getPath().endsWith("/config")
                  ? "{\"defaults\":" + defaults + ",\"overrides\":{}}"
                  : "{\"metadata\":" + TableMetadataParser.toJson(metadata) + otherFields + "}")
              .getBytes(UTF_8);
      exchange.getResponseHeaders().add("Retry-After", "3600");
      exchange.sendResponseHeaders(isCommit && isBusy ? 503 : 200, body.length);
      exchange.getResponseBody().write(body);
    }
  }
}
