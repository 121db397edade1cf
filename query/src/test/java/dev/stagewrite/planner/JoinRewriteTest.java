package dev.stagewrite.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.plan.QueryPlan;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Rewrites that let one side of a join prune the other keep the result. */
class JoinRewriteTest {
  private static QueryFixture fixture;

  /** Each input has NULL ids. The largest id of {@code scattered} is in its middle file. */
  @BeforeAll
  static void createInputs(@TempDir Path directory) throws SQLException {
    fixture = new QueryFixture(directory);
    fixture.addInput("history", "SELECT nullif(i, 5500) AS id, i AS v FROM range(6000) r(i)", 6);
    fixture.addInput(
        "recent", "SELECT nullif(i, 1200) AS id, i AS w FROM range(999, 2001) r(i)", 3);
    fixture.addInput(
        "scattered",
        "SELECT if(i = 150, 5990, nullif(i, 7)) AS id, i AS w FROM range(300) r(i)",
        3);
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
          true  | inner join | FROM history JOIN recent USING (id)
          true  | join       | FROM recent LEFT JOIN history USING (id)
          true  | anti join  | FROM recent r WHERE NOT EXISTS (FROM history h WHERE h.id = r.id AND v % 3 = 0)
          true  | semi join  | FROM recent r WHERE EXISTS (FROM history h WHERE h.id = r.id AND v % 3 = 0)
          true  | semi join  | FROM history WHERE id IN (SELECT id FROM recent)
          false | inner join | FROM history JOIN scattered USING (id)
          false | inner join | SELECT v, w FROM history h JOIN recent r ON h.id = r.id + 3000
          false | inner join | SELECT v, w FROM history h JOIN recent r ON h.id IS NOT DISTINCT FROM r.id
          false | inner join | FROM (SELECT id, count(*) OVER (PARTITION BY v % 7) AS n FROM history) JOIN recent USING (id)
          false | join       | FROM history LEFT JOIN recent USING (id)
          false | full join  | FROM history FULL JOIN recent USING (id)
          false | anti join  | FROM history h WHERE NOT EXISTS (FROM recent r WHERE h.id = r.id)
          false | anti join  | FROM recent r WHERE NOT EXISTS (FROM history h WHERE h.id IS NOT DISTINCT FROM r.id AND v % 2 = 0)
          false | semi join  | FROM recent r SEMI JOIN (FROM (SELECT any_value(union_value(n := id)) AS u FROM history GROUP BY v) WHERE u IS NOT NULL) ON union_value(n := r.id) IS NOT DISTINCT FROM u
          false | mark join  | FROM recent WHERE id NOT IN (SELECT id FROM history WHERE v % 2 = 0)
          """)
  void prunesOnlyRowsThatCannotAffectTheResult(boolean isPruned, String expectedJoin, String sql) {
    QueryPlan plan =
        fixture.runAndCompare(fixture.createRequest(sql).withBroadcastLimitBytes(0L), 1);

    assertThat(plan.stages()).anyMatch(stage -> stage.description().contains(expectedJoin));
    assertThat(
            plan.stages().stream()
                .flatMap(stage -> stage.listScans().stream())
                .filter(scan -> scan.inputName().equals("history"))
                .flatMap(scan -> scan.filters().stream())
                .flatMap(filter -> filter.values().stream()))
        .containsExactlyElementsOf(isPruned ? List.of("999", "2000") : List.of());
  }

  /** The left side is far smaller, so the stage swaps the sides. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "unit = 's' AND code::INTEGER > 50",
        "unit LIKE 's%' AND code::INTEGER = w",
        "unit <> 'us' AND code::INTEGER BETWEEN 20 AND 90 AND v >= w",
        "unit = 's' AND sqrt(if(unit = 's', w, -1)) > 5",
        "unit IN ('s', 'm') AND code::INTEGER = 50"
      })
  void antiJoinEvaluatesNoConditionForAnExcludedRow(String condition) {
    fixture.compareAllMethods(
        """
        SELECT s.id, w FROM (SELECT *, ['s', 'us'][1 + w % 2] AS unit, if(w % 2 = 0, w::VARCHAR, 'bad') AS code FROM scattered) s
        ANTI JOIN history h ON s.id = h.id AND\s"""
            + condition,
        1);
  }
}
