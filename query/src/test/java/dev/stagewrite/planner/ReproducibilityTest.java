package dev.stagewrite.planner;

import static dev.stagewrite.plan.Reproducibility.NONE;
import static dev.stagewrite.plan.Reproducibility.SAME_ORDER;
import static dev.stagewrite.plan.Reproducibility.SAME_ROWS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.job.Fragment;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.maintenance.ExchangeReleaser;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.executor.BatchRunner;
import dev.stagewrite.executor.JobRunner;
import dev.stagewrite.plan.QueryPlan;
import dev.stagewrite.plan.StagePlan;
import dev.stagewrite.planner.request.QueryRequest;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Which stages may keep a single copy of their output (rules 13 and 15). */
class ReproducibilityTest {
  private static final String LATEST =
      "(FROM e QUALIFY row_number() OVER (PARTITION BY k ORDER BY id DESC) = 1)";

  @TempDir private static Path directory;
  private static QueryFixture fixture;

  @BeforeAll
  static void createInputs() throws SQLException {
    fixture = new QueryFixture(directory);
    fixture.addInput(
        "e",
        "SELECT i AS id, i * 7919 % 10007 AS k, i % 4999 AS s, sha256(i::VARCHAR) || sha256((-i - 1)::VARCHAR) AS payload FROM range(15000) r(i)",
        3);
    fixture.addInput("d", "SELECT i * 7 % 4999 AS s, i % 3 AS region FROM range(4999) r(i)", 3);
  }

  @AfterAll
  static void closeFixture() throws SQLException {
    fixture.close();
  }

  @Test
  void deduplicationAndJoinAreRecomputedAfterLosingAllSingleCopies() {
    String sql = "FROM " + LATEST + " JOIN d USING (s)";
    Job job = fixture.openJob(createRequest(sql).withPartitionBy(List.of("region")));
    List<StagePlan> stages = QueryPlan.of(job).stages();
    assertThat(stages)
        .map(StagePlan::reproducibility)
        .containsExactly(SAME_ORDER, SAME_ORDER, NONE, SAME_ROWS, SAME_ROWS, SAME_ROWS, NONE);
    List<Location> singleCopies = new ArrayList<>();
    try (BatchRunner runner = new BatchRunner(job, directory)) {
      for (int stage = 0; stage < 6; stage++) {
        for (int index : JobRunner.resolveBatches(job, stage)) {
          Fragment fragment = runner.runBatch(index, () -> {}).orElseThrow();
          if (stages.get(stage).reproducibility() != NONE) {
            fragment.files().forEach(file -> singleCopies.add(file.location()));
          }
        }
      }
    }
    assertThat(
            new ExchangeReleaser(job, stage -> stages.get(stage).reproducibility() == NONE)
                .releaseStages(stage -> stage < 6))
        .containsExactly(1);
    assertThat(singleCopies).isNotEmpty();
    fixture.getStore().deleteObjects(singleCopies);

    JobRunner.runJobWithRecovery(job, directory, 1);

    assertThat(job.isCurrent(job.getStateMachine().readState().state())).isTrue();
    fixture.assertSameRows(job.getTable(), sql);
  }

  @Test
  void joinIsReplicatedOnlyIfItsOrderReachesAnOrderSensitiveOperator() {
    String join = "(FROM e JOIN d USING (s))";
    assertThat(
            getFirstJoin("SELECT k, list(region) AS regions FROM " + join + " GROUP BY k")
                .reproducibility())
        .isEqualTo(NONE);
    assertThat(
            getFirstJoin(
                    "SELECT k, median(region) AS n FROM "
                        + join
                        + " GROUP BY k UNION ALL SELECT k, first(id) FROM e GROUP BY k")
                .reproducibility())
        .isEqualTo(SAME_ROWS);
  }

  private static StagePlan getFirstJoin(String sql) {
    return QueryPlan.of(fixture.openJob(createRequest(sql))).stages().stream()
        .filter(stage -> stage.description().equals("inner join"))
        .findFirst()
        .orElseThrow();
  }

  private static QueryRequest createRequest(String sql) {
    return fixture.createRequest(sql).withBatchSizeBytes(0L).withBroadcastLimitBytes(0L);
  }
}
