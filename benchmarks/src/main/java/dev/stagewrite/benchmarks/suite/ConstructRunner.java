package dev.stagewrite.benchmarks.suite;

import static java.util.stream.Collectors.joining;

import dev.stagewrite.benchmarks.cluster.SyntheticCluster;
import dev.stagewrite.cli.local.Node;
import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.storage.WriteCondition;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.planner.request.IncrementalMode;
import dev.stagewrite.planner.request.QueryRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.DoubleSupplier;
import java.util.stream.IntStream;

/** Times queries over one generated input, {@code events}, as a job and in plain DuckDB. */
public final class ConstructRunner {
  private static final int FILE_COUNT = 10;
  private static final String EVENTS_SQL =
      """
      SELECT range AS id, (CASE WHEN hash(range) %% 100 < %d THEN 0 ELSE hash(range, 1) %% %d END)::BIGINT AS customer,
        (hash(range, 2) %% 50)::INTEGER AS depot, (hash(range, 3) %% 100000)::INTEGER AS amount,
        (hash(range, 4) %% 100000 / 100)::DECIMAL(9, 2) AS fee, (1 + hash(range, 5) %% 30)::INTEGER AS day_count
      FROM range(%d, %d)""";

  private final SyntheticCluster cluster;
  private final Environment environment;
  private final Duration timeout;
  private final Path directory;
  private final Location root;

  /** The elapsed time of a run, and the CPU time of its processes without the store. */
  public record Timing(double wallSeconds, double cpuSeconds) {}

  /** The timings of one query, whose rows were equal. */
  public record Comparison(Timing job, Timing plain) {}

  @FunctionalInterface
  private interface Action {
    void run() throws IOException, InterruptedException;
  }

  /**
   * Writes {@code rowCount} rows, and a last file with 0.3% more. One customer has {@code
   * hotPercent} of them, and each other about 100 rows at most.
   */
  public ConstructRunner(SyntheticCluster cluster, long rowCount, int hotPercent, Duration timeout)
      throws IOException {
    this.cluster = cluster;
    this.timeout = timeout;
    environment = cluster.getEnvironment();
    directory = Files.createTempDirectory(cluster.getDirectory(), "events-");
    root = Location.parse("s3://warehouse").resolve(environment.generateUuid());
    try (PlainDuckDb database = new PlainDuckDb()) {
      for (int index = 0; index <= FILE_COUNT; index++) {
        long start = rowCount * index / FILE_COUNT;
        long end = index < FILE_COUNT ? start + rowCount / FILE_COUNT : start + rowCount * 3 / 1000;
        Path file = directory.resolve(index + ".parquet");
        database.execute(
            formatCopy(EVENTS_SQL.formatted(hotPercent, rowCount / 100, start, end), file));
        environment
            .store()
            .putObject(getInputFile(index), Payload.ofFile(file), WriteCondition.NONE);
      }
    }
  }

  /** Returns the SQL of each construct by its name. */
  public static Map<String, String> readQueries() {
    String values =
        IntStream.range(0, 5000).mapToObj(index -> "" + index * 7).collect(joining(","));
    Map<String, String> queries = new LinkedHashMap<>();
    for (String section :
        SqlResources.readSql("workload/constructs").substring(3).split("\n-- ", -1)) {
      String[] parts = section.split("\n", 2);
      queries.put(parts[0], parts[1].replace("$values", values));
    }
    return queries;
  }

  /**
   * Runs a query both ways, and checks the job's rows. Where DuckDB's own plan is quadratic, {@code
   * statements} has a second, equivalent query for it. If {@code isRefresh}, the job is
   * incremental, and follows an untimed one without the last file.
   */
  public Comparison compareQuery(String statements, boolean isRefresh)
      throws IOException, InterruptedException {
    String[] texts = statements.split(";", -1);
    String sql = texts[0];
    Path outputDirectory = Files.createTempDirectory(cluster.getDirectory(), "plain-");
    Path expectedFile = outputDirectory.resolve("expected.parquet");
    Timing plain;
    try (PlainDuckDb database = new PlainDuckDb()) {
      database.execute(
          "CREATE VIEW events AS FROM " + Sql.quoteLiteral(directory.resolve("*.parquet")));
      plain =
          timeAction(
              () ->
                  ProcessHandle.current().info().totalCpuDuration().orElseThrow().toMillis() / 1e3,
              () -> database.execute(formatCopy(texts[texts.length - 1], expectedFile), timeout));
    }
    Location table = root.resolve(environment.generateUuid());
    if (isRefresh) {
      runJob(createRequest(sql, table, FILE_COUNT).withIncremental(IncrementalMode.AUTOMATIC));
    }
    QueryRequest request =
        createRequest(sql, table, FILE_COUNT + 1)
            .withIncremental(isRefresh ? IncrementalMode.AUTOMATIC : null);
    List<ProcessHandle> processes =
        cluster.getCluster().getNodes().stream()
            .filter(node -> !node.role().equals("store"))
            .flatMap(node -> node.findProcess().stream())
            .toList();
    Timing job = timeAction(() -> SuiteRunner.sumCpuSeconds(processes), () -> runJob(request));
    new ResultChecker(
            environment,
            "FROM expected",
            Map.of("expected", List.of(Location.of(expectedFile))),
            outputDirectory)
        .checkAndDeleteFiles(Table.at(environment, table).loadHead().metadata());
    Files.delete(expectedFile);
    return new Comparison(job, plain);
  }

  private Location getInputFile(int index) {
    return root.resolve("events/" + index + ".parquet");
  }

  private QueryRequest createRequest(String sql, Location table, int fileCount) {
    return QueryRequest.of(
        environment.generateUuid(),
        table,
        sql,
        Map.of("events", IntStream.range(0, fileCount).mapToObj(this::getInputFile).toList()));
  }

  private void runJob(QueryRequest request) throws IOException, InterruptedException {
    JobSubmission submission = JobSubmission.of(request);
    try {
      CompletableFuture.supplyAsync(() -> cluster.createClient().runJob(submission, update -> {}))
          .get(timeout.toSeconds(), TimeUnit.SECONDS);
    } catch (TimeoutException e) {
      cluster.createClient().abortJob(submission.toKey());
      // A join that DuckDB cannot interrupt would count in the next run.
      for (Node worker : cluster.getCluster().getNodes("worker")) {
        ProcessHandle process = worker.findProcess().orElseThrow();
        process.descendants().forEach(ProcessHandle::destroyForcibly);
        process.destroyForcibly();
        process.onExit().join();
      }
      cluster.getCluster().startMissingNodes();
      throw new IOException("The job exceeded the timeout of " + timeout.toSeconds() + " s", e);
    } catch (ExecutionException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  private static Timing timeAction(DoubleSupplier cpuSeconds, Action action)
      throws IOException, InterruptedException {
    double startCpuSeconds = cpuSeconds.getAsDouble();
    long startNanos = System.nanoTime();
    action.run();
    return new Timing(
        (System.nanoTime() - startNanos) / 1e9, cpuSeconds.getAsDouble() - startCpuSeconds);
  }

  private static String formatCopy(String sql, Path file) {
    return "COPY (" + sql + "\n) TO " + Sql.quoteLiteral(file) + " (COMPRESSION zstd)";
  }
}
