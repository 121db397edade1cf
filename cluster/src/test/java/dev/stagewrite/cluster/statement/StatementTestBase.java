package dev.stagewrite.cluster.statement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.cluster.api.SqlSubmission;
import dev.stagewrite.cluster.api.StatementResult;
import dev.stagewrite.cluster.coordinator.InProcessCluster;
import dev.stagewrite.cluster.worker.WorkerSettings;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.JobOpener;
import dev.stagewrite.core.storage.LocalObjectStore;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.query.inspect.TableVerifier;
import dev.stagewrite.query.statement.SqlRequest;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs scripts in this process. The tests of a class share one warehouse, and use their own
 * namespaces.
 */
abstract class StatementTestBase {

  static Path directory;
  static Environment environment;
  static InProcessCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path temporaryDirectory) {
    directory = temporaryDirectory;
    environment =
        Environment.of(new LocalObjectStore())
            .withWarehouse(Location.of(directory.resolve("warehouse")));
    cluster =
        new InProcessCluster(
            environment, WorkerSettings.of("test", 2, directory.resolve("scratch")));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  static Table getTable(String path) {
    return Table.at(environment, environment.warehouse().resolve(path));
  }

  static StatementResult runScript(SqlRequest script) {
    return cluster.getStatements().runScript(SqlSubmission.of(script), state -> {});
  }

  static StatementResult runSql(String sql) {
    return runScript(SqlRequest.of(JobOpener.generateJobId(), sql));
  }

  /** Returns the rows of the script's last statement, such as {@code [[1, a], [2, null]]}. */
  static String selectRows(String sql) {
    return formatRows(runSql(sql));
  }

  static String formatRows(StatementResult state) {
    return state.result().rows().stream().map(Map::values).toList().toString();
  }

  static void assertRefused(String sql, String expectedMessage) {
    assertThatThrownBy(() -> runSql(sql))
        .as(sql)
        .isInstanceOfSatisfying(
            StagewriteException.class,
            failure ->
                assertThat(failure.getCode())
                    .as(failure.getMessage())
                    .isEqualTo(ErrorCode.INVALID_INPUT))
        .hasMessageContaining(expectedMessage);
  }

  static void verifyTable(String path) {
    new TableVerifier(environment)
        .verifyTable(getTable(path).getLocation(), null, true)
        .requireValid();
  }

  static Path getRecord(SqlRequest script) {
    return environment.warehouse().resolve("_scripts/" + script.jobId()).toPath();
  }

  static void assertUndone(SqlRequest script, String expectedMessage) {
    assertThatThrownBy(() -> runScript(script))
        .hasMessageContaining(expectedMessage)
        .extracting(StagewriteException::getCodeOf)
        .isEqualTo(ErrorCode.JOB_UNDONE);
  }
}
