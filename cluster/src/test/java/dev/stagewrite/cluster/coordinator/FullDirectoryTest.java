package dev.stagewrite.cluster.coordinator;

import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assumptions.assumeThat;

import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.cluster.testing.ClusterFixture;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** Sets {@code java.io.tmpdir} to {@code /proc}, which has no usable space and refuses files. */
@Isolated
class FullDirectoryTest {
  private static final String PROPERTY_NAME = "java.io.tmpdir";

  @Test
  void runsChecksWhileTheTemporaryDirectoryIsFull(@TempDir Path directory) throws Exception {
    assumeThat(Path.of("/dev/shm")).isWritable();
    String originalRoot = System.getProperty(PROPERTY_NAME);
    try (ClusterFixture cluster = new ClusterFixture(directory)) {
      cluster.startCoordinator();
      cluster.startWorker(1);
      runCheckedJob(cluster, "before", "FROM t WHERE id < 0");
      System.setProperty(PROPERTY_NAME, "/proc");

      runCheckedJob(cluster, "valid", "FROM t WHERE id < 0");

      cluster.assertAllRowsOnce("valid", 2);
      assertThatThrownBy(() -> runCheckedJob(cluster, "invalid", "FROM t WHERE id = 5"))
          .hasMessageContaining("its check returned 1 row");
    } finally {
      System.setProperty(PROPERTY_NAME, originalRoot);
    }
  }

  private static void runCheckedJob(ClusterFixture cluster, String tableName, String check) {
    cluster
        .startJob(JobSubmission.of(cluster.createRequest(tableName, 2).withChecks(List.of(check))))
        .join();
  }
}
