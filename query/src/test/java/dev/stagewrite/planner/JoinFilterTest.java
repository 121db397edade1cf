package dev.stagewrite.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.storage.InterceptingObjectStore;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.executor.BatchRunner;
import dev.stagewrite.executor.JobRunner;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A scan skips the row groups that have no key of a join's other side, where the join drops their
 * rows.
 */
class JoinFilterTest {
  @TempDir private static Path directory;
  private static QueryFixture fixture;

  @BeforeAll
  static void createInputs() throws SQLException {
    fixture = new QueryFixture(directory);
    String keys =
        "nullif(range - 3000, 5) AS id, DATE '2027-01-01' + (range // 1000)::INT AS day, 'k' || (range // 1000 + 10) AS code";
    fixture.addInput("e", "SELECT " + keys + ", md5(range::VARCHAR) AS v FROM range(20000)", 4);
    fixture.addInput(
        "d",
        "SELECT "
            + keys
            + ", range AS n, ['7', 'n/a'][1 + range % 2] AS reference FROM range(2500, 3500)",
        1);
  }

  @AfterAll
  static void closeFixture() throws SQLException {
    fixture.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          true  |   | SELECT v, n FROM e JOIN d USING (id)
          true  | 0 | SELECT v, n FROM e JOIN d ON e.id = n - 3000 WHERE n % 3 = 0
          true  |   | SELECT v FROM e WHERE day IN (SELECT day FROM d WHERE n % 1000 = 600)
          true  |   | SELECT v, n FROM e JOIN d USING (code) WHERE n % 1000 = 600
          true  |   | SELECT v, n FROM e JOIN d USING (id) WHERE n % 3 = 7
          true  |   | SELECT v FROM e JOIN (FROM d WHERE reference ~ '[0-9]+') ON e.id = reference::BIGINT
          false |   | SELECT v, n FROM e LEFT JOIN d USING (id)
          false |   | SELECT v FROM e ANTI JOIN d USING (id)
          false |   | SELECT v, id IN (SELECT id FROM d) AS found FROM e
          false |   | SELECT v, n FROM e JOIN d ON e.id IS NOT DISTINCT FROM d.id
          false |   | SELECT m, n FROM (SELECT id, max(v) OVER (PARTITION BY day) AS m FROM e) JOIN d USING (id)
          """)
  void prunesOnlyRowsThatTheJoinDrops(
      boolean expectsPruning, @Nullable Long broadcastLimitBytes, String sql) {
    Job job =
        fixture.openJob(
            fixture
                .createRequest(sql)
                .withBatchSizeBytes(100_000L)
                .withBroadcastLimitBytes(broadcastLimitBytes));
    Set<Location> openedFiles = ConcurrentHashMap.newKeySet();
    Set<Location> readFiles = ConcurrentHashMap.newKeySet();
    ObjectStore store =
        new InterceptingObjectStore() {
          @Override
          protected <T> T intercept(
              Operation operation, Location location, Function<ObjectStore, T> request) {
            // The first request reads the footer.
            if (location.uri().contains("/inputs/e/") && !openedFiles.add(location)) {
              readFiles.add(location);
            }
            return request.apply(fixture.getStore());
          }
        };
    Job observedJob =
        Job.load(Table.at(Environment.of(store), job.getTable().getLocation()), job.getId());
    try (BatchRunner runner = new BatchRunner(observedJob, directory)) {
      for (int stage = 0; stage < job.getPlan().stages().size(); stage++) {
        JobRunner.runBatches(runner, JobRunner.resolveBatches(observedJob, stage));
      }
    }
    new Committer(job).commitJob();

    fixture.assertSameRows(job.getTable(), sql);
    assertThat(readFiles).hasSizeBetween(expectsPruning ? 0 : 4, expectsPruning ? 1 : 4);
  }
}
