package dev.stagewrite.cluster.worker;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.cluster.api.JobKey;
import dev.stagewrite.cluster.messages.Assignment;
import dev.stagewrite.cluster.messages.CoordinatorMessage;
import dev.stagewrite.cluster.messages.PlanKey;
import dev.stagewrite.cluster.messages.WorkerMessage;
import dev.stagewrite.cluster.testing.ClusterFixture;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.planner.QueryPlanner;
import dev.stagewrite.planner.request.QueryRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ProcessExecutorTest {
  /** Fills a matrix of 3.2 GB, which DuckDB's memory limit does not count. */
  private static final String UNTRACKED_SQL =
      "SELECT damerau_levenshtein(repeat('a', 20000 + id), repeat('b', 20000)) AS value FROM events";

  /** DuckDB cannot interrupt a function call. */
  private static final String ENDLESS_SQL =
      "SELECT levenshtein(repeat('a', 2000000 + id), repeat('b', 2000000)) AS value FROM events";

  private final BlockingQueue<WorkerMessage.Report> reports = new LinkedBlockingQueue<>();

  @Test
  void batchAboveTheMemoryLimitFailsAlone(@TempDir Path directory) throws Exception {
    try (ClusterFixture cluster = new ClusterFixture(directory);
        ProcessExecutor executor =
            new ProcessExecutor(
                new WorkerSettings("worker", 1, directory, 100_000_000),
                1_500_000_000,
                null,
                Map.of(),
                event -> Optional.ofNullable(event.report()).ifPresent(reports::add))) {
      WorkerMessage.Report large =
          runFirstBatch(
              cluster, executor, 1, cluster.createRequest("large", "job", 1, UNTRACKED_SQL));
      WorkerMessage.Report small =
          runFirstBatch(cluster, executor, 2, cluster.createRequest("small", 1));

      assertThat(requireNonNull(large.failure()).message())
          .contains("Batch 0", "the worker's limit of 1.5 GB");
      assertThat(small.fragment()).isNotNull();
    }
  }

  @Test
  void processThatCannotUnpackALibraryIsReplaced(@TempDir Path directory) throws Exception {
    Path libraryDirectory = directory.resolve("libraries");
    try (ClusterFixture cluster = new ClusterFixture(directory);
        ProcessExecutor executor =
            new ProcessExecutor(
                new WorkerSettings("worker", 1, directory, 100_000_000),
                Long.MAX_VALUE,
                null,
                Map.of("_JAVA_OPTIONS", "-DZstdTempFolder=" + libraryDirectory),
                event -> {
                  if (event.report() != null) {
                    // The listener returns before the next process starts.
                    libraryDirectory.toFile().mkdir();
                    reports.add(event.report());
                  }
                })) {
      ClusterFixture.waitUntil(
          () -> !ChildProcessesTest.listChildProcesses("EngineProcess").isEmpty());
      ProcessHandle process = ChildProcessesTest.listChildProcesses("EngineProcess").get(0);
      WorkerMessage.Report first =
          runFirstBatch(cluster, executor, 1, cluster.createRequest("first", 1));
      assertThat(requireNonNull(first.failure()).code()).isEqualTo(ErrorCode.FAILURE);

      ClusterFixture.waitUntil(() -> !process.isAlive());
      WorkerMessage.Report second =
          runFirstBatch(cluster, executor, 2, cluster.createRequest("second", 1));
      assertThat(second.failure()).isNull();
      assertThat(second.fragment()).isNotNull();
    }
  }

  @Test
  void processThatKeepsExitingIsReported(@TempDir Path directory) {
    try (ProcessExecutor executor =
        new ProcessExecutor(
            new WorkerSettings("worker", 1, directory, 100_000_000),
            Long.MAX_VALUE,
            null,
            Map.of("_JAVA_OPTIONS", "-XX:+UnknownOption"),
            event -> {},
            Duration.ofMillis(20))) {
      ClusterFixture.waitUntil(() -> executor.findProblem().isPresent());
      assertThat(executor.findProblem()).get().asString().contains("exitCode=1");
    }
  }

  @Test
  void unusableDirectoryIsReportedUntilABatchIsStaged(@TempDir Path directory) throws Exception {
    Path scratchRoot = Files.createFile(directory.resolve("scratch-root"));
    try (ClusterFixture cluster = new ClusterFixture(directory);
        ProcessExecutor executor =
            new ProcessExecutor(
                new WorkerSettings("worker", 1, scratchRoot, 100_000_000),
                Long.MAX_VALUE,
                null,
                Map.of(),
                event -> Optional.ofNullable(event.report()).ifPresent(reports::add),
                Duration.ofDays(1))) {
      runTicks(executor, 3);
      assertThat(executor.findProblem()).get().asString().contains("scratch-root");

      Files.delete(scratchRoot);
      Files.createDirectory(scratchRoot);
      runTicks(executor, 100);
      assertThat(scratchRoot).isEmptyDirectory();

      assertThat(runFirstBatch(cluster, executor, 1, cluster.createRequest("table", 1)).fragment())
          .isNotNull();
      assertThat(executor.findProblem()).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ignoredCancellationWaitsAsLongAsTheOtherAttemptHasComputed(
      boolean isOtherJobWaiting, @TempDir Path directory) throws Exception {
    try (ClusterFixture cluster = new ClusterFixture(directory);
        ProcessExecutor executor =
            new ProcessExecutor(
                new WorkerSettings("worker", 2, directory, 100_000_000),
                Long.MAX_VALUE,
                null,
                Map.of(),
                event -> Optional.ofNullable(event.report()).ifPresent(reports::add),
                Duration.ofDays(1))) {
      QueryRequest endless = cluster.createRequest("endless", "job", 1, ENDLESS_SQL);
      startFirstBatch(cluster, executor, 1, endless);
      startFirstBatch(cluster, executor, 2, endless);
      ClusterFixture.waitUntil(() -> executor.getUsage().slotHolders().size() == 2);
      ProcessHandle process = ChildProcessesTest.listChildProcesses("EngineProcess").get(0);
      // An attempt that has yet to enter the call would obey its cancellation.
      ChildProcessesTest.pauseProcess(process);
      runTicks(executor, 100);
      executor.applyMessage(CoordinatorMessage.ofCancellation(List.of(2L)));

      if (isOtherJobWaiting) {
        startFirstBatch(cluster, executor, 3, cluster.createRequest("other", 1));
        runTicks(executor, 41);
      } else {
        runTicks(executor, 90);
        assertThat(reports.poll(1, TimeUnit.SECONDS)).isNull();
        assertThat(process.isAlive()).isTrue();
        runTicks(executor, 12);
      }

      ClusterFixture.waitUntil(() -> !process.isAlive());
    }
  }

  private static void runTicks(ProcessExecutor executor, int tickCount) {
    for (int index = 0; index < tickCount; index++) {
      executor.superviseChildren();
    }
  }

  private WorkerMessage.Report runFirstBatch(
      ClusterFixture cluster, ProcessExecutor executor, long assignmentId, QueryRequest request)
      throws InterruptedException {
    startFirstBatch(cluster, executor, assignmentId, request);
    return requireNonNull(reports.poll(2, TimeUnit.MINUTES), "No report within 2 minutes");
  }

  private static void startFirstBatch(
      ClusterFixture cluster, ProcessExecutor executor, long assignmentId, QueryRequest request) {
    Job job = new QueryPlanner(cluster.getEnvironment()).openJob(request).job();
    PlanKey plan = new PlanKey(new JobKey(request.table(), job.getId()), job.getExecutionId());
    Assignment assignment =
        new Assignment(assignmentId, plan, 0, Assignment.Kind.REGULAR, false, 0, null, false, null);
    executor.applyMessage(new CoordinatorMessage(0, List.of(assignment), List.of(), List.of()));
  }
}
