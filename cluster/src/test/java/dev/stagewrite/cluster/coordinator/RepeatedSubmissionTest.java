package dev.stagewrite.cluster.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.cluster.api.JobKey;
import dev.stagewrite.cluster.api.JobProgress;
import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.cluster.api.SqlSubmission;
import dev.stagewrite.cluster.api.StatementResult;
import dev.stagewrite.core.job.CommitResult;
import dev.stagewrite.core.job.JobOpener;
import dev.stagewrite.core.storage.InterceptingObjectStore.Operation;
import dev.stagewrite.planner.request.QueryRequest;
import dev.stagewrite.query.statement.SqlRequest;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A repetition gets no rows or plan that were outdated when it arrived. */
class RepeatedSubmissionTest extends SubmissionTestBase {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void submissionDuringPlanningIsComparedWithThePlan(boolean isViewReplaced) {
    startCoordinator();
    cluster.startWorker(1);
    runSql("CREATE VIEW prices AS SELECT 10 AS price");
    JobSubmission submission =
        JobSubmission.of(
            QueryRequest.of(
                "job", cluster.getWarehouse().resolve("result"), "FROM prices", Map.of()));
    RequestGate planWrite = new RequestGate(Operation.PUT, "/plans/");
    CompletableFuture<JobProgress> firstClient = startClient(submission);
    planWrite.reached.join();
    if (isViewReplaced) {
      runSql("CREATE OR REPLACE VIEW prices AS SELECT 200 AS price");
    }

    CompletableFuture<JobProgress> secondClient = startClient(submission);
    planWrite.opened.complete(null);

    CommitResult commit = firstClient.join().result();
    if (isViewReplaced) {
      assertThatThrownBy(secondClient::join).hasMessageContaining("View prices was replaced");
    } else {
      assertThat(secondClient.join().result()).isNotNull().isEqualTo(commit);
    }
  }

  @Test
  void restartOverHttpReplacesAnAbortedStatement() {
    startCoordinator();
    cluster.startWorker(1);
    runSql("CREATE TABLE codes AS SELECT 'x' AS code");
    SqlRequest script =
        SqlRequest.of(
            "load", "SELECT 1; CREATE TABLE result AS SELECT code::INTEGER AS n FROM codes");
    SqlSubmission restart = new SqlSubmission(script, 1, true, 0, null);
    assertThatThrownBy(() -> cluster.createClient().runScript(restart, state -> {}))
        .hasMessageContaining("Could not convert");
    cluster.createClient().abortJob(new JobKey(cluster.getTable("result").getLocation(), "load-2"));
    runSql("UPDATE codes SET code = '1'");

    JobProgress job = cluster.createClient().runScript(restart, state -> {}).job();

    assertThat(job.result().jobId()).isEqualTo("load-2.attempt2");
  }

  @Test
  void repeatedQueryDoesNotGetTheResultOfAnAbandonedOne() {
    startCoordinator();
    runSql("CREATE TABLE amounts AS SELECT 1 AS amount");
    SqlSubmission query =
        SqlSubmission.of(SqlRequest.of("report", "SELECT sum(amount)::INTEGER AS n FROM amounts"));
    RequestGate fileRead = new RequestGate(Operation.GET, ".avro");
    abandonScript(query, fileRead);
    runSql("INSERT INTO amounts VALUES (2)");

    StatementResult repetition =
        cluster.createClient().runScript(query, state -> fileRead.opened.complete(null));

    assertThat(repetition.result().rows().toString()).isEqualTo("[{n=3}]");
  }

  @Test
  void repeatedStatementIsComparedWithThePlanOfAnAbandonedOne() {
    startCoordinator();
    runSql("CREATE VIEW prices AS SELECT 10 AS price");
    SqlSubmission write =
        SqlSubmission.of(SqlRequest.of("report", "CREATE TABLE result AS FROM prices"));
    RequestGate planWrite = new RequestGate(Operation.PUT, "/plans/");
    abandonScript(write, planWrite);
    runSql("CREATE OR REPLACE VIEW prices AS SELECT 200 AS price");
    planWrite.opened.complete(null);

    assertThatThrownBy(
            () ->
                cluster
                    .createClient()
                    .runScript(
                        write,
                        state ->
                            assertThat(Optional.ofNullable(state.job()).map(JobProgress::phase))
                                .isNotEqualTo(Optional.of(JobProgress.Phase.RUNNING))))
        .hasMessageContaining("View prices was replaced");
  }

  @ParameterizedTest
  @ValueSource(strings = {"CREATE VIEW fees AS SELECT 1 AS fee", "DROP VIEW prices"})
  void statementThatAnotherRunnerAppliesDuringItsPlanningSucceeds(String sql) {
    startCoordinator();
    runSql("CREATE VIEW prices AS SELECT 10 AS price");
    SqlSubmission script = SqlSubmission.of(SqlRequest.of("report", sql));
    RequestGate viewRead = new RequestGate(Operation.GET, sql.contains("fees") ? "fees" : "prices");
    CompletableFuture<StatementResult> first = startScript(script, state -> {});
    viewRead.reached.join();

    cluster.createClient().runScript(script, state -> {});
    viewRead.opened.complete(null);

    assertThat(first.join().message()).contains("finished in an earlier run");
  }

  @Test
  void runnerThatStagesBeforeADropWaitsForTheCommitOfAnother() {
    startCoordinator();
    cluster.startWorker(1);
    runSql("CREATE TABLE amounts AS SELECT 1 AS amount");
    SqlSubmission script =
        new SqlSubmission(
            SqlRequest.of("report", "INSERT INTO amounts VALUES (2); DROP TABLE IF EXISTS other"),
            1,
            /* shouldRestart= */ true,
            0,
            null);
    RequestGate metadataWrite = new RequestGate(Operation.PUT, ".metadata.json");
    CompletableFuture<StatementResult> first = startScript(script, state -> {});
    metadataWrite.reached.join();

    startScript(
            script,
            state -> {
              if (state.job() != null) {
                metadataWrite.opened.complete(null);
              }
            })
        .join();

    first.join();
    assertThat(cluster.getTable("amounts").loadHead().getCurrentVersion()).isEqualTo(2);
  }

  private CompletableFuture<StatementResult> startScript(
      SqlSubmission script, Consumer<StatementResult> listener) {
    return CompletableFuture.supplyAsync(
        () -> cluster.createClient().runScript(script, listener),
        cluster.getEnvironment().parallelism().executor());
  }

  /** Runs {@code sql} outside the coordinator, where no gate applies. */
  private void runSql(String sql) {
    try (InProcessCluster local =
        new InProcessCluster(cluster.getEnvironment(), cluster.createWorkerSettings(1))) {
      local
          .getStatements()
          .runScript(SqlSubmission.of(SqlRequest.of(JobOpener.generateJobId(), sql)), state -> {});
    }
  }

  /** Polls {@code submission} until it has reached {@code gate}. */
  private void abandonScript(SqlSubmission submission, RequestGate gate) {
    assertThatThrownBy(
            () ->
                cluster
                    .createClient()
                    .runScript(
                        submission,
                        state -> {
                          if (gate.reached.isDone()) {
                            throw new CancellationException();
                          }
                        }))
        .isInstanceOf(CancellationException.class);
  }
}
