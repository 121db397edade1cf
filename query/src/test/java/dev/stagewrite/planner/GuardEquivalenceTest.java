package dev.stagewrite.planner;

import java.nio.file.Path;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Guards neither refuse nor change ordinary queries that DuckDB computes correctly. */
class GuardEquivalenceTest {
  private static final String CTE =
      "WITH RECURSIVE u AS (SELECT *, to_minutes(id * 700) + to_days(1) AS i FROM t) ";
  private static QueryFixture fixture;

  @BeforeAll
  static void createInputs(@TempDir Path directory) throws SQLException {
    fixture = new QueryFixture(directory);
    fixture.addInput(
        "t",
        "SELECT range AS id, id % 3 AS k, TIMESTAMPTZ '2027-03-01' + to_hours(id) AS ts, ts::VARCHAR AS text, (id / 4)::VARCHAR AS price FROM range(30)",
        2);
  }

  @AfterAll
  static void closeFixture() throws SQLException {
    fixture.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT ts + i + i - i, ts + id * INTERVAL '1 day', ts + -INTERVAL 1 DAY, ts + INTERVAL (id) HOUR, ts + NULL::INTERVAL, ts - INTERVAL '1.5 days', ts + (ts - ts) FROM u",
        "SELECT ts + i AS e, e + i AS f, count(*) FROM u GROUP BY ALL HAVING max(ts + i) >= e ORDER BY ts + i",
        "SELECT k, max(ts + i), max(u.ts + u.i) + INTERVAL 1 DAY FROM u GROUP BY k HAVING max(ts + i) > min(ts) ORDER BY max(ts + i)",
        "SELECT ts + i AS e, max(e), max(ts + i), max((ts + i)) AS again FROM u GROUP BY e",
        "SELECT id, max(ts + i) OVER w, min(ts + i) OVER w FROM u WINDOW w AS (PARTITION BY (ts + i)::DATE ORDER BY ts + i) QUALIFY max(ts + i) OVER w IS NOT NULL",
        "SELECT a.id, b.id AS other FROM u a JOIN u b ON b.ts BETWEEN a.ts AND a.ts + a.i WHERE a.ts + a.i BETWEEN a.ts AND b.ts + b.i",
        "SELECT id, (SELECT count(*) FROM t WHERE t.ts < u.ts + u.i) FROM u",
        "SELECT COLUMNS('^ts$') + i, nullif(ts + i, ts), CASE ts + i WHEN ts THEN 1 ELSE 2 END, ts + i IN (ts, ts + i) FROM u",
        "SELECT DISTINCT ON ((ts + i)::DATE) id FROM u ORDER BY (ts + i)::DATE, ts + i",
        ", r(ts, n) AS (SELECT min(ts), 1 FROM t UNION ALL SELECT ts + n * INTERVAL '1 day 1 hour', n + 1 FROM r WHERE n < 4) FROM r",
        "FROM range(TIMESTAMPTZ '2027-01-01', TIMESTAMPTZ '2027-01-01' + INTERVAL '2 days 3 hours', INTERVAL 1 DAY)",
        "FROM (SELECT k, ts, i FROM u) PIVOT (max(ts + i) FOR k IN (0, 1))",
        "SELECT id FROM t WHERE ts > TIMESTAMPTZ '2027-03-03' - INTERVAL '1 day 2 hours' AND ts < now() + INTERVAL '99 years 1 hour'",
        "SELECT epoch(least(i, INTERVAL 9999 DAY, NULL)), epoch(greatest(i, i)), epoch(i.least(i)), least(id, k) FROM u",
        "SELECT text::TIMESTAMPTZ, TRY_CAST(price AS TIMESTAMPTZ), ts = text, price::DECIMAL(9, 2), (price || '0')::DECIMAL(9, 2) + 1, count(*) FROM t GROUP BY ALL",
        "SELECT price::DECIMAL(9, 2), sum(price::DECIMAL(9, 2)), sum(price::DECIMAL(9, 2)) + 1 FROM t GROUP BY price::DECIMAL(9, 2)",
        "SELECT price::DECIMAL(9, 2)::VARCHAR::DECIMAL(9, 1), (ts AT TIME ZONE if(k = 0, 'UTC', 'Asia/Tokyo')) FROM t",
        "SELECT id, count(*) FILTER (k = 0) OVER w, count() FILTER (k = 1) OVER w FROM t WINDOW w AS (ORDER BY id)",
        "SELECT 'all' AS label, k, count(*), grouping(k) FROM t GROUP BY ROLLUP (label, k)",
        "SELECT k, count(b.*) FROM t LEFT JOIN (SELECT id AS other FROM t WHERE id < 5) b ON other = id GROUP BY k HAVING count(b.*) > 0 ORDER BY count(b.*)",
        "SELECT id FROM t WHERE id IN (SELECT k FROM t) AND k IN (0, 1) AND id NOT IN ((SELECT 7), 8) AND regexp_matches(text, '(?i)2027|x')",
        "SELECT id, x FROM t, unnest((SELECT list(k ORDER BY k) FROM t s WHERE s.id = t.id)) v(x)"
      })
  void keepsTheRows(String sql) {
    fixture.runAndCompare(fixture.createRequest(CTE + sql), 1);
  }
}
