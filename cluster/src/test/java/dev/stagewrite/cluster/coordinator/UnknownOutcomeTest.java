package dev.stagewrite.cluster.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.cluster.api.JobProgress;
import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.cluster.testing.ClusterFixture;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.catalog.Catalogs;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.testing.TestCatalog;
import dev.stagewrite.planner.request.QueryRequest;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.iceberg.Schema;
import org.apache.iceberg.catalog.TableIdentifier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UnknownOutcomeTest {
  private final JobSubmission submission = createSubmission("job");

  private static JobSubmission createSubmission(String jobId) {
    return JobSubmission.of(
        QueryRequest.of(
            jobId, Location.parse("iceberg://lake/billing/invoices"), "SELECT 1 AS id", Map.of()));
  }

  private void assertUnknownOutcome(ClusterFixture cluster) {
    assertThatThrownBy(() -> cluster.createClient().runJob(submission, progress -> {}))
        .hasMessageContaining("The token has expired")
        .extracting(StagewriteException::getCodeOf)
        .isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
  }

  @Test
  void reportsUnknownOutcomeIfCatalogTokenExpiresDuringCommit(@TempDir Path directory)
      throws Exception {
    try (ClusterFixture cluster = new ClusterFixture(directory);
        TestCatalog catalog = new TestCatalog(cluster.getWarehouse())) {
      cluster.useCatalogs(Catalogs.of(catalog.getProperties()));
      cluster.startCoordinator();
      cluster.startWorker(1);
      catalog.expireTokenAfterCommit();

      assertUnknownOutcome(cluster);

      catalog.fault = TestCatalog.NO_FAULT;
      assertThat(cluster.createClient().awaitProgress(submission.toKey()).result().version())
          .isEqualTo(1);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resendOfCommittingJobHasUnknownOutcomeAfterItsTableWasRenamed(
      boolean isTableRecreated, @TempDir Path directory) throws Exception {
    try (ClusterFixture cluster = new ClusterFixture(directory);
        TestCatalog catalog = new TestCatalog(cluster.getWarehouse())) {
      cluster.useCatalogs(Catalogs.of(catalog.getProperties()));
      cluster.startCoordinator();
      cluster.startWorker(1);
      catalog.expireTokenAfterCommit();
      assertUnknownOutcome(cluster);

      catalog.fault = TestCatalog.NO_FAULT;
      TableIdentifier tableName = TableIdentifier.of("billing", "invoices");
      Schema schema = catalog.backend.loadTable(tableName).schema();
      catalog.backend.renameTable(tableName, TableIdentifier.of("billing", "renamed"));
      if (isTableRecreated) {
        catalog.backend.createTable(tableName, schema);
      }

      assertThatThrownBy(() -> cluster.createClient().runJob(submission, progress -> {}))
          .hasMessageContaining("is COMMITTING and belongs to an earlier table")
          .extracting(StagewriteException::getCodeOf)
          .isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resendOfPublishedJobHasUnknownOutcomeWhileCatalogRefusesToken(
      boolean isCommitRecorded, @TempDir Path directory) throws Exception {
    try (ClusterFixture cluster = new ClusterFixture(directory);
        TestCatalog catalog = new TestCatalog(cluster.getWarehouse())) {
      cluster.useCatalogs(Catalogs.of(catalog.getProperties()));
      Coordinator first = cluster.startCoordinator();
      cluster.startCoordinator();
      cluster.startWorker(1);
      if (isCommitRecorded) {
        cluster.createClient().runJob(submission, progress -> {});
      }
      catalog.expireTokenAfterCommit();
      if (!isCommitRecorded) {
        assertUnknownOutcome(cluster);
      }

      first.close();
      assertUnknownOutcome(cluster);

      catalog.fault = TestCatalog.NO_FAULT;
      assertThat(cluster.createClient().runJob(submission, progress -> {}).result().version())
          .isEqualTo(1);
    }
  }

  @Test
  void statusHasKnownOutcomeWhileCatalogHangs(@TempDir Path directory) throws Exception {
    try (ClusterFixture cluster = new ClusterFixture(directory);
        TestCatalog catalog = new TestCatalog(cluster.getWarehouse())) {
      cluster.useCatalogs(Catalogs.of(catalog.getProperties()));
      Coordinator coordinator = cluster.startCoordinator();
      cluster.startWorker(1);
      cluster.createClient().runJob(submission, progress -> {});
      TableIdentifier tableName = TableIdentifier.of("billing", "invoices");
      long firstSnapshotId = catalog.backend.loadTable(tableName).currentSnapshot().snapshotId();
      cluster.createClient().runJob(createSubmission("second"), progress -> {});
      catalog.backend.loadTable(tableName).manageSnapshots().rollbackTo(firstSnapshotId).commit();
      Supplier<List<JobProgress.Phase>> phaseReader =
          () ->
              coordinator.readStatus().jobs().stream().map(job -> job.progress().phase()).toList();
      assertThat(phaseReader.get()).contains(JobProgress.Phase.ROLLED_BACK);
      CompletableFuture<Boolean> recovery = new CompletableFuture<>();
      catalog.fault =
          (request, handler) -> {
            recovery.join();
            return handler.get();
          };
      try {
        // The second call finds the first one's request still running.
        for (int callIndex = 0; callIndex < 2; callIndex++) {
          assertThat(CompletableFuture.supplyAsync(phaseReader).get(30, TimeUnit.SECONDS))
              .containsExactlyInAnyOrder(
                  JobProgress.Phase.COMMITTED, JobProgress.Phase.ROLLED_BACK);
        }
      } finally {
        recovery.complete(true);
      }
    }
  }
}
