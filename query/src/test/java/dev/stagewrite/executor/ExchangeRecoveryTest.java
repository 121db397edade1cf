package dev.stagewrite.executor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.core.exchange.Replacement;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.StagedFile;
import dev.stagewrite.core.maintenance.ExchangeReleaser;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.Payload;
import dev.stagewrite.core.storage.WriteCondition;
import dev.stagewrite.exchange.ExchangeLostException;
import dev.stagewrite.exchange.ExchangeOutput;
import dev.stagewrite.exchange.StageCopies;
import dev.stagewrite.plan.ExchangeSource;
import dev.stagewrite.plan.ReadMode;
import dev.stagewrite.plan.Reproducibility;
import dev.stagewrite.plan.SizingSettings;
import dev.stagewrite.plan.StageHints;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Loses, damages and releases exchange data (rules 13, 15 and 16). */
class ExchangeRecoveryTest {
  /** Makes the rows too large for their records. */
  private static final String PADDING = "md5(range::VARCHAR) AS padding";

  @TempDir private Path directory;
  private GraphFixture fixture;

  /** Opens a job of three stages, and runs the first {@code stageCount}. */
  private Job runStages(String valueSql, int stageCount) {
    fixture = new GraphFixture(directory);
    int rows =
        fixture.addStage(
            "SELECT range % 50 AS k, " + valueSql + " AS v, " + PADDING + " FROM a",
            List.of("k"),
            fixture.addInput("a", "FROM range(3000)", 3));
    int totals =
        fixture.addStage(
            "SELECT k % 7 AS g, sum(v) AS v, list(padding) AS padding FROM x GROUP BY k",
            List.of("g"),
            Reproducibility.SAME_ROWS,
            StageHints.NONE,
            new ExchangeSource("x", rows, ReadMode.PARTITIONED));
    fixture.addStage(
        "SELECT g, count(*) AS n, max(v)::BIGINT AS v FROM y GROUP BY g",
        List.of(),
        new ExchangeSource("y", totals, ReadMode.PARTITIONED));
    Job job = fixture.openJob(new SizingSettings(3, 0L, 0), true);
    try (BatchRunner runner = new BatchRunner(job, directory)) {
      for (int stage = 0; stage < stageCount; stage++) {
        JobRunner.runBatches(runner, JobRunner.resolveBatches(job, stage));
      }
    }
    return job;
  }

  private static List<Location> listObjects(Job job, int stage) {
    return JobRunner.resolveBatches(job, stage).stream()
        .flatMap(index -> job.findFragment(index, null).orElseThrow().files().stream())
        .map(StagedFile::location)
        .toList();
  }

  private void flipBit(Location location) {
    byte[] content = fixture.getStore().readObject(location).clone();
    content[content.length / 2] ^= 1;
    fixture.getStore().putObject(location, Payload.of(content), WriteCondition.NONE);
  }

  @Test
  void consumerNamesEveryLostProducerAndFetchesOnlyTheirReplacements() {
    Job job = runStages("range", 1);
    int consumer = JobRunner.resolveBatches(job, 1).get(0);
    fixture.getStore().deleteObjects(listObjects(job, 0).subList(1, 3));

    try (BatchRunner runner = new BatchRunner(job, directory)) {
      try (Batch batch = runner.createBatch(consumer)) {
        assertThatThrownBy(batch::fetchInput)
            .isInstanceOfSatisfying(
                ExchangeLostException.class,
                e -> assertThat(e.getBatchIndexes()).containsExactly(1, 2));
      }
      // The next attempt succeeds only if the process has kept this object's rows.
      fixture.getStore().deleteObjects(listObjects(job, 0).subList(0, 1));
      for (Batch next :
          List.of(
              runner.createRecovery(1, null),
              runner.createRecovery(2, null),
              runner.createBatch(consumer))) {
        try (next) {
          next.fetchInput();
          next.computeResult();
          assertThat(next.stageResult(() -> {})).isPresent();
        }
      }
    }
    fixture.recoverAndCompare(job);
  }

  @Test
  void recomputesTwoLevelsOfLostAndDamagedData() {
    Job job = runStages("range", 2);
    JobRunner.resolveBatches(job, 2);
    listObjects(job, 0).forEach(this::flipBit);
    flipBit(job.getStageLayout(1).getExchangeIndex("index-0"));
    fixture.getStore().deleteObjects(listObjects(job, 1));

    fixture.recoverAndCompare(job);
  }

  @Test
  void readsReplacementsWhoseRowOrderChangesTheirSize() {
    fixture = new GraphFixture(directory);
    int rows =
        fixture.addStage(
            "SELECT range AS k, repeat(md5((range // 9)::VARCHAR), range % 7) AS v FROM a ORDER BY random()",
            List.of("k"),
            Reproducibility.SAME_ROWS,
            StageHints.NONE,
            fixture.addInput("a", "FROM range(24000)", 8));
    fixture.addStage("FROM x", List.of(), new ExchangeSource("x", rows, ReadMode.PARTITIONED));
    Job job = fixture.openJob(new SizingSettings(3, 0L, 0), true);
    try (BatchRunner runner = new BatchRunner(job, directory)) {
      JobRunner.runBatches(runner, JobRunner.resolveBatches(job, rows));
    }
    fixture.getStore().deleteObjects(listObjects(job, rows).subList(1, 7));

    fixture.recoverAndCompare(job);

    assertThat(StageCopies.readCopies(job, rows, new BitSet()).replacements())
        .hasSize(6)
        .noneMatch(Replacement::hasRecordedSegments);
    assertThat(StageCopies.readCopies(job, rows, new BitSet()).recordedLocations().values())
        .hasSameElementsAs(listObjects(job, rows));
    assertThat(
            StageCopies.readCopies(job, rows, BitSet.valueOf(new long[] {1}))
                .recordedLocations()
                .values())
        .hasSameElementsAs(listObjects(job, rows).subList(1, 8));
  }

  @Test
  void smallOutputNeedsNoObject() {
    fixture = new GraphFixture(directory);
    int rows =
        fixture.addStage("FROM a", List.of("range"), fixture.addInput("a", "FROM range(90)", 3));
    fixture.addStage("FROM x", List.of(), new ExchangeSource("x", rows, ReadMode.PARTITIONED));
    Job job = fixture.openJob(new SizingSettings(3, 0L, 0), true);

    fixture.finishAndCompare(job);

    assertThat(listObjects(job, rows)).isEmpty();
    assertThat(ExchangeOutput.countRows(job.findFragment(0, null).orElseThrow())).isEqualTo(30);
  }

  @Test
  void restartsAStageThatCannotReproduceItsRows() {
    Job job = runStages("(random() * 1000)::INT", 1);
    List<Integer> consumers = JobRunner.resolveBatches(job, 1);
    try (BatchRunner runner = new BatchRunner(job, directory)) {
      JobRunner.runBatches(runner, consumers.subList(0, 1));
      fixture.getStore().deleteObjects(listObjects(job, 0).subList(0, 1));
      assertThatThrownBy(() -> runner.runBatch(consumers.get(1), () -> {}))
          .hasMessageContaining("Stage 0 was restarted");
    }

    Job restarted = Job.load(job.getTable(), job.getId());
    assertThat(restarted.findFragment(2, null)).isEmpty();
    assertThat(restarted.findFragment(consumers.get(0), null)).isEmpty();
    JobRunner.runJob(restarted, directory, 1);
    assertThat(fixture.queryTable("SELECT sum(n) FROM t")).containsExactly("50");
  }

  @Test
  void replayAfterTheReleaseOfItsInputReturnsItsRecordAndRecomputesNothing() {
    Job job = runStages("(random() * 1000)::INT", 2);
    int consumer = JobRunner.resolveBatches(job, 1).get(0);
    assertThat(new ExchangeReleaser(job, stage -> true).releaseStages(stage -> stage < 2))
        .containsExactly(0);

    try (BatchRunner runner = new BatchRunner(job, directory)) {
      assertThat(runner.runBatch(consumer, () -> {})).isEqualTo(job.findFragment(consumer, null));
    }
    assertThat(job.isCurrent(job.getStateMachine().readState().state())).isTrue();
  }
}
