package dev.stagewrite.cluster.statement;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stagewrite.cluster.api.SqlSubmission;
import dev.stagewrite.cluster.api.StatementResult;
import dev.stagewrite.cluster.coordinator.InProcessCluster;
import dev.stagewrite.cluster.worker.WorkerSettings;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.catalog.Catalogs;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.testing.TestCatalog;
import dev.stagewrite.query.statement.SqlRequest;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SnapshotParser;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A catalog's table is created empty when its first job opens, but exists only once published. */
class CatalogCreationTest {
  private static final String QUERY = " lake.billing.t AS SELECT code::INTEGER AS id FROM feed";

  private TestCatalog catalog;
  private InProcessCluster cluster;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws Exception {
    catalog = new TestCatalog(Location.of(directory.resolve("lake")));
    cluster =
        new InProcessCluster(
            Environment.fromVariables(Map.of())
                .withCatalogs(Catalogs.of(catalog.getProperties()))
                .withWarehouse(Location.of(directory.resolve("warehouse"))),
            WorkerSettings.of("test", 1, directory.resolve("scratch")));
    runScript("setup", "CREATE TABLE feed AS FROM (VALUES ('1'), ('x')) v(code)");
  }

  @AfterEach
  void stopCluster() throws Exception {
    cluster.close();
    catalog.close();
  }

  @ParameterizedTest
  @CsvSource({
    "CREATE TABLE IF NOT EXISTS, first",
    "CREATE TABLE IF NOT EXISTS, second",
    "CREATE TABLE, first",
    "CREATE TABLE, second"
  })
  void failedCreationIsRepeated(String clause, String secondJobId) {
    assertThatThrownBy(() -> runScript("first", clause + QUERY)).hasMessageContaining("'x'");
    runScript("correction", "UPDATE feed SET code = '2' WHERE code = 'x'");

    runScript(secondJobId, clause + QUERY);

    assertThat(selectRows()).isEqualTo("[[1], [2]]");
  }

  @Test
  void publishedTableWithoutRowsExists() {
    runScript("first", "CREATE TABLE lake.billing.t (id INTEGER)");

    assertThat(runScript("second", "CREATE TABLE IF NOT EXISTS" + QUERY).message())
        .contains("already exists");
    assertThatThrownBy(() -> runScript("third", "CREATE TABLE" + QUERY))
        .hasMessageContaining("already exists");
  }

  @Test
  void conditionalCreationIsSkippedAfterARivalHasPublished() {
    String sql = "CREATE TABLE IF NOT EXISTS" + QUERY;
    assertThatThrownBy(() -> runScript("first", sql)).hasMessageContaining("'x'");
    runScript("rival", "CREATE TABLE lake.billing.t AS SELECT 7 AS id");

    assertThat(runScript("first", sql).message()).contains("already exists");
    assertThat(selectRows()).isEqualTo("[[7]]");
  }

  @Test
  void restartKeepsThePartitioningOfAnotherEnginesEmptyTable() {
    TableIdentifier name = TableIdentifier.of("billing", "t");
    Schema schema = new Schema(Types.NestedField.optional(1, "id", Types.IntegerType.get()));
    catalog.backend.createTable(
        name, schema, PartitionSpec.builderFor(schema).identity("id").build());
    String sql = "CREATE OR REPLACE TABLE" + QUERY;
    assertThatThrownBy(() -> runScript("first", sql)).hasMessageContaining("'x'");
    runScript("correction", "UPDATE feed SET code = '2' WHERE code = 'x'");

    runScript("first", sql);

    assertThat(catalog.backend.loadTable(name).spec().isPartitioned()).isTrue();
  }

  @Test
  void onlyRestartFinishesAScriptWhoseVersionAnotherEngineHasExpired() {
    runScript("first", "CREATE TABLE lake.billing.t AS SELECT 1 AS id");
    String sql = "INSERT INTO lake.billing.t VALUES (2); CREATE TABLE report AS FROM late";
    assertThatThrownBy(() -> runScript("night", sql)).hasMessageContaining("Statement 2 of 2");
    appendAndExpireSnapshots();
    runScript("late", "CREATE TABLE late AS SELECT 4 AS id");

    assertThatThrownBy(
            () ->
                cluster
                    .getStatements()
                    .runScript(SqlSubmission.of(SqlRequest.of("night", sql)), state -> {}))
        .hasMessageContainingAll("whether a rollback", "--restart");
    assertThat(runScript("night", sql).job().result().rowCount()).isEqualTo(1);
    assertThat(selectRows()).isEqualTo("[[1], [2]]");
    assertThatThrownBy(() -> runScript("night", sql)).hasMessageContaining("whether a rollback");
  }

  @ParameterizedTest
  @CsvSource({"2, false", "-2, true"})
  void checkThatArrivesDuringACommitDecidesTheOutcome(int id, boolean isViolated) {
    runScript("create", "CREATE TABLE lake.billing.t AS SELECT 1 AS id");
    catalog.fault =
        (request, handler) -> {
          if (request.body() != null && request.body().toString().contains("SetSnapshotRef")) {
            catalog.fault = TestCatalog.NO_FAULT;
            catalog
                .backend
                .loadTable(TableIdentifier.of("billing", "t"))
                .updateProperties()
                .set("stagewrite.check.positive", "FROM job_result WHERE id < 0")
                .commit();
          }
          return handler.get();
        };

    for (int attempt = 0; attempt < 2; attempt++) {
      Throwable failure =
          catchThrowable(() -> runScript("add", "INSERT INTO lake.billing.t VALUES (" + id + ")"));
      if (isViolated) {
        assertThat(failure).hasMessageContainingAll("was published", "has not passed the check");
      } else {
        assertThat(failure).isNull();
      }
    }
    assertThat(selectRows()).isEqualTo(isViolated ? "[[-2], [1]]" : "[[1], [2]]");
  }

  /** Adds two versions with the same rows, as another engine would, and retains only the last. */
  private void appendAndExpireSnapshots() {
    TableOperations operations =
        ((BaseTable) catalog.backend.loadTable(TableIdentifier.of("billing", "t"))).operations();
    TableMetadata base = operations.current();
    ObjectNode json =
        (ObjectNode)
            Json.decodeValue(
                SnapshotParser.toJson(base.currentSnapshot()).getBytes(UTF_8), JsonNode.class);
    json.put("snapshot-id", 2)
        .put("parent-snapshot-id", 1)
        .put("sequence-number", base.lastSequenceNumber() + 2)
        .putObject("summary")
        .put("operation", "append");
    operations.commit(
        base,
        TableMetadata.buildFrom(base)
            .setBranchSnapshot(SnapshotParser.fromJson(json.toString()), "main")
            .removeSnapshots(List.of(base.currentSnapshot().snapshotId()))
            .build());
  }

  private String selectRows() {
    return StatementTestBase.formatRows(runScript("query", "FROM lake.billing.t ORDER BY id"));
  }

  private StatementResult runScript(String jobId, String sql) {
    return cluster
        .getStatements()
        .runScript(new SqlSubmission(SqlRequest.of(jobId, sql), 1, true, 0, null), state -> {});
  }
}
