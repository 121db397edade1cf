package dev.stagewrite.cluster.coordinator;

import static dev.stagewrite.cluster.testing.ClusterFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.cluster.api.InjectedFaults;
import dev.stagewrite.cluster.api.JobComparison;
import dev.stagewrite.cluster.api.JobLimits;
import dev.stagewrite.cluster.api.JobProgress;
import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.cluster.concurrent.SystemTaskRunner;
import dev.stagewrite.cluster.testing.ClusterFixture;
import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobState;
import dev.stagewrite.core.job.JobStateMachine;
import dev.stagewrite.core.storage.UserRights;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.planner.QueryExplanation;
import dev.stagewrite.planner.QueryJobOpener;
import dev.stagewrite.planner.request.Inspection;
import dev.stagewrite.planner.request.QueryRequest;
import dev.stagewrite.query.inspect.InspectionCluster;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The job of a large check does not outlive the coordinator that waits for it. */
class CheckJobsTest {
  /** Starts an inspection in place of the checks. Like a killed process, it never discards it. */
  private record AbandoningBackend(
      QueryBackend delegate, QueryRequest inspection, CompletableFuture<Void> openedInspection)
      implements JobBackend {
    @Override
    public QueryJobOpener.Result openJob(
        JobSubmission submission,
        String replacedPlanId,
        int slotCount,
        BooleanSupplier isCancelled) {
      QueryJobOpener.Result result =
          delegate.openJob(submission, replacedPlanId, slotCount, isCancelled);
      if (submission.query().equals(inspection)) {
        openedInspection.complete(null);
      }
      return result;
    }

    @Override
    public void enableChecks(
        Job job, Committer committer, InspectionCluster cluster, BooleanSupplier isCancelled) {
      cluster.stageJob(inspection);
    }

    @Override
    public QueryExplanation explainQuery(
        QueryRequest request, int slotCount, @Nullable UserRights rights) {
      throw new UnsupportedOperationException();
    }

    @Override
    public JobComparison compareJob(QueryRequest request, @Nullable UserRights rights) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void close() {
      delegate.close();
    }
  }

  @Test
  void successorAbortsJobOfCheck(@TempDir Path directory) throws Exception {
    try (ClusterFixture cluster = new ClusterFixture(directory)) {
      Table table = cluster.getTable("result");
      QueryRequest request = cluster.createRequest("result", "checked", 1, "FROM events");
      try (InProcessCluster local =
          new InProcessCluster(cluster.getEnvironment(), cluster.createWorkerSettings(1))) {
        local.runJob(JobSubmission.of(cluster.createRequest("result", 1)), progress -> {});
        local.runJob(new JobSubmission(request, false, InjectedFaults.NONE), progress -> {});
      }
      AbandoningBackend backend =
          new AbandoningBackend(
              new QueryBackend(cluster.getEnvironment()),
              Inspection.ofVersion(1, 5).toRequest(table, "FROM t"),
              new CompletableFuture<>());
      CoordinatorSettings settings =
          new CoordinatorSettings(
              cluster.getEnvironment().store(),
              cluster.getWarehouse().resolve("_cluster"),
              "first",
              JobLimits.NONE);
      try (Coordinator first =
          new Coordinator(cluster.getEnvironment(), SystemTaskRunner.INSTANCE, backend, settings)) {
        first.startElection();
        waitUntil(first::isActive);
        first.submitJob(JobSubmission.of(request));
        waitUntil(backend.openedInspection()::isDone);
      }
      JobStateMachine inspection = new JobStateMachine(table, backend.inspection().jobId());
      assertThat(inspection.readState().state().status()).isEqualTo(JobState.Status.OPEN);

      Coordinator second = cluster.startCoordinator();
      waitUntil(second::isActive);

      assertThat(second.followJob(JobSubmission.of(request).toKey(), progress -> {}).phase())
          .isEqualTo(JobProgress.Phase.COMMITTED);
      waitUntil(() -> inspection.findState().filter(found -> !found.state().hasEnded()).isEmpty());
    }
  }
}
