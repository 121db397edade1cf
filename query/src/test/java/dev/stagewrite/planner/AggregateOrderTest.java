package dev.stagewrite.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.engine.CteInliningGuard;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.EngineSettings;
import dev.stagewrite.engine.MemoryPool;
import dev.stagewrite.engine.Optimizers;
import dev.stagewrite.executor.BatchRunner;
import dev.stagewrite.executor.EngineCache;
import dev.stagewrite.executor.JobRunner;
import dev.stagewrite.sql.order.AggregateOrderGuard;
import dev.stagewrite.sql.order.UndividedQueries;
import dev.stagewrite.sql.pipeline.RewritePipeline;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Aggregates that follow the order of their rows, with a spill or with several cores. */
class AggregateOrderTest extends GuardedQueryTestBase {
  private static final long MEMORY_LIMIT_BYTES = 100L << 20;

  @Test
  void keepsTheOrderAfterASpill(@TempDir Path scratchRoot) {
    fixture.addInput(
        "t",
        "SELECT range % 500000 AS k, (range // 500000)::INT AS leg, 'the depot of leg ' || leg AS depot FROM range(1500000)",
        1);
    Job job =
        runSpillingJob(
            scratchRoot,
            "SELECT k, last(leg) AS leg, first(depot) AS depot, string_agg(leg, '>') AS route FROM t GROUP BY k");

    assertThat(queryRows(job.getTable(), "SELECT leg, depot, route, count(*) FROM t GROUP BY ALL"))
        .containsExactly("2|the depot of leg 0|0>1>2|500000");
  }

  /** DuckDB does not export the last states if all their strings have at most 12 bytes. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT k, any_value(leg) AS leg, any_value(depot) AS depot FROM t GROUP BY k",
        "SELECT DISTINCT ON (k) * FROM t"
      })
  void selectsTheFirstRowAfterASpill(String sql, @TempDir Path scratchRoot) {
    fixture.addInput(
        "t",
        "SELECT range % 400000 AS k, (range // 400000)::INT AS leg, if(leg = 0, repeat('x', 100), '') || leg AS depot FROM range(1200000)",
        1);
    assertThat(
            queryRows(
                runSpillingJob(scratchRoot, sql).getTable(),
                "SELECT leg, right(depot, 1), count(*) FROM t GROUP BY ALL"))
        .containsExactly("0|0|400000");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT any_value(COLUMNS(*)) FROM t GROUP BY k",
        "SELECT first(COLUMNS(*)) FROM t GROUP BY k",
        "SELECT DISTINCT ON (k) * FROM t"
      })
  void selectsWideRowsWithinTheMemoryLimit(String sql, @TempDir Path scratchRoot) {
    String columns =
        IntStream.range(0, 50)
            .mapToObj("(k %% 7)::INT AS n%1$d, 'some text value ' || k %% 1000 AS s%1$d"::formatted)
            .collect(Collectors.joining(", "));
    try (Engine engine =
        new Engine(EngineSettings.of(scratchRoot, 1).withMemoryLimitBytes(450L << 20))) {
      String query =
          "WITH t AS (SELECT range %% 100000 AS k, %s FROM range(200000)) SELECT count(*), max(COLUMNS(*)) FROM (%s)"
              .formatted(columns, sql);
      assertThat(engine.query(AggregateOrderGuard.rewriteSql(engine, query), row -> row.getInt(1)))
          .containsExactly(100000);
    }
  }

  @Test
  void concatenatesALargeGroupWithinTheMemoryLimit(@TempDir Path scratchRoot) {
    fixture.addInput(
        "t", "SELECT 1 AS k, chr(97 + (range % 3)::INT) AS code FROM range(15000000)", 1);
    Job job =
        runSpillingJob(
            scratchRoot,
            "SELECT string_agg(code, '') = repeat('abc', 5000000) AS is_ordered FROM t GROUP BY k");
    assertThat(queryRows(job.getTable(), "FROM t")).containsExactly("true");
  }

  @Test
  void pivotKeepsTheOrderAfterASpill(@TempDir Path scratchRoot) {
    try (Engine engine =
        new Engine(EngineSettings.of(scratchRoot, 1).withMemoryLimitBytes(MEMORY_LIMIT_BYTES))) {
      String sql =
          """
          SELECT "1_""last""(leg)", "1_other_leg", count(*) FROM (
            PIVOT (SELECT range % 1500000 AS k, 1 AS kind, range // 1500000 AS leg FROM range(3000000))
            ON kind IN (1) USING last(leg), first(leg) AS other_leg GROUP BY k) GROUP BY ALL
          """;
      assertThat(
              engine.query(
                  AggregateOrderGuard.rewriteSql(engine, sql),
                  row -> List.of(row.getInt(1), row.getInt(2), row.getInt(3))))
          .containsExactly(List.of(1, 0, 1500000));
    }
  }

  private Job runSpillingJob(Path scratchRoot, String sql) {
    Job job = fixture.openJob(fixture.createRequest(sql));
    // With more slots, a batch that exceeds the limit would run again with their memory.
    try (BatchRunner runner =
        new BatchRunner(
            job,
            EngineSettings.of(scratchRoot, 1).withMemoryLimitBytes(MEMORY_LIMIT_BYTES),
            new EngineCache(0, Engine::new),
            new MemoryPool(1))) {
      for (int stageIndex = 0; stageIndex < job.getPlan().stages().size(); stageIndex++) {
        JobRunner.runBatches(runner, JobRunner.resolveBatches(job, stageIndex));
      }
    }
    new Committer(job).commitJob();
    return job;
  }

  @Test
  void localQueryFollowsTheBranchesOfAUnion() {
    fixture.addInput("t", "SELECT range AS id FROM range(3)", 1);
    assertRows(
        "SELECT last(id) AS id FROM (FROM t WHERE id = 0 UNION ALL FROM t WHERE id > 0)", "2");
    assertRows(
        "WITH c AS (FROM t) SELECT list(id)::VARCHAR AS ids FROM (FROM c WHERE id = 0 UNION ALL FROM c WHERE id = 1 UNION ALL FROM c WHERE id = 2) GROUP BY id < 9",
        "[0, 1, 2]");
  }

  @Test
  void orderedUnionKeepsItsFiltersAndNames() {
    fixture.addInput(
        "t", "FROM (VALUES (1, 'size', '12'), (2, 'colour', 'red')) v(id, kind, val)", 1);
    String union = "SELECT kind, val::INT AS n FROM t UNION ALL SELECT kind, id FROM t";
    assertRows("SELECT n FROM (" + union + ") WHERE kind = 'size' LIMIT 1", "12");
    assertRows(
        "WITH u AS (" + union + ") SELECT string_agg(u.n) AS s FROM u WHERE u.kind = 'size'",
        "12,1");
    assertRows(
        "SELECT id + 1 AS m, last(id) AS id FROM (FROM t UNION ALL FROM t) WHERE m = 2 GROUP BY m",
        "2|1");
    assertRows(
        "SELECT upper(val) FROM t UNION ALL SELECT any_value(kind) FROM t UNION SELECT 'a' ORDER BY upper(val)",
        "12",
        "RED",
        "a",
        "size");
    assertRows(
        "SELECT name LIKE '%row_number%' AS is_renamed FROM (UNPIVOT (SELECT (SELECT last(id) FROM (FROM t UNION ALL FROM t))) ON COLUMNS(*))",
        "false");
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      textBlock =
          """
          WITH u AS (SELECT max(id) AS id FROM t GROUP BY id < 0 UNION ALL SELECT 1) SELECT (FROM u LIMIT 1) AS a, (SELECT string_agg(id) FROM u) AS b => 8999|8999,1
          SELECT count(*) AS n FROM (SELECT DISTINCT ON (id % 10) id FROM t) WHERE id > 6 => 3
          WITH RECURSIVE r(n) AS (SELECT min(id) FROM t UNION ALL SELECT DISTINCT ON (n) n + 1 FROM (FROM r UNION ALL FROM r) WHERE n < 3) SELECT count(*) AS n FROM r => 4
          WITH latest AS (SELECT DISTINCT ON (id % 10) id FROM (FROM t ORDER BY id DESC)) SELECT count(*) AS n FROM latest WHERE id < 8993 => 3
          FROM (FROM t ORDER BY id DESC) WHERE id IN (SELECT id FROM t WHERE id % 3 = 0) LIMIT 1 => 8997
          WITH s AS (FROM t WHERE id < 5000 ORDER BY id DESC) SELECT first(id) AS id FROM s WHERE EXISTS (FROM t WHERE t.id = s.id) => 4999
          WITH s AS (SELECT id % 2 AS k, sum(COLUMNS('id'))::BIGINT FROM t GROUP BY ALL ORDER BY id DESC) FROM s WHERE id > (SELECT 0) LIMIT 1 => 1|20250000
          WITH s AS (SELECT *, -id AS id FROM t ORDER BY id) SELECT id FROM s WHERE id >= (SELECT min(id) FROM t) LIMIT 1 => 8999
          SELECT count(*) AS n FROM (SELECT DISTINCT ON (COLUMNS(*)) * FROM (SELECT id % 10 AS k FROM t ORDER BY id) WHERE k >= (SELECT 0)) => 10
          WITH id AS (SELECT id AS n FROM t ORDER BY n DESC) FROM id WHERE n < (SELECT avg(id) FROM t) LIMIT 1 => 4499
          WITH id AS (SELECT id AS n FROM t WHERE t.id < 50 ORDER BY n DESC) FROM id WHERE 10 > (SELECT avg(id) FROM t WHERE t.id <= n) LIMIT 1 => 19
          SELECT sum(x)::INT AS n FROM (SELECT unnest([1, 10, 100]) AS x FROM (FROM t ORDER BY id % 2) WHERE id > (SELECT 3) LIMIT 3) => 111
          SELECT DISTINCT [first(id), last(id)] = list_select(list(id), [1, count(*)]) AS is_aligned FROM (FROM t ORDER BY id % 2) WHERE id >= (SELECT 0) GROUP BY id % 2 => true
          """)
  void optimizersKeepTheSelectedRows(String sql, String expectedRow) {
    fixture.addInput("t", "SELECT range AS id FROM range(9000)", 1);
    assertRows(sql, expectedRow);
  }

  @Test
  void sortedCteKeepsTheInliningThatEndsARecursion(@TempDir Path scratchRoot) {
    try (Engine engine = new Engine(EngineSettings.of(scratchRoot, 1))) {
      String sql =
          """
          WITH RECURSIVE r(n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM r), s AS (FROM range(60) ORDER BY 1)
          FROM (FROM r LIMIT 9) WHERE n IN (FROM s LIMIT 5) OR n + 1 IN (FROM s LIMIT 2) LIMIT 100
          """;
      assertThat(
              CteInliningGuard.enableSafeOptimizers(
                  engine, RewritePipeline.rewriteSql(engine, sql, Map.of()), Optimizers.ALLOWED))
          .contains("cte_inlining");
    }
  }

  /** The states of an aggregate with ORDER BY cannot spill. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "(SELECT list(x) FROM unnest(l) u(x))",
        "(SELECT string_agg(x) FROM unnest(l) u(x))",
        "ARRAY(SELECT unnest(l))"
      })
  void correlatedListHasNoSortedState(String subquery, @TempDir Path scratchRoot) {
    try (Engine engine = new Engine(EngineSettings.of(scratchRoot, 1))) {
      String sql =
          UndividedQueries.restoreOrder(
              engine, "SELECT " + subquery + " AS v FROM (SELECT [2, 1] AS l)", Map.of());
      assertThat(AggregateOrderGuard.rewriteSql(engine, sql))
          .doesNotContainPattern("(list|_agg)\\((CAST\\()?\\w+( AS \\w+\\))? ORDER BY");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '`',
      textBlock =
          """
          WITH d AS (SELECT DISTINCT ON (id) * FROM t) SELECT (SELECT count(*) FROM d) AS n FROM d WHERE id = 1 => 2
          SELECT n FROM (SELECT DISTINCT ON (id) id, count(*) OVER () AS n FROM t) WHERE id = 1 => 2
          SELECT count(*) AS n FROM (SELECT DISTINCT ON (id) * FROM t OFFSET 1) WHERE id = 1 OR kind = 'colour' => 1
          SELECT n FROM (SELECT DISTINCT ON (id) id, 3 - id FROM t) d(n, id) WHERE id = 1 => 2
          SELECT kind FROM (SELECT DISTINCT ON (id) 3 - id AS id, kind FROM t) WHERE id = 1 => colour
          SELECT id FROM (SELECT DISTINCT ON (val) * FROM t) WHERE kind = 'size' AND val = 12 => 1
          SELECT n FROM (SELECT DISTINCT ON (kind) kind, val::INT AS n FROM t) WHERE kind = 'size' => 12
          SELECT n FROM (SELECT DISTINCT ON (1) id AS k, val::INT AS n FROM t) WHERE n > 0 AND k IN (1, 3) => 12
          SELECT id FROM (SELECT DISTINCT ON (k) k, id FROM (SELECT id, val::INT AS k FROM t WHERE kind IN (SELECT kind FROM t WHERE id = 1))) WHERE k = 12 => 1
          SELECT count(*) AS n FROM (SELECT DISTINCT ON (2) unnest({'a': id, 'j': id // 9}), id FROM t) WHERE id = 2 => 0
          SELECT id FROM (SELECT DISTINCT ON (val) val, id FROM t WHERE kind IN (SELECT kind FROM t WHERE id = 1)) WHERE val = 12 => 1
          SELECT count(*) AS n FROM (FROM (SELECT DISTINCT ON (k) k, id FROM (SELECT id // 9 AS k, id FROM t)) WHERE k = 0) WHERE id = 2 => 0
          SELECT count(*) AS n FROM (SELECT DISTINCT ON (id) id, k FROM (SELECT DISTINCT ON (k) k, id FROM (SELECT id // 9 AS k, id FROM t)) WHERE k = 0) WHERE id = 2 => 0
          SELECT count(*) AS n FROM (SELECT DISTINCT ON (id) id // 9 AS id, t.id AS x FROM t) WHERE x = 2 => 0
          """)
  void distinctOnKeepsKeyFiltersAndNames(String sql, String expectedRow) {
    fixture.addInput(
        "t", "FROM (VALUES (1, 'size', '12'), (2, 'colour', 'red')) v(id, kind, val)", 1);
    assertRows(sql, expectedRow);
  }

  @Test
  void distinctOnFilterAffectsOnlyItsReader() {
    String sql =
        """
        WITH d AS (SELECT DISTINCT ON (id) * FROM t)
        SELECT (SELECT count(*) FROM query_table('d')) AS row_count FROM d WHERE id = 1
        """;
    assertThat(
            queryRows(
                publishRows(
                    fixture.createRequest("SELECT range AS id, -range AS price FROM range(3)")),
                sql))
        .containsExactly("3");
  }

  @Test
  void unionByNameSortsByItsKey() {
    fixture.addInput("t", "FROM (VALUES (1, 30), (2, 20), (3, 10)) v(id, price)", 1);
    String sql =
        """
        SELECT 99 AS price, 9 AS id UNION ALL BY NAME SELECT DISTINCT ON (t.id) t.id, t.price FROM t
        ORDER BY %s LIMIT 1
        """;
    assertRows(sql.formatted("id"), "30|1");
    assertRows(sql.formatted("t.id"), "30|1");
    assertRows(sql.formatted("t.price, t.id DESC"), "10|3");
  }

  @Test
  void keepsTheSignOfZero() {
    fixture.addInput("t", "SELECT 1 AS k, round(-0.2::DOUBLE) AS x", 1);
    assertRows(
        "SELECT first(x) AS a, last(x) AS b, any_value(x) AS c FROM t GROUP BY k",
        "-0.0|-0.0|-0.0");
    assertRows("SELECT DISTINCT ON (k) x FROM t", "-0.0");
  }

  @Test
  void localQueryFollowsASortedSubquery() {
    Table table = publishRows(fixture.createRequest("SELECT range AS id FROM range(1000000)"));
    assertThat(
            queryRows(
                table,
                "SELECT min(a), max(b) FROM (SELECT first(id) AS a, last(id) AS b FROM (FROM t ORDER BY id DESC) GROUP BY id % 100)"))
        .containsExactly("999900|99");
    assertThat(queryRows(table, "SELECT first(id), last(id) FROM (FROM t ORDER BY id DESC)"))
        .containsExactly("999999|0");
    assertThat(
            queryRows(
                table,
                "SELECT min(id) FROM (FROM (FROM t ORDER BY id DESC) WHERE id IN (SELECT id FROM t WHERE id % 3 = 0) LIMIT 10)"))
        .containsExactly("999972");
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '`',
      textBlock =
          """
          SELECT first(v), last(v), last(v) FILTER (id < 2), first(v) FILTER (id > 5), typeof(v.last()) FROM t GROUP BY k => 0|null|1|null|TINYINT
          SELECT list(v)::VARCHAR, list(s)::VARCHAR, (list(v) FILTER (id > 5)) IS NULL FROM t GROUP BY k => [0, 1, NULL]|[{'a': 0}, NULL, {'a': 2}]|true
          SELECT string_agg(v), string_agg(id, '') FILTER (id > 0), string_agg(v, '>') FILTER (id = 2) FROM t GROUP BY k => 0,1|12|null
          SELECT json_group_array(v)::VARCHAR, json_group_object(id, s)::VARCHAR FROM t GROUP BY k => [0,1,null]|{"0":{"a":0},"1":null,"2":{"a":2}}
          SELECT k, last(COLUMNS('id|v')) FROM t GROUP BY ALL HAVING first(id) = 0 ORDER BY last(id) => 7|2|null
          SELECT any_value(nullif(v, 0)), any_value(v) FILTER (id > 1), (any_value(s) FILTER (id > 0))::VARCHAR, typeof(v.any_value()) FROM t GROUP BY k => 1|null|{'a': 2}|TINYINT
          SELECT first(s) FILTER (id > 0) IS NULL, last(s) FILTER (id < 2) IS NULL, last(s)::VARCHAR FROM t GROUP BY k => true|true|{'a': 2}
          SELECT DISTINCT ON (1) k, id, s::VARCHAR FROM t WHERE id > 0 LIMIT 1 => 7|1|null
          SELECT DISTINCT ON (k) max(id) AS m, k FROM t GROUP BY ALL => 2|7
          SELECT id, (SELECT DISTINCT ON (k) i.id FROM t i WHERE i.id = o.id ORDER BY k) FROM t o WHERE id = 1 => 1|1
          SELECT string_agg(v, NULL) FROM t GROUP BY k => null
          SELECT string_agg(v) FROM t WHERE id > 5 GROUP BY ROLLUP (k) => null
          SELECT string_agg(v) FROM t GROUP BY id HAVING id = 1 OR id > 5 => 1
          SELECT "7" FROM (PIVOT (SELECT k, id FROM t) ON k IN (7) USING last(id) + 1) => 3
          SELECT "7_a", "7_b"::VARCHAR FROM (PIVOT (SELECT k, id FROM t) ON k IN (7) USING string_agg(id, '>') AS a, list(id) AS b) => 0>1>2|[0, 1, 2]
          SELECT (list(id) FILTER (random() < 2))::VARCHAR FROM t GROUP BY k => [0, 1, 2]
          SELECT id, (SELECT last(id ORDER BY id) FROM t i WHERE i.id = o.id GROUP BY k) FROM t o WHERE id = 1 => 1|1
          SELECT \"""last""(id)" FROM (SELECT last(id) FROM t GROUP BY ROLLUP (k) HAVING k IS NULL) => 2
          """)
  void keepsNullsTypesAndNames(String sql, String expectedRow) {
    fixture.addInput(
        "t",
        "SELECT range AS id, 7 AS k, nullif(id, 2) AS w, CASE WHEN id <> 1 THEN {'a': id} END AS s FROM range(3)",
        1);
    assertRows(
        sql.replace("FROM t", "FROM (SELECT id, k, w::TINYINT AS v, s FROM t)"), expectedRow);
  }
}
