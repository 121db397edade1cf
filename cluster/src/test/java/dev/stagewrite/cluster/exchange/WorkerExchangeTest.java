package dev.stagewrite.cluster.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.cluster.api.InjectedFaults;
import dev.stagewrite.cluster.api.JobProgress;
import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.cluster.api.ReplayCause;
import dev.stagewrite.cluster.coordinator.Coordinator;
import dev.stagewrite.cluster.http.ClusterAccess;
import dev.stagewrite.cluster.http.ExchangeServer;
import dev.stagewrite.cluster.http.ServerSettings;
import dev.stagewrite.cluster.http.WorkerServer;
import dev.stagewrite.cluster.testing.ClusterFixture;
import dev.stagewrite.cluster.worker.EvictionReporter;
import dev.stagewrite.cluster.worker.Worker;
import dev.stagewrite.cluster.worker.WorkerDrain;
import dev.stagewrite.cluster.worker.WorkerSettings;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.exchange.ExchangeDirectory;
import dev.stagewrite.core.exchange.ExchangeMode;
import dev.stagewrite.core.exchange.ExchangeStorage;
import dev.stagewrite.core.exchange.LossUpdate;
import dev.stagewrite.core.maintenance.ExchangeEvictor;
import dev.stagewrite.core.storage.InterceptingObjectStore;
import dev.stagewrite.core.storage.InterceptingObjectStore.Operation;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.testing.TestCertificate;
import dev.stagewrite.plan.SizingSettings;
import dev.stagewrite.planner.request.QueryRequest;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Jobs whose exchange data is on the disks of two workers. */
class WorkerExchangeTest {
  private static final int FILE_COUNT = 4;

  private final List<ExchangeServer> servers = new ArrayList<>();
  private final List<WorkerDrain> drains = new ArrayList<>();
  private final List<EvictionReporter> reporters = new ArrayList<>();
  private final List<ExchangeStorage> storages = new ArrayList<>();
  private Coordinator coordinator;
  private final Deque<AutoCloseable> resources = new ArrayDeque<>();
  private final Set<Location> storedExchangeObjects = ConcurrentHashMap.newKeySet();
  private final Set<InterceptingObjectStore.Operation> hintOperations =
      ConcurrentHashMap.newKeySet();
  private final Queue<String> workerRequests = new ConcurrentLinkedQueue<>();
  private volatile Consumer<Location> beforeCoordinatorWrite = location -> {};
  private volatile Consumer<Location> beforeWorkerRequest = location -> {};
  private volatile boolean hasReadFromStore;
  private boolean hasSeparateStoreNodes;
  private String amountSql = "amount";
  private String eventsSql = "events";
  private long batchSizeBytes = 300_000;
  private volatile int interceptedStageIndex = 1;
  private volatile Runnable beforeSecondStage = () -> {};
  @TempDir private Path directory;
  private ClusterFixture cluster;
  private Path certificate;
  private Path privateKey;

  @BeforeEach
  void startCoordinator() {
    cluster = new ClusterFixture(directory);
    resources.push(cluster);
    coordinator =
        cluster.startCoordinator(
            "_cluster",
            (operation, location) -> {
              if (operation == InterceptingObjectStore.Operation.PUT) {
                beforeCoordinatorWrite.accept(location);
              }
              if (operation == InterceptingObjectStore.Operation.PUT
                  && location.uri().contains("/stages/" + interceptedStageIndex + "-")) {
                beforeSecondStage.run();
              }
            });
  }

  @AfterEach
  void stopNodes() throws Exception {
    while (!resources.isEmpty()) {
      resources.pop().close();
    }
  }

  @Test
  void exchangeOverTlsBypassesTheStoreAndIsDeletedAfterTheJob() throws Exception {
    certificate = directory.resolve("worker.pem");
    privateKey = directory.resolve("worker.key");
    TestCertificate.writeFiles(certificate, privateKey);
    startWorker(ClusterFixture.TOKEN);
    startWorker(ClusterFixture.TOKEN);
    AtomicBoolean usedBothDisks = new AtomicBoolean();
    beforeSecondStage = () -> usedBothDisks.set(!listDisk(0).isEmpty() && !listDisk(1).isEmpty());
    runJob();
    assertThat(usedBothDisks).isTrue();
    assertThat(storedExchangeObjects).isEmpty();
    ClusterFixture.waitUntil(() -> listDisk(0).isEmpty() && listDisk(1).isEmpty());
  }

  @Test
  void consumersWaitUntilTheCoordinatorHasStoredTheIndex() throws Exception {
    startWorker(ClusterFixture.TOKEN);
    startWorker(ClusterFixture.TOKEN);
    AtomicInteger writeCount = new AtomicInteger();
    AtomicBoolean hasReadEarly = new AtomicBoolean();
    beforeCoordinatorWrite =
        location -> {
          if (location.getName().equals("index-0") && writeCount.incrementAndGet() <= 6) {
            throw StagewriteException.of(ErrorCode.STORE_UNAVAILABLE, "Injected outage");
          }
        };
    beforeWorkerRequest =
        location -> {
          if (location.getName().equals("index-0") && writeCount.get() <= 6) {
            hasReadEarly.set(true);
          }
        };

    runJob();

    assertThat(hasReadEarly).isFalse();
    assertThat(writeCount).hasValue(7);
    assertThat(workerRequests).doesNotContain("PUT index-0");
  }

  @Test
  void onlyTheCoordinatorRebuildsADeletedIndex() throws Exception {
    startWorker(ClusterFixture.TOKEN);
    startWorker(ClusterFixture.TOKEN);
    AtomicInteger writeCount = new AtomicInteger();
    AtomicBoolean isDeleted = new AtomicBoolean();
    beforeCoordinatorWrite =
        location -> writeCount.addAndGet(location.getName().equals("index-0") ? 1 : 0);
    beforeWorkerRequest =
        location -> {
          synchronized (isDeleted) {
            if (location.getName().equals("index-0") && !isDeleted.getAndSet(true)) {
              cluster.getEnvironment().store().deleteObjects(List.of(location));
            }
          }
        };

    runJob();

    assertThat(writeCount).hasValue(2);
    assertThat(workerRequests).doesNotContain("PUT index-0");
  }

  @Test
  void workersDoNotPollTheStoreForAStageOfARunningJob() throws Exception {
    startWorker(ClusterFixture.TOKEN);
    startWorker(ClusterFixture.TOKEN);
    List<String> requests = new CopyOnWriteArrayList<>();
    beforeSecondStage =
        () -> {
          // The second deletion follows a whole pass over the stages.
          servers.forEach(this::awaitDeletionOfUnknownStage);
          servers.forEach(this::awaitDeletionOfUnknownStage);
          requests.addAll(workerRequests);
        };

    runJob();

    assertThat(requests)
        .isNotEmpty()
        .doesNotContain("HEAD released")
        .noneMatch(text -> text.contains("unreachable"));
    ClusterFixture.waitUntil(() -> listDisk(0).isEmpty() && listDisk(1).isEmpty());
  }

  private void awaitDeletionOfUnknownStage(ExchangeServer server) {
    Path stage = server.getDirectory().getRoot().resolve("unknown");
    try {
      Path prepared = Files.createTempDirectory(directory, "stage");
      Files.write(
          prepared.resolve("stage.json"),
          Json.encodeValue(
              new ExchangeDirectory.Owner(cluster.getWarehouse().resolve("other"), "job", 0, 1)));
      Files.move(prepared, stage);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    ClusterFixture.waitUntil(() -> Files.notExists(stage));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void storedObjectsOfALostWorkerAreReadOnce(boolean isDrained) throws Exception {
    WorkerServer connection = startWorker(ClusterFixture.TOKEN);
    for (int index = 0; index < 3; index++) {
      startWorker(ClusterFixture.TOKEN);
    }
    amountSql = isDrained ? "amount" : "amount + (random() * 9)::INT";
    beforeSecondStage =
        () -> {
          beforeSecondStage = () -> {};
          if (isDrained) {
            drains.get(0).drainWorker(Duration.ofMinutes(1));
          }
          connection.close();
          servers.get(0).close();
          // The workers must also agree on the adopters, which a new term announces late.
          for (ExchangeStorage storage : storages.subList(1, storages.size())) {
            ClusterFixture.waitUntil(() -> storage.hasLostWorkers() && storage.hasAdopters());
          }
        };

    runJob();

    assertThat(
            storedExchangeObjects.stream()
                .map(
                    object ->
                        Collections.frequency(workerRequests, "READ_RANGE " + object.getName())))
        .contains(1)
        .allMatch(count -> count <= 1);
    assertThat(workerRequests).noneMatch(text -> text.contains("unreachable"));
    ClusterFixture.waitUntil(
        () -> IntStream.range(1, servers.size()).allMatch(index -> listDisk(index).isEmpty()));
  }

  @Test
  void recomputesTheDataOfALostDisk() throws Exception {
    startWorker(ClusterFixture.TOKEN);
    startWorker(ClusterFixture.TOKEN);
    beforeSecondStage = servers.get(0)::close;
    runJob();
    assertThat(storedExchangeObjects).isNotEmpty().noneMatch(ExchangeStorage::hasSingleCopy);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void workerThatIsLostAfterTheMergeCostsNoRecomputation(int lossStageIndex) throws Exception {
    System.setProperty(SizingSettings.SIZE_SCALE_PROPERTY, "1000000000");
    resources.push(() -> System.clearProperty(SizingSettings.SIZE_SCALE_PROPERTY));
    WorkerServer connection = startWorker(ClusterFixture.TOKEN);
    startWorker(ClusterFixture.TOKEN);
    interceptedStageIndex = lossStageIndex;
    beforeSecondStage =
        () -> {
          connection.close();
          servers.get(0).close();
        };
    runJob();

    assertThat(hintOperations.contains(InterceptingObjectStore.Operation.PUT))
        .isEqualTo(lossStageIndex == 1);
    assertThat(storedExchangeObjects).isNotEmpty().noneMatch(ExchangeStorage::hasSingleCopy);
  }

  @ParameterizedTest
  @CsvSource({"false, ''", "true, ''", "true, 0", "true, 1", "false, 01", "true, 01"})
  void mergedObjectIsRecomputedOnlyIfItsWorkerAndBothSingleCopiesAreLost(
      boolean isWorkerLost, String lostCopyIndexes) throws Exception {
    System.setProperty(SizingSettings.MERGE_THRESHOLD_PROPERTY, "1");
    resources.push(() -> System.clearProperty(SizingSettings.MERGE_THRESHOLD_PROPERTY));
    hasSeparateStoreNodes = true;
    batchSizeBytes = 700_000;
    WorkerServer connection = startWorker(ClusterFixture.TOKEN);
    startWorker(ClusterFixture.TOKEN);
    List<List<Location>> pairs = new CopyOnWriteArrayList<>();
    interceptedStageIndex = 2;
    beforeSecondStage =
        () -> {
          storedExchangeObjects.stream()
              .map(ExchangeStorage::listStoredCopies)
              .filter(copies -> copies.size() == 2)
              .forEach(pairs::add);
          for (int copyIndex : lostCopyIndexes.chars().map(Character::getNumericValue).toArray()) {
            cluster
                .getEnvironment()
                .store()
                .deleteObjects(pairs.stream().map(copies -> copies.get(copyIndex)).toList());
          }
          if (isWorkerLost) {
            connection.close();
            servers.get(0).close();
          }
        };

    runJob();

    assertThat(pairs).isNotEmpty();
    assertThat(hasReadFromStore).isEqualTo(isWorkerLost);
    assertThat(hintOperations.contains(InterceptingObjectStore.Operation.PUT))
        .isEqualTo(isWorkerLost && lostCopyIndexes.length() == 2);
  }

  @Test
  void replacesTheDataOfALostWorkerOnAnotherDisk() throws Exception {
    WorkerServer connection = startWorker(ClusterFixture.TOKEN);
    startWorker(ClusterFixture.TOKEN);
    beforeSecondStage =
        () -> {
          connection.close();
          servers.get(0).close();
        };

    runJob();

    assertThat(hintOperations)
        .contains(InterceptingObjectStore.Operation.PUT)
        .doesNotContain(InterceptingObjectStore.Operation.GET);
    assertThat(storedExchangeObjects).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recomputesNothingOfADrainedWorker(boolean hasFailover) throws Exception {
    cluster.startCoordinator();
    WorkerServer connection = startWorker(ClusterFixture.TOKEN);
    startWorker(ClusterFixture.TOKEN);
    beforeSecondStage =
        () -> {
          beforeSecondStage = () -> {};
          drains.get(0).drainWorker(Duration.ofMinutes(1));
          connection.close();
          servers.get(0).close();
          if (hasFailover) {
            coordinator.close();
          }
        };

    JobProgress progress = runJob();

    assertThat(storedExchangeObjects).isNotEmpty();
    assertThat(hasReadFromStore).isTrue();
    assertThat(hintOperations).isEmpty();
    assertThat(progress.replayCountsByCause()).doesNotContainKey(ReplayCause.RECOVERY);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readsEvictedObjectsFromTheStore(boolean isWorkerKilled) throws Exception {
    WorkerServer connection = startWorker(ClusterFixture.TOKEN);
    startWorker(ClusterFixture.TOKEN);
    beforeSecondStage =
        () -> {
          for (ExchangeServer server : servers) {
            server.getDirectory().addReservedBytes(Long.MAX_VALUE / 2);
            new ExchangeEvictor(cluster.getEnvironment(), server.getDirectory()).evictObjects();
          }
          assertThat(sumDiskBytes()).isLessThan(10_000);
          if (isWorkerKilled) {
            reporters.get(0).reportEvictions();
            connection.close();
            servers.get(0).close();
          }
        };

    JobProgress progress = runJob();

    assertThat(hintOperations).isEmpty();
    assertThat(progress.replayCountsByCause()).doesNotContainKey(ReplayCause.RECOVERY);
  }

  @ParameterizedTest
  @CsvSource({"a, false", "a a.cached b, false", "a b, true"})
  void repeatedLossesReplicateOnlyTheSecondExchange(String lostIds, boolean isReplicated)
      throws Exception {
    startWorker(ClusterFixture.TOKEN);
    startWorker(ClusterFixture.TOKEN);
    eventsSql = "(SELECT a.id, b.amount FROM events a JOIN events b ON a.amount = b.amount)";
    batchSizeBytes = 700_000;
    interceptedStageIndex = 2;
    beforeSecondStage =
        () ->
            storages.forEach(
                storage ->
                    storage.applyUpdate(new LossUpdate(Set.of(lostIds.split(" ", -1)), List.of())));

    runJob();

    assertThat(
            storedExchangeObjects.stream()
                .map(location -> location.uri().replaceFirst(".*/_exchange/job/(\\d+)-.*", "$1"))
                .distinct())
        .containsExactlyElementsOf(isReplicated ? List.of("2") : List.of());
  }

  private long sumDiskBytes() {
    return servers.stream()
        .flatMap(server -> Stream.of(server.getDirectory().getRoot().toFile().listFiles()))
        .flatMap(stage -> Stream.of(stage.listFiles()))
        .mapToLong(File::length)
        .sum();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void irreproducibleDataIsReadFromTheStoreOnlyIfItsCachedCopyIsLost(boolean isDiskLost)
      throws Exception {
    startWorker(ClusterFixture.TOKEN);
    startWorker(ClusterFixture.TOKEN);
    amountSql = "amount + (random() * 9)::INT";
    if (isDiskLost) {
      beforeSecondStage = servers.get(0)::close;
    }

    runJob();

    assertThat(storedExchangeObjects).isNotEmpty().noneMatch(ExchangeStorage::hasSingleCopy);
    assertThat(hintOperations).isEmpty();
    assertThat(hasReadFromStore).isEqualTo(isDiskLost);
  }

  @Test
  void workerThatOthersCannotReadTurnsToTheStore() throws Exception {
    startWorker("another-token");
    startWorker(ClusterFixture.TOKEN);
    cluster
        .createClient()
        .runJob(
            new JobSubmission(createRequest("first"), false, InjectedFaults.NONE), update -> {});
    ClusterFixture.waitUntil(() -> listDisk(0).contains("suspended"));
    storedExchangeObjects.clear();
    runJob();
    assertThat(storedExchangeObjects).isNotEmpty().allMatch(ExchangeStorage::hasSingleCopy);
  }

  private List<String> listDisk(int workerIndex) {
    return List.of(
        new File(servers.get(workerIndex).toSettings(ExchangeMode.WORKERS).directory()).list());
  }

  private WorkerServer startWorker(String acceptedToken) {
    String host = "127.0.0.1";
    Environment environment =
        Environment.of(
            new InterceptingObjectStore() {
              @Override
              protected <T> T intercept(
                  Operation operation, Location location, Function<ObjectStore, T> request) {
                workerRequests.add(operation + " " + location.getName());
                beforeWorkerRequest.accept(location);
                if (operation == Operation.PUT
                    && location.uri().matches(".*/_exchange/.*/\\d+-[^/]+")) {
                  storedExchangeObjects.add(location);
                }
                if (location.getName().startsWith("hint-")) {
                  hintOperations.add(operation);
                }
                if (operation != Operation.PUT && storedExchangeObjects.contains(location)) {
                  hasReadFromStore = true;
                }
                return request.apply(cluster.getEnvironment().store());
              }

              @Override
              public boolean hasSeparateNodes(Location first, Location second) {
                return hasSeparateStoreNodes;
              }
            });
    ExchangeServer server =
        new ExchangeServer(
            environment,
            new ServerSettings(host, 0, acceptedToken, null, certificate, privateKey),
            host,
            directory);
    servers.add(server);
    resources.push(server);
    storages.add(
        ExchangeStorage.fromVariables(
            server.toSettings(ExchangeMode.WORKERS),
            Map.of(
                "STAGEWRITE_TOKEN",
                ClusterFixture.TOKEN,
                "STAGEWRITE_TLS_CA",
                Objects.toString(certificate, ""))));
    Worker worker =
        new Worker(
            environment.withExchange(storages.get(storages.size() - 1)),
            new WorkerSettings("worker" + servers.size(), 1, directory, 500_000_000));
    resources.push(worker);
    worker.forwardRetentions(server.getRetentions());
    reporters.add(new EvictionReporter(worker, server.getDirectory()));
    resources.push(reporters.get(reporters.size() - 1));
    drains.add(new WorkerDrain(worker, new ExchangeEvictor(environment, server.getDirectory())));
    WorkerServer connection =
        new WorkerServer(
            worker,
            new ClusterAccess(cluster.getEndpoints(), ClusterFixture.TOKEN, null),
            new ServerSettings(host, 0, ClusterFixture.TOKEN, null, null, null));
    resources.push(connection);
    ClusterFixture.waitUntil(() -> worker.getStatus().epoch() > 0);
    return connection;
  }

  private JobProgress runJob() throws Exception {
    JobProgress progress =
        cluster.createClient().runJob(JobSubmission.of(createRequest("job")), update -> {});
    cluster.assertAllRowsOnce("result", FILE_COUNT * 1000);
    return progress;
  }

  /** Each id has one row in each file, and appears in the result only if all of them meet. */
  private QueryRequest createRequest(String jobId) throws IOException, SQLException {
    Path input = Files.createDirectory(directory.resolve("input-" + jobId));
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement()) {
      for (int index = 0; index < FILE_COUNT; index++) {
        statement.execute(
            "COPY (SELECT range AS id, (hash(range, %d) >> 1)::BIGINT AS amount FROM range(%d) ORDER BY amount) TO '%s/%d.parquet'"
                .formatted(index, FILE_COUNT * 1000 * ClusterFixture.ROWS_PER_FILE, input, index));
      }
    }
    return QueryRequest.of(
            jobId,
            cluster.getWarehouse().resolve("result"),
            "SELECT id FROM (SELECT id, "
                + amountSql
                + " AS amount FROM "
                + eventsSql
                + ") GROUP BY id HAVING median(amount) > 0 AND count(*) = "
                + FILE_COUNT,
            Map.of("events", List.of(Location.of(input))))
        .withBatchSizeBytes(batchSizeBytes)
        .withBroadcastLimitBytes(0L);
  }
}
