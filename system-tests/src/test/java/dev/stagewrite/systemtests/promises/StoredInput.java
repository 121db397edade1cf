package dev.stagewrite.systemtests.promises;

import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.Payload;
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

  /** Uploads all files but the first. */
  StoredInput(Environment environment, Location root, Dataset dataset)
      throws IOException, SQLException {
    this.environment = environment;
    this.root = root;
    this.dataset = dataset;
    List<Payload> files = encodeFiles(dataset);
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
    List<Payload> files = new ArrayList<>();
    Path path = Files.createTempFile("promises-input", ".parquet");
    try (DuckDBConnection connection =
            DriverManager.getConnection("jdbc:duckdb:").unwrap(DuckDBConnection.class);
        Statement statement = connection.createStatement()) {
      for (List<InputRow> rows : dataset.getFiles()) {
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
        files.add(Payload.of(Files.readAllBytes(path)));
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

  boolean deleteExtraFile(String jobId) {
    return environment.store().deleteObjects(List.of(getExtraFile(jobId))).isEmpty();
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
