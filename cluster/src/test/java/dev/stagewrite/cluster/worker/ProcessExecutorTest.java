package dev.stagewrite.cluster.worker;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.cluster.api.JobKey;
import dev.stagewrite.cluster.messages.Assignment;
import dev.stagewrite.cluster.messages.CoordinatorMessage;
import dev.stagewrite.cluster.messages.PlanKey;
import dev.stagewrite.cluster.messages.WorkerMessage;
import dev.stagewrite.cluster.testing.ClusterFixture;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.planner.QueryPlanner;
import dev.stagewrite.planner.request.QueryRequest;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProcessExecutorTest {
  /** Fills a matrix of 3.2 GB, which DuckDB's memory limit does not count. */
  private static final String UNTRACKED_SQL =
      "SELECT damerau_levenshtein(repeat('a', 20000 + id), repeat('b', 20000)) AS value FROM events";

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

  private WorkerMessage.Report runFirstBatch(
      ClusterFixture cluster, ProcessExecutor executor, long assignmentId, QueryRequest request)
      throws InterruptedException {
    Job job = new QueryPlanner(cluster.getEnvironment()).openJob(request).job();
    PlanKey plan = new PlanKey(new JobKey(request.table(), job.getId()), job.getExecutionId());
    Assignment assignment =
        new Assignment(assignmentId, plan, 0, Assignment.Kind.REGULAR, false, 0, null, false, null);
    executor.applyMessage(new CoordinatorMessage(0, List.of(assignment), List.of(), List.of()));
    return requireNonNull(reports.poll(2, TimeUnit.MINUTES), "No report within 2 minutes");
  }
}
