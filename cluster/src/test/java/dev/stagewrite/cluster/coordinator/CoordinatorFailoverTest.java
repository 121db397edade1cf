package dev.stagewrite.cluster.coordinator;

import static dev.stagewrite.cluster.testing.ClusterFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.cluster.api.JobProfile;
import dev.stagewrite.cluster.api.JobProgress;
import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.cluster.api.SqlSubmission;
import dev.stagewrite.cluster.api.StageProfile;
import dev.stagewrite.cluster.api.StatementResult;
import dev.stagewrite.cluster.http.ClusterAccess;
import dev.stagewrite.cluster.http.CoordinatorClient;
import dev.stagewrite.cluster.testing.ClusterFixture;
import dev.stagewrite.cluster.worker.Worker;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Sleeper;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.storage.InterceptingObjectStore.Operation;
import dev.stagewrite.query.statement.SqlRequest;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs real jobs on two coordinators of this process, between which the lease moves. */
class CoordinatorFailoverTest {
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
  void statementOutlastsLateRenewalOfLease() {
    AtomicBoolean isLeaseBlocked = new AtomicBoolean();
    Coordinator coordinator =
        cluster.startCoordinator(
            "_cluster",
            (operation, location) ->
                waitUntil(() -> !isLeaseBlocked.get() || !location.uri().endsWith("/lease")));
    UploadGate uploads = new UploadGate(0);
    cluster.startWorker(1, cluster.getEndpoints(), uploads);
    SqlSubmission submission =
        SqlSubmission.of(SqlRequest.of("late", "CREATE TABLE ns.t AS SELECT 1 AS a"));
    cluster.createClient().submitStatement(submission);
    waitUntil(() -> uploads.startedCount.get() > 0);

    isLeaseBlocked.set(true);
    waitUntil(() -> coordinator.getRole() == Coordinator.Role.DISCONNECTED);
    // The statement polls its job four times a second.
    Sleeper.SYSTEM.sleep(Duration.ofSeconds(1));
    isLeaseBlocked.set(false);
    uploads.limit = Integer.MAX_VALUE;

    // A statement that had failed would be repeated, and find its job committed.
    waitUntil(() -> cluster.getTable("ns/t").findHead().isPresent());
    StatementResult outcome =
        Stream.generate(() -> cluster.createClient().submitStatement(submission))
            .filter(StatementResult::isFinished)
            .findFirst()
            .orElseThrow();
    assertThat(outcome.job().isAlreadyCommitted()).isFalse();
  }

  @Test
  void standbyFinishesJobWithoutClientAndRedoesNoStagedBatch() {
    AtomicBoolean isCutOff = new AtomicBoolean();
    Coordinator first =
        cluster.startCoordinator(
            "_cluster",
            (operation, location) -> {
              if (isCutOff.get()) {
                throw StagewriteException.of(ErrorCode.STORE_UNAVAILABLE, "cut off");
              }
            });
    Coordinator second = cluster.startCoordinator();
    UploadGate uploads = new UploadGate(10);
    Worker worker = cluster.startWorker(1, cluster.getEndpoints(), uploads);
    JobSubmission submission = JobSubmission.of(cluster.createRequest("result", 20));
    first.submitJob(submission);
    waitUntil(
        () -> {
          JobProgress progress = first.awaitProgress(submission.toKey());
          return progress.phase() == JobProgress.Phase.RUNNING && progress.stagedBatchCount() == 10;
        });
    worker.drainAttempts(Duration.ZERO);
    cluster.disconnectWorker(worker);
    isCutOff.set(true);
    waitUntil(second::isActive);
    waitUntil(() -> first.getRole() == Coordinator.Role.DISCONNECTED);
    assertThatThrownBy(() -> first.openSession(null).awaitProgress(submission.toKey()))
        .isInstanceOf(NotActiveException.class);
    Set<String> rewrittenIndexes = ConcurrentHashMap.newKeySet();
    Job job = Job.load(cluster.getTable("result"), "job");
    List<String> stagedIndexes =
        IntStream.range(0, 20)
            .filter(index -> job.findFragment(index, null).isPresent())
            .mapToObj(String::valueOf)
            .toList();
    cluster.startWorker(
        2,
        cluster.getEndpoints(),
        (operation, location) -> {
          if (operation == Operation.PUT && location.uri().endsWith(".parquet")) {
            rewrittenIndexes.add(location.getName().split("-")[0]);
          }
        });
    assertThat(second.followJob(submission.toKey(), progress -> {}).result().version())
        .isEqualTo(1);
    assertThat(rewrittenIndexes).hasSize(10).doesNotContainAnyElementsOf(stagedIndexes);
    uploads.limit = Integer.MAX_VALUE;
    isCutOff.set(false);
    waitUntil(() -> !first.isActive());
    cluster.assertAllRowsOnce("result", 20);
  }

  @Test
  void standbyTakesOverFromCoordinatorThatReachesNoWorker() {
    Coordinator first = cluster.startCoordinator();
    Coordinator second = cluster.startCoordinator();
    JobSubmission submission = JobSubmission.of(cluster.createRequest("result", 3));
    CompletableFuture<JobProgress> client = cluster.startJob(submission);
    waitUntil(() -> first.awaitProgress(submission.toKey()).phase() == JobProgress.Phase.RUNNING);
    cluster.startWorker(1, cluster.getEndpoints().subList(1, 2), (operation, location) -> {});
    assertThat(client.join().result().version()).isEqualTo(1);
    assertThat(second.isActive()).isTrue();
    waitUntil(() -> !first.isActive());
    cluster.assertAllRowsOnce("result", 3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void servesClientThatReachesOnlyTheStandby(boolean reachesActiveCoordinator) {
    Coordinator first = cluster.startCoordinator();
    Coordinator second = cluster.startCoordinator();
    if (!reachesActiveCoordinator) {
      cluster.closePort(first);
    }
    CoordinatorClient client =
        new CoordinatorClient(
            new ClusterAccess(List.of(cluster.getEndpoints().get(1)), ClusterFixture.TOKEN, null));
    JobSubmission submission = JobSubmission.of(cluster.createRequest("result", 3));

    client.submitJob(submission);
    cluster.startWorker(1);

    assertThat(client.followJob(submission.toKey(), progress -> {}).rowCount()).isEqualTo(30);
    assertThat(second.isActive()).isEqualTo(!reachesActiveCoordinator);
  }

  @Test
  void profileCountsNoTimeBeforeFailoverAsPlanning() {
    Coordinator first = cluster.startCoordinator();
    Coordinator second = cluster.startCoordinator();
    JobSubmission submission = JobSubmission.of(cluster.createRequest("result", 3));
    waitUntil(() -> first.submitJob(submission).phase() == JobProgress.Phase.RUNNING);
    long expectedMillis = first.getProfile(submission.toKey()).planningMillis();

    first.close();
    waitUntil(
        () ->
            second.isActive()
                && second.awaitProgress(submission.toKey()).phase() == JobProgress.Phase.RUNNING);

    JobProfile profile = second.getProfile(submission.toKey());
    assertThat(profile.planningMillis())
        .isEqualTo(expectedMillis)
        .isLessThan(profile.durationMillis());
  }

  @Test
  void profileKeepsMeasurementsAndLostAttemptsAcrossFailover() {
    Coordinator first = cluster.startCoordinator();
    Coordinator second = cluster.startCoordinator();
    UploadGate uploads = new UploadGate(4);
    Worker lost = cluster.startWorker(1, cluster.getEndpoints(), uploads);
    JobSubmission submission = JobSubmission.of(cluster.createRequest("result", 6));
    CompletableFuture<JobProgress> client = cluster.startJob(submission);
    waitUntil(
        () ->
            uploads.startedCount.get() == 6
                && first.awaitProgress(submission.toKey()).stagedBatchCount() == 4);
    cluster.disconnectWorker(lost);
    waitUntil(() -> cluster.countObjects("result", "_jobs/job/exchange") > 0);

    first.close();
    cluster.startWorker(1);
    client.join();
    uploads.limit = Integer.MAX_VALUE;

    JobProfile profile = second.getProfile(submission.toKey());
    StageProfile stage = profile.stages().get(0);
    assertThat(stage.measuredBatchCount()).isEqualTo(6);
    assertThat(stage.lostAttemptCount()).isEqualTo(2);
    assertThat(stage.repeatedMillis()).isPositive();
    assertThat(profile.timeline()).hasSize(6);
  }

  @Test
  void oneDelayedRenewalDoesNotMoveTheLease() {
    AtomicBoolean shouldDelay = new AtomicBoolean();
    CompletableFuture<Void> delayEnd = new CompletableFuture<>();
    AtomicInteger standbyReadCount = new AtomicInteger();
    Coordinator first =
        cluster.startCoordinator(
            "_cluster",
            (operation, location) -> {
              if (operation == Operation.PUT && shouldDelay.getAndSet(false)) {
                delayEnd.join();
              }
            });
    Coordinator second =
        cluster.startCoordinator(
            "_cluster",
            (operation, location) ->
                standbyReadCount.addAndGet(operation == Operation.GET ? 1 : 0));

    standbyReadCount.set(0);
    shouldDelay.set(true);
    waitUntil(() -> standbyReadCount.get() > 16 || second.isActive());
    delayEnd.complete(null);

    assertThat(second.isActive()).isFalse();
    assertThat(first.getStatus().epoch()).isEqualTo(1);
  }

  @Test
  void storeThatDelaysAllWritesDoesNotMoveTheLease() {
    AtomicBoolean isOverloaded = new AtomicBoolean();
    CompletableFuture<Void> standbyDelayEnd = new CompletableFuture<>();
    CompletableFuture<Void> holderDelayEnd = new CompletableFuture<>();
    AtomicInteger delayedCount = new AtomicInteger();
    AtomicInteger laterReadCount = new AtomicInteger();
    cluster.startCoordinator(
        "_cluster",
        (operation, location) -> {
          if (operation == Operation.PUT && isOverloaded.get()) {
            holderDelayEnd.join();
          }
        });
    Coordinator second =
        cluster.startCoordinator(
            "_cluster",
            (operation, location) -> {
              if (operation == Operation.PUT && isOverloaded.get()) {
                delayedCount.incrementAndGet();
                standbyDelayEnd.join();
              } else if (standbyDelayEnd.isDone()) {
                // The holder loses the race of the delayed writes.
                holderDelayEnd.complete(null);
                laterReadCount.incrementAndGet();
              }
            });

    isOverloaded.set(true);
    waitUntil(() -> delayedCount.get() > 0);
    isOverloaded.set(false);
    standbyDelayEnd.complete(null);
    waitUntil(() -> laterReadCount.get() > 4 || second.isActive());
    holderDelayEnd.complete(null);

    assertThat(second.getStatus().epoch()).isZero();
  }

  @Test
  void storeOutageDoesNotMoveTheLease() {
    AtomicInteger remainingFailureCount = new AtomicInteger();
    ClusterFixture.RequestHook outage =
        (operation, location) -> {
          if (remainingFailureCount.getAndDecrement() > 0) {
            throw StagewriteException.of(ErrorCode.STORE_UNAVAILABLE, "outage");
          }
        };
    Coordinator first = cluster.startCoordinator("_cluster", outage);
    Coordinator second = cluster.startCoordinator("_cluster", outage);
    remainingFailureCount.set(20);
    waitUntil(() -> remainingFailureCount.get() < -3);
    waitUntil(first::isActive);
    assertThat(first.getStatus().epoch()).isEqualTo(1);
    assertThat(second.isActive()).isFalse();
  }

  @Test
  void successorReclaimsAfterJobThatItsPredecessorCommitted() {
    Coordinator first = cluster.startCoordinator();
    cluster.startCoordinator();
    Worker worker = cluster.startWorker(2);
    cluster.startJob(new JobSubmission(cluster.createRequest("result", 4), 1, 0)).join();
    waitUntil(() -> worker.getStatus().attemptCount() == 0);
    first.close();
    waitUntil(
        () ->
            cluster.countObjects("result", "data") == 4
                && cluster.countObjects("result", "_jobs/job/fragments") == 0);
    cluster.assertAllRowsOnce("result", 4);
  }

  @Test
  void twoActiveCoordinatorsPublishOneVersion() {
    List<Coordinator> coordinators =
        List.of(
            cluster.startCoordinator("_first", (operation, location) -> {}),
            cluster.startCoordinator("_second", (operation, location) -> {}));
    cluster
        .getEndpoints()
        .forEach(
            endpoint -> cluster.startWorker(1, List.of(endpoint), (operation, location) -> {}));
    JobSubmission submission = JobSubmission.of(cluster.createRequest("result", 12));
    assertThat(
            cluster
                .getEnvironment()
                .parallelism()
                .map(
                    coordinators,
                    coordinator ->
                        coordinator.runJob(submission, progress -> {}).result().version()))
        .containsExactly(1L, 1L);
    assertThat(cluster.getTable("result").loadHead().metadata().snapshots()).hasSize(1);
    cluster.assertAllRowsOnce("result", 12);
  }

  /** An expected failure: the successor should list the refused submission too. */
  @Test
  void knownIssueStatusOmitsRefusedSubmissionAfterFailover() {
    Coordinator first = cluster.startCoordinator();
    Coordinator second = cluster.startCoordinator();
    cluster.startWorker(2);
    JobSubmission refused =
        JobSubmission.of(cluster.createRequest("result", "refused", 1, "SELECT typo FROM events"));
    assertThatThrownBy(cluster.startJob(refused)::join).hasMessageContaining("typo");
    JobProgress committed =
        cluster.startJob(JobSubmission.of(cluster.createRequest("result", 1))).join();
    first.getProfile(committed.key());
    assertThat(first.getStatus().jobs()).hasSize(2);

    first.close();
    waitUntil(() -> !second.getStatus().jobs().isEmpty());

    assertThat(second.getStatus().jobs())
        .extracting(job -> job.progress().key())
        .containsExactly(committed.key());
  }

  @Test
  void statusKeepsReplayCountsAcrossFailover() {
    Coordinator first = cluster.startCoordinator();
    Coordinator second = cluster.startCoordinator();
    cluster.startWorker(2);
    JobProgress expected =
        cluster.startJob(new JobSubmission(cluster.createRequest("result", 4), 1, 0)).join();
    first.getProfile(expected.key());

    first.close();
    waitUntil(() -> !second.getStatus().jobs().isEmpty());

    assertThat(second.getStatus().jobs().get(0).progress().replayCount())
        .isPositive()
        .isEqualTo(expected.replayCount());
  }
}
