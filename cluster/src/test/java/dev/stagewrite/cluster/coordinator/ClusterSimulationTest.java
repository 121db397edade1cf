package dev.stagewrite.cluster.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.cluster.api.Failure;
import dev.stagewrite.cluster.api.InjectedFaults;
import dev.stagewrite.cluster.api.JobLimits;
import dev.stagewrite.cluster.api.JobProgress;
import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.cluster.api.StageProgress;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.JobStateMachine;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.testing.TestTable;
import dev.stagewrite.planner.request.QueryRequest;
import java.sql.Connection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs the production coordinator, with its lease, jobs and scheduler, in seeded simulated time.
 * The system property {@code stagewrite.cluster-seeds} sets the number of seeds.
 */
class ClusterSimulationTest {
  private static final Duration FAULT_DURATION = Duration.ofSeconds(30);
  private static final Duration TERMINATION_TIMEOUT = Duration.ofMinutes(5);

  private final TestTable table = new TestTable();
  private final SimulatedDisks disks = new SimulatedDisks(table.store);
  private final Map<Coordinator, SimulatedNetwork.Node> coordinators = new LinkedHashMap<>();
  private final List<SimulatedWorker> workers = new ArrayList<>();
  private final Map<String, JobProgress> progressByJobId = new TreeMap<>();
  private SimulatedNetwork network;
  private int submissionCount;

  static IntStream listSeeds() {
    // The additional seeds have found stalls.
    return IntStream.concat(
        IntStream.range(0, Integer.getInteger("stagewrite.cluster-seeds", 100)),
        IntStream.of(43, 90, 123, 155, 166, 1090));
  }

  private void startCluster(long seed, int workerCount) {
    network = new SimulatedNetwork(seed, table.store);
    table.commitJob("first", WriteMode.APPEND, "first");
    List.of("a", "b").forEach(this::startCoordinator);
    IntStream.range(0, workerCount).forEach(index -> startWorker("worker-" + index));
  }

  private void startCoordinator(String name) {
    SimulatedNetwork.Node node = network.new Node();
    Coordinator coordinator =
        new Coordinator(
            node.environment,
            node,
            new SimulatedBackend(node.environment, disks),
            new CoordinatorSettings(
                node.environment.store(),
                TestTable.LOCATION.resolve("_cluster"),
                name,
                JobLimits.NONE));
    coordinators.put(coordinator, node);
    workers.forEach(worker -> worker.new Connection(coordinator, node));
    node.exitActions.add(
        () -> {
          coordinators.remove(coordinator);
          network.scheduleEvent(network.drawDelay(5000), () -> startCoordinator(name));
        });
    coordinator.startElection();
  }

  private void startWorker(String name) {
    SimulatedWorker worker = new SimulatedWorker(network, disks, name);
    workers.add(worker);
    coordinators.forEach((coordinator, node) -> worker.new Connection(coordinator, node));
    worker.node.exitActions.add(
        () -> {
          workers.remove(worker);
          network.scheduleEvent(network.drawDelay(5000), () -> startWorker(name));
        });
  }

  private static JobSubmission createSubmission(String jobId, double replayFraction) {
    return new JobSubmission(
        QueryRequest.of(jobId, TestTable.LOCATION, "SELECT 1", Map.of()), replayFraction, 0);
  }

  /** Submits and polls as a client does, until the job has ended. */
  private void pollJob(JobSubmission submission, boolean isSubmitted) {
    JobProgress progress = null;
    for (Coordinator coordinator : List.copyOf(coordinators.keySet())) {
      if (progress == null
          && coordinators.get(coordinator).isResponsive()
          && coordinator.isActive()) {
        try {
          progress =
              isSubmitted
                  ? coordinator.awaitProgress(submission.toKey())
                  : coordinator.submitJob(submission.withSubmissionId("poll-" + submissionCount++));
        } catch (StagewriteException e) {
          assertThat(e.getCode()).isEqualTo(ErrorCode.STORE_UNAVAILABLE);
        }
      }
    }
    boolean isKnown =
        progress == null
            ? isSubmitted
            : progress.phase() != JobProgress.Phase.NOT_RUNNING && !wasRefusedForOutage(progress);
    if (progress != null && isKnown) {
      progressByJobId.put(submission.query().jobId(), progress);
    }
    if (progress == null || !isKnown || !progress.hasEnded()) {
      network.scheduleEvent(Duration.ofMillis(50), () -> pollJob(submission, isKnown));
    }
  }

  private static boolean wasRefusedForOutage(JobProgress progress) {
    return progress.stages().isEmpty()
        && progress.failure() != null
        && progress.failure().code() == ErrorCode.STORE_UNAVAILABLE;
  }

  private long countEndedJobs() {
    return progressByJobId.values().stream().filter(JobProgress::hasEnded).count();
  }

  private <T> Optional<T> drawElement(Collection<T> values) {
    return values.stream().skip(network.random.nextInt(Math.max(1, values.size()))).findFirst();
  }

  private void injectFault() {
    Duration duration = network.drawDelay(8000);
    Optional<SimulatedWorker> worker = drawElement(workers);
    Optional<SimulatedNetwork.Node> node =
        network.random.nextBoolean()
            ? drawElement(coordinators.values())
            : worker.map(found -> found.node);
    switch (network.random.nextInt(7)) {
      case 0 ->
          node.ifPresent(target -> target.requestsUntilCrash = 1 + network.random.nextInt(20));
      case 1 -> node.ifPresent(target -> target.pauseProcess(duration));
      case 2 ->
          node.ifPresent(
              target -> {
                target.isCutOffFromStore = true;
                network.scheduleEvent(duration, () -> target.isCutOffFromStore = false);
              });
      case 3 ->
          worker
              .flatMap(target -> drawElement(target.connections))
              .ifPresent(SimulatedWorker.Connection::closeConnection);
      case 4 ->
          worker.ifPresent(
              target -> {
                target.isHung = true;
                network.scheduleEvent(duration, () -> target.isHung = false);
              });
      default ->
          table.store.deleteObjects(
              table.listPaths("_exchange/").stream()
                  .filter(path -> network.random.nextInt(5) == 0)
                  .map(TestTable.LOCATION::resolve)
                  .toList());
    }
  }

  private void assertPublishedOnce(String jobId) {
    assertThat(progressByJobId.get(jobId).failure()).isNull();
    List<String[]> rows =
        table.readRows().stream()
            .map(row -> row.split(" "))
            .filter(row -> row[0].equals(jobId))
            .toList();
    assertThat(rows.stream().map(row -> row[1]))
        .hasSize(SimulatedBackend.RESULT_BATCH_COUNT)
        .doesNotHaveDuplicates();
    assertThat(rows.stream().map(row -> row[2]).distinct()).hasSize(1);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void endsEveryJobAndAttemptOnceFaultsStop(int seed) {
    startCluster(seed, 1 + seed % 4);
    List<String> jobIds = List.of("job-0", "job-1", "job-2");
    for (String jobId : jobIds) {
      JobSubmission submission =
          createSubmission(jobId, 0.1).withPriority(network.random.nextInt(2));
      network.scheduleEvent(network.drawDelay(20_000), () -> pollJob(submission, false));
    }
    network.scheduleEvent(
        network.drawDelay(20_000),
        () -> pollJob(createSubmission(SimulatedWorker.ENDLESS_JOB_ID, 0.1), false));
    network.requestFailureProbability = 0.01;
    IntStream.range(0, 20)
        .forEach(
            index ->
                network.scheduleEvent(
                    network.drawDelay((int) FAULT_DURATION.toMillis()), this::injectFault));
    network.runUntil(() -> false, FAULT_DURATION);
    network.requestFailureProbability = 0;
    coordinators.values().forEach(node -> node.requestsUntilCrash = Long.MAX_VALUE);

    assertThat(network.runUntil(() -> countEndedJobs() == jobIds.size(), TERMINATION_TIMEOUT))
        .as(
            () ->
                progressByJobId + " " + workers.stream().map(worker -> worker.assignments).toList())
        .isTrue();
    jobIds.forEach(this::assertPublishedOnce);

    network.runUntil(() -> false, Duration.ofSeconds(15));
    drawElement(coordinators.values()).ifPresent(SimulatedNetwork.Node::killProcess);
    new JobStateMachine(table.table, SimulatedWorker.ENDLESS_JOB_ID).abortJob("by the test");
    network.runUntil(() -> false, Duration.ofSeconds(15));
    assertThat(progressByJobId.get(SimulatedWorker.ENDLESS_JOB_ID).failure().code())
        .isEqualTo(ErrorCode.JOB_ABORTED);
    assertThat(workers).allSatisfy(worker -> assertThat(worker.assignments).isEmpty());
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void redoesNoBatchWhenTheCoordinatorDiesAfterEveryStage(int seed) {
    startCluster(seed, 1);
    pollJob(createSubmission("job", 0), false);

    long finishedStageCount = 0;
    LongSupplier stageCounter =
        () ->
            progressByJobId.values().stream()
                .flatMap(progress -> progress.stages().stream())
                .filter(stage -> stage.status() == StageProgress.Status.FINISHED)
                .count();
    while (countEndedJobs() == 0) {
      long previousCount = finishedStageCount;
      assertThat(
              network.runUntil(
                  () -> countEndedJobs() > 0 || stageCounter.getAsLong() > previousCount,
                  TERMINATION_TIMEOUT))
          .isTrue();
      finishedStageCount = stageCounter.getAsLong();
      List.copyOf(coordinators.keySet()).stream()
          .filter(Coordinator::isActive)
          .forEach(active -> coordinators.get(active).killProcess());
    }

    assertPublishedOnce("job");
    assertThat(workers.get(0).computedCount).isEqualTo(progressByJobId.get("job").batchCount());
  }

  private Optional<Coordinator> drawActiveCoordinator() {
    return drawElement(
        coordinators.keySet().stream()
            .filter(
                coordinator ->
                    coordinators.get(coordinator).isResponsive() && coordinator.isActive())
            .toList());
  }

  private SimulatedClient scheduleClient(String jobId, int index, Duration delay) {
    String sql = network.random.nextInt(8) == 0 ? "SELECT 2" : "SELECT 1";
    SimulatedClient client =
        new SimulatedClient(
            network,
            table,
            this::drawActiveCoordinator,
            new JobSubmission(
                    QueryRequest.of(jobId, TestTable.LOCATION, sql, Map.of()),
                    network.random.nextInt(3) > 0,
                    InjectedFaults.NONE)
                .withRestart(network.random.nextBoolean())
                .withSubmissionId("submission-" + index));
    boolean isAbort = network.random.nextInt(12) == 0;
    network.scheduleEvent(
        delay,
        () -> {
          client.startClient(isAbort);
          if (network.random.nextInt(8) == 0) {
            drawActiveCoordinator()
                .map(coordinators::get)
                .ifPresent(SimulatedNetwork.Node::killProcess);
          }
        });
    return client;
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void givesEachSubmissionItsOwnOutcome(int seed) {
    startCluster(seed, 1 + seed % 4);
    Map<String, List<SimulatedClient>> clientsByJobId = new TreeMap<>();
    for (String jobId : List.of("job-0", "job-1", "job-2", "job-3")) {
      Duration start = network.drawDelay(20_000);
      clientsByJobId.put(
          jobId,
          IntStream.range(0, 5)
              .mapToObj(
                  index ->
                      scheduleClient(
                          jobId, index, start.plus(network.drawDelay(100 << 2 * (index % 4)))))
              .toList());
    }
    IntStream.range(0, 10)
        .forEach(
            index ->
                network.scheduleEvent(
                    network.drawDelay((int) FAULT_DURATION.toMillis()), this::injectFault));
    network.runUntil(() -> false, FAULT_DURATION);
    coordinators.values().forEach(node -> node.requestsUntilCrash = Long.MAX_VALUE);

    assertThat(
            network.runUntil(
                () ->
                    clientsByJobId.values().stream()
                        .flatMap(List::stream)
                        .allMatch(client -> client.outcome != null),
                TERMINATION_TIMEOUT))
        .isTrue();
    network.runUntil(() -> false, Duration.ofSeconds(15));
    clientsByJobId.forEach(
        (jobId, clients) -> {
          clients.forEach(client -> client.assertOutcome(clients));
          clients.stream()
              .filter(client -> client.outcome.result() != null)
              .findFirst()
              .ifPresent(
                  client -> {
                    progressByJobId.put(jobId, client.outcome);
                    assertPublishedOnce(jobId);
                  });
        });
  }

  @Test
  void abortsJobAtItsTimeoutAcrossFailover() {
    startCluster(1, 2);
    pollJob(
        createSubmission(SimulatedWorker.ENDLESS_JOB_ID, 0)
            .withLimits(new JobLimits(60_000L, null)),
        false);
    network.scheduleEvent(
        Duration.ofSeconds(30),
        () -> List.copyOf(coordinators.values()).forEach(SimulatedNetwork.Node::killProcess));

    assertThat(network.runUntil(() -> countEndedJobs() == 1, Duration.ofSeconds(60))).isFalse();
    assertThat(network.runUntil(() -> countEndedJobs() == 1, Duration.ofSeconds(3))).isTrue();
    assertThat(progressByJobId.get(SimulatedWorker.ENDLESS_JOB_ID).failure().message())
        .contains("aborted", "--timeout of 60 s");
  }

  @Test
  void abortsJobWhoseRunningAttemptsPassItsSizeLimit() {
    startCluster(1, 1);
    pollJob(
        createSubmission(SimulatedWorker.ENDLESS_JOB_ID, 0)
            .withLimits(new JobLimits(null, 1_000_000L)),
        false);

    assertThat(network.runUntil(() -> countEndedJobs() == 1, Duration.ofSeconds(5))).isTrue();
    assertThat(progressByJobId.get(SimulatedWorker.ENDLESS_JOB_ID).failure().message())
        .contains("--max-output-size of 1 MB");
  }

  @Test
  void suspendsOnlyTheJobThatStopsEveryCoordinator() {
    startCluster(1, 0);
    List.of("fatal", "harmless").forEach(jobId -> pollJob(createSubmission(jobId, 0), false));
    network.runUntil(() -> false, Duration.ofSeconds(5));

    network.isFatalRequest = location -> location.uri().contains("/fatal/plans/");
    List.copyOf(coordinators.values()).forEach(SimulatedNetwork.Node::killProcess);
    network.runUntil(() -> countEndedJobs() == 1, TERMINATION_TIMEOUT);
    startWorker("worker");
    network.runUntil(() -> countEndedJobs() == 2, TERMINATION_TIMEOUT);

    assertThat(progressByJobId.get("fatal").failure().message())
        .contains("'fatal'", "is suspended");
    assertPublishedOnce("harmless");
  }

  /** Stops the active coordinator {@code count} times, each 3 s into its term. */
  private void stopActiveCoordinators(int count, boolean isOrderly) {
    for (int termCount = 0; termCount < count; termCount++) {
      network.runUntil(
          () -> coordinators.keySet().stream().anyMatch(Coordinator::isActive),
          TERMINATION_TIMEOUT);
      network.runUntil(() -> false, Duration.ofSeconds(3));
      Coordinator active =
          coordinators.keySet().stream().filter(Coordinator::isActive).findAny().orElseThrow();
      if (isOrderly) {
        active.close();
      }
      coordinators.get(active).killProcess();
    }
  }

  @Test
  void orderlyFailoversSuspendNoJob() {
    startCluster(1, 0);
    pollJob(createSubmission("job", 0), false);
    stopActiveCoordinators(20, true);
    startWorker("worker");
    network.runUntil(() -> countEndedJobs() == 1, TERMINATION_TIMEOUT);

    assertPublishedOnce("job");
  }

  @Test
  void abortsJobAtItsTimeoutWhileItWaitsForIsolatedRecovery() {
    startCluster(1, 0);
    pollJob(createSubmission("unlimited", 0), false);
    network.runUntil(() -> !progressByJobId.isEmpty(), TERMINATION_TIMEOUT);
    pollJob(createSubmission("limited", 0).withLimits(new JobLimits(50_000L, null)), false);

    network.scheduleEvent(
        Duration.ofSeconds(55),
        () ->
            assertThat(progressByJobId.get("limited").failure())
                .extracting(Failure::message)
                .asString()
                .contains("--timeout of 50 s"));
    stopActiveCoordinators(6, false);
    network.runUntil(() -> false, Duration.ofSeconds(60));

    assertThat(countEndedJobs()).isEqualTo(1);
  }

  @Test
  void suspendsOnlyTheJobThatStopsEveryCoordinatorAfterLoading() {
    startCluster(1, 0);
    for (String jobId : List.of("fatal", "harmless")) {
      pollJob(createSubmission(jobId, 0), false);
    }
    Predicate<Coordinator> runsFatalJob =
        coordinator ->
            coordinator.getStatus().jobs().stream()
                .map(JobStatus::progress)
                .anyMatch(
                    job ->
                        job.key().jobId().equals("fatal")
                            && job.phase() == JobProgress.Phase.RUNNING);
    for (int termCount = 0; termCount < 12; termCount++) {
      network.runUntil(
          () -> countEndedJobs() > 0 || coordinators.keySet().stream().anyMatch(runsFatalJob),
          TERMINATION_TIMEOUT);
      network.runUntil(() -> false, Duration.ofSeconds(3));
      coordinators.keySet().stream()
          .filter(runsFatalJob)
          .map(coordinators::get)
          .toList()
          .forEach(SimulatedNetwork.Node::killProcess);
    }
    network.runUntil(() -> false, Duration.ofSeconds(60));

    assertThat(countEndedJobs()).isEqualTo(1);
    assertThat(progressByJobId.get("fatal").failure().message())
        .contains("'fatal'", "is suspended", "without progress");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void limitsOnlyRestartsWithoutProgress(boolean makesProgress) {
    startCluster(1, 1);
    pollJob(createSubmission(SimulatedBackend.CHAIN_JOB_ID, 0), false);
    LongSupplier stagedCounter =
        () ->
            coordinators.keySet().stream()
                .flatMap(coordinator -> coordinator.getStatus().jobs().stream())
                .mapToLong(job -> job.progress().stagedBatchCount())
                .sum();
    for (int restartCount = 0; restartCount < 13; restartCount++) {
      int stagedCount = 4 + (makesProgress ? restartCount : 0);
      network.runUntil(
          () -> countEndedJobs() == 1 || stagedCounter.getAsLong() >= stagedCount,
          TERMINATION_TIMEOUT);
      table.store.deleteObjects(
          table.listPaths("_exchange/").stream().map(TestTable.LOCATION::resolve).toList());
      network.runUntil(
          () -> countEndedJobs() == 1 || stagedCounter.getAsLong() < 3, TERMINATION_TIMEOUT);
    }
    network.runUntil(() -> countEndedJobs() == 1, TERMINATION_TIMEOUT);

    if (makesProgress) {
      assertPublishedOnce(SimulatedBackend.CHAIN_JOB_ID);
    } else {
      assertThat(progressByJobId.get(SimulatedBackend.CHAIN_JOB_ID).failure().message())
          .contains("10 restarts");
    }
  }

  @Test
  void keepsCleanupBacklogShortDespiteStaleListings() {
    startCluster(1, 50);
    network.listingStaleness = Duration.ofSeconds(5);
    IntStream.range(0, 150)
        .forEach(
            index ->
                network.scheduleEvent(
                    Duration.ofMillis(333L * index),
                    () -> pollJob(createSubmission("job-" + index, 0), false)));
    network.runUntil(() -> false, Duration.ofSeconds(50));
    Location lease = TestTable.LOCATION.resolve("_cluster/lease");

    assertThat(
            ClusterRecord.FORMAT
                .decodeRecord(table.store.readObject(lease), lease)
                .registry()
                .uncleanedJobs())
        .hasSizeBetween(10, 35);
    network.runUntil(() -> false, Duration.ofSeconds(20));
    assertThat(countEndedJobs()).isEqualTo(150);
    assertThat(table.listPaths("_jobs/job-")).noneMatch(path -> path.contains("/fragments"));
  }
}
