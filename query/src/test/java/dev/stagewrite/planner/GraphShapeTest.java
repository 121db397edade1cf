package dev.stagewrite.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Parallelism;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.plan.QueryPlan;
import dev.stagewrite.plan.ReadMode;
import dev.stagewrite.plan.ScanSource;
import dev.stagewrite.plan.StagePlan;
import dev.stagewrite.planner.request.QueryRequest;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The planner uses each distribution rule where it applies. */
class GraphShapeTest {
  private static QueryFixture fixture;

  /**
   * Only {@code id} is ordered, {@code v} is unique, and {@code k} and {@code s} have few values.
   */
  @BeforeAll
  static void createInputs(@TempDir Path directory) throws SQLException {
    fixture = new QueryFixture(directory);
    fixture.addInput(
        "e",
        """
        SELECT i AS id, i % 7 AS k, (i * 7919 % 3001)::INTEGER AS v, 's' || i % 3 AS s, (i / 4)::DECIMAL(9, 2) AS d, [k, 1] AS l,
          TIMESTAMPTZ '2027-01-01' + to_minutes(i) AS t, i / 8 AS x, t::DATE AS day
        FROM range(3000) r(i)""",
        3);
    fixture.addInput(
        "r",
        "SELECT i AS k, (i * 5)::INTEGER AS w, TIMESTAMPTZ '2027-01-01' + to_hours(i) AS t FROM range(5) r(i)",
        1);
  }

  @AfterAll
  static void closeFixture() throws SQLException {
    fixture.close();
  }

  private static QueryPlan planQuery(QueryRequest request) {
    return QueryPlan.parsePlan(
        new QueryPlanner(fixture.getEnvironment(), 3)
            .defineJob(request, Optional.empty())
            .producer());
  }

  private static ScanSource getScan(String sql) {
    return planQuery(fixture.createRequest(sql).withTimeZone("Asia/Tokyo")).stages().stream()
        .flatMap(stage -> stage.listScans().stream())
        .filter(scan -> scan.inputName().equals("e"))
        .findFirst()
        .orElseThrow();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT k, v + 1 FROM e WHERE s LIKE 'a%'",
        "\uFEFF/* a; */ SELECT ';' AS c FROM e; -- done; really\n ;",
        "SELECT v FROM e -- no terminator; only a comment",
        "WITH a AS (SELECT * FROM e), b AS (SELECT * FROM r) SELECT v, w FROM a LEFT JOIN b USING (k)",
        "SELECT v, w FROM r RIGHT JOIN e USING (k)",
        "SELECT v FROM e SEMI JOIN r USING (k) ANTI JOIN r r2 ON v = r2.w",
        "SELECT v, w FROM e LEFT JOIN r ON v BETWEEN w AND w + 5",
        "SELECT v, w FROM e JOIN r ON v + w > 3",
        "SELECT v, (SELECT sum(w) FROM r WHERE r.k < e.k) FROM e WHERE NOT EXISTS (FROM r WHERE w = v)",
        "SELECT unnest(l) FROM e",
        "SELECT v + range FROM e, range(100000)",
        "SELECT v, w FROM e, r",
        "SELECT v FROM e WHERE x < 'inf'::DOUBLE AND x > DOUBLE '-inf' AND x <> DOUBLE 'nan' AND x < 1e999 AND day < DATE 'infinity' AND t > TIMESTAMPTZ '-infinity'",
        "SELECT list_reduce(l, lambda a, b: a + b + v, 0), [y + k FOR y IN l IF y > v], TRY(s::INTEGER), COLUMNS('^[kv]$') + 1 FROM e",
        "SELECT v, key FROM e, json_each(s)",
        "SELECT v FROM e UNION ALL BY NAME SELECT k FROM e",
        "SELECT v FROM e WHERE (k, v) IN (SELECT k, w FROM r) OR v = ANY (l)",
        "SELECT v, ARRAY(SELECT w FROM r WHERE r.k < e.k ORDER BY w) FROM e LEFT JOIN LATERAL unnest(l) t(u) ON true",
        "SELECT v, u, o FROM e, unnest(l) WITH ORDINALITY t(u, o)",
        "SELECT v, n FROM e, range(v) t(n), (VALUES (1), (2)) c(m)",
        "SELECT uuid(), now(), current_date, age(t)::VARCHAR FROM e",
        "UNPIVOT (SELECT s, k, v FROM e) ON k, v"
      })
  void rowLocalQueryIsOneDividedStage(String sql) {
    assertThat(planQuery(fixture.createRequest(sql)).stages())
        .singleElement()
        .satisfies(
            stage ->
                assertThat(stage.listScans())
                    .as(stage.description())
                    .anyMatch(scan -> scan.mode() == ReadMode.SPLIT));
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '`',
      textBlock =
          """
    SELECT count(*), avg(d) FROM e => scan e, aggregate | aggregate
    SELECT date_trunc('month', t), sum(d) FROM e GROUP BY 1 => scan e, aggregate | aggregate
    SELECT v, sum(d) FROM e GROUP BY v => scan e | aggregate
    SELECT k, median(d) FROM e GROUP BY k => scan e | aggregate
    SELECT count(DISTINCT k), count(DISTINCT s), sum(d) FROM e => scan e, aggregate | aggregate, aggregate | aggregate
    SELECT id, median(d) FROM e GROUP BY id => scan e by key ranges of id, aggregate
    FROM e ORDER BY v LIMIT 3 => scan e, top-N | top-N
    FROM e QUALIFY row_number() OVER (PARTITION BY k ORDER BY t) <= 3 => scan e, window | window
    FROM e QUALIFY rank() OVER (ORDER BY t) <= 3 => scan e, window | window
    SELECT d / sum(d) OVER () FROM e => scan e, aggregate | aggregate | scan e, inner join
    SELECT a.d, b.s FROM e a JOIN e b USING (id) => scan e by key ranges of id, scan e by key ranges of id, inner join
    SELECT v, max(a.d + b.d) FROM e a JOIN e b USING (v) GROUP BY v => scan e | scan e | inner join, aggregate
    SELECT v, max(n) FROM (SELECT v, rank() OVER (PARTITION BY v ORDER BY t) AS n FROM e) GROUP BY v => scan e | window, aggregate
    SELECT k FROM e EXCEPT SELECT k + 1 FROM e => scan e, aggregate | scan e, aggregate | except, aggregate
    WITH c AS (SELECT k, sum(d) AS n FROM e GROUP BY k) SELECT n / (SELECT max(n) FROM c) FROM c => scan e, aggregate | aggregate | aggregate | aggregate | inner join
    """)
  void cutsStagesWhereRowsMustMove(String sql, String expectedStages) {
    assertThat(
            planQuery(fixture.createRequest(sql).withBroadcastLimitBytes(0L)).stages().stream()
                .map(StagePlan::description)
                .collect(Collectors.joining(" | ")))
        .isEqualTo(expectedStages);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT k, s, count(*), grouping(s) FROM e GROUP BY GROUPING SETS ((k), (k, s))",
        "SELECT k, max(n) FROM (SELECT k, s, count(*) AS n FROM e GROUP BY ALL) GROUP BY k",
        "SELECT k, count(DISTINCT s), sum(total) FROM e JOIN (SELECT k, sum(w) AS total FROM r GROUP BY ROLLUP (k)) USING (k) GROUP BY k",
        "WITH totals AS (SELECT k, sum(v) AS total FROM e GROUP BY k) SELECT v / total FROM e JOIN totals USING (k)",
        "WITH c AS (SELECT k, s, sum(v) AS n FROM e GROUP BY ALL) SELECT a.n - b.n FROM c a JOIN c b USING (k)",
        "SELECT v FROM e WHERE k IN (SELECT k FROM e GROUP BY k HAVING count(*) > 1)",
        "SELECT v FROM e WHERE k NOT IN (SELECT k FROM r ORDER BY w, k LIMIT 3) AND v > (SELECT avg(w) FROM r)"
      })
  void queryWithOneKeyNeedsAtMostOneBarrier(String sql) {
    List<StagePlan> stages =
        fixture.runAndCompare(fixture.createRequest(sql).withAdaptive(false), 1).stages();
    assertThat(stages.subList(0, stages.size() - 1))
        .allMatch(stage -> stage.listExchanges().isEmpty());
    assertThat(stages.get(stages.size() - 1).sources())
        .anyMatch(source -> source.mode() != ReadMode.WHOLE);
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
    [k, v]       | SELECT w FROM (FROM e) e LEFT JOIN r ON e.k = r.k AND v + w > 3
    """)
  void readsOnlyTheNeededColumns(String expectedColumns, String sql) {
    assertThat(new TreeSet<>(getScan(sql).columns())).hasToString(expectedColumns);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
    2 | SELECT v FROM (FROM e) WHERE k IN (1, 3) AND s IS NOT NULL
    2 | WITH a AS (FROM e) SELECT v FROM a LEFT JOIN r USING (k) WHERE 1.5 < d AND x < 0.1
    1 | SELECT v FROM e WHERE day >= current_date - 7
    1 | SELECT v FROM e WHERE t >= now() - INTERVAL 1 DAY
    1 | SELECT v FROM e WHERE s = 'it''s'
    0 | SELECT v FROM e WHERE s COLLATE nocase = 'a'
    0 | SELECT w FROM r LEFT JOIN e USING (t) WHERE v IS NULL
    0 | SELECT w FROM r ASOF JOIN e ON r.t >= e.t WHERE v = 1
    0 | FROM (SELECT v, rank() OVER (PARTITION BY k ORDER BY t) FROM e) WHERE v = 1
    0 | FROM (SELECT v FROM e ORDER BY k LIMIT 5) WHERE v = 1
    """)
  void prunesOnlyByFiltersOfTheScannedRows(int expectedFilterCount, String sql) {
    assertThat(getScan(sql).filters()).hasSize(expectedFilterCount);
  }

  @ParameterizedTest
  @ValueSource(strings = {"v", "id", "v, s"})
  void deduplicationRanksOnlyTheKeysOfWideRows(String key) {
    for (String rank :
        List.of(
            "row_number() OVER (PARTITION BY %s ORDER BY t DESC)",
            "rank() OVER (PARTITION BY %s ORDER BY k // 2)")) {
      String sql =
          "SELECT *, %s AS n FROM (FROM e UNION ALL SELECT * REPLACE (t + INTERVAL 1 SECOND AS t, 3 AS k) FROM e WHERE k < 2) QUALIFY n = 1"
              .formatted(rank.formatted(key));
      assertThat(fixture.runAndCompare(fixture.createRequest(sql), 1).stages())
          .last()
          .extracting(StagePlan::description)
          .asString()
          .contains(rank.startsWith("rank") || key.equals("id") ? "anti join" : "semi join");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "count(DISTINCT v)",
        "sum(DISTINCT v), avg(v), sum(d), count(*) FILTER (k > 2), arg_max(s, id)"
      })
  void distinctCallOfManyGroupsIsExchangedByBuckets(String calls) {
    String sql =
        "SELECT id % 500, s, " + calls + " FROM (FROM e UNION ALL FROM e WHERE k < 3) GROUP BY ALL";

    assertThat(fixture.runAndCompare(fixture.createRequest(sql), 1).stages().get(0).sql())
        .contains("hash(");
  }

  @Test
  void refusesVirtualColumns() {
    assertThatThrownBy(() -> getScan("SELECT v FROM e WHERE rowid < 5"))
        .hasMessageContaining("rowid")
        .isInstanceOfSatisfying(
            StagewriteException.class,
            e -> assertThat(e.getCode()).isEqualTo(ErrorCode.INVALID_INPUT));
  }

  @Test
  void dividesAQueryWithDeeplyNestedExpressions() throws Exception {
    FutureTask<ScanSource> task =
        new FutureTask<>(
            () ->
                getScan(
                    "SELECT v"
                        + " + v".repeat(500)
                        + " AS n FROM e WHERE k > 1"
                        + " + 1".repeat(500)));
    Parallelism.createThreadFactory("deep-query").newThread(task).start();
    assertThat(task.get().mode()).isEqualTo(ReadMode.SPLIT);
  }
}
