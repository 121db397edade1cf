package dev.stagewrite.planner;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.core.Json;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.JobDefinition;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.executor.JobRunner;
import dev.stagewrite.plan.QueryPlan;
import dev.stagewrite.plan.StagePlan;
import dev.stagewrite.planner.request.QueryRequest;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A batch fails if its scan numbers the rows of a split differently from an earlier stage. */
class PositionCheckTest {
  private static final String NUMBER_SQL = "row_number() OVER ()";

  @TempDir private static Path directory;
  private static QueryFixture fixture;

  @BeforeAll
  static void createInputs() throws SQLException {
    fixture = new QueryFixture(directory);
    fixture.addInput(
        "e",
        """
        SELECT range AS n, (hash(range % 5500) >> 4)::BIGINT AS id, (hash(range) % 1500)::BIGINT AS k,
          range % 700 AS repeated, sha256(range::VARCHAR) || sha256((-range - 1)::VARCHAR) AS payload
        FROM range(6000)""",
        3);
    fixture.addInput(
        "s", "SELECT range * 7 % 1501 AS k, range % 90 AS maximum FROM range(1501)", 2);
  }

  @AfterAll
  static void closeFixture() throws SQLException {
    fixture.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "FROM e QUALIFY row_number() OVER (PARTITION BY id ORDER BY n DESC) = 1",
        "FROM e WHERE n % 3 > 0 QUALIFY row_number() OVER (PARTITION BY id ORDER BY n DESC) = 1",
        "SELECT upper(payload) AS text FROM e QUALIFY rank() OVER (PARTITION BY id ORDER BY n) = 1",
        "FROM e QUALIFY row_number() OVER (PARTITION BY repeated ORDER BY n) = 1",
        "SELECT payload, maximum FROM e JOIN s USING (k)",
        "SELECT payload, maximum FROM (FROM e WHERE n % 3 > 0) JOIN s USING (k)"
      })
  void failsIfTheFirstScanShiftsItsRowNumbers(String sql) {
    assertShiftFails(sql, 0);
  }

  /** With a negative bound the join has no match, so no outranked row is in its result. */
  @ParameterizedTest
  @CsvSource({"0, 50", "1, 50", "0, -50"})
  void failsIfEitherScanBeforeTheLastShiftsItsRowNumbers(int scanIndex, int bound) {
    assertShiftFails(
        """
        SELECT payload, maximum
        FROM (FROM e QUALIFY row_number() OVER (PARTITION BY id ORDER BY n DESC) = 1) e
        JOIN s ON e.k = s.k AND greatest(maximum, repeated) < %d"""
            .formatted(bound),
        scanIndex);
  }

  private static void assertShiftFails(String sql, int scanIndex) {
    QueryRequest request = fixture.createRequest(sql).withBroadcastLimitBytes(0L);
    JobDefinition definition =
        new QueryPlanner(fixture.getEnvironment(), 3).defineJob(request, Optional.empty());
    QueryPlan plan = QueryPlan.parsePlan(definition.producer());
    List<StagePlan> stages = new ArrayList<>(plan.stages());
    StagePlan shifted =
        stages.stream().filter(stage -> stage.sql().contains(NUMBER_SQL)).toList().get(scanIndex);
    stages.set(
        stages.indexOf(shifted),
        shifted.mapSql(text -> text.replace(NUMBER_SQL, "1 + " + NUMBER_SQL)));
    Job job =
        JobRunner.openJob(
            Table.at(fixture.getEnvironment(), request.table()),
            definition.withStages(
                definition.stages(), Json.MAPPER.valueToTree(plan.withStages(stages))));

    assertThatThrownBy(() -> fixture.runJob(job, 1))
        .hasMessageContaining("Two scans of one split returned different rows");
  }
}
