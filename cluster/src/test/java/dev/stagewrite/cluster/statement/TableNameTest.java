package dev.stagewrite.cluster.statement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.cluster.api.InspectionJobs;
import dev.stagewrite.cluster.api.JobProgress;
import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.cluster.api.SqlSubmission;
import dev.stagewrite.cluster.api.StatementResult;
import dev.stagewrite.core.job.JobOpener;
import dev.stagewrite.core.maintenance.VersionManager;
import dev.stagewrite.core.storage.InterceptingObjectStore;
import dev.stagewrite.core.storage.InterceptingObjectStore.Operation;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.planner.PlanningEngineCache;
import dev.stagewrite.planner.QueryPlanner;
import dev.stagewrite.planner.request.IncrementalMode;
import dev.stagewrite.planner.request.QueryRequest;
import dev.stagewrite.query.inspect.QueryResult;
import dev.stagewrite.query.inspect.TableQuery;
import dev.stagewrite.query.statement.SqlRequest;
import dev.stagewrite.query.statement.StatementPlan;
import dev.stagewrite.query.statement.StatementPlanner;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** SQL names tables, their versions, views and macros. */
class TableNameTest extends StatementTestBase {

  @BeforeAll
  static void createTables() {
    runSql(
        """
        CREATE TABLE a.lines AS SELECT 1 AS id;
        INSERT INTO a.lines VALUES (2);
        CREATE TABLE b.lines AS SELECT 2 AS id;
        CREATE TABLE "B"."x.y" AS SELECT 3 AS id;
        CREATE TABLE day AS SELECT 4 AS id;
        CREATE VIEW a.total AS SELECT sum(id) AS id FROM a.lines JOIN day USING (id) UNION ALL FROM b.lines;
        CREATE MACRO a.tax(amount, rate := 19) AS round(amount * rate / 100, 2);
        CREATE MACRO b.same(x) AS x;
        CREATE MACRO b.one() AS 1;
        CREATE TABLE "B".lines AS SELECT 5 AS id;
        CREATE MACRO gross(line) AS line.amount + a.tax(line.amount)
        """);
    new VersionManager(getTable("a/lines")).createTag("first", 1L, false);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
      SELECT lines.id, a.lines.id + 1 FROM A . /* é */ Lines ORDER BY 1                    | [[1, 2], [2, 3]]
      FROM a.lines x JOIN b.lines USING (id), "B"."x.y" AS z(n)                            | [[2, 3]]
      SELECT id AS day, (DATE '2027-01-01' + INTERVAL 1 day)::DATE FROM day                | [[4, 2027-01-02]]
      WITH day AS (SELECT id + 1 AS id FROM day) FROM day                                  | [[5]]
      WITH RECURSIVE day(id) AS (FROM b.lines UNION ALL SELECT id + 1 FROM day WHERE id < 3) FROM day | [[2], [3]]
      WITH "b.lines" AS (SELECT 9 AS id) FROM b.lines, "b.lines" AS c                      | [[2, 9]]
      SELECT a.lines FROM (SELECT 7 AS lines) AS a WHERE EXISTS (FROM a.lines)             | [[7]]
      FROM a.lines AT (VERSION => 1)                                                       | [[1]]
      FROM a.lines EXCEPT FROM a.lines AS old AT (VERSION => 'first')                      | [[2]]
      SELECT count(*) FROM a.lines AT (TIMESTAMP => now() + INTERVAL 1 HOUR)               | [[2]]
      WITH day AS (SELECT 1 AS id) SELECT total.id FROM a.total ORDER BY 1                 | [[2], [null]]
      SELECT column_name, max FROM (SUMMARIZE a.lines)                                     | [[id, 2]]
      DESCRIBE a.total                                                                     | [[id, HUGEINT, YES, null, null, null]]
      SELECT a.tax(a.tax(1.50, rate := 1500), 15), gross({'amount': id}) FROM day          | [[3.38, 4.76]]
      SHOW TABLES FROM a                                                                   | [[a, lines, TABLE], [a, total, VIEW]]
      SHOW MACROS                                                                          | [[a, tax, MACRO], [b, one, MACRO], [b, same, MACRO], [default, gross, MACRO]]
      SELECT b.same((FROM "B".lines)), b.same(x => (FROM B.lines)), b.same(x:=-1)          | [[5, 2, -1]]
      SELECT id FROM a.lines ORDER BY b.one() DESC, id                                     | [[1], [2]]
      SELECT count(*), b.one() FROM a.lines GROUP BY b.one()                               | [[2, 1]]
      SELECT DISTINCT ON (b.same(1)) id FROM a.lines ORDER BY id                           | [[1]]
      SELECT -id AS id FROM a.lines ORDER BY b.same(id)                                    | [[-1], [-2]]
      SELECT id FROM (SELECT b.same(id), 7 AS id FROM day)                                 | [[7]]
      SELECT 'a' IN b.same('abc'), 2 IN b.same([1, 2])                                     | [[true, true]]
      """)
  void resolvesName(String sql, String expectedRows) {
    assertThat(selectRows(sql)).isEqualTo(expectedRows);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
      FROM a.missing                                                           | Table a.missing does not exist
      FROM a."../b/lines"                                                      | is invalid
      FROM lake.a.lines                                                        | Catalog 'lake' is not configured
      FROM a.lines WHERE EXISTS (FROM b.lines WHERE a.lines.id = lines.id)     | Give them aliases
      FROM a.lines AT (VERSION => 9)                                           | no version
      FROM a.lines AT (TIMESTAMP => '2001-01-01')                              | its history starts at
      SELECT missing FROM a.lines                                              | "missing" not found
      INSERT INTO a.total VALUES (1)                                           | is a view
      CREATE TABLE a.total AS SELECT 1                                         | is a view
      CREATE VIEW a.lines AS SELECT 1                                          | is a table
      CREATE OR REPLACE VIEW a.total AS FROM a.total                           | refers to itself
      CREATE MACRO a.round(x) AS x                                             | one of DuckDB's functions
      CREATE MACRO a.free(x) AS x + id                                         | "id"
      SELECT a.tax(1, 2, 3)                                                    | A call of macro a.tax must have one argument for each
      """)
  void refusesName(String sql, String expectedMessage) {
    assertRefused(sql, expectedMessage);
  }

  @Test
  void viewTakesNoColumnFromTheStatementAroundIt() {
    runSql(
        "CREATE TABLE c.t AS SELECT 1 AS id, 'x' AS note; CREATE VIEW c.v AS SELECT note FROM c.t; ALTER TABLE c.t DROP note");

    assertRefused("SELECT (FROM c.v) FROM (SELECT 'y' AS note)", "View c.v: ");
    runSql("DROP VIEW c.v");
    assertRefused("FROM c.v", "does not exist");
  }

  @Test
  void runPinsEachTableOnceAndComparesItUnderARepeatedId() {
    runSql("CREATE TABLE d.source AS SELECT 1 AS id");
    QueryRequest request =
        QueryRequest.of(
                "job",
                getTable("d/result").getLocation(),
                "FROM d.source UNION ALL FROM D.Source UNION ALL FROM a.lines AT (VERSION => 1)",
                Map.of())
            .withChecks(List.of("FROM t ANTI JOIN d.source USING (id)"));

    assertThat(cluster.explainQuery(request).columnsRead())
        .containsOnlyKeys("d.source", "a.lines@1");
    assertThat(cluster.runJob(JobSubmission.of(request), progress -> {}).rowCount()).isEqualTo(3);
    runSql("CREATE OR REPLACE TABLE d.source AS SELECT 5 AS id");
    verifyTable("d/result");
    assertThatThrownBy(() -> cluster.runJob(JobSubmission.of(request), progress -> {}))
        .hasMessageContaining("Input 'd.source' has changed");
    assertThat(
            new TableQuery(environment)
                .runQuery(
                    request.table(), null, "SELECT sum(t.id + source.id) AS n FROM t, d.source")
                .rows()
                .toString())
        .isEqualTo("[{n=18}]");
  }

  @Test
  void refreshFollowsNoOtherView() {
    runSql(
        "CREATE TABLE i.source AS SELECT range AS id FROM range(3); CREATE VIEW i.v AS FROM i.source WHERE id > 0");
    Supplier<JobProgress> refresh =
        () ->
            cluster
                .getStatements()
                .runScript(
                    new SqlSubmission(
                        SqlRequest.of(
                            JobOpener.generateJobId(), "CREATE OR REPLACE TABLE i.t AS FROM i.v"),
                        1,
                        false,
                        0,
                        IncrementalMode.REQUIRED),
                    state -> {})
                .job();

    assertThat(refresh.get().rowCount()).isEqualTo(2);
    assertThat(refresh.get().rowCount()).isZero();
    runSql("CREATE OR REPLACE VIEW i.v AS FROM i.source WHERE id > 1");
    assertThatThrownBy(refresh::get).hasMessageContaining("must be recomputed in full");
  }

  @Test
  void largeQueryGivesTheSameRowsAsAJob() {
    InspectionJobs jobs = new InspectionJobs(cluster, 0, progress -> {});
    SqlRequest script =
        SqlRequest.of(
            "large",
            "SELECT id, to_days(id::INTEGER) FROM a.lines JOIN a.total USING (id) UNION ALL SELECT id, NULL FROM a.lines AT (VERSION => 1) ORDER BY id");
    try (PlanningEngineCache engines = new PlanningEngineCache()) {
      QueryRequest query =
          ((StatementPlan.RunQuery) StatementPlanner.planStatement(environment, engines, script))
              .request();

      QueryResult result =
          jobs.runJob(query, () -> new TableQuery(environment).readStagedRows(query));

      assertThat(formatRows(StatementResult.ofRows(result))).isEqualTo("[[1, null], [2, 2 days]]");
      assertThat(result).isEqualTo(runScript(script).result());
    }
  }

  @Test
  void queryOfInputsNeedsNoAccessToTheWarehouse() {
    Environment restricted =
        environment
            .withWarehouse(Location.parse("s3://unreachable"))
            .withStore(
                new InterceptingObjectStore() {
                  @Override
                  protected <T> T intercept(
                      Operation operation, Location location, Function<ObjectStore, T> request) {
                    assertThat(location.isLocal()).as(location.uri()).isTrue();
                    return request.apply(environment.store());
                  }
                });
    String sql =
        "WITH c AS (FROM main.lines) SELECT unlist([id]) AS id, row_number() OVER (ORDER BY id) AS n, (now()::VARCHAR).upper() AS text FROM c, range(2)";

    assertThat(
            new QueryPlanner(restricted)
                .explainQuery(
                    QueryRequest.of(
                        "job",
                        getTable("q/t").getLocation(),
                        sql,
                        Map.of("lines", List.of(getTable("a/lines").getLocation()))))
                .schema())
        .hasSize(3);
  }

  @Test
  void inputHidesTableAndMisspelledInputIsNoTable() {
    Map<String, List<Location>> inputs =
        Map.of("a.lines", List.of(getTable("b/lines").getLocation()));
    Location result = getTable("e/result").getLocation();

    assertThat(
            formatRows(
                runScript(
                    new SqlRequest(
                        "hide", "FROM a.lines", inputs, Map.of(), Map.of(), Map.of(), "UTC", 9))))
        .isEqualTo("[[2]]");
    assertThatThrownBy(
            () -> cluster.explainQuery(QueryRequest.of("job", result, "FROM day", inputs)))
        .hasMessageContaining("does not exist");
  }
}
