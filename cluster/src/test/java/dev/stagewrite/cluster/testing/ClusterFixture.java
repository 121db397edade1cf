package dev.stagewrite.cluster.testing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.cluster.api.JobLimits;
import dev.stagewrite.cluster.api.JobProgress;
import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.cluster.catalog.TableCatalog;
import dev.stagewrite.cluster.coordinator.Coordinator;
import dev.stagewrite.cluster.coordinator.CoordinatorSettings;
import dev.stagewrite.cluster.http.ClusterAccess;
import dev.stagewrite.cluster.http.CoordinatorClient;
import dev.stagewrite.cluster.http.CoordinatorServer;
import dev.stagewrite.cluster.http.ServerSettings;
import dev.stagewrite.cluster.http.TableOperations;
import dev.stagewrite.cluster.http.UserDirectory;
import dev.stagewrite.cluster.http.WorkerServer;
import dev.stagewrite.cluster.process.CallableProcess;
import dev.stagewrite.cluster.worker.Worker;
import dev.stagewrite.cluster.worker.WorkerSettings;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Sleeper;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.catalog.Catalogs;
import dev.stagewrite.core.storage.InterceptingObjectStore;
import dev.stagewrite.core.storage.InterceptingObjectStore.Operation;
import dev.stagewrite.core.storage.LocalObjectStore;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.SnapshotFiles;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.planner.request.QueryRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.apache.iceberg.TableMetadata;

/**
 * Coordinators and workers in this process, connected over loopback, with tables in a local
 * directory.
 */
public final class ClusterFixture implements AutoCloseable {
  public static final String TOKEN = "test-token";
  public static final String READ_TOKEN = "test-read-token";
  public static final int ROWS_PER_FILE = 10;
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private final Path directory;
  private Environment environment = Environment.of(new LocalObjectStore());
  private final Deque<AutoCloseable> resources = new ArrayDeque<>();
  private final List<URI> endpoints = new ArrayList<>();
  private final AtomicInteger runningWriteCount = new AtomicInteger();
  private volatile boolean isClosed;
  private final Map<Worker, WorkerServer> workerServers = new HashMap<>();
  private final Map<Coordinator, CoordinatorServer> coordinatorServers = new HashMap<>();
  private CallableProcess.Limits planningLimits;
  private UserDirectory users = UserDirectory.EMPTY;
  private ServerSettings serverSettings =
      new ServerSettings("127.0.0.1", 0, TOKEN, READ_TOKEN, null, null);

  /** Runs before each request of one node; it can block or throw. */
  public interface RequestHook {
    void beforeRequest(InterceptingObjectStore.Operation operation, Location location);
  }

  public ClusterFixture(Path directory) {
    this.directory = directory;
    environment = environment.withWarehouse(getWarehouse());
  }

  public static void waitUntil(BooleanSupplier condition) {
    long startNanos = System.nanoTime();
    while (!condition.getAsBoolean()) {
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .as("time waited for a condition")
          .isLessThan(TIMEOUT);
      Sleeper.SYSTEM.sleep(Duration.ofMillis(10));
    }
  }

  public Environment getEnvironment() {
    return environment;
  }

  public Location getWarehouse() {
    return Location.of(directory.resolve("warehouse"));
  }

  public Table getTable(String name) {
    return Table.at(environment, getWarehouse().resolve(name));
  }

  public List<URI> getEndpoints() {
    return endpoints;
  }

  public void enableTls(Path certificate, Path privateKey) {
    serverSettings = new ServerSettings("127.0.0.1", 0, TOKEN, READ_TOKEN, certificate, privateKey);
  }

  public void useCatalogs(Catalogs catalogs) {
    environment =
        Environment.fromVariables(Map.of()).withCatalogs(catalogs).withWarehouse(getWarehouse());
  }

  public void usePlanningProcess(CallableProcess.Limits limits) {
    planningLimits = limits;
  }

  /** Sets the users of the coordinators that start later. */
  public void setUsers(UserDirectory directory) {
    users = directory;
  }

  public Coordinator startCoordinator() {
    return startCoordinator("_cluster", (operation, location) -> {});
  }

  public Coordinator startCoordinator(String stateName, RequestHook hook) {
    int port = reservePort();
    CoordinatorSettings settings =
        new CoordinatorSettings(
            createEnvironment(hook).store(),
            getWarehouse().resolve(stateName),
            "127.0.0.1:" + port,
            JobLimits.NONE);
    Coordinator coordinator =
        planningLimits == null
            ? new Coordinator(createEnvironment(hook), settings)
            : new Coordinator(
                createEnvironment(hook),
                settings,
                planningLimits,
                Map.of(Environment.WAREHOUSE_VARIABLE, getWarehouse().uri()));
    CoordinatorServer server =
        new CoordinatorServer(
            coordinator,
            new TableCatalog(environment, getWarehouse()),
            new TableOperations(
                environment, new CallableProcess.Limits(4L << 30, TIMEOUT), Map.of()),
            new ServerSettings(
                "127.0.0.1",
                port,
                TOKEN,
                READ_TOKEN,
                serverSettings.certificate(),
                serverSettings.privateKey()),
            users,
            serverSettings.certificate());
    coordinatorServers.put(coordinator, server);
    resources.push(server);
    resources.push(coordinator);
    endpoints.add(
        URI.create(
            (serverSettings.certificate() == null ? "http" : "https")
                + "://127.0.0.1:"
                + server.getPort()));
    coordinator.startElection();
    waitUntil(
        () ->
            coordinator.getActiveName() != null
                && (coordinator.isActive()
                    || !coordinator.getActiveName().equals(coordinator.getStatus().name())));
    return coordinator;
  }

  /** A bound socket that does not listen keeps the kernel from assigning its port to another. */
  private int reservePort() {
    Socket socket = new Socket();
    resources.push(socket);
    try {
      socket.setReuseAddress(true);
      socket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      return socket.getLocalPort();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Closes a coordinator's port, while it still reaches the store. */
  public void closePort(Coordinator coordinator) {
    CoordinatorServer server = coordinatorServers.remove(coordinator);
    resources.remove(server);
    server.close();
  }

  public Worker startWorker(int slotCount) {
    return startWorker(slotCount, endpoints, (operation, location) -> {});
  }

  public Worker startWorker(int slotCount, List<URI> coordinators, RequestHook hook) {
    return connectWorker(
        new Worker(createEnvironment(hook), createWorkerSettings(slotCount)), coordinators);
  }

  public Worker startWorkerWithProcesses(int slotCount) {
    return connectWorker(new Worker(createWorkerSettings(slotCount)), endpoints);
  }

  private Worker connectWorker(Worker worker, List<URI> coordinators) {
    resources.push(worker);
    WorkerServer server =
        new WorkerServer(
            worker,
            new ClusterAccess(List.copyOf(coordinators), TOKEN, serverSettings.certificate()),
            serverSettings);
    resources.push(server);
    workerServers.put(worker, server);
    waitUntil(() -> worker.getStatus().epoch() > 0);
    return worker;
  }

  /**
   * Closes a worker's connections without a drain, which is what its coordinator sees of a crash.
   */
  public void disconnectWorker(Worker worker) {
    WorkerServer server = workerServers.remove(worker);
    resources.remove(server);
    server.close();
  }

  public WorkerSettings createWorkerSettings(int slotCount) {
    return new WorkerSettings(
        "worker-" + resources.size(), slotCount, directory.resolve("scratch"), 256_000_000);
  }

  public CompletableFuture<JobProgress> startJob(JobSubmission submission) {
    return CompletableFuture.supplyAsync(
        () -> createClient().runJob(submission, progress -> {}),
        environment.parallelism().executor());
  }

  public CoordinatorClient createClient() {
    return new CoordinatorClient(
        new ClusterAccess(List.copyOf(endpoints), TOKEN, serverSettings.certificate()));
  }

  /**
   * Returns a request with one batch for each input file, whose input {@code events} has the ids
   * from 0.
   */
  public QueryRequest createRequest(String tableName, String jobId, int fileCount, String sql) {
    Path input = directory.resolve("input-" + fileCount);
    if (!Files.exists(input)) {
      try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
          Statement statement = connection.createStatement()) {
        Files.createDirectories(input);
        for (int index = 0; index < fileCount; index++) {
          statement.execute(
              String.format(
                  "COPY (SELECT range AS id, range * 7 %% 20 AS customer FROM range(%d, %d)) TO '%s/%03d.parquet'",
                  index * ROWS_PER_FILE, (index + 1) * ROWS_PER_FILE, input, index));
        }
      } catch (SQLException | IOException e) {
        throw new IllegalStateException(e);
      }
    }
    return QueryRequest.of(
            jobId,
            getWarehouse().resolve(tableName),
            sql,
            Map.of("events", List.of(Location.of(input))))
        .withBatchSizeBytes(0L);
  }

  public QueryRequest createRequest(String tableName, int fileCount) {
    return createRequest(tableName, "job", fileCount, "SELECT id FROM events");
  }

  /** Asserts that the current version holds each id of {@code fileCount} input files once. */
  public void assertAllRowsOnce(String tableName, int fileCount) {
    TableMetadata metadata = getTable(tableName).loadHead().metadata();
    List<Path> files =
        SnapshotFiles.mapDataFiles(
            environment,
            metadata,
            metadata.currentSnapshot(),
            file -> Location.parse(file.location()).toPath());
    List<Long> ids = new ArrayList<>();
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement();
        ResultSet rows =
            statement.executeQuery(
                "SELECT id FROM read_parquet(" + Sql.quoteList(files) + ") ORDER BY id")) {
      while (rows.next()) {
        ids.add(rows.getLong(1));
      }
    } catch (SQLException e) {
      throw new IllegalStateException(e);
    }
    assertThat(ids)
        .isEqualTo(LongStream.range(0, (long) fileCount * ROWS_PER_FILE).boxed().toList());
  }

  /** Counts the objects below a prefix of a table. */
  public int countObjects(String tableName, String prefix) {
    AtomicInteger count = new AtomicInteger();
    environment
        .store()
        .forEachPage(
            getWarehouse().resolve(tableName + "/" + prefix),
            ObjectStore.Depth.DESCENDANTS,
            page -> count.addAndGet(page.objects().size()));
    return count.get();
  }

  public Environment createEnvironment(RequestHook hook) {
    return Environment.of(
            new InterceptingObjectStore() {
              @Override
              protected <T> T intercept(
                  Operation operation, Location location, Function<ObjectStore, T> request) {
                hook.beforeRequest(operation, location);
                if (operation != Operation.PUT) {
                  return request.apply(environment.store());
                }
                runningWriteCount.incrementAndGet();
                try {
                  if (isClosed) {
                    throw StagewriteException.of(ErrorCode.FAILURE, "The cluster is closed");
                  }
                  return request.apply(environment.store());
                } finally {
                  runningWriteCount.decrementAndGet();
                }
              }
            })
        .withCatalogs(environment.catalogs())
        .withWarehouse(getWarehouse());
  }

  /** Threads of a closed node can outlive it, and must not write to a deleted directory. */
  @Override
  public void close() throws Exception {
    while (!resources.isEmpty()) {
      resources.pop().close();
    }
    isClosed = true;
    waitUntil(() -> runningWriteCount.get() == 0);
  }
}
