package dev.stagewrite.cluster.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stagewrite.cluster.api.InjectedFaults;
import dev.stagewrite.cluster.api.JobKey;
import dev.stagewrite.cluster.api.JobProfile;
import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.cluster.coordinator.Coordinator;
import dev.stagewrite.cluster.testing.ClusterFixture;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.job.JobStateMachine;
import dev.stagewrite.core.maintenance.VersionManager;
import dev.stagewrite.planner.request.QueryRequest;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The documents that the status and job pages render. */
class StatusPageTest {
  @TempDir Path directory;
  private ClusterFixture cluster;

  @BeforeEach
  void startCluster() {
    cluster = new ClusterFixture(directory);
    cluster.startCoordinator();
    cluster.startCoordinator();
    cluster.startWorker(1);
  }

  @AfterEach
  void stopCluster() throws Exception {
    cluster.close();
  }

  private JsonNode fetchDocument(int coordinatorIndex, String path) {
    HttpRequest request =
        HttpRequest.newBuilder(cluster.getEndpoints().get(coordinatorIndex).resolve(path))
            .header("Authorization", "Bearer " + ClusterFixture.READ_TOKEN)
            .build();
    return Json.decodeValue(
        HttpClient.newHttpClient()
            .sendAsync(request, HttpResponse.BodyHandlers.ofByteArray())
            .join()
            .body(),
        JsonNode.class);
  }

  private JsonNode fetchProfileFromStandby(String jobId) {
    return fetchDocument(
        1, "/job.json?table=" + cluster.getWarehouse().resolve("result") + "&jobId=" + jobId);
  }

  private void runJob(String jobId, String sql, boolean shouldCommit) {
    cluster
        .startJob(
            new JobSubmission(
                cluster.createRequest("result", jobId, 1, sql), shouldCommit, InjectedFaults.NONE))
        .join();
  }

  @Test
  void showsSqlOnlyWithTheFullToken() {
    String sql = "SELECT 'confidential' AS label FROM events";
    runJob("job", sql, true);
    JobKey key = new JobKey(cluster.getWarehouse().resolve("result"), "job");

    assertThat(fetchProfileFromStandby("job").toString())
        .contains("COMMITTED")
        .doesNotContain("confidential");
    for (URI endpoint : cluster.getEndpoints()) {
      assertThat(fetchProfile(endpoint, ClusterFixture.READ_TOKEN, key).sql()).isEmpty();
      assertThat(fetchProfile(endpoint, ClusterFixture.TOKEN, key).sql()).isEqualTo(sql);
    }
  }

  @Test
  void omitsSqlFromFailuresForTheReadToken() {
    Map<String, QueryRequest> requestsByCause =
        Map.of(
            "Could not convert",
            cluster.createRequest(
                "result", "cast", 1, "SELECT 'confidential' a, (id || 'x')::INT b FROM events"),
            "its check returned",
            cluster
                .createRequest("result", "check", 1, "FROM events")
                .withChecks(List.of("SELECT 'confidential' FROM t")),
            "Cannot run the check",
            cluster
                .createRequest("result", "invalid", 1, "FROM events")
                .withChecks(List.of("SELECT 'confidential', misspelled FROM t")),
            "does not satisfy --where",
            cluster
                .createRequest("result", "where", 1, "SELECT 'a' AS name FROM events")
                .withWhere("name = 'confidential'"),
            "The condition",
            cluster
                .createRequest("result", "type", 1, "SELECT 'a' AS name FROM events")
                .withWhere("name || 'confidential'"));
    CoordinatorClient reader =
        new CoordinatorClient(
            new ClusterAccess(cluster.getEndpoints(), ClusterFixture.READ_TOKEN, null));
    requestsByCause.forEach(
        (cause, request) -> {
          JobSubmission submission = JobSubmission.of(request);
          // A batch runs generated SQL, which its error never quotes.
          boolean quotesSql = !request.jobId().equals("cast");
          assertThatThrownBy(cluster.startJob(submission)::join)
              .hasMessageContaining(cause)
              .matches(failure -> failure.getMessage().contains("confidential") == quotesSql);

          assertThat(
                  List.of(
                      fetchProfileFromStandby(request.jobId()).toString(),
                      fetchDocument(0, "/status.json").toString(),
                      reader.awaitProgress(submission.toKey()).toString()))
              .allSatisfy(text -> assertThat(text).contains(cause).doesNotContain("confidential"));
        });
  }

  private static JobProfile fetchProfile(URI endpoint, String token, JobKey key) {
    return new CoordinatorClient(new ClusterAccess(List.of(endpoint), token, null)).getProfile(key);
  }

  @Test
  void showsOutcomesThatOtherProcessesCaused() throws IOException {
    List<String> jobIds = List.of("kept", "undone", "staged");
    jobIds.forEach(jobId -> runJob(jobId, "FROM events", !jobId.equals("staged")));
    runJob("kept", "FROM events", true);
    new VersionManager(cluster.getTable("result")).rollBack(1, false);
    new JobStateMachine(cluster.getTable("result"), "staged").abortJob("by the test");

    JsonNode jobs = fetchDocument(0, "/status.json").path("jobs");
    assertThat(jobs.findValuesAsText("phase"))
        .containsExactly("COMMITTED", "ROLLED_BACK", "FAILED");
    assertThat(jobs.at("/0/progress/stages")).isNotEmpty();
    assertThat(jobIds.stream().map(jobId -> fetchProfileFromStandby(jobId).path("phase").asText()))
        .containsExactly("COMMITTED", "ROLLED_BACK", "FAILED");

    Files.move(cluster.getWarehouse().resolve("result").toPath(), directory.resolve("dropped"));
    assertThat(fetchDocument(0, "/status.json").path("jobs")).isEmpty();
  }

  @Test
  void showsCauseOfFailureInPlanning() {
    assertThatThrownBy(() -> runJob("job", "SELECT missing_column", true))
        .hasMessageContaining("missing_column");

    assertThat(fetchProfileFromStandby("job").at("/failure/message").asText())
        .contains("missing_column");
  }

  @Test
  void standbyShowsTheJobsOfTheActiveCoordinator() {
    long startMillis = System.currentTimeMillis();
    runJob("job", "FROM events", true);

    JsonNode status = fetchDocument(1, "/active-status.json");

    assertThat(status.path("role").asText()).isEqualTo("active");
    assertThat(status.at("/jobs/0/submittedAtMillis").asLong()).isGreaterThanOrEqualTo(startMillis);
  }

  @Test
  void abortKeepsTheCauseOfAFailedJob() {
    assertThatThrownBy(() -> runJob("job", "SELECT (id || 'x')::INT AS id FROM events", true))
        .hasMessageContaining("Could not convert");

    cluster.createClient().abortJob(new JobKey(cluster.getWarehouse().resolve("result"), "job"));

    assertThat(List.of(fetchProfileFromStandby("job"), fetchDocument(0, "/status.json")))
        .allSatisfy(
            document ->
                assertThat(document.toString()).contains("was aborted", "Could not convert"));
  }

  @Test
  void showsSqlOfARefusedJobAndConditionOfADelete() {
    JobKey refused = new JobKey(cluster.getWarehouse().resolve("result"), "refused");
    assertThatThrownBy(() -> runJob("refused", "SELECT missing_column", true))
        .hasMessageContaining("missing_column");
    runJob("job", "FROM events", true);
    JobSubmission delete =
        JobSubmission.of(QueryRequest.ofDelete("delete", refused.table(), "id = 3"));
    cluster.startJob(delete).join();

    assertThat(cluster.createClient().getProfile(refused).sql()).isEqualTo("SELECT missing_column");
    assertThat(cluster.createClient().getProfile(delete.toKey()).sql()).isEqualTo("WHERE id = 3");
  }

  @Test
  void pagesOfAJobWhoseTableHangsDoNotBlockTheMetrics() {
    CompletableFuture<Void> outageEnd = new CompletableFuture<>();
    AtomicInteger blockedCount = new AtomicInteger();
    cluster.startCoordinator(
        "_other_cluster",
        (operation, location) -> {
          if (location.uri().contains("/hung/")) {
            blockedCount.incrementAndGet();
            outageEnd.join();
          }
        });
    Function<String, CompletableFuture<HttpResponse<Void>>> sendRequest =
        path ->
            HttpClient.newHttpClient()
                .sendAsync(
                    HttpRequest.newBuilder(cluster.getEndpoints().get(2).resolve(path))
                        .header("Authorization", "Bearer " + ClusterFixture.READ_TOKEN)
                        .build(),
                    HttpResponse.BodyHandlers.discarding());
    String jobPath = "/job.json?jobId=job&table=" + cluster.getWarehouse().resolve("hung");
    try {
      // More than the HTTP server has threads for blocking handlers.
      List<?> pageRequests = Stream.generate(() -> sendRequest.apply(jobPath)).limit(30).toList();
      ClusterFixture.waitUntil(() -> blockedCount.get() > 0);

      assertThat(sendRequest.apply("/_admin/metrics")).succeedsWithin(Duration.ofMinutes(1));
      assertThat(blockedCount).hasValueLessThan(pageRequests.size() / 2);
    } finally {
      outageEnd.complete(null);
    }
  }

  @Test
  void profileOfAbortedJobNamesOnlyItsOwnFailure() {
    assertThatThrownBy(() -> runJob("job", "SELECT (id || 'x')::INT AS id FROM events", true))
        .hasMessageContaining("Could not convert");
    new JobStateMachine(cluster.getTable("result"), "job").abortJob("by the test");

    assertThat(fetchProfileFromStandby("job").at("/failure/message").asText())
        .contains("Could not convert")
        .doesNotContain("is not running");
  }

  @Test
  void inactiveCoordinatorAnswersWithAPlainMessage() {
    Coordinator active = cluster.startCoordinator("_other", (operation, location) -> {});
    active.close();

    assertThat(
            fetchDocument(
                    2, "/job.json?jobId=job&table=" + cluster.getWarehouse().resolve("result"))
                .path("message")
                .asText())
        .startsWith("Coordinator ");
  }
}
