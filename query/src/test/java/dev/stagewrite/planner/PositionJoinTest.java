package dev.stagewrite.planner;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.job.Job;
import dev.stagewrite.executor.ScanReader;
import dev.stagewrite.plan.ExchangeSink;
import dev.stagewrite.plan.QueryPlan;
import dev.stagewrite.plan.ReadMode;
import dev.stagewrite.plan.StagePlan;
import dev.stagewrite.planner.request.QueryRequest;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A join exchanges positions in place of wide rows only where that is cheaper. */
class PositionJoinTest {
  private static final String LATEST_SQL =
      "(FROM e QUALIFY row_number() OVER (PARTITION BY id ORDER BY n DESC) = 1)";

  @TempDir private static Path directory;
  private static QueryFixture fixture;

  @BeforeAll
  static void createInputs() throws SQLException {
    fixture = new QueryFixture(directory);
    fixture.addInput(
        "e",
        """
        SELECT range AS n, (hash(range % 11500) >> 4)::BIGINT AS id,
          nullif((hash(range) % 3100)::BIGINT, 7) AS k, range % 100 AS weight,
          md5(range::VARCHAR) || md5((-range - 1)::VARCHAR) || sha256(range::VARCHAR) AS payload
        FROM range(12000)""",
        4);
    fixture.addInput(
        "s",
        """
        SELECT range * 2 % 3401 AS k, range % 90 AS maximum,
          sha256(range::VARCHAR) || sha256((-range - 1)::VARCHAR) AS note FROM range(3600)""",
        2);
    fixture.addInput(
        "u",
        """
        SELECT range * 2 % 3401 AS k, range % 90 AS maximum, nullif('L' || range % 7, 'L3') AS label
        FROM range(3300)""",
        2);
    fixture.addInput(
        "limits",
        """
        SELECT range * 2 % 3401 AS k, nullif(60 + range % 30, 61) AS high, nullif(range % 30, 1) AS low
        FROM range(3300)""",
        2);
    // Only the rows that a later one of their id outranks have an invalid code and closed_us.
    fixture.addInput(
        "revised",
        """
        SELECT range AS n, (hash(range % 11500) >> 4)::BIGINT AS id, range % 100 AS weight,
          if(range < 500, 9223372036854775807, range % 100) AS closed_us,
          if(range < 500, 0, 1 + range * 2 % 3000) AS k, if(range < 500, 'none', k::VARCHAR)[:4] AS code,
          md5(range::VARCHAR) || md5((-range - 1)::VARCHAR) || sha256(range::VARCHAR) AS payload
        FROM range(12000)""",
        4);
    fixture.addInput("early", "SELECT range AS n, range % 7 AS maximum FROM range(2000)", 2);
  }

  @AfterAll
  static void closeFixture() throws SQLException {
    fixture.close();
  }

  private static QueryRequest createRequest(String sql) {
    return fixture.createRequest(sql.replace("LATEST", LATEST_SQL)).withBroadcastLimitBytes(0L);
  }

  /** Returns whether the result of a join goes back to the splits. */
  private static boolean joinsPositions(QueryPlan plan) {
    return plan.stages().stream()
        .flatMap(stage -> stage.listExchanges(ReadMode.BY_SPLIT).stream())
        .anyMatch(
            source ->
                plan.stages().subList(0, source.producerStage() + 1).stream()
                    .anyMatch(stage -> !stage.hints().joinOptions().isEmpty()));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          true  | SELECT n, payload, maximum FROM e JOIN s USING (k)
          true  | SELECT n, payload, s.k FROM s RIGHT JOIN e ON e.k = s.k AND weight > maximum
          true  | SELECT n, payload FROM e ANTI JOIN s USING (k)
          true  | SELECT payload FROM (FROM e WHERE n % 3 > 0) e SEMI JOIN s ON s.k = e.k AND maximum < weight
          true  | SELECT payload, maximum FROM (FROM e UNION ALL FROM e WHERE n < 99) JOIN s USING (k)
          true  | SELECT u, payload, maximum FROM (SELECT *, unnest([1, n]) AS u FROM e) JOIN s USING (k)
          true  | SELECT e.*, weight - maximum AS excess FROM LATEST e JOIN s USING (k) WHERE weight > maximum
          true  | SELECT k, upper(payload) AS text, maximum FROM (FROM LATEST WHERE n % 5 > 0) LEFT JOIN s USING (k)
          true  | SELECT maximum, max(payload) AS last FROM e JOIN s USING (k) GROUP BY 1
          false | SELECT n, weight, maximum FROM e JOIN s USING (k)
          false | SELECT n, payload, note FROM e JOIN s USING (k)
          false | SELECT n, payload, maximum FROM e FULL JOIN s USING (k)
          false | SELECT k, max(payload) AS last, sum(maximum) AS total FROM e JOIN s USING (k) GROUP BY k
          """)
  void exchangesPositionsOfWideRows(boolean expectsPositions, String sql) {
    assertThat(joinsPositions(fixture.runAndCompare(createRequest(sql), 1)))
        .isEqualTo(expectsPositions);
  }

  /** The keys of {@code u} are unique. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          true  | SELECT n, payload, maximum, label FROM e JOIN u USING (k)
          true  | SELECT n, payload, label FROM e LEFT JOIN u ON e.k = u.k AND weight > maximum
          true  | SELECT n, payload FROM e ANTI JOIN s USING (k)
          true  | SELECT n, payload FROM e JOIN u ON e.k + 1 = u.k AND weight > 100 + maximum
          true  | SELECT e.*, weight - maximum AS excess FROM LATEST e JOIN u USING (k) WHERE weight > maximum
          true  | SELECT label, max(payload) AS last FROM (FROM LATEST WHERE n % 5 > 0) JOIN u USING (k) GROUP BY 1
          false | SELECT n, payload, maximum FROM e JOIN (FROM u UNION ALL FROM u) USING (k)
          false | SELECT n, payload, maximum FROM (FROM e WHERE n % 3 > 0) JOIN u USING (k)
          """)
  void decodesOnlyTheRowsThatHaveOneMatch(boolean expectsSelection, String sql) {
    QueryRequest request = createRequest(sql);
    Job job = fixture.openJob(request);
    List<List<ScanReader>> readers = ScanReaders.runJob(job, directory);
    fixture.assertSameRows(job.getTable(), request.sql());
    List<StagePlan> stages = QueryPlan.of(job).stages();
    int attachingIndex =
        IntStream.range(0, stages.size())
            .filter(index -> !stages.get(index).listExchanges(ReadMode.BY_SPLIT).isEmpty())
            .max()
            .orElseThrow();
    assertThat(readers.get(attachingIndex))
        .containsOnly(expectsSelection ? ScanReader.HEAP : ScanReader.FUNCTION);
  }

  @ParameterizedTest
  @ValueSource(strings = {"e", "LATEST"})
  void leavesTheOperatorsThatExceedTheHeapToDuckDb(String rowsSql) {
    QueryRequest request =
        createRequest("SELECT n, payload, label FROM %s JOIN u USING (k)".formatted(rowsSql));
    Job job = fixture.openJob(request);
    assertThat(ScanReaders.runJob(job, directory, 3000))
        .allSatisfy(readers -> assertThat(readers).doesNotContain(ScanReader.HEAP));
    assertThat(joinsPositions(QueryPlan.of(job))).isTrue();
    fixture.assertSameRows(job.getTable(), request.sql());
  }

  /** A row's number counts only live rows, so it is not the row's index in a file with deletes. */
  @Test
  void attachesMatchesBesideDeletionVectors() {
    ChangedTable source =
        new ChangedTable(
            fixture,
            directory,
            "FROM e",
            request ->
                request
                    .withProperties(ChangedTable.MERGE_ON_READ)
                    .withTargetFileSizeBytes(200_000));
    source.applyStatement("DELETE FROM stagewrite_target AS t WHERE n % 11 = 0 AND n < 2000", 0);
    fixture.executeSql("CREATE VIEW live AS FROM stagewrite_target");
    fixture.setInput("live", source.getTable().getLocation());
    for (String rowsSql : List.of("live", LATEST_SQL.replace("FROM e", "FROM live"))) {
      QueryRequest request =
          createRequest("SELECT n, payload, label FROM %s JOIN u USING (k)".formatted(rowsSql));
      Job job = fixture.openJob(request);
      List<List<ScanReader>> readers = ScanReaders.runJob(job, directory);
      fixture.assertSameRows(job.getTable(), request.sql());
      assertThat(joinsPositions(QueryPlan.of(job))).isTrue();
      assertThat(readers.get(readers.size() - 1)).contains(ScanReader.HEAP, ScanReader.FUNCTION);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT n, payload, label FROM latest JOIN u USING (k)",
        "SELECT n, payload FROM latest LEFT JOIN u USING (k) WHERE code::BIGINT > coalesce(maximum, 0)",
        "SELECT n, payload, maximum FROM latest l LEFT JOIN s ON l.k = s.k AND weight > maximum",
        "SELECT n, payload FROM (FROM latest WHERE weight > 9) ANTI JOIN u USING (k)",
        "SELECT code::BIGINT AS number, payload, label FROM latest JOIN u USING (k)",
        "SELECT n, payload, label FROM latest JOIN u ON code::BIGINT = u.k",
        "SELECT n, payload, label FROM latest l JOIN u ON l.k = u.k AND code::BIGINT > maximum",
        "SELECT n, payload, label FROM (FROM latest WHERE code::BIGINT > 9) JOIN u USING (k)",
        "SELECT n, payload FROM latest JOIN u USING (k) WHERE make_timestamp(closed_us) > make_timestamp(maximum)"
      })
  void joinReceivesNoOutrankedRows(String sql) {
    QueryPlan plan =
        fixture.runAndCompare(
            createRequest(
                "WITH latest AS (FROM revised QUALIFY row_number() OVER (PARTITION BY id ORDER BY n DESC) = 1) "
                    + sql),
            1);
    // No scan reads both the outranked positions and the matches: no outranked row has a match.
    assertThat(plan.stages())
        .map(stage -> stage.listExchanges(ReadMode.BY_SPLIT).size())
        .filteredOn(exchangeCount -> exchangeCount > 0)
        .containsOnly(1);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          true  | e JOIN limits l ON e.k = l.k AND weight > high
          true  | e JOIN limits l ON e.k = l.k AND weight >= high
          true  | e JOIN limits l ON e.k = l.k AND weight < low
          true  | e JOIN limits l ON e.k = l.k AND low >= weight
          true  | e JOIN limits l ON e.k = l.k AND high <= weight AND low < weight
          true  | e SEMI JOIN limits l ON e.k = l.k AND high < weight
          true  | LATEST e JOIN limits l ON e.k = l.k AND weight >= high
          false | e JOIN limits l ON e.k = l.k AND weight > low
          false | e JOIN limits l ON e.k = l.k AND weight <> high
          false | e JOIN limits l ON e.k = l.k AND (weight > high OR weight < low)
          false | e LEFT JOIN limits l ON e.k = l.k AND weight > high
          false | e ANTI JOIN limits l ON e.k = l.k AND weight > high
          """)
  void dropsProbeRowsOutsideTheBoundsOfTheBuildSide(boolean expectsBounds, String joinSql) {
    QueryPlan plan =
        fixture.runAndCompare(createRequest("SELECT n, weight, payload FROM " + joinSql), 1);
    assertThat(joinsPositions(plan)).isTrue();
    assertThat(
            plan.stages().stream()
                .anyMatch(
                    stage ->
                        !stage.listScans().isEmpty()
                            && !stage.listExchanges(ReadMode.WHOLE).isEmpty()))
        .isEqualTo(expectsBounds);
  }

  /** The planner samples four files, and only the second of nine has the lowest value. */
  @Test
  void takesTheBoundsFromAllBuildRows() {
    fixture.addInput(
        "uneven",
        "SELECT range * 2 % 3401 AS k, if(range BETWEEN 450 AND 650, 0, 70) + range % 20 AS high FROM range(3330)",
        9);
    QueryPlan plan =
        fixture.runAndCompare(
            createRequest("SELECT n, payload FROM e JOIN uneven u ON e.k = u.k AND weight > high"),
            1);
    assertThat(plan.stages()).anyMatch(stage -> !stage.listExchanges(ReadMode.WHOLE).isEmpty());
  }

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("stagewrite.seed-count", 4));
  }

  /** Only some splits have a row with two matches, so one job uses both ways to attach them. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void attachesRandomMatchesAsDuckDbDoes(int seed) {
    Random random = new Random(seed * 7919L);
    String name = "random_" + seed;
    fixture.addInput(
        name,
        """
        SELECT range * 2 %% 3401 AS k, (hash(range, %d) %% %d)::BIGINT AS maximum,
          if(range %% 5 = 0, NULL, repeat('x', (range %% 3) * 9)) AS label
        FROM range(%d)"""
            .formatted(seed, 1 + random.nextInt(200), 3400 + random.nextInt(5)),
        2);
    String sql =
        "SELECT n, payload, maximum, label FROM %s e %s JOIN %s r ON e.k = r.k AND weight > maximum"
            .formatted(
                random.nextBoolean() ? "e" : "LATEST", random.nextBoolean() ? "LEFT" : "", name);
    assertThat(joinsPositions(fixture.runAndCompare(createRequest(sql), seed))).isTrue();
  }

  /** The readers may skip different rows of a scan that only the other side's bounds prune. */
  @Test
  void doesNotNumberTheRowsOfAPrunedScan() {
    String sql = "SELECT payload, maximum FROM e JOIN early ON e.k = early.n";
    assertThat(joinsPositions(fixture.runAndCompare(createRequest(sql), 1))).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"s, false", "(FROM s WHERE note < '8'), true"})
  void waitsOnlyForABuildSideOfUnknownSize(String buildSql, boolean expectsWait) {
    Job job =
        fixture.openJob(
            createRequest(
                    "SELECT n, note FROM (FROM e UNION ALL FROM e UNION ALL FROM e) LEFT JOIN %s USING (k)"
                        .formatted(buildSql))
                .withBroadcastLimitBytes(1000L));
    assertThat(job.getPlan().stages().get(1).dependencies().contains(0)).isEqualTo(expectsWait);
  }

  @Test
  void arrangesTheAttachedRowsInPartitions() {
    QueryPlan plan =
        fixture.runAndCompare(
            createRequest("SELECT weight, payload, maximum FROM LATEST JOIN s USING (k)")
                .withPartitionBy(List.of("maximum")),
            2);
    assertThat(joinsPositions(plan)).isTrue();
    StagePlan attaching = plan.stages().get(plan.stages().size() - 2);
    assertThat(attaching.listScans()).hasSize(1);
    assertThat(requireNonNull(attaching.hints().attachedMatches()).appliesTo(attaching)).isTrue();
    assertThat(attaching.sink()).isInstanceOf(ExchangeSink.class);
  }
}
