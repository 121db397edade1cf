package dev.stagewrite.cluster.http;

import static dev.stagewrite.cluster.testing.ClusterFixture.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stagewrite.cluster.api.JobProgress;
import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.cluster.api.SqlSubmission;
import dev.stagewrite.cluster.testing.ClusterFixture;
import dev.stagewrite.core.Digests;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.job.JobState;
import dev.stagewrite.core.job.JobStateMachine;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.maintenance.VersionManager;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.planner.request.QueryRequest;
import dev.stagewrite.query.statement.SqlRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Ann and Bob both write billing, and only Bob reads payroll. Each token is its user's name. */
class SharedTableTest {
  @TempDir private Path directory;
  @AutoClose private ClusterFixture cluster;
  private UserDirectory users;
  private Table table;
  private JobSubmission submission;

  @BeforeEach
  void startCoordinator() throws IOException {
    cluster = new ClusterFixture(directory);
    users =
        UserDirectory.readFile(
            writeUsers("ann", "bob"),
            cluster.getWarehouse(),
            cluster.getWarehouse().resolve("_cluster"));
    cluster.setUsers(users);
    cluster.startCoordinator();
    table = cluster.getTable("billing/invoices");
    submission =
        JobSubmission.of(
            QueryRequest.of("job", table.getLocation(), "SELECT 1 AS id", Map.of())
                .withMode(WriteMode.APPEND));
  }

  @Test
  void refusesIdThatAnotherUserHasCommitted() {
    cluster.startWorker(1);
    runJob("ann", submission);

    assertThatThrownBy(() -> runJob("bob", submission))
        .hasMessageContainingAll("user 'ann'", "committed as version 1");
    assertThat(runJob("ann", submission).isAlreadyCommitted()).isTrue();
    assertThat(runJob(ClusterFixture.TOKEN, submission).isAlreadyCommitted()).isTrue();
  }

  @Test
  void refusesScriptIdThatAnotherUserHasCommitted() {
    cluster.startWorker(1);
    runJob("ann", submission);
    SqlSubmission script =
        SqlSubmission.of(SqlRequest.of("nightly", "INSERT INTO billing.invoices VALUES (2)"));
    createClient("ann").runScript(script, state -> {});

    assertThatThrownBy(() -> createClient("bob").runScript(script, state -> {}))
        .hasMessageContainingAll("user 'ann'", "committed as version 2");
  }

  @Test
  void stateWithoutUserIsComparedWithItsVersion() {
    cluster.startWorker(1);
    runJob("ann", submission);
    SqlSubmission script =
        SqlSubmission.of(SqlRequest.of("nightly", "INSERT INTO billing.invoices VALUES (2)"));
    createClient("ann").runScript(script, state -> {});
    Stream.of("job", "nightly-1").forEach(this::removeUserFromState);

    assertThatThrownBy(() -> runJob("bob", submission))
        .hasMessageContainingAll("user 'ann'", "committed as version 1");
    assertThatThrownBy(() -> createClient("bob").runScript(script, state -> {}))
        .hasMessageContainingAll("user 'ann'", "committed as version 2");
    assertThat(runJob("ann", submission).isAlreadyCommitted()).isTrue();
  }

  @Test
  void stateWithoutUserIsRefusedOnlyIfItsExpiryRecordedNone() {
    cluster.startWorker(1);
    runJob("ann", submission);
    removeUserFromState("job");
    createClient("ann")
        .runScript(
            SqlSubmission.of(SqlRequest.of("next", "INSERT INTO billing.invoices VALUES (2)")),
            state -> {});
    new VersionManager(table).expireVersions(Duration.ZERO, 1, false);

    assertThatThrownBy(() -> runJob("bob", submission)).hasMessageContaining("user 'ann'");
    assertThat(runJob("ann", submission).isAlreadyCommitted()).isTrue();

    removeUserFromState("job");

    assertThatThrownBy(() -> runJob("bob", submission)).hasMessageContaining("did not record");
  }

  /** Stores the committed state of {@code jobId} as release 0.4.0 did. */
  private void removeUserFromState(String jobId) {
    ObjectNode state =
        Json.MAPPER.valueToTree(new JobStateMachine(table, jobId).resolveState().state());
    state.remove("user");
    table.writeFile(
        table.getLayout().getJobState(jobId),
        JobState.FORMAT.encodeRecord(Json.decodeTree(state, JobState.class, jobId)));
  }

  @Test
  void otherUserNeitherAttachesToRunningJobNorStopsIt() {
    JobSubmission staging = submission.withCommit(false);
    waitUntil(() -> createClient("ann").submitJob(staging).phase() == JobProgress.Phase.RUNNING);

    for (JobSubmission rival : List.of(submission, submission.withRestart(true), staging)) {
      assertThatThrownBy(() -> createClient("bob").submitJob(rival.withSubmissionId("rival")))
          .hasMessageContainingAll("user 'ann'", "running");
    }

    cluster.startWorker(1);
    assertThat(createClient("ann").followJob(staging.toKey(), progress -> {}).phase())
        .isEqualTo(JobProgress.Phase.STAGED);
  }

  @Test
  void jobOfRemovedUserStopsAndStaysOpen() throws IOException {
    waitUntil(() -> createClient("ann").submitJob(submission).phase() == JobProgress.Phase.RUNNING);
    writeUsers("bob");
    users.reloadUsers();
    cluster.startWorker(1);

    assertThatThrownBy(
            () -> createClient(ClusterFixture.TOKEN).followJob(submission.toKey(), progress -> {}))
        .hasMessageContaining("user 'ann' no longer has the rights");
    assertThat(table.findHead()).isEmpty();
    assertThat(runJob(ClusterFixture.TOKEN, submission).rowCount()).isEqualTo(1);
  }

  @Test
  void storedCheckReadsNoInputOfAnotherUser() {
    cluster.startWorker(1);
    runJob(ClusterFixture.TOKEN, createSource("payroll/salaries", 7777));
    runJob("ann", createSource("billing/source", 0));
    runJob(
        "ann",
        JobSubmission.of(
            createCopy("first", "billing/source")
                .withProperties(
                    Map.of("stagewrite.check.amount", "FROM source WHERE amount > 0"))));

    assertThatThrownBy(
            () -> runJob("bob", JobSubmission.of(createCopy("second", "payroll/salaries"))))
        .hasMessageContaining("only in that user's jobs")
        .hasMessageNotContaining("7777]")
        .hasMessageNotContaining(":7777");
    runJob("ann", JobSubmission.of(createCopy("third", "billing/source")));
  }

  private JobSubmission createSource(String name, int amount) {
    return JobSubmission.of(
        QueryRequest.of(
            "job",
            cluster.getWarehouse().resolve(name),
            "SELECT " + amount + " AS amount",
            Map.of()));
  }

  private QueryRequest createCopy(String jobId, String sourceName) {
    return QueryRequest.of(
            jobId,
            table.getLocation(),
            "SELECT count(*) AS id FROM source",
            Map.of("source", List.of(cluster.getWarehouse().resolve(sourceName))))
        .withMode(WriteMode.APPEND);
  }

  private Path writeUsers(String... names) throws IOException {
    return Files.write(
        directory.resolve("users.json"),
        Json.encodeValue(Map.of("users", Stream.of(names).map(this::describeUser).toList())));
  }

  private Map<String, Object> describeUser(String name) {
    return Map.of(
        "name",
        name,
        "tokenSha256",
        Digests.computeSha256(name.getBytes(UTF_8)),
        "read",
        List.of(cluster.getWarehouse().resolve(name.equals("bob") ? "payroll" : "billing")),
        "write",
        List.of(cluster.getWarehouse().resolve("billing")));
  }

  private CoordinatorClient createClient(String token) {
    return new CoordinatorClient(new ClusterAccess(cluster.getEndpoints(), token, null));
  }

  private JobProgress runJob(String token, JobSubmission request) {
    return createClient(token).runJob(request, progress -> {});
  }
}
