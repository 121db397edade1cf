package dev.stagewrite.cluster.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.cluster.coordinator.Coordinator;
import dev.stagewrite.cluster.testing.ClusterFixture;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.Table;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OpenJobsTest {
  @Test
  void unreadableJobOfAnotherTableDelaysExpiryOnlyIfItMayResume(@TempDir Path directory)
      throws Exception {
    try (ClusterFixture cluster = new ClusterFixture(directory)) {
      Coordinator coordinator = cluster.startCoordinator();
      cluster.startWorker(1);
      cluster.startJob(JobSubmission.of(cluster.createRequest("result", 1))).join();
      cluster
          .startJob(JobSubmission.of(cluster.createRequest("other", 1)).withCommit(false))
          .join();
      Table other = cluster.getTable("other");
      Table result = cluster.getTable("result");
      Environment outage =
          cluster.createEnvironment(
              (operation, location) -> {
                if (other.getLocation().contains(location)) {
                  throw StagewriteException.of(ErrorCode.STORE_UNAVAILABLE, "outage");
                }
              });

      assertThat(
              new OpenJobs(coordinator, Table.at(outage, result.getLocation()))
                  .findPinnedSnapshots())
          .isEmpty();
      Files.writeString(other.getLayout().getJobState("job").toPath(), "damaged");
      assertThat(new OpenJobs(coordinator, result).findPinnedSnapshots()).isPresent();
    }
  }
}
