package dev.stagewrite.cluster.statement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.cluster.api.SqlSubmission;
import dev.stagewrite.cluster.coordinator.InProcessCluster;
import dev.stagewrite.cluster.worker.WorkerSettings;
import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.job.CommitResult;
import dev.stagewrite.core.maintenance.TableCopier;
import dev.stagewrite.core.maintenance.VersionManager;
import dev.stagewrite.core.storage.InterceptingObjectStore;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.core.testing.ReleasedFormat;
import dev.stagewrite.planner.request.QueryRequest;
import dev.stagewrite.query.statement.SqlRequest;
import dev.stagewrite.query.statement.WarehouseChange;
import dev.stagewrite.sql.statement.Statement.ObjectKind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** A repeated script succeeds only if its record, its tables and its input files agree. */
class ScriptOutcomeTest extends StatementTestBase {

  @Test
  void rollbackOfAnyStatementFailsTheRepetitionAndRunsNothingLater() {
    runSql("CREATE TABLE undone.t AS SELECT 1 AS a; CREATE TABLE undone.u (a INTEGER)");
    SqlRequest script =
        SqlRequest.of(
            "undone",
            "INSERT INTO undone.t VALUES (2); INSERT INTO undone.u VALUES (3); INSERT INTO undone.u FROM undone.late");
    assertThatThrownBy(() -> runScript(script)).hasMessageContaining("Statement 3 of 3 failed");
    runSql("CREATE TABLE undone.late AS SELECT 4 AS a");
    new VersionManager(getTable("undone/t")).rollBack(1, null, /* isDryRun= */ false);

    assertUndone(script, "ROLLED_BACK");
    assertThat(selectRows("FROM undone.t")).isEqualTo("[[1]]");
    assertThat(selectRows("FROM undone.u")).isEqualTo("[[3]]");
  }

  @Test
  void rollbackFailsTheRepetitionOfAFinishedScript() {
    runSql("CREATE TABLE finished.t AS SELECT 1 AS a");
    SqlRequest script = SqlRequest.of("finished", "INSERT INTO finished.t VALUES (2)");
    runScript(script);
    new VersionManager(getTable("finished/t")).rollBack(1, null, /* isDryRun= */ false);

    assertUndone(script, "ROLLED_BACK");
    assertThat(selectRows("FROM finished.t")).isEqualTo("[[1]]");
  }

  @Test
  void rollbackFailsTheRepetitionWithoutARecord() throws IOException {
    runSql("CREATE TABLE unrecorded.t AS SELECT 1 AS a");
    SqlRequest script = SqlRequest.of("unrecorded", "INSERT INTO unrecorded.t VALUES (2)");
    runScript(script);
    new VersionManager(getTable("unrecorded/t")).rollBack(1, null, /* isDryRun= */ false);
    Files.delete(getRecord(script));

    assertUndone(script, "ROLLED_BACK");
  }

  @Test
  void tableWithoutTheJobFailsTheRepetition() {
    runSql("CREATE TABLE replaced.t (a INTEGER)");
    SqlRequest script = SqlRequest.of("replaced", "INSERT INTO replaced.t VALUES (2)");
    runScript(script);
    runSql("DROP TABLE replaced.t; CREATE TABLE replaced.t (a INTEGER)");

    assertUndone(script, "has no such job");
  }

  @Test
  void recordOfVersion3IsComparedWithItsTable() throws IOException {
    runSql("CREATE TABLE released.t AS SELECT 1 AS a");
    SqlRequest script = SqlRequest.of("released", "INSERT INTO released.t VALUES (2)");
    CommitResult commit = runScript(script).job().result();
    Files.write(
        getRecord(script),
        ReleasedFormat.encodeRecord(
            3,
            Map.of(
                "digest",
                script.computeDigest(),
                "statementNumber",
                1,
                "isFinished",
                true,
                "table",
                getTable("released/t").getLocation(),
                "commit",
                commit)));

    assertThat(runScript(script).job().result()).isEqualTo(commit);
    new VersionManager(getTable("released/t")).rollBack(1, null, /* isDryRun= */ false);
    assertUndone(script, "ROLLED_BACK");
  }

  @Test
  void recordOfVersion3ConfirmsEveryFinishedStatement() throws IOException {
    runSql("CREATE TABLE earlier.t AS SELECT 1 AS a");
    SqlRequest script =
        SqlRequest.of(
            "earlier",
            """
            CREATE TABLE IF NOT EXISTS earlier.t (a INTEGER); ALTER TABLE IF EXISTS earlier.u ADD b INT;
            CREATE TABLE earlier.s (a INTEGER); DROP TABLE earlier.s;
            INSERT INTO earlier.t VALUES (2); CREATE TABLE earlier.total AS FROM earlier.late""");
    assertThatThrownBy(() -> runScript(script)).hasMessageContaining("Statement 6 of 6 failed");
    Files.write(
        getRecord(script),
        ReleasedFormat.encodeRecord(
            3,
            Map.of("digest", script.computeDigest(), "statementNumber", 6, "isFinished", false)));
    runSql("CREATE TABLE earlier.late AS SELECT 4 AS a");
    new VersionManager(getTable("earlier/t")).rollBack(1, null, /* isDryRun= */ false);

    assertUndone(script, "Job 'earlier-5'");
    assertThat(getTable("earlier/total").findHead()).isEmpty();
  }

  @Test
  void recordOfVersion3DoesNotHideTheDropOfAConditionallyCreatedTable() throws IOException {
    SqlRequest script =
        SqlRequest.of(
            "conditional",
            """
            CREATE TABLE IF NOT EXISTS conditional.s AS SELECT 1 AS a;
            CREATE TABLE IF NOT EXISTS conditional.t AS FROM conditional.s;
            DROP TABLE conditional.s; CREATE VIEW conditional.v AS SELECT 1 AS a""");
    runScript(script);
    Files.write(
        getRecord(script),
        ReleasedFormat.encodeRecord(
            3, Map.of("digest", script.computeDigest(), "statementNumber", 4, "isFinished", true)));
    runScript(script);

    runSql("DROP TABLE conditional.t");

    assertUndone(script, "Job 'conditional-2'");
  }

  @Test
  void recordOfVersion3DoesNotHideTheReplacementOfAConditionallyCreatedTable() throws IOException {
    runSql(
        "CREATE TABLE again.kept (a INT); DROP TABLE again.kept; CREATE TABLE again.kept (a INT)");
    SqlRequest script =
        SqlRequest.of(
            "again",
            """
            CREATE TABLE IF NOT EXISTS again.kept (a INT); CREATE TABLE IF NOT EXISTS again.t AS SELECT 1 AS a;
            CREATE TABLE again.u AS FROM again.t""");
    runScript(script);
    writeFinishedRecordOfVersion3(script);
    runScript(script);

    runSql("DROP TABLE again.t; CREATE TABLE again.t (a INTEGER)");

    assertUndone(script, "Job 'again-2'");
  }

  @Test
  void skippedCreationInARecordOfVersion3IsConfirmedAfterAnExpiry() throws IOException {
    runSql("CREATE TABLE aged.t (a INT); DROP TABLE aged.t; CREATE TABLE aged.t (a INT)");
    SqlRequest script =
        SqlRequest.of(
            "aged", "CREATE TABLE IF NOT EXISTS aged.t (a INT); CREATE TABLE aged.u (a INT)");
    runScript(script);
    writeFinishedRecordOfVersion3(script);
    runSql("INSERT INTO aged.t VALUES (9)");
    new VersionManager(getTable("aged/t")).expireVersions(Duration.ZERO, 1, /* isDryRun= */ false);

    assertThat(runScript(script).job().isAlreadyCommitted()).isTrue();

    runSql("DROP TABLE aged.t; CREATE TABLE aged.t (a INT)");
    assertUndone(script, "may instead have skipped it");
  }

  @Test
  void undoneCreationInACurrentRecordIsNotBlamedOnAnEarlierRelease() {
    SqlRequest script = SqlRequest.of("current", "CREATE TABLE IF NOT EXISTS present.t (a INT)");
    runScript(script);
    runSql("DROP TABLE present.t");

    assertUndone(script, "has no such job. This run wrote nothing");
  }

  @Test
  void recordOfVersion3DoesNotHideTheLossOfAConditionalAlteration() throws IOException {
    runSql("CREATE TABLE altered.t (a INTEGER)");
    SqlRequest script =
        SqlRequest.of(
            "altered", "ALTER TABLE IF EXISTS altered.t ADD b INT; CREATE TABLE altered.u (a INT)");
    runScript(script);
    writeFinishedRecordOfVersion3(script);
    runScript(script);

    runSql("DROP TABLE altered.t; CREATE TABLE altered.t (a INTEGER)");

    assertUndone(script, "Job 'altered-1'");
  }

  @Test
  void droppedJobWithoutAnInventoryIsNotConfirmed() throws IOException {
    SqlRequest script =
        createScript(
            "unlisted",
            "CREATE TABLE unlisted.s AS SELECT id, quantity FROM source; DROP TABLE unlisted.s",
            createFeed("unlisted-feed"));
    runScript(script);
    Files.delete(
        getRecord(script).resolveSibling("_inventories/unlisted-1." + script.computeDigest()));

    assertThatThrownBy(() -> runScript(script)).hasMessageContaining("cannot be ruled out");
  }

  @Test
  void movedRecordIsComparedWithTheTableOfItsWarehouse() throws IOException {
    runSql("CREATE TABLE moved.t AS SELECT 1 AS a");
    Environment standby = environment.withWarehouse(Location.of(directory.resolve("standby")));
    TableCopier.copyTable(
        getTable("moved/t"), Table.at(standby, standby.warehouse().resolve("moved/t")));
    SqlRequest script = SqlRequest.of("moved", "INSERT INTO moved.t VALUES (2)");
    runScript(script);

    assertThatThrownBy(() -> runWithCopiedRecord(standby, script))
        .hasMessageContainingAll("standby/moved/t", "has no such job");
  }

  @Test
  void movedRecordDropsTheTableOfItsWarehouse() throws IOException {
    runSql("CREATE TABLE original.t AS SELECT 1 AS a");
    Environment standby = environment.withWarehouse(Location.of(directory.resolve("second")));
    Table copy = Table.at(standby, standby.warehouse().resolve("original/t"));
    TableCopier.copyTable(getTable("original/t"), copy);
    SqlRequest script = SqlRequest.of("original", "DROP TABLE original.t");
    new ScriptProgress(environment, script)
        .recordStart(
            1,
            new WarehouseChange(
                ObjectKind.TABLE,
                "original.t",
                getTable("original/t").getLocation(),
                copy.loadHead().metadata().uuid(),
                null));

    runWithCopiedRecord(standby, script);

    assertThat(getTable("original/t").findHead()).isPresent();
    assertThat(copy.findHead()).isEmpty();
  }

  @Test
  void dropIgnoresAJobWithTheIdOfAStatementOnAnotherTable() {
    runQuery("migration-2", "migration/t");

    runScript(
        SqlRequest.of("migration", "DROP TABLE migration.t; CREATE TABLE migration.u (a INTEGER)"));

    assertThat(getTable("migration/t").findHead()).isEmpty();
  }

  @Test
  void dropIsRefusedIfAnotherRequestHasTheIdOfALaterStatement() {
    runQuery("collision-2", "collision/t");
    SqlRequest script =
        SqlRequest.of("collision", "DROP TABLE collision.t; CREATE TABLE collision.t (a INTEGER)");

    assertThatThrownBy(() -> runScript(script))
        .hasMessageContainingAll("Statement 1 of 2 failed", "job 'collision-2'", "other options");
    assertThat(selectRows("FROM collision.t")).isEqualTo("[[1]]");
  }

  @Test
  void inputOfADroppedTableIsCompared() throws IOException {
    Path feed = createFeed("staged-feed");
    SqlRequest script =
        createScript(
            "staged",
            """
            CREATE TABLE staged.s (id BIGINT, quantity BIGINT); INSERT INTO staged.s SELECT id, quantity FROM source;
            CREATE TABLE staged.t AS FROM staged.s; DROP TABLE staged.s""",
            feed);
    runScript(script);
    assertThat(listMessages(script)).noneMatch(message -> message.contains("Warning"));

    Files.writeString(feed.resolve("b.csv"), "id,quantity\n2,6\n");
    assertThat(listMessages(script)).anyMatch(message -> message.contains("b.csv"));

    Files.writeString(feed.resolve("a.csv"), "id,quantity\n1,50\n");
    assertThatThrownBy(() -> runScript(script)).hasMessageContaining("has been written again");
  }

  @Test
  void ownDropDoesNotFailTheRepetition() {
    SqlRequest script =
        SqlRequest.of(
            "staging",
            "CREATE TABLE staging.s AS SELECT 1 AS a; CREATE TABLE staging.t AS FROM staging.s; DROP TABLE staging.s; FROM staging.t");
    runScript(script);

    assertThat(formatRows(runScript(script))).isEqualTo("[[1]]");
  }

  @Test
  void dropWithoutARecordSparesTheTableOfALaterStatement() throws IOException {
    SqlRequest script =
        SqlRequest.of(
            "rebuild", "DROP TABLE IF EXISTS rebuild.t; CREATE TABLE rebuild.t AS SELECT 1 AS a");
    runScript(script);
    runSql("INSERT INTO rebuild.t VALUES (2)");
    Files.delete(getRecord(script));

    assertThat(runScript(script).job().isAlreadyCommitted()).isTrue();
    assertThat(selectRows("FROM rebuild.t ORDER BY a")).isEqualTo("[[1], [2]]");
  }

  @Test
  void writeWithoutARecordSparesTheTableOfALaterStatement() throws IOException {
    runSql("CREATE TABLE early.t (a INTEGER)");
    SqlRequest script =
        SqlRequest.of(
            "early",
            "INSERT INTO early.t VALUES (1); DROP TABLE early.t; CREATE TABLE early.t AS SELECT 2 AS a");
    runScript(script);
    Files.delete(getRecord(script));

    assertThatThrownBy(() -> runScript(script)).hasMessageContaining("job 'early-3'");
    assertThat(selectRows("FROM early.t")).isEqualTo("[[2]]");
  }

  @Test
  void replacedInputFileRefusesOnlyAFinishedScript() throws IOException {
    Path feed = createFeed("replaced-feed");
    SqlRequest script =
        createScript(
            "feed",
            "CREATE TABLE feed.t AS SELECT id, quantity FROM source; INSERT INTO feed.t FROM feed.late",
            feed);
    assertThatThrownBy(() -> runScript(script)).hasMessageContaining("Statement 2 of 2 failed");
    runSql("CREATE TABLE feed.late AS SELECT 2 AS id, 6 AS quantity");
    Files.writeString(feed.resolve("a.csv"), "id,quantity\n1,50\n");

    runScript(script);

    assertThatThrownBy(() -> runScript(script)).hasMessageContaining("has been written again");
    assertThat(selectRows("FROM feed.t ORDER BY id")).isEqualTo("[[1, 5], [2, 6]]");
  }

  @Test
  void addedInputFileGivesAWarning() throws IOException {
    Path feed = createFeed("growing-feed");
    SqlRequest script =
        createScript("growing", "CREATE TABLE growing.t AS SELECT id, quantity FROM source", feed);
    runScript(script);
    Files.writeString(feed.resolve("b.csv"), "id,quantity\n2,6\n");

    assertThat(runScript(script).job().warnings()).singleElement().asString().contains("b.csv");
  }

  @Test
  void unrecordedCommitContinuesAfterItsSourceHasChanged() {
    runSql("CREATE TABLE stuck.s AS SELECT 1 AS a; CREATE TABLE stuck.t (a INTEGER)");
    SqlRequest script =
        SqlRequest.of("stuck", "INSERT INTO stuck.t FROM stuck.s; INSERT INTO stuck.t VALUES (9)");
    failBeforeRecordOfFirstEnd(script);
    runSql("UPDATE stuck.s SET a = 2");

    runScript(script);

    assertThat(selectRows("FROM stuck.t ORDER BY a")).isEqualTo("[[1], [9]]");
  }

  @Test
  void firstStoredCheckReadsAnInputAndIsResumed() throws IOException {
    Path feed = Files.writeString(directory.resolve("lanes.csv"), "lane,rate\n1,5\n2,6\n");
    runSql("CREATE TABLE lanes.t AS SELECT 1 AS lane");
    SqlRequest script =
        createScript(
            "lanes",
            "ALTER TABLE lanes.t SET ('stagewrite.check.lanes' = 'FROM job_result ANTI JOIN source USING (lane)'); INSERT INTO lanes.t VALUES (2)",
            feed);
    failBeforeRecordOfFirstEnd(script);

    runScript(script);

    assertThat(selectRows("FROM lanes.t ORDER BY lane")).isEqualTo("[[1], [2]]");
  }

  @Test
  void removalOfTheLastStoredCheckIsResumed() throws IOException {
    Path feed = Files.writeString(directory.resolve("unread.csv"), "lane,rate\n1,5\n");
    runSql(
        "CREATE TABLE reset.t WITH ('stagewrite.check.a' = 'FROM t WHERE a < 0') AS SELECT 1 AS a");
    SqlRequest script =
        createScript(
            "reset",
            "ALTER TABLE reset.t RESET ('stagewrite.check.a'); INSERT INTO reset.t VALUES (-1)",
            feed);
    failBeforeRecordOfFirstEnd(script);

    runScript(script);

    assertThat(selectRows("FROM reset.t ORDER BY a")).isEqualTo("[[-1], [1]]");
  }

  @Test
  void idThatIsTooLongForTheLastStatementIsRefusedAtTheFirst() {
    SqlRequest script =
        SqlRequest.of("a".repeat(126), "CREATE TABLE long.t (a INTEGER);" + "SELECT 1;".repeat(9));

    assertThatThrownBy(() -> runScript(script)).hasMessageContaining("1 to 128");
    assertThat(getTable("long/t").findHead()).isEmpty();
  }

  /** A job's state becomes COMMITTED only after its client has been answered. */
  @Test
  void commitWhoseStateIsNotYetRecordedIsConfirmed() {
    SqlRequest script =
        SqlRequest.of(
            "lagging", "DROP TABLE IF EXISTS lagging.t; CREATE TABLE lagging.t AS SELECT 1 AS a");
    AtomicBoolean hasCommitted = new AtomicBoolean();
    ObjectStore store =
        new InterceptingObjectStore() {
          @Override
          protected <T> T intercept(
              Operation operation, Location location, Function<ObjectStore, T> request) {
            if (operation == Operation.PUT
                && hasCommitted.get()
                && location.uri().endsWith("/state")) {
              throw StagewriteException.of(ErrorCode.STORE_UNAVAILABLE, "injected");
            }
            if (operation == Operation.PUT && location.uri().endsWith("/version-hint.text")) {
              hasCommitted.set(true);
            }
            return request.apply(environment.store());
          }
        };
    try (InProcessCluster failing =
        new InProcessCluster(
            environment.withStore(store),
            WorkerSettings.of("failing", 1, directory.resolve("scratch")))) {
      failing.getStatements().runScript(SqlSubmission.of(script), state -> {});
    }
    assertThat(
            new PublishedStatements(environment, script)
                .findLaterCommit(getTable("lagging/t").getLocation(), 1))
        .contains(2);

    assertThat(runScript(script).job().isAlreadyCommitted()).isTrue();
  }

  @Test
  void corruptViewCanBeReplacedOrDropped() throws IOException {
    for (String sql :
        List.of("CREATE OR REPLACE VIEW corrupt.v AS SELECT 2", "DROP VIEW corrupt.v")) {
      runSql("CREATE OR REPLACE VIEW corrupt.v AS SELECT 1");
      Path record = environment.warehouse().resolve("corrupt/_views/v").toPath();
      Files.writeString(record, Files.readString(record).replace("SELECT 1", "SELECT 3"));

      runSql(sql);

      assertThat(selectRows("SHOW VIEWS FROM corrupt"))
          .isEqualTo(sql.startsWith("DROP") ? "[]" : "[[corrupt, v, VIEW]]");
    }
  }

  private static void writeFinishedRecordOfVersion3(SqlRequest script) throws IOException {
    Files.write(
        getRecord(script),
        ReleasedFormat.encodeRecord(
            3,
            Map.of(
                "digest", script.computeDigest(),
                "statementNumber", script.listStatements().size(),
                "isFinished", true)));
  }

  private static List<String> listMessages(SqlRequest script) {
    List<String> messages = new ArrayList<>();
    cluster
        .getStatements()
        .runScript(
            SqlSubmission.of(script),
            state -> Optional.ofNullable(state.message()).ifPresent(messages::add));
    return messages;
  }

  private static void runQuery(String jobId, String tablePath) {
    cluster.runJob(
        JobSubmission.of(
            QueryRequest.of(jobId, getTable(tablePath).getLocation(), "SELECT 1 AS a", Map.of())),
        progress -> {});
  }

  private static void runWithCopiedRecord(Environment standby, SqlRequest script)
      throws IOException {
    Path records = Files.createDirectories(standby.warehouse().resolve("_scripts").toPath());
    Files.copy(getRecord(script), records.resolve(script.jobId()));
    try (InProcessCluster other =
        new InProcessCluster(
            standby, WorkerSettings.of("standby", 1, directory.resolve("scratch")))) {
      other.getStatements().runScript(SqlSubmission.of(script), state -> {});
    }
  }

  private static void failBeforeRecordOfFirstEnd(SqlRequest script) {
    AtomicInteger writeCount = new AtomicInteger();
    ObjectStore store =
        new InterceptingObjectStore() {
          @Override
          protected <T> T intercept(
              Operation operation, Location location, Function<ObjectStore, T> request) {
            if (operation == Operation.PUT
                && location.uri().contains("/_scripts/")
                && writeCount.incrementAndGet() == 2) {
              throw StagewriteException.of(ErrorCode.STORE_UNAVAILABLE, "injected");
            }
            return request.apply(environment.store());
          }
        };
    try (InProcessCluster failing =
        new InProcessCluster(
            environment.withStore(store),
            WorkerSettings.of("failing", 1, directory.resolve("scratch")))) {
      assertThatThrownBy(
              () -> failing.getStatements().runScript(SqlSubmission.of(script), state -> {}))
          .hasMessage("injected");
    }
  }

  private Path createFeed(String name) throws IOException {
    Path feed = Files.createDirectory(directory.resolve(name));
    Files.writeString(feed.resolve("a.csv"), "id,quantity\n1,5\n");
    return feed;
  }

  private static SqlRequest createScript(String jobId, String sql, Path source) {
    return new SqlRequest(
        jobId,
        sql,
        Map.of("source", List.of(Location.of(source))),
        Map.of(),
        Map.of(),
        Map.of(),
        "UTC",
        100);
  }
}
