package dev.stagewrite.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.core.job.Job;
import dev.stagewrite.engine.Sql;
import dev.stagewrite.planner.request.QueryRequest;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RequestOptionsTest extends QueryTestBase {
  @BeforeEach
  void addInput() {
    fixture.addInput(
        "e",
        "SELECT range AS id, TIMESTAMPTZ '2027-01-01 00:00:00Z' + to_hours(range) AS time FROM range(72)",
        3);
  }

  private void assertRows(QueryRequest request, String expectedSql) {
    Job job = fixture.openJob(request);
    fixture.runJob(job, 1);
    fixture.assertSameRows(job.getTable(), expectedSql);
  }

  @Test
  void bindsValuesAsTextAndOnlyWhereTheParserSeesAParameter() {
    String note = "é'); DROP TABLE e; -- \\ $day";
    assertRows(
        fixture
            .createRequest(
                "SELECT 'ü $day' AS text, /* $other */ $Note AS note, id FROM e WHERE time::DATE = $day AND id BETWEEN $n AND $n::INTEGER + 3;")
            .withParameters(Map.of("note", note, "day", "2027-01-02", "n", "22")),
        "SELECT 'ü $day' AS text, "
            + Sql.quoteLiteral(note)
            + " AS note, id FROM e WHERE id IN (24, 25)");
  }

  @Test
  void bindsTheConditionOfADelete() {
    QueryRequest first = fixture.createRequest("FROM e");
    assertRows(first, "FROM e");
    assertRows(
        QueryRequest.ofDelete("delete", first.table(), "id > $last")
            .withParameters(Map.of("last", "9")),
        "FROM e WHERE id <= 9");
  }

  @Test
  void refusesMissingUnusedAndChangedValues() {
    QueryRequest request = fixture.createRequest("FROM e WHERE id = $id");
    assertThatThrownBy(() -> fixture.openJob(request)).hasMessageContaining("--parameter id=VALUE");
    assertThatThrownBy(() -> fixture.openJob(request.withParameters(Map.of("id", "1", "dya", "2"))))
        .hasMessageContaining("[dya] are not used");
    fixture.openJob(request.withParameters(Map.of("id", "1")));
    assertThatThrownBy(() -> fixture.openJob(request.withParameters(Map.of("id", "2"))))
        .hasMessageContaining("parameter id");
  }

  @Test
  void utcJobComputesDatesWithoutTheCalendar() {
    QueryRequest request =
        fixture.createRequest(
            "SELECT time::DATE AS day, hour(max(time)) AS hour FROM e GROUP BY 1");
    assertThat(fixture.runAndCompare(request, 1).stages().get(0).sql())
        .contains("make_timestamp(epoch_us(");
  }

  @Test
  void passesCsvOptionsToTheirInput() {
    fixture.addCsvInput("fees", "7,n/a\n8,2\n");
    assertRows(
        fixture
            .createRequest("SELECT sum(column1)::BIGINT AS fee FROM fees")
            .withCsvOptions(Map.of("fees", List.of("header=false", "null=n/a"))),
        "SELECT 2::BIGINT AS fee");
  }
}
