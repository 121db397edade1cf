package dev.stagewrite.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.RefreshReport;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.storage.WriteCondition;
import dev.stagewrite.input.InputFile;
import dev.stagewrite.plan.QueryPlan;
import dev.stagewrite.plan.StagePlan;
import dev.stagewrite.planner.correction.BaseVersion;
import dev.stagewrite.planner.request.IncrementalMode;
import dev.stagewrite.planner.request.QueryRequest;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Neither a refresh nor its planning may be of a worse order than the full run. */
class RefreshGrowthTest extends RefreshTestBase {
  private static final String DAYS_SQL =
      "SELECT range AS id, DATE '2027-01-25' + (range // 10)::INTEGER AS day FROM range(%s, %s)";

  /** The end of a join's right side that is grouped, or is the distinct rows of another stage. */
  private static final Pattern REDUCED_SIDE_PATTERN =
      Pattern.compile("(GROUP BY \\w+|INNER\\) \\(SELECT [^()]*_exchange\\d+)\\) ON \\w+ = ");

  @Test
  void joinsTheDistinctKeysOfTwoAggregates() {
    appendRows("sales", DAYS_SQL.formatted(0, 100));
    appendRows("refunds", DAYS_SQL.formatted(0, 110));
    QueryRequest request =
        createRefresh(
                """
            SELECT s.day, sum(sold - refunded) OVER (PARTITION BY r.month ORDER BY s.day) AS total
            FROM (SELECT day, sum(id) AS sold FROM sales GROUP BY ALL) s
            JOIN (SELECT date_trunc('month', day) AS month, day, sum(id) AS refunded FROM refunds GROUP BY ALL) r USING (day)""",
                "sales",
                "refunds")
            .withBatchSizeBytes(null);
    runRequest(request);
    appendRows("sales", DAYS_SQL.formatted(100, 105));

    Job job = runRequest(request.withIncremental(IncrementalMode.REQUIRED));

    fixture.assertSameRows(job.getTable(), request.sql());
    assertThat(QueryPlan.of(job).stages())
        .extracting(StagePlan::sql)
        .filteredOn(sql -> sql.contains("TYPE INNER"))
        .isNotEmpty()
        .allMatch(sql -> REDUCED_SIDE_PATTERN.matcher(sql).find());
  }

  @Test
  void runsInFullIfPlanningExceedsItsBudget() {
    appendRows("events", DAYS_SQL.formatted(0, 20));
    String sql =
        IntStream.range(1, 16)
            .mapToObj(
                index ->
                    " FULL JOIN (SELECT id + %d AS id, day FROM events) USING (id, day)"
                        .formatted(index))
            .collect(Collectors.joining("", "FROM events", ""));
    QueryRequest request = createRefresh(sql, "events");
    runRequest(request);
    appendRows("events", DAYS_SQL.formatted(20, 30));

    assertThat(refreshAndCompare(request).reason()).contains("within its budget");
  }

  @Test
  void runsInFullIfARemovedFileIsDamaged() {
    appendRows("events", DAYS_SQL.formatted(0, 10));
    InputFile file =
        new BaseVersion(getTable("events"), getTable("events").findHead().orElseThrow())
            .getSource()
            .pinInput(List.of())
            .files()
            .get(0);
    appendRows("events", DAYS_SQL.formatted(10, 20));
    QueryRequest request =
        createRefresh("SELECT day, count(DISTINCT id) AS total FROM events GROUP BY 1", "events");
    runRequest(request);
    deleteRows("events", "id < 10");
    byte[] content = fixture.getStore().readObject(file.location()).clone();
    content[10] ^= 1;
    fixture.getStore().putObject(file.location(), Payload.of(content), WriteCondition.NONE);

    assertThat(refreshAndCompare(request).reason()).contains(file.location().getName(), "damaged");
  }

  @Test
  void namesTheTotalsOfARollupAsTheReasonForAFullRun() {
    appendRows("events", DAYS_SQL.formatted(0, 20));
    QueryRequest request =
        createRefresh(
            "SELECT day, id % 3 AS lane, sum(id) AS total FROM events GROUP BY ROLLUP (day, lane)",
            "events");
    runRequest(request);
    appendRows("events", DAYS_SQL.formatted(20, 30));

    RefreshReport report = refreshAndCompare(request);

    assertThat(report.reason()).contains("ROLLUP").doesNotContain("tied");
  }

  @ParameterizedTest
  @CsvSource({"b.amount, FULL", "a.amount, INCREMENTAL"})
  void runsInFullIfItWouldPairTheVersionsOfTwoDeduplicatedSides(
      String partitionKey, RefreshReport.Method method) {
    String rows =
        "SELECT range AS id, range // 10 AS customer, range AS amount, range AS version, md5(range::VARCHAR) AS note FROM range(%s, %s)";
    IntStream.range(0, 12)
        .forEach(day -> appendRows("events", rows.formatted(1000 * day, 1000 * day + 1000)));
    QueryRequest request =
        createRefresh(
            """
            SELECT a.id, count(b.note) OVER (PARTITION BY %s) AS total
            FROM (FROM events QUALIFY rank() OVER (PARTITION BY customer ORDER BY version) = 1) a
            JOIN (FROM events QUALIFY rank() OVER (PARTITION BY customer ORDER BY version DESC) = 1) b USING (customer)"""
                .formatted(partitionKey),
            "events");
    runRequest(request);
    appendRows("events", rows.formatted(12_000, 12_010));

    Job job = runRequest(request);

    assertThat(getReport(job).method()).as(getReport(job).reason()).isEqualTo(method);
    fixture.assertSameRows(job.getTable(), request.sql());
  }
}
