package dev.stagewrite.executor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.engine.Column;
import dev.stagewrite.exchange.ExchangeOutput;
import dev.stagewrite.plan.ExchangeColumn;
import dev.stagewrite.plan.ExchangeSink;
import dev.stagewrite.plan.ExchangeSource;
import dev.stagewrite.plan.QueryPlan;
import dev.stagewrite.plan.ReadMode;
import dev.stagewrite.plan.Reproducibility;
import dev.stagewrite.plan.SizingSettings;
import dev.stagewrite.plan.StageHints;
import dev.stagewrite.planner.adaptive.StageResolver;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs hand-written graphs with every kind of source. */
class StageGraphTest {
  private static final SizingSettings FIVE_BATCHES = new SizingSettings(5, 0L, 0);

  @TempDir private Path directory;
  private GraphFixture fixture;

  @BeforeEach
  void createFixture() {
    fixture = new GraphFixture(directory);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void joinsSidesWithDifferentPartitionCounts(boolean isAdaptive) {
    int small =
        fixture.addStage(
            "FROM b",
            List.of("k"),
            fixture.addInput("b", "SELECT range - 50 AS k FROM range(100)", 2));
    int large =
        fixture.addStage(
            "FROM a",
            List.of("k"),
            fixture.addInput(
                "a",
                "SELECT range % 1000 - 70 AS k, md5(range::VARCHAR) AS v FROM range(30000)",
                3));
    fixture.addStage(
        "SELECT x.k AS a, y.k AS b, count(*) AS n, min(v) AS v FROM x FULL JOIN y ON x.k = y.k GROUP BY ALL",
        List.of(),
        new ExchangeSource("x", large, ReadMode.PARTITIONED),
        new ExchangeSource("y", small, ReadMode.PARTITIONED));
    Job job = fixture.openJob(new SizingSettings(3, 64_000L, 0), isAdaptive);

    fixture.finishAndCompare(job);

    assertThat(QueryPlan.of(job).stages().subList(0, 2))
        .extracting(stage -> ((ExchangeSink) stage.sink()).partitionCount())
        .doesNotHaveDuplicates();
  }

  @Test
  void dividesMergedObjectsWithoutKeysThatHaveSeveralSegments() {
    int numbers =
        fixture.addStage(
            "FROM a",
            List.of(),
            fixture.addInput("a", "SELECT range AS i, hash(range) AS v FROM range(800000)", 6));
    int merge = fixture.addMergeStage();
    int copy =
        fixture.addStage("FROM x", List.of(), new ExchangeSource("x", numbers, ReadMode.SPLIT));
    fixture.addStage(
        "SELECT count(*) AS n, md5(string_agg(v::VARCHAR)) AS digest FROM y",
        List.of(),
        new ExchangeSource("y", copy, ReadMode.WHOLE));
    Job job = fixture.openJob(new SizingSettings(1, 4_000_000L, 0, 1_000_000_000_000L), true);
    try (BatchRunner runner = new BatchRunner(job, directory)) {
      JobRunner.runBatches(runner, JobRunner.resolveBatches(job, numbers));
      List<Integer> mergeIndexes = JobRunner.resolveBatches(job, merge);
      JobRunner.runBatches(runner, mergeIndexes);

      assertThat(mergeIndexes)
          .map(index -> ExchangeOutput.of(job.findFragment(index, null).orElseThrow()))
          .anyMatch(output -> output.indexCount() > 1);
      assertThat(new StageResolver(job, () -> 7).resolveStage(copy))
          .isGreaterThan(mergeIndexes.size());
    }

    fixture.finishAndCompare(job);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void keepsRowOrderThroughSplitAndWholeReads(boolean isAdaptive) {
    int numbers = fixture.addStage("SELECT hash(range) AS v FROM range(400000)", List.of());
    int union =
        fixture.addStage(
            "FROM a UNION ALL FROM x",
            List.of(),
            fixture.addInput("a", "SELECT range::UBIGINT AS v FROM range(100)", 2),
            new ExchangeSource("x", numbers, ReadMode.SPLIT));
    fixture.addStage(
        "SELECT md5(string_agg(v::VARCHAR)) AS digest FROM y",
        List.of(),
        new ExchangeSource("y", union, ReadMode.WHOLE));
    Job job = fixture.openJob(new SizingSettings(5, isAdaptive ? 1_000_000L : 0L, 0), isAdaptive);

    fixture.finishAndCompare(job);

    assertThat(JobRunner.resolveBatches(job, union))
        .filteredOn(
            index -> ExchangeOutput.countRows(job.findFragment(index, null).orElseThrow()) > 0)
        .hasSizeGreaterThan(4);
  }

  @Test
  void everyBatchSeesTheSameBroadcastOfVolatileRows() {
    int rate =
        fixture.addStage(
            "SELECT random() AS rate", List.of(), Reproducibility.NONE, StageHints.NONE);
    fixture.addStage(
        "FROM a, x",
        List.of(),
        fixture.addInput("a", "FROM range(8)", 4),
        new ExchangeSource("x", rate, ReadMode.WHOLE));
    Job job = fixture.openJob(FIVE_BATCHES, true);

    for (int index = 1; index <= 4; index++) {
      try (BatchRunner runner = new BatchRunner(job, directory)) {
        JobRunner.runBatches(runner, List.of(0, index));
      }
    }
    new Committer(job).commitJob();

    assertThat(fixture.queryTable("SELECT [count(*), count(DISTINCT rate)]::VARCHAR FROM t"))
        .containsExactly("[8, 1]");
  }

  @Test
  void hashesTheValueThatAVolatileKeyHasInTheRow() {
    int rows =
        fixture.addStage(
            "SELECT floor(random() * 20)::INT AS k FROM a",
            List.of("k"),
            Reproducibility.NONE,
            StageHints.NONE,
            fixture.addInput("a", "FROM range(5000)", 2));
    fixture.addStage(
        "SELECT DISTINCT k FROM x", List.of(), new ExchangeSource("x", rows, ReadMode.PARTITIONED));

    assertThat(JobRunner.runJob(fixture.openJob(FIVE_BATCHES, true), directory, 1).rowCount())
        .isEqualTo(20);
  }

  @ParameterizedTest
  @ValueSource(strings = {"true", "false"})
  void readsOneExchangeInAllModes(String condition) {
    int rows =
        fixture.addStage(
            "FROM a WHERE " + condition,
            List.of("k"),
            fixture.addInput("a", "SELECT nullif(range % 40, 3) AS k FROM range(900)", 3));
    int counts =
        fixture.addStage(
            "SELECT k, count(*) * (SELECT count(*) FROM z) AS n FROM x GROUP BY k UNION ALL SELECT k, 1 FROM y",
            List.of(),
            new ExchangeSource("x", rows, ReadMode.PARTITIONED),
            new ExchangeSource("y", rows, ReadMode.SPLIT),
            new ExchangeSource("z", rows, ReadMode.WHOLE));
    fixture.addStage(
        "SELECT count(*) AS row_count, sum(n)::BIGINT AS total FROM w",
        List.of(),
        new ExchangeSource("w", counts, ReadMode.WHOLE));

    fixture.finishAndCompare(fixture.openJob(FIVE_BATCHES, true));
  }

  @ParameterizedTest
  @CsvSource({"10, 4", "100000, 1"})
  void runsALargeBatchInPassesUnlessEachWouldRepeatALargeBroadcast(
      int broadcastRowCount, int expectedPassCount) {
    int rows = fixture.addStage("FROM range(400000)", List.of("range"));
    int broadcast = fixture.addStage("FROM range(" + broadcastRowCount + ")", List.of());
    fixture.addStage(
        "SELECT count(*) AS n FROM x",
        List.of(),
        new ExchangeSource("x", rows, ReadMode.PARTITIONED),
        new ExchangeSource("y", broadcast, ReadMode.WHOLE));

    assertThat(
            JobRunner.runJob(fixture.openJob(new SizingSettings(1, null, 0), true), directory, 1)
                .rowCount())
        .isEqualTo(expectedPassCount);
    assertThat(fixture.queryTable("SELECT sum(n) FROM t")).containsExactly("400000");
  }

  @Test
  void carriesColumnsOfTheTypeNull() {
    List<ExchangeColumn> columns =
        List.of(
            ExchangeColumn.of(new Column("n", "\"NULL\"")),
            ExchangeColumn.of(new Column("s", "STRUCT(a \"NULL\", b \"NULL\"[])")));
    int rows =
        fixture.addStage(
            "SELECT NULL AS n, {'a': NULL, 'b': [NULL]} AS s FROM range(3)", List.of());
    fixture.replaceSink(rows, new ExchangeSink(columns, List.of("n")));
    fixture.addStage(
        "SELECT s::VARCHAR AS t, n::DATE AS d, count(*) AS c FROM x GROUP BY n, s",
        List.of(),
        new ExchangeSource("x", rows, ReadMode.PARTITIONED));

    fixture.finishAndCompare(fixture.openJob(FIVE_BATCHES, true));
  }

  @Test
  void stageIsUndecidedUntilItsProducersAreStaged() {
    int rows =
        fixture.addStage("FROM a", List.of("range"), fixture.addInput("a", "FROM range(900)", 2));
    int result =
        fixture.addStage("FROM x", List.of(), new ExchangeSource("x", rows, ReadMode.PARTITIONED));
    Job job = fixture.openJob(FIVE_BATCHES, true);
    StageResolver resolver = new StageResolver(job);

    try (BatchRunner runner = new BatchRunner(job, directory)) {
      resolver.addFragment(runner.runBatch(0, () -> {}).orElseThrow());
      assertThat(resolver.resolveStages(stage -> false)).isEmpty();
      assertThatThrownBy(() -> resolver.resolveStage(result))
          .hasMessageContaining("not staged: [1]");
      resolver.addFragment(runner.runBatch(1, () -> {}).orElseThrow());
    }

    assertThat(resolver.resolveStages(stage -> stage == rows)).containsExactly(result);
    assertThat(job.findBatchCount(result)).hasValue(5);
    fixture.finishAndCompare(job);
  }
}
