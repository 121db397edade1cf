package dev.stagewrite.planner;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobDefinition;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.storage.WriteCondition;
import dev.stagewrite.planner.request.QueryRequest;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Jobs over CSV and JSON inputs. */
class TextJobTest extends QueryTestBase {
  private static final String HEADER = "id,amount,discount,note\n";

  private Job runNight(Location table, String sql, String rows) {
    fixture.addCsvInput("lines", HEADER + rows);
    Job job =
        fixture.openJob(
            QueryRequest.of(
                    "night-" + rows.length(), table, sql, fixture.createRequest(sql).inputs())
                .withMode(WriteMode.APPEND));
    fixture.runJob(job, 1);
    return job;
  }

  @Test
  void appendsNightsWithEmptyColumnsOrOnlyAHeader() {
    String sql = "SELECT *, (amount - coalesce(discount, 0))::DECIMAL(18,2) AS net FROM lines";
    Location table = fixture.createRequest(sql).table();
    runNight(table, sql, "1,10.50,0.25,\n");
    runNight(table, sql, "2,20.50,,fragile\n");
    fixture.assertSameRows(
        runNight(table, sql, "").getTable(),
        "FROM (VALUES (1, 10.50, 0.25, NULL, 10.25), (2, 20.50, NULL, 'fragile', 20.50))");
  }

  @Test
  void storesNoValueOfAnInputWithThePlan() {
    String sql = "SELECT id FROM lines WHERE id = 1";
    fixture.addCsvInput("lines", HEADER + "1,1,1,first\n2,2,2,secret\n");
    JobDefinition definition =
        new QueryPlanner(fixture.getEnvironment())
            .defineJob(fixture.createRequest(sql), Optional.empty());
    assertThat(definition.attachments()).containsOnlyKeys("inventory");
    assertThat(definition.toString()).doesNotContain("secret");
  }

  @Test
  void joinsAndAggregatesCsvWithJson() {
    fixture.addCsvInput("rates", "port,fee\nHAM,1.50\n", "port,fee\nRTM,2.25\n");
    Location events = Location.parse("s3://warehouse/test/events.jsonl");
    String text =
        """
        {"id": 1, "stops": [{"port": "HAM", "kg": 2}, {"port": "RTM", "kg": 3}], "tags": [], "extra": 1.10}
        {"id": 2, "stops": [{"port": "HAM", "kg": 5}], "extra": "x"}
        """;
    fixture.getStore().putObject(events, Payload.of(text.getBytes(UTF_8)), WriteCondition.NONE);
    fixture.setInput("events", events);
    fixture.executeSql(
        """
        CREATE TABLE rates AS FROM (VALUES ('HAM', 1.50), ('RTM', 2.25)) t(port, fee);
        CREATE TABLE events AS FROM (VALUES (1, [{port: 'HAM', kg: 2}, {port: 'RTM', kg: 3}], []::INT[], '1.10'),
          (2, [{port: 'HAM', kg: 5}], NULL, '"x"')) t(id, stops, tags, extra)""");
    fixture.runAndCompare(
        fixture
            .createRequest("FROM events")
            .withJsonOptions(Map.of("events", List.of("type.extra=JSON"))),
        1);
    fixture.compareAllMethods(
        "SELECT id, sum(kg * fee) AS charge FROM (SELECT id, unnest(stops, recursive := true) FROM events) JOIN rates USING (port) GROUP BY id",
        1);
  }

  @Test
  void givesEmptyColumnItsTypeOfThePreviousJob() {
    String sql = "SELECT id, year(note) AS year, note + 30 AS due FROM lines";
    Location table = fixture.createRequest(sql).table();
    runNight(table, sql, "1,1,,2027-01-01\n");
    runNight(table, sql, "2,1,,\n");
    runNight(table, sql, "");
    fixture.assertSameRows(
        runNight(table, sql, "30,1,,\n").getTable(),
        "FROM (VALUES (1, 2027, DATE '2027-01-31'), (2, NULL, NULL), (30, NULL, NULL))");
  }

  @Test
  void givesEmptyColumnItsTypeInTheTable() {
    QueryRequest request =
        fixture.createRequest(
            "SELECT 1::BIGINT AS id, DATE '2027-01-01' AS note, DATE '2027-01-31' AS due");
    fixture.runJob(fixture.openJob(request), 1);
    fixture.assertSameRows(
        runNight(request.table(), "SELECT id, note, note + 30 AS due FROM lines", "2,1,,\n")
            .getTable(),
        "FROM (VALUES (1, DATE '2027-01-01', DATE '2027-01-31'), (2, NULL, NULL))");
  }
}
