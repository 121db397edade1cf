package dev.stagewrite.planner;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.storage.InterceptingObjectStore;
import dev.stagewrite.core.storage.InterceptingObjectStore.Operation;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.storage.WriteCondition;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.plan.QueryPlan;
import dev.stagewrite.planner.request.QueryRequest;
import dev.stagewrite.planner.source.InputChanges;
import dev.stagewrite.query.inspect.QueryResult;
import dev.stagewrite.query.inspect.TableQuery;
import dev.stagewrite.query.inspect.TableVerifier;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A directory that the query's filters exclude is not opened, and cannot stop its job. */
class DirectoryPruningTest extends QueryTestBase {
  private static final Location INPUTS = Location.parse("s3://warehouse/test/inputs");
  private static final Location EVENTS = INPUTS.resolve("events");
  private static final String ONE_DAY_SQL = "SELECT id FROM events WHERE day = '2027-01-02'";

  @BeforeEach
  void addEvents() {
    fixture.executeSql(
        "CREATE TABLE events AS SELECT range AS id, make_date(2027, 1, range) AS day FROM range(1, 5)");
    for (int id = 1; id < 5; id++) {
      fixture.addFile(
          "events", "day=2027-01-0" + id + "/0.parquet", "SELECT " + id + "::BIGINT AS id");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        ONE_DAY_SQL,
        "WITH e AS (FROM events) SELECT id FROM e WHERE e.day = DATE '2027-01-03' - 1 AND id > 0",
        "SELECT id + 1 AS next_id, count(*) AS n FROM events WHERE day = '2027-01-02' GROUP BY next_id HAVING n > 0 ORDER BY n",
        "SELECT id FROM range(5) JOIN events e ON range = id AND e.day IN ('2027-01-02', '2030-01-01')"
      })
  void sendsNoRequestForExcludedFiles(String sql) {
    Set<String> paths = ConcurrentHashMap.newKeySet();
    Environment environment =
        fixture
            .getEnvironment()
            .withStore(
                new InterceptingObjectStore() {
                  @Override
                  protected <T> T intercept(
                      Operation operation, Location location, Function<ObjectStore, T> request) {
                    EVENTS
                        .relativize(location)
                        .filter(path -> path.startsWith("day="))
                        .ifPresent(paths::add);
                    return request.apply(fixture.getStore());
                  }
                });

    Job job = new QueryPlanner(environment).openJob(fixture.createRequest(sql)).job();
    fixture.runJob(job, 1);

    assertThat(paths).containsExactly("day=2027-01-02/0.parquet");
    assertThat(QueryPlan.of(job).report().inputs().get(0).prunedFileCount()).isEqualTo(3);
    fixture.assertSameRows(job.getTable(), sql);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        ONE_DAY_SQL + " UNION ALL SELECT id FROM events",
        ONE_DAY_SQL + " AND id < (SELECT avg(id) FROM events)",
        "SELECT id, range FROM events LEFT JOIN range(5) ON range = id AND day = '2027-01-02'",
        "SELECT id FROM (SELECT id, day + 1 AS day FROM events) WHERE day = '2027-01-02'",
        "SELECT n FROM (SELECT day, count(*) OVER () AS n FROM events) WHERE day = '2027-01-02'",
        "SELECT b.id FROM events a JOIN events b ON a.id = b.id + 1 WHERE a.day = '2027-01-02' AND b.day = '2027-01-01'",
        "SELECT id FROM events WHERE dayofmonth(day) = 2",
        "SELECT count(id) AS n FROM events WHERE day = '2030-01-01'"
      })
  void wrongPredictionLosesNoRow(String sql) {
    fixture.runAndCompare(fixture.createRequest(sql), 1);
  }

  @Test
  void damagedDirectoriesStopOnlyQueriesAndChecksThatReadThem() {
    writeObject("events/day=2026-12-01/0.parquet", "truncated");
    writeObject("events/day=2026-12-02/000000_0", "");
    fixture.addFile("events", "day=2026-12-03/0.parquet", "SELECT 'text' AS id");
    writeObject("events/day=2027-01-01/0.parquet.bak", "copy");
    writeObject("events/day=2027-01-05/_temporary/0/_temporary/attempt_1/0.parquet", "unfinished");
    writeObject("events/day=2027-01-06/0.parquet", "truncated");

    Job job = fixture.openJob(fixture.createRequest(ONE_DAY_SQL));
    fixture.runJob(job, 1);
    fixture.assertSameRows(job.getTable(), ONE_DAY_SQL);
    new TableVerifier(fixture.getEnvironment())
        .verifyTable(job.getTable().getLocation(), null, true)
        .requireValid();
    assertThat(
            inspectJob(
                    job,
                    "SELECT sum(id) FROM events WHERE day BETWEEN '2027-01-02' AND '2027-01-04'")
                .rows()
                .toString())
        .isEqualTo("[{sum(id)=9}]");
    assertThatThrownBy(() -> inspectJob(job, "SELECT count(*) FROM events"))
        .hasMessageContaining("0.parquet.bak");
    fixture.runAndCompare(
        fixture.createRequest(
            "SELECT id FROM (SELECT id, day AS d FROM events) WHERE d = '2027-01-02'"),
        1);
    fixture.runAndCompare(fixture.createRequest("FROM events WHERE day = '2030-01-01'"), 1);
    Map.of(
            "2026-12-01",
            "Cannot read",
            "2026-12-02",
            "0 bytes",
            "2026-12-03",
            "no type holds both",
            "2027-01-01",
            "backup copy",
            "2027-01-05",
            "is not committed")
        .forEach(
            (day, message) ->
                assertThatThrownBy(
                        () ->
                            fixture.openJob(
                                fixture.createRequest(ONE_DAY_SQL + " OR day = '" + day + "'")))
                    .hasMessageContaining(message));
  }

  @Test
  void unfinishedWriteOfTheWholePrefixCanAddRowsToAnyDirectory() {
    writeObject("events/_temporary/0/task_1/day=2027-01-09/0.parquet", "unfinished");

    assertThatThrownBy(() -> fixture.openJob(fixture.createRequest(ONE_DAY_SQL)))
        .hasMessageContaining("is not committed");
  }

  @Test
  void fileWithoutRowsThatChangesTheDirectoryTypeLosesNoRow() {
    fixture.addFile("sales", "month=01/0.parquet", "SELECT 1 AS id");
    fixture.addFile("sales", "month=10/0.parquet", "SELECT 10 AS id");
    fixture.addFile("sales", "month=3/0.parquet", "SELECT 3 AS id WHERE false");

    Job job =
        fixture.openJob(
            fixture.createRequest("SELECT id FROM sales WHERE month IN ('01', '3', '10')"));
    fixture.runJob(job, 1);

    fixture.assertSameRows(job.getTable(), "SELECT unnest([1, 10]) AS id");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id, note FROM events WHERE day = '2027-01-02'",
        "SELECT count(*) AS n FROM (SELECT 'y' AS note) WHERE note IN (SELECT note FROM events WHERE day = '2027-01-02')",
        "SELECT count(*) AS n FROM events NATURAL JOIN (SELECT 2 AS id, 'y' AS note) WHERE day = '2027-01-02'"
      })
  void columnOfOnlyExcludedFilesIsNull(String sql) {
    fixture.addFile("events", "day=2027-01-05/0.parquet", "SELECT 5::BIGINT AS id, 'x' AS note");
    fixture.executeSql("ALTER TABLE events ADD note VARCHAR");

    fixture.runAndCompare(fixture.createRequest(sql), 1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count(*) AS n FROM (SELECT 'y' AS note) WHERE note IN (SELECT note FROM notes WHERE day = 2)",
        "SELECT 'y' AS note FROM notes WHERE day = 2 AND note = 'y'",
        "SELECT id, 'y' AS note, note || '!' AS loud FROM notes WHERE day = 2",
        "SELECT id, 'y' AS note, note.upper() AS loud FROM notes WHERE day = 2",
        "SELECT note FROM (SELECT *, 'y' AS note FROM notes WHERE day = 2)",
        "SELECT count(*) AS n FROM notes NATURAL JOIN (SELECT 2 AS id, 'y' AS note) WHERE day = 2",
        "SELECT id, note FROM notes WHERE day = 2"
      })
  void nameBindsToColumnOfAnyExcludedFile(String sql) {
    fixture.executeSql(
        "CREATE TABLE notes AS FROM (VALUES (2::BIGINT, NULL, 2::BIGINT), (1, NULL, 1), (3, 'x', 1)) AS v(id, note, day)");
    fixture.addFile("parquet", "day=1/0.parquet", "SELECT 1::BIGINT AS id");
    fixture.addFile("parquet", "day=1/1.parquet", "SELECT 3::BIGINT AS id, 'x' AS note");
    fixture.addFile("parquet", "day=2/0.parquet", "SELECT 2::BIGINT AS id");
    writeObject("csv/day=1/0.csv", "id\n1\n");
    writeObject("csv/day=1/1.csv", "id,note\n3,x\n");
    writeObject("csv/day=2/0.csv", "id\n2\n");
    writeObject("json/day=1/0.jsonl", "{\"id\": 1}\n{\"id\": 3, \"note\": \"x\"}\n");
    writeObject("json/day=2/0.jsonl", "{\"id\": 2}\n");

    // The files of a CSV input must have the same columns.
    assertThatThrownBy(() -> openNotesJob(sql, "csv")).hasMessageContaining("note");
    for (String format : List.of("parquet", "json")) {
      Job job = openNotesJob(sql, format);
      fixture.runJob(job, 1);

      fixture.assertSameRows(job.getTable(), sql);
      new TableVerifier(fixture.getEnvironment())
          .verifyTable(job.getTable().getLocation(), null, true)
          .requireValid();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"month >= '9'", "month IN ('9', '10') AND month >= '9'"})
  void excludedFileWithoutRowsDoesNotChangeTheDirectoryType(String condition) {
    for (int month : List.of(2, 9, 10)) {
      fixture.addFile("sales", "month=" + month + "/0.parquet", "SELECT " + month + " AS id");
    }
    fixture.addFile("sales", "month=-/0.parquet", "SELECT 0 AS id WHERE false");

    Job job = fixture.openJob(fixture.createRequest("FROM sales WHERE " + condition));
    fixture.runJob(job, 1);

    fixture.assertSameRows(
        job.getTable(), "SELECT unnest([9, 10]) AS id, unnest([9, 10])::BIGINT AS month");
  }

  @Test
  void resumesAfterExcludedFilesChanged() {
    QueryRequest request = fixture.createRequest(ONE_DAY_SQL);
    Job job = fixture.openJob(request);
    fixture.getStore().deleteObjects(List.of(EVENTS.resolve("day=2027-01-01/0.parquet")));
    writeObject("events/day=2027-01-03/0.parquet", "replaced");
    assertThat(InputChanges.checkOpenJob(job, request.inputs())).isEmpty();

    writeObject("events/day=2027-01-02/0.parquet", "replaced");
    assertThatThrownBy(() -> InputChanges.checkOpenJob(job, request.inputs()))
        .hasMessageContaining("since been replaced");
  }

  private Job openNotesJob(String sql, String format) {
    return fixture.openJob(
        QueryRequest.of(
                "notes",
                Location.parse("s3://warehouse/test/" + format),
                sql,
                Map.of("notes", List.of(INPUTS.resolve(format))))
            .withCsvOptions(
                format.equals("csv") ? Map.of("notes", List.of("header=true")) : Map.of()));
  }

  private QueryResult inspectJob(Job job, String sql) {
    return new TableQuery(fixture.getEnvironment())
        .runQuery(
            TableQuery.inspectJob(job.getTable(), job.getId(), 10).toRequest(job.getTable(), sql),
            null);
  }

  private void writeObject(String path, String content) {
    fixture
        .getStore()
        .putObject(INPUTS.resolve(path), Payload.of(content.getBytes(UTF_8)), WriteCondition.NONE);
  }
}
