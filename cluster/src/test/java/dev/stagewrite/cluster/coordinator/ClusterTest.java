package dev.stagewrite.cluster.coordinator;

import static dev.stagewrite.cluster.testing.ClusterFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.cluster.api.InjectedFaults;
import dev.stagewrite.cluster.api.JobKey;
import dev.stagewrite.cluster.api.JobProgress;
import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.cluster.concurrent.SystemTaskRunner;
import dev.stagewrite.cluster.http.ClusterAccess;
import dev.stagewrite.cluster.http.CoordinatorClient;
import dev.stagewrite.cluster.messages.RecordCache;
import dev.stagewrite.cluster.scheduling.EventCounters;
import dev.stagewrite.cluster.testing.ClusterFixture;
import dev.stagewrite.cluster.worker.Worker;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobStateMachine;
import dev.stagewrite.core.storage.InterceptingObjectStore.Operation;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.query.QueryRequest;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs real jobs on coordinators and workers of this process. */
class ClusterTest {
  @TempDir Path directory;
  private ClusterFixture cluster;

  /** Counts the data files that a worker writes, and blocks those beyond a limit. */
  private static final class UploadGate implements ClusterFixture.RequestHook {
    final AtomicInteger startedCount = new AtomicInteger();
    volatile int limit;

    UploadGate(int limit) {
      this.limit = limit;
    }

    @Override
    public void beforeRequest(Operation operation, Location location) {
      if (operation == Operation.PUT && location.uri().endsWith(".parquet")) {
        int count = startedCount.incrementAndGet();
        waitUntil(() -> count <= limit);
      }
    }
  }

  @BeforeEach
  void createCluster() {
    cluster = new ClusterFixture(directory);
  }

  @AfterEach
  void stopCluster() throws Exception {
    cluster.close();
  }

  private CompletableFuture<JobProgress> startJob(JobSubmission submission) {
    return CompletableFuture.supplyAsync(
        () -> cluster.createClient().runJob(submission, progress -> {}),
        cluster.getEnvironment().parallelism().executor());
  }

  @Test
  void publishesEachBatchOnceUnderReplaysAndZombiesThenReclaimsTheRest() {
    cluster.startCoordinator();
    UploadGate uploads = new UploadGate(Integer.MAX_VALUE);
    Worker worker = cluster.startWorker(2, cluster.getEndpoints(), uploads);
    JobSubmission submission = new JobSubmission(cluster.createRequest("result", 8), 1, 2);
    JobProgress progress = startJob(submission).join();
    assertThat(progress.result().version()).isEqualTo(1);
    assertThat(progress.replayCount()).isGreaterThanOrEqualTo(10);
    waitUntil(
        () ->
            cluster.createClient().awaitProgress(submission.toKey()).zombieWriteCount() == 2
                && uploads.startedCount.get() >= 18);
    waitUntil(() -> worker.getStatus().loadedJobCount() == 0);
    cluster.assertAllRowsOnce("result", 8);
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
    assertThatThrownBy(() -> first.awaitProgress(submission.toKey()))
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
    CompletableFuture<JobProgress> client = startJob(submission);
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
    startJob(new JobSubmission(cluster.createRequest("result", 4), 1, 0)).join();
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

  @Test
  void clientsAttachToRunningJobOnlyWithTheSameOptions() {
    Coordinator first = cluster.startCoordinator();
    cluster.startCoordinator();
    JobSubmission submission = JobSubmission.of(cluster.createRequest("result", 3));
    List<CompletableFuture<JobProgress>> clients =
        List.of(startJob(submission), startJob(submission));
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
    assertThat(startJob(submission).join().result().version()).isEqualTo(1);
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
    assertThatThrownBy(() -> coordinator.submitJob(staging)).hasMessageContaining("other options");
    cluster.startWorker(1);
    assertThat(coordinator.followJob(submission.toKey(), progress -> {}).result().version())
        .isEqualTo(1);
    cluster.assertAllRowsOnce("result", 3);
  }

  @Test
  void noticesAbortByAnotherProcess() {
    Coordinator coordinator = cluster.startCoordinator();
    JobSubmission submission = JobSubmission.of(cluster.createRequest("result", 3));
    CompletableFuture<JobProgress> client = startJob(submission);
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
    JobProgress progress = startJob(submission).join();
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
    assertThatThrownBy(() -> startJob(JobSubmission.of(request)).join())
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
    assertThatThrownBy(() -> startJob(JobSubmission.of(request)).join())
        .hasMessageContaining("id = 13");
    assertThat(cluster.getTable("result").findHead()).isEmpty();
  }

  @Test
  void drainingWorkerFinishesItsBatchesAndJoiningWorkerRunsTheRest() {
    Coordinator coordinator = cluster.startCoordinator();
    UploadGate uploads = new UploadGate(0);
    Worker leaving = cluster.startWorker(1, cluster.getEndpoints(), uploads);
    CompletableFuture<JobProgress> client =
        startJob(JobSubmission.of(cluster.createRequest("result", 80)));
    waitUntil(() -> uploads.startedCount.get() > 0);
    leaving.drainAttempts(Duration.ZERO);
    uploads.limit = Integer.MAX_VALUE;
    leaving.drainAttempts(Duration.ofMinutes(1));
    waitUntil(
        () ->
            coordinator.getStatus().jobs().get(0).progress().stagedBatchCount()
                == uploads.startedCount.get());
    assertThat(uploads.startedCount.get()).isLessThan(80);
    cluster.startWorker(2);
    client.join();
    cluster.assertAllRowsOnce("result", 80);
  }

  /** Starts a job of one batch, and drops the worker that holds it. */
  private CompletableFuture<JobProgress> startJobThatLosesItsWorker() {
    cluster.startCoordinator();
    AtomicBoolean isDisconnected = new AtomicBoolean();
    Worker lost =
        cluster.startWorker(
            1,
            cluster.getEndpoints(),
            (operation, location) -> {
              waitUntil(isDisconnected::get);
              throw StagewriteException.of(ErrorCode.FAILURE, "crashed");
            });
    CompletableFuture<JobProgress> client =
        startJob(JobSubmission.of(cluster.createRequest("result", 1)));
    waitUntil(() -> lost.getStatus().attemptCount() == 1);
    cluster.disconnectWorker(lost);
    isDisconnected.set(true);
    return client;
  }

  @Test
  void runsBatchOfLostWorkerWithoutANewProcess() {
    CompletableFuture<JobProgress> client = startJobThatLosesItsWorker();
    UploadGate uploads = new UploadGate(Integer.MAX_VALUE);
    cluster.startWorker(1, cluster.getEndpoints(), uploads);
    client.join();
    assertThat(uploads.startedCount).hasValue(1);
    cluster.assertAllRowsOnce("result", 1);
  }

  @Test
  void sendsInputsOfLargePlanWithTheirAssignments() {
    QueryRequest request = cluster.createRequest("result", 1100);
    cluster.startCoordinator();
    Set<String> readChunks = ConcurrentHashMap.newKeySet();
    cluster.startWorker(
        2,
        cluster.getEndpoints(),
        (operation, location) -> {
          if (location.getName().startsWith("batches-")) {
            readChunks.add(location.getName());
          }
        });
    startJob(JobSubmission.of(request)).join();
    assertThat(readChunks).isEmpty();
    cluster.assertAllRowsOnce("result", 1100);
  }

  @Test
  void overtakesDelayedAttempt() {
    cluster.startCoordinator();
    cluster.startWorker(2);
    Worker worker = cluster.startWorker(2);
    JobProgress progress =
        startJob(
                new JobSubmission(
                    cluster.createRequest("result", 6),
                    true,
                    new InjectedFaults(0, 0, 0.1, Duration.ofHours(1).toMillis())))
            .join();
    assertThat(progress.replayCount()).isPositive();
    waitUntil(() -> worker.getStatus().loadedJobCount() == 0);
    cluster.assertAllRowsOnce("result", 6);
  }

  @Test
  void readsNoPlanOrStageRecordOfNewJob() {
    Set<String> readPaths = ConcurrentHashMap.newKeySet();
    Environment environment =
        cluster.createEnvironment(
            (operation, location) -> {
              if (operation == Operation.GET) {
                readPaths.add(location.uri());
              }
            });
    Environment cached = environment.withStore(new RecordCache(environment.store()));
    try (QueryBackend backend = new QueryBackend(cached);
        Worker worker = new Worker(environment, cluster.createWorkerSettings(2))) {
      JobManager manager =
          new JobManager(
              cached, SystemTaskRunner.INSTANCE, backend, 1, new EventCounters(), () -> true);
      worker.connectInProcess(manager.getScheduler(), 1);

      JobProgress progress =
          manager.runJob(
              JobSubmission.of(
                  cluster.createRequest(
                      "result", "job", 4, "SELECT DISTINCT customer AS id FROM events")),
              update -> {});
      manager.stopManager();

      assertThat(progress.stages()).hasSize(2);
      assertThat(readPaths).noneMatch(path -> path.matches(".*/(plans|stages|exchange)/.*"));
      manager.cleanEndedJobs();
    }
    cluster.assertAllRowsOnce("result", 2);
  }

  @Test
  void runsTwentyJobsConcurrently() {
    cluster.startCoordinator();
    cluster.startWorker(2);
    List<QueryRequest> requests =
        IntStream.range(0, 20)
            .mapToObj(index -> cluster.createRequest("result_" + index, 3))
            .toList();
    assertThat(requests.stream().map(request -> startJob(JobSubmission.of(request))).toList())
        .allSatisfy(client -> assertThat(client.join().rowCount()).isEqualTo(30));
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
