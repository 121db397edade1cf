package dev.stagewrite.benchmarks.suite;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.cluster.http.CoordinatorClient;
import dev.stagewrite.core.Digests;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.SnapshotFiles;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.engine.ScratchDirectory;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.planner.request.QueryRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.StringJoiner;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/**
 * Compares tables with the result of the unsplit query in a plain DuckDB. If the inputs are not
 * local files, it compares them with the first table that it checks.
 */
public final class ResultChecker {
  private static final int DOWNLOAD_CONCURRENCY = 8;
  private static final int FILES_PER_DOWNLOAD = 64;

  /** The store frees deleted files in the background, which would stall the next run's writes. */
  private static final long DELETED_BYTES_PER_MILLISECOND = 500_000;

  private final Environment environment;
  private final String checksumQuery;
  private final Checksum emptyChecksum;
  private final boolean hasLocalInputs;
  private @Nullable Checksum expectedChecksum;

  /** What a checked table held. */
  public record Output(long rowCount, int fileCount, long sizeBytes, long medianFileSizeBytes) {}

  /**
   * Computes the expected result, unless {@code cacheDirectory} holds it.
   *
   * @param inputs the Parquet file or the prefix of each input
   */
  public ResultChecker(
      Environment environment, String sql, Map<String, List<Location>> inputs, Path cacheDirectory)
      throws IOException {
    this.environment = environment;
    try (PlainDuckDb database = new PlainDuckDb()) {
      boolean hasAllRows = true;
      for (Map.Entry<String, List<Location>> input : inputs.entrySet()) {
        hasAllRows &= createView(database, input.getKey(), input.getValue().get(0));
      }
      hasLocalInputs = hasAllRows;
      checksumQuery = formatChecksumQuery(database.queryRows("DESCRIBE " + sql));
      emptyChecksum = Checksum.parse(computeChecksum(database, "FROM (" + sql + "\n) LIMIT 0"));
      if (hasAllRows) {
        String key =
            checksumQuery
                + sql
                + (sql.contains("current_date") ? LocalDate.now(ZoneOffset.UTC) : "");
        Path file =
            Files.createDirectories(cacheDirectory)
                .resolve(Digests.computeSha256(key.getBytes(UTF_8)));
        if (!Files.exists(file)) {
          Files.write(file, computeChecksum(database, sql));
        }
        expectedChecksum = Checksum.parse(Files.readAllLines(file));
      }
    }
  }

  /** Returns false if the view has only the input's first file, which gives its columns. */
  private boolean createView(PlainDuckDb database, String name, Location input) throws IOException {
    boolean isLocal = !input.uri().startsWith("s3:");
    Path path = isLocal ? input.toPath() : database.getDirectory().resolve(name);
    if (!isLocal) {
      downloadFile(input.resolve("000000.parquet"), path);
    }
    database.execute("CREATE VIEW " + name + " AS " + formatScan(path));
    return isLocal;
  }

  /** Columns are matched by position and cast, because engines choose different names and types. */
  private static String formatChecksumQuery(List<List<String>> columns) {
    StringJoiner rowHash = new StringJoiner(", ", "hash(", ")").add("0");
    List<String> approximateValues = new ArrayList<>();
    for (int index = 0; index < columns.size(); index++) {
      String type = columns.get(index).get(1);
      String value = "#" + (index + 1) + "::" + type;
      if (type.equals("DOUBLE")) {
        approximateValues.add(value);
      } else if (!columns.get(index).get(0).equals("loaded_at")) { // Holds the time of the run.
        rowHash.add(value);
      }
    }
    StringJoiner query = new StringJoiner(", ", "SELECT count(*), ", " FROM checked_rows");
    query.add("coalesce(sum(" + rowHash + "), 0)");
    approximateValues.forEach(
        value -> query.add("coalesce(sum(" + value + " * (1 + " + rowHash + " % 16)), 0)"));
    return query.toString();
  }

  private List<String> computeChecksum(PlainDuckDb database, String rowsSql) throws IOException {
    return database.queryRows("WITH checked_rows AS (" + rowsSql + "\n) " + checksumQuery).get(0);
  }

  /** Checks the current snapshot of a table, then deletes its data files to free the disk. */
  public Output checkAndDeleteFiles(TableMetadata metadata) throws IOException {
    List<DataFile> files =
        SnapshotFiles.mapDataFiles(
            environment, metadata, metadata.currentSnapshot(), DataFile::copyWithoutStats);
    List<Location> locations = files.stream().map(file -> Location.parse(file.location())).toList();
    Optional<CoordinatorClient> client = CoordinatorClient.fromVariables(System.getenv());
    Checksum checksum =
        hasLocalInputs || client.isEmpty() || locations.isEmpty()
            ? checkLocally(locations)
            : checkOnCluster(client.get(), locations);
    if (expectedChecksum == null) {
      expectedChecksum = checksum;
    } else if (!checksum.matchesChecksum(expectedChecksum)) {
      throw new IllegalStateException(
          "Table " + metadata.location() + " has " + checksum + "; expected " + expectedChecksum);
    }
    long[] sizes = files.stream().mapToLong(DataFile::fileSizeInBytes).sorted().toArray();
    long sizeBytes = files.stream().mapToLong(DataFile::fileSizeInBytes).sum();
    environment
        .sleeper()
        .sleep(Duration.ofMillis(Math.min(3000, sizeBytes / DELETED_BYTES_PER_MILLISECOND)));
    return new Output(
        checksum.rowCount(),
        sizes.length,
        sizeBytes,
        sizes.length == 0 ? 0 : sizes[sizes.length / 2]);
  }

  private Checksum checkLocally(List<Location> locations) throws IOException {
    Checksum checksum = emptyChecksum;
    try (PlainDuckDb database = new PlainDuckDb()) {
      for (int start = 0; start < locations.size(); start += FILES_PER_DOWNLOAD) {
        List<Location> group =
            locations.subList(start, Math.min(locations.size(), start + FILES_PER_DOWNLOAD));
        Path directory = Files.createDirectory(database.getDirectory().resolve("files-" + start));
        environment
            .parallelism()
            .withLimit(DOWNLOAD_CONCURRENCY)
            .forEachIndex(
                group.size(),
                index -> downloadFile(group.get(index), directory.resolve(index + ".parquet")));
        environment.store().deleteObjects(group);
        checksum =
            checksum.addChecksum(Checksum.parse(computeChecksum(database, formatScan(directory))));
        ScratchDirectory.deleteRecursively(directory);
      }
    }
    return checksum;
  }

  /** One machine would need minutes to download the output of a cluster. */
  private Checksum checkOnCluster(CoordinatorClient client, List<Location> locations)
      throws IOException {
    Location table =
        Location.parse(
            locations
                .get(0)
                .uri()
                .replaceFirst("(s3://[^/]+).*", "$1/checksums/" + environment.generateUuid()));
    client.runJob(
        new JobSubmission(
            QueryRequest.of("checksum", table, checksumQuery, Map.of("checked_rows", locations)),
            0,
            0),
        update -> {});
    environment
        .parallelism()
        .forEach(locations, location -> environment.store().deleteObjects(List.of(location)));
    TableMetadata metadata = Table.at(environment, table).loadHead().metadata();
    try (PlainDuckDb database = new PlainDuckDb()) {
      Path path = database.getDirectory().resolve("checksum.parquet");
      downloadFile(
          Location.parse(
              SnapshotFiles.mapDataFiles(
                      environment, metadata, metadata.currentSnapshot(), DataFile::location)
                  .get(0)),
          path);
      return Checksum.parse(database.queryRows(formatScan(path)).get(0));
    }
  }

  private void downloadFile(Location location, Path path) {
    try {
      Files.write(path, environment.store().readObject(location));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String formatScan(Path path) {
    return "FROM read_parquet("
        + Sql.quoteLiteral(Files.isDirectory(path) ? path.resolve("*.parquet") : path)
        + ", hive_partitioning = false)";
  }
}
