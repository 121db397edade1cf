package dev.stagewrite.sql.guard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.engine.Column;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.EngineSettings;
import dev.stagewrite.sql.pipeline.RewritePipeline;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OperandTypeGuardsTest {
  @TempDir private Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '`',
      textBlock =
          """
          SELECT DISTINCT COLUMNS('^[zn]$')::TIMESTAMP FROM e => 2026-12-31 23:59:59.999999|2027-01-01 04:59:59.999999
          SELECT DISTINCT hour(z_at), hour(n_at) FROM (SELECT COLUMNS('^([zn])$')::TIMESTAMP AS "\\1_at" FROM e) => 23|4
          SELECT count(*) FROM e WHERE COLUMNS(['z', 'n'])::TIMESTAMP < '2027-01-01' => 0
          SELECT COLUMNS(['id', 'fee'])::DECIMAL(4, 2) FROM e => 1.00|12.35;2.00|12.35
          SELECT sum(COLUMNS(['id', 'fee'])::DECIMAL(4, 2)) FROM e => 3.00|24.70
          SELECT DISTINCT n - DATE '2027-01-01' FROM e => 04:59:59.999999
          SELECT n - DATE '2027-01-01', count(*) FROM e GROUP BY n - DATE '2027-01-01' => 04:59:59.999999|2
          SELECT DISTINCT n.subtract(DATE '2027-01-01'), epoch_ns(n) % 1000 FROM e => 04:59:59.999999|999
          SELECT id, day(ts.date_add(term)), day(e.ts.date_add(term)) FROM e => 1|1|1;2|31|31
          SELECT id, (SELECT max(day(ts + term + to_days(x::INT))) FROM range(1) r(x)) FROM e => 1|1;2|31
          SELECT * FROM (SELECT id, term FROM e) o WHERE EXISTS (SELECT * FROM range(2) WHERE range = day(DATE '2027-01-01' + o.term)) => 1|1 month
          SELECT id, l.term FROM e, LATERAL (SELECT e.term) l => 1|1 month;2|30 days
          SELECT id, (SELECT count(*) FROM e i WHERE i.ts + i.term > i.ts + o.term) FROM e o, range(1) => 1|0;2|1
          SELECT id, (SELECT count(*) FROM e i WHERE i.term = o.term) FROM e o => 1|2;2|2
          SELECT id, day(max(d)) FROM e, unnest(generate_series(ts, ts + INTERVAL 40 DAY, term)) u(d) GROUP BY id => 1|1;2|31
          SELECT id, day(max(d)) FROM e, generate_series(ts, ts + INTERVAL 40 DAY, term) u(d) GROUP BY id => 1|1;2|31
          SELECT id, v FROM e, unnest([term]) u(v) => 1|1 month;2|30 days
          SELECT id, v FROM (SELECT id, [term] AS terms FROM e), unnest(terms) u(v) => 1|1 month;2|30 days
          SELECT id, day(v) FROM e, unnest([ts + term]) u(v) => 1|1;2|31
          SELECT id, (SELECT x AS term FROM (SELECT range AS x, -range AS term FROM range(3)) WHERE ts + e.term > ts ORDER BY term LIMIT 1) FROM e => 1|0;2|0
          SELECT id, (SELECT count(*) FROM (SELECT DISTINCT ON (term) 0 AS term FROM range(3) r(term) WHERE ts + e.term > ts ORDER BY term)) FROM e => 1|1;2|1
          SELECT id, (SELECT max(term) FROM range(3) r(term)), (SELECT count(*) FROM e i WHERE i.term = o.term) FROM e o GROUP BY id, term => 1|2|2;2|2|2
          SELECT id, (SELECT list_transform([1], lambda term: term + 1)[1] + day(ts + e.term)) FROM e => 1|3;2|33
          SELECT id, (SELECT day(ts + term) FROM range(3) GROUP BY day(ts + term)) FROM e => 1|1;2|31
          SELECT term AS duration, (SELECT day(ts + duration)) FROM e => 1 month|1;30 days|31
          SELECT (SELECT term.to_json()) FROM e => "1 month";"30 days"
          SELECT id, day(l."(ts + term)") FROM e, LATERAL (SELECT ts + term) l => 1|1;2|31
          SELECT COLUMNS(* REPLACE (id * 2 AS ID))::DECIMAL(4, 2) FROM (SELECT id, fee FROM e) => 2.00|12.35;4.00|12.35
          SELECT id FROM (SELECT id, fee FROM e) WHERE COLUMNS(* REPLACE (id - 1 AS id))::DECIMAL(4, 2) > 0 => 2
          SELECT COLUMNS(* RENAME (id AS fee, fee AS id))::DECIMAL(4, 2) FROM (SELECT id, fee FROM e) => 1.00|12.35;2.00|12.35
          SELECT DISTINCT m.year(), o.m.last_day(), o.s.m.year() FROM (SELECT n - INTERVAL 5 HOUR AS m, {'m': m} AS s, n AS x FROM e) o => 2026|2026-12-31|2026
          SELECT n.hour() + count(*) FROM e GROUP BY hour(n) => 6
          SELECT "n.age(n)" FROM (SELECT n.age(n) FROM e GROUP BY n) => 00:00:00
          SELECT DISTINCT hour(date_trunc('minute', date_trunc('second', date_trunc('second', date_trunc('second', n::TIMESTAMP))))) FROM e => 4
          SELECT DISTINCT hour(coalesce(date_trunc('day', coalesce(date_trunc('day', coalesce(last_day(coalesce(n::DATE, n)), n)), n)), n)) FROM e => 0
          SELECT DISTINCT z - (z - INTERVAL 1 HOUR), z - ts, n - ts, z.age(z), date_diff('hour', ts, n), z::TIMESTAMP FROM e => 01:00:00|-00:00:00.000001|04:59:59.999999|00:00:00|4|2026-12-31 23:59:59.999999
          SELECT z - ts, count(*) FROM e GROUP BY z - ts => -00:00:00.000001|2
          SELECT DISTINCT n > x, n >= x, n < x, n <= x, n = x, n <> x, x < n, n BETWEEN ts AND x FROM (SELECT *, ts + INTERVAL '04:59:59.999999' AS x FROM e) => true|true|false|false|false|true|true|false
          SELECT DISTINCT m > ts, m >= ts, m < ts, m <= ts, m = ts, m <> ts, ts BETWEEN m AND n FROM (SELECT *, n::DATE::TIMESTAMP_NS AS m FROM e) => false|true|false|true|true|false|true
          SELECT count(*) FROM e WHERE n > now() - INTERVAL 100 YEAR => 2
          WITH RECURSIVE u AS (SELECT 7 UNION SELECT 8), r(k) AS (SELECT 0 UNION ALL (SELECT k + 1 FROM r WHERE k < 1 LIMIT 1)) FROM r UNION ALL FROM u => 0;1;7;8
          """)
  void returnsExpectedRows(String sql, String expectedRows) {
    try (Engine engine =
        new Engine(EngineSettings.of(directory, 1).withTimeZone("America/New_York"))) {
      engine.execute(
          """
          CREATE TABLE e AS SELECT *, '2027-01-01 04:59:59.999999999Z'::TIMESTAMPTZ_NS AS z,
            '2027-01-01 04:59:59.999999999'::TIMESTAMP_NS AS n, '1.2346e1' AS fee, TIMESTAMPTZ '2027-01-01' AS ts
          FROM (VALUES (1, INTERVAL 1 MONTH), (2, INTERVAL 30 DAY)) v(id, term)
          """);
      Map<String, List<Column>> inputs = Map.of("e", engine.describeQuery("FROM e"));
      String guardedSql = RewritePipeline.rewriteSql(engine, sql, inputs);
      assertThat(
              engine.query(
                  "SELECT concat_ws('|', *COLUMNS(*)) FROM (" + guardedSql + ")",
                  row -> row.getString(1)))
          .containsExactlyInAnyOrder(expectedRows.split(";"));
    }
  }
}
