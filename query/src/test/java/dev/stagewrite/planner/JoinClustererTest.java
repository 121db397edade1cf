package dev.stagewrite.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.plan.QueryPlan;
import dev.stagewrite.planner.request.QueryRequest;
import java.nio.file.Path;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A join's larger side is sorted only where the table would get scattered copies of wide rows. */
class JoinClustererTest {
  @TempDir private static Path directory;
  private static QueryFixture fixture;

  @BeforeAll
  static void createInputs() throws SQLException {
    fixture = new QueryFixture(directory);
    fixture.addInput(
        "scattered",
        "SELECT range AS n, nullif((hash(range) % 3100)::BIGINT, 7) AS id FROM range(18000)",
        4);
    fixture.addInput("ordered", "SELECT range AS n, range // 6 AS id FROM range(18000)", 4);
    fixture.addInput(
        "parents",
        "SELECT range AS id, range % 3 AS kind, md5(range::VARCHAR) AS note FROM range(3000)",
        2);
  }

  @AfterAll
  static void closeFixture() throws SQLException {
    fixture.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          true  | SELECT n, note FROM scattered JOIN parents USING (id)
          true  | SELECT n, note FROM parents RIGHT JOIN scattered USING (id)
          true  | SELECT n + 1 AS m, note AS text FROM scattered FULL JOIN parents USING (id)
          false | SELECT n, kind FROM scattered JOIN parents USING (id)
          false | SELECT n, length(note) AS size FROM scattered JOIN parents USING (id)
          false | SELECT n, note FROM ordered JOIN parents USING (id)
          """)
  void sortsOnlyScatteredCopies(boolean expectsSort, String sql) {
    QueryPlan plan =
        fixture.runAndCompare(
            fixture.createRequest(sql).withBatchSizeBytes(30_000L).withBroadcastLimitBytes(0L), 1);
    assertThat(plan.stages().stream().anyMatch(stage -> stage.sql().contains("ORDER BY")))
        .isEqualTo(expectsSort);
  }

  @Test
  void leavesTheJoinOfAMergeUnsorted() {
    ChangedTable table =
        new ChangedTable(
            fixture, directory, "SELECT *, '' AS note FROM scattered", request -> request);
    QueryRequest merge =
        table
            .createStatement(
                "MERGE INTO stagewrite_target t USING parents s ON t.id = s.id WHEN MATCHED THEN UPDATE SET note = s.note")
            .withBatchSizeBytes(30_000L)
            .withBroadcastLimitBytes(0L);

    assertThat(new QueryPlanner(table.getTable().getEnvironment()).explainQuery(merge).stages())
        .noneMatch(stage -> stage.description().contains("sort,"));
  }
}
