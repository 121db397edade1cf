package dev.stagewrite.cluster.http;

import static dev.stagewrite.cluster.testing.ClusterFixture.READ_TOKEN;
import static dev.stagewrite.cluster.testing.ClusterFixture.TOKEN;
import static dev.stagewrite.cluster.testing.ClusterFixture.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stagewrite.cluster.api.JobKey;
import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.cluster.coordinator.Coordinator;
import dev.stagewrite.cluster.testing.ClusterFixture;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.Sleeper;
import dev.stagewrite.core.maintenance.TableDropper;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.testing.TestCertificate;
import java.io.File;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CoordinatorServerTest {
  @TempDir Path directory;
  private final HttpClient client = HttpClient.newHttpClient();
  private ClusterFixture cluster;

  @BeforeEach
  void createCluster() {
    cluster = new ClusterFixture(directory);
  }

  @AfterEach
  void stopCluster() throws Exception {
    cluster.close();
  }

  /** Sends a request to the coordinator that started last. */
  private HttpResponse<String> sendRequest(
      String method, String path, String token, String... headers) throws Exception {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(
                URI.create(cluster.getEndpoints().get(cluster.getEndpoints().size() - 1) + path))
            .method(method, HttpRequest.BodyPublishers.noBody())
            .header("Authorization", "Bearer " + token);
    return client.send(
        (headers.length == 0 ? request : request.headers(headers)).build(),
        HttpResponse.BodyHandlers.ofString());
  }

  private JsonNode getCatalog(String path) throws Exception {
    HttpResponse<String> response = sendRequest("GET", path, READ_TOKEN);
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    return Json.MAPPER.readTree(response.body());
  }

  private void publishVersion(String tableName, String jobId) {
    cluster
        .createClient()
        .runJob(
            JobSubmission.of(cluster.createRequest(tableName, jobId, 2, "SELECT id FROM events")),
            progress -> {});
  }

  private String runProgram(String... command) throws Exception {
    Process process =
        new ProcessBuilder(command).redirectError(directory.resolve("stderr.log").toFile()).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(Files.readString(directory.resolve("stderr.log"))).isZero();
    return output;
  }

  @ParameterizedTest
  @CsvSource({
    "GET,/_admin/health,200,200",
    "GET,/_admin/metrics,200,200",
    "GET,/,200,200",
    "GET,/status.json,200,200",
    "GET,/v1/config,200,200",
    "POST,/api/v2/submit,401,400",
    "POST,/api/v2/abort,401,400",
    "POST,/api/v2/explain,401,400",
    "POST,/api/v2/profile,400,400",
    "GET,/v1/../status.json,200,200",
    "DELETE,/v1/namespaces/default/tables/result,403,403",
    "GET,/history.json?table=ftp://x,400,400"
  })
  void requiresTheCredentialOfEachPath(
      String method, String path, int statusWithReadToken, int statusWithToken) throws Exception {
    cluster.startCoordinator();
    assertThat(sendRequest(method, path, "wrong").statusCode()).isEqualTo(401);
    assertThat(sendRequest(method, path, READ_TOKEN).statusCode()).isEqualTo(statusWithReadToken);
    assertThat(sendRequest(method, path, TOKEN).statusCode()).isEqualTo(statusWithToken);
  }

  @Test
  void omitsTokensFromTextForms() {
    assertThat(
            new ServerSettings("host", 1, TOKEN, READ_TOKEN, null, null)
                + " "
                + new ClusterAccess(List.of(), TOKEN, null))
        .contains("host")
        .doesNotContain(TOKEN, READ_TOKEN);
  }

  @Test
  void clientNamesTheRefusedToken() {
    cluster.startCoordinator();
    assertThatThrownBy(
            () ->
                new CoordinatorClient(new ClusterAccess(cluster.getEndpoints(), "wrong", null))
                    .awaitProgress(new JobKey(cluster.getWarehouse(), "job")))
        .hasMessageContaining("STAGEWRITE_TOKEN");
  }

  @Test
  void standbyWaitsForSlowResponseOfHealthyCoordinator() {
    Coordinator active = startSlowCoordinator();
    cluster.startCoordinator();
    waitUntil(() -> requestProgressFromStandby() == 200);
    assertThat(active.isActive()).isTrue();
  }

  @Test
  void standbyReplacesCoordinatorThatAnswersNoRequest() throws Exception {
    Coordinator active = cluster.startCoordinator();
    Coordinator standby = cluster.startCoordinator();
    cluster.closePort(active);
    try (ServerSocket unresponsive = new ServerSocket()) {
      unresponsive.bind(
          new InetSocketAddress("127.0.0.1", cluster.getEndpoints().get(0).getPort()));
      waitUntil(() -> requestProgressFromStandby() == 200);
      assertThat(standby.isActive()).isTrue();
    }
  }

  @Test
  void explanationSkipsPausedCoordinatorAndWaitsForSlowOne() throws Exception {
    startSlowCoordinator();
    try (ServerSocket unresponsive = new ServerSocket()) {
      unresponsive.bind(new InetSocketAddress("127.0.0.1", 0));
      cluster.getEndpoints().add(0, URI.create("http://127.0.0.1:" + unresponsive.getLocalPort()));
      assertThat(
              CompletableFuture.supplyAsync(
                  () -> cluster.createClient().explainQuery(cluster.createRequest("result", 1))))
          .succeedsWithin(Duration.ofMinutes(1));
    }
  }

  /** Starts a coordinator whose requests for job states of the table {@code result} take 4 s. */
  private Coordinator startSlowCoordinator() {
    Location state = cluster.getTable("result").getLayout().getJobState("job");
    return cluster.startCoordinator(
        "_cluster",
        (operation, location) -> {
          if (location.equals(state)) {
            Sleeper.SYSTEM.sleep(Duration.ofSeconds(4));
          }
        });
  }

  private int requestProgressFromStandby() {
    JobKey key = new JobKey(cluster.getWarehouse().resolve("result"), "job");
    HttpRequest request =
        HttpRequest.newBuilder(cluster.getEndpoints().get(1).resolve("/api/v2/progress"))
            .POST(HttpRequest.BodyPublishers.ofByteArray(Json.encodeValue(key)))
            .header("Authorization", "Bearer " + TOKEN)
            .version(HttpClient.Version.HTTP_1_1)
            .build();
    return client.sendAsync(request, HttpResponse.BodyHandlers.discarding()).join().statusCode();
  }

  @Test
  void standbyServesEachVersionOnceItIsAcknowledged() throws Exception {
    cluster.startCoordinator();
    cluster.startCoordinator();
    cluster.startWorker(1);
    String path = "/v1/namespaces/default/tables/result";
    assertThat(sendRequest("GET", "/_admin/health", TOKEN).body()).contains("standby");
    assertThat(sendRequest("GET", path, READ_TOKEN).body()).contains("NoSuchTableException");
    String etag = "\"none\"";
    for (int version = 1; version <= 3; version++) {
      publishVersion("result", "job-" + version);
      HttpResponse<String> response = sendRequest("GET", path, READ_TOKEN, "If-None-Match", etag);
      assertThat(Json.MAPPER.readTree(response.body()).at("/metadata/last-sequence-number").asInt())
          .isEqualTo(version);
      etag = response.headers().firstValue("ETag").orElseThrow();
      assertThat(sendRequest("GET", path, READ_TOKEN, "If-None-Match", etag).statusCode())
          .isEqualTo(304);
    }
    assertThat(sendRequest("HEAD", path, READ_TOKEN).statusCode()).isEqualTo(204);
  }

  @Test
  void namesTheMetadataFileThatIsCorruptOrMissing() throws Exception {
    cluster.startCoordinator();
    cluster.startWorker(1);
    publishVersion("result", "job");
    Path metadataDirectory = cluster.getWarehouse().resolve("result/metadata").toPath();
    Path file =
        metadataDirectory.resolve(
            Files.readString(metadataDirectory.resolve("version-hint.text")) + ".metadata.json");
    String metadata = Files.readString(file);
    String path = "/v1/namespaces/default/tables/result";
    for (String content : List.of("", "[]", metadata.substring(0, metadata.length() / 2))) {
      Files.writeString(file, content);
      assertThat(sendRequest("GET", path, READ_TOKEN).body())
          .contains("ServiceFailureException", file + " is corrupt");
    }
    Files.delete(file);
    assertThat(sendRequest("GET", path, READ_TOKEN).body())
        .contains("ServiceFailureException", file + ", which does not exist");
    Files.writeString(file, metadata);
    assertThat(getCatalog(path).get("metadata")).isEqualTo(Json.MAPPER.readTree(metadata));
  }

  @Test
  void listsNamespacesAndTablesOfTheWarehouseOnly() throws Exception {
    Coordinator coordinator = cluster.startCoordinator();
    cluster.startWorker(1);
    publishVersion("result", "job");
    publishVersion("billing/eu/lines 2027", "job");
    waitUntil(() -> coordinator.getLastCommitMillisByTable().size() == 2);
    assertThat(getCatalog("/v1/namespaces").get("namespaces"))
        .hasToString("[[\"default\"],[\"billing\"]]");
    assertThat(getCatalog("/v1/namespaces?parent=billing").get("namespaces"))
        .hasToString("[[\"billing\",\"eu\"]]");
    assertThat(getCatalog("/v1/namespaces/default/tables").findValuesAsText("name"))
        .containsExactly("result");
    assertThat(getCatalog("/v1/namespaces/billing%1Feu/tables").findValuesAsText("name"))
        .containsExactly("lines 2027");
    assertThat(
            getCatalog("/v1/namespaces/billing%1Feu/tables/lines%202027")
                .at("/metadata/format-version")
                .asInt())
        .isEqualTo(2);
    assertThat(sendRequest("GET", "/v1/namespaces/absent", READ_TOKEN).body())
        .contains("NoSuchNamespaceException");
    assertThat(
            sendRequest("GET", "/v1/namespaces/..%1Fwarehouse/tables/result", READ_TOKEN)
                .statusCode())
        .isEqualTo(404);
    assertThat(sendRequest("GET", "/_admin/metrics", TOKEN).body())
        .contains(
            "stagewrite_coordinator_staged_rows_total 40.0",
            "stagewrite_coordinator_workers 1.0",
            "stagewrite_catalog_load_seconds_count 1",
            "stagewrite_coordinator_batch_duration_seconds_count 4",
            "stagewrite_coordinator_stage_duration_seconds_count 2",
            "stagewrite_table_last_commit_timestamp_seconds{table=\""
                + cluster.getWarehouse()
                + "/result\"} 1.");
  }

  @Test
  void droppedTableIsNotListedAsNamespace() throws Exception {
    cluster.startCoordinator();
    cluster.startWorker(1);
    publishVersion("billing", "job");
    new TableDropper(cluster.getTable("billing")).dropTable(false);
    assertThat(getCatalog("/v1/namespaces").get("namespaces")).hasToString("[[\"default\"]]");

    publishVersion("billing/lines", "job");
    assertThat(getCatalog("/v1/namespaces").get("namespaces"))
        .hasToString("[[\"default\"],[\"billing\"]]");
  }

  @Test
  void runsJobOverTls() throws Exception {
    Path certificate = directory.resolve("certificate.pem");
    Path privateKey = directory.resolve("key.pem");
    TestCertificate.writeFiles(certificate, privateKey);
    cluster.enableTls(certificate, privateKey);
    cluster.startCoordinator();
    cluster.startWorker(1);
    publishVersion("result", "job");
    cluster.assertAllRowsOnce("result", 2);
    assertThatThrownBy(
            () ->
                new CoordinatorClient(new ClusterAccess(cluster.getEndpoints(), TOKEN, null))
                    .awaitProgress(new JobKey(cluster.getWarehouse(), "job")))
        .hasMessageContaining("STAGEWRITE_TLS_CA");
    URI plainEndpoint = URI.create("http://" + cluster.getEndpoints().get(0).getAuthority());
    assertThatThrownBy(
            () ->
                new CoordinatorClient(new ClusterAccess(List.of(plainEndpoint), TOKEN, null))
                    .awaitProgress(new JobKey(cluster.getWarehouse(), "job")))
        .hasMessageContaining("use https:// in STAGEWRITE_COORDINATORS");
  }

  @Test
  void statusPageShowsJobsWorkersAndHistoryInChromium() throws Exception {
    Optional<Path> browser =
        Stream.of(System.getenv("PATH").split(File.pathSeparator))
            .map(entry -> Path.of(entry, "chromium"))
            .filter(Files::isExecutable)
            .findFirst();
    assumeTrue(browser.isPresent(), "chromium is not on the PATH");
    Coordinator coordinator = cluster.startCoordinator();
    AtomicBoolean isBlocked = new AtomicBoolean();
    cluster.startWorker(
        1,
        cluster.getEndpoints(),
        (operation, location) ->
            waitUntil(() -> !isBlocked.get() || !location.getName().matches("2-.*\\.parquet")));
    String tableName = "<b>lines";
    publishVersion(tableName, "first-job");
    isBlocked.set(true);
    coordinator.submitJob(
        JobSubmission.of(
            cluster.createRequest(tableName, "second-job", 3, "SELECT id FROM events")));
    waitUntil(
        () ->
            coordinator.getStatus().jobs().stream()
                .anyMatch(
                    job ->
                        job.progress().stagedBatchCount() == 2
                            && !job.schedule().stragglers().isEmpty()));
    String page = renderPage(browser.get(), READ_TOKEN, "/");
    String jobPath =
        "/job?jobId=second-job&table="
            + URLEncoder.encode(cluster.getWarehouse().resolve(tableName).uri(), UTF_8);
    String jobPage = renderPage(browser.get(), READ_TOKEN, jobPath);
    String fullJobPage = renderPage(browser.get(), TOKEN, jobPath);
    isBlocked.set(false);
    assertThat(page)
        .contains(
            "is active in epoch 1",
            "first-job",
            "version 1",
            "second-job",
            "2 of 3",
            "missing 2",
            "1 (current)",
            "worker-",
            "<polyline",
            "&lt;b&gt;lines")
        .doesNotContain("No stragglers", "not up to date", "<b>lines</");
    assertThat(jobPage)
        .contains(
            "Stage 0: 2/3", "002.parquet", "uploading", "Batch 1 of stage 0", "&lt;b&gt;lines")
        .doesNotContain("not up to date", "NaN", "undefined", "SELECT id FROM events");
    assertThat(fullJobPage).contains("SELECT id FROM events");
  }

  private String renderPage(Path browser, String token, String path) throws Exception {
    return runProgram(
        browser.toString(),
        "--headless",
        "--no-sandbox",
        "--disable-gpu",
        "--disable-dev-shm-usage",
        "--disable-background-networking",
        "--disable-component-update",
        "--no-proxy-server",
        "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
        "--user-data-dir=" + directory.resolve("browser"),
        "--virtual-time-budget=1500",
        "--dump-dom",
        "http://user:" + token + "@" + cluster.getEndpoints().get(0).getAuthority() + path);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "POST /api/v2/progress|{}",
        "POST /api/v2/submit|{\"shouldCommit\":true}",
        "POST /api/v2/explain|{\"targetFileSizeBytes\":1}",
        "POST /v1/%zz|{}",
        "GET /job.json?table=%zz|{}",
        "GET /history.json?table=%|{}"
      })
  void answersMalformedRequestWithStatus400(String methodAndPath, String body) throws IOException {
    cluster.startCoordinator();
    URI endpoint = URI.create(String.valueOf(cluster.getEndpoints().get(0)));
    // The JDK's client refuses to send an invalid escape.
    try (Socket socket = new Socket(endpoint.getHost(), endpoint.getPort())) {
      socket
          .getOutputStream()
          .write(
              String.join(
                      "\r\n",
                      methodAndPath + " HTTP/1.1",
                      "Host: localhost",
                      "Connection: close",
                      "Authorization: Bearer " + TOKEN,
                      "Content-Length: " + body.length(),
                      "",
                      body)
                  .getBytes(UTF_8));
      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
          .startsWith("HTTP/1.1 400")
          .contains("INVALID_INPUT");
    }
  }
}
