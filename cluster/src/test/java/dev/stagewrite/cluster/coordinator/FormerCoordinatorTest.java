package dev.stagewrite.cluster.coordinator;

import static dev.stagewrite.cluster.testing.ClusterFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.cluster.api.JobLimits;
import dev.stagewrite.cluster.api.JobProfile;
import dev.stagewrite.cluster.api.JobProgress;
import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.cluster.concurrent.SystemTaskRunner;
import dev.stagewrite.cluster.scheduling.EventCounters;
import dev.stagewrite.cluster.testing.ClusterFixture;
import dev.stagewrite.core.job.JobState;
import dev.stagewrite.core.job.JobStateMachine;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.Table;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A coordinator that has not yet noticed its successor leaves that one's work as it is. */
class FormerCoordinatorTest {
  @TempDir private Path directory;
  @AutoClose private ClusterFixture cluster;
  @AutoClose private QueryBackend backend;

  @AutoClose("stopManager")
  private JobManager former;

  private JobSubmission submission;
  private Table table;

  @BeforeEach
  void startSuccessor() {
    cluster = new ClusterFixture(directory);
    cluster.startCoordinator();
    cluster.startWorker(1);
    submission = JobSubmission.of(cluster.createRequest("result", 2));
    table = cluster.getTable("result");
  }

  private void startFormerCoordinator(Environment environment, BooleanSupplier renewLease) {
    backend = new QueryBackend(environment);
    former =
        new JobManager(
            environment, SystemTaskRunner.INSTANCE, backend, 1, new EventCounters(), renewLease);
  }

  @ParameterizedTest
  @CsvSource({"true, ABORTED", "false, OPEN"})
  void timeoutAbortsJobOnlyWhileLeaseIsHeld(boolean isLeaseHeld, JobState.Status expectedStatus) {
    JobSubmission staging = submission.withCommit(false);
    cluster.startJob(staging).join();
    JobStateMachine stateMachine = new JobStateMachine(table, "job");
    AtomicInteger renewalCount = new AtomicInteger();
    // The first renewal precedes the loading of the job.
    startFormerCoordinator(
        cluster.getEnvironment(), () -> renewalCount.incrementAndGet() == 1 || isLeaseHeld);

    former.recoverJobs(
        new JobRegistry(
            List.of(JobEntry.of(staging.withLimits(new JobLimits(1L, null)), 0)),
            List.of(),
            List.of(),
            Map.of()));
    waitUntil(
        () ->
            stateMachine.readState().state().hasEnded()
                || (!isLeaseHeld && renewalCount.get() > 3));

    assertThat(stateMachine.readState().state().status()).isEqualTo(expectedStatus);
  }

  @Test
  void keepsProfileOfRunThatCommitted() {
    AtomicBoolean isPaused = new AtomicBoolean();
    startFormerCoordinator(
        cluster.createEnvironment((operation, location) -> waitUntil(() -> !isPaused.get())),
        () -> true);
    waitUntil(() -> former.submitJob(submission).phase() == JobProgress.Phase.RUNNING);
    isPaused.set(true);
    cluster.startJob(submission).join();
    waitUntil(() -> Files.exists(table.getLayout().getProfile("job").toPath()));
    JobProfile expected = JobProfile.readProfile(table, "job");

    isPaused.set(false);
    waitUntil(() -> former.awaitProgress(submission.toKey()).hasEnded());
    former.cleanEndedJobs();

    assertThat(JobProfile.readProfile(table, "job")).isEqualTo(expected);
  }
}
