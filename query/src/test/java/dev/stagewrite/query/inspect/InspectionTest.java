package dev.stagewrite.query.inspect;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.maintenance.TableCopier;
import dev.stagewrite.core.storage.InterceptingObjectStore;
import dev.stagewrite.core.storage.LocalObjectStore;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.executor.BatchRunner;
import dev.stagewrite.executor.JobRunner;
import dev.stagewrite.planner.QueryPlanner;
import dev.stagewrite.planner.request.QueryRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class InspectionTest {
  private static final String SQL =
      "SELECT id, (id * 0.5)::DECIMAL(9,2) AS total, [id]::UTINYINT[] AS ids, {'at': make_timestamp(id)::TIMESTAMPTZ, 'now': now()} AS stamp, id::HUGEINT AS wide FROM events";
  private final Environment environment = Environment.of(new LocalObjectStore());
  private final TableVerifier verifier = new TableVerifier(environment);
  private final TableQuery query = new TableQuery(environment);
  @TempDir Path root;
  private Location table;

  @BeforeEach
  void writeInput() throws IOException {
    table = Location.of(root.resolve("in voices"));
    Path directory = Files.createDirectory(root.resolve("events"));
    try (Engine engine = new Engine(root, 1)) {
      for (int index = 0; index < 3; index++) {
        Path path = engine.getDirectory().resolve(index + ".parquet");
        engine.execute(
            "COPY (SELECT range * 3 + "
                + index
                + " AS id FROM range(10)) TO "
                + Sql.quoteLiteral(path));
        Files.move(path, directory.resolve(path.getFileName()));
      }
    }
  }

  private QueryRequest createRequest(String jobId, String sql) {
    return QueryRequest.of(
            jobId, table, sql, Map.of("events", List.of(Location.of(root.resolve("events")))))
        .withBatchSizeBytes(0L);
  }

  private Job stageJob(QueryRequest request) {
    Job job = new QueryPlanner(environment).openJob(request).job();
    try (BatchRunner runner = new BatchRunner(job, root)) {
      IntStream.range(0, job.getPlan().stages().size())
          .forEach(
              stageIndex ->
                  JobRunner.runBatches(runner, JobRunner.resolveBatches(job, stageIndex)));
    }
    return job;
  }

  private Committer createCheckingCommitter(Job job) {
    Committer committer = new Committer(job);
    CheckRunner.enableChecks(job, committer, query, null);
    return committer;
  }

  private void publishJob(QueryRequest request) {
    new Committer(stageJob(request)).commitJob();
  }

  private List<Path> listFiles(String suffix) throws IOException {
    try (Stream<Path> paths = Files.walk(table.toPath())) {
      return paths.filter(path -> path.toString().endsWith(suffix)).sorted().toList();
    }
  }

  @Test
  void checksumIgnoresLayoutAndDetectsOtherRows() {
    publishJob(createRequest("first", "SELECT id % 4 AS a, id AS b FROM events"));
    publishJob(
        createRequest("partitioned", "SELECT id % 4 AS a, id AS b FROM events")
            .withPartitionBy(List.of("a")));
    publishJob(createRequest("permuted", "SELECT id % 4 AS a, 29 - id AS b FROM events"));
    publishJob(
        createRequest("empty", "SELECT id FROM events WHERE id < 0").withUnpartitioned(true));
    List<VerificationReport> reports =
        LongStream.rangeClosed(1, 4)
            .mapToObj(version -> verifier.verifyTable(table, version, true).requireValid())
            .toList();
    assertThat(reports).extracting(VerificationReport::rowCount).containsExactly(30L, 30L, 30L, 0L);
    assertThat(reports.get(0).rowChecksum())
        .isEqualTo(reports.get(1).rowChecksum())
        .isNotEqualTo(reports.get(2).rowChecksum());
  }

  @Test
  void rerunOfAppendComparesOnlyTheRowsOfItsJob() {
    publishJob(createRequest("first", SQL).withTimeZone("Asia/Tokyo"));
    publishJob(
        createRequest("second", SQL + " WHERE id < 5 -- comment").withMode(WriteMode.APPEND));
    assertThat(verifier.verifyTable(table, 1L, true).problems()).isEmpty();
    VerificationReport report = verifier.verifyTable(table, null, true).requireValid();
    assertThat(List.of(report.rowCount(), report.rerun().rowCount())).containsExactly(35L, 5L);
  }

  @Test
  void jobAndRerunCastSubqueryDatesInTheTimeZoneOfTheJob() {
    String sql =
        "WITH days AS (SELECT DATE '2027-01-01' + id::INTEGER AS day FROM events) FROM days WHERE day::TIMESTAMPTZ IN (FROM days)";
    publishJob(createRequest("first", sql).withTimeZone("Asia/Tokyo").withAdaptive(false));
    assertThat(verifier.verifyTable(table, null, true).requireValid().rowCount()).isEqualTo(30);
  }

  @Test
  void rerunDetectsDifferentRows() {
    publishJob(createRequest("random", "SELECT id, random() AS noise FROM events"));
    assertThat(verifier.verifyTable(table, null, false).isValid()).isTrue();
    assertThatThrownBy(verifier.verifyTable(table, null, true)::requireValid)
        .hasMessageContaining("result of: random")
        .extracting(StagewriteException::getCodeOf)
        .isEqualTo(ErrorCode.RESULT_NOT_DETERMINED);
  }

  @Test
  void namesEveryDamagedFile() throws IOException {
    publishJob(createRequest("first", SQL));
    List<Path> files = listFiles(".parquet");
    byte[] content = Files.readAllBytes(files.get(0));
    content[30] ^= 1;
    Files.write(files.get(0), content);
    Files.write(files.get(1), new byte[1], StandardOpenOption.APPEND);
    Files.delete(files.get(2));
    assertThat(verifier.verifyTable(table, null, false).problems())
        .satisfiesExactly(
            problem -> assertThat(problem).contains(files.get(0) + " has crc32c"),
            problem -> assertThat(problem).contains(files.get(1) + " has sizeBytes"),
            problem -> assertThat(problem).contains(files.get(2) + " does not exist"));
  }

  @Test
  void queriesAnyVersionUnderBothNames() {
    publishJob(createRequest("first", "SELECT id, (id * 0.5)::DECIMAL(9,2) AS total FROM events"));
    publishJob(createRequest("second", "SELECT 'x' AS other FROM events WHERE id = 1"));
    assertThat(
            query
                .runQuery(
                    table, 1L, "SELECT count(*) AS n, sum(total) AS total FROM \"in voices\";")
                .rows())
        .containsExactly(Map.of("n", 30L, "total", "217.50"));
    QueryResult result = query.runQuery(table, 1L, "FROM t ORDER BY id DESC -- all columns", 1);
    assertThat(result.rows()).containsExactly(Map.of("id", 29L, "total", "14.50"));
    assertThat(result.isTruncated()).isTrue();
    assertThat(
            query
                .runQuery(
                    table, 1L, "SELECT count(*) AS n FROM t WHERE TRY(COLUMNS(*)) IS NOT NULL")
                .rows())
        .containsExactly(Map.of("n", 30L));
    assertThat(query.runQuery(table, null, "FROM t").rows()).containsExactly(Map.of("other", "x"));
    for (String sql :
        List.of(
            "SELECT id FROM t",
            "DROP VIEW t",
            "SELECT 1; SELECT 2",
            "FROM " + Sql.quoteLiteral(root.resolve("events/0.parquet")))) {
      assertThatThrownBy(() -> query.runQuery(table, null, sql))
          .as(sql)
          .extracting(StagewriteException::getCodeOf)
          .isEqualTo(ErrorCode.INVALID_INPUT);
    }
  }

  @Test
  void checkSeesRowsOfAllBatchesAndShowsSamples() {
    Job passing =
        stageJob(
            createRequest("passing", SQL)
                .withChecks(
                    List.of("FROM t WHERE total < 0", "SELECT 1 FROM t HAVING count(*) <> 30")));
    createCheckingCommitter(passing).checkVersion();
    Job failing =
        stageJob(
            createRequest("failing", SQL)
                .withChecks(List.of("FROM t WHERE total < 0", "FROM t WHERE id = 29")));
    assertThatThrownBy(() -> createCheckingCommitter(failing).commitJob())
        .hasMessageContainingAll("'failing'", "id = 29", "\"total\":\"14.50\"")
        .extracting(StagewriteException::getCodeOf)
        .isEqualTo(ErrorCode.VERIFICATION_MISMATCH);
  }

  @Test
  void reportsHistoryThatAStaleWriteBroke() throws IOException {
    publishJob(createRequest("first", SQL));
    Path pointer = table.toPath().resolve("metadata/version-hint.text");
    byte[] staleContent = Files.readAllBytes(pointer);
    publishJob(createRequest("lost", SQL));
    Files.write(pointer, staleContent);
    assertThatThrownBy(() -> verifier.verifyTable(table, null, false))
        .hasMessageContaining("stagewrite repair")
        .extracting(StagewriteException::getCodeOf)
        .isEqualTo(ErrorCode.VERIFICATION_MISMATCH);
    Files.delete(table.toPath().resolve("_pointers/2"));
    assertThat(verifier.verifyTable(table, null, false).problems())
        .singleElement()
        .asString()
        .contains("'lost'", "version 2", "ends at version 1");
    publishJob(createRequest("third", SQL));
    assertThat(verifier.verifyTable(table, null, false).problems())
        .singleElement()
        .asString()
        .contains("'lost'", "'third'");
  }

  @Test
  void checkReadsInputsTheBaseAndTheVersionAsItWouldBePublished() throws IOException {
    publishJob(createRequest("first", "SELECT id FROM events WHERE id < 10"));
    Location totals =
        Location.of(Files.writeString(root.resolve("totals.csv"), "name,row_count\nevents,30\n"));
    String counts =
        "SELECT [(SELECT count(*) FROM T), (SELECT count(*) FROM base), (SELECT count(*) FROM \"in voices\"), (SELECT count(*) FROM Events), (SELECT row_count FROM totals)] AS counts";
    Job job =
        stageJob(
            QueryRequest.of(
                    "second",
                    table,
                    "SELECT id FROM events WHERE id >= 25",
                    Map.of(
                        "events",
                        List.of(Location.of(root.resolve("events"))),
                        "totals",
                        List.of(totals)))
                .withMode(WriteMode.APPEND)
                .withChecks(List.of(counts + " WHERE counts <> [5, 10, 15, 30, 30]")));
    Supplier<QueryResult> readCounts =
        () ->
            query.runQuery(
                TableQuery.inspectJob(job.getTable(), "second", 1)
                    .toRequest(job.getTable(), counts),
                null);
    assertThat(readCounts.get().rows()).containsExactly(Map.of("counts", "[5, 10, 15, 30, 30]"));
    createCheckingCommitter(job).commitJob();
    assertThat(readCounts.get().rows()).containsExactly(Map.of("counts", "[5, 10, 15, 30, 30]"));
  }

  @Test
  void storedCheckBindsEveryWriterAndRunsAgainOnANewHead() {
    String key = "stagewrite.check.unique";
    createCheckingCommitter(
            stageJob(
                createRequest("first", "SELECT id FROM events")
                    .withProperties(
                        Map.of(
                            key, "SELECT id FROM \"in voices\" GROUP BY id HAVING count(*) > 1"))))
        .commitJob();
    assertThatThrownBy(() -> stageJob(createRequest("wrong-table", "SELECT 1 AS other")))
        .hasMessageContaining("Cannot run the check");
    Job loser =
        stageJob(createRequest("loser", "SELECT 99::BIGINT AS id").withMode(WriteMode.APPEND));
    Job winner =
        stageJob(createRequest("winner", "SELECT 99::BIGINT AS id").withMode(WriteMode.APPEND));
    assertThatThrownBy(new Committer(loser)::commitJob)
        .hasMessageContaining("this writer cannot run");

    Committer overtaken = new Committer(loser);
    CheckRunner.enableChecks(
        loser,
        overtaken,
        new QueryEvaluator() {
          @Override
          public Optional<QueryResult> runLocally(QueryRequest request, long sizeLimitBytes) {
            createCheckingCommitter(winner).commitJob();
            return query.runLocally(request, sizeLimitBytes);
          }

          @Override
          public QueryResult readStagedRows(QueryRequest request) {
            return query.readStagedRows(request);
          }
        },
        null);
    assertThatThrownBy(overtaken::commitJob).hasMessageContaining("{\"id\":99}");
    publishJob(
        createRequest("unchecked", "SELECT id FROM events")
            .withMode(WriteMode.APPEND)
            .withProperties(Map.of(key, "")));
    assertThat(verifier.verifyTable(table, null, false).rowCount()).isEqualTo(61);
  }

  @Test
  void storedCheckFindsCopyUnderAnotherName() {
    String check = "SELECT id FROM \"in voices\" GROUP BY id HAVING count(*) > 1";
    createCheckingCommitter(
            stageJob(
                createRequest("first", "SELECT id FROM events")
                    .withProperties(Map.of("stagewrite.check.unique", check))))
        .commitJob();
    Table source = Table.at(environment, table);
    table = Location.of(root.resolve("restored"));
    TableCopier.copyTable(source, Table.at(environment, table));

    createCheckingCommitter(
            stageJob(createRequest("valid", "SELECT 99::BIGINT AS id").withMode(WriteMode.APPEND)))
        .commitJob();
    Job duplicate =
        stageJob(createRequest("duplicate", "SELECT 99::BIGINT AS id").withMode(WriteMode.APPEND));
    assertThatThrownBy(createCheckingCommitter(duplicate)::commitJob)
        .extracting(failure -> StagewriteException.getCodeOf(failure).getExitCode())
        .isEqualTo(6);
  }

  /** Copies a table with the stored {@code check} from the name {@code events} to another. */
  private void copyTableWithCheck(String check) {
    table = Location.of(root.resolve("source/events"));
    createCheckingCommitter(
            stageJob(
                QueryRequest.of("first", table, "SELECT range AS id FROM range(30)", Map.of())
                    .withProperties(Map.of("stagewrite.check.unique", check))))
        .commitJob();
    Table source = Table.at(environment, table);
    table = Location.of(root.resolve("restored"));
    TableCopier.copyTable(source, Table.at(environment, table));
  }

  @Test
  void formerNameHidesNoInputFromCheckOfJob() {
    copyTableWithCheck("SELECT id FROM events GROUP BY id HAVING count(*) > 1");
    String check = "SELECT id FROM events EXCEPT SELECT id FROM t";
    QueryRequest partial = createRequest("partial", "FROM events WHERE id < 3");

    assertThatThrownBy(
            createCheckingCommitter(stageJob(partial.withChecks(List.of(check))))::commitJob)
        .hasMessageContainingAll("was not committed", "EXCEPT");
    Job stored =
        stageJob(
            createRequest("stored", "FROM events WHERE id < 3")
                .withProperties(Map.of("stagewrite.check.complete", check)));
    assertThatThrownBy(createCheckingCommitter(stored)::commitJob)
        .hasMessageContainingAll("was not committed", "EXCEPT");
    Job duplicate = stageJob(createRequest("duplicate", "FROM events").withMode(WriteMode.APPEND));
    assertThatThrownBy(createCheckingCommitter(duplicate)::commitJob)
        .hasMessageContainingAll("was not committed", "GROUP BY");
  }

  @ParameterizedTest
  @CsvSource({
    "events, events, Events",
    "invoices, t, t",
    "invoices, base, base",
    "base, events, base",
    "t, events, t"
  })
  void refusesCheckOfNameWithTwoMeanings(String tableName, String inputName, String name) {
    QueryRequest request =
        QueryRequest.of(
                "first",
                Location.of(root.resolve("silver").resolve(tableName)),
                "FROM " + inputName + " WHERE id < 3",
                Map.of(inputName, List.of(Location.of(root.resolve("events")))))
            .withMode(WriteMode.APPEND);

    assertThatThrownBy(
            () -> stageJob(request.withChecks(List.of("FROM " + name + " WHERE id < 0"))))
        .hasMessageContaining("The name '" + name + "' is ambiguous")
        .extracting(StagewriteException::getCodeOf)
        .isEqualTo(ErrorCode.INVALID_INPUT);
    Job job =
        stageJob(
            request.withChecks(
                List.of(
                    "SELECT (SELECT count(*) FROM job_result) AS a, (SELECT count(*) FROM job_version) AS b, (SELECT count(*) FROM job_base) AS c")));
    assertThatThrownBy(createCheckingCommitter(job)::commitJob)
        .hasMessageContaining("{\"a\":3,\"b\":3,\"c\":0}");
  }

  @Test
  void repeatedTextOfStoredCheckCannotHideAnInput() {
    String check = "FROM events EXCEPT FROM t";
    copyTableWithCheck(check);
    QueryRequest request = createRequest("partial", "FROM events WHERE id < 3");

    for (QueryRequest stating :
        List.of(
            request.withChecks(List.of(check)),
            request.withProperties(Map.of("stagewrite.check.complete", check)))) {
      assertThatThrownBy(() -> stageJob(stating)).hasMessageContaining("'events' is ambiguous");
    }
  }

  @Test
  void failedReadOfManifestIsNoMismatch() {
    publishJob(createRequest("first", "FROM events"));
    ObjectStore failingStore =
        new InterceptingObjectStore() {
          @Override
          protected <T> T intercept(
              Operation operation, Location location, Function<ObjectStore, T> request) {
            if (location.getName().endsWith(".avro")) {
              throw StagewriteException.of(ErrorCode.FAILURE, "Too many open files");
            }
            return request.apply(environment.store());
          }
        };

    assertThatThrownBy(
            () -> new TableVerifier(Environment.of(failingStore)).verifyTable(table, null, false))
        .hasMessage("Too many open files");
  }

  @Test
  void deniedJobStateIsNoMismatch() {
    publishJob(createRequest("first", "FROM events"));
    ObjectStore readerStore =
        new InterceptingObjectStore() {
          @Override
          protected <T> T intercept(
              Operation operation, Location location, Function<ObjectStore, T> request) {
            if (operation == Operation.GET && location.getName().equals("state")) {
              throw StagewriteException.of(ErrorCode.ACCESS_DENIED, "HTTP 403 AccessDenied");
            }
            return request.apply(environment.store());
          }
        };

    assertThatThrownBy(
            () -> new TableVerifier(Environment.of(readerStore)).verifyTable(table, null, false))
        .hasMessageContaining("AccessDenied");
  }

  @Test
  void deletePassesInputToStoredCheck() {
    createCheckingCommitter(
            stageJob(
                createRequest("first", "FROM events")
                    .withProperties(
                        Map.of(
                            "stagewrite.check.complete",
                            "FROM events WHERE id < 5 EXCEPT FROM t"))))
        .commitJob();
    IntFunction<Committer> deleteRow =
        id ->
            createCheckingCommitter(
                stageJob(
                    createRequest("delete-" + id, "")
                        .withMode(WriteMode.DELETE)
                        .withWhere("id = " + id)));

    assertThatThrownBy(() -> stageJob(QueryRequest.ofDelete("no-input", table, "id = 9")))
        .hasMessageContaining("Pass --input events=LOCATION");
    assertThatThrownBy(deleteRow.apply(1)::commitJob).hasMessageContaining("{\"id\":1}");
    deleteRow.apply(9).commitJob();

    assertThat(verifier.verifyTable(table, null, false).rowCount()).isEqualTo(29);
  }

  @Test
  void checkOfFormerNameRunsAgainOnNewHead() {
    copyTableWithCheck("SELECT id FROM events GROUP BY id HAVING count(*) > 1");
    Committer loser =
        createCheckingCommitter(
            stageJob(createRequest("loser", "SELECT 99::BIGINT AS id").withMode(WriteMode.APPEND)));
    loser.checkVersion();
    createCheckingCommitter(
            stageJob(createRequest("winner", "SELECT 99::BIGINT AS id").withMode(WriteMode.APPEND)))
        .commitJob();

    assertThatThrownBy(loser::commitJob).hasMessageContaining("{\"id\":99}");
  }

  @Test
  void queryReadsOnlyTheFilesThatItNeeds() throws IOException {
    for (int day = 0; day < 3; day++) {
      publishJob(
          createRequest(
                  "day-" + day,
                  "SELECT " + day + " AS day, md5(range::VARCHAR) AS note FROM range(30000)")
              .withMode(WriteMode.APPEND));
    }
    assertThat(query.runQuery(table, null, "SELECT max(day) AS day FROM t LIMIT 1").rows())
        .containsExactly(Map.of("day", 2L));
    assertThat(query.runQuery(table, null, "SELECT day FROM t ORDER BY day DESC LIMIT 1").rows())
        .containsExactly(Map.of("day", 2L));
    Path lastFile = listFiles(".parquet").get(2);
    byte[] content = Files.readAllBytes(lastFile);
    Arrays.fill(content, 4, content.length / 2, (byte) 0);
    Files.write(lastFile, content);
    assertThatThrownBy(() -> query.runQuery(table, null, "SELECT max(md5(note)) FROM t"))
        .hasMessageContaining("day-2");
    assertThat(query.runQuery(table, null, "FROM t LIMIT 5").rows()).hasSize(5);
    assertThat(query.runQuery(table, null, "FROM t").isTruncated()).isTrue();
    assertThat(
            query
                .runQuery(
                    table,
                    null,
                    "SELECT count(*) AS n FROM t a JOIN t b USING (note) WHERE a.day = 0 AND b.day = 1")
                .rows())
        .containsExactly(Map.of("n", 30_000L));
  }

  @Test
  void rerunOfUpsertIgnoresTheRowsThatItKept() {
    publishJob(createRequest("first", "SELECT id, 1 AS fee FROM events"));
    QueryRequest upsert =
        createRequest("upsert", "SELECT id, 2 AS fee FROM events WHERE id < 4")
            .withUpsertKeys(List.of("id"));
    JobRunner.runJob(new QueryPlanner(environment).openJob(upsert).job(), root, 1);
    VerificationReport report = verifier.verifyTable(table, null, true).requireValid();
    assertThat(List.of(report.rowCount(), report.rerun().rowCount())).containsExactly(30L, 4L);
  }

  @Test
  void refusesInvalidCheckAtSubmit() {
    QueryRequest request =
        createRequest("checked", SQL).withChecks(List.of("FROM t WHERE totl < 0"));
    assertThatThrownBy(() -> new QueryPlanner(environment).openJob(request))
        .hasMessageContainingAll("check", "totl")
        .extracting(StagewriteException::getCodeOf)
        .isEqualTo(ErrorCode.INVALID_INPUT);
    assertThat(table.toPath()).doesNotExist();
  }
}
