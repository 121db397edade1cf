package dev.stagewrite.systemtests.promises;

import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.storage.StoredObject;
import dev.stagewrite.core.storage.WriteCondition;
import dev.stagewrite.core.table.Environment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.duckdb.DuckDBAppender;
import org.duckdb.DuckDBConnection;

/**
 * A dataset as Parquet files in the store. Its first file is uploaded again just before each job,
 * under a prefix of that job, so that a stale listing or a damaged upload changes the job's rows.
 */
final class StoredInput {
  private final Environment environment;
  private final Location root;
  private final Dataset dataset;
  private final Payload firstFile;
  private final byte[] emptyFile;

  /** Uploads all files but the first. */
  StoredInput(Environment environment, Location root, Dataset dataset)
      throws IOException, SQLException {
    this.environment = environment;
    this.root = root;
    this.dataset = dataset;
    List<Payload> files = encodeFiles(dataset);
    emptyFile = encodeFiles(List.of(List.of())).get(0);
    firstFile = files.get(0);
    environment
        .parallelism()
        .forEachIndex(
            files.size() - 1,
            index ->
                uploadFile(
                    root.resolve("common").resolve(index + ".parquet"), files.get(index + 1)));
  }

  static List<Payload> encodeFiles(Dataset dataset) throws IOException, SQLException {
    return encodeFiles(dataset.getFiles()).stream().map(Payload::of).toList();
  }

  private static List<byte[]> encodeFiles(List<List<InputRow>> rowsByFile)
      throws IOException, SQLException {
    List<byte[]> files = new ArrayList<>();
    Path path = Files.createTempFile("promises-input", ".parquet");
    try (DuckDBConnection connection =
            DriverManager.getConnection("jdbc:duckdb:").unwrap(DuckDBConnection.class);
        Statement statement = connection.createStatement()) {
      for (List<InputRow> rows : rowsByFile) {
        statement.execute(
            "CREATE OR REPLACE TABLE events (id BIGINT, region BIGINT, shipment VARCHAR, payload VARCHAR)");
        try (DuckDBAppender appender = connection.createAppender("events")) {
          for (InputRow row : rows) {
            appender.beginRow().append(row.id()).append(row.region());
            appender.append(row.shipment()).append(row.payload()).endRow();
          }
        }
        statement.execute(
            "COPY events TO '"
                + path.toString().replace("'", "''")
                + "' (ROW_GROUP_SIZE "
                + Dataset.ROWS_PER_ROW_GROUP
                + ")");
        files.add(Files.readAllBytes(path));
      }
    } finally {
      Files.delete(path);
    }
    return files;
  }

  Dataset getDataset() {
    return dataset;
  }

  List<Location> getPrefixes(String jobId) {
    return List.of(root.resolve(jobId), root.resolve("common"));
  }

  /** Returns whether this call created the file. Safe to repeat. */
  boolean uploadFirstFile(String jobId) {
    return uploadFile(getFirstFile(jobId), firstFile);
  }

  /** Returns whether the file is gone. */
  boolean deleteFirstFile(String jobId) {
    return environment.store().deleteObjects(List.of(getFirstFile(jobId))).isEmpty();
  }

  /** Adds a copy of the first file, whose rows must be absent after a restart. */
  boolean uploadExtraFile(String jobId) {
    return uploadFile(getExtraFile(jobId), firstFile);
  }

  /**
   * Replaces the extra file by one without rows, and returns whether this call did so. If the file
   * were deleted, a paused store could apply a timed-out upload later, and bring its rows back.
   */
  boolean emptyExtraFile(String jobId) {
    Location location = getExtraFile(jobId);
    StoredObject current = environment.store().getObject(location).orElseThrow();
    return current.content().length != emptyFile.length
        && environment
            .store()
            .putObject(location, Payload.of(emptyFile), WriteCondition.ifUnchanged(current.etag()))
            .isPresent();
  }

  private Location getExtraFile(String jobId) {
    return root.resolve(jobId).resolve("extra.parquet");
  }

  private Location getFirstFile(String jobId) {
    return root.resolve(jobId).resolve("first.parquet");
  }

  /** The condition keeps a delayed resend from changing an ETag that a job has pinned. */
  private boolean uploadFile(Location location, Payload content) {
    return environment.store().putObject(location, content, WriteCondition.IF_ABSENT).isPresent();
  }
}
