package dev.stagewrite.cluster.statement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.cluster.api.JobKey;
import dev.stagewrite.cluster.api.SqlSubmission;
import dev.stagewrite.cluster.api.StatementResult;
import dev.stagewrite.query.statement.SqlRequest;
import org.junit.jupiter.api.Test;

/** The abort of a statement's job is final, also for a submission with shouldRestart. */
class AbortedStatementTest extends StatementTestBase {

  /** A coordinator without an execution of the submission treats it as a successor does. */
  @Test
  void resentRestartDoesNotPublishAnAbortedStatement() {
    runSql("CREATE TABLE aborted.s AS SELECT 'x' AS a; CREATE TABLE aborted.t AS SELECT 0 AS a");
    SqlRequest script =
        SqlRequest.of(
            "aborted",
            "INSERT INTO aborted.t SELECT a::INTEGER FROM aborted.s; INSERT INTO aborted.t VALUES (2)");
    SqlSubmission poll = new SqlSubmission(script, 1, true, 0, null).withSubmissionId("run");
    assertThatThrownBy(() -> awaitStatement(poll)).hasMessageContaining("Could not convert");
    runSql("UPDATE aborted.s SET a = '1'");

    cluster.abortJob(new JobKey(getTable("aborted/t").getLocation(), "aborted-1"));

    assertThatThrownBy(() -> awaitStatement(poll))
        .hasMessageContainingAll("Job 'aborted-1' was aborted", "only the statements from 1 on");
    assertThat(selectRows("FROM aborted.t")).isEqualTo("[[0]]");
  }

  /** dbt restarts every append, and continues under another id after an abort. */
  @Test
  void restartDoesNotReplaceTheAbortedJobOfASingleStatement() {
    runSql("CREATE TABLE single.s AS SELECT 'x' AS a");
    SqlRequest script =
        SqlRequest.of("single", "CREATE TABLE single.t AS SELECT a::INTEGER AS a FROM single.s");
    assertThatThrownBy(() -> runScript(script)).hasMessageContaining("Could not convert");
    cluster.abortJob(new JobKey(getTable("single/t").getLocation(), "single-1"));

    assertThatThrownBy(() -> awaitStatement(new SqlSubmission(script, 1, true, 0, null)))
        .hasMessageContaining("was aborted");
  }

  private static void awaitStatement(SqlSubmission submission) {
    StatementResult state;
    do {
      state = cluster.getStatements().submitStatement(submission);
    } while (!state.isFinished());
  }
}
