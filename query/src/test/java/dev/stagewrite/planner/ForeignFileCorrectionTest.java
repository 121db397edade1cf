package dev.stagewrite.planner;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.catalog.Catalogs;
import dev.stagewrite.core.job.CommitResult;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.RefreshReport;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.storage.WriteCondition;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.testing.TestCatalog;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.executor.BatchRunner;
import dev.stagewrite.executor.JobRunner;
import dev.stagewrite.planner.request.IncrementalMode;
import dev.stagewrite.planner.request.QueryRequest;
import dev.stagewrite.query.inspect.TableQuery;
import dev.stagewrite.query.inspect.TableVerifier;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Jobs on a catalog table with one row, in a file that another engine added. */
class ForeignFileCorrectionTest extends QueryTestBase {
  private static final Location LOCATION = Location.parse("iceberg://lake/billing/invoices");

  @AutoClose private TestCatalog catalog;
  private Environment environment;
  private Table table;

  @BeforeEach
  void createTable() throws Exception {
    catalog = new TestCatalog(Location.of(directory));
    environment =
        Environment.fromVariables(Map.of()).withCatalogs(Catalogs.of(catalog.getProperties()));
    table =
        catalog.backend.createTable(
            TableIdentifier.of("billing", "invoices"),
            new Schema(Types.NestedField.optional(1, "day", Types.DateType.get())),
            PartitionSpec.unpartitioned(),
            Map.of("format-version", "3"));
  }

  @Test
  void deleteFindsFileWhosePathIsNotNormalized() throws Exception {
    appendFile("//rows.parquet");
    assertThat(runJob(QueryRequest.ofDelete("job", LOCATION, "true")).removedRowCount())
        .isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void correctionFindsFileWithBoundsOfPromotedDate(boolean isUpsert) throws Exception {
    appendFile("/rows.parquet");
    TableOperations operations = ((HasTableOperations) table).operations();
    operations.commit(
        operations.refresh(),
        operations
            .current()
            .updateSchema(
                new Schema(
                    Types.NestedField.optional(1, "day", Types.TimestampType.withoutZone()))));

    QueryRequest request =
        isUpsert
            ? QueryRequest.of("job", LOCATION, "SELECT TIMESTAMP '2027-01-08' AS day", Map.of())
                .withUpsertKeys(List.of("day"))
            : QueryRequest.ofDelete("job", LOCATION, "day = TIMESTAMP '2027-01-08'");
    assertThat(runJob(request).removedRowCount()).isEqualTo(1);
  }

  @Test
  void checkReadsBaseWithCurrentSchema() throws Exception {
    appendFile("/rows.parquet");
    table.updateSchema().renameColumn("day", "billed_on").commit();
    Job job =
        openJob(
            QueryRequest.of("job", LOCATION, "SELECT DATE '2027-01-09' AS billed_on", Map.of())
                .withMode(WriteMode.APPEND));
    try (BatchRunner runner = new BatchRunner(job, directory.resolve("scratch"))) {
      JobRunner.runBatches(runner, JobRunner.resolveBatches(job, 0));
    }

    QueryRequest check =
        TableQuery.inspectJob(job.getTable(), "job", 1)
            .toRequest(job.getTable(), "SELECT billed_on::VARCHAR AS text FROM base");
    assertThat(new TableQuery(environment).runQuery(check, null).rows())
        .containsExactly(Map.of("text", "2027-01-08"));
  }

  @Test
  void verificationAcceptsRowLineageColumn() throws Exception {
    appendFile("/rows.parquet");
    runJob(
        QueryRequest.of("job", LOCATION, "SELECT DATE '2027-01-09' AS day", Map.of())
            .withMode(WriteMode.APPEND));
    assertThat(new TableVerifier(environment).verifyTable(LOCATION, null, false).problems())
        .isEmpty();
  }

  @Test
  void recognizesTableInItsMetadataFile() throws Exception {
    appendFile("/rows.parquet");
    Path metadataFile =
        Files.writeString(
            directory.resolve("v1.metadata.json"),
            TableMetadataParser.toJson(((HasTableOperations) table).operations().refresh()));
    Job job =
        openJob(
            QueryRequest.of(
                "job",
                LOCATION,
                "FROM existing",
                Map.of("existing", List.of(Location.of(metadataFile)))));
    assertThat(job.getPlan().readsTable()).isTrue();
  }

  @Test
  void refreshIsFullAfterAPathWasImportedAgain() throws Exception {
    appendFile("/rows.parquet");
    runRefresh("first");
    appendFile("/other.parquet");
    assertThat(runRefresh("second").reason()).doesNotContain("may have imported");

    table.newDelete().deleteFromRowFilter(Expressions.alwaysTrue()).commit();
    appendFile("/rows.parquet");

    RefreshReport report = runRefresh("third");
    assertThat(report.method()).isEqualTo(RefreshReport.Method.FULL);
    assertThat(report.reason()).contains("may have imported", "rows.parquet");
  }

  private RefreshReport runRefresh(String jobId) {
    Job job =
        openJob(
            QueryRequest.of(
                    jobId,
                    Location.of(directory.resolve("days")),
                    "SELECT DISTINCT day FROM invoices",
                    Map.of("invoices", List.of(LOCATION)))
                .withIncremental(IncrementalMode.AUTOMATIC));
    RefreshReport report = RefreshTestBase.getReport(job);
    JobRunner.runJob(job, directory.resolve("scratch"), 1);
    return report;
  }

  private void appendFile(String name) throws Exception {
    Path path = Path.of(directory + name);
    fixture.executeSql(
        "COPY (SELECT DATE '2027-01-08' AS day, 0::BIGINT AS _row_id) TO "
            + Sql.quoteLiteral(path)
            + " (FIELD_IDS {day: 1, _row_id: 2147483540})");
    Map<Integer, ByteBuffer> bounds =
        Map.of(
            1,
            Conversions.toByteBuffer(
                Types.DateType.get(), (int) LocalDate.of(2027, 1, 8).toEpochDay()));
    table
        .newFastAppend()
        .appendFile(
            DataFiles.builder(table.spec())
                .withPath("file://" + directory + name)
                .withFileSizeInBytes(Files.size(path))
                .withMetrics(new Metrics(1L, null, null, null, null, bounds, bounds))
                .build())
        .commit();
    // The catalog's backend keeps files in memory, and the jobs keep theirs on disk.
    for (String file :
        List.of(
            table.currentSnapshot().manifestListLocation(),
            table.currentSnapshot().allManifests(table.io()).get(0).path())) {
      try (InputStream stream = table.io().newInputFile(file).newStream()) {
        environment
            .store()
            .putObject(
                Location.parse(file), Payload.of(stream.readAllBytes()), WriteCondition.NONE);
      }
    }
  }

  private Job openJob(QueryRequest request) {
    return requireNonNull(new QueryPlanner(environment, 2).openJob(request).job());
  }

  private CommitResult runJob(QueryRequest request) {
    return JobRunner.runJob(openJob(request), directory.resolve("scratch"), 1);
  }
}
