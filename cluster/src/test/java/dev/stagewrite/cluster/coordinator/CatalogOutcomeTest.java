package dev.stagewrite.cluster.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.cluster.api.JobKey;
import dev.stagewrite.cluster.api.JobProgress;
import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.cluster.testing.ClusterFixture;
import dev.stagewrite.core.catalog.Catalogs;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.status.JobInspector;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.testing.TestCatalog;
import dev.stagewrite.planner.request.QueryRequest;
import java.nio.file.Path;
import java.util.Map;
import org.apache.iceberg.ExpireSnapshots;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.catalog.TableIdentifier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What is reported for a committed job after another engine has changed its catalog table. */
class CatalogOutcomeTest {
  private static final Location INVOICES = new Location("iceberg://lake/billing/invoices");
  private static final TableIdentifier IDENTIFIER = TableIdentifier.of("billing", "invoices");
  private static final JobKey SECOND_JOB = new JobKey(INVOICES, "second");

  @TempDir private Path directory;
  @AutoClose private TestCatalog catalog;
  @AutoClose private ClusterFixture cluster;
  private Coordinator coordinator;

  @BeforeEach
  void commitJobs() throws Exception {
    catalog = new TestCatalog(Location.of(directory.resolve("lake")));
    cluster = new ClusterFixture(directory);
    cluster.useCatalogs(Catalogs.of(catalog.getProperties()));
    coordinator = cluster.startCoordinator();
    cluster.startWorker(1);
    for (String jobId : new String[] {"first", "second"}) {
      cluster
          .startJob(
              JobSubmission.of(
                  QueryRequest.of(jobId, INVOICES, "SELECT 1 AS id", Map.of())
                      .withMode(WriteMode.APPEND)))
          .join();
    }
    assertThat(coordinator.awaitProgress(SECOND_JOB).phase())
        .isEqualTo(JobProgress.Phase.COMMITTED);
  }

  @Test
  void jobOfReplacedTableIsNotCommitted() {
    Schema schema = catalog.backend.loadTable(IDENTIFIER).schema();
    catalog.backend.dropTable(IDENTIFIER, false);
    catalog.backend.createTable(IDENTIFIER, schema);

    assertThatThrownBy(() -> coordinator.awaitProgress(SECOND_JOB))
        .hasMessageContaining("belongs to an earlier table");
    assertThat(coordinator.readStatus().jobs()).isEmpty();
  }

  @Test
  void jobWhoseRollbackHasExpiredIsNotCommitted() {
    Snapshot second = catalog.backend.loadTable(IDENTIFIER).currentSnapshot();
    catalog.backend.loadTable(IDENTIFIER).manageSnapshots().rollbackTo(second.parentId()).commit();
    catalog
        .backend
        .loadTable(IDENTIFIER)
        .expireSnapshots()
        .expireSnapshotId(second.snapshotId())
        .cleanupLevel(ExpireSnapshots.CleanupLevel.NONE)
        .commit();

    assertThatThrownBy(() -> coordinator.awaitProgress(SECOND_JOB))
        .hasMessageContaining("whether a rollback undid");
    JobInspector inspector = new JobInspector(Table.at(cluster.getEnvironment(), INVOICES));
    assertThat(inspector.summarizeJob("second").status()).hasToString("ROLLBACK_UNKNOWN");
    assertThat(inspector.summarizeJob("first").status()).hasToString("COMMITTED");
  }
}
