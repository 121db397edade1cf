package dev.stagewrite.executor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.job.Job;
import dev.stagewrite.exchange.ExchangeOutput;
import dev.stagewrite.plan.ExchangeSource;
import dev.stagewrite.plan.JoinOption;
import dev.stagewrite.plan.ReadMode;
import dev.stagewrite.plan.Reproducibility;
import dev.stagewrite.plan.SizingSettings;
import dev.stagewrite.plan.StageHints;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks each decision that measured sizes make, and that it keeps the result. */
class AdaptiveJoinTest {
  @TempDir private Path directory;
  private GraphFixture fixture;

  @BeforeEach
  void createFixture() {
    fixture = new GraphFixture(directory);
  }

  /**
   * Adds the stages 0 (build), 1 (probe) and 2 (join) after any earlier ones, and returns the last.
   */
  private int addJoin(String keySql, String joinType, boolean canBroadcast) {
    int build =
        fixture.addStage(
            "FROM b",
            List.of("k"),
            fixture.addInput("b", "SELECT range - 50 AS k, range % 9 AS g FROM range(100)", 2));
    int probe =
        fixture.addStage(
            "FROM a",
            List.of("k"),
            fixture.addInput(
                "a", "SELECT " + keySql + " AS k, md5(range::VARCHAR) AS v FROM range(6000)", 6));
    return addJoinStage(
        "SELECT x.k, v, g FROM x " + joinType + " JOIN y ON x.k = y.k",
        new JoinOption("x", "y", canBroadcast, joinType.equals("INNER")),
        probe,
        build);
  }

  private int addJoinStage(String sql, JoinOption option, int probe, int build) {
    return fixture.addStage(
        sql,
        List.of("g"),
        Reproducibility.SAME_ROWS,
        StageHints.of(List.of("join_order"), List.of(option), null),
        new ExchangeSource(option.probeView(), probe, ReadMode.PARTITIONED),
        new ExchangeSource(option.buildView(), build, ReadMode.PARTITIONED));
  }

  private Job runJob(long broadcastLimitBytes) {
    Job job = fixture.openJob(new SizingSettings(6, 0L, broadcastLimitBytes), true);
    fixture.finishAndCompare(job);
    return job;
  }

  private static List<Long> listRowCounts(Job job, int stage) {
    return JobRunner.resolveBatches(job, stage).stream()
        .map(index -> ExchangeOutput.countRows(job.findFragment(index, null).orElseThrow()))
        .toList();
  }

  @Test
  void broadcastsAlongAChainOfJoins() {
    int names =
        fixture.addStage(
            "FROM c",
            List.of("g"),
            fixture.addInput("c", "SELECT range AS g, 'n' || range AS name FROM range(5)", 1));
    int joined = addJoin("range - 70", "LEFT", true);
    int result =
        addJoinStage(
            "FROM p LEFT JOIN q USING (g)", new JoinOption("p", "q", true, false), joined, names);

    Job job = runJob(1_000_000);

    assertThat(listRowCounts(job, joined - 1)).isEmpty();
    assertThat(listRowCounts(job, joined)).isEmpty();
    assertThat(listRowCounts(job, result)).hasSize(6).containsOnly(1000L);
  }

  @ParameterizedTest
  @CsvSource({"5600, 0", "5599, 6"})
  void limitsABroadcastByItsDecodedSize(long limitBytes, int expectedProbeBatchCount) {
    addJoin("range - 70", "LEFT", true);

    assertThat(listRowCounts(runJob(limitBytes), 1)).hasSize(expectedProbeBatchCount);
  }

  @Test
  void dropsProbeRowsWithoutAMatchBeforeTheExchange() {
    addJoin("nullif(range - 70, 5)", "INNER", true);

    assertThat(listRowCounts(runJob(0), 1).stream().mapToLong(Long::longValue).sum())
        .isBetween(99L, 300L);
  }

  @ParameterizedTest
  @CsvSource({"LEFT, true, 1000, 1600", "FULL, false, 3000, 4000"})
  void splitsASkewedPartitionWhereTheJoinAllows(
      String joinType, boolean canBroadcast, long minimumCount, long maximumCount) {
    addJoin("CASE WHEN range % 2 = 0 THEN 7 ELSE range END", joinType, canBroadcast);

    assertThat(Collections.max(listRowCounts(runJob(0), 2))).isBetween(minimumCount, maximumCount);
  }

  @ParameterizedTest
  @CsvSource({"2, 60000", "6, 10000"})
  void skipsAPartialAggregateThatRemovesFewRows(int groupSize, long expectedRowCount) {
    String key = "hash(range // " + groupSize + ") % 1000000000000 AS k";
    int partial =
        fixture.addStage(
            "SELECT " + key + ", count(*) AS n FROM a GROUP BY k",
            List.of("k"),
            Reproducibility.SAME_ROWS,
            StageHints.of(List.of(), List.of(), "SELECT " + key + ", 1 FROM a"),
            fixture.addInput("a", "FROM range(120000)", 2));
    fixture.addStage(
        "SELECT k, sum(n)::BIGINT AS n FROM x WHERE k % 100 = 0 GROUP BY k",
        List.of(), new ExchangeSource("x", partial, ReadMode.PARTITIONED));
    Job job = fixture.openJob(new SizingSettings(2, null, 0), true);

    try (BatchRunner runner = new BatchRunner(job, directory)) {
      JobRunner.runBatches(runner, List.of(0, 1));
    }

    assertThat(listRowCounts(job, partial)).containsExactly(60000L / groupSize, expectedRowCount);
    // A new process must recompute the lost rows with the query that wrote them.
    fixture
        .getStore()
        .deleteObjects(List.of(job.findFragment(1, null).orElseThrow().files().get(0).location()));
    fixture.recoverAndCompare(job);
  }

  @Test
  void keepsAPartialAggregateThatRemovesAHotKey() {
    String key = "CASE WHEN range % 3 = 0 THEN -1 ELSE range END AS k";
    int partial =
        fixture.addStage(
            "SELECT DISTINCT " + key + " FROM a",
            List.of("k"),
            Reproducibility.SAME_ROWS,
            StageHints.of(List.of(), List.of(), "SELECT " + key + " FROM a"),
            fixture.addInput("a", "FROM range(90000)", 3));
    fixture.addStage(
        "SELECT DISTINCT k FROM x",
        List.of(),
        new ExchangeSource("x", partial, ReadMode.PARTITIONED));
    Job job = fixture.openJob(new SizingSettings(8, 0L, 0), true);

    try (BatchRunner runner = new BatchRunner(job, directory)) {
      JobRunner.runBatches(runner, List.of(0, 1, 2));
    }

    assertThat(listRowCounts(job, partial)).containsExactly(20001L, 30000L, 20001L);
  }
}
