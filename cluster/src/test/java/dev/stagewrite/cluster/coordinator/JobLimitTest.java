package dev.stagewrite.cluster.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.cluster.concurrent.TaskRunner;
import dev.stagewrite.cluster.scheduling.EventCounters;
import dev.stagewrite.cluster.testing.ClusterFixture;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import org.assertj.core.util.introspection.FieldSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JobLimitTest {
  /** Runs no task, so every job stays active. */
  private static final class StoppedTaskRunner implements TaskRunner {
    @Override
    public long getNanos() {
      return 0;
    }

    @Override
    public Executor createExecutor(String name, int limit) {
      return task -> {};
    }

    @Override
    public void scheduleOnce(Duration delay, Runnable task) {}

    @Override
    public void awaitLatch(CountDownLatch latch, Duration timeout) {}
  }

  @Test
  void fullClusterRefusesJobButAdmitsCheck(@TempDir Path directory) throws Exception {
    try (ClusterFixture cluster = new ClusterFixture(directory);
        QueryBackend backend = new QueryBackend(cluster.getEnvironment())) {
      JobManager jobs = createManager(cluster, backend);
      for (int index = 0; index < 256; index++) {
        jobs.submitJob(
            JobSubmission.of(cluster.createRequest("result", "job" + index, 1, "FROM events")));
      }
      JobSubmission further =
          JobSubmission.of(cluster.createRequest("result", "further", 1, "FROM events"));
      assertThatThrownBy(() -> jobs.submitJob(further)).hasMessageContaining("limit of 256 jobs");

      FieldSupport.EXTRACTION
          .fieldValue("context.cleaner", JobCleaner.class, jobs)
          .addCheckJob(further.toKey());
      assertThat(jobs.submitJob(further).hasEnded()).isFalse();
    }
  }

  @Test
  void jobsThatATakeoverStillLoadsCountTowardsTheLimit(@TempDir Path directory) throws Exception {
    try (ClusterFixture cluster = new ClusterFixture(directory);
        QueryBackend backend = new QueryBackend(cluster.getEnvironment())) {
      JobManager jobs = createManager(cluster, backend);
      List<JobSubmission> submissions =
          IntStream.rangeClosed(0, 256)
              .mapToObj(index -> cluster.createRequest("result", "job" + index, 1, "FROM events"))
              .map(JobSubmission::of)
              .toList();
      jobs.recoverJobs(
          new JobRegistry(
              submissions.stream().limit(256).map(job -> JobEntry.of(job, 0)).toList(),
              List.of(),
              List.of(),
              Map.of()));

      assertThat(jobs.submitJob(submissions.get(0)).hasEnded()).isFalse();
      assertThatThrownBy(() -> jobs.submitJob(submissions.get(256)))
          .isInstanceOf(JobLimitException.class);
    }
  }

  private static JobManager createManager(ClusterFixture cluster, QueryBackend backend) {
    return new JobManager(
        cluster.getEnvironment(),
        new StoppedTaskRunner(),
        backend,
        1,
        new EventCounters(),
        () -> true);
  }
}
