package dev.stagewrite.cluster.statement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.cluster.api.JobKey;
import dev.stagewrite.cluster.api.SqlService;
import dev.stagewrite.cluster.api.SqlSubmission;
import dev.stagewrite.cluster.api.StatementResult;
import dev.stagewrite.core.maintenance.VersionManager;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.query.statement.SqlRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restart replaces the jobs of a script that were aborted before it began, and no others. */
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
    for (String jobId : List.of("aborted-2", "aborted-2.attempt2")) {
      assertThatThrownBy(() -> restartScript(script)).hasMessageContaining("Could not convert");
      cluster.abortJob(new JobKey(getTable("aborted/t").getLocation(), jobId));
      assertThatThrownBy(() -> runScript(script))
          .hasMessageContainingAll("Job '" + jobId + "' was aborted", "--restart");
    }
    runSql("UPDATE aborted.s SET a = '2'");

    restartScript(script);
    runScript(script);
    Files.delete(getRecord(script));
    Files.delete(getTable("aborted/t").getLayout().getJobState("aborted-2").toPath());
    restartScript(script);

    assertThat(selectRows("FROM aborted.t ORDER BY a")).isEqualTo("[[0], [1], [2], [3]]");
    new VersionManager(getTable("aborted/t")).rollBack(2, null, /* isDryRun= */ false);
    assertUndone(script, "Job 'aborted-2.attempt3'");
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

  /** A coordinator without an execution of the submission treats it as a successor does. */
  @Test
  void resentRestartDoesNotPublishAnAbortedStatement() {
    SqlRequest script = createFailingScript("resent", "resent");
    for (String jobId : List.of("resent-2", "resent-2.attempt2")) {
      AtomicReference<SqlSubmission> poll = new AtomicReference<>();
      assertThatThrownBy(() -> restartScript(script, poll::set))
          .hasMessageContaining("Could not convert");

      cluster.abortJob(new JobKey(getTable("resent/t").getLocation(), jobId));

      assertThatThrownBy(() -> awaitStatement(poll.get()))
          .hasMessageContaining("Job '" + jobId + "' was aborted");
    }
    assertThat(selectRows("FROM resent.t ORDER BY a")).isEqualTo("[[0], [1]]");
  }

  @Test
  void restartThatBeganBeforeTheAbortDoesNotReplaceTheJob() {
    SqlRequest script = createFailingScript("early", "early");
    assertThatThrownBy(() -> runScript(script)).hasMessageContaining("Could not convert");
    runSql("UPDATE early.s SET a = '2'");
    JobKey key = new JobKey(getTable("early/t").getLocation(), "early-2");

    assertThatThrownBy(() -> restartScript(script, submission -> cluster.abortJob(key)))
        .hasMessageContaining("Job 'early-2' was aborted");

    assertThat(selectRows("FROM early.t ORDER BY a")).isEqualTo("[[0], [1]]");
  }

  @Test
  void restartReplacesAJobWithTheLongestId() {
    SqlRequest script = createFailingScript("longest", "x".repeat(126));
    assertThatThrownBy(() -> restartScript(script)).hasMessageContaining("Could not convert");
    cluster.abortJob(new JobKey(getTable("longest/t").getLocation(), script.formatJobId(2)));
    runSql("UPDATE longest.s SET a = '2'");

    restartScript(script);
    restartScript(script);

    assertThat(selectRows("FROM longest.t ORDER BY a")).isEqualTo("[[0], [1], [2]]");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacementIsNotRepeatedAfterTheLossOfItsStates(boolean isExpired) throws IOException {
    String name = "lost_" + isExpired;
    SqlRequest script = createFailingScript(name, name);
    Table table = getTable(name + "/t");
    List<String> jobIds = List.of(name + "-2", name + "-2.attempt2", name + "-2.attempt3");
    for (String jobId : jobIds.subList(0, 2)) {
      assertThatThrownBy(() -> restartScript(script)).hasMessageContaining("Could not convert");
      cluster.abortJob(new JobKey(table.getLocation(), jobId));
    }
    runSql("UPDATE " + name + ".s SET a = '2'");
    restartScript(script);
    runSql("INSERT INTO " + name + ".t VALUES (3)");
    if (isExpired) {
      new VersionManager(table).expireVersions(Duration.ZERO, 1, /* isDryRun= */ false);
    }
    Files.delete(getRecord(script));
    for (String jobId : jobIds) {
      Files.delete(table.getLayout().getJobState(jobId).toPath());
    }

    if (isExpired) {
      assertThatThrownBy(() -> runScript(script)).hasMessageContaining("already published");
    } else {
      assertThat(runScript(script).job().isAlreadyCommitted()).isTrue();
      Files.delete(table.getLayout().getJobState(jobIds.get(2)).toPath());
      assertThat(runScript(script).job().isAlreadyCommitted()).isTrue();
    }

    assertThat(selectRows("FROM " + name + ".t ORDER BY a")).isEqualTo("[[0], [1], [2], [3]]");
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

  /** Returns a script whose second statement fails until {@code namespace.s} holds a number. */
  private static SqlRequest createFailingScript(String namespace, String jobId) {
    runSql(
        "CREATE TABLE %s.s AS SELECT 'x' AS a; CREATE TABLE %1$s.t AS SELECT 0 AS a"
            .formatted(namespace));
    return SqlRequest.of(
        jobId,
        "INSERT INTO %s.t VALUES (1); INSERT INTO %1$s.t SELECT a::INTEGER FROM %1$s.s"
            .formatted(namespace));
  }

  private static void awaitStatement(SqlSubmission submission) {
    StatementResult state;
    do {
      state = cluster.getStatements().submitStatement(submission);
    } while (!state.isFinished());
  }

  /** Calls {@code beforeRequest} before each submission of the restart is sent. */
  private static void restartScript(SqlRequest script, Consumer<SqlSubmission> beforeRequest) {
    new SqlService() {
      @Override
      public List<String> listAbortedJobIds(SqlRequest request) {
        return cluster.getStatements().listAbortedJobIds(request);
      }

      @Override
      public StatementResult submitStatement(SqlSubmission submission) {
        beforeRequest.accept(submission);
        return cluster.getStatements().submitStatement(submission);
      }
    }.runScript(new SqlSubmission(script, 1, true, 0, null), state -> {});
  }

  private static void restartScript(SqlRequest script) {
    restartScript(script, submission -> {});
  }
}
