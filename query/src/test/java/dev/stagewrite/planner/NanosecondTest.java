package dev.stagewrite.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.planner.request.QueryRequest;
import dev.stagewrite.query.inspect.TableVerifier;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A query sees the nanoseconds of its inputs in the job's time zone, or the job fails. */
class NanosecondTest extends QueryTestBase {
  private static final Map<String, String> VERSION_3 = Map.of("format-version", "3");
  private static final String ZONE = "America/New_York";

  /** One row an hour around midnight of 2027-01-06 in {@link #ZONE}, each 1 ns past the hour. */
  private static final String HOURS =
      "SELECT range AS id, ((TIMESTAMP '2027-01-06 05:00' + INTERVAL (range) HOUR) || '.000000001+00')::TIMESTAMPTZ_NS AS z, DATE '2027-01-06' AS d FROM range(-12, 12)";

  private QueryRequest createRequest(String sql) {
    return fixture.createRequest(sql).withTimeZone(ZONE);
  }

  private Job assertResult(QueryRequest request, String expectedSql) {
    Job job = fixture.openJob(request);
    fixture.runJob(job, 1);
    fixture.assertSameRows(job.getTable(), expectedSql);
    return job;
  }

  @Test
  void querySeesNanosecondsThatTheOutputCannotStore() {
    fixture.addInput(
        "e", "SELECT make_timestamp_ns(1800000000000000000 + range) AS x FROM range(50)", 2);
    assertResult(createRequest("SELECT count(DISTINCT x) AS n FROM e"), "SELECT 50");
    assertThatThrownBy(() -> fixture.runJob(fixture.openJob(createRequest("FROM e")), 1))
        .hasMessageContainingAll("'x'", "microsecond");
  }

  @Test
  void failsOnNanosecondsBetweenWholeBoundsUnlessCast() {
    fixture.addInput("e", "SELECT make_timestamp_ns(unnest([0, 1, 2000])) AS x", 1);
    assertThatThrownBy(
            () ->
                fixture.runJob(
                    fixture.openJob(createRequest("SELECT count(DISTINCT x) AS n FROM e")), 1))
        .hasMessageContainingAll("'x'", "Cast it to TIMESTAMP");
    assertResult(createRequest("SELECT count(DISTINCT x::TIMESTAMP) AS n FROM e"), "SELECT 2");
  }

  @Test
  void castsDoNotChangeTheTypeOfWholeMicroseconds() {
    fixture.addInput(
        "e",
        "SELECT TIMESTAMP_NS '2023-01-05' AS x, '2023-01-05 00:00:00+00'::TIMESTAMPTZ_NS AS z",
        1);
    for (String sql :
        List.of(
            "SELECT x AS timestamp FROM e WHERE x < now()",
            "SELECT z AS timestamp_utc, epoch(z - z) AS delay FROM e",
            "SELECT x::TIMESTAMP AS a, epoch_ms(x) AS b, z::TIMESTAMP AS c, epoch_us(z) AS d FROM e",
            "SELECT CAST(x AS TIMESTAMP) AS a FROM e WHERE x < DATE '9999-12-31'")) {
      QueryRequest request = createRequest(sql);
      fixture.runJob(fixture.openJob(request), 1);
      fixture.setInput("stored", request.table());
      assertResult(createRequest("SELECT count(*) AS n FROM stored"), "SELECT 1");
    }
  }

  @Test
  void truncatesWhenReadingOnlyIfEveryUseIsACast() {
    fixture.addInput(
        "e",
        "SELECT x, {'seen': x} AS s FROM (SELECT make_timestamp_ns(unnest([-2000, -1, -2, 0])) AS x)",
        1);
    for (String sql :
        List.of(
            "SELECT max(x)::TIMESTAMP - INTERVAL 1 MICROSECOND AS t FROM e",
            "SELECT DISTINCT s.seen::TIMESTAMP AS t FROM e WHERE t = '1969-12-31 23:59:59.999999';",
            "WITH c AS (SELECT * REPLACE (x::TIMESTAMP AS x) FROM e) SELECT max(x) AS t FROM c WHERE x < '1970-01-01' -- comment",
            "SELECT min(y::TIMESTAMP) + INTERVAL 1 MICROSECOND AS t FROM (SELECT x AS y FROM e UNION ALL SELECT x FROM e)")) {
      Job job = assertResult(createRequest(sql), "SELECT TIMESTAMP '1969-12-31 23:59:59.999999'");
      new TableVerifier(fixture.getEnvironment())
          .verifyTable(job.getTable().getLocation(), null, true)
          .requireValid();
    }
    for (String sql :
        List.of(
            "SELECT x::TIMESTAMP AS t, x FROM e",
            "SELECT x::TIMESTAMP AS t, x::VARCHAR AS text FROM e",
            "SELECT x::TIMESTAMP AS t, x - TIMESTAMP '1970-01-01' > INTERVAL 0 DAY AS b FROM e",
            "SELECT x::TIMESTAMP AS t FROM e GROUP BY x",
            "SELECT x::TIMESTAMP AS t FROM e ORDER BY x LIMIT 2",
            "SELECT x::TIMESTAMP AS t FROM e JOIN e AS f USING (x)",
            "SELECT x::TIMESTAMP AS t, rank() OVER (ORDER BY x) AS r FROM e",
            "SELECT x::TIMESTAMP AS t FROM (SELECT DISTINCT x FROM e)",
            "SELECT x::TIMESTAMP AS t FROM (SELECT x FROM e UNION SELECT x FROM e)",
            "SELECT x::TIMESTAMP AS t FROM (SELECT x FROM e INTERSECT SELECT x FROM e)",
            "SELECT x::TIMESTAMP AS t FROM e WHERE x IN (SELECT x FROM e)",
            "SELECT x::TIMESTAMP AS t FROM e WHERE EXISTS (FROM e AS f WHERE f.x > e.x)",
            "SELECT y::TIMESTAMP AS t FROM (SELECT make_timestamp_ns(epoch_ns(x) * 1000) AS y FROM e)",
            "SELECT s::STRUCT(seen VARCHAR) AS text FROM e")) {
      assertThatThrownBy(() -> fixture.runJob(fixture.openJob(createRequest(sql)), 1), sql)
          .hasMessageContaining("digits below a microsecond");
    }
  }

  @Test
  void truncatesCastsOfTimesAndNestedValues() {
    fixture.addInput(
        "e",
        "SELECT '00:59:59.9999999'::TIME_NS AS k, [x, NULL] AS l, {'n': 1, 'a': [{'b': x}], 'c': x} AS s, MAP {1: x} AS m FROM (SELECT '2026-12-31 23:59:59.9999999'::TIMESTAMP_NS AS x)",
        1);
    // The condition keeps the columns in nanoseconds.
    String suffix = ")::VARCHAR AS text FROM e WHERE (k, l, s, m)::VARCHAR <> ''";
    Map.of(
            "k::TIME", "00:59:59.999999",
            "(l::TIMESTAMP[])[1]", "2026-12-31 23:59:59.999999",
            "(m::MAP(INTEGER, DATE))[1]", "2026-12-31",
            "(s::STRUCT(a STRUCT(b DATE)[], c VARCHAR, n BIGINT)).a[1].b", "2026-12-31",
            "(s::STRUCT(a STRUCT(b DATE)[], c VARCHAR, n BIGINT)).c", "2026-12-31 23:59:59.9999999",
            "((1, l[1])::STRUCT(n INTEGER, d DATE)).d", "2026-12-31",
            "list_transform([k], lambda item: item::TIME)[1]", "00:59:59.999999")
        .forEach(
            (expression, expected) ->
                assertResult(
                    createRequest("SELECT (" + expression + suffix), "SELECT '" + expected + "'"));
  }

  @Test
  void castsInstantsInTheJobsTimeZone() {
    fixture.addInput("e", HOURS, 2);
    assertResult(
        createRequest(
            "SELECT z::TIMESTAMP_MS, z::TIMESTAMP_S AS s, z::TIMETZ::VARCHAR AS t, epoch_ns(z) % 10 AS n FROM e WHERE id = 0 GROUP BY z::TIMESTAMP_MS, z"),
        "SELECT TIMESTAMP '2027-01-06', TIMESTAMP '2027-01-06', '00:00:00-05', 1");
  }

  @Test
  void convertsAnInstantOnceIfItsCastIsCastAgain() {
    fixture.addInput("e", HOURS, 2);
    for (String sql :
        List.of(
            "SELECT z::TIMESTAMP AS t, t::TIMESTAMP_S AS r FROM e",
            "SELECT z::TIMESTAMP_S AS t, t::TIMESTAMP_S AS r FROM e",
            "SELECT z::TIMESTAMP_MS::TIMESTAMP_MS AS r FROM e",
            "SELECT z::DATE AS t, t::TIMESTAMP AS r FROM e WHERE t::VARCHAR = '2027-01-06'",
            "SELECT [z]::TIMESTAMP[] AS t, (t::VARCHAR[])[1] AS r FROM e",
            "SELECT list_transform([z], lambda a: a::TIMESTAMP_S)[1] AS r FROM e",
            "SELECT list_transform([z], lambda a: coalesce(a::TIMESTAMP)::VARCHAR)[1] AS r FROM e")) {
      // The condition keeps the column in nanoseconds.
      assertResult(
          createRequest(
              "SELECT r::VARCHAR AS r FROM ("
                  + sql.replace("FROM e", "FROM (FROM e WHERE id = 0 AND epoch_ns(z) % 10 = 1)")
                  + ")"),
          "SELECT '2027-01-06 00:00:00'");
    }
  }

  @Test
  void keepsInfinityOfTruncatedColumns() {
    for (String type : List.of("TIMESTAMP", "TIMESTAMPTZ")) {
      fixture.addInput(
          type + "_input",
          "SELECT unnest(['infinity', '-infinity', '2020-01-01'])::" + type + "_NS AS x",
          1);
      Map.of("= 'infinity'", 1, "= '-infinity'", 1, "> '9999-01-01'", 1, "> '1000-01-01'", 2)
          .forEach(
              (condition, expectedCount) ->
                  assertResult(
                      createRequest(
                          "SELECT count(*) AS n FROM %1$s_input WHERE x::%1$s %2$s"
                              .formatted(type, condition)),
                      "SELECT " + expectedCount));
    }
  }

  @Test
  void groupsByNanosecondPartitionColumn() {
    QueryRequest load =
        createRequest(
                "SELECT make_timestamp_ns(1799143200000000000 + range % 2) AS x FROM range(10)")
            .withProperties(VERSION_3)
            .withPartitionBy(List.of("x"));
    fixture.runJob(fixture.openJob(load), 1);
    fixture.setInput("stored", load.table());
    for (String sql :
        List.of(
            "SELECT x::TIMESTAMP AS x, count(*) AS n FROM stored GROUP BY 1",
            "SELECT x, count(*) AS n FROM (SELECT x::TIMESTAMP AS x FROM stored) GROUP BY x")) {
      assertResult(
          createRequest(sql).withBatchSizeBytes(0L), "SELECT TIMESTAMP '2027-01-05 10:00:00', 10");
    }
    String groupSql = "SELECT x, count(*) AS n FROM stored GROUP BY x";
    assertResult(
        createRequest("SELECT n FROM (" + groupSql + ")").withBatchSizeBytes(0L),
        "VALUES (5), (5)");
    QueryRequest refused = createRequest(groupSql).withBatchSizeBytes(0L);
    assertThatThrownBy(() -> fixture.runJob(fixture.openJob(refused), 1))
        .hasMessageContainingAll("'x'", "cast to TIMESTAMP", "format-version=3");
    assertThat(Table.at(fixture.getEnvironment(), refused.table()).findHead()).isEmpty();
    QueryRequest exact = createRequest(groupSql).withBatchSizeBytes(0L).withProperties(VERSION_3);
    fixture.runJob(fixture.openJob(exact), 1);
    fixture.setInput("grouped", exact.table());
    assertResult(
        createRequest("SELECT epoch_ns(x) AS nanos, n FROM grouped"),
        "VALUES (1799143200000000000, 5), (1799143200000000001, 5)");
  }

  @Test
  void comparesLocalValuesInTheJobsTimeZone() {
    fixture.addInput("e", HOURS, 2);
    for (String condition :
        List.of(
            "z >= DATE '2027-01-06'",
            "z > TIMESTAMP '2027-01-06 00:00'",
            "z BETWEEN d AND d + INTERVAL 1 DAY",
            "greatest(z, d) = z",
            "z > (SELECT max(d) FROM e)",
            "z >= d::TIMESTAMPTZ_NS AND year(d) = year(z)",
            "date_diff('day', d, z) = 0")) {
      assertResult(
          createRequest("SELECT id FROM e WHERE " + condition).withProperties(VERSION_3),
          "FROM range(12)");
    }
    assertResult(
        createRequest(
                "SELECT DISTINCT hour(z) AS h FROM (SELECT z FROM e WHERE id = 0 UNION ALL SELECT d FROM e)")
            .withProperties(VERSION_3),
        "SELECT 0");
    assertThatThrownBy(
            () ->
                fixture.openJob(
                    createRequest("SELECT id FROM e JOIN (SELECT d AS z FROM e) USING (z)")
                        .withProperties(VERSION_3)))
        .hasMessageContaining("Cast the DATE or TIMESTAMP to TIMESTAMPTZ");
  }

  @Test
  void deletesByLocalDate() {
    fixture.addInput("e", HOURS, 2);
    QueryRequest load = createRequest("FROM e").withProperties(VERSION_3);
    fixture.runJob(fixture.openJob(load), 1);
    Job delete =
        fixture.openJob(
            QueryRequest.ofDelete("delete", load.table(), "t.z >= DATE '2027-01-06'")
                .withTimeZone(ZONE));
    fixture.runJob(delete, 1);
    fixture.setInput("stored", load.table());
    assertResult(createRequest("SELECT id FROM stored"), "FROM range(-12, 0)");
  }

  @Test
  void filtersAndPartitionsNanosecondColumns() {
    fixture.addInput("e", HOURS, 2);
    for (String transform : List.of("day(z)", "bucket(4,z)", "z")) {
      QueryRequest load =
          createRequest("FROM e")
              .withProperties(VERSION_3)
              .withPartitionBy(List.of(transform))
              .withBatchSizeBytes(0L);
      fixture.runJob(fixture.openJob(load), 1);
      new TableVerifier(fixture.getEnvironment())
          .verifyTable(load.table(), null, false)
          .requireValid();
      fixture.setInput("stored", load.table());
      assertResult(
          createRequest("SELECT id FROM stored WHERE z > TIMESTAMPTZ '2027-01-06 05:00:00+00'"),
          "FROM range(12)");
    }
  }
}
