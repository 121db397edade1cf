package dev.stagewrite.planner;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.job.Job;
import dev.stagewrite.plan.QueryPlan;
import java.nio.file.Path;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Ranks and running totals without PARTITION BY accept an input that exceeds one batch. */
class GlobalWindowTest {
  private static final long SINGLE_BATCH_LIMIT_BYTES = 1;
  private static QueryFixture fixture;

  @BeforeAll
  static void createInputs(@TempDir Path directory) throws SQLException {
    fixture = new QueryFixture(directory);
    fixture.addInput(
        "e",
        """
        SELECT i * 7919 % 3001 AS id, nullif(i % 97, 3)::INTEGER AS k, ['a', 'A', 'b', 'B', NULL][1 + i % 5] AS s,
          CASE WHEN id > 200 AND id // 300 <> 4 THEN (i / 4 - 300)::DECIMAL(9, 2) END AS amount,
          ['0.0', '-0.0', 'nan', '-nan', '-inf', '0.5', NULL][1 + i % 7]::DOUBLE AS f
        FROM range(3000) r(i)""",
        3);
  }

  @AfterAll
  static void closeFixture() throws SQLException {
    fixture.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT *, row_number() OVER w AS a, ntile(7) OVER w AS b, ntile(5000) OVER w AS c FROM e WINDOW w AS (ORDER BY k DESC NULLS FIRST, -id)",
        "SELECT id, rank() OVER w AS a, dense_rank() OVER w AS b, percent_rank() OVER w AS c, cume_dist() OVER w AS d, count(*) OVER w AS n FROM e WINDOW w AS (ORDER BY k)",
        "SELECT id, sum(amount) OVER w AS a, min(amount) OVER w AS b, max(f) OVER w AS c, count(s) FILTER (k > 50) OVER w AS d FROM e WINDOW w AS (ORDER BY id ROWS UNBOUNDED PRECEDING)",
        "SELECT id, sum(k) OVER (ORDER BY f DESC, [k]) / sum(k) OVER () AS a, dense_rank() OVER (ORDER BY s COLLATE NOCASE) AS b FROM e",
        "SELECT id, rank() OVER (ORDER BY CASE WHEN id % 2 = 0 THEN to_days(k) ELSE to_hours(24 * k) END) AS a FROM e",
        "SELECT id, epoch(max(CASE WHEN id < 9 THEN to_hours(72) ELSE to_days(1) END) OVER w) AS a, epoch(min(CASE WHEN id < 9 THEN to_days(1) ELSE to_hours(72) END) OVER w) AS b FROM e WINDOW w AS (ORDER BY id)",
        "SELECT id, min([k, nullif(id % 2, 0)]) OVER w AS b, max({'k': k, 'id': id}) OVER w AS c FROM e WINDOW w AS (ORDER BY id)",
        "SELECT k, s, rank() OVER (ORDER BY sum(amount)) AS a FROM e GROUP BY k, s",
        "SELECT id, percent_rank() OVER (ORDER BY k) AS a FROM e WHERE id % 5000 = 7",
        "SELECT id, ntile(4) OVER (ORDER BY k) AS a FROM e WHERE id % 5000 = 4000"
      })
  void givesTheSingleMachineResult(String sql) {
    QueryPlanner planner = new QueryPlanner(fixture.getEnvironment(), 3, SINGLE_BATCH_LIMIT_BYTES);
    Job job = requireNonNull(planner.openJob(fixture.createRequest(sql)).job());
    fixture.runJob(job, 1);

    assertThat(QueryPlan.of(job).stages()).anyMatch(stage -> stage.sql().contains("PARTITION BY"));
    fixture.assertSameRows(job.getTable(), sql);
  }
}
