package dev.stagewrite.cluster.worker;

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
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalExecutorTest {
  private static final long ASSIGNMENT_ID = 1;

  private final CompletableFuture<Boolean> computedEvent = new CompletableFuture<>();
  private final CompletableFuture<Boolean> listenerGate = new CompletableFuture<>();
  private final CompletableFuture<WorkerMessage.Report> report = new CompletableFuture<>();

  /** A drain holds the worker's lock, which blocks the listener in the same way. */
  @Test
  void attemptHoldsItsSlotUntilItsComputedEventIsHandled(@TempDir Path directory) throws Exception {
    try (ClusterFixture cluster = new ClusterFixture(directory);
        LocalExecutor executor =
            new LocalExecutor(
                cluster.getEnvironment(),
                new WorkerSettings("worker", 1, directory, 500_000_000),
                this::handleEvent)) {
      QueryRequest request = cluster.createRequest("result", 1);
      Job job = new QueryPlanner(cluster.getEnvironment()).openJob(request).job();
      PlanKey plan = new PlanKey(new JobKey(request.table(), job.getId()), job.getExecutionId());
      Assignment assignment =
          new Assignment(
              ASSIGNMENT_ID, plan, 0, Assignment.Kind.REGULAR, false, 0, null, false, null);
      executor.applyMessage(new CoordinatorMessage(0, List.of(assignment), List.of(), List.of()));
      computedEvent.get(1, TimeUnit.MINUTES);

      List<WorkerMessage.OutputSize> slotHolders = executor.getUsage().slotHolders();
      executor.applyMessage(CoordinatorMessage.ofCancellation(List.of(ASSIGNMENT_ID)));
      listenerGate.complete(true);

      assertThat(slotHolders)
          .map(WorkerMessage.OutputSize::assignmentId)
          .containsExactly(ASSIGNMENT_ID);
      assertThat(report.get(1, TimeUnit.MINUTES).failure()).isNotNull();
      assertThat(job.findFragment(0, null)).isEmpty();
    }
  }

  private void handleEvent(AttemptExecutor.Event event) {
    if (event.computed() != null) {
      computedEvent.complete(true);
      listenerGate.join();
    } else if (event.report() != null) {
      report.complete(event.report());
    }
  }
}
