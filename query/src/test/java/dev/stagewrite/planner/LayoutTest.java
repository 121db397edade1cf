package dev.stagewrite.planner;

import static dev.stagewrite.planner.LayoutAssertions.assertClusteredByK;
import static dev.stagewrite.planner.LayoutAssertions.groupByPartition;
import static dev.stagewrite.planner.LayoutAssertions.listFiles;
import static dev.stagewrite.planner.LayoutAssertions.loadMetadata;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.job.WriteMode;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.input.InputFile;
import dev.stagewrite.plan.BatchDescription;
import dev.stagewrite.plan.BatchInput;
import dev.stagewrite.plan.KeyRange;
import dev.stagewrite.plan.QueryPlan;
import dev.stagewrite.plan.Reproducibility;
import dev.stagewrite.plan.SizingSettings;
import dev.stagewrite.plan.StageHints;
import dev.stagewrite.plan.StagePlan;
import dev.stagewrite.plan.TableSink;
import dev.stagewrite.planner.request.QueryRequest;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.iceberg.DataFile;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The input has 12 files, each with half a day of rows and with every value of {@code k}. */
class LayoutTest {
  private static final int FILE_COUNT = 12;
  private static QueryFixture fixture;

  @BeforeAll
  static void createInput(@TempDir Path directory) throws SQLException {
    fixture = new QueryFixture(directory);
    fixture.executeSql(
        """
        CREATE TABLE e AS SELECT v, (hash(v) % 1000)::BIGINT - 500 AS k, 'depot ' || v % 9 AS depot, md5(v::VARCHAR) AS text,
          TIMESTAMPTZ '1969-12-30 00:00:00+00' + to_seconds(v * 18) AS t, v // 7200 AS part
        FROM range(28800) r(v)""");
    for (int index = 0; index < FILE_COUNT; index++) {
      fixture.addFile(
          "e",
          "part=%d/%02d.parquet".formatted(index / 3, index),
          "SELECT * EXCLUDE (part) FROM e WHERE v // 2400 = " + index);
    }
  }

  @AfterAll
  static void closeFixture() throws SQLException {
    fixture.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      FROM e | day(t) | 1
      FROM e | hour(t) | 1
      FROM (FROM e ORDER BY k) | day(t) | 1
      FROM e | part | 1
      SELECT v, strftime(t, '%Y-%m-%d') AS p FROM e | p | 1
      SELECT v, t::DATE AS p, 'fixed' AS q FROM e | p,q | 1
      SELECT t FROM e WHERE k < 0 UNION ALL SELECT t FROM e WHERE k > 9 | day(t) | 1
      SELECT depot, count(*) AS n FROM e GROUP BY depot | depot | 2
      FROM e | depot | 2
      SELECT v % 2 AS p, v, v AS copy FROM e | p,bucket(9, v) | 2
      SELECT depot, if(v % 7 = 0 AND v < 9000, NULL, {'l': [text, NULL]}) AS s, (v % 2)::VARCHAR::ENUM('1', '0') AS n FROM e | depot | 2
      FROM e | day(t),truncate(7, depot) | 2
      FROM e | truncate(100, k) | 2
      FROM e | bucket(5, v),bucket(2, text) | 2
      SELECT v, if(hash(v) % 40 > 0, 0, hash(v, 1) % 100)::INT AS p FROM e | p | 2
      SELECT v, if(v < 5000, 0, v // 1000) AS p FROM e | p | 1
      SELECT v % 16 AS p, NULL AS n, [] AS l FROM e | p | 2
      SELECT {'a': k * 0.01} AS s FROM e | truncate(250, s.a) | 2
      SELECT k * 0.01 AS d, text::UUID AS u, text::BLOB AS b, t FROM e | bucket(2,d),bucket(2,u),bucket(2,b),bucket(2,t) | 2
      """)
  void exchangesRowsOnlyIfTheInputDoesNotFollowThePartitioning(
      String sql, String partitionBy, int expectedStageCount) {
    QueryRequest request = fixture.createRequest(sql).withPartitionBy(List.of(partitionBy));
    assertThat(runJob(request).stages()).hasSize(expectedStageCount);
    List<DataFile> files = listFiles(getTable(request));
    int partitionCount = groupByPartition(files).size();
    assertThat(files)
        .hasSizeBetween(
            2, expectedStageCount == 2 ? partitionCount : 2 * (FILE_COUNT + partitionCount));
  }

  @ParameterizedTest
  @CsvSource({"backfill, 18, 2", "outlier, 16, 1"})
  void exchangesRowsIfBatchesBetweenTheSampledRunsExceedTheFileBound(
      String input, int lastWideIndex, int expectedStageCount) throws SQLException {
    fixture.executeSql(
        """
        CREATE TABLE %s AS SELECT i, DATE '2026-01-01' + if(i BETWEEN 16 AND %d, v, i)::INT AS day, day::VARCHAR AS text
        FROM range(54) files(i), range(54) r(v)"""
            .formatted(input, lastWideIndex));
    for (int index = 0; index < 54; index++) {
      fixture.addFile(
          input, "%02d.parquet".formatted(index), "FROM " + input + " WHERE i = " + index);
    }
    for (String column : List.of("day", "text")) {
      QueryRequest request =
          fixture.createRequest("FROM " + input).withPartitionBy(List.of(column));
      assertThat(runJob(request).stages()).hasSize(expectedStageCount);
    }
  }

  @ParameterizedTest
  @CsvSource({"DATE, 18, 2", "TIMESTAMP, 18, 2", "TIMESTAMP_NS, 18, 2", "DATE, 16, 1"})
  void findsBackfillBetweenTheSampledRunsOfAnIcebergInput(
      String type, int lastWideIndex, int expectedStageCount) {
    String name = "days_" + type + lastWideIndex;
    Location table = fixture.createRequest("SELECT 1").table();
    // Only the order of appends is defined.
    for (int[] range : new int[][] {{0, 16}, {16, 19}, {19, 54}}) {
      String part = name + "_" + range[0];
      for (int index = range[0]; index < range[1]; index++) {
        fixture.addFile(
            part,
            index + ".parquet",
            "SELECT (DATE '2026-01-01' + %s::INT)::%s AS t FROM range(54) r(v)"
                .formatted(index >= 16 && index <= lastWideIndex ? "v" : index, type));
      }
      QueryRequest append =
          QueryRequest.of(
              part, table, "FROM " + part, fixture.createRequest("FROM " + part).inputs());
      fixture.runJob(fixture.openJob(append.withMode(WriteMode.APPEND).withBatchSizeBytes(0L)), 1);
    }
    fixture.setInput(name, table);

    Job job =
        fixture.openJob(
            fixture
                .createRequest("FROM " + name)
                .withPartitionBy(List.of("day(t)"))
                .withBatchSizeBytes(0L));

    assertThat(QueryPlan.of(job).stages()).hasSize(expectedStageCount);
  }

  @Test
  void dividesALargePartitionAmongBatches() {
    QueryRequest request =
        fixture
            .createRequest("SELECT text, greatest(k, 490) AS p FROM e")
            .withPartitionBy(List.of("p"))
            .withTargetFileSizeBytes(80_000);
    runJob(request);
    List<DataFile> files =
        listFiles(getTable(request)).stream()
            .filter(file -> file.partition().get(0, Long.class) == 490)
            .toList();
    assertThat(
            files.stream()
                .map(file -> Location.parse(file.location()).getName().replaceFirst("-.*", ""))
                .distinct())
        .hasSizeGreaterThan(2);
    assertThat(files).allSatisfy(file -> assertThat(file.fileSizeInBytes()).isGreaterThan(40_000));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      FROM e | k |
      FROM e | K desc nulls first, text |
      FROM e | k | bucket(3, v)
      SELECT k, v, repeat(text, if(v % 500 = 0, 40, 1)) AS text FROM e | k, text | bucket(2, v)
      FROM e ORDER BY k | |
      FROM e ORDER BY k::INT | |
      SELECT k, text, DATE '2027-01-01' + k::INT AS d FROM e | d |
      SELECT k, k AS copy, text, part FROM e ORDER BY -k, v | | part
      SELECT text, max(k) AS k FROM e GROUP BY text ORDER BY 2 | |
      SELECT text, greatest(k, 300) AS k FROM e | k |
      """)
  void sortsRowsAcrossEvenBatches(String sql, String sortBy, String partitionBy) {
    QueryRequest request =
        fixture
            .createRequest(sql)
            .withSortBy(sortBy)
            .withPartitionBy(partitionBy == null ? List.of() : List.of(partitionBy))
            .withTargetFileSizeBytes(500_000);
    runJob(request);
    assertClusteredByK(getTable(request));
    assertThat(listFiles(getTable(request)))
        .allSatisfy(file -> assertThat(file.recordCount()).isLessThan(8000));
    // In the concatenated files, k changes its direction only where a file starts.
    String reversalCount =
        fixture
            .queryColumn(
                "SELECT least(count_if(step > 0), count_if(step < 0)) FROM (SELECT k - lag(k) OVER (ORDER BY rowid) AS step FROM actual_rows)")
            .get(0);
    assertThat(Integer.parseInt(reversalCount)).isLessThan(listFiles(getTable(request)).size());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "FROM e WHERE text LIKE '%x%' ORDER BY k",
        "SELECT upper(text) AS text FROM e ORDER BY text COLLATE nocase",
        "SELECT depot, count(*) AS n FROM e GROUP BY 1 ORDER BY 1"
      })
  void sortsEmptyCollatedAndSmallResults(String sql) {
    assertThat(runJob(fixture.createRequest(sql).withTargetFileSizeBytes(20_000)).stages())
        .hasSizeGreaterThan(1);
  }

  @Test
  void sortsAnUnderestimatedResultAcrossFiles() {
    QueryRequest request =
        fixture
            .createRequest(
                "SELECT (hash(v, n) >> 8)::BIGINT AS k FROM (SELECT v, unnest(range(4000)) AS n FROM e WHERE k = 7)")
            .withSortBy("k")
            .withTargetFileSizeBytes(100_000);
    assertThat(runJob(request).stages()).hasSize(2);
    assertClusteredByK(getTable(request));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      v % 40 | range(400) r(v) | true
      v % 40 | e WHERE k < -480 | true
      v | e WHERE k = 7 | true
      part | e WHERE k < -480 | false
      """)
  void groupsWideRowsByPartitionUnlessEachBatchHasFew(
      String partitionSql, String fromSql, boolean expectsSort) {
    String columns =
        String.join(
            ", ",
            IntStream.range(0, 60).mapToObj(index -> "v + " + index + " AS c" + index).toList());
    List<StagePlan> stages =
        runJob(
                fixture
                    .createRequest(
                        "SELECT %s AS p, %s FROM %s".formatted(partitionSql, columns, fromSql))
                    .withPartitionBy(List.of("p")))
            .stages();
    assertThat(stages.get(stages.size() - 1).sql().contains("ORDER BY")).isEqualTo(expectsSort);
  }

  @Test
  void laterJobsFollowTheSortOrderUntilItsColumnIsDropped() {
    QueryRequest first = fixture.createRequest("FROM e").withSortBy("k");
    runJob(first);
    Function<String, QueryRequest> overwrite =
        sql ->
            QueryRequest.of("job-" + sql.length(), first.table(), sql, first.inputs())
                .withTargetFileSizeBytes(50_000);
    runJob(overwrite.apply("SELECT text, k FROM e"));
    assertClusteredByK(getTable(first));
    assertThat(loadMetadata(getTable(first)).sortOrder().isSorted()).isTrue();
    runJob(overwrite.apply("SELECT text FROM e"));
    assertThat(loadMetadata(getTable(first)).sortOrder().isSorted()).isFalse();
    assertThatThrownBy(() -> runJob(fixture.createRequest("FROM e").withSortBy("absent")))
        .hasMessageContaining("Sort column 'absent'");
  }

  @Test
  void writesSmallRowGroupsInASortedTable() {
    QueryRequest request =
        fixture.createRequest("SELECT -range AS k FROM range(300000)").withSortBy("k");
    fixture.runJob(fixture.openJob(request), 1);
    assertThat(listFiles(getTable(request)).get(0).splitOffsets()).hasSize(2);
  }

  @Test
  void continuesFilesAcrossThePassesOfABatch() {
    fixture.addInput(
        "large", "SELECT (hash(v) % 10000000)::BIGINT AS k FROM range(500000) r(v)", 2);
    QueryRequest request =
        fixture.createRequest("FROM large ORDER BY k").withTargetFileSizeBytes(4_000_000);
    runJob(request);
    assertThat(listFiles(getTable(request))).hasSizeLessThanOrEqualTo(2);
  }

  @Test
  void combinesKeyRangesWithoutRepeatingARowGroup() {
    InputFile file =
        new InputFile(
            Location.parse("s3://warehouse/a"), 9900, null, Map.of(), null, null, List.of(), null);
    List<BatchDescription> batches =
        IntStream.range(0, 16)
            .mapToObj(
                index ->
                    BatchDescription.of(
                        "e",
                        new BatchInput(
                            List.of(file.withByteRange(100L * index, 200).withRowGroups(index, 2)),
                            new KeyRange("v", (long) index, index + 1L))))
            .toList();
    StagePlan stage =
        new StagePlan(
            "",
            "",
            List.of(),
            new TableSink(),
            3200,
            800,
            Reproducibility.NONE,
            false,
            StageHints.NONE);
    assertThat(
            new BatchCombiner(new SizingSettings(1, null, 0), stage, batches)
                .combineForFileSize(200))
        .hasSize(4)
        .element(1)
        .isEqualTo(
            BatchDescription.of(
                "e",
                new BatchInput(
                    List.of(file.withByteRange(400, 500).withRowGroups(4, 5)),
                    new KeyRange("v", 4L, 8L))));
  }

  private static QueryPlan runJob(QueryRequest request) {
    Job job = fixture.openJob(request.withBatchSizeBytes(0L));
    fixture.runJob(job, 1);
    fixture.assertSameRows(
        job.getTable(),
        request.sql().replace("NULL AS", "NULL::INT AS").replace("[] AS", "[]::INT[] AS"));
    return QueryPlan.of(job);
  }

  private static Table getTable(QueryRequest request) {
    return Table.at(fixture.getEnvironment(), request.table());
  }
}
