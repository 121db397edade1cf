package dev.stagewrite.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.executor.Batch;
import dev.stagewrite.executor.BatchRunner;
import dev.stagewrite.executor.JobRunner;
import dev.stagewrite.executor.ScanReader;
import dev.stagewrite.plan.ExchangeSink;
import dev.stagewrite.plan.JobStages;
import dev.stagewrite.plan.JoinOption;
import dev.stagewrite.plan.QueryPlan;
import dev.stagewrite.plan.ReadMode;
import dev.stagewrite.plan.StageDecision;
import dev.stagewrite.plan.StagePlan;
import dev.stagewrite.planner.request.QueryRequest;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The joins and deduplications that a batch computes on the heap give DuckDB's rows. */
class HeapOperatorTest {
  private static final List<String> JOINS =
      List.of(
          "SELECT a.*, b.* FROM %s a JOIN %s b ON a.k = b.k",
          "SELECT a.n, b.text FROM %s a JOIN %s b ON a.k = b.k AND a.n %% 5 < b.n %% 7",
          "SELECT a.*, b.* FROM %s a LEFT JOIN %s b ON a.k = b.k",
          "SELECT a.*, b.* FROM %s a FULL JOIN %s b ON a.k = b.k",
          "SELECT a.n %% 9 AS g, count(b.pair) AS c FROM %s a FULL JOIN %s b ON a.k = b.k GROUP BY 1",
          "FROM %s a SEMI JOIN %s b ON a.k = b.k",
          "FROM %s a ANTI JOIN %s b ON a.k = b.k");

  @TempDir private static Path directory;
  private static QueryFixture fixture;

  private record Outcome(boolean usesHeap, boolean hasKeyPeriod) {}

  @BeforeAll
  static void createInputs() throws SQLException {
    fixture = new QueryFixture(directory);
    // A file has the keys of a fifth of the range, which is too much for key ranges.
    fixture.addInput(
        "events",
        """
        SELECT range AS n, if(range % 101 = 0, NULL, range // 3 - (hash(range) % 1800)::BIGINT) AS k,
          md5(range::VARCHAR) AS text, [range] AS items, (hash(range) % 9000)::BIGINT AS scattered
        FROM range(27000)""",
        18);
    fixture.addInput(
        "parents", "SELECT range AS k, md5(range::VARCHAR) AS note FROM range(8000)", 8);
    fixture.addInput(
        "rows",
        """
        SELECT range AS n, if(range % 997 = 0, NULL, range - (range % 19 = 0)::INTEGER * (range % 6000)) AS k,
          (k * 7)::VARCHAR AS name, md5(range::VARCHAR) || md5((-range)::VARCHAR) AS text
        FROM range(30000)""",
        30);
  }

  @AfterAll
  static void closeFixture() throws SQLException {
    fixture.close();
  }

  /** Runs the job, and compares its rows with DuckDB's. */
  private static Outcome runQuery(QueryRequest request) {
    Job job = fixture.openJob(request.withBroadcastLimitBytes(0L));
    boolean usesHeap = false;
    try (BatchRunner runner = new BatchRunner(job, directory)) {
      for (int stageIndex = 0; stageIndex < job.getPlan().stages().size(); stageIndex++) {
        for (int batchIndex : JobRunner.resolveBatches(job, stageIndex)) {
          try (Batch batch = runner.createBatch(batchIndex)) {
            batch.fetchInput();
            batch.computeResult();
            usesHeap |= batch.getScanReader() == ScanReader.HEAP;
            batch.stageResult(() -> {}).orElseThrow();
          }
        }
      }
    }
    new Committer(job).commitJob();
    fixture.assertSameRows(job.getTable(), request.sql());
    List<StagePlan> stages = QueryPlan.of(job).stages();
    return new Outcome(
        usesHeap,
        stages.stream()
            .flatMap(stage -> stage.listExchanges(ReadMode.PARTITIONED).stream())
            .map(source -> (ExchangeSink) stages.get(source.producerStage()).sink())
            .anyMatch(sink -> sink.keyPeriod() > 0));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " ORDER BY n"})
  void joinBelowThePartitionsOfATableStaysOnTheHeap(String order) {
    QueryRequest request =
        fixture
            .createRequest(
                "SELECT n % 3 AS depot, n, note FROM events FULL JOIN parents ON scattered = parents.k"
                    + order)
            .withPartitionBy(List.of("depot"));
    // A sorted result is printed again without its ORDER BY, so no hint recognizes it.
    assertThat(runQuery(request).usesHeap()).isEqualTo(order.isEmpty());
  }

  /** Each batch has enough rows for several passes. */
  @Test
  void batchesShareNoPartitionOfTheSmallerSide() {
    fixture.addInput(
        "many",
        "SELECT (hash(range) % 500000)::BIGINT AS k, hash(-range) >> 1 AS n FROM range(900000)",
        3);
    fixture.addInput("few", "SELECT 2 * range AS k, range % 1000 AS m FROM range(400000)", 3);
    QueryRequest request =
        fixture
            .createRequest(
                "SELECT m, count(*) AS c, sum(k) AS total, max(n) AS last FROM many FULL JOIN few USING (k) GROUP BY m")
            .withBatchSizeBytes(3_000_000L)
            .withBroadcastLimitBytes(0L);
    Job job = fixture.openJob(request);

    List<List<ScanReader>> readers = ScanReaders.runJob(job, directory);

    fixture.assertSameRows(job.getTable(), request.sql());
    int joinIndex =
        IntStream.range(0, readers.size())
            .filter(index -> readers.get(index).contains(ScanReader.HEAP))
            .findFirst()
            .orElseThrow();
    JobStages stages = new JobStages(job);
    StageDecision join = stages.readDecision(joinIndex);
    List<Integer> partitionCounts =
        join.plan().listExchanges(ReadMode.PARTITIONED).stream()
            .map(source -> stages.readDecision(source.producerStage()).plan().sink())
            .map(sink -> ((ExchangeSink) sink).partitionCount())
            .toList();
    assertThat(partitionCounts).hasSize(2).doesNotHaveDuplicates();
    assertThat(join.listExchangeBatches())
        .hasSizeGreaterThan(1)
        .flatMap(batch -> batch.ranges().values())
        .allMatch(range -> partitionCounts.stream().allMatch(range::isAlignedWith));
  }

  static IntStream listSeeds() {
    return IntStream.range(0, 2 * JOINS.size() * Integer.getInteger("stagewrite.seed-count", 1));
  }

  /** The sides differ in size, so their exchanges have different partition counts. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void joinsAsDuckDbDoes(int seed) {
    Random random = new Random(seed * 7919L);
    String key =
        List.of(
                "%s::INTEGER",
                "%s * 1234567890123",
                "DATE '2027-01-01' + %s::INTEGER",
                "(%s * 0.25)::DECIMAL(9, 2)")
            .get(random.nextInt(4));
    int keyCount = 1500 + random.nextInt(9000);
    List<Integer> rowCounts = List.of(20_000, 300 + random.nextInt(2500));
    for (int side = 0; side < 2; side++) {
      String number = "((hash(range, %d) %% %d)::BIGINT - 100)".formatted(seed + side, keyCount);
      fixture.addInput(
          "side%d_%d".formatted(side, seed),
          """
          SELECT range AS n, if(range %% 13 = 0, NULL, %s) AS k,
            if(range %% 7 = 0, NULL, md5(range::VARCHAR)[:range %% 30]) AS text,
            if(range %% 5 = 0, NULL, {'x': nullif(range %% 3, 0), 'y': text}) AS pair,
            (range * 1.5)::DECIMAL(30, 2) AS wide
          FROM range(%d)"""
              .formatted(key.formatted(number), rowCounts.get(side)),
          2);
    }
    String sql =
        JOINS
            .get(seed / 2 % JOINS.size())
            .formatted(
                Stream.of(seed % 2, 1 - seed % 2).map(side -> "side" + side + "_" + seed).toArray())
            .replace(
                "a.*, b.*", "a.*, b.k AS k2, b.text AS text2, b.pair AS pair2, b.wide AS wide2");
    assertThat(runQuery(fixture.createRequest(sql).withBatchSizeBytes(40_000L)).usesHeap())
        .isTrue();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          true  | true  | SELECT n, note FROM events JOIN parents USING (k)
          true  | true  | SELECT k, n, note FROM events FULL JOIN parents USING (k)
          true  | false | SELECT n, note FROM events JOIN parents ON scattered = parents.k
          false | true  | SELECT items, note FROM events JOIN parents USING (k)
          false | false | SELECT n, parents.k FROM events JOIN parents ON text = note
          false | false | SELECT n, note FROM events LEFT JOIN parents ON events.k = parents.k AND text < note
          false | false | SELECT k, median(n) AS middle FROM events GROUP BY k
          true  | true  | FROM rows QUALIFY row_number() OVER (PARTITION BY k ORDER BY n DESC) = 1
          true  | false | FROM rows QUALIFY row_number() OVER (PARTITION BY name, k % 2 ORDER BY n) = 1
          """)
  void selectsTheOperatorAndThePartitioning(boolean usesHeap, boolean hasKeyPeriod, String sql) {
    assertThat(runQuery(fixture.createRequest(sql))).isEqualTo(new Outcome(usesHeap, hasKeyPeriod));
  }

  @Test
  void boundThatEveryRowPassesKeepsTheEstimateAndTheKeyFilter() {
    List<QueryPlan> plans =
        Stream.of("true", "k >= -5")
            .map(
                condition ->
                    fixture
                        .createRequest(
                            "SELECT n, note FROM events JOIN (FROM parents WHERE %s) p ON scattered = p.k"
                                .formatted(condition))
                        .withBroadcastLimitBytes(0L))
            .map(request -> QueryPlan.of(fixture.openJob(request)))
            .toList();
    assertThat(plans.get(1).stages().get(0).estimatedOutputBytes())
        .isEqualTo(plans.get(0).stages().get(0).estimatedOutputBytes());
    assertThat(
            plans.get(1).stages().stream().flatMap(stage -> stage.hints().joinOptions().stream()))
        .isNotEmpty()
        .allMatch(JoinOption::canFilterProbe);
  }

  @Test
  void dropsUniqueKeysWithoutASalt() {
    String sql = "FROM rows QUALIFY row_number() OVER (PARTITION BY k ORDER BY n DESC) = 1";
    assertThat(runQuery(fixture.createRequest(sql).withBatchSizeBytes(150_000L)))
        .isEqualTo(new Outcome(true, true));
  }
}
