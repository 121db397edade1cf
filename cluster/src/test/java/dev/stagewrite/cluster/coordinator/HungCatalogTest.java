package dev.stagewrite.cluster.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.cluster.testing.ClusterFixture;
import dev.stagewrite.core.catalog.Catalogs;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.planner.request.QueryRequest;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A catalog that accepts connections and never answers. */
class HungCatalogTest {
  @Test
  void otherJobsArePlanned(@TempDir Path directory) throws Exception {
    try (ClusterFixture cluster = new ClusterFixture(directory);
        ServerSocket catalog = new ServerSocket(0, 100, InetAddress.getLoopbackAddress())) {
      cluster.useCatalogs(
          Catalogs.of(
              Map.of(
                  "lake.uri",
                  "http://127.0.0.1:" + catalog.getLocalPort(),
                  "lake.rest.client.socket-timeout-ms",
                  "600000",
                  "lake.state-location",
                  directory.resolve("states").toString())));
      Coordinator coordinator = cluster.startCoordinator();
      cluster.startWorker(1);
      cluster
          .getEnvironment()
          .parallelism()
          .forEach(
              IntStream.range(0, PlannerPools.THREAD_COUNT).boxed().toList(),
              index ->
                  coordinator.submitJob(
                      createSubmission(Location.parse("iceberg://lake/billing/table" + index))));

      assertThat(cluster.startJob(createSubmission(cluster.getWarehouse().resolve("result"))))
          .succeedsWithin(Duration.ofMinutes(1));
    }
  }

  private static JobSubmission createSubmission(Location table) {
    return JobSubmission.of(QueryRequest.of("job", table, "SELECT 1 AS id", Map.of()));
  }
}
