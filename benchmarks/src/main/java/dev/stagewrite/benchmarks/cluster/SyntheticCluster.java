package dev.stagewrite.benchmarks.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stagewrite.cli.local.ClusterSize;
import dev.stagewrite.cli.local.LocalCluster;
import dev.stagewrite.cli.local.Node;
import dev.stagewrite.cluster.http.CoordinatorClient;
import dev.stagewrite.core.job.JobOpener;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.storage.WriteCondition;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.SnapshotFiles;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.engine.ScratchDirectory;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.planner.request.QueryRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.TableMetadata;

/**
 * A local cluster in a temporary directory, with generated inputs of consecutive ids and a check of
 * each result.
 */
public final class SyntheticCluster implements AutoCloseable {
  /** Larger inputs repeat these files under other keys. */
  private static final int DISTINCT_FILE_COUNT = 500;

  private static final Location INPUT = Location.parse("s3://warehouse/input");
  private final Path directory = Files.createTempDirectory("stagewrite-benchmark-");
  private final LocalCluster cluster;
  private final Environment environment;
  private final Map<String, Checksum> expectedChecksums = new HashMap<>();
  private int fileCount;

  private record Checksum(long rowCount, BigInteger hashSum) {}

  /** Starts the processes. */
  public SyntheticCluster(ClusterSize size) throws IOException {
    cluster = LocalCluster.start(directory.resolve("cluster"), size);
    environment = Environment.fromVariables(cluster.getVariables());
    // An interrupted benchmark must not leave its processes running.
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
  }

  public LocalCluster getCluster() {
    return cluster;
  }

  public Environment getEnvironment() {
    return environment;
  }

  public Path getDirectory() {
    return directory;
  }

  /** Returns a new client of the coordinators. */
  public CoordinatorClient createClient() {
    return CoordinatorClient.fromVariables(cluster.getVariables()).orElseThrow();
  }

  /** Returns the coordinator that reports the active role. */
  public Optional<Node> findActiveCoordinator() {
    return cluster.getNodes("coordinator").stream()
        .filter(
            node -> {
              JsonNode health = cluster.getAdminClient().readStatus(node).health();
              return health != null && health.path("role").asText().equals("active");
            })
        .findFirst();
  }

  /** Writes the input {@code events}, with the columns {@code id} and {@code amount}. */
  public void generateInput(int inputFileCount, int rowsPerFile) throws SQLException {
    generateInput(inputFileCount, rowsPerFile, "range % 97");
  }

  /** Writes the same input with {@code amountSql}, an expression of the id {@code range}. */
  public void generateInput(int inputFileCount, int rowsPerFile, String amountSql)
      throws SQLException {
    fileCount = inputFileCount;
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement()) {
      for (int index = 0; index < Math.min(fileCount, DISTINCT_FILE_COUNT); index++) {
        statement.execute(
            String.format(
                Locale.ROOT,
                "COPY (SELECT range AS id, %s AS amount FROM range(%d, %d)) TO %s (COMPRESSION zstd, PARQUET_VERSION v2)",
                amountSql,
                (long) index * rowsPerFile,
                (index + 1L) * rowsPerFile,
                Sql.quoteLiteral(getLocalFile(index))));
      }
    }
    List<Payload> payloads =
        IntStream.range(0, Math.min(fileCount, DISTINCT_FILE_COUNT))
            .mapToObj(index -> Payload.ofFile(getLocalFile(index)))
            .toList();
    environment
        .parallelism()
        .forEachIndex(
            fileCount,
            index ->
                environment
                    .store()
                    .putObject(
                        INPUT.resolve(String.format(Locale.ROOT, "%07d.parquet", index)),
                        payloads.get(index % DISTINCT_FILE_COUNT),
                        WriteCondition.NONE));
  }

  /** Returns the local copy of an input file. */
  public Path getLocalFile(int index) {
    return directory.resolve(index % DISTINCT_FILE_COUNT + ".parquet");
  }

  /**
   * Returns a request under a new job id with one batch for each input file. {@code sql} is
   * row-local and returns the column {@code id}.
   */
  public QueryRequest createRequest(String tableName, String sql) {
    return QueryRequest.of(
            JobOpener.generateJobId(),
            Location.parse("s3://warehouse/" + tableName),
            sql,
            Map.of("events", List.of(INPUT)))
        .withBatchSizeBytes(0L);
  }

  /**
   * Reads the current version of the request's table, and compares its rows with those of one plain
   * DuckDB instance.
   */
  public void checkResult(QueryRequest request) throws SQLException {
    if (!expectedChecksums.containsKey(request.sql())) {
      expectedChecksums.put(request.sql(), computeExpectedChecksum(request.sql()));
    }
    TableMetadata metadata = Table.at(environment, request.table()).loadHead().metadata();
    Path copies = directory.resolve("result");
    Checksum actual =
        computeChecksum(
            environment
                .parallelism()
                .map(
                    SnapshotFiles.mapDataFiles(
                        environment, metadata, metadata.currentSnapshot(), DataFile::location),
                    uri -> copyFile(Location.parse(uri), copies)),
            "FROM events");
    ScratchDirectory.deleteRecursively(copies);
    if (!actual.equals(expectedChecksums.get(request.sql()))) {
      throw new IllegalStateException(
          "Table "
              + request.table()
              + " has row count and checksum "
              + actual
              + "; expected "
              + expectedChecksums.get(request.sql()));
    }
  }

  /** Runs the row-local {@code sql} once for all whole repetitions of the distinct files. */
  private Checksum computeExpectedChecksum(String sql) throws SQLException {
    List<Path> files =
        IntStream.range(0, Math.min(fileCount, DISTINCT_FILE_COUNT))
            .mapToObj(this::getLocalFile)
            .toList();
    int repetitionCount = fileCount / files.size();
    Checksum repeated = computeChecksum(files, sql);
    Checksum remainder = computeChecksum(files.subList(0, fileCount % files.size()), sql);
    return new Checksum(
        repeated.rowCount() * repetitionCount + remainder.rowCount(),
        repeated.hashSum().multiply(BigInteger.valueOf(repetitionCount)).add(remainder.hashSum()));
  }

  private Path copyFile(Location source, Path targetDirectory) {
    try {
      return Files.write(
          Files.createDirectories(targetDirectory).resolve(source.getName()),
          environment.store().readObject(source));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Returns the row count and the sum of the id hashes of {@code sql}, with {@code files} as its
   * input.
   */
  private static Checksum computeChecksum(List<Path> files, String sql) throws SQLException {
    if (files.isEmpty()) {
      return new Checksum(0, BigInteger.ZERO);
    }
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement();
        ResultSet result =
            statement.executeQuery(
                "WITH events AS (FROM read_parquet("
                    + Sql.quoteList(files)
                    + ")) SELECT count(*), sum(hash(id)) FROM ("
                    + sql
                    + ")")) {
      result.next();
      return new Checksum(result.getLong(1), new BigInteger(result.getString(2)));
    }
  }

  /** Returns the CPU seconds that the running processes of a role and their children have used. */
  public double sumCpuSeconds(String role) {
    return cluster.getNodes(role).stream()
        .flatMap(node -> node.findProcess().stream())
        .flatMap(process -> Stream.concat(Stream.of(process), process.descendants()))
        .mapToDouble(
            process ->
                (double) process.info().totalCpuDuration().orElse(Duration.ZERO).toMillis() / 1000)
        .sum();
  }

  /** Returns the value below which {@code fraction} of {@code samples} lie. */
  public static double getQuantile(Collection<Double> samples, double fraction) {
    return samples.stream()
        .sorted()
        .skip(Math.min(samples.size() - 1, (long) (samples.size() * fraction)))
        .findFirst()
        .orElseThrow();
  }

  /** Formats the median and the range of durations in seconds. */
  public static String formatSeconds(Collection<Double> samples) {
    return String.format(
        Locale.ROOT,
        "median %.3f s (%.3f to %.3f)",
        getQuantile(samples, 0.5),
        Collections.min(samples),
        Collections.max(samples));
  }

  @Override
  public synchronized void close() {
    cluster.close();
    ScratchDirectory.deleteRecursively(directory);
  }
}
