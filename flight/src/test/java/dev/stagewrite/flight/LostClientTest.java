package dev.stagewrite.flight;

import static dev.stagewrite.cluster.testing.ClusterFixture.waitUntil;
import static dev.stagewrite.flight.FlightFixture.runUpdate;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.cluster.api.JobKey;
import dev.stagewrite.cluster.api.JobProgress;
import dev.stagewrite.cluster.coordinator.Coordinator;
import dev.stagewrite.cluster.testing.ClusterFixture;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A write whose server has ended before its commit began does not commit later. */
class LostClientTest {

  @Test
  void writeOfALostServerIsOnlyStaged(@TempDir Path directory) throws Exception {
    try (FlightFixture fixture = new FlightFixture(directory)) {
      ClusterFixture cluster = fixture.getCluster();
      Coordinator active = cluster.startCoordinator();
      Coordinator standby = cluster.startCoordinator();
      try (Connection connection = DriverManager.getConnection(fixture.startServer(standby, 0))) {
        FutureTask<Long> write =
            new FutureTask<>(
                () -> runUpdate(connection, "CREATE TABLE shop.lost AS SELECT 1 AS id"));
        new Thread(write).start();
        waitUntil(
            () ->
                active.getStatus().jobs().stream()
                    .anyMatch(job -> job.progress().phase() == JobProgress.Phase.RUNNING));
        JobKey key = active.getStatus().jobs().get(0).progress().key();

        fixture.disconnectServers();
        assertThatThrownBy(write::get).hasMessageContaining(key.jobId());
        cluster.startWorker(1);

        assertThat(active.followJob(key, progress -> {}).phase())
            .isEqualTo(JobProgress.Phase.STAGED);
        assertThat(cluster.getTable("shop/lost").findHead()).isEmpty();
      }
    }
  }
}
