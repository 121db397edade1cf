package dev.stagewrite.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.Parallelism;
import dev.stagewrite.planner.request.QueryRequest;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Random queries over skewed data, run in batches with replays, must give the rows of an unsplit
 * run.
 */
class SplitEquivalenceTest {
  private static final int QUERY_COUNT = Integer.getInteger("stagewrite.query-count", 150);

  /** They partition every join, leave the choice to the stage record, and broadcast. */
  private static final List<Long> BROADCAST_LIMITS = List.of(0L, 12_000L, 1L << 28);

  private static final long FIRST_SEED = Long.getLong("stagewrite.seed", 1);

  @Test
  void batchesGiveTheUnsplitResult(@TempDir Path directory) throws SQLException {
    try (QueryFixture fixture = new QueryFixture(directory)) {
      // A third of the rows have k = 0, and j grows with the row number. The other columns include
      // NULL, both zeros, NaN, and texts that differ only in case.
      fixture.addInput(
          "e",
          """
          SELECT CASE WHEN hash(v, 1) % 3 = 0 THEN 0 WHEN hash(v, 2) % 20 > 0 THEN (hash(v, 3) % 40)::BIGINT - 9 END AS k,
            CASE WHEN v >= 20 THEN v // 60 + (hash(v, 4) % 2)::BIGINT * (v < 300)::BIGINT END AS j,
            ['a', 'A', 'b', 'B', '', 'é', NULL][1 + (hash(v, 5) % 7)::INTEGER] AS s,
            ['0.0', '-0.0', 'nan', '-nan', '1.5', 'inf', NULL][1 + (hash(v, 6) % 7)::INTEGER]::DOUBLE AS x, v
          FROM range(600) t(v)""",
          3);
      fixture.addInput(
          "r",
          "SELECT nullif(n % 9 * 5, 10) + n // 11 * 100 AS k, n * 45 AS w FROM range(12) t(n)",
          1);
      fixture.executeSql("PRAGMA disable_optimizer");
      Map<String, Integer> stepCounts = new ConcurrentSkipListMap<>();
      Queue<String> failures = new ConcurrentLinkedQueue<>();
      Parallelism.ofThreads(Math.min(8, Runtime.getRuntime().availableProcessors()))
          .forEachIndex(
              QUERY_COUNT,
              index -> {
                long seed = FIRST_SEED + index;
                String sql = new QueryGenerator(seed).generateQuery();
                try {
                  QueryRequest request =
                      fixture
                          .createRequest(sql)
                          .withBroadcastLimitBytes(BROADCAST_LIMITS.get((int) (seed % 3)))
                          .withAdaptive(seed % 10 > 0);
                  fixture.runAndCompare(request, seed).stages().stream()
                      .flatMap(stage -> Stream.of(stage.description().split(", ", -1)))
                      .distinct()
                      .forEach(step -> stepCounts.merge(step, 1, Integer::sum));
                } catch (RuntimeException | AssertionError e) {
                  failures.add("seed=" + seed + " sql=" + sql + ": " + e + "\n");
                }
              });
      System.out.println("Queries with each step: " + stepCounts);
      failures.forEach(System.out::println);
      assertThat(failures).isEmpty();
      assertThat(stepCounts)
          .containsKeys(
              "aggregate",
              "window",
              "top-N",
              "inner join",
              "left join",
              "mark join",
              "asof left join",
              "union all",
              "scan e by key ranges of v");
    }
  }
}
