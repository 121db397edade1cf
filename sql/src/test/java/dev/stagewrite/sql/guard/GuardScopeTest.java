package dev.stagewrite.sql.guard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.EngineSettings;
import dev.stagewrite.sql.pipeline.RewritePipeline;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A guard must neither change nor refuse a query that only resembles its defect. */
class GuardScopeTest {
  @TempDir private Path directory;

  private Engine openEngine() {
    Engine engine = new Engine(EngineSettings.of(directory, 1).withTimeZone("UTC"));
    engine.execute(
        """
        CREATE TABLE o AS SELECT range % 5 AS id, 'r' || range % 3 AS region, DATE '2027-03-01' + range::INT AS day,
          (range % 5 + 0.25)::VARCHAR AS fee, '2027-03-05 10:00:00Z' AS created, {'fee': range * 0.5} AS detail,
          to_hours(range) AS delay, json_object('at', created, 'fee', fee, 'count', 1e3, 'flag', true) AS payload FROM range(20);
        CREATE TABLE c AS SELECT range AS id, 'r' || range % 2 AS region, range * 1.5 AS fee,
          to_json('2027-03-05 10:00:00Z') AS created FROM range(5)
        """);
    return engine;
  }

  private static List<String> queryRows(Engine engine, String sql) {
    return engine.query(
        "SELECT q::VARCHAR FROM (" + sql + ") q ORDER BY 1", row -> row.getString(1));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT TRY_CAST(payload->'at' AS TIMESTAMPTZ), json_extract(payload, '$.at')::TIMESTAMPTZ FROM o",
        "SELECT TRY_CAST(payload->'fee' AS DECIMAL(9, 2)), (payload->'count')::DECIMAL(9, 2), TRY_CAST(payload->'flag' AS DECIMAL(9, 2)) FROM o",
        "SELECT TRY_CAST(o.created AS TIMESTAMPTZ) AS a, TRY_CAST(c.created AS TIMESTAMPTZ) AS b FROM o JOIN c USING (id) GROUP BY TRY_CAST(o.created AS TIMESTAMPTZ), TRY_CAST(c.created AS TIMESTAMPTZ)",
        "SELECT TRY_CAST(j AS DECIMAL(9, 2)) FROM (VALUES ('null'::JSON), (NULL), ('false'), ('\"none\"'), ('{\"e\": 1}'), ('1e30'), ('\"2e1\"')) v(j)",
        "SELECT fee::DECIMAL(9, 2) * count(*) FROM o GROUP BY fee::DECIMAL(9, 2)",
        "SELECT o.fee::NUMERIC(9, 2) * count(*), fee::dec(9, 2) FROM o GROUP BY CAST(FEE AS decimal(9, 2))",
        "SELECT fee::DECIMAL(9, 2) AS price, count(*) FROM o GROUP BY 1 HAVING fee::DECIMAL(9, 2) > 3",
        "SELECT fee::DECIMAL(9, 2) AS price, count(*) FROM o GROUP BY price HAVING fee::DECIMAL(9, 2) > 3",
        "SELECT fee::DECIMAL(9, 2) AS price, count(*) FROM o GROUP BY ALL HAVING fee::DECIMAL(9, 2) > 3",
        "SELECT fee::DECIMAL(9, 2) AS price, count(*) FROM o WHERE price > 1 GROUP BY fee::DECIMAL(9, 2) ORDER BY fee::DECIMAL(9, 2) * 1e0",
        "SELECT fee, coalesce(fee::DECIMAL(9, 2), 0), count(*) FROM o GROUP BY GROUPING SETS ((fee), (fee::DECIMAL(9, 2)))",
        "SELECT created::timestamptz, concat(created::TIMESTAMPTZ, 'x') FROM o GROUP BY created::TIMESTAMPTZ",
        "SELECT concat(least(delay, INTERVAL 3 HOUR), 'x') FROM o GROUP BY least(delay, INTERVAL 3 HOUR) HAVING least(delay, INTERVAL 3 HOUR) > INTERVAL 1 HOUR",
        "SELECT o.fee::DECIMAL(9, 2) AS a, c.fee::DECIMAL(9, 2) AS b FROM o JOIN c USING (id) GROUP BY o.fee::DECIMAL(9, 2), c.fee::DECIMAL(9, 2)",
        "SELECT fee::DECIMAL(9, 2) AS a, detail.fee::DECIMAL(9, 2) AS b FROM o GROUP BY fee::DECIMAL(9, 2), detail.fee::DECIMAL(9, 2)",
        "SELECT o.region AS a, c.region AS b, count(*) FROM o JOIN c USING (id) GROUP BY ROLLUP (1, c.region)",
        "SELECT c.id, d.day FROM c, (SELECT unnest(generate_series(min(day), max(day), INTERVAL 1 DAY)) AS day FROM o) d WHERE NOT EXISTS (FROM o WHERE o.id = c.id AND o.day = d.day)",
        "SELECT n, d.day FROM c, unnest([c.id, 7]) u(n), (SELECT unnest(generate_series(min(day), max(day), INTERVAL 1 DAY)) AS day FROM o) d",
        "WITH RECURSIVE r(n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM r WHERE EXISTS (FROM o WHERE id = n LIMIT 1)) FROM r UNION ALL SELECT id FROM c",
        "WITH RECURSIVE r(n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM r WHERE n < (SELECT 3 FROM o LIMIT 1)) FROM r UNION ALL SELECT id FROM c"
      })
  void keepsCorrectRows(String sql) {
    try (Engine engine = openEngine()) {
      assertThat(queryRows(engine, RewritePipeline.rewriteSql(engine, sql, Map.of())))
          .as(sql)
          .isEqualTo(queryRows(engine, sql));
    }
  }

  @Test
  void roundsExponentsInJson() {
    try (Engine engine = openEngine()) {
      String sql =
          "SELECT fee::DECIMAL(4, 2) AS fee FROM (VALUES (to_json('1.2346e1')), ('1.2346e1'::JSON)) v(fee)";
      assertThat(queryRows(engine, RewritePipeline.rewriteSql(engine, sql, Map.of())))
          .containsExactly("{'fee': 12.35}", "{'fee': 12.35}");
    }
  }

  @Test
  void parsesAllInListsInOneVariant() {
    try (Engine engine = openEngine()) {
      String sql =
          "SELECT "
              + "id IN (1, 2), ".repeat(400)
              + "id IN (SELECT 1), id IN ((SELECT 1) UNION (SELECT 2)) FROM c";
      assertThat(ParserRefusals.parseMarkedLists(engine, sql).count()).isEqualTo(1);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      textBlock =
          """
          SELECT (SELECT unnest([count(*)]) FROM o WHERE o.id = c.id + 3) FROM c => beside an aggregate
          FROM c, LATERAL (SELECT unnest([sum(o.id), 1]) FROM o WHERE o.id > c.id) => beside an aggregate
          WITH RECURSIVE u AS (FROM (SELECT 1 AS k UNION ALL SELECT 2)), r(n) AS (SELECT 0 UNION ALL (SELECT n + k FROM r, u WHERE n < 3 LIMIT 1)) FROM r => put ORDER BY before
          WITH RECURSIVE u AS (SELECT 1 AS k UNION ALL SELECT 2), r(n) AS (SELECT 0 UNION ALL (SELECT n + k FROM r, u WHERE n < 3 LIMIT 1)) FROM r => put ORDER BY before
          SELECT ends_with(region COLLATE nocase, 'R1') FROM o => Apply lower()
          SELECT list(DISTINCT region COLLATE nocase) FROM o => SELECT DISTINCT
          SELECT sum(id::UHUGEINT) FROM o => Cast them to HUGEINT
          SELECT id IN (1, 2), true IN (id IN (SELECT 1)), id IN ((SELECT 1) UNION (SELECT 2)) FROM c => misreads
          SELECT id IN (1, 2), true IN (id IN ((SELECT 1))) FROM c => misreads
          """)
  void refusesDefect(String sql, String expectedMessage) {
    try (Engine engine = openEngine()) {
      assertThatThrownBy(() -> RewritePipeline.rewriteSql(engine, sql, Map.of()))
          .hasMessageContaining(expectedMessage);
    }
  }
}
