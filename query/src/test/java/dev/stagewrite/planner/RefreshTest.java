package dev.stagewrite.planner;

import static dev.stagewrite.core.job.RefreshReport.Method.FULL;
import static dev.stagewrite.core.job.RefreshReport.Method.INCREMENTAL;
import static dev.stagewrite.core.job.RefreshReport.Method.UNCHANGED;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.RefreshReport;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.maintenance.VersionManager;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.storage.WriteCondition;
import dev.stagewrite.core.table.SnapshotFiles;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.executor.BatchRunner;
import dev.stagewrite.executor.JobRunner;
import dev.stagewrite.parquet.ParquetFooter;
import dev.stagewrite.plan.QueryPlan;
import dev.stagewrite.plan.ScanSource;
import dev.stagewrite.plan.StateSink;
import dev.stagewrite.planner.request.IncrementalMode;
import dev.stagewrite.planner.request.QueryRequest;
import dev.stagewrite.query.inspect.CheckRunner;
import dev.stagewrite.query.inspect.TableQuery;
import dev.stagewrite.query.inspect.TableVerifier;
import dev.stagewrite.query.inspect.VerificationReport;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.iceberg.TableMetadata;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The method that {@code run --incremental} chooses, and the rows that it publishes. */
class RefreshTest extends RefreshTestBase {
  private static final String TOTALS_SQL =
      "SELECT shipment, sum(DISTINCT amount) AS total FROM events GROUP BY 1";
  private static final QueryRequest TOTALS = createRefresh(TOTALS_SQL, "events");

  private void appendDays(int firstDay, int endDay) {
    IntStream.range(firstDay, endDay).forEach(day -> appendRows("events", formatEvents(day)));
  }

  private void assertMethod(QueryRequest request, RefreshReport.Method method) {
    RefreshReport report = refreshAndCompare(request);
    assertThat(report.method()).as(report.reason()).isEqualTo(method);
  }

  private void assertFullRun(QueryRequest request, String reason) {
    RefreshReport report = refreshAndCompare(request);
    assertThat(report.method()).isEqualTo(FULL);
    assertThat(report.reason()).contains(reason);
  }

  private List<Location> listDataFiles(String name) {
    TableMetadata metadata = getTable(name).loadHead().metadata();
    return SnapshotFiles.mapDataFiles(
        fixture.getEnvironment(),
        metadata,
        metadata.currentSnapshot(),
        file -> Location.parse(file.location()));
  }

  @Test
  void nightWithoutChangedRowsWritesNoFile() {
    appendDays(0, 3);
    assertFullRun(TOTALS, "does not exist yet");
    List<Location> files = listDataFiles("result");

    assertThat(refreshAndCompare(TOTALS))
        .isEqualTo(new RefreshReport(UNCHANGED, "No input has changed"));
    compactTable("events");
    assertMethod(TOTALS, UNCHANGED);

    assertThat(listDataFiles("result")).containsExactlyInAnyOrderElementsOf(files);
    assertThat(getTable("result").loadHead().getCurrentVersion()).isEqualTo(3);
  }

  @Test
  void compactionsOfInputAndResultAreNoChanges() {
    appendDays(0, 3);
    refreshAndCompare(TOTALS);
    appendDays(3, 4);
    compactTable("events");
    appendDays(4, 5);

    assertThat(refreshAndCompare(TOTALS).reason()).contains("2 added and 0 removed files");
    compactTable("result");
    deleteRows("events", "id IN (7, 44)");
    assertMethod(TOTALS, INCREMENTAL);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "UTC; SELECT shipment, sum(amount) AS total FROM events GROUP BY 1",
        "UTC; SELECT reference, max(amount) OVER (PARTITION BY shipment) AS largest FROM events",
        "UTC; SELECT event_time::DATE AS day, count(*) AS row_count FROM events GROUP BY 1",
        "America/New_York; SELECT date_trunc('day', event_time) AS day, count(*) AS row_count FROM events GROUP BY 1",
        "UTC; SELECT a.event_time::DATE AS day, count(*) AS pairs FROM events a JOIN events b USING (shipment) GROUP BY 1"
      })
  void filesBetweenAffectedKeysAreNotRead(String timeZone, String sql) {
    fixture.executeSql("SET TimeZone = " + Sql.quoteLiteral(timeZone));
    QueryRequest request = createRefresh(sql, "events").withTimeZone(timeZone);
    appendDays(15, 16);
    Location skippedFile = listDataFiles("events").get(0);
    IntStream.of(0, 1, 29, 30).forEach(day -> appendDays(day, day + 1));
    refreshAndCompare(request);
    byte[] content = fixture.getStore().readObject(skippedFile).clone();
    ParquetFooter.read(fixture.getStore(), skippedFile, null, content.length)
        .getMetadata()
        .getRow_groups()
        .get(0)
        .getColumns()
        .forEach(chunk -> content[(int) chunk.getMeta_data().getData_page_offset()] ^= 1);
    fixture.getStore().putObject(skippedFile, Payload.of(content), WriteCondition.NONE);

    appendRows("events", formatEvents(31) + " UNION ALL " + formatEvents(0) + " WHERE range = 5");

    assertMethod(request, INCREMENTAL);
    assertThatThrownBy(() -> runRequest(request.withIncremental(null)))
        .hasMessageContaining(skippedFile.getName());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      value = {
        "random() or uuid(); SELECT id FROM events WHERE random() < 2",
        "the clock changes more; SELECT id, CASE WHEN event_time < now() + INTERVAL 900 YEAR THEN 1 END AS is_past FROM events",
        "order of input rows; SELECT shipment, len(list(id)) AS id_count FROM events GROUP BY 1",
        "collation; SELECT count(*) AS row_count, customer FROM events GROUP BY customer, reference COLLATE nocase",
        "not partitioned; SELECT id, sum(amount) OVER (ORDER BY id) AS running FROM events",
        "has no equality; SELECT id FROM events WHERE amount > (SELECT avg(amount) FROM events)",
        "chooses among tied rows; SELECT id, top FROM events JOIN (SELECT customer, arg_max(id, id) AS top FROM events GROUP BY 1) USING (customer)",
        "floating-point; WITH totals AS (SELECT shipment, sum(amount::DOUBLE / 7) AS total FROM events GROUP BY 1) SELECT shipment FROM totals JOIN totals other USING (shipment, total)",
        "floating-point; SELECT id FROM (SELECT id, sum(amount::DOUBLE / 7) OVER (PARTITION BY shipment) AS total FROM events) totals WHERE EXISTS (FROM events WHERE id = totals.id AND amount < total + id)",
        "recursive CTE; WITH RECURSIVE ids AS (SELECT id FROM events UNION SELECT id // 2 FROM ids) FROM ids"
      })
  void unprovableQueryRunsInFull(String reason, String sql) {
    appendDays(0, 2);
    refreshAndCompare(createRefresh(sql, "events"));
    appendDays(2, 3);

    assertFullRun(createRefresh(sql, "events"), reason);
  }

  @Test
  void sharedAggregateWithoutRoundingErrorsIsRefreshed() {
    QueryRequest request =
        createRefresh(
            "WITH totals AS (SELECT shipment, sum(amount) AS total, max(amount::DOUBLE) AS largest FROM events GROUP BY 1) SELECT shipment FROM totals JOIN totals other USING (shipment, total, largest)",
            "events");
    appendDays(0, 2);
    refreshAndCompare(request);
    appendDays(2, 3);

    assertMethod(request, INCREMENTAL);
  }

  @Test
  void changedRequestOrTableRunsInFull() {
    appendDays(0, 2);
    refreshAndCompare(TOTALS.withSql(TOTALS_SQL + " HAVING total > 50"));
    assertFullRun(TOTALS, "The SQL has changed");
    assertFullRun(TOTALS.withTimeZone("Asia/Tokyo"), "--time-zone has changed");
    refreshAndCompare(TOTALS);
    assertFullRun(TOTALS.withSortBy("total"), "sort order has changed");
    assertFullRun(TOTALS.withPartitionBy(List.of("bucket(2, shipment)")), "partitioning");
    runRequest(QueryRequest.ofDelete("job", TOTALS.table(), "shipment = 1"));
    assertFullRun(TOTALS, "not written with --incremental");
    runRequest(
        QueryRequest.of(
            "job", ROOT.resolve("events"), "SELECT *, 1 AS revision FROM events", TOTALS.inputs()));
    assertFullRun(TOTALS, "The columns of input 'events'");
    assertMethod(TOTALS, UNCHANGED);
  }

  @Test
  void rollbackRestoresTheRecordOfItsVersion() {
    appendDays(0, 2);
    refreshAndCompare(TOTALS);
    appendDays(2, 3);
    refreshAndCompare(TOTALS);
    new VersionManager(getTable("result")).rollBack(1, /* isDryRun= */ false);
    assertMethod(TOTALS, INCREMENTAL);

    new VersionManager(getTable("events")).rollBack(1, /* isDryRun= */ false);
    fixture.executeSql("DELETE FROM events WHERE id >= 10");
    assertMethod(TOTALS, INCREMENTAL);
  }

  @Test
  void lostRecordOrRemovedFileCostsAFullRun() {
    appendDays(0, 2);
    Location record = runRequest(TOTALS).getAttachment("refresh");
    byte[] content = fixture.getStore().readObject(record).clone();
    content[content.length / 2] ^= 1;
    fixture.getStore().putObject(record, Payload.of(content), WriteCondition.NONE);
    assertFullRun(TOTALS, "cannot be read");

    deleteRows("events", "id = 3");
    expireVersions("events", 1);
    assertFullRun(TOTALS, "was deleted or overwritten");

    appendDays(2, 3);
    expireVersions("events", 1);
    expireVersions("result", 1);
    assertMethod(TOTALS, INCREMENTAL);
  }

  @Test
  void textPrefixIsMirrored() {
    Location prefix = ROOT.resolve("feed");
    QueryRequest request =
        createRefresh(
            "result",
            "SELECT day, median(amount) AS amount FROM feed GROUP BY 1",
            Map.of("feed", List.of(prefix)));
    BiConsumer<String, String> writeFile =
        (name, text) ->
            fixture
                .getStore()
                .putObject(
                    prefix.resolve(name), Payload.of(text.getBytes(UTF_8)), WriteCondition.NONE);
    writeFile.accept("day=1/a.csv", "amount,note\n5,x\n");
    writeFile.accept("day=2/a.csv", "amount,note\n6,x\n");
    fixture.executeSql("CREATE TABLE feed AS FROM (VALUES (1, 5), (2, 6)) items(day, amount)");
    refreshAndCompare(request);

    writeFile.accept("day=2/b.csv", "amount,note\n7,x\n");
    fixture.executeSql("INSERT INTO feed VALUES (2, 7)");
    assertMethod(request, INCREMENTAL);
    assertThat(
            new TableVerifier(fixture.getEnvironment())
                .verifyTable(request.table(), null, true)
                .problems())
        .isEmpty();

    writeFile.accept("day=1/a.csv", "amount,note\n9,x\n");
    fixture.executeSql("UPDATE feed SET amount = 9 WHERE day = 1");
    assertFullRun(request, "was deleted or overwritten");

    QueryRequest total = request.withSql("SELECT sum(amount)::BIGINT AS total FROM feed");
    refreshAndCompare(total);
    fixture.getStore().deleteObjects(List.of(prefix.resolve("day=2/a.csv")));
    fixture.executeSql("DELETE FROM feed WHERE amount = 6");
    assertMethod(total, INCREMENTAL);
  }

  @Test
  void rivalWriteFailsTheCommit() {
    appendDays(0, 2);
    refreshAndCompare(TOTALS);
    for (int endDay : List.of(2, 3)) {
      appendDays(2, endDay);
      Job refresh = openRequest(TOTALS.withIncremental(IncrementalMode.REQUIRED));
      runRequest(
          QueryRequest.of(
                  "job",
                  TOTALS.table(),
                  "SELECT 999::BIGINT AS shipment, 1::DECIMAL(38, 2) AS total",
                  Map.of())
              .withMode(WriteMode.APPEND));

      assertThatThrownBy(() -> fixture.runJob(refresh, 0))
          .isInstanceOfSatisfying(
              StagewriteException.class,
              e -> assertThat(e.getCode()).isEqualTo(ErrorCode.CONFLICT));
      assertMethod(TOTALS, FULL);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"copy-on-write", "merge-on-read"})
  void rerunComparesTheWholeVersion(String mergeMode) {
    QueryRequest request =
        TOTALS
            .withIncremental(IncrementalMode.REQUIRED)
            .withProperties(Map.of("format-version", "3", "write.merge.mode", mergeMode));
    appendDays(0, 2);
    runRequest(request);
    appendDays(2, 3);

    for (RefreshReport.Method method : List.of(INCREMENTAL, UNCHANGED)) {
      assertThat(getReport(runRequest(request)).method()).isEqualTo(method);
      VerificationReport report =
          new TableVerifier(fixture.getEnvironment()).verifyTable(request.table(), null, true);
      assertThat(requireNonNull(report.rerun()).outcome())
          .isEqualTo(VerificationReport.RerunOutcome.EQUAL);
      assertThat(report.rerun().rowCount()).isEqualTo(9);
    }
  }

  @Test
  void checksSeeTheWholeVersionAndAllInputRows() {
    appendDays(0, 2);
    runRequest(TOTALS);
    appendDays(2, 3);
    Function<String, ThrowingCallable> commitWithCheck =
        check -> {
          Job job =
              openRequest(
                  TOTALS.withIncremental(IncrementalMode.REQUIRED).withChecks(List.of(check)));
          try (BatchRunner runner = new BatchRunner(job, directory)) {
            IntStream.range(0, job.getPlan().stages().size())
                .forEach(
                    index -> JobRunner.runBatches(runner, JobRunner.resolveBatches(job, index)));
          }
          Committer committer = new Committer(job);
          CheckRunner.enableChecks(job, committer, new TableQuery(fixture.getEnvironment()), null);
          return committer::commitJob;
        };

    assertThatThrownBy(commitWithCheck.apply("FROM t WHERE shipment = 0"))
        .hasMessageContaining("its check returned 1 row");
    assertThatCode(
            commitWithCheck.apply(
                "SELECT shipment FROM events EXCEPT SELECT shipment FROM t UNION ALL SELECT count(*) FROM events HAVING count(*) <> 30"))
        .doesNotThrowAnyException();
  }

  @Test
  void equalButDistinguishableValuesAreChanges() {
    String rows = "SELECT 1 AS id, '%s'::DOUBLE AS value UNION ALL SELECT 2, 1";
    String sql = "SELECT id, max(value)::VARCHAR AS text FROM items GROUP BY id";
    for (String zero : List.of("0.0", "-0.0")) {
      fixture.executeSql("CREATE OR REPLACE TABLE items AS " + rows.formatted(zero));
      assertMethod(
          createRefresh("result", sql, Map.of("items", List.of(writeFile("FROM items")))),
          zero.equals("0.0") ? FULL : INCREMENTAL);
    }
  }

  @Test
  void castOfAnOutrankedRowDoesNotFail() {
    QueryRequest request =
        createRefresh(
            "SELECT code::INTEGER AS number FROM (FROM codes QUALIFY rank() OVER (PARTITION BY id ORDER BY revision DESC) = 1)",
            "codes");
    appendRows("codes", "FROM (VALUES (1, 2, '7'), (2, 1, '8')) items(id, revision, code)");
    refreshAndCompare(request);
    appendRows("codes", "FROM (VALUES (1, 1, 'bad'), (2, 2, '9')) items(id, revision, code)");

    assertMethod(request, INCREMENTAL);
  }

  /** Without a total order, kept and recomputed rows could each take another of the tied names. */
  @Test
  void tiesOfAJoinedDimensionAreBrokenAlikeInEveryRun() {
    String sql =
        "SELECT id, name FROM events JOIN (FROM names QUALIFY row_number() OVER (PARTITION BY customer ORDER BY revision) = 1) USING (customer)";
    String names =
        "SELECT (range %% 3)::INTEGER AS customer, 1 AS revision, 'name' || range // 3 AS name FROM range(6) ORDER BY range %s";
    appendDays(0, 1);
    for (String direction : List.of("ASC", "DESC")) {
      QueryRequest request =
          createRefresh(
              "result",
              sql,
              Map.of(
                  "events",
                  List.of(ROOT.resolve("events")),
                  "names",
                  List.of(writeFile(names.formatted(direction)))));
      runRequest(request.withIncremental(IncrementalMode.REQUIRED));
      fixture.assertSameRows(getTable("result"), "SELECT id, 'name0' FROM events");
      appendDays(1, 2);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"now() - INTERVAL 2 DAY", "ago(INTERVAL 2 DAY)"})
  void movedClockRecomputesOnlyTheRowsThatCrossItsFilter(String limitSql) {
    appendDays(0, 4);
    QueryRequest request =
        createRefresh("SELECT id FROM events WHERE event_time >= " + limitSql, "events")
            .withIncremental(IncrementalMode.REQUIRED);
    for (int day = 3; day <= 4; day++) {
      Instant now = Instant.parse("2027-03-0" + day + "T12:00:00Z");
      Job job = openRequest(request, now);
      fixture.runJob(job, 0);

      assertThat(getReport(job).method()).isEqualTo(day == 3 ? FULL : INCREMENTAL);
      fixture.assertSameRows(
          job.getTable(),
          request.sql().replace(limitSql, "TIMESTAMPTZ '" + now + "' - INTERVAL 2 DAY"));
    }
  }

  /** With one argument, {@code age} reads the clock although it is a plain function with two. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id, day(age(event_time::TIMESTAMP)) AS day_count FROM events",
        "SELECT id FROM events WHERE age(event_time::TIMESTAMP) < INTERVAL 2 DAY",
        "SELECT customer, max(day(age(event_time::TIMESTAMP))) AS day_count FROM events GROUP BY 1"
      })
  void ageFollowsTheClock(String sql) {
    appendDays(0, 4);
    for (int day = 4; day <= 5; day++) {
      Job job =
          openRequest(
              createRefresh(sql, "events"), Instant.parse("2027-03-0" + day + "T12:00:00Z"));
      fixture.runJob(job, 0);

      fixture.assertSameRows(
          job.getTable(), sql.replace("age(", "age(TIMESTAMP '2027-03-0" + day + "', "));
    }
  }

  /** A script's parameters, and the variables of a dbt model, reach the planner as literals. */
  @Test
  void stringLiteralMayMoveOnlyInAFilterOnAnInput() {
    String template = "SELECT id, '%s' AS label FROM events WHERE event_time < '2027-03-0%s'";
    appendDays(0, 4);
    refreshAndCompare(createRefresh(template.formatted("old", 2), "events"));

    assertMethod(createRefresh(template.formatted("old", 4), "events"), INCREMENTAL);
    assertMethod(
        createRefresh(template.formatted("old", 4) + " -- A comment", "events"), UNCHANGED);
    assertFullRun(createRefresh(template.formatted("new", 4), "events"), "more than a filter");
  }

  @Test
  void costRuleRunsInFullIfKeysDoNotOrderTheInput() {
    QueryRequest byCustomer =
        createRefresh(
            "customers",
            "SELECT customer, median(amount) AS amount FROM events GROUP BY 1",
            TOTALS.inputs());
    appendDays(0, 12);
    runRequest(TOTALS);
    runRequest(byCustomer);
    appendDays(12, 13);

    assertThat(getReport(runRequest(TOTALS)).method()).isEqualTo(INCREMENTAL);
    assertThat(getReport(runRequest(byCustomer)).reason()).startsWith("A full run is cheaper");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count(*) AS row_count, count(*) FILTER (amount > 50) AS large_count, max(event_time) AS last_time FROM events",
        "SELECT customer, sum(amount) AS total, sum(id)::BIGINT AS id_sum FROM events GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 2",
        "SELECT day, sum(total) OVER (ORDER BY day) AS running FROM (SELECT event_time::DATE AS day, sum(amount) AS total FROM events GROUP BY 1)"
      })
  void partialAggregatesServeKeysThatSpanAllHistory(String sql) {
    QueryRequest request = createRefresh(sql, "events");
    appendDays(0, 4);
    assertFullRun(request, "stores partial aggregates");
    assertMethod(request, UNCHANGED);
    expireVersions("result", 1);

    appendDays(4, 5);
    assertThat(refreshAndCompare(request).reason()).contains("from 1 of their input's 5 files");
    deleteRows("events", "id < 10 OR id = 49");
    expireVersions("events", 1);
    assertThat(refreshAndCompare(request).reason()).contains("from 1 of their input's 4 files");
    assertThat(
            new TableVerifier(fixture.getEnvironment())
                .verifyTable(request.table(), null, true)
                .problems())
        .isEmpty();
  }

  @Test
  void scanOfPartialAggregatesAggregatesWhileDecoding() {
    String sql = "SELECT customer, sum(amount) AS total FROM events GROUP BY 1";
    String rowsSql =
        "SELECT range AS id, range %% 3 AS customer, range %% 101 AS amount FROM range(%s, %s)";
    IntStream.range(0, 4)
        .forEach(day -> appendRows("events", rowsSql.formatted(20_000 * day, 20_000 * (day + 1))));
    QueryRequest request = createRefresh(sql, "events");

    Job job = runRequest(request);

    assertThat(getReport(job).reason()).contains("stores partial aggregates");
    assertThat(QueryPlan.of(job).stages().stream().flatMap(stage -> stage.sources().stream()))
        .anyMatch(source -> source instanceof ScanSource scan && scan.aggregatedScan() != null);
    fixture.assertSameRows(job.getTable(), sql);

    appendRows("events", rowsSql.formatted(80_000, 100_000));
    deleteRows("events", "id % 7 = 0 AND id < 30000");
    assertMethod(request, INCREMENTAL);
  }

  @Test
  void damagedOrOutdatedPartialAggregatesAreRebuilt() {
    QueryRequest request =
        createRefresh(
                "SELECT sum(amount * factor) AS total FROM events JOIN factors USING (customer) WHERE id >= $first::BIGINT",
                "events",
                "factors")
            .withParameters(Map.of("first", "0"));
    appendDays(0, 3);
    appendRows("factors", "SELECT 1 AS customer, 2 AS factor");
    Location state = StateSink.readFile(runRequest(request)).orElseThrow().location();
    fixture.getStore().putObject(state, Payload.of(new byte[100]), WriteCondition.NONE);
    appendDays(3, 4);
    assertFullRun(request, "partial aggregates are missing or outdated. No result column");
    appendDays(4, 5);
    assertMethod(request, INCREMENTAL);

    appendRows("factors", "SELECT 2 AS customer, 3 AS factor");
    assertMethod(request, FULL);
    assertMethod(request.withParameters(Map.of("first", "2")), FULL);
  }

  @Test
  void chainFollowsSeveralRefreshesOfItsInput() {
    String sql = "SELECT total, count(DISTINCT shipment) AS shipment_count FROM result GROUP BY 1";
    QueryRequest consumer =
        createRefresh("consumer", sql, Map.of("result", List.of(TOTALS.table())));
    appendDays(0, 2);
    runRequest(TOTALS);
    runRequest(consumer);
    fixture.executeSql("CREATE VIEW result AS " + TOTALS_SQL);
    deleteRows("events", "shipment = 2 OR id = 15");
    assertMethod(TOTALS, INCREMENTAL);
    assertMethod(TOTALS, UNCHANGED);
    appendDays(2, 3);
    assertMethod(TOTALS, INCREMENTAL);

    Job job = runRequest(consumer.withIncremental(IncrementalMode.REQUIRED));

    assertThat(getReport(job).method()).isEqualTo(INCREMENTAL);
    fixture.assertSameRows(job.getTable(), sql);
  }

  @Test
  void otherModesAreRefused() {
    assertThatThrownBy(() -> openRequest(TOTALS.withMode(WriteMode.APPEND)))
        .hasMessage("--incremental requires --mode overwrite without --where");
  }
}
