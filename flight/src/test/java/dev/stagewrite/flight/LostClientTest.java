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

/** A write commits only if its client is still connected when its rows are staged. */
class LostClientTest {

  @Test
  void writeOfALostServerIsOnlyStaged(@TempDir Path directory) throws Exception {
    try (FlightFixture fixture = new FlightFixture(directory)) {
      ClusterFixture cluster = fixture.getCluster();
      Coordinator active = cluster.startCoordinator();
      Coordinator standby = cluster.startCoordinator();
      try (Connection connection = DriverManager.getConnection(fixture.startServer(standby, 0))) {
        FutureTask<Long> write = startWrite(active, connection, "SELECT 1 AS id");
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

  @Test
  void writeOfAnInterruptedThreadIsAborted(@TempDir Path directory) throws Exception {
    try (FlightFixture fixture = new FlightFixture(directory)) {
      Coordinator active = fixture.getCluster().startCoordinator();
      try (Connection connection = DriverManager.getConnection(fixture.startServer(active, 0))) {
        FutureTask<Long> write = startWrite(active, connection, "SELECT 1 AS id");
        JobKey key = active.getStatus().jobs().get(0).progress().key();

        write.cancel(/* mayInterruptIfRunning= */ true);

        assertThatThrownBy(() -> active.followJob(key, progress -> {}))
            .hasMessageContaining("was aborted");
      }
    }
  }

  /** An expected failure: the write should commit the row of the view that it was planned on. */
  @Test
  void knownIssueWriteFailsIfItsViewWasReplacedWhileItWasStaged(@TempDir Path directory)
      throws Exception {
    try (FlightFixture fixture = new FlightFixture(directory)) {
      Coordinator active = fixture.getCluster().startCoordinator();
      String url = fixture.startServer(active, 0);
      try (Connection connection = DriverManager.getConnection(url);
          Connection other = DriverManager.getConnection(url)) {
        runUpdate(other, "CREATE VIEW shop.v AS SELECT 1 AS id");
        FutureTask<Long> write = startWrite(active, connection, "FROM shop.v");

        runUpdate(other, "CREATE OR REPLACE VIEW shop.v AS FROM range(5) AS r(id)");
        fixture.getCluster().startWorker(1);

        assertThatThrownBy(write::get).hasMessageContaining("published nothing: View shop.v");
      }
    }
  }

  /** Returns once the write's job runs, which waits for a worker. */
  private static FutureTask<Long> startWrite(
      Coordinator active, Connection connection, String query) {
    FutureTask<Long> write =
        new FutureTask<>(() -> runUpdate(connection, "CREATE TABLE shop.lost AS " + query));
    new Thread(write).start();
    waitUntil(
        () ->
            active.getStatus().jobs().stream()
                .anyMatch(job -> job.progress().phase() == JobProgress.Phase.RUNNING));
    return write;
  }
}
