package dev.stagewrite.cluster.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.cluster.http.ClusterAccess;
import dev.stagewrite.cluster.http.ServerSettings;
import dev.stagewrite.cluster.http.WorkerServer;
import dev.stagewrite.cluster.messages.CoordinatorMessage;
import dev.stagewrite.cluster.testing.ClusterFixture;
import dev.stagewrite.cluster.worker.Worker;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LostLeaseTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 7})
  void workerOfAFormerHolderFollowsACoordinatorThatFoundNoRecord(
      long formerEpoch, @TempDir Path directory) throws Exception {
    try (ClusterFixture cluster = new ClusterFixture(directory);
        Worker worker = new Worker(cluster.getEnvironment(), cluster.createWorkerSettings(1))) {
      worker
          .acceptConnection(message -> {})
          .receiveMessage(CoordinatorMessage.ofHeartbeat(formerEpoch));
      cluster.startCoordinator();

      try (WorkerServer unused =
          new WorkerServer(
              worker,
              new ClusterAccess(cluster.getEndpoints(), ClusterFixture.TOKEN, null),
              new ServerSettings("127.0.0.1", 0, ClusterFixture.TOKEN, null, null, null))) {
        ClusterFixture.waitUntil(() -> worker.getStatus().epoch() > formerEpoch);
        cluster.startJob(JobSubmission.of(cluster.createRequest("result", 1))).join();
        assertThat(worker.getStatus().epoch()).isEqualTo(formerEpoch + 1);
      }
      cluster.assertAllRowsOnce("result", 1);
    }
  }
}
