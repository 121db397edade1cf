package dev.stagewrite.planner;

import static dev.stagewrite.core.testing.TestTable.assertFailure;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.catalog.Catalogs;
import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.job.CommitResult;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.storage.WriteCondition;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.testing.TestCatalog;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.executor.BatchRunner;
import dev.stagewrite.executor.JobRunner;
import dev.stagewrite.planner.request.IncrementalMode;
import dev.stagewrite.planner.request.QueryRequest;
import dev.stagewrite.query.inspect.CheckRunner;
import dev.stagewrite.query.inspect.TableQuery;
import dev.stagewrite.query.inspect.TableVerifier;
import dev.stagewrite.query.inspect.VerificationReport;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.inmemory.InMemoryFileIO;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Corrects a catalog's table that has a required column, delete files and two partition specs. */
class CatalogCorrectionTest {
  private static final Location LOCATION = Location.parse("iceberg://lake/billing/invoices");

  @TempDir private Path directory;
  private Environment environment;

  @Test
  void appendsOnlyBytesOfItsLengthToAFixedColumn() throws Exception {
    try (TestCatalog catalog = new TestCatalog(Location.of(directory))) {
      createTable(catalog).updateSchema().addColumn("digest", Types.FixedType.ofLength(4)).commit();
      String sql = "SELECT 1 AS id, 0 AS amount, '%s'::BLOB AS digest";

      runJob(
          QueryRequest.of("fits", LOCATION, sql.formatted("abcd"), Map.of())
              .withMode(WriteMode.APPEND));

      assertFailure(
          () ->
              runJob(
                  QueryRequest.of("short", LOCATION, sql.formatted("abc"), Map.of())
                      .withMode(WriteMode.APPEND)),
          ErrorCode.DATA_ERROR,
          "digest");
      assertThat(
              new TableQuery(environment)
                  .runQuery(LOCATION, null, "SELECT decode(digest) AS text FROM t")
                  .rows())
          .containsExactly(Map.of("text", "abcd"));
    }
  }

  @Test
  void appliesDeleteFilesOfAnotherEngine() throws Exception {
    try (TestCatalog catalog = new TestCatalog(Location.of(directory))) {
      Table table = createTable(catalog);
      runJob(
          QueryRequest.of(
                  "first", LOCATION, "SELECT range AS id, 0 AS amount FROM range(8)", Map.of())
              .withUpsertKeys(List.of("id")));
      deleteByEquality(table, 1);
      assertThat(
              runJob(
                      QueryRequest.of(
                              "upsert",
                              LOCATION,
                              "SELECT range AS id, 5 AS amount FROM range(1, 3)",
                              Map.of())
                          .withUpsertKeys(List.of("id")))
                  .removedRowCount())
          .isEqualTo(1);
      deleteByEquality(table, 3);
      table.updateSchema().allowIncompatibleChanges().requireColumn("id").commit();
      table.updateSpec().addField("amount").commit();
      assertThat(
              runJob(QueryRequest.ofDelete("delete", LOCATION, "id IN (3, 4)")).removedRowCount())
          .isEqualTo(1);
      deleteByEquality(table, 2);
      runJob(QueryRequest.ofCompaction("compact", LOCATION));
      runJob(
          QueryRequest.of("required", LOCATION, "SELECT 7 AS id, 9 AS amount", Map.of())
              .withUpsertKeys(List.of("id")));
      assertFailure(
          () ->
              runJob(
                  QueryRequest.of(
                          "null",
                          LOCATION,
                          "SELECT nullif(range, 0) AS id, 9 AS amount FROM range(2)",
                          Map.of())
                      .withMode(WriteMode.APPEND)),
          ErrorCode.DATA_ERROR,
          "'id'");
      assertThat(
              new TableQuery(environment)
                  .runQuery(
                      LOCATION,
                      null,
                      "SELECT string_agg(id || ':' || amount, ' ' ORDER BY id) AS text FROM t")
                  .rows())
          .containsExactly(Map.of("text", "0:0 1:5 5:0 6:0 7:9"));
    }
  }

  @ParameterizedTest
  @CsvSource({"SELECT id FROM invoices, REQUIRED", "SELECT sum(id) AS id FROM invoices, AUTOMATIC"})
  void refreshFollowsDeleteFilesOfAnotherEngine(String sql, IncrementalMode mode) throws Exception {
    try (TestCatalog catalog = new TestCatalog(Location.of(directory))) {
      Table table = createTable(catalog);
      Location result = Location.parse("iceberg://lake/billing/result");
      BiConsumer<String, Integer> refreshAndCheckSum =
          (jobId, expectedSum) -> {
            runJob(
                QueryRequest.of(jobId, result, sql, Map.of("invoices", List.of(LOCATION)))
                    .withIncremental(mode));
            assertThat(
                    new TableQuery(environment)
                        .runQuery(result, null, "SELECT sum(id)::VARCHAR AS total FROM t")
                        .rows())
                .containsExactly(Map.of("total", expectedSum.toString()));
          };
      String template = "SELECT range AS id, 0 AS amount FROM range(%s)";
      runJob(QueryRequest.of("first", LOCATION, template.formatted("1, 4"), Map.of()));
      runJob(
          QueryRequest.of("second", LOCATION, template.formatted("10, 12"), Map.of())
              .withMode(WriteMode.APPEND));
      refreshAndCheckSum.accept("full", 27);

      deleteByEquality(table, 1);
      refreshAndCheckSum.accept("deleted", 26);
      runJob(
          QueryRequest.of("third", LOCATION, template.formatted("1, 3"), Map.of())
              .withMode(WriteMode.APPEND));
      refreshAndCheckSum.accept("appended", 29);
      deleteByEquality(table, 2);
      runJob(QueryRequest.ofCompaction("compact", LOCATION));
      refreshAndCheckSum.accept("compacted", 25);
    }
  }

  @Test
  void overwriteDoesNotCountDeletedRowsAsRemoved() throws Exception {
    try (TestCatalog catalog = new TestCatalog(Location.of(directory))) {
      Table table = createTable(catalog);
      String rows = "SELECT range AS id, 0 AS amount FROM range(8)";
      runJob(QueryRequest.of("first", LOCATION, rows, Map.of()));
      assertThat(runJob(QueryRequest.of("second", LOCATION, rows, Map.of())).removedRowCount())
          .isEqualTo(8);
      deleteByEquality(table, 1);

      assertThat(runJob(QueryRequest.of("third", LOCATION, rows, Map.of())).removedRowCount())
          .isNull();
    }
  }

  /** The pages of {@code id} are large enough for a compaction to copy them otherwise. */
  @Test
  void compactionDecodesFilesWithDeletesOrAnEarlierPartitionSpec() throws Exception {
    try (TestCatalog catalog = new TestCatalog(Location.of(directory))) {
      Table table = createTable(catalog);
      String rows = "SELECT range AS id, range % 2 AS amount FROM range(10000)";
      runJob(QueryRequest.of("first", LOCATION, rows, Map.of()).withMode(WriteMode.APPEND));
      deleteByEquality(table, 7);
      assertThat(runJob(QueryRequest.ofCompaction("deletes", LOCATION)).rowCount()).isEqualTo(9999);

      runJob(QueryRequest.of("second", LOCATION, rows, Map.of()).withMode(WriteMode.APPEND));
      table.refresh();
      table.updateSpec().addField("amount").commit();
      assertThat(runJob(QueryRequest.ofCompaction("spec", LOCATION)).fileCount()).isEqualTo(2);

      assertThat(
              new TableQuery(environment)
                  .runQuery(
                      LOCATION,
                      null,
                      "SELECT sum(id)::VARCHAR AS total FROM t WHERE id % 2 = amount")
                  .rows())
          .containsExactly(Map.of("total", "99989993"));
    }
  }

  @Test
  void storedCheckReadsRenamedTableUnderFormerName() throws Exception {
    try (TestCatalog catalog = new TestCatalog(Location.of(directory))) {
      createTable(catalog);
      String row = "SELECT 1::BIGINT AS id, 0::BIGINT AS amount";
      Location input = Location.of(directory.resolve("input"));
      runCheckedJob(QueryRequest.of("input", input, row, Map.of()));
      runCheckedJob(
          QueryRequest.of("first", LOCATION, row, Map.of())
              .withProperties(
                  Map.of(
                      "stagewrite.check.unique",
                      "SELECT id FROM invoices GROUP BY id HAVING count(*) > 1")));
      catalog.backend.renameTable(
          TableIdentifier.of("billing", "invoices"), TableIdentifier.of("billing", "renamed"));
      Location renamed = Location.parse("iceberg://lake/billing/renamed");

      assertFailure(
          () ->
              runCheckedJob(
                  QueryRequest.of(
                          "duplicate", renamed, "FROM invoices", Map.of("invoices", List.of(input)))
                      .withMode(WriteMode.APPEND)),
          ErrorCode.VERIFICATION_MISMATCH,
          "GROUP BY");
      QueryRequest distinct =
          QueryRequest.of("distinct", renamed, "SELECT 2 AS id, 0 AS amount", Map.of());
      assertThat(runCheckedJob(distinct.withMode(WriteMode.APPEND)).rowCount()).isEqualTo(1);
    }
  }

  @Test
  void verificationAppliesDeleteFiles() throws Exception {
    try (TestCatalog catalog = new TestCatalog(Location.of(directory))) {
      Table table = createTable(catalog);
      String rows = "SELECT range AS id, 0 AS amount FROM range(4)";
      runJob(QueryRequest.of("first", LOCATION, rows, Map.of()).withMode(WriteMode.APPEND));
      deleteByEquality(table, 1);
      long version =
          runJob(QueryRequest.of("second", LOCATION, rows, Map.of()).withMode(WriteMode.APPEND))
              .version();
      runJob(QueryRequest.ofCompaction("compact", LOCATION));
      TableVerifier verifier = new TableVerifier(environment);

      VerificationReport report = verifier.verifyTable(LOCATION, version, true).requireValid();
      assertThat(report.rowCount()).isEqualTo(7);
      assertThat(report.rowChecksum())
          .isEqualTo(verifier.verifyTable(LOCATION, null, false).rowChecksum());
      Files.delete(directory.resolve("delete-1.parquet"));
      assertThat(verifier.verifyTable(LOCATION, version, false).problems())
          .singleElement()
          .asString()
          .contains("delete-1.parquet");
    }
  }

  @Test
  void copiedPropertiesDoNotRebindInputOfStoredCheck() throws Exception {
    try (TestCatalog catalog = new TestCatalog(Location.of(directory))) {
      Table invoices = createTable(catalog);
      runCheckedJob(
          QueryRequest.of("first", LOCATION, "SELECT 1 AS id, 0 AS amount", Map.of())
              .withMode(WriteMode.APPEND));
      invoices.refresh();
      catalog
          .backend
          .buildTable(TableIdentifier.of("billing", "refunds"), invoices.schema())
          .withProperties(invoices.properties())
          .create();
      IntFunction<CommitResult> appender =
          id ->
              runCheckedJob(
                  QueryRequest.of(
                          "refund" + id,
                          Location.parse("iceberg://lake/billing/refunds"),
                          "SELECT " + id + " AS id, 0 AS amount",
                          Map.of("invoices", List.of(LOCATION)))
                      .withProperties(
                          Map.of(
                              "stagewrite.check.known",
                              "FROM t WHERE id NOT IN (SELECT id FROM invoices)"))
                      .withMode(WriteMode.APPEND));

      assertFailure(() -> appender.apply(-1), ErrorCode.VERIFICATION_MISMATCH, "NOT IN");
      assertThat(appender.apply(1).rowCount()).isEqualTo(1);
      assertFailure(() -> appender.apply(-2), ErrorCode.VERIFICATION_MISMATCH, "NOT IN");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"copied properties", "invoices", "invoices-0123456789abcdef0123456789abcdef"})
  void refusesStoredCheckThatReadsInputInPlaceOfTable(String origin) throws Exception {
    try (TestCatalog catalog = new TestCatalog(Location.of(directory))) {
      Table invoices = createTable(catalog);
      boolean isCopy = origin.equals("copied properties");
      if (!isCopy) {
        invoices
            .updateLocation()
            .setLocation(Location.of(directory.resolve(origin)).toString())
            .commit();
      }
      String row = "SELECT 1::BIGINT AS id, 5::BIGINT AS amount";
      Location input = Location.of(directory.resolve("input"));
      String property = "stagewrite.check.positive";
      runCheckedJob(QueryRequest.of("input", input, row, Map.of()));
      runCheckedJob(QueryRequest.of("first", LOCATION, row, Map.of()));
      invoices.refresh();
      // Another engine, like an earlier release, stores no scope with a check.
      invoices
          .updateProperties()
          .set(property, "FROM t WHERE id IN (SELECT id FROM Invoices WHERE amount < 0)")
          .commit();
      TableIdentifier identifier = TableIdentifier.of("billing", "second");
      if (isCopy) {
        catalog
            .backend
            .buildTable(identifier, invoices.schema())
            .withProperties(invoices.properties())
            .create();
      } else {
        // Release 0.2.0 recorded no names.
        invoices.updateProperties().remove("stagewrite.state-paths").commit();
        catalog.backend.renameTable(TableIdentifier.of("billing", "invoices"), identifier);
      }
      Function<String, QueryRequest> requests =
          jobId ->
              QueryRequest.of(
                      jobId,
                      Location.parse("iceberg://lake/billing/second"),
                      "SELECT id, -amount AS amount FROM invoices",
                      Map.of("invoices", List.of(input), "rates", List.of(input)))
                  .withMode(WriteMode.APPEND);

      assertFailure(
          () -> runCheckedJob(requests.apply("ambiguous")),
          ErrorCode.INVALID_INPUT,
          "The name 'Invoices' is ambiguous");
      assertFailure(
          () ->
              runCheckedJob(
                  requests
                      .apply("result")
                      .withProperties(Map.of(property, "FROM t WHERE amount < 0"))),
          ErrorCode.VERIFICATION_MISMATCH,
          "amount < 0");
      QueryRequest inputCheck =
          requests.apply("input").withProperties(Map.of(property, "FROM rates WHERE amount < 0"));
      assertThat(runCheckedJob(inputCheck).rowCount()).isEqualTo(1);
    }
  }

  @Test
  void storedCheckReadsInputWithNameOfTableDirectory() throws Exception {
    try (TestCatalog catalog = new TestCatalog(Location.of(directory))) {
      createTable(catalog)
          .updateLocation()
          .setLocation(Location.of(directory.resolve("gold/rows")).toString())
          .commit();
      Location input = Location.of(directory.resolve("input"));
      runCheckedJob(
          QueryRequest.of("input", input, "SELECT 1::BIGINT AS id, 5::BIGINT AS amount", Map.of()));
      Function<String, QueryRequest> requests =
          jobId -> QueryRequest.of(jobId, LOCATION, "FROM rows", Map.of("rows", List.of(input)));

      runCheckedJob(
          requests
              .apply("first")
              .withProperties(Map.of("stagewrite.check.positive", "FROM rows WHERE amount < 0")));

      assertThat(runCheckedJob(requests.apply("second")).rowCount()).isEqualTo(1);
    }
  }

  private CommitResult runCheckedJob(QueryRequest request) {
    Job job = requireNonNull(new QueryPlanner(environment).openJob(request).job());
    try (BatchRunner runner = new BatchRunner(job, directory.resolve("scratch"))) {
      IntStream.range(0, job.getPlan().batchCount())
          .forEach(index -> runner.runBatch(index, () -> {}));
    }
    Committer committer = new Committer(job);
    CheckRunner.enableChecks(job, committer, new TableQuery(environment), null);
    return committer.commitJob();
  }

  private Table createTable(TestCatalog catalog) throws IOException {
    Path configuration =
        Files.write(
            directory.resolve("catalogs.properties"),
            catalog.getProperties().entrySet().stream().map(Object::toString).toList());
    environment =
        Environment.fromVariables(Map.of(Catalogs.FILE_VARIABLE, configuration.toString()));
    return catalog.backend.createTable(
        TableIdentifier.of("billing", "invoices"),
        new Schema(
            Types.NestedField.optional(1, "id", Types.LongType.get()),
            Types.NestedField.optional(2, "amount", Types.LongType.get())));
  }

  private CommitResult runJob(QueryRequest request) {
    return JobRunner.runJob(
        requireNonNull(new QueryPlanner(environment, 2).openJob(request).job()),
        directory.resolve("scratch"),
        1);
  }

  private void deleteByEquality(Table table, long id) throws IOException, SQLException {
    Path path = directory.resolve("delete-" + id + ".parquet");
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement()) {
      statement.execute(
          "COPY (SELECT "
              + id
              + "::BIGINT AS id) TO "
              + Sql.quoteLiteral(path)
              + " (FIELD_IDS {id: 1})");
    }
    // The catalog's backend keeps files in memory, and the jobs keep theirs on disk.
    table.refresh();
    InMemoryFileIO catalogFiles = (InMemoryFileIO) table.io();
    environment
        .store()
        .listPage(Location.parse(table.location()), ObjectStore.Depth.DESCENDANTS, null)
        .objects()
        .forEach(
            object ->
                catalogFiles.addFile(
                    object.location().uri(), environment.store().readObject(object.location())));
    table
        .newRowDelta()
        .addDeletes(
            FileMetadata.deleteFileBuilder(table.specs().get(0))
                .ofEqualityDeletes(1)
                .withPath(Location.of(path).uri())
                .withFileSizeInBytes(Files.size(path))
                .withRecordCount(1)
                .build())
        .commit();
    List<String> locations =
        new ArrayList<>(List.of(table.currentSnapshot().manifestListLocation()));
    table
        .currentSnapshot()
        .allManifests(catalogFiles)
        .forEach(manifest -> locations.add(manifest.path()));
    for (String location : locations) {
      try (InputStream stream = catalogFiles.newInputFile(location).newStream()) {
        environment
            .store()
            .putObject(
                Location.parse(location), Payload.of(stream.readAllBytes()), WriteCondition.NONE);
      }
    }
  }
}
