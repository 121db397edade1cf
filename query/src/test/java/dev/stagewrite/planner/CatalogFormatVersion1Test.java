package dev.stagewrite.planner;

import static dev.stagewrite.core.testing.TestTable.assertFailure;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.catalog.Catalogs;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.storage.WriteCondition;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.testing.TestCatalog;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.executor.JobRunner;
import dev.stagewrite.planner.request.QueryRequest;
import dev.stagewrite.query.inspect.TableQuery;
import dev.stagewrite.query.inspect.TableVerifier;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotParser;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads and corrects a catalog's table whose snapshots all have sequence number 0. */
class CatalogFormatVersion1Test {
  private static final Location LOCATION = Location.parse("iceberg://lake/billing/invoices");

  @TempDir private Path directory;
  private Environment environment;

  @ParameterizedTest
  @ValueSource(strings = {"2", "3"})
  void usesCurrentSnapshotBeforeAndAfterUpgrade(String formatVersion) throws Exception {
    try (TestCatalog catalog = new TestCatalog(Location.of(directory))) {
      environment =
          Environment.fromVariables(
              Map.of(Catalogs.FILE_VARIABLE, catalog.writeProperties(directory).toString()));
      Table table =
          catalog.backend.createTable(
              TableIdentifier.of("billing", "invoices"),
              new Schema(Types.NestedField.optional(1, "id", Types.LongType.get())),
              PartitionSpec.unpartitioned(),
              Map.of("format-version", "1"));
      for (int firstId : List.of(0, 2, 4)) {
        appendTwoRows(table, firstId);
      }
      assertThat(
              dev.stagewrite.core.table.Table.at(environment, LOCATION)
                  .loadHead()
                  .getSnapshot(null)
                  .snapshotId())
          .isEqualTo(table.currentSnapshot().snapshotId());
      assertIds(null, "0 1 2 3 4 5");

      table.updateProperties().set("format-version", formatVersion).commit();
      assertIds(null, "0 1 2 3 4 5");

      runJob(QueryRequest.ofDelete("delete", LOCATION, "id IN (1, 4)"));
      assertIds(null, "0 2 3 5");
      runJob(
          QueryRequest.of("upsert", LOCATION, "SELECT range AS id FROM range(3, 7)", Map.of())
              .withUpsertKeys(List.of("id")));
      runJob(QueryRequest.ofCompaction("compact", LOCATION));
      assertIds(null, "0 2 3 4 5 6");
      assertFailure(() -> assertIds(0L, ""), ErrorCode.INVALID_INPUT, "has no version 0");
    }
  }

  @Test
  void rerunMatchesAfterAnotherEngineRenamesColumn() throws Exception {
    try (TestCatalog catalog = new TestCatalog(Location.of(directory))) {
      environment =
          Environment.fromVariables(
              Map.of(Catalogs.FILE_VARIABLE, catalog.writeProperties(directory).toString()));
      runJob(QueryRequest.of("load", LOCATION, "SELECT 1 AS id, 10 AS amount", Map.of()));
      catalog
          .backend
          .loadTable(TableIdentifier.of("billing", "invoices"))
          .updateSchema()
          .renameColumn("amount", "total")
          .commit();

      assertThat(new TableVerifier(environment).verifyTable(LOCATION, 1L, true).problems())
          .isEmpty();
    }
  }

  @Test
  void readsCurrentOfTwoSnapshotsWithOneSequenceNumber() throws Exception {
    try (TestCatalog catalog = new TestCatalog(Location.of(directory))) {
      environment =
          Environment.fromVariables(
              Map.of(Catalogs.FILE_VARIABLE, catalog.writeProperties(directory).toString()));
      runJob(QueryRequest.of("first", LOCATION, "SELECT 1 AS id", Map.of()));
      runJob(QueryRequest.of("second", LOCATION, "SELECT 2 AS id", Map.of()));
      TableOperations operations =
          ((HasTableOperations)
                  catalog.backend.loadTable(TableIdentifier.of("billing", "invoices")))
              .operations();
      TableMetadata base = operations.current();
      // As in a replacement that was built before the second job, it has no parent.
      Snapshot replacement =
          SnapshotParser.fromJson(
              """
              {"snapshot-id": 7, "sequence-number": 2, "timestamp-ms": %d, "manifest-list": "%s", "summary": {"operation": "append"}}
              """
                  .formatted(
                      base.lastUpdatedMillis(), base.snapshots().get(0).manifestListLocation()));
      operations.commit(
          base, TableMetadata.buildFrom(base).setBranchSnapshot(replacement, "main").build());

      assertIds(null, "1");
      assertFailure(() -> assertIds(2L, ""), ErrorCode.INVALID_INPUT, "ambiguous");
    }
  }

  private void assertIds(@Nullable Long version, String expectedIds) {
    assertThat(
            new TableQuery(environment)
                .runQuery(LOCATION, version, "SELECT string_agg(id, ' ' ORDER BY id) AS ids FROM t")
                .rows())
        .containsExactly(Map.of("ids", expectedIds));
  }

  private void runJob(QueryRequest request) {
    JobRunner.runJob(
        requireNonNull(new QueryPlanner(environment, 2).openJob(request).job()),
        directory.resolve("scratch"),
        1);
  }

  private void appendTwoRows(Table table, int firstId) throws IOException, SQLException {
    Path path = directory.resolve("data-" + firstId + ".parquet");
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement()) {
      statement.execute(
          "COPY (SELECT range + %d AS id FROM range(2)) TO %s (FIELD_IDS {id: 1})"
              .formatted(firstId, Sql.quoteLiteral(path)));
    }
    table
        .newFastAppend()
        .appendFile(
            DataFiles.builder(table.spec())
                .withPath(Location.of(path).uri())
                .withFileSizeInBytes(Files.size(path))
                .withRecordCount(2)
                .build())
        .commit();
    copyToStore(table, table.currentSnapshot().manifestListLocation());
    for (ManifestFile manifest : table.currentSnapshot().allManifests(table.io())) {
      copyToStore(table, manifest.path());
    }
  }

  /** The catalog's backend keeps its files in memory. */
  private void copyToStore(Table table, String location) throws IOException {
    try (InputStream stream = table.io().newInputFile(location).newStream()) {
      environment
          .store()
          .putObject(
              Location.parse(location), Payload.of(stream.readAllBytes()), WriteCondition.NONE);
    }
  }
}
