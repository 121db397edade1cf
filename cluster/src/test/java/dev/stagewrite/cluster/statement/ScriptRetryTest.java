package dev.stagewrite.cluster.statement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.cluster.api.JobProgress;
import dev.stagewrite.cluster.api.SqlSubmission;
import dev.stagewrite.cluster.api.StatementResult;
import dev.stagewrite.cluster.coordinator.Coordinator;
import dev.stagewrite.cluster.coordinator.InProcessCluster;
import dev.stagewrite.cluster.process.CallableProcess;
import dev.stagewrite.cluster.testing.ClusterFixture;
import dev.stagewrite.cluster.worker.WorkerSettings;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.storage.InterceptingObjectStore;
import dev.stagewrite.core.storage.InterceptingObjectStore.Operation;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.planner.PlanningEngineCache;
import dev.stagewrite.query.statement.SqlRequest;
import dev.stagewrite.query.statement.StatementPlan;
import dev.stagewrite.query.statement.StatementPlanner;
import dev.stagewrite.query.statement.WarehouseChange;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiPredicate;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A script with a job id has the effect of one run, however often it is repeated. */
class ScriptRetryTest extends StatementTestBase {

  private static final String SCRIPT =
      """
      DROP TABLE IF EXISTS ns.t;
      CREATE TABLE ns.t AS SELECT 1 AS a;
      INSERT INTO ns.t SELECT a + 1 FROM ns.t;
      ALTER TABLE ns.t RENAME a TO b;
      CREATE VIEW ns.v AS SELECT sum(b) FROM ns.t;
      FROM ns.v
      """;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void survivesAFailureAtEveryWriteOfItsProgress(boolean isWriteApplied) {
    String namespace = "retry_" + isWriteApplied;
    runSql("CREATE TABLE " + namespace + ".t AS SELECT 9 AS old");
    Set<Integer> failedSteps = ConcurrentHashMap.newKeySet();
    AtomicInteger appliedCount = new AtomicInteger();
    ObjectStore store =
        new InterceptingObjectStore() {
          @Override
          protected <T> T intercept(
              Operation operation, Location location, Function<ObjectStore, T> request) {
            if (operation != Operation.PUT || !location.uri().contains("/_scripts/")) {
              return request.apply(environment.store());
            }
            boolean fails = failedSteps.add(appliedCount.get());
            T result = null;
            if (!fails || isWriteApplied) {
              result = request.apply(environment.store());
              appliedCount.incrementAndGet();
            }
            if (fails) {
              throw StagewriteException.of(ErrorCode.STORE_UNAVAILABLE, "injected");
            }
            return result;
          }
        };
    SqlSubmission submission =
        SqlSubmission.of(SqlRequest.of(namespace, SCRIPT.replace("ns.", namespace + ".")));

    try (InProcessCluster failing =
        new InProcessCluster(
            environment.withStore(store),
            WorkerSettings.of("failing", 1, directory.resolve("scratch")))) {
      for (int index = 0; index < 10; index++) {
        assertThatThrownBy(() -> failing.getStatements().runScript(submission, state -> {}))
            .hasMessage("injected");
      }
      assertThat(formatRows(failing.getStatements().runScript(submission, state -> {})))
          .isEqualTo("[[3]]");
    }
    assertThat(getTable(namespace + "/t").loadHead().getCurrentVersion()).isEqualTo(3);
  }

  @Test
  void repetitionSkipsFinishedStatementsAndRefusesOtherText() {
    String sql =
        "DROP TABLE IF EXISTS s.other; CREATE TABLE s.t AS SELECT 1 AS a; INSERT INTO s.t FROM s.other";
    assertThatThrownBy(() -> runScript(SqlRequest.of("night", sql)))
        .hasMessageContaining("Statement 3 of 3 failed");
    runSql("CREATE TABLE s.other AS SELECT 2 AS a");

    JobProgress first = runScript(SqlRequest.of("night", sql)).job();
    JobProgress second = runScript(SqlRequest.of("night", sql)).job();

    assertThat(first.result().jobId()).isEqualTo("night-3");
    assertThat(second.result()).isEqualTo(first.result());
    assertThat(List.of(first.isAlreadyCommitted(), second.isAlreadyCommitted()))
        .containsExactly(false, true);
    assertThatThrownBy(() -> runScript(SqlRequest.of("night", sql + "; DROP TABLE s.t")))
        .hasMessageContaining("other text");
    assertThat(selectRows("FROM s.t ORDER BY a")).isEqualTo("[[1], [2]]");
  }

  @Test
  void recordedDropSparesALaterTableOfThatName() {
    runSql("CREATE TABLE z.t AS SELECT 1 AS a");
    SqlRequest script = SqlRequest.of("drop", "DROP TABLE z.t");
    recordDrop(script);
    runSql("DROP TABLE z.t; CREATE TABLE z.t AS SELECT 2 AS a");

    runScript(script);

    assertThat(selectRows("FROM z.t")).isEqualTo("[[2]]");
  }

  /**
   * Before a request of the first runner, a second runner completes the script. {@code
   * -DpauseStride=1} tries every request.
   */
  @Test
  void pausedDropSparesTheTableThatAnotherRunnerCreated() {
    for (int pauseIndex = 0; ; pauseIndex += Integer.getInteger("pauseStride", 5)) {
      String name = "paused.t" + pauseIndex;
      runSql("CREATE TABLE " + name + " AS SELECT 1 AS a");
      Location table = getTable(name.replace('.', '/')).getLocation();
      SqlRequest script =
          SqlRequest.of(name, "DROP TABLE %s; CREATE TABLE %1$s AS SELECT 2 AS a".formatted(name));
      WarehouseChange drop = recordDrop(script);
      AtomicInteger remainingCount = new AtomicInteger(pauseIndex);
      ObjectStore store =
          createPausingStore(
              // A delayed delete of the pointer loses no row, but needs repair.
              (operation, location) ->
                  operation != Operation.DELETE
                      && location.uri().startsWith(table.uri())
                      && remainingCount.getAndDecrement() == 0,
              script);

      drop.applyChange(environment.withStore(store));

      if (remainingCount.get() >= 0) {
        assertThat(pauseIndex).isGreaterThan(10);
        return;
      }
      assertThat(selectRows("FROM " + name)).as(name).isEqualTo("[[2]]");
    }
  }

  @Test
  void pausedWriteDoesNotApplyAgainAfterAnotherRunnerDroppedItsTable() {
    runSql("CREATE TABLE stale.t (a INTEGER)");
    SqlRequest script =
        SqlRequest.of(
            "stale",
            "INSERT INTO stale.t VALUES (1); DROP TABLE stale.t; CREATE TABLE stale.t (a INTEGER)");
    AtomicBoolean isRecorded = new AtomicBoolean();
    AtomicBoolean hasPaused = new AtomicBoolean();
    ObjectStore store =
        createPausingStore(
            (operation, location) -> {
              if (location.uri().contains("/_scripts/")) {
                isRecorded.compareAndSet(false, operation == Operation.PUT);
                return false;
              }
              return isRecorded.get() && !hasPaused.getAndSet(true);
            },
            script);

    try (InProcessCluster paused =
        new InProcessCluster(
            environment.withStore(store),
            WorkerSettings.of("paused", 1, directory.resolve("scratch")))) {
      paused.getStatements().runScript(SqlSubmission.of(script), state -> {});
    }

    assertThat(hasPaused).isTrue();
    assertThat(selectRows("FROM stale.t")).isEqualTo("[]");
  }

  /** Returns a store that runs all of {@code script} before a request that satisfies the filter. */
  private static ObjectStore createPausingStore(
      BiPredicate<Operation, Location> filter, SqlRequest script) {
    return new InterceptingObjectStore() {
      @Override
      protected <T> T intercept(
          Operation operation, Location location, Function<ObjectStore, T> request) {
        synchronized (this) {
          if (filter.test(operation, location)) {
            runScript(script);
          }
        }
        return request.apply(environment.store());
      }
    };
  }

  /** Records the start of the first statement of {@code script}, which is a DROP. */
  private static WarehouseChange recordDrop(SqlRequest script) {
    try (PlanningEngineCache engines = new PlanningEngineCache()) {
      SqlRequest statement =
          script.selectStatement(script.formatJobId(1), script.listStatements().get(0));
      WarehouseChange change =
          ((StatementPlan.ApplyChange)
                  StatementPlanner.planStatement(environment, engines, statement))
              .change();
      new ScriptProgress(environment, script).recordStart(1, change);
      return change;
    }
  }

  @Test
  void statementDoesNotOvertakeAnEarlierWrite() {
    SqlSubmission second =
        new SqlSubmission(
            SqlRequest.of("order", "CREATE TABLE o.t AS SELECT 1; SELECT 2"), 2, false, 0, null);

    assertThatThrownBy(() -> cluster.getStatements().runScript(second, state -> {}))
        .hasMessageContaining("Statement 1 must finish");
  }

  @Test
  void continuesOnTheNextCoordinator(@TempDir Path clusterDirectory) throws Exception {
    try (ClusterFixture fixture = new ClusterFixture(clusterDirectory)) {
      fixture.usePlanningProcess(new CallableProcess.Limits(2_000_000_000L, Duration.ofMinutes(2)));
      Coordinator first = fixture.startCoordinator();
      fixture.startCoordinator();
      fixture.startWorker(1);
      AtomicInteger finishedCount = new AtomicInteger();

      StatementResult result =
          fixture
              .createClient()
              .runScript(
                  SqlSubmission.of(SqlRequest.of("failover", SCRIPT)),
                  state -> {
                    if (state.isFinished() && finishedCount.incrementAndGet() == 2) {
                      first.close();
                    }
                  });

      assertThat(formatRows(result)).isEqualTo("[[3]]");
      assertThat(fixture.getTable("ns/t").loadHead().getCurrentVersion()).isEqualTo(3);
    }
  }
}
