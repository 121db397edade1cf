package dev.stagewrite.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.StagedFile;
import dev.stagewrite.core.maintenance.ExchangeReleaser;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.executor.BatchRunner;
import dev.stagewrite.executor.JobRunner;
import dev.stagewrite.plan.QueryPlan;
import dev.stagewrite.plan.Reproducibility;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The sample of a sort is random, so files overlap unless all batches use the same ranges (rules 13
 * to 16). Every step loads the job from the store, as a new worker or coordinator does.
 */
class SortRangeRecoveryTest {
  private static final int SAMPLE_STAGE = 0;
  private static final int QUANTILE_STAGE = 1;
  private static final int ROUTING_STAGE = 2;

  @TempDir private static Path directory;
  private static QueryFixture fixture;
  private Job job;

  @BeforeAll
  static void createInput() throws SQLException {
    fixture = new QueryFixture(directory);
    fixture.addInput(
        "e",
        "SELECT (hash(v) >> 8)::BIGINT AS k, md5(v::VARCHAR) AS text FROM range(24000) r(v)",
        8);
  }

  @AfterAll
  static void closeFixture() throws SQLException {
    fixture.close();
  }

  @BeforeEach
  void routeHalfOfTheBatches() {
    job =
        fixture.openJob(
            fixture
                .createRequest("FROM e")
                .withSortBy("k, text")
                .withBatchSizeBytes(0L)
                .withTargetFileSizeBytes(100_000));
    runBatches(JobRunner.resolveBatches(job, SAMPLE_STAGE));
    runBatches(JobRunner.resolveBatches(job, QUANTILE_STAGE));
    runBatches(JobRunner.resolveBatches(job, ROUTING_STAGE).subList(0, 4));
  }

  @Test
  void replaysOfTheSampleChangeNoRange() {
    runBatches(JobRunner.resolveBatches(job, SAMPLE_STAGE));
    runBatches(JobRunner.resolveBatches(job, QUANTILE_STAGE));

    finishAndCheckJob();
  }

  @Test
  void lostRowsAreRoutedByTheSameRangesAfterTheSampleIsReleased() {
    runBatches(JobRunner.resolveBatches(job, ROUTING_STAGE));
    assertThat(releaseStages(ROUTING_STAGE)).containsExactly(SAMPLE_STAGE);
    deleteFirstObject(ROUTING_STAGE);

    finishAndCheckJob();
  }

  @Test
  void losingTheRangesAndTheSampleDiscardsEveryRoutedBatch() {
    List<Integer> routingBatches = JobRunner.resolveBatches(job, ROUTING_STAGE);
    assertThat(releaseStages(QUANTILE_STAGE)).containsExactly(SAMPLE_STAGE);
    deleteFirstObject(QUANTILE_STAGE);

    assertThatThrownBy(() -> runBatches(routingBatches.subList(4, 5)))
        .hasMessageContaining("Stage 0 was restarted");
    assertThat(loadJob().findFragment(routingBatches.get(0), null)).isEmpty();
    finishAndCheckJob();
  }

  private Job loadJob() {
    return Job.load(job.getTable(), job.getId());
  }

  private void runBatches(List<Integer> indexes) {
    try (BatchRunner runner = new BatchRunner(loadJob(), directory)) {
      JobRunner.runBatches(runner, indexes);
    }
  }

  /** As on a cluster, only the output that cannot be reproduced counts as replicated. */
  private List<Integer> releaseStages(int lastCompleteStage) {
    return new ExchangeReleaser(
            job,
            stage ->
                QueryPlan.of(job).stages().get(stage).reproducibility() == Reproducibility.NONE)
        .releaseStages(stage -> stage <= lastCompleteStage);
  }

  private void deleteFirstObject(int stage) {
    List<Location> locations =
        job
            .findFragment(JobRunner.resolveBatches(job, stage).get(0), null)
            .orElseThrow()
            .files()
            .stream()
            .map(StagedFile::location)
            .toList();
    assertThat(locations).hasSize(1);
    fixture.getStore().deleteObjects(locations);
  }

  private void finishAndCheckJob() {
    JobRunner.runJobWithRecovery(loadJob(), directory, 1);
    fixture.assertSameRows(job.getTable(), "FROM e");
    LayoutAssertions.assertClusteredByK(job.getTable());
  }
}
