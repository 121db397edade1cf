package dev.stagewrite.cluster.coordinator;

import static dev.stagewrite.cluster.testing.ClusterFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.cluster.api.InjectedFaults;
import dev.stagewrite.cluster.api.JobKey;
import dev.stagewrite.cluster.api.JobProgress;
import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.cluster.testing.ClusterFixture;
import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobStateMachine;
import dev.stagewrite.planner.request.QueryRequest;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Submits real jobs to a cluster in this process, and checks their outcomes. */
class ClusterTest {
  @TempDir Path directory;
  private ClusterFixture cluster;

  @BeforeEach
  void createCluster() {
    cluster = new ClusterFixture(directory);
  }

  @AfterEach
  void stopCluster() throws Exception {
    cluster.close();
  }

  @Test
  void clientsAttachToRunningJobOnlyWithTheSameOptions() {
    Coordinator first = cluster.startCoordinator();
    cluster.startCoordinator();
    JobSubmission submission = JobSubmission.of(cluster.createRequest("result", 3));
    List<CompletableFuture<JobProgress>> clients =
        List.of(cluster.startJob(submission), cluster.startJob(submission));
    waitUntil(
        () ->
            first.getStatus().jobs().stream()
                .anyMatch(job -> job.progress().phase() == JobProgress.Phase.RUNNING));
    assertThatThrownBy(
            () ->
                cluster
                    .createClient()
                    .submitJob(JobSubmission.of(submission.query().withBatchSizeBytes(5L))))
        .hasMessageContaining("other options");
    first.close();
    cluster.startWorker(1);
    assertThat(clients).allSatisfy(client -> assertThat(client.join().rowCount()).isEqualTo(30));
    assertThat(cluster.startJob(submission).join().result().version()).isEqualTo(1);
    assertThatThrownBy(
            () ->
                cluster
                    .createClient()
                    .followJob(new JobKey(submission.query().table(), "other"), progress -> {}))
        .hasMessageContaining("is not running");
  }

  @Test
  void commitsJobThatIsStillRegisteredWithoutCommit() {
    Coordinator coordinator = cluster.startCoordinator();
    JobSubmission submission = JobSubmission.of(cluster.createRequest("result", 3));
    JobSubmission staging = new JobSubmission(submission.query(), false, submission.faults());
    waitUntil(() -> coordinator.submitJob(staging).phase() == JobProgress.Phase.RUNNING);
    coordinator.submitJob(submission);
    assertThatThrownBy(() -> coordinator.submitJob(staging.withSubmissionId("second")))
        .hasMessageContaining("other options");
    cluster.startWorker(1);
    assertThat(coordinator.followJob(submission.toKey(), progress -> {}).result().version())
        .isEqualTo(1);
    cluster.assertAllRowsOnce("result", 3);
  }

  @Test
  void noticesAbortByAnotherProcess() {
    Coordinator coordinator = cluster.startCoordinator();
    JobSubmission submission = JobSubmission.of(cluster.createRequest("result", 3));
    CompletableFuture<JobProgress> client = cluster.startJob(submission);
    waitUntil(
        () -> coordinator.awaitProgress(submission.toKey()).phase() == JobProgress.Phase.RUNNING);
    new JobStateMachine(cluster.getTable("result"), "job").abortJob("by the test");
    assertThatThrownBy(client::join)
        .hasMessageContaining("aborted")
        .hasMessageContaining("by the test");
  }

  @Test
  void stagesWithoutCommitAndNoticesTheLaterCommit() {
    cluster.startCoordinator();
    cluster.startWorker(1);
    JobSubmission submission =
        new JobSubmission(cluster.createRequest("result", 3), false, InjectedFaults.NONE);
    JobProgress progress = cluster.startJob(submission).join();
    assertThat(progress.phase()).isEqualTo(JobProgress.Phase.STAGED);
    assertThat(progress.rowCount()).isEqualTo(30);
    assertThat(cluster.getTable("result").findHead()).isEmpty();
    new Committer(Job.load(cluster.getTable("result"), "job")).commitJob();
    assertThat(
            cluster.createClient().followJob(submission.toKey(), update -> {}).result().version())
        .isEqualTo(1);
  }

  @Test
  void failingBatchFailsJobWithItsIndexInputAndCause() {
    cluster.startCoordinator();
    cluster.startWorker(2);
    QueryRequest request =
        cluster.createRequest(
            "result",
            "job",
            4,
            "SELECT CAST(CASE WHEN id = 25 THEN 'oops' ELSE '1' END AS INTEGER) AS id FROM events");
    assertThatThrownBy(() -> cluster.startJob(JobSubmission.of(request)).join())
        .hasMessageContainingAll("batch 2", "002.parquet", "oops");
    assertThat(cluster.getTable("result").findHead()).isEmpty();
  }

  @Test
  void failedCheckRefusesTheCommit() {
    cluster.startCoordinator();
    cluster.startWorker(1);
    QueryRequest request =
        cluster
            .createRequest("result", 2)
            .withChecks(List.of("SELECT id FROM result WHERE id = 13"));
    assertThatThrownBy(() -> cluster.startJob(JobSubmission.of(request)).join())
        .hasMessageContaining("id = 13");
    assertThat(cluster.getTable("result").findHead()).isEmpty();
  }

  @Test
  void runsExchangeInProcessAndLeavesNoScratchFiles() {
    QueryRequest request =
        cluster.createRequest(
            "result",
            "job",
            4,
            "SELECT customer AS id, count(*) AS row_count FROM events GROUP BY customer");
    try (InProcessCluster local =
        new InProcessCluster(cluster.getEnvironment(), cluster.createWorkerSettings(2))) {
      assertThat(local.explainQuery(request).mapBatchCount()).isPositive();
      assertThat(cluster.countObjects("result", "_jobs")).isZero();
      assertThat(local.runJob(JobSubmission.of(request), progress -> {}).rowCount()).isEqualTo(20);
    }
    cluster.assertAllRowsOnce("result", 2);
    assertThat(cluster.countObjects("result", "_jobs/job/fragments")).isZero();
    assertThat(directory.resolve("scratch")).isEmptyDirectory();
  }
}
