package dev.stagewrite.cluster.coordinator;

import static dev.stagewrite.cluster.testing.ClusterFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.cluster.api.InjectedFaults;
import dev.stagewrite.cluster.api.JobProgress;
import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.cluster.concurrent.SystemTaskRunner;
import dev.stagewrite.cluster.messages.RecordCache;
import dev.stagewrite.cluster.scheduling.EventCounters;
import dev.stagewrite.cluster.testing.ClusterFixture;
import dev.stagewrite.cluster.worker.Worker;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.InterceptingObjectStore.Operation;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.planner.request.QueryRequest;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Delivers the batches of real jobs to workers of this process. */
class ClusterSchedulingTest {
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
  void publishesEachBatchOnceUnderReplaysAndZombiesThenReclaimsTheRest() {
    cluster.startCoordinator();
    UploadGate uploads = new UploadGate(Integer.MAX_VALUE);
    Worker worker = cluster.startWorker(2, cluster.getEndpoints(), uploads);
    JobSubmission submission = new JobSubmission(cluster.createRequest("result", 8), 1, 2);
    JobProgress progress = cluster.startJob(submission).join();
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
  void drainingWorkerFinishesItsBatchesAndJoiningWorkerRunsTheRest() {
    Coordinator coordinator = cluster.startCoordinator();
    UploadGate uploads = new UploadGate(0);
    Worker leaving = cluster.startWorker(1, cluster.getEndpoints(), uploads);
    CompletableFuture<JobProgress> client =
        cluster.startJob(JobSubmission.of(cluster.createRequest("result", 80)));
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
        cluster.startJob(JobSubmission.of(cluster.createRequest("result", 1)));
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
    cluster.startJob(JobSubmission.of(request)).join();
    assertThat(readChunks).isEmpty();
    cluster.assertAllRowsOnce("result", 1100);
  }

  @Test
  void overtakesDelayedAttempt() {
    cluster.startCoordinator();
    cluster.startWorker(2);
    Worker worker = cluster.startWorker(2);
    JobProgress progress =
        cluster
            .startJob(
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
    assertThat(
            requests.stream().map(request -> cluster.startJob(JobSubmission.of(request))).toList())
        .allSatisfy(client -> assertThat(client.join().rowCount()).isEqualTo(30));
  }
}
