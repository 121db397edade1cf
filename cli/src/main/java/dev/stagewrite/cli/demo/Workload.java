package dev.stagewrite.cli.demo;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.storage.WriteCondition;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.ScratchDirectory;
import dev.stagewrite.engine.Sql;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** The reference workload: shipment events, rates and the invoice query. */
public final class Workload {
  /** The rows in one full-size events file of about 160 MB. */
  public static final int REFERENCE_ROWS_PER_FILE = 4_300_000;

  private static final int SEED = 42;

  private Workload() {}

  /** Returns the invoice query, which reads {@code events} and {@code rates}. */
  public static String readInvoiceQuery() {
    return readSql("invoice_lines.sql");
  }

  /**
   * Writes {@code events/N.parquet} and {@code rates.parquet} below {@code root}, except those that
   * exist.
   */
  public static void generateInputs(
      Environment environment, Location root, int fileCount, int rowsPerFile) {
    generateInputs(environment, root, 0, fileCount, rowsPerFile);
  }

  /**
   * Writes {@code fileCount} events files from {@code firstIndex}, and the rates with file 0, so
   * that several machines can share the work.
   */
  public static void generateInputs(
      Environment environment, Location root, int firstIndex, int fileCount, int rowsPerFile) {
    if (firstIndex == 0) {
      generateFile(
          environment, root.resolve("rates.parquet"), "SELECT 1", readSql("generate_rates.sql"));
    }
    environment
        .parallelism()
        .withLimit(Runtime.getRuntime().availableProcessors())
        .forEachIndex(
            fileCount,
            index ->
                generateFile(
                    environment,
                    getEventsFile(root, firstIndex + index),
                    formatEventsVariables(firstIndex + index, rowsPerFile),
                    readSql("generate_events.sql")));
  }

  /**
   * Defines {@code rates}, and {@code events} with the rows of one file, without writing a file.
   */
  public static void createInputViews(Engine engine, int fileIndex, int rowsPerFile) {
    engine.execute(formatEventsVariables(fileIndex, rowsPerFile));
    engine.execute("CREATE OR REPLACE VIEW events AS " + readSql("generate_events.sql"));
    engine.execute("CREATE OR REPLACE VIEW rates AS " + readSql("generate_rates.sql"));
  }

  private static String formatEventsVariables(int fileIndex, int rowsPerFile) {
    return "SET VARIABLE seed = "
        + SEED
        + "; SET VARIABLE file_index = "
        + fileIndex
        + "; SET VARIABLE row_count = "
        + rowsPerFile;
  }

  /** Returns the location of one events file. */
  public static Location getEventsFile(Location root, int index) {
    return root.resolve(String.format(Locale.ROOT, "events/%06d.parquet", index));
  }

  /** Returns the inputs of the invoice query. */
  public static Map<String, List<Location>> getInputs(Location root) {
    return Map.of(
        "events", List.of(root.resolve("events")), "rates", List.of(root.resolve("rates.parquet")));
  }

  private static void generateFile(
      Environment environment, Location location, String settings, String sql) {
    if (environment.store().headObject(location).isPresent()) {
      return;
    }
    try (Engine engine = new Engine(ScratchDirectory.getDefaultRoot(), 1)) {
      Path path = engine.getDirectory().resolve("generated.parquet");
      engine.execute(
          settings
              + "; COPY ("
              + sql
              + "\n) TO "
              + Sql.quoteLiteral(path)
              + " (FORMAT parquet, COMPRESSION zstd, COMPRESSION_LEVEL 3, ROW_GROUP_SIZE 1048576)");
      environment.store().putObject(location, Payload.ofFile(path), WriteCondition.NONE);
    }
  }

  private static String readSql(String name) {
    try (InputStream stream =
        requireNonNull(Workload.class.getResourceAsStream("/workload/" + name), name)) {
      return new String(stream.readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
