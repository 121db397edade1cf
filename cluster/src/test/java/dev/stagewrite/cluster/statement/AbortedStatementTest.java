package dev.stagewrite.cluster.statement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.cluster.api.JobKey;
import dev.stagewrite.cluster.api.SqlSubmission;
import dev.stagewrite.core.maintenance.VersionManager;
import dev.stagewrite.query.statement.SqlRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A restart finishes a script although the job of a statement was aborted. */
class AbortedStatementTest extends StatementTestBase {

  @Test
  void restartReplacesEachAbortedJobOfAStatement() throws IOException {
    runSql("CREATE TABLE aborted.s AS SELECT 'x' AS a; CREATE TABLE aborted.t AS SELECT 0 AS a");
    SqlRequest script =
        SqlRequest.of(
            "aborted",
            """
            INSERT INTO aborted.t VALUES (1); INSERT INTO aborted.t SELECT a::INTEGER FROM aborted.s;
            INSERT INTO aborted.t VALUES (3)""");
    for (String jobId : List.of("aborted-2", "aborted-2.attempt-2")) {
      assertThatThrownBy(() -> restartScript(script)).hasMessageContaining("Could not convert");
      cluster.abortJob(new JobKey(getTable("aborted/t").getLocation(), jobId));
      assertThatThrownBy(() -> runScript(script))
          .hasMessageContainingAll("Job '" + jobId + "' was aborted", "--restart");
    }
    runSql("UPDATE aborted.s SET a = '2'");

    restartScript(script);
    runScript(script);
    Files.delete(getRecord(script));
    restartScript(script);

    assertThat(selectRows("FROM aborted.t ORDER BY a")).isEqualTo("[[0], [1], [2], [3]]");
    new VersionManager(getTable("aborted/t")).rollBack(2, null, /* isDryRun= */ false);
    assertUndone(script, "Job 'aborted-2.attempt-3'");
  }

  @Test
  void dropWithoutARecordSparesTheTableOfAReplacedJob() throws IOException {
    runSql("CREATE TABLE spared.s AS SELECT 'x' AS a");
    SqlRequest script =
        SqlRequest.of(
            "spared",
            "DROP TABLE IF EXISTS spared.t; CREATE TABLE spared.t AS SELECT a::INTEGER AS a FROM spared.s");
    assertThatThrownBy(() -> runScript(script)).hasMessageContaining("Could not convert");
    cluster.abortJob(new JobKey(getTable("spared/t").getLocation(), "spared-2"));
    runSql("UPDATE spared.s SET a = '1'");
    restartScript(script);
    runSql("INSERT INTO spared.t VALUES (2)");
    Files.delete(getRecord(script));

    assertThat(runScript(script).job().isAlreadyCommitted()).isTrue();
    assertThat(selectRows("FROM spared.t ORDER BY a")).isEqualTo("[[1], [2]]");
  }

  /** dbt restarts every append, and continues under another id after an abort. */
  @Test
  void restartDoesNotReplaceTheAbortedJobOfASingleStatement() {
    runSql("CREATE TABLE single.s AS SELECT 'x' AS a");
    SqlRequest script =
        SqlRequest.of("single", "CREATE TABLE single.t AS SELECT a::INTEGER AS a FROM single.s");
    assertThatThrownBy(() -> runScript(script)).hasMessageContaining("Could not convert");
    cluster.abortJob(new JobKey(getTable("single/t").getLocation(), "single-1"));

    assertThatThrownBy(() -> restartScript(script)).hasMessageContaining("was aborted");
  }

  private static void restartScript(SqlRequest script) {
    cluster.getStatements().runScript(new SqlSubmission(script, 1, true, 0, null), state -> {});
  }
}
