package dev.stagewrite.cluster.coordinator;

import static dev.stagewrite.cluster.testing.ClusterFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.cluster.api.InjectedFaults;
import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.cluster.testing.ClusterFixture;
import dev.stagewrite.core.catalog.Catalogs;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.testing.TestCatalog;
import dev.stagewrite.planner.request.QueryRequest;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JobCleanerTest {
  @Test
  void cleansJobOfCatalogTable(@TempDir Path directory) throws Exception {
    try (ClusterFixture cluster = new ClusterFixture(directory);
        TestCatalog catalog = new TestCatalog(cluster.getWarehouse())) {
      cluster.useCatalogs(Catalogs.of(catalog.getProperties()));
      cluster.startCoordinator();
      cluster.startWorker(1);
      QueryRequest request =
          QueryRequest.of(
              "job", Location.parse("iceberg://lake/billing/invoices"), "SELECT 1 AS id", Map.of());
      String stateRoot = "states/billing/invoices";
      cluster
          .createClient()
          .runJob(new JobSubmission(request, false, InjectedFaults.NONE), progress -> {});
      assertThat(cluster.countObjects(stateRoot, "_jobs/job/fragments")).isEqualTo(1);

      cluster.createClient().runJob(JobSubmission.of(request), progress -> {});
      waitUntil(() -> cluster.countObjects(stateRoot, "_jobs/job/fragments") == 0);
    }
  }
}
