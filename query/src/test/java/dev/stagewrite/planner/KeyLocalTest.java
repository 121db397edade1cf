package dev.stagewrite.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Parallelism;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.job.Fragment;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.storage.InterceptingObjectStore;
import dev.stagewrite.core.storage.InterceptingObjectStore.Operation;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.exchange.ExchangeOutput;
import dev.stagewrite.executor.BatchRunner;
import dev.stagewrite.input.InputFile;
import dev.stagewrite.plan.ExchangeSink;
import dev.stagewrite.plan.QueryPlan;
import dev.stagewrite.plan.SizingSettings;
import dev.stagewrite.planner.request.QueryRequest;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class KeyLocalTest extends QueryTestBase {
  private static final String MEDIANS_SQL = "SELECT k, median(v) AS middle FROM e GROUP BY k";

  private void addUnclusteredInput(int fileCount) {
    fixture.addInput(
        "e",
        "SELECT v % 101 AS k, v, md5(v::VARCHAR) || md5((-v)::VARCHAR) AS unused FROM range(8000) t(v)",
        fileCount);
  }

  @Test
  void mapBatchWritesOneObjectWithOnlyTheNeededColumnsAndRows() {
    addUnclusteredInput(4);
    String sql = "SELECT k, median(v) AS middle FROM (SELECT * FROM e) WHERE v >= 1000 GROUP BY k";
    Job job = fixture.openJob(fixture.createRequest(sql).withAdaptive(false));
    fixture.runJob(job, 1);
    fixture.assertSameRows(job.getTable(), sql);
    assertThat(job.getPlan().intermediateBatchCount()).isEqualTo(4);
    assertThat(((ExchangeSink) QueryPlan.of(job).stages().get(0).sink()).columns()).hasSize(2);
    List<Fragment> fragments =
        IntStream.range(0, 4)
            .mapToObj(index -> job.findFragment(index, null).orElseThrow())
            .toList();
    assertThat(fragments.stream().mapToLong(ExchangeOutput::countRows).sum()).isEqualTo(7000);
  }

  @Test
  void reducerFailsUntilAllMapBatchesAreStaged() {
    addUnclusteredInput(3);
    Job job = fixture.openJob(fixture.createRequest(MEDIANS_SQL).withAdaptive(false));
    try (BatchRunner runner = new BatchRunner(job, directory)) {
      runner.runBatch(0, () -> {});
      runner.runBatch(2, () -> {});
      assertThatThrownBy(() -> runner.runBatch(3, () -> {}))
          .hasMessageContaining("[1]")
          .isInstanceOfSatisfying(
              StagewriteException.class,
              e -> assertThat(e.getCode()).isEqualTo(ErrorCode.FRAGMENTS_MISSING));
      assertThat(job.findFragment(3, null)).isEmpty();
      IntStream.range(1, job.getPlan().batchCount())
          .forEach(index -> runner.runBatch(index, () -> {}));
    }
    new Committer(job).commitJob();
    fixture.assertSameRows(job.getTable(), MEDIANS_SQL);
  }

  @Test
  void laterReducersReadOneIndexObjectForEach256MapBatches() {
    addUnclusteredInput(260);
    Job job = fixture.openJob(fixture.createRequest(MEDIANS_SQL).withAdaptive(false));
    try (BatchRunner runner = new BatchRunner(job, directory)) {
      Parallelism.ofThreads(4).forEachIndex(260, index -> runner.runBatch(index, () -> {}));
      runner.runBatch(260, () -> {});
    }
    List<Location> readLocations = new CopyOnWriteArrayList<>();
    ObjectStore recordingStore =
        new InterceptingObjectStore() {
          @Override
          protected <T> T intercept(
              Operation operation, Location location, Function<ObjectStore, T> request) {
            if (operation == Operation.GET) {
              readLocations.add(location);
            }
            return request.apply(fixture.getStore());
          }
        };
    try (BatchRunner runner =
        new BatchRunner(
            Job.load(
                Table.at(Environment.of(recordingStore), job.getTable().getLayout().root()),
                job.getId()),
            directory)) {
      IntStream.range(261, job.getPlan().batchCount())
          .forEach(index -> runner.runBatch(index, () -> {}));
    }
    assertThat(readLocations)
        .extracting(Location::uri)
        .noneMatch(uri -> uri.contains("/fragments/"))
        .filteredOn(uri -> uri.contains("/exchange/"))
        .hasSize(2);
    new Committer(job).commitJob();
    fixture.assertSameRows(job.getTable(), MEDIANS_SQL);
  }

  @Test
  void exchangeKeepsTypesAndRowOrder() {
    fixture.addInput(
        "e",
        """
        SELECT (v % 7)::VARCHAR AS "bucket", v, 1 / (v + 3) AS c0, {'a': [v, NULL], 'b': MAP {'x': v}} AS "a ""b", md5(v::VARCHAR)::UUID AS id, unhex(md5(v::VARCHAR)) AS bytes,
          v::DECIMAL(30, 4) AS amount, make_timestamp(v * 1001) AS moment, 18446744073709551615::UBIGINT - v::UBIGINT AS large, json_object('v', v) AS document
        FROM range(500) t(v)""",
        4);
    QueryPlan plan =
        fixture.runAndCompare(
            fixture.createRequest(
                "SELECT bucket, first(v) AS first_v, sum(c0) AS total, string_agg(e::VARCHAR) AS texts, typeof(first(e)) AS type_name FROM e GROUP BY bucket"),
            1);
    assertThat(plan.stages()).hasSize(2);
  }

  @Test
  void exchangeKeepsTheExtremeValuesOfFlatTypes() {
    fixture.addInput(
        "e",
        """
        SELECT v % 7 AS k, v, [true, false][i] AS flag, [-128, 127][i]::TINYINT AS tiny, [-32768, 32767][i]::SMALLINT AS small,
          ['NaN', '-0.0'][i]::FLOAT AS single, ['-Infinity', 'NaN'][i]::DOUBLE AS twice, ['', repeat('é', 5000)][i] AS text,
          [-9.9, 0.1][i]::DECIMAL(2, 1) AS narrow, [repeat('9', 38), '-' || repeat('9', 38)][i]::DECIMAL(38, 0) AS wide,
          ['infinity', '-infinity'][i]::DATE AS day, ['infinity', '-infinity'][i]::TIMESTAMP AS moment,
          ['-infinity', '2027-01-01'][i]::TIMESTAMPTZ AS instant, unhex(md5(text)) AS bytes, md5(text)::UUID AS id
        FROM (SELECT v, 1 + v % 3 AS i FROM range(300) t(v))""",
        3);
    // DuckDB's reader scans a bucket that has a UUID, and the scan function any other.
    for (String rows : List.of("e", "(SELECT * EXCLUDE (id) FROM e) e")) {
      String sql =
          "SELECT k, string_agg(e::VARCHAR) AS texts, typeof(first(e)) AS type_name FROM "
              + rows
              + " GROUP BY k";
      assertThat(fixture.runAndCompare(fixture.createRequest(sql), 1).stages()).hasSize(2);
    }
  }

  @Test
  void exchangeOfWideRowsKeepsTheirOrder() {
    String columns =
        IntStream.range(0, 170)
            .mapToObj(index -> ", true AS flag" + index)
            .collect(Collectors.joining());
    fixture.addInput(
        "e",
        "SELECT v % 7 AS k, (hash(v) % 1000)::INTEGER AS v" + columns + " FROM range(7000) t(v)",
        3);
    String sql =
        "SELECT k, string_agg(v::VARCHAR) AS texts, last(COLUMNS('flag')) FROM e GROUP BY k";
    assertThat(fixture.runAndCompare(fixture.createRequest(sql), 1).stages()).hasSize(2);
  }

  @Test
  void exchangeHasALimitedNumberOfProducerBatches() {
    List<InputFile> files =
        IntStream.range(0, 100_000)
            .mapToObj(
                index ->
                    new InputFile(Location.parse("s3://warehouse/" + index), 400_000_000, null))
            .toList();
    List<List<InputFile>> batches =
        new ScanDivider(
                fixture.getEnvironment(),
                new SizingSettings(8, 0L, 0),
                /* canMergeExchanges= */ false)
            .splitForExchange(files, 1);
    assertThat(batches).hasSize(9_600);
    assertThat(batches.stream().flatMap(List::stream)).isEqualTo(files);
  }

  @Test
  void partitionedInputNeedsNoExchange() {
    fixture.executeSql(
        "CREATE TABLE e AS SELECT nullif((v % 4)::VARCHAR, '3') AS k, v FROM range(100) t(v)");
    for (int index = 0; index < 8; index++) {
      fixture.addFile(
          "e",
          "k="
              + (index % 4 == 3 ? "__HIVE_DEFAULT_PARTITION__" : index % 4)
              + "/"
              + index
              + ".parquet",
          "SELECT v FROM e WHERE v % 8 = " + index);
    }
    QueryRequest request = fixture.createRequest(MEDIANS_SQL);
    QueryExplanation explanation = new QueryPlanner(fixture.getEnvironment()).explainQuery(request);
    assertThat(explanation.batchCount()).isEqualTo(4);
    assertThat(explanation.mapBatchCount()).isZero();
    fixture.runAndCompare(request, 1);
  }

  @Test
  void inputOrderedByTheKeyNeedsNoExchange() {
    // Neighbouring row groups overlap, one has NULL keys, and one has the extreme values.
    fixture.addInput(
        "e",
        """
        SELECT CASE WHEN v = 0 THEN -9223372036854775808 WHEN v = 49151 THEN 9223372036854775807 WHEN v NOT BETWEEN 30000 AND 30005 THEN v // 4 + (hash(v) % 200)::BIGINT END AS k, v
        FROM range(49152) t(v)""",
        4);
    for (long batchSizeBytes : List.of(0L, 50_000L, 70_000L)) {
      QueryPlan plan =
          fixture.runAndCompare(
              fixture.createRequest(MEDIANS_SQL).withBatchSizeBytes(batchSizeBytes),
              batchSizeBytes);
      assertThat(plan.stages().get(0).description())
          .as("batchSizeBytes=%d", batchSizeBytes)
          .isEqualTo("scan e by key ranges of k, aggregate");
    }
  }

  @Test
  void keyRangesOfThousandsOfFilesFollowFileBounds() {
    fixture.addInput(
        "e", "SELECT nullif(range // 3 - 700, 5) AS k, range AS v FROM range(4200)", 2100);
    QueryPlan plan =
        fixture.runAndCompare(
            fixture
                .createRequest("SELECT k, median(v) AS m FROM e GROUP BY k")
                .withBatchSizeBytes(100_000L),
            1);
    assertThat(plan.stages().get(0).description()).startsWith("scan e by key ranges of k");
  }

  @Test
  void lastKeyRangesDecreaseInSize() {
    List<KeyStatistics.RowGroupKeys> rowGroups =
        IntStream.range(0, 24)
            .mapToObj(
                index -> new KeyStatistics.RowGroupKeys("e", index, 0, 4, 100, index, index, false))
            .toList();
    List<KeyRangePlanner.RangeBatch> evenBatches =
        KeyRangePlanner.planRanges("k", rowGroups, 6, Long.MAX_VALUE).orElseThrow();
    assertThat(KeyRangePlanner.splitTail(evenBatches, rowGroups, 4))
        .extracting(batch -> batch.rowGroups().size())
        .containsExactly(4, 4, 3, 3, 2, 2, 2, 2, 1, 1);
  }

  @Test
  void keyRangesOfRandomRowGroupsCoverEveryKeyOnce() {
    int plannedCount = 0;
    int cutCount = 0;
    for (long seed = 0; seed < 500; seed++) {
      Random random = new Random(seed);
      List<KeyStatistics.RowGroupKeys> rowGroups =
          IntStream.range(0, 1 + random.nextInt(40))
              .mapToObj(
                  index -> {
                    long minimum = random.nextInt(200) - 100;
                    long maximum = minimum + random.nextInt(8) - 1;
                    return new KeyStatistics.RowGroupKeys(
                        "e",
                        index,
                        0,
                        4,
                        1 + random.nextInt(100),
                        minimum,
                        maximum,
                        maximum < minimum || random.nextInt(10) == 0);
                  })
              .toList();
      List<KeyRangePlanner.RangeBatch> evenBatches =
          KeyRangePlanner.planRanges("k", rowGroups, 2 + random.nextInt(8), Long.MAX_VALUE)
              .orElse(null);
      if (evenBatches == null) {
        continue;
      }
      plannedCount++;
      int evenCount = evenBatches.size();
      List<KeyRangePlanner.RangeBatch> batches =
          KeyRangePlanner.splitTail(evenBatches, rowGroups, random.nextInt(evenCount));
      cutCount += batches.size() - evenCount;
      for (KeyStatistics.RowGroupKeys rowGroup : rowGroups) {
        if (rowGroup.mayHaveNulls()) {
          assertThat(batches.get(0).rowGroups()).contains(rowGroup);
        }
        LongStream.rangeClosed(rowGroup.minimum(), rowGroup.maximum())
            .forEach(
                key ->
                    assertThat(batches)
                        .filteredOn(
                            batch ->
                                key
                                        >= Objects.requireNonNullElse(
                                            batch.range().lowerBound(), Long.MIN_VALUE)
                                    && key
                                        < Objects.requireNonNullElse(
                                            batch.range().upperBound(), Long.MAX_VALUE))
                        .singleElement()
                        .satisfies(
                            batch -> assertThat(batch.rowGroups()).containsOnlyOnce(rowGroup)));
      }
    }
    assertThat(cutCount).isGreaterThan(100);
    assertThat(plannedCount).isGreaterThan(250);
  }

  @Test
  void keyLargerThanMemorySpills() {
    fixture.addInput(
        "e",
        "SELECT CASE WHEN v % 100 = 0 THEN v % 7 ELSE 3 END AS k, v, (v * 7919 % 100003)::VARCHAR || repeat('x', 1000) AS s FROM range(200000) t(v)",
        3);
    String sql =
        "SELECT k, v, s, n FROM (SELECT *, row_number() OVER (PARTITION BY k ORDER BY s, v) AS n FROM e) WHERE n % 1000 = 0";
    Job job = fixture.openJob(fixture.createRequest(sql).withAdaptive(false));
    try (BatchRunner runner = new BatchRunner(job, directory, 150_000_000)) {
      IntStream.range(0, job.getPlan().batchCount())
          .forEach(index -> runner.runBatch(index, () -> {}));
    }
    new Committer(job).commitJob();
    fixture.assertSameRows(job.getTable(), sql);
  }
}
