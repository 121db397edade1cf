package dev.stagewrite.benchmarks;

import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.storage.WriteCondition;
import dev.stagewrite.core.table.Environment;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Writes one shard of the input of benchmarks/large/surcharges.sql, or computes that shard of the
 * expected result. Every value is a function of an id, so plain DuckDB needs no exchange for
 * either.
 */
@Command(name = "large-input", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class LargeInputBenchmark implements Callable<Integer> {
  private static final int EVENTS_PER_SHIPMENT = 8;

  @Option(
      names = "--expect",
      description = "Prints the shard's row count and hash sum, and writes nothing.")
  private boolean computesExpectation;

  @Option(names = "--sql-directory", description = "Has model.sql and checksum.sql.")
  private Path sqlDirectory = Path.of("benchmarks/large");

  @Option(names = "--input", description = "The prefix of the input.")
  private String input = "s3://warehouse/input";

  @Option(names = "--files", description = "The event files of all shards: a multiple of 8.")
  private int fileCount = 16;

  @Option(names = "--rows", description = "The events in each file.")
  private long rowCount = 6_000_000;

  @Option(names = "--shard-index", description = "The index of this shard.")
  private int shardIndex;

  @Option(names = "--shards", description = "The number of shards.")
  private int shardCount = 1;

  /** Runs the generator or the oracle. */
  public static void main(String[] arguments) {
    System.exit(new CommandLine(new LargeInputBenchmark()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException, SQLException {
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement()) {
      statement.execute(
          "SET threads = 1; "
              + Files.readString(sqlDirectory.resolve("model.sql"))
                  .replace("${row_count}", String.valueOf(rowCount))
                  .replace("${file_count}", String.valueOf(fileCount)));
      if (computesExpectation) {
        printExpectation(statement);
      } else {
        writeFiles(statement);
      }
    }
    return 0;
  }

  private void writeFiles(Statement statement) throws IOException, SQLException {
    ObjectStore store = Environment.fromVariables(System.getenv()).store();
    for (int index = shardIndex; index < fileCount; index += shardCount) {
      writeFile(
          statement,
          store,
          "events/%06d.parquet".formatted(index),
          """
          SELECT unnest(create_event(id, revision_number)) FROM (
            SELECT get_event_id(range, %1$d, 1000003) AS id, 1 AS revision_number FROM range(%2$d) UNION ALL
            SELECT get_event_id(range, %1$d, 2750159) AS id, 2 FROM range(%2$d) WHERE has_correction(id))"""
              .formatted(index, rowCount));
      if (index < fileCount / EVENTS_PER_SHIPMENT) {
        writeFile(
            statement,
            store,
            "shipments/%06d.parquet".formatted(index),
            "SELECT unnest(create_shipment(range)) FROM range(%d, %d)"
                .formatted(index * rowCount, (index + 1) * rowCount));
      }
    }
  }

  /** Skips an existing file, so that an interrupted shard can be repeated. */
  private void writeFile(Statement statement, ObjectStore store, String name, String sql)
      throws IOException, SQLException {
    Location location = Location.parse(input).resolve(name);
    if (store.headObject(location).isPresent()) {
      return;
    }
    Path path = Files.createTempFile("input", ".parquet");
    try {
      statement.execute(
          "COPY (%s) TO '%s' (COMPRESSION zstd, COMPRESSION_LEVEL 1, ROW_GROUP_SIZE 1048576)"
              .formatted(sql, path));
      store.putObject(location, Payload.ofFile(path), WriteCondition.NONE);
    } finally {
      Files.delete(path);
    }
  }

  private void printExpectation(Statement statement) throws IOException, SQLException {
    String checksumSql = Files.readString(sqlDirectory.resolve("checksum.sql"));
    BigInteger expectedRowCount = BigInteger.ZERO;
    BigInteger expectedHashSum = BigInteger.ZERO;
    for (int index = shardIndex; index < fileCount; index += shardCount) {
      String rowsSql =
          """
          WITH e AS (SELECT unnest(create_event(range, 1 + has_correction(range)::INTEGER)) FROM range(%d, %d)),
          t AS (SELECT *, s.customer_id, s.carrier_id, ((weight_kg - s.declared_weight_kg) * s.rate_per_kg)::DECIMAL(14, 4) AS surcharge
            FROM (SELECT *, create_shipment(e.shipment_id) AS s FROM e) WHERE weight_kg > s.declared_weight_kg)
          """
              .formatted(index * rowCount, (index + 1) * rowCount);
      try (ResultSet result = statement.executeQuery(rowsSql + checksumSql)) {
        result.next();
        expectedRowCount = expectedRowCount.add(new BigInteger(result.getString(1)));
        expectedHashSum = expectedHashSum.add(new BigInteger(result.getString(2)));
      }
    }
    System.out.println(expectedRowCount + " " + expectedHashSum);
  }
}
