package dev.stagewrite.planner.source;

import static dev.stagewrite.planner.source.InputFixture.assertInvalid;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.catalog.Catalogs;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.testing.TestCatalog;
import dev.stagewrite.input.PinnedInput;
import dev.stagewrite.input.fetch.FetchedInput;
import dev.stagewrite.input.fetch.InputFetcher;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.rest.credentials.ImmutableCredential;
import org.apache.iceberg.rest.responses.LoadTableResponse;
import org.junit.jupiter.api.Test;

/**
 * Reads a catalog's table from a store that accepts only the credentials that the catalog vends.
 */
class CatalogInputTest extends IcebergTestBase {
  private static final Location TABLE = Location.parse("iceberg://lake/billing/events");
  private static final String SECRET = "vended-secret";

  private volatile String validToken = "first-token";

  @Test
  void readsWithVendedCredentialsAndRefreshesThem() throws Exception {
    byte[] content =
        Files.readAllBytes(
            fixture.writeParquet("0.parquet", "SELECT 7 AS id", "FIELD_IDS {id: 1}"));
    table
        .newFastAppend()
        .appendFile(
            DataFiles.builder(table.spec())
                .withPartitionPath("day=2027-01-01")
                .withPath("s3://lake/events/data/0.parquet")
                .withFileSizeInBytes(content.length)
                .withRecordCount(1)
                .build())
        .commit();
    exportTable();
    table.updateLocation().setLocation("s3://lake/events").commit();
    HttpServer store = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    store.createContext("/", exchange -> serveRange(exchange, content));
    store.start();
    try (TestCatalog catalog = new TestCatalog(Location.of(fixture.root))) {
      String endpoint = "http://127.0.0.1:" + store.getAddress().getPort();
      catalog.fault =
          (request, handler) ->
              request.path().endsWith("/events")
                      && request.headers().contains("X-Iceberg-Access-Delegation")
                  ? createResponse(endpoint)
                  : handler.get();
      Path configuration =
          fixture.writeFile(
              "catalogs.properties",
              ("lake.uri=" + catalog.getProperties().get("lake.uri")).getBytes(UTF_8));
      Map<String, String> variables =
          Map.of(
              Catalogs.FILE_VARIABLE,
              configuration.toString(),
              "AWS_ENDPOINT_URL",
              endpoint,
              "AWS_ACCESS_KEY_ID",
              "own-key",
              "AWS_SECRET_ACCESS_KEY",
              "own-secret");
      InputResolver resolver =
          new InputResolver(Environment.fromVariables(variables), fixture.engine);
      assertInvalid(
          () -> resolver.openInput("t", List.of(Location.parse("iceberg://lake/billing/absent"))),
          "absent",
          "does not have");
      PinnedInput input = resolver.openInput("t", List.of(TABLE)).pinInput(List.of());
      assertThat(new String(Json.encodeValue(input), UTF_8)).doesNotContain(SECRET, validToken);

      InputFetcher worker =
          new InputFetcher(Environment.fromVariables(variables), fixture.root.resolve("scratch"));
      assertThat(readIds(worker, input)).containsExactly("7");
      validToken = "second-token";
      // The credentials were issued as expired, so they are refreshed after the minimum delay.
      Thread.sleep(1100);
      assertThat(readIds(worker, input)).containsExactly("7");

      table.updateLocation().setLocation("s3://lake/recreated").commit();
      String movedJson =
          new String(Json.encodeValue(input), UTF_8)
              .replace("s3://lake/events", "s3://lake/recreated");
      InputFetcher laterJob =
          new InputFetcher(Environment.fromVariables(variables), fixture.root.resolve("scratch"));
      assertThat(readIds(laterJob, Json.decodeValue(movedJson.getBytes(UTF_8), PinnedInput.class)))
          .containsExactly("7");
    } finally {
      store.stop(0);
    }
  }

  private List<String> readIds(InputFetcher fetcher, PinnedInput input) {
    try (FetchedInput fetched = fetcher.fetchInput(input, Set.of("id"))) {
      return fixture.queryRows("SELECT id FROM (" + fetched.getSelectSql() + ")");
    }
  }

  private LoadTableResponse createResponse(String endpoint) {
    return LoadTableResponse.builder()
        .withTableMetadata(table.operations().current())
        .addConfig("s3.endpoint", endpoint)
        .addCredential(
            ImmutableCredential.builder()
                .prefix("s3://lake")
                .config(
                    Map.of(
                        "s3.access-key-id",
                        "vended-key",
                        "s3.secret-access-key",
                        SECRET,
                        "s3.session-token",
                        validToken,
                        "s3.session-token-expires-at-ms",
                        "0"))
                .build())
        .build();
  }

  private void serveRange(HttpExchange exchange, byte[] content) throws IOException {
    try (exchange) {
      String range = exchange.getRequestHeaders().getFirst("Range");
      if (!validToken.equals(exchange.getRequestHeaders().getFirst("X-Amz-Security-Token"))) {
        exchange.sendResponseHeaders(403, -1);
        return;
      }
      if (range == null) {
        byte[] metadata = TableMetadataParser.toJson(table.operations().current()).getBytes(UTF_8);
        exchange.getResponseHeaders().add("ETag", "\"metadata\"");
        exchange.sendResponseHeaders(200, metadata.length);
        exchange.getResponseBody().write(metadata);
        return;
      }
      String[] parts = range.split("[=-]", -1);
      int start = Integer.parseInt(parts[1]);
      int length = Integer.parseInt(parts[2]) + 1 - start;
      exchange
          .getResponseHeaders()
          .add("Content-Range", range.replace('=', ' ') + "/" + content.length);
      exchange.sendResponseHeaders(206, length);
      exchange.getResponseBody().write(content, start, length);
    }
  }
}
