package dev.stagewrite.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.job.Job;
import dev.stagewrite.plan.ExchangeSource;
import dev.stagewrite.plan.QueryPlan;
import dev.stagewrite.plan.ReadMode;
import dev.stagewrite.plan.ScanSource;
import dev.stagewrite.plan.StagePlan;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What SQL leaves open, such as ties and random values, is decided once for the whole job. */
class OpenChoiceTest {
  private static QueryFixture fixture;

  /**
   * Each lane has 25 tied rates. The files of events have different labels, and so different ENUMs.
   */
  @BeforeAll
  static void createInputs(@TempDir Path directory) throws SQLException {
    fixture = new QueryFixture(directory);
    fixture.addInput(
        "events",
        "SELECT v AS id, if(v % 101 = 1, 'A' || v % (1 + v // 8000 * 300), 'L' || v % 200) AS lane, DATE '2027-02-01' + v::INTEGER % 7 AS day FROM range(24000) t(v)",
        3);
    fixture.addInput(
        "rates",
        "SELECT 'L' || hash(v) % 200 AS lane, v AS rate, DATE '2027-01-01' + (hash(v, 1) % 2)::INTEGER AS valid_from FROM range(5000) t(v)",
        1);
  }

  @AfterAll
  static void closeFixture() throws SQLException {
    fixture.close();
  }

  private static QueryPlan assertOneRateForEachLane(String sql, boolean isAdaptive) {
    Job job = fixture.openJob(fixture.createRequest(sql).withAdaptive(isAdaptive));
    fixture.runJob(job, 1);
    fixture.loadRows(job.getTable(), sql);
    assertThat(
            fixture.queryColumn(
                "SELECT DISTINCT count(DISTINCT rate) FROM actual_rows WHERE rate IS NOT NULL GROUP BY lane"))
        .containsExactly("1");
    return QueryPlan.of(job);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "JOIN (FROM rates QUALIFY row_number() OVER (PARTITION BY lane ORDER BY valid_from DESC) = 1) r USING (lane)",
        "JOIN (SELECT DISTINCT lane, first_value(rate) OVER (PARTITION BY lane ORDER BY valid_from) AS rate FROM rates) r USING (lane)",
        "JOIN (SELECT lane, min(rate) FILTER (n = 1) AS rate FROM (SELECT *, ntile(9) OVER (ORDER BY valid_from) AS n FROM rates) GROUP BY lane) r USING (lane)",
        "JOIN (SELECT lane, row_number() OVER () AS rate FROM (SELECT DISTINCT lane FROM rates)) r USING (lane)",
        "JOIN (SELECT lane, string_agg(DISTINCT rate::VARCHAR) AS rate FROM rates GROUP BY lane) r USING (lane)",
        "JOIN (SELECT 'L' || range AS lane, random() AS rate FROM range(200)) r USING (lane)",
        ", (SELECT rate FROM rates ORDER BY valid_from LIMIT 1) r",
        ", (SELECT rate FROM rates USING SAMPLE 1) r",
        ", (SELECT uuid() AS rate) r",
        "ASOF JOIN rates r ON e.lane = r.lane AND e.day >= r.valid_from",
        ", LATERAL (SELECT rate FROM rates WHERE rates.lane = e.lane ORDER BY valid_from DESC LIMIT 1) r"
      })
  void earlierStageMakesTheChoice(String join) {
    for (boolean isAdaptive : List.of(true, false)) {
      List<StagePlan> stages =
          assertOneRateForEachLane("SELECT e.lane, r.rate FROM events e " + join, isAdaptive)
              .stages();
      assertThat(stages).hasSize(2);
      assertThat(stages.get(1).listScans())
          .extracting(ScanSource::inputName)
          .containsExactly("events");
      assertThat(stages.get(1).listExchanges())
          .extracting(ExchangeSource::mode)
          .containsExactly(ReadMode.WHOLE);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"rate %s ORDER BY valid_from DESC LIMIT 1", "arg_max(rate, valid_from) %s"})
  void subqueryOfEachOuterRowBreaksTiesByValue(String template) {
    String sql =
        "SELECT lane, (SELECT %s) AS rate FROM events e"
            .formatted(
                template.formatted("FROM rates r WHERE r.lane = e.lane AND valid_from <= day"));
    Job job = fixture.openJob(fixture.createRequest(sql));
    fixture.runJob(job, 1);
    assertThat(QueryPlan.of(job).stages()).hasSize(1);
    fixture.assertSameRows(
        job.getTable(),
        "SELECT lane, rate FROM events LEFT JOIN (SELECT DISTINCT ON (lane) lane, rate FROM rates ORDER BY valid_from DESC, rate) USING (lane)");
  }
}
