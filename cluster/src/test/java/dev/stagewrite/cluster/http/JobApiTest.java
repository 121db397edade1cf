package dev.stagewrite.cluster.http;

import static dev.stagewrite.cluster.testing.ClusterFixture.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stagewrite.cluster.api.JobKey;
import dev.stagewrite.cluster.api.JobProfile;
import dev.stagewrite.cluster.api.JobProgress;
import dev.stagewrite.cluster.api.StageProfile;
import dev.stagewrite.cluster.coordinator.Coordinator;
import dev.stagewrite.cluster.testing.ClusterFixture;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.maintenance.GarbageCollector;
import dev.stagewrite.core.maintenance.VersionManager;
import dev.stagewrite.core.testing.TestCertificate;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Calls the job API with plain JSON, as docs/http-api.md describes it. */
class JobApiTest {
  @TempDir Path directory;
  private ClusterFixture cluster;

  @BeforeEach
  void createCluster() {
    cluster = new ClusterFixture(directory);
  }

  @AfterEach
  void stopCluster() throws Exception {
    cluster.close();
  }

  private static HttpResponse<String> sendRequest(HttpRequest.Builder request, String token) {
    return HttpClient.newHttpClient()
        .sendAsync(
            request.header("Authorization", "Bearer " + token).build(),
            HttpResponse.BodyHandlers.ofString())
        .join();
  }

  private JsonNode callOperation(String name, Object body, int expectedStatus) {
    HttpResponse<String> response =
        sendRequest(
            HttpRequest.newBuilder(cluster.getEndpoints().get(0).resolve("/api/v2/" + name))
                .POST(HttpRequest.BodyPublishers.ofByteArray(Json.encodeValue(body))),
            ClusterFixture.TOKEN);
    assertThat(response.statusCode()).as(response.body()).isEqualTo(expectedStatus);
    return Json.decodeValue(response.body().getBytes(UTF_8), JsonNode.class);
  }

  private Map<String, Object> createQuery(String sql) {
    return new HashMap<>(
        Map.of(
            "jobId",
            "job",
            "table",
            cluster.getWarehouse() + "/result/",
            "sql",
            sql,
            "inputs",
            cluster.createRequest("result", 4).inputs(),
            "batchSizeBytes",
            0));
  }

  private JobKey getKey() {
    return new JobKey(cluster.getWarehouse().resolve("result"), "job");
  }

  @Test
  void keepsProfileAndOutcomeAfterCleanupAndFailover() {
    Coordinator first = cluster.startCoordinator();
    Coordinator second = cluster.startCoordinator();
    cluster.startWorker(2);
    String sql = "SELECT customer AS id, count(*) AS row_count FROM events GROUP BY customer";

    callOperation(
        "submit", Map.of("submissionId", UUID.randomUUID(), "query", createQuery(sql)), 200);
    waitUntil(
        () -> callOperation("progress", getKey(), 200).path("phase").asText().equals("COMMITTED"));
    assertThat(
            callOperation("history", Map.of("table", getKey().table()), 200)
                .at("/versions/0/jobId")
                .asText())
        .isEqualTo("job");
    assertThat(callOperation("abort", getKey(), 200).at("/result/version").asInt()).isEqualTo(1);
    JobProfile profile = cluster.createClient().getProfile(getKey());
    first.close();
    new GarbageCollector(cluster.getTable("result")).collectTable(false);
    waitUntil(() -> !second.getStatus().jobs().isEmpty());

    assertThat(second.getStatus().jobs().get(0).progress().rowCount()).isEqualTo(20);
    assertThat(second.getProfile(getKey())).isEqualTo(profile);
    assertThat(profile.sql()).isEqualTo(sql);
    assertThat(profile.stages()).extracting(StageProfile::rowCount).containsExactly(40L, 20L);
    assertThat(profile.stages().get(0).slowestBatches())
        .hasSize(4)
        .allSatisfy(
            batch -> assertThat(batch.input()).contains("00" + batch.batchIndex() + ".parquet"));
  }

  @Test
  void profileOfResumedJobHasMeasurementsOfEarlierRun() {
    cluster.startCoordinator();
    cluster.startWorker(2);
    Map<String, Object> query =
        createQuery("SELECT customer AS id, count(*) AS row_count FROM events GROUP BY customer");
    for (boolean shouldCommit : List.of(false, true)) {
      callOperation(
          "submit",
          Map.of("submissionId", UUID.randomUUID(), "query", query, "shouldCommit", shouldCommit),
          200);
      cluster.createClient().followJob(getKey(), progress -> {});
    }

    JsonNode profile = callOperation("profile", getKey(), 200);

    for (JsonNode stage : profile.get("stages")) {
      assertThat(stage.get("measuredBatchCount")).isEqualTo(stage.get("batchCount"));
      assertThat(stage.get("rowCount").asLong()).isPositive();
    }
    assertThat(profile.at("/stages/1/rowCount").asLong()).isEqualTo(20);
    assertThat(profile.at("/stages/0/batchCountsByReader")).isNotEmpty();
    assertThat(profile.at("/stages/1/batchCountsByReader")).isEmpty();
    assertThat(profile.at("/stages/1/outputSizeBytes").asLong())
        .isPositive()
        .isEqualTo(profile.at("/result/sizeBytes").asLong());
  }

  @Test
  void reportsRollbackOfJobThatSameCoordinatorCommitted() {
    cluster.startCoordinator();
    cluster.startWorker(2);
    Map<String, Object> query = createQuery("FROM events");
    for (String jobId : List.of("base", "job")) {
      query.put("jobId", jobId);
      callOperation("submit", Map.of("submissionId", UUID.randomUUID(), "query", query), 200);
      cluster.createClient().followJob(new JobKey(getKey().table(), jobId), progress -> {});
    }

    new VersionManager(cluster.getTable("result")).rollBack(1, false);

    assertThat(callOperation("progress", getKey(), 200).path("phase").asText())
        .isEqualTo("ROLLED_BACK");
  }

  @Test
  void abortsRunningJob() {
    cluster.startCoordinator();
    callOperation(
        "submit",
        Map.of("submissionId", UUID.randomUUID(), "query", createQuery("FROM events")),
        200);
    waitUntil(
        () -> callOperation("progress", getKey(), 200).path("phase").asText().equals("RUNNING"));

    for (String operation : List.of("abort", "abort", "progress", "profile")) {
      assertThat(callOperation(operation, getKey(), 200).at("/failure/code").asText())
          .isEqualTo("JOB_ABORTED");
    }
  }

  @Test
  void refusesUnknownOption() {
    cluster.startCoordinator();
    Map<String, Object> query = createQuery("FROM events");
    query.put("partition_by", List.of("customer"));

    assertThat(
            callOperation("submit", Map.of("submissionId", UUID.randomUUID(), "query", query), 400)
                .path("message")
                .asText())
        .contains("partition_by");
  }

  @Test
  void refusesInvalidOptionValues() {
    cluster.startCoordinator();
    Map.of(
            "mode", 1,
            "inputs", Collections.singletonMap("events", null),
            "checks", Collections.singletonList(null),
            "parameters", Collections.singletonMap("day", null),
            "broadcastLimitBytes", -1)
        .forEach(
            (name, value) -> {
              Map<String, Object> query =
                  new HashMap<>(
                      Map.of("jobId", "job", "table", getKey().table(), "sql", "SELECT 1 AS id"));
              query.put(name, value);
              assertThat(
                      callOperation(
                              "submit",
                              Map.of("submissionId", UUID.randomUUID(), "query", query),
                              400)
                          .path("message")
                          .asText())
                  .containsIgnoringCase(name);
            });
  }

  @Test
  void acceptsSecondaryTokens() {
    ServerSettings settings =
        ServerSettings.fromVariables(
            "127.0.0.1",
            0,
            Map.of(
                "STAGEWRITE_TOKEN",
                "old",
                "STAGEWRITE_SECONDARY_TOKEN",
                "new",
                "STAGEWRITE_SECONDARY_READ_TOKEN",
                "read"));
    try (NodeServer server =
        new NodeServer(settings, 1, () -> new NodeServer.Health(true, Map.of()))) {
      server.startListening();
      URI endpoint = URI.create("http://127.0.0.1:" + server.getPort());

      assertThat(
              Stream.of("old", "new", "read", "other")
                  .map(
                      token ->
                          sendRequest(
                                  HttpRequest.newBuilder(endpoint.resolve("/_admin/health")), token)
                              .statusCode()))
          .containsExactly(200, 200, 200, 401);
      assertThat(
              sendRequest(
                      HttpRequest.newBuilder(endpoint.resolve(WebSocketConnections.WORK_PATH)),
                      "read")
                  .statusCode())
          .isEqualTo(401);
    }
  }

  @Test
  void skipsCoordinatorWhoseCertificateIsNotValid() throws Exception {
    for (String name : List.of("invalid", "valid")) {
      TestCertificate.writeFiles(
          directory.resolve(name + ".pem"), directory.resolve(name + ".key"));
      cluster.enableTls(directory.resolve(name + ".pem"), directory.resolve(name + ".key"));
      cluster.startCoordinator("_" + name, (operation, location) -> {});
    }

    assertThat(cluster.createClient().awaitProgress(getKey()).phase())
        .isEqualTo(JobProgress.Phase.NOT_RUNNING);
  }

  @Test
  void refusesSubmissionWithoutId() {
    cluster.startCoordinator();

    assertThat(
            callOperation("submit", Map.of("query", createQuery("FROM events")), 400)
                .path("message")
                .asText())
        .contains("submissionId is missing");
  }

  @Test
  void refusesWorkerOfEarlierRelease() {
    cluster.startCoordinator();

    HttpResponse<String> response =
        sendRequest(
            HttpRequest.newBuilder(cluster.getEndpoints().get(0).resolve("/api/v1/work")),
            ClusterFixture.TOKEN);

    assertThat(response.statusCode()).isEqualTo(404);
    assertThat(response.body()).contains("Upgrade each worker");
  }
}
