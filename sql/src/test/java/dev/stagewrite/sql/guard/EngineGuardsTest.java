package dev.stagewrite.sql.guard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.argumentSet;

import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.EngineSettings;
import dev.stagewrite.engine.Optimizers;
import dev.stagewrite.engine.PhysicalSettings;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.engine.type.SqlType;
import dev.stagewrite.sql.pipeline.RewritePipeline;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Expected rows are written out, because DuckDB without its optimizer shares most defects. */
class EngineGuardsTest {
  private static final String OBSOLETE_MESSAGE = "DuckDB is right without this guard; delete it";
  private static final String RANGE_TABLES =
      """
      CREATE TABLE parcels AS SELECT range AS id, range % 2000 AS grams, nullif(range % 5, 0) AS zone FROM range(4000);
      CREATE TABLE bands AS SELECT range AS band, range AS low, range + 1 AS high FROM range(2000)
      """;
  private static final String OVERLAPPING_TABLES =
      """
      CREATE TABLE l AS SELECT range AS id, range % 50 AS y, range % 3 AS k FROM range(1500);
      CREATE TABLE r AS SELECT range AS id, range % 7 - 5 AS low, range % 11 + 45 AS high, range % 3 AS k FROM range(1500)
      """;
  private static final String REPEATED_HOUR_TABLE =
      "CREATE TABLE scans AS SELECT TIMESTAMPTZ '2026-10-25 00:00:30Z' + to_minutes(range) AS t FROM range(120)";

  @TempDir private Path directory;

  static List<Arguments> listDefects() {
    return List.of(
        argumentSet(
            "ASOF FULL JOIN",
            "UTC",
            """
            CREATE TABLE s AS SELECT range % 40 AS lane, range % 150 AS day FROM range(60000);
            CREATE TABLE r AS SELECT range % 60 AS lane, range // 60 * 30 AS day, range AS rate FROM range(300)
            """,
            "SELECT count(DISTINCT rate) FROM s ASOF FULL JOIN r ON s.lane = r.lane AND s.day >= r.day",
            "300"),
        argumentSet(
            "last() with ROLLUP",
            "UTC",
            "CREATE TABLE t AS SELECT range AS id, range % 3 AS k FROM range(12)",
            "SELECT last(id) FROM t GROUP BY ROLLUP (k) HAVING k IS NULL",
            "11"),
        argumentSet(
            "DISTINCT unnest",
            "UTC",
            "CREATE TABLE t AS SELECT {'origin': range % 3, 'destination': range % 5} AS route FROM range(100)",
            "SELECT count(*) FROM (SELECT DISTINCT unnest(route) FROM t)",
            "15"),
        argumentSet(
            "NULL in a range semi-join",
            "UTC",
            RANGE_TABLES,
            "SELECT count(*), count(zone) FROM parcels SEMI JOIN bands ON grams >= low AND grams < high AND id + band > 100",
            "3949|3160"),
        argumentSet(
            "range anti-join with a third comparison",
            "UTC",
            OVERLAPPING_TABLES,
            "SELECT count(*) FROM l ANTI JOIN r ON y BETWEEN low AND high AND l.k <> r.k AND (l.id + r.id) % 2 = 0",
            "0"),
        argumentSet(
            "date_trunc in a repeated hour",
            "Europe/Berlin",
            REPEATED_HOUR_TABLE,
            "SELECT count(*), count(DISTINCT date_trunc('minute', t)), max(t - date_trunc('minute', t)) FROM scans GROUP BY date_trunc('hour', t)",
            "60|60|00:00:30 60|60|00:00:30"),
        argumentSet(
            "date_diff in a repeated hour",
            "Europe/Berlin",
            REPEATED_HOUR_TABLE,
            "SELECT date_diff('hour', min(t), max(t)) FROM scans",
            "1"),
        argumentSet(
            "date_diff from a skipped midnight",
            "America/Sao_Paulo",
            "CREATE TABLE t AS SELECT TIMESTAMPTZ '2015-10-18 09:00:00' AS t",
            "SELECT date_diff('day', t, '2015-10-20 09:00:00') FROM t",
            "2"),
        argumentSet(
            "filter on a day of 25 hours",
            "America/New_York",
            "CREATE TABLE t AS SELECT TIMESTAMPTZ '2021-11-07 23:10:00' + to_minutes(range) AS t FROM range(40)",
            "SELECT count(*) FROM t WHERE t::DATE = DATE '2021-11-07'",
            "40"),
        argumentSet(
            "filter on the hour of a date",
            "UTC",
            "CREATE TABLE t AS SELECT DATE '2027-01-04' + range::INTEGER AS day FROM range(3)",
            "SELECT count(*) FROM t WHERE date_trunc('hour', day) = TIMESTAMP '2027-01-05'",
            "1"),
        argumentSet(
            "interval with mixed signs",
            "UTC",
            "CREATE TABLE t AS SELECT TIMESTAMPTZ '2027-03-01' AS t",
            "SELECT day(t + (INTERVAL 1 MONTH - INTERVAL 1 SECOND)), day(t + INTERVAL '1 month -1 second') FROM t",
            "31|31"),
        argumentSet(
            "arg_max_nulls_last of several states",
            "UTC",
            "CREATE TABLE a AS SELECT NULL::INTEGER AS k, 1 AS v; CREATE TABLE b AS FROM (VALUES (-5, 2), (-1, 3))",
            "SELECT arg_max_nulls_last(v, k) FILTER (v < 3) FROM (FROM a UNION ALL FROM b)",
            "2"),
        argumentSet(
            "top-1 over a join with a window",
            "UTC",
            "CREATE TABLE a AS SELECT range AS k FROM range(2); CREATE TABLE b AS SELECT k, range AS x FROM a, range(3)",
            """
            SELECT b.k, b.x, w.n FROM b JOIN (SELECT k, row_number() OVER (ORDER BY k) AS n FROM a) w ON w.k = b.k
            QUALIFY row_number() OVER (PARTITION BY b.k ORDER BY b.x) = 1 ORDER BY ALL
            """,
            "0|0|1 1|0|2"),
        argumentSet(
            "top-N over unnest",
            "UTC",
            "CREATE TABLE t AS SELECT range AS id, CASE WHEN range > 130000 THEN [7] END AS items FROM range(140000)",
            "SELECT id, unnest(items) FROM t ORDER BY id LIMIT 1",
            "130001|7"));
  }

  private Engine openEngine(String timeZone) {
    return new Engine(EngineSettings.of(directory, 1).withTimeZone(timeZone));
  }

  private static String queryRows(Engine engine, String sql) {
    return String.join(
        " ",
        engine.query(
            "SELECT concat_ws('|', *COLUMNS(*)) FROM (SELECT COLUMNS(*)::VARCHAR FROM ("
                + sql
                + "))",
            row -> row.getString(1)));
  }

  private static String queryGuardedRows(Engine engine, String sql) {
    String guardedSql = RewritePipeline.rewriteSql(engine, sql, Map.of());
    assertThat(engine.describeQuery(guardedSql)).isEqualTo(engine.describeQuery(sql));
    PhysicalSettings.chooseSettings(engine, guardedSql, Optimizers.ALLOWED).applySettings(engine);
    return queryRows(engine, guardedSql);
  }

  @ParameterizedTest
  @MethodSource("listDefects")
  void avoidsDefect(String timeZone, String setupSql, String sql, String expectedRows) {
    try (Engine engine = openEngine(timeZone)) {
      engine.execute(setupSql);
      engine.enableOnlyOptimizers(
          Set.copyOf(engine.query("FROM duckdb_optimizers()", row -> row.getString(1))));
      String unguardedRows = queryRows(engine, sql);
      assertThat(queryGuardedRows(engine, sql)).as(sql).isEqualTo(expectedRows);
      assertThat(unguardedRows).as(OBSOLETE_MESSAGE + ": " + sql).isNotEqualTo(expectedRows);
    }
  }

  /** The mean of 40 uniform values is over seven standard deviations above the bound. */
  @Test
  void samplesOneRowUniformly() {
    String samples =
        String.join(" UNION ALL ", Collections.nCopies(40, "(FROM t USING SAMPLE 1 ROWS)"));
    avoidsDefect(
        "UTC",
        "CREATE TABLE t AS SELECT range AS n FROM range(200000)",
        "SELECT avg(n) > 30000 FROM (" + samples + ")",
        "true");
  }

  @Test
  void filtersTheNamedFieldOfAnInnerStruct() {
    try (Engine engine = openEngine("UTC")) {
      String path = Sql.quoteLiteral(engine.getDirectory().resolve("nested.parquet"));
      engine.execute(
          "COPY (SELECT range AS id, {'a': 1, 'b': {'x': CASE WHEN range % 2 = 0 THEN [7] END, 'y': nullif(range % 2, 0)}} AS s FROM range(4)) TO "
              + path);
      String sql =
          "SELECT id, s.b FROM (SELECT id, %s AS s FROM read_parquet(%s)) WHERE id > 1 AND s.b.x IS NOT NULL";
      SqlType type = SqlType.parse("STRUCT(a INTEGER, b STRUCT(x BIGINT, y BIGINT))");
      String expectedRows = "2|{'x': [7], 'y': NULL}";
      assertThat(queryRows(engine, sql.formatted(Sql.guardParquetColumn("s", type), path)))
          .isEqualTo(expectedRows);
      assertThat(queryRows(engine, sql.formatted("s", path)))
          .as(OBSOLETE_MESSAGE)
          .isNotEqualTo(expectedRows);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "instant IN (SELECT day FROM t)",
        "(day, instant) IN (SELECT day, day::TIMESTAMP FROM t)",
        "instant <= ALL (SELECT day FROM t u WHERE u.id = t.id)",
        "id IN (SELECT id FROM t WHERE instant IN (SELECT day FROM t)) AND day IN (SELECT day FROM t)"
      })
  void castsSubqueryColumnsInTheSessionTimeZone(String condition) {
    try (Engine engine = openEngine("America/New_York")) {
      engine.execute(
          "CREATE TABLE t AS SELECT 1 AS id, DATE '2027-01-04' AS day, day::TIMESTAMPTZ AS instant");
      String sql = "SELECT " + condition + " FROM t";
      String guardedSql =
          RewritePipeline.rewriteSql(engine, sql, Map.of("t", engine.describeQuery("FROM t")));

      assertThat(queryRows(engine, guardedSql)).isEqualTo("true");
      assertThat(engine.describeQuery(guardedSql)).isEqualTo(engine.describeQuery(sql));
      assertThat(queryRows(engine, sql)).as(OBSOLETE_MESSAGE).isEqualTo("false");
    }
  }

  private void assertRefused(String sql, String expectedRows, String expectedMessage) {
    try (Engine engine = openEngine("UTC")) {
      assertThat(queryRows(engine, sql)).as(OBSOLETE_MESSAGE).isNotEqualTo(expectedRows);
      assertThatThrownBy(() -> RewritePipeline.rewriteSql(engine, sql, Map.of()))
          .hasMessageContaining(expectedMessage);
    }
  }

  @Test
  void refusesConstructsThatNeedNameResolution() {
    assertRefused(
        "SELECT range % 2 AS parity, count(*) FROM range(5) GROUP BY 1, parity HAVING parity = 0",
        "0|3", "'parity' by its position and by its alias");
    assertRefused(
        "SELECT COLUMNS(lambda name: name IN ('id', 'a')) FROM (SELECT 1 AS id, 2 AS a) FULL JOIN (SELECT 1 AS id, 3 AS b) USING (id)",
        "1|2",
        "FULL JOIN with USING");
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTC", "Asia/Kolkata"})
  void keepsNamesTypesAndValuesWhereDuckDbIsRight(String timeZone) {
    try (Engine engine = openEngine(timeZone)) {
      engine.execute(
          """
          CREATE TABLE t AS SELECT range AS id, TIMESTAMP '1969-12-30 01:02:03.5' + to_minutes(range * 997) AS ts,
            ts::TIMESTAMPTZ AS tz, ts::DATE AS d, ts::TIMESTAMP_NS AS ns, ts::TIME AS tm,
            to_seconds(range * 5000 - 9000) AS i, [1, 1, range] AS l FROM range(6)
          """);
      for (String sql :
          List.of(
              "SELECT date_trunc('hour', ts), date_trunc('HOUR', tz), date_trunc('h', d), date_trunc('minute', ns), date_trunc('hour', i) FROM t",
              "SELECT date_trunc('second', COLUMNS('ts|tz|ns')), date_trunc('hour', NULL::DATE) FROM t",
              "SELECT date_trunc('hour', tz), count(*) FROM t GROUP BY date_trunc('hour', tz) ORDER BY date_trunc('hour', tz)",
              "SELECT date_diff('hour', ts, '1970-01-05'), date_diff('hour', d, tz), date_diff('hour', tm, TIME '12:30:00'), date_diff('day', ns, d + 3), date_diff('week', tz, DATE '1970-03-01') FROM t",
              "SELECT * REPLACE (tz::DATE AS tz), TRY_CAST(id::VARCHAR AS DATE) FROM t",
              "SELECT d + INTERVAL '1 month 2 hours', ts - INTERVAL '1 day -3 seconds', i + (INTERVAL 1 DAY - INTERVAL 1 HOUR), tm + INTERVAL '1 hour 5 minutes' FROM t",
              "WITH u AS (FROM t) SELECT DISTINCT u.id, id % 2, -id AS negated, unnest(l) AS item FROM u ORDER BY id % 2, -id, u.id, item LIMIT 7",
              "SELECT *, b.*, t.* FROM t ASOF RIGHT JOIN (SELECT id * 2 AS k FROM t) b ON id >= k ORDER BY ALL",
              "SELECT id FROM t a WHERE EXISTS (FROM t b WHERE a.ts BETWEEN b.d AND b.ts AND a.id + b.id > 3) ORDER BY id")) {
        String expectedRows = queryRows(engine, sql);
        assertThat(queryGuardedRows(engine, sql)).as(sql).isEqualTo(expectedRows);
      }
      String plainSql = "select /* unchanged */ id from t";
      assertThat(RewritePipeline.rewriteSql(engine, plainSql, Map.of())).isEqualTo(plainSql);
    }
  }
}
