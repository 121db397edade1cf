package dev.stagewrite.planner;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.storage.WriteCondition;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.SnapshotFiles;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.testing.InMemoryObjectStore;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.executor.JobRunner;
import dev.stagewrite.plan.QueryPlan;
import dev.stagewrite.plan.StageKind;
import dev.stagewrite.planner.request.QueryRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.TableMetadata;

/**
 * An in-memory store with inputs, and a plain DuckDB connection with the same rows, which gives the
 * expected results.
 */
final class QueryFixture implements AutoCloseable {
  private static final Location BUCKET = Location.parse("s3://warehouse/test");
  private final Path directory;
  private final InMemoryObjectStore store = new InMemoryObjectStore();
  private final Environment environment = Environment.of(store);
  private final Map<String, List<Location>> inputs = new TreeMap<>();
  private final Connection reference;
  private final AtomicInteger nextId = new AtomicInteger();

  QueryFixture(Path directory) throws SQLException {
    this.directory = directory;
    reference = DriverManager.getConnection("jdbc:duckdb:");
    // A caching filter would reorder the rows of the input files.
    executeSql("SET TimeZone = 'UTC'; SET threads = 1; SET enable_caching_operators = false");
  }

  InMemoryObjectStore getStore() {
    return store;
  }

  Environment getEnvironment() {
    return environment;
  }

  synchronized void executeSql(String sql) {
    try (Statement statement = reference.createStatement()) {
      statement.execute(sql);
    } catch (SQLException e) {
      throw new IllegalStateException(sql, e);
    }
  }

  synchronized List<String> queryColumn(String sql) {
    try (Statement statement = reference.createStatement();
        ResultSet result = statement.executeQuery(sql)) {
      List<String> values = new ArrayList<>();
      while (result.next()) {
        values.add(result.getString(1));
      }
      return values;
    } catch (SQLException e) {
      throw new IllegalStateException(sql, e);
    }
  }

  /** Stores the rows of {@code sql} as {@code fileCount} files of consecutive rows. */
  void addInput(String name, String sql, int fileCount) {
    executeSql("CREATE TABLE " + name + " AS " + sql);
    for (int index = 0; index < fileCount; index++) {
      addFile(
          name,
          "%03d.parquet".formatted(index),
          "FROM %s WHERE rowid * %d // (SELECT count(*) FROM %s) = %d"
              .formatted(name, fileCount, name, index));
    }
  }

  /**
   * Stores the rows of {@code sql} as one file below the prefix of an input, in row groups of 2,048
   * rows.
   */
  void addFile(String inputName, String fileName, String sql) {
    addFile(inputName, fileName, sql, "ROW_GROUP_SIZE 2048");
  }

  /** Stores such a file with the {@code options} of DuckDB's Parquet writer. */
  void addFile(String inputName, String fileName, String sql, String options) {
    Path path = directory.resolve(nextId.incrementAndGet() + ".parquet");
    executeSql("COPY (" + sql + ") TO " + Sql.quoteLiteral(path) + " (" + options + ")");
    Location prefix = BUCKET.resolve("inputs/" + inputName);
    store.putObject(prefix.resolve(fileName), Payload.ofFile(path), WriteCondition.NONE);
    inputs.put(inputName, List.of(prefix));
  }

  /** Stores {@code text} as a CSV file, which becomes the input {@code name}. */
  void addCsvInput(String name, String... fileContents) {
    List<Location> locations = new ArrayList<>();
    for (String text : fileContents) {
      Location location = BUCKET.resolve("inputs/" + locations.size() + "-" + name + ".csv");
      store.putObject(location, Payload.of(text.getBytes(UTF_8)), WriteCondition.NONE);
      locations.add(location);
    }
    inputs.put(name, locations);
  }

  void setInput(String name, Location location) {
    inputs.put(name, List.of(location));
  }

  /** Returns a request for a new table, with one batch for each file. */
  QueryRequest createRequest(String sql) {
    return QueryRequest.of("job", BUCKET.resolve("tables/" + nextId.incrementAndGet()), sql, inputs)
        .withBatchSizeBytes(0L);
  }

  Job openJob(QueryRequest request) {
    return requireNonNull(new QueryPlanner(environment, 3).openJob(request).job());
  }

  void runJob(Job job, long seed) {
    JobRunner.runJob(job, directory, seed);
  }

  /** Runs a request, checks its table against an unsplit run, and returns its plan. */
  QueryPlan runAndCompare(QueryRequest request, long seed) {
    Job job = openJob(request);
    runJob(job, seed);
    assertSameRows(job.getTable(), request.sql());
    return QueryPlan.of(job);
  }

  /** Compares the default plan, one with every join partitioned, and one with fixed batches. */
  void compareAllMethods(String sql, long seed) {
    assertDivided(runAndCompare(createRequest(sql), seed));
    assertDivided(runAndCompare(createRequest(sql).withBroadcastLimitBytes(0L), seed));
    runAndCompare(createRequest(sql).withAdaptive(false), seed);
  }

  /** Asserts that the planner had rules for the query. */
  static void assertDivided(QueryPlan plan) {
    assertThat(plan.stages().get(0).kind()).isNotEqualTo(StageKind.UNDIVIDED);
  }

  /** Stores the rows of {@code sql} as expected_rows, and those of the table as actual_rows. */
  synchronized void loadRows(Table table, String sql) {
    executeSql(
        "CREATE OR REPLACE TABLE expected_rows AS "
            + sql
            + "\n; CREATE OR REPLACE TABLE actual_rows AS FROM expected_rows LIMIT 0");
    TableMetadata metadata = table.findHead().orElseThrow().metadata();
    for (String location :
        SnapshotFiles.mapDataFiles(
            environment, metadata, metadata.currentSnapshot(), DataFile::location)) {
      try {
        Path path =
            Files.write(
                directory.resolve(nextId.incrementAndGet() + ".parquet"),
                store.readObject(Location.parse(location)));
        executeSql("INSERT INTO actual_rows FROM read_parquet(" + Sql.quoteLiteral(path) + ")");
        Files.delete(path);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  /** Asserts that the table holds the rows of {@code sql}, each as often. */
  synchronized void assertSameRows(Table table, String sql) {
    loadRows(table, sql);
    assertThat(
            queryColumn(
                "SELECT r::VARCHAR FROM (FROM expected_rows EXCEPT ALL FROM actual_rows) r LIMIT 5"))
        .as("missing rows of %s", sql)
        .isEmpty();
    assertThat(
            queryColumn(
                "SELECT r::VARCHAR FROM (FROM actual_rows EXCEPT ALL FROM expected_rows) r LIMIT 5"))
        .as("extra rows of %s", sql)
        .isEmpty();
  }

  @Override
  public void close() throws SQLException {
    reference.close();
  }
}
