package dev.stagewrite.planner;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.storage.InterceptingObjectStore;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.executor.BatchRunner;
import dev.stagewrite.executor.JobRunner;
import dev.stagewrite.plan.HotKeyRole;
import dev.stagewrite.plan.QueryPlan;
import dev.stagewrite.plan.StagePlan;
import dev.stagewrite.planner.adaptive.StageResolver;
import dev.stagewrite.planner.request.QueryRequest;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StageBarrierTest {
  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recordOfConsumerDoesNotWaitForUnusedStepsForHotKeys(boolean hasFailover)
      throws SQLException {
    try (QueryFixture fixture = new QueryFixture(directory)) {
      fixture.addInput("e", "SELECT i, hash(i) % 900 AS k FROM range(3000) r(i)", 4);
      String sql = "SELECT i, sum(i) OVER (PARTITION BY k ORDER BY i) AS total FROM e";
      QueryRequest request = fixture.createRequest(sql).withBatchSizeBytes(0L);
      Job job =
          requireNonNull(new QueryPlanner(fixture.getEnvironment(), 2, 1).openJob(request).job());
      try (BatchRunner runner = new BatchRunner(job, directory)) {
        JobRunner.runBatches(runner, JobRunner.resolveBatches(job, 0));
      }
      List<Location> stepRecords = listRecords(job, HotKeyRole.Type.STEP);
      List<Location> consumerRecords = listRecords(job, HotKeyRole.Type.CONSUMER);
      CompletableFuture<Boolean> consumerWrite = new CompletableFuture<>();
      ObjectStore store =
          new InterceptingObjectStore() {
            @Override
            protected <T> T intercept(
                Operation operation, Location location, Function<ObjectStore, T> call) {
              if (operation == Operation.PUT && consumerRecords.contains(location)) {
                consumerWrite.complete(true);
              } else if (operation == Operation.PUT && stepRecords.contains(location)) {
                consumerWrite.orTimeout(1, TimeUnit.MINUTES).join();
                if (hasFailover) {
                  throw StagewriteException.of(ErrorCode.FAILURE, "The coordinator has stopped");
                }
              }
              return call.apply(fixture.getStore());
            }
          };

      Table table = Table.at(Environment.of(store), request.table());
      if (hasFailover) {
        assertThatThrownBy(() -> resolveStages(table, job.getId())).hasMessageContaining("stopped");
        assertThat(fixture.getStore().getObjects().keySet())
            .containsAll(consumerRecords)
            .doesNotContainAnyElementsOf(stepRecords);
        assertThatThrownBy(() -> new Committer(Job.load(job.getTable(), job.getId())).commitJob())
            .hasMessageContaining("not staged");
      }
      resolveStages(hasFailover ? job.getTable() : table, job.getId());

      assertThat(stepRecords).isNotEmpty();
      assertThat(fixture.getStore().getObjects().keySet())
          .containsAll(stepRecords)
          .containsAll(consumerRecords);
      fixture.runJob(job, 0);
      fixture.assertSameRows(job.getTable(), sql);
    }
  }

  private static void resolveStages(Table table, String jobId) {
    Job job = Job.load(table, jobId);
    new Committer(job).recoverProgress();
    new StageResolver(job).resolveStages(stageIndex -> stageIndex == 0);
  }

  private static List<Location> listRecords(Job job, HotKeyRole.Type type) {
    List<StagePlan> stages = QueryPlan.of(job).stages();
    return IntStream.range(0, stages.size())
        .filter(index -> stages.get(index).hasRole(type))
        .mapToObj(index -> job.getStageLayout(index).getStageRecord())
        .toList();
  }
}
