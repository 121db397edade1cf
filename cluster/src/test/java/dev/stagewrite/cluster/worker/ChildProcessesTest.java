package dev.stagewrite.cluster.worker;

import static dev.stagewrite.cluster.testing.ClusterFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.cluster.api.JobLimits;
import dev.stagewrite.cluster.api.JobProgress;
import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.cluster.http.CoordinatorClient;
import dev.stagewrite.cluster.process.CallableProcess;
import dev.stagewrite.cluster.testing.ClusterFixture;
import dev.stagewrite.core.job.JobStateMachine;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.query.QueryRequest;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** SQL that crashes or hangs its process fails alone. */
class ChildProcessesTest {
  private static final String NESTED_JSON =
      "repeat('[', 400000 + %1$s) || repeat(']', 400000 + %1$s)";

  /** Overflows the native stack. */
  private static final String CRASHING_CALL =
      "json_contains(" + NESTED_JSON + ", " + NESTED_JSON + ")";

  /** DuckDB cannot interrupt a function call. */
  private static final String ENDLESS_CALL =
      "levenshtein(repeat('a', 2000000 + %1$s), repeat('b', 2000000))";

  private ClusterFixture cluster;
  private CoordinatorClient client;

  @BeforeEach
  void createCluster(@TempDir Path directory) {
    cluster = new ClusterFixture(directory);
  }

  @AfterEach
  void closeCluster() throws Exception {
    cluster.close();
  }

  private QueryRequest createRequest(String tableName, String call, String argument) {
    return cluster.createRequest(
        tableName, "job", 1, "SELECT " + call.formatted(argument) + " AS value FROM events");
  }

  private void assertRunsJob(String tableName) {
    client.runJob(JobSubmission.of(cluster.createRequest(tableName, 3)), progress -> {});
    cluster.assertAllRowsOnce(tableName, 3);
  }

  @Test
  void workerSurvivesCrashesAndFreesTheSlotOfAnAbortedJob() {
    cluster.startCoordinator();
    Worker worker = cluster.startWorkerWithProcesses(1);
    client = cluster.createClient();
    client.submitJob(JobSubmission.of(createRequest("endless", ENDLESS_CALL, "id")));
    waitUntil(() -> worker.getStatus().busySlotCount() == 1);
    new JobStateMachine(cluster.getTable("endless"), "job").abortJob("test");
    assertRunsJob("after_abort");

    assertThatThrownBy(
            () ->
                client.runJob(
                    JobSubmission.of(createRequest("crashing", CRASHING_CALL, "id")),
                    progress -> {}))
        .hasMessageContainingAll("Batch 0", ".parquet", "crashed its process");
    assertRunsJob("after_crash");
    assertThat(worker.getStatus().busySlotCount()).isZero();
  }

  @Test
  void coordinatorSurvivesPlanningThatCrashesOrPassesALimit() {
    cluster.usePlanningProcess(new CallableProcess.Limits(1_000_000_000, Duration.ofSeconds(20)));
    cluster.startCoordinator();
    cluster.startWorker(1);
    client = cluster.createClient();
    assertThatThrownBy(() -> client.explainQuery(createRequest("crashing", CRASHING_CALL, "0")))
        .hasMessageContaining("crashed with exitCode=");
    assertThatThrownBy(
            () ->
                client.explainQuery(
                    createRequest(
                        "large",
                        "damerau_levenshtein(repeat('a', %1$s), repeat('b', %1$s))",
                        "20000")))
        .hasMessageContaining("passed its memory limit");
    QueryRequest checked =
        cluster
            .createRequest("checked", 1)
            .withChecks(List.of("FROM t WHERE " + CRASHING_CALL.formatted("id")));
    assertThatThrownBy(() -> client.runJob(JobSubmission.of(checked), progress -> {}))
        .hasMessageContaining("crashed with exitCode=");
    assertRunsJob("after_crash");
  }

  @Test
  void abortStopsJoinFilter() {
    cluster.startCoordinator();
    Worker worker = cluster.startWorkerWithProcesses(1);
    client = cluster.createClient();
    assertRunsJob("before_abort");
    ProcessHandle engineProcess =
        ProcessHandle.current()
            .children()
            .filter(child -> child.info().commandLine().orElse("").contains("EngineProcess"))
            .findAny()
            .orElseThrow();
    waitUntil(() -> worker.getStatus().loadedJobCount() == 0);
    client.submitJob(
        JobSubmission.of(
            QueryRequest.of(
                    "job",
                    cluster.getWarehouse().resolve("endless"),
                    "SELECT id FROM events JOIN (SELECT "
                        + ENDLESS_CALL.formatted("id")
                        + " AS customer FROM customers) USING (customer)",
                    Map.of("events", getInputLocations(20), "customers", getInputLocations(1)))
                .withBatchSizeBytes(0L)));
    waitUntil(() -> worker.getStatus().loadedJobCount() == 1);
    Duration startCpuDuration = getCpuDuration(engineProcess);
    waitUntil(() -> getCpuDuration(engineProcess).minus(startCpuDuration).toSeconds() >= 3);
    assertThat(worker.getStatus().busySlotCount()).isZero();

    new JobStateMachine(cluster.getTable("endless"), "job").abortJob("test");

    waitUntil(() -> worker.getStatus().loadedJobCount() == 0);
  }

  private List<Location> getInputLocations(int fileCount) {
    return cluster.createRequest("unused", fileCount).inputs().get("events");
  }

  private static Duration getCpuDuration(ProcessHandle process) {
    return process.info().totalCpuDuration().orElseThrow();
  }

  @Test
  void timeoutStopsPlanning() {
    cluster.usePlanningProcess(new CallableProcess.Limits(1_000_000_000, Duration.ofHours(1)));
    cluster.startCoordinator();

    CompletableFuture<JobProgress> outcome =
        cluster.startJob(
            JobSubmission.of(createRequest("endless", ENDLESS_CALL, "0"))
                .withLimits(new JobLimits(2000L, null)));

    waitUntil(outcome::isDone);

    assertThatThrownBy(outcome::join).hasMessageContaining("--timeout of 2 s");
    waitUntil(
        () ->
            Thread.getAllStackTraces().values().stream()
                .flatMap(Stream::of)
                .noneMatch(frame -> frame.getMethodName().equals("callHandler")));
  }
}
