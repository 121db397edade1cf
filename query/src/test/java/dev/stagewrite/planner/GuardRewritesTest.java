package dev.stagewrite.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.table.Table;
import dev.stagewrite.plan.QueryPlan;
import dev.stagewrite.planner.request.Inspection;
import dev.stagewrite.query.inspect.TableQuery;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Queries that DuckDB computes wrongly, and that a guard rewrites. */
class GuardRewritesTest extends GuardedQueryTestBase {
  @BeforeEach
  void createInput() {
    fixture.addInput(
        "t",
        """
        SELECT range AS id, TIMESTAMPTZ '2027-03-01 00:00:00Z' AS start, 'hour' AS part,
          'UTC+05:30' AS zone, '1.2345e1' AS price FROM range(72)
        """,
        2);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '`',
      textBlock =
          """
          SELECT sum(epoch(least(start + to_hours(id) - start, INTERVAL 48 HOUR)))::BIGINT // 3600, max(least(id, 5)) FROM t => 2280|5
          SELECT epoch(max(greatest(to_days(1) + to_hours(id), '100 hours'))), epoch(min(greatest(to_days(1) + to_hours(t.id), '100 hours'))) FROM t => 360000.0|360000.0
          SELECT least(to_days(1 + id // 99), INTERVAL 48 HOUR)::VARCHAR, count(*) FROM t GROUP BY least(to_days(1 + t.id // 99), INTERVAL 48 HOUR) => 1 day|72
          SELECT DISTINCT day(date_add(start, INTERVAL '1 month -1 second')), day(INTERVAL '1 month -1 second' + start), day(start + '1 month -1 second'), day(start + 1 * INTERVAL '1 month -1 second') FROM t => 31|31|31|31
          SELECT DISTINCT day(TIMESTAMPTZ '2027-03-01' + (INTERVAL 1 MONTH - INTERVAL 1 SECOND)), epoch(least(INTERVAL '1 day', INTERVAL '48 hours')), abs('1.2345e1'::DECIMAL(4, 2)), minute(timezone('UTC+05:30', TIMESTAMPTZ '2027-03-01')) FROM t => 31|86400.0|12.35|30
          SELECT last_day FROM (SELECT TIMESTAMPTZ '2027-03-01' AS first, day(first + INTERVAL '1 month -1 second') AS last_day) => 31
          SELECT day(max(start + i)), day(max(start + i)) + 1 FROM (SELECT start, to_months(1 + id // 99) - to_seconds(1) AS i FROM t) => 31|32
          SELECT day(start + (INTERVAL 1 MONTH - INTERVAL 1 SECOND)), count(*) FROM t GROUP BY start + (INTERVAL 1 MONTH - INTERVAL 1 SECOND) => 31|72
          SELECT max(n) FROM (SELECT count(*) OVER (ORDER BY start + to_hours(id) RANGE INTERVAL '1 day 2 hours' PRECEDING) AS n FROM t) => 27
          SELECT bool_and(shifted IN (start + INTERVAL 1 HOUR, start + INTERVAL 25 HOUR)) FROM (SELECT start, start + (to_days((random() < 0.5)::INTEGER) + INTERVAL 1 HOUR) AS shifted FROM t) => true
          SELECT DISTINCT minute(start AT TIME ZONE 'UTC+05:30'), minute(timezone(zone, start)), minute(('2027-01-01 00:00:00 ' || zone)::TIMESTAMPTZ), start = '2027-03-01 05:30:00 UTC+05:30', minute(TIMESTAMPTZ '2027-01-01 00:00:00 UTC-00:30'), minute(strptime('2027 ' || zone, '%Y %Z')), zone FROM t => 30|30|30|true|30|30|UTC+05:30
          SELECT DISTINCT price::DECIMAL(4, 2), TRY_CAST(price || 'x' AS DECIMAL(4, 2)), '1.2345e1'::DECIMAL(4, 2) FROM t => 12.35|null|12.35
          SELECT count(b.*), count(a.*) FROM t a LEFT JOIN (SELECT NULL::INTEGER AS x) b ON a.id < 2 => 2|72
          SELECT *, count(b.*) FROM (SELECT id // 99 AS k FROM t) a LEFT JOIN (SELECT NULL::INTEGER AS x) b ON k = 0 GROUP BY ALL => 0|null|72
          SELECT quantile(id, 0.25 ORDER BY id DESC) FROM t => 54
          SELECT approx_quantile(-1 - id // 24 * 2, 0.99), approx_quantile(-1 - id, [0.0, 1.0])::VARCHAR FROM t => -1|[-72, -1]
          SELECT count(*) FROM t WHERE regexp_matches('ab' || id, '(?:)b') => 72
          SELECT b FROM (SELECT unnest({'a': id % 2, 'b': -id}), id FROM t ORDER BY #2 LIMIT 1) => -71
          SELECT count(*) FROM (SELECT DISTINCT * REPLACE (unnest(route) AS route) FROM (SELECT {'a': id % 3, 'b': id % 5} AS route FROM t)) => 15
          SELECT count(list_select([{'a': id}], [2])[1].a), count(list_where([{'a': id}], [false, true])[1].a) FROM t => 0|0
          SELECT count(TRY_CAST(make_timestamp_ns(1700000000000000000 + id) AS TIMESTAMP_S)) FROM t => 72
          SELECT count(*) BETWEEN 16000 AND 20000 FROM (FROM t, range(1000)) WHERE random() < 0.5 AND random() < 0.5 => true
          SELECT count(*) BETWEEN 300 AND 700 FROM (SELECT unnest(range(1000)) FROM t WHERE id = 0) WHERE random() < 0.5 => true
          SELECT count(*) FROM t a TABLESAMPLE reservoir(7 ROWS) REPEATABLE (3) WHERE a.id >= 0 => 7
          SELECT count(*) FILTER (status = 'due') FROM (SELECT 0 AS discount, id % 5, CASE WHEN sum(id) > 0 THEN 'due' END AS status FROM t GROUP BY ROLLUP (1, 2)) => 7
          SELECT count(c), count(d), max(g) FROM (SELECT 'EUR' AS c, coalesce(max(nullif(part, part)), 'EUR') AS d, grouping('EUR') AS g FROM t GROUP BY ROLLUP ('EUR')) => 1|2|1
          SELECT count(*) FILTER (cheapest <> greatest(0, n // 100 - 1) * 100) FROM (SELECT n, arg_min_nulls_last(n, CASE WHEN n % 100 = 0 THEN n + 1 END) OVER (ORDER BY n ROWS 199 PRECEDING) AS cheapest FROM (SELECT id * 50 + range AS n FROM t, range(50))) => 0
          SELECT id % 2 AS parity, count(*) FROM t WHERE id < 1 GROUP BY 1, parity ORDER BY parity => 0|1
          SELECT id IN ((SELECT 1)), 5 + (~id & 12), (5 + ~id) & 12, '101'::BIT::VARCHAR FROM t WHERE id = 2 => false|17|0|101
          """)
  void returnsTheRightRow(String sql, String expectedRow) {
    assertRows(sql, expectedRow);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '`',
      textBlock =
          """
          UTC+05:30 => SELECT DISTINCT strftime(start, '%H:%M') FROM t => 05:30
          America/New_York => SELECT count(DISTINCT date_trunc(part, TIMESTAMPTZ '2026-11-01 04:30:00Z' + to_hours(id))) FROM t => 72
          America/New_York => SELECT count(DISTINCT date_trunc('hour'::VARCHAR, TIMESTAMPTZ '2026-11-01 04:30:00Z' + to_hours(id))) FROM t => 72
          America/New_York => SELECT count(DISTINCT date_diff(part, TIMESTAMPTZ '2026-11-01 04:30:00Z', TIMESTAMPTZ '2026-11-01 04:30:00Z' + to_hours(id))) FROM t => 72
          America/Sao_Paulo => SELECT DISTINCT date_diff('doy', TIMESTAMPTZ '2015-10-18 09:00:00' + to_seconds(id), '2015-10-20 09:00:00') FROM t => 2
          America/Asuncion => SELECT DISTINCT date_diff('month', TIMESTAMPTZ '2017-10-18 09:00:00' + to_seconds(id), '2017-12-20 09:00:00') FROM t => 2
          Europe/Berlin => SELECT count(*) FILTER (epoch(hour) % 3600 <> 0) FROM (SELECT date_trunc('hour', start + to_seconds(id * 67) + to_minutes((random() * 120)::INTEGER)) AS hour FROM t) => 0
          """)
  void returnsTheRightRowInTimeZone(String timeZone, String sql, String expectedRow) {
    assertJobRows(timeZone, sql, expectedRow);
  }

  @Test
  void parameterKeepsItsUnicodeSpaces() {
    String value = "it's\\x41" + Character.toString(0x3000) + "a" + Character.toString(0xA0) + "b";
    assertThat(
            queryRows(
                publishRows(
                    fixture
                        .createRequest("/* one customer's charges */ SELECT $name AS name")
                        .withParameters(Map.of("name", value))),
                "FROM t"))
        .containsExactly(value);
  }

  /** The quadratic count would take minutes for these 720,000 rows. */
  @Test
  @Timeout(60)
  void runningFilteredCountTakesLinearTime() {
    assertRows(
        "SELECT count(*) FILTER (late_count <> n // 2 + 1) FROM (SELECT n, count(*) FILTER (n % 2 = 0) OVER (PARTITION BY part ORDER BY n) AS late_count FROM (SELECT part, id * 10000 + range AS n FROM t, range(10000)))",
        "0");
  }

  @Test
  void widePivotIsPlannedAsAnAggregate() {
    String values =
        IntStream.range(0, 24).mapToObj(String::valueOf).collect(Collectors.joining(", "));
    QueryPlan plan =
        fixture.runAndCompare(
            fixture.createRequest(
                "PIVOT (SELECT id % 5 AS k, id % 24 AS hour, id FROM t) ON hour IN ("
                    + values
                    + ") USING max(id) AS top, count(*) AS n GROUP BY k"),
            1);
    assertThat(plan.stages()).noneMatch(stage -> stage.description().contains("undivided"));
  }

  @Test
  void describeNeedsNoFile() {
    Table table = publishRows(fixture.createRequest("FROM t"));
    assertThat(
            new TableQuery(fixture.getEnvironment())
                .runLocally(Inspection.ofVersion(1, 100).toRequest(table, "DESCRIBE t"), 0))
        .hasValueSatisfying(result -> assertThat(result.rows()).hasSize(5));
  }

  @Test
  void localQueryRoundsAFractionalLimit() {
    assertThat(queryRows(publishRows(fixture.createRequest("FROM t")), "FROM t LIMIT 36.6"))
        .hasSize(37);
  }
}
