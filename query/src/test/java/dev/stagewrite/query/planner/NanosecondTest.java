package dev.stagewrite.query.planner;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.core.job.Job;
import dev.stagewrite.query.QueryRequest;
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
