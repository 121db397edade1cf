package dev.stagewrite.query.analysis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.query.engine.Column;
import dev.stagewrite.query.engine.Engine;
import dev.stagewrite.query.engine.Sql;
import dev.stagewrite.query.plan.Session;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ClassifierTest {
  private static final Map<String, List<Column>> INPUTS =
      Map.of(
          "e",
              List.of(
                  new Column("k", "BIGINT"),
                  new Column("v", "INTEGER"),
                  new Column("s", "VARCHAR"),
                  new Column("d", "DECIMAL(9,2)"),
                  new Column("l", "INTEGER[]"),
                  new Column("t", "TIMESTAMP WITH TIME ZONE"),
                  new Column("x", "DOUBLE"),
                  new Column("day", "DATE")),
          "r",
              List.of(
                  new Column("k", "BIGINT"),
                  new Column("w", "INTEGER"),
                  new Column("t", "TIMESTAMP WITH TIME ZONE")));
  private static Engine engine;

  @BeforeAll
  static void startEngine(@TempDir Path directory) {
    engine =
        new Session("Asia/Tokyo", Instant.parse("2027-01-07T20:00:00Z").toEpochMilli())
            .openEngine(directory, 1);
  }

  @AfterAll
  static void closeEngine() {
    engine.close();
  }

  private static Analysis analyzeQuery(String sql) {
    return new BoundQuery(engine, SelectStatement.parse(engine, sql), INPUTS).analyzeSplit("e");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT k, v + 1 FROM e WHERE s LIKE 'a%' ORDER BY v",
        "\uFEFF/* a; */ SELECT ';' AS c FROM e; -- done; really\n ;",
        "SELECT v FROM e -- no terminator; only a comment",
        "WITH a AS (SELECT * FROM e), b AS (SELECT * FROM r) SELECT v, w FROM a LEFT JOIN b USING (k)",
        "SELECT v, w FROM r RIGHT JOIN e USING (k)",
        "SELECT v FROM e SEMI JOIN r USING (k) ANTI JOIN r r2 ON v = r2.w",
        "SELECT v, w FROM e LEFT JOIN r ON v BETWEEN w AND w + 5",
        "SELECT v, w FROM e JOIN r ON v + w > 3",
        "SELECT v, w FROM e ASOF LEFT JOIN r ON e.k = r.k AND e.t >= r.t",
        "SELECT v, total FROM e JOIN (SELECT k, sum(w) AS total FROM r GROUP BY ROLLUP (k)) USING (k)",
        "SELECT v, w FROM e JOIN (FROM r QUALIFY rank() OVER (ORDER BY t DESC) = 1) USING (k)",
        "SELECT v FROM e WHERE k NOT IN (SELECT k FROM r ORDER BY w, k LIMIT 3) AND v > (SELECT avg(w) FROM r)",
        "SELECT v, (SELECT sum(w) FROM r WHERE r.k = e.k) FROM e WHERE NOT EXISTS (FROM r WHERE w = v)",
        "SELECT v, w FROM e, LATERAL (SELECT w FROM r WHERE r.k = e.k ORDER BY w LIMIT 1)",
        "SELECT unnest(l) FROM e",
        "SELECT v FROM e WHERE x < 'inf'::DOUBLE AND x > DOUBLE '-inf' AND x <> DOUBLE 'nan' AND x < 1e999 AND day < DATE 'infinity' AND t > TIMESTAMPTZ '-infinity'",
        "SELECT BLOB '\\xFF', 170141183460469231731687303715884105727, E'\\n', s::ENUM('a', 'b'), {'type': 'BOUND_REF'} FROM e WHERE d = 'none' AND k = NULL",
        "SELECT list_reduce(l, lambda a, b: a + b + v, 0), [y + k FOR y IN l IF y > v], TRY(s::INTEGER), COLUMNS('^[kv]$') + 1 FROM e",
        "SELECT v, key FROM e, json_each(s)",
        "SELECT v FROM e UNION ALL BY NAME SELECT k FROM e",
        "SELECT v FROM e WHERE (k, v) IN (SELECT k, w FROM r) OR v > ALL (SELECT w FROM r) OR v = ANY (l)",
        "SELECT v, (WITH c AS (FROM r WHERE r.k = e.k) SELECT max(w) FROM c) FROM e",
        "SELECT v, ARRAY(SELECT w FROM r WHERE r.k = e.k ORDER BY w) FROM e LEFT JOIN LATERAL unnest(l) t(u) ON true",
        "SELECT v, u, o FROM e, unnest(l) WITH ORDINALITY t(u, o)",
        "SELECT v, n FROM e, range(v) t(n), (VALUES (1), (2)) c(m)",
        "SELECT uuid(), now(), current_date, age(t) FROM e",
        "SELECT v FROM e WHERE k = 1 UNION ALL SELECT -v FROM e",
        "UNPIVOT (SELECT s, k, v FROM e) ON k, v",
        "WITH RECURSIVE c(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM c WHERE n < 3) SELECT v, n FROM e, c"
      })
  void acceptsRowLocalQueries(String sql) {
    Analysis analysis = analyzeQuery(sql);
    assertThat(analysis.queryClass()).as(analysis.reason()).isEqualTo(QueryClass.ROW_LOCAL);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
    k   | SELECT k, sum(v) FROM e GROUP BY k HAVING count(*) > 1 ORDER BY 2
    k   | SELECT k, s, count(*), grouping(s) FROM e GROUP BY GROUPING SETS ((k), (k, s))
    k,s | SELECT DISTINCT k, s, v % 2 FROM e
    k   | SELECT DISTINCT ON (k) k, v FROM e ORDER BY k, t
    k   | FROM e QUALIFY row_number() OVER (PARTITION BY k ORDER BY t) = 1
    k   | SELECT id, max(n) FROM (SELECT k AS id, s, count(*) AS n FROM e GROUP BY ALL) GROUP BY id
    k   | SELECT r.k, sum(v) FROM e, r WHERE e.k = r.k GROUP BY r.k
    k   | SELECT k, sum(v * w) FROM r JOIN e USING (k) GROUP BY k
    k   | SELECT k, sum(u) FROM e, unnest(l) t(u) GROUP BY k
    k   | SELECT a.v, b.v FROM e a FULL JOIN e b ON a.k = b.k AND a.t < b.t
    k   | WITH totals AS (SELECT k, sum(v) AS total FROM e GROUP BY k) SELECT v / total FROM e JOIN totals USING (k)
    k   | SELECT v FROM e WHERE k IN (SELECT k FROM e GROUP BY k HAVING count(*) > 1)
    k   | SELECT k FROM e EXCEPT SELECT k FROM r
    k   | SELECT k, v FROM e UNION SELECT k, -v FROM e
    k   | FROM (SELECT k, s, v FROM e) PIVOT (sum(v) FOR s IN ('a', 'b'))
    x   | SELECT x, count(*) FROM e GROUP BY x
    """)
  void findsKeys(String expectedKey, String sql) {
    Analysis analysis = analyzeQuery(sql);
    assertThat(analysis.queryClass()).as(analysis.reason()).isEqualTo(QueryClass.KEY_LOCAL);
    assertThat(analysis.keyColumns()).containsExactly(expectedKey.split(",", -1));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
    null-supplying       | SELECT w, v FROM r LEFT JOIN e USING (k)
    null-supplying       | SELECT w, v FROM e RIGHT JOIN r USING (k)
    null-supplying       | SELECT w, v FROM e FULL JOIN r USING (k)
    anti join            | SELECT w FROM r ANTI JOIN e USING (k)
    ASOF                 | SELECT w, v FROM r ASOF JOIN e ON r.t >= e.t
    self-join            | SELECT a.s FROM e a JOIN e b ON a.k = b.v
    self-join            | WITH c AS (FROM e) SELECT a.s FROM c a, c b
    GROUP BY             | SELECT b.k, count(*) FROM e a LEFT JOIN e b ON a.k = b.k AND a.v < b.v GROUP BY b.k
    GROUP BY             | SELECT r.k, count(*) FROM e LEFT JOIN r ON e.k = r.k GROUP BY r.k
    an aggregate         | SELECT v FROM e WHERE v > (SELECT avg(v) FROM e)
    correlated subquery  | SELECT v FROM e a WHERE EXISTS (FROM e b WHERE b.v = a.v + 1)
    subquery over        | SELECT w FROM r WHERE k IN (SELECT k FROM e)
    not a plain IN       | SELECT v FROM e WHERE k NOT IN (SELECT k FROM e WHERE v > 0)
    not a plain IN       | SELECT k IN (SELECT k FROM e WHERE v > 0) FROM e
    branch of UNION      | SELECT v FROM e UNION ALL SELECT 1
    branch of EXCEPT     | SELECT k FROM r EXCEPT SELECT k FROM e
    DISTINCT             | SELECT k FROM e UNION SELECT v FROM e
    grouping set         | SELECT k, sum(v) FROM e GROUP BY ROLLUP (k)
    grouping set         | SELECT k, s, sum(v) FROM e GROUP BY GROUPING SETS ((k), (s))
    shares no column     | SELECT sum(v) OVER (PARTITION BY k), sum(v) OVER (PARTITION BY s) FROM e
    a window             | SELECT rank() OVER (ORDER BY v) FROM e
    a window             | SELECT n, u FROM (SELECT l, row_number() OVER () AS limit_rownum, limit_rownum AS n FROM e), unnest(l) t(u)
    a window             | SELECT row_number() OVER () IN (SELECT w FROM r WHERE r.k = e.k) AS limit_rownum FROM e
    GROUP BY             | SELECT k % 2, count(*) FROM e GROUP BY 1
    GROUP BY             | SELECT s COLLATE nocase AS c, count(*) FROM e GROUP BY c
    DISTINCT             | SELECT DISTINCT c FROM (SELECT s COLLATE nocase AS c FROM e)
    a window             | SELECT count(*) OVER (PARTITION BY s COLLATE noaccent) FROM e
    self-join            | SELECT a.v FROM e a JOIN e b ON a.s COLLATE nocase = b.s
    LIMIT                | SELECT v FROM e ORDER BY v LIMIT 5
    LIMIT without        | SELECT v, w FROM e, (FROM r LIMIT 1)
    SAMPLE               | SELECT v FROM e USING SAMPLE 10
    SAMPLE               | SELECT v, w FROM e, r TABLESAMPLE 10%
    random()             | SELECT v, w FROM e JOIN (FROM r WHERE random() < 0.5) USING (k)
    uuid()               | SELECT v, (SELECT uuid()) FROM e
    random()             | SELECT v, z FROM e, (SELECT list_transform([1], lambda y: y + random()) AS z)
    random()             | SELECT v, n FROM e, range((random() * 9)::INTEGER) t(n)
    POSITIONAL           | SELECT v, w FROM e POSITIONAL JOIN r
    recursive CTE        | WITH RECURSIVE c(n) AS (SELECT v FROM e UNION SELECT n // 2 FROM c) FROM c
    """)
  void namesWhatMakesQueriesGlobal(String expectedReason, String sql) {
    Analysis analysis = analyzeQuery(sql);
    assertThat(analysis.queryClass()).isEqualTo(QueryClass.GLOBAL);
    assertThat(analysis.reason()).contains(expectedReason);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
    []           | SELECT 1 FROM e
    [s, v]       | WITH a AS (SELECT *, k + 1 AS n FROM (FROM e)) SELECT v FROM a WHERE s > ''
    [k, t, v]    | SELECT v FROM (FROM e QUALIFY rank() OVER (PARTITION BY k ORDER BY t) = 1)
    [d, k, s, v] | SELECT k, list(v ORDER BY s) FILTER (d > 0) FROM (FROM e) GROUP BY k
    [l, x]       | SELECT list_transform(l, lambda y: y + x) FROM (FROM e)
    [k, v]       | SELECT v FROM (FROM e UNION ALL FROM e) ORDER BY k
    [k, v]       | SELECT w FROM (FROM e) e LEFT JOIN r ON e.k = r.k AND v + w > 3
    """)
  void findsNeededColumns(String expectedColumns, String sql) {
    assertThat(analyzeQuery(sql).columnsRead().get("e")).hasToString(expectedColumns);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
    k IN [1, 2]; s IS_NOT_NULL []       | SELECT v FROM (FROM e) WHERE k IN (1, 2) AND s IS NOT NULL
    d GT [1.50]; x LT [0.1]             | WITH a AS (FROM e) SELECT v FROM a LEFT JOIN r USING (k) WHERE 1.5 < d AND x < 0.1
    day GE [2027-01-01]                 | SELECT v FROM e WHERE day >= current_date - 7
    t GE [2027-01-07 05:00:00+09]       | SELECT v FROM e WHERE t >= now() - INTERVAL 1 DAY
    t LT [2027-01-01 00:00:00+09]       | SELECT v FROM e WHERE t < '2027-01-01'
    s EQ [it's]                         | SELECT v FROM e WHERE s = 'it''s'
    ``                                  | SELECT v FROM e WHERE k = 1 OR k = 2 OR v > 1.5
    ``                                  | SELECT v FROM e WHERE s COLLATE nocase = 'a' AND k IN (1, NULL) AND v > 0.5
    ``                                  | SELECT w FROM r LEFT JOIN e USING (k) WHERE v IS NULL
    ``                                  | SELECT w FROM r ASOF JOIN e ON r.t >= e.t WHERE v = 1
    ``                                  | FROM (SELECT v, rank() OVER (PARTITION BY k ORDER BY t) FROM e) WHERE v = 1
    ``                                  | FROM (SELECT v FROM e ORDER BY k LIMIT 5) WHERE v = 1
    ``                                  | WITH a AS (FROM e) SELECT v FROM a WHERE k = 1 UNION ALL SELECT v FROM a
    ``                                  | SELECT v FROM e WHERE k = 1 UNION ALL SELECT v FROM e WHERE k = 2
    """)
  void findsFiltersThatHoldForEveryScan(String expectedFilters, String sql) {
    assertThat(
            analyzeQuery(sql).filters().get("e").stream()
                .map(filter -> filter.column() + " " + filter.operator() + " " + filter.values())
                .collect(Collectors.joining("; ")))
        .isEqualTo(expectedFilters);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
    one SELECT       | SELECT 1; SELECT 2
    one SELECT       | -- nothing
    one SELECT       | DROP TABLE e
    one SELECT       | SET threads = 2
    one SELECT       | COPY e TO 'out.csv'
    one SELECT       | WITH a AS (DELETE FROM e RETURNING *) FROM a
    one SELECT       | SHOW TABLES
    Invalid SQL      | SELECT v FROM e) TO 'out.csv' --
    Invalid SQL      | SELECT missing_column FROM e
    Invalid SQL      | SELECT filename FROM e
    Invalid SQL      | SELECT file_row_number FROM e
    Unsupported SQL  | WITH RECURSIVE c(x, d) USING KEY (x) AS (SELECT 1, 0 UNION SELECT x, d + 1 FROM c WHERE d < 2) FROM c
    parameters       | SELECT v FROM e WHERE k = ?
    rowid            | SELECT v FROM e WHERE rowid < 5
    read_text        | FROM read_text('notes.txt')
    glob             | SELECT v FROM e WHERE s IN (FROM glob('*'))
    query            | FROM query('SELECT 1')
    duckdb_settings  | FROM duckdb_settings()
    duckdb_secrets   | FROM duckdb_secrets()
    only its inputs  | FROM information_schema.tables
    only its inputs  | SELECT pg_get_viewdef(1) FROM e
    current_setting  | SELECT 'temp_directory'.current_setting() FROM e
    getvariable      | SELECT getvariable('name') FROM e
    current_query    | SELECT current_query() FROM e
    current_database | SELECT current_catalog FROM e
    json_serialize   | SELECT json_serialize_plan('SELECT 1') FROM e
    job's time       | SELECT system.main.now() FROM e
    job's time       | SELECT system.main.age(t) FROM e
    """)
  void refusesSqlOutsideTheSandbox(String expectedMessage, String sql) {
    assertThatThrownBy(() -> analyzeQuery(sql))
        .hasMessageContaining(expectedMessage)
        .isInstanceOfSatisfying(
            StagewriteException.class,
            e -> assertThat(e.getCode()).isEqualTo(ErrorCode.INVALID_INPUT));
  }

  @Test
  void acceptsDeeplyNestedExpressions() {
    assertThat(
            analyzeQuery(
                    "SELECT v"
                        + " + v".repeat(500)
                        + " AS n FROM e WHERE k > 1"
                        + " + 1".repeat(500))
                .queryClass())
        .isEqualTo(QueryClass.ROW_LOCAL);
  }

  @Test
  void refusesFilesAsTableNames(@TempDir Path directory) throws IOException {
    for (Path parent : List.of(directory, engine.getDirectory())) {
      Path file = Files.writeString(parent.resolve("private.csv"), "a,b\n1,2\n");
      assertThatThrownBy(() -> analyzeQuery("FROM " + Sql.quoteLiteral(file)))
          .isInstanceOfSatisfying(
              StagewriteException.class,
              e -> assertThat(e.getCode()).isEqualTo(ErrorCode.INVALID_INPUT));
    }
  }

  @Test
  void categorizesEveryFunctionThatDuckDbCallsUnstable() {
    assertThat(
            engine.query(
                "SELECT DISTINCT function_name FROM duckdb_functions() WHERE stability <> 'CONSISTENT'",
                row -> row.getString(1)))
        .filteredOn(
            name ->
                !FunctionRules.VOLATILE_FUNCTIONS.contains(name)
                    && !FunctionRules.CLOCK_FUNCTIONS.contains(name)
                    && !FunctionRules.FORBIDDEN_FUNCTIONS.contains(name))
        .containsExactlyInAnyOrder("error", "sleep_ms");
  }

  @Test
  void pinsEveryClockFunction() {
    assertThat(
            engine
                .query(
                    """
        SELECT concat_ws('|', now(), current_timestamp, transaction_timestamp(), current_date, today(), current_time, localtime, localtimestamp,
          ago(INTERVAL 1 HOUR), age(TIMESTAMP '2027-01-01'), age(TIMESTAMPTZ '2027-01-02'), age(DATE '2020-01-02', DATE '2020-01-01'))
        """,
                    row -> row.getString(1))
                .get(0)
                .split("\\|", -1))
        .containsExactly(
            "2027-01-08 05:00:00+09",
            "2027-01-08 05:00:00+09",
            "2027-01-08 05:00:00+09",
            "2027-01-08",
            "2027-01-08",
            "05:00:00+09",
            "05:00:00",
            "2027-01-08 05:00:00",
            "2027-01-08 04:00:00+09",
            "7 days",
            "6 days",
            "1 day");
  }

  @Test
  void optimizerAloneFindsTheColumnsThatAreRead() {
    String sql =
        "WITH c AS (FROM e) SELECT sum(a.v) FROM c a JOIN c b USING (k) WHERE b.s > 'a' AND a.x IS NULL";
    Findings findings = new Findings(INPUTS, "e");
    new BoundQuery(engine, SelectStatement.parse(engine, sql), INPUTS).addScannedColumns(findings);
    assertThat(findings.toAnalysis().columnsRead().get("e")).containsExactly("k", "s", "v", "x");
  }

  @Test
  void readsAllColumnsIfTheOptimizedPlanIsUnreadable() {
    Analysis analysis = analyzeQuery("SELECT v FROM e WHERE x <> 'nan'");
    assertThat(analysis.queryClass()).isEqualTo(QueryClass.ROW_LOCAL);
    assertThat(analysis.columnsRead().get("e")).hasSameSizeAs(INPUTS.get("e"));
  }
}
