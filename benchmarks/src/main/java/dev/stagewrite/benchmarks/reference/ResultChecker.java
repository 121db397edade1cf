package dev.stagewrite.benchmarks.reference;

import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.SnapshotFiles;
import dev.stagewrite.query.engine.ScratchDirectory;
import dev.stagewrite.query.engine.Sql;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Properties;
import java.util.StringJoiner;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.TableMetadata;

/**
 * Compares a table's rows with those of the unsplit query in a plain DuckDB instance: the row
 * count, and a sum of hashes over all columns.
 */
public final class ResultChecker {
  private static final int DOWNLOAD_CONCURRENCY = 8;

  /** The store frees deleted files in the background, which would stall the next run's writes. */
  private static final Duration DELETION_DELAY = Duration.ofSeconds(2);

  private final Environment environment;
  private final Path scratchDirectory;
  private final StringJoiner checksumColumns = new StringJoiner(", ");
  private final String expectedChecksum;

  /** What a checked table held. */
  public record Output(long rowCount, int fileCount, long sizeBytes) {}

  /** Runs {@code sql} over the reference inputs in {@code inputDirectory}. */
  public ResultChecker(
      Environment environment, Path inputDirectory, String sql, Path scratchDirectory)
      throws SQLException {
    this.environment = environment;
    this.scratchDirectory = scratchDirectory;
    try (Connection connection = openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute(
          "CREATE VIEW events AS FROM " + formatScan(inputDirectory.resolve("events/*.parquet")));
      statement.execute(
          "CREATE VIEW rates AS FROM " + formatScan(inputDirectory.resolve("rates.parquet")));
      try (ResultSet columns = statement.executeQuery("DESCRIBE " + sql)) {
        // Engines may store a value in different types, which hash differently.
        while (columns.next()) {
          checksumColumns.add(
              Sql.quoteIdentifier(columns.getString(1)) + "::" + columns.getString(2));
        }
      }
      expectedChecksum = computeChecksum(connection, "(" + sql + "\n)");
    }
  }

  /** Checks the current snapshot of a table, then deletes its data files to free the disk. */
  public Output checkAndDeleteFiles(TableMetadata metadata) throws IOException, SQLException {
    List<DataFile> files =
        SnapshotFiles.mapDataFiles(
            environment, metadata, metadata.currentSnapshot(), DataFile::copyWithoutStats);
    List<Location> locations = files.stream().map(file -> Location.parse(file.location())).toList();
    Files.createDirectories(scratchDirectory);
    try (Connection connection = openConnection()) {
      environment
          .parallelism()
          .withLimit(DOWNLOAD_CONCURRENCY)
          .forEachIndex(
              locations.size(),
              index ->
                  downloadFile(locations.get(index), scratchDirectory.resolve(index + ".parquet")));
      String checksum =
          computeChecksum(connection, formatScan(scratchDirectory.resolve("*.parquet")));
      if (!checksum.equals(expectedChecksum)) {
        throw new IllegalStateException(
            "Table "
                + metadata.location()
                + " has row count and checksum "
                + checksum
                + "; expected "
                + expectedChecksum);
      }
    } finally {
      ScratchDirectory.deleteRecursively(scratchDirectory);
    }
    environment
        .parallelism()
        .forEach(locations, location -> environment.store().deleteObjects(List.of(location)));
    environment.sleeper().sleep(DELETION_DELAY);
    return new Output(
        files.stream().mapToLong(DataFile::recordCount).sum(),
        files.size(),
        files.stream().mapToLong(DataFile::fileSizeInBytes).sum());
  }

  private void downloadFile(Location location, Path path) {
    try {
      Files.write(path, environment.store().readObject(location));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private String computeChecksum(Connection connection, String relation) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet result =
            statement.executeQuery(
                "SELECT count(*) || ' ' || sum(hash(" + checksumColumns + ")) FROM " + relation)) {
      result.next();
      return result.getString(1);
    }
  }

  private static String formatScan(Path pattern) {
    return "read_parquet(" + Sql.quoteLiteral(pattern) + ", hive_partitioning = false)";
  }

  private Connection openConnection() throws SQLException {
    Properties settings = new Properties();
    settings.setProperty("autoinstall_known_extensions", "false");
    settings.setProperty("temp_directory", scratchDirectory.toString());
    return DriverManager.getConnection("jdbc:duckdb:", settings);
  }
}
