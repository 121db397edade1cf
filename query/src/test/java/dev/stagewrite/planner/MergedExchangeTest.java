package dev.stagewrite.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.maintenance.ExchangeReleaser;
import dev.stagewrite.exchange.ExchangeOutputs;
import dev.stagewrite.exchange.IndexAccess;
import dev.stagewrite.executor.BatchRunner;
import dev.stagewrite.executor.JobRunner;
import dev.stagewrite.plan.ExchangeRange;
import dev.stagewrite.plan.ExchangeSink;
import dev.stagewrite.plan.JobStages;
import dev.stagewrite.plan.MergeRanges;
import dev.stagewrite.plan.QueryPlan;
import dev.stagewrite.plan.SizingSettings;
import dev.stagewrite.plan.StageKind;
import dev.stagewrite.plan.StagePlan;
import dev.stagewrite.planner.adaptive.StageResolver;
import dev.stagewrite.planner.request.QueryRequest;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs small inputs through merge stages, and compares the results with plain DuckDB. */
class MergedExchangeTest extends QueryTestBase {
  /** Makes an exchange of a few rows as large as one that is always merged. */
  private static final long ALWAYS_MERGED_SCALE = 1_000_000_000_000L;

  private static final String EVENTS_SQL =
      """
      SELECT range AS id, CASE WHEN range %% 3 = 0 THEN 7 WHEN range %% 50 = 1 THEN NULL ELSE hash(range) %% 900 END::INT AS k,
        (hash(range, 1) %% 1000)::INT AS v, md5(range::VARCHAR) AS text, [range, NULL] AS items FROM range(%d)
      """;

  @AfterEach
  void clearSizingProperties() {
    System.clearProperty(SizingSettings.MERGE_THRESHOLD_PROPERTY);
    System.clearProperty(SizingSettings.SIZE_SCALE_PROPERTY);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT k, count(*) AS n, median(v) AS m, sum(v) AS s FROM events GROUP BY k",
        "SELECT k, string_agg(text, '') AS texts, first(id) AS first_id FROM events GROUP BY k",
        "SELECT id, items, name FROM events JOIN keys USING (k)",
        "SELECT id, name FROM events FULL JOIN keys USING (k)",
        "SELECT name, count(DISTINCT v) AS n FROM events JOIN keys USING (k) GROUP BY name",
        "SELECT id, sum(v) OVER (PARTITION BY k ORDER BY id) AS s FROM events",
        "FROM events QUALIFY row_number() OVER (PARTITION BY v, k ORDER BY id DESC) = 1",
        "SELECT k FROM events EXCEPT SELECT k FROM keys"
      })
  void mergedExchangesGiveTheRowsOfOneMachine(String sql) {
    addInputs(30_000, 6);
    Job job = openJob(fixture.createRequest(sql).withBroadcastLimitBytes(0L), ALWAYS_MERGED_SCALE);
    fixture.runJob(job, sql.hashCode());

    fixture.assertSameRows(job.getTable(), sql);
    assertThat(listMergeStages(job)).isNotEmpty().allMatch(stage -> countBatches(job, stage) > 0);
  }

  @Test
  void broadcastReadsAMergedBuildSideAndLeavesTheProbeSideUnmerged() {
    addInputs(30_000, 6);
    String sql =
        "SELECT id, n FROM events JOIN (SELECT k, count(*) AS n FROM events WHERE text LIKE '%abc%' GROUP BY k) USING (k)";
    Job job =
        openJob(fixture.createRequest(sql).withBroadcastLimitBytes(20_000L), ALWAYS_MERGED_SCALE);
    fixture.runJob(job, 1);

    fixture.assertSameRows(job.getTable(), sql);
    assertThat(listMergeStages(job))
        .map(stage -> countBatches(job, stage) > 0)
        .containsExactly(true, true, false);
  }

  @Test
  void sortedFilesOfAMergedExchangeDoNotOverlap() {
    addInputs(30_000, 6);
    String sql = "SELECT k, id, text FROM events";
    Job job =
        openJob(
            fixture.createRequest(sql).withSortBy("k").withTargetFileSizeBytes(100_000),
            ALWAYS_MERGED_SCALE);
    fixture.runJob(job, 1);

    fixture.assertSameRows(job.getTable(), sql);
    assertThat(listMergeStages(job)).singleElement().matches(stage -> countBatches(job, stage) > 3);
    assertThat(
            JobRunner.resolveBatches(job, job.getPlan().stages().size() - 1).stream()
                .flatMap(index -> job.findFragment(index, null).orElseThrow().files().stream())
                .map(file -> file.metrics().columns().get(0))
                .filter(column -> column.lowerBound() != null)
                .map(
                    column ->
                        Stream.of(column.lowerBound(), column.upperBound())
                            .map(
                                bound ->
                                    Conversions.<Integer>fromByteBuffer(
                                        Types.IntegerType.get(), bound))
                            .toList())
                // The files of one batch are uploaded concurrently.
                .sorted(
                    Comparator.<List<Integer>, Integer>comparing(bounds -> bounds.get(0))
                        .thenComparing(bounds -> bounds.get(1)))
                .flatMap(List::stream)
                .toList())
        .hasSizeGreaterThan(4)
        .isSorted();
  }

  @Test
  void rangesOfProducersKeepTheOrderOfEachKeyAndLeaveConsumersFewReads() {
    addInputs(6_000, 300);
    String sql = "SELECT k, list(text)::VARCHAR AS texts FROM events GROUP BY k";
    Job job = openJob(fixture.createRequest(sql).withBatchSizeBytes(1L), ALWAYS_MERGED_SCALE);
    fixture.runJob(job, 1);

    fixture.assertSameRows(job.getTable(), sql);
    JobStages stages = new JobStages(job);
    assertThat(stages.readDecision(1).listExchangeBatches())
        .anyMatch(batch -> batch.ranges().values().iterator().next().firstProducer() == 256);
    assertThat(
            new ExchangeOutputs(stages, IndexAccess.READ_WRITE)
                .resolveOutput(0)
                .measureRows()
                .readCount())
        .isLessThan(10);
    MergeRanges ranges = new MergeRanges(stages, 1);
    assertThat(ranges.findReaders(0)).isNotEqualTo(ranges.findReaders(299));
    for (int batchIndex : JobRunner.resolveBatches(job, 1)) {
      ExchangeRange range = stages.readBatch(batchIndex, null).ranges().values().iterator().next();
      assertThat(IntStream.range(range.firstProducer(), range.endProducer()))
          .map(producer -> ranges.findReaders(producer).orElseThrow())
          .allMatch(readers -> readers.first() <= batchIndex && batchIndex < readers.end());
    }
  }

  @Test
  void smallExchangeHasNoMergeStage() {
    addInputs(30_000, 6);
    assertThat(
            listMergeStages(
                openJob(
                    fixture.createRequest("SELECT k, median(v) AS m FROM events GROUP BY k"), 1)))
        .isEmpty();
  }

  @Test
  void exchangeThatIsSmallerThanItsInputStaysDirect() {
    addInputs(30_000, 6);
    String sql = "SELECT k, median(v) AS m FROM events WHERE text LIKE '%abcd%' GROUP BY k";
    Job job = openJob(fixture.createRequest(sql), 300_000);
    fixture.runJob(job, 1);

    fixture.assertSameRows(job.getTable(), sql);
    assertThat(listMergeStages(job))
        .singleElement()
        .matches(stage -> countBatches(job, stage) == 0);
  }

  @Test
  void exchangeByTablePartitionHasThePartitionsOfADirectOne() {
    addInputs(30_000, 6);
    QueryRequest request =
        fixture
            .createRequest("SELECT id, v % 8 AS day FROM events")
            .withPartitionBy(List.of("day"));
    int directCount = countFirstPartitions(openJob(request, 1));
    System.setProperty(SizingSettings.MERGE_THRESHOLD_PROPERTY, "1");
    Job job =
        openJob(fixture.createRequest(request.sql()).withPartitionBy(request.partitionBy()), 1);

    assertThat(listMergeStages(job)).hasSize(1);
    assertThat(countFirstPartitions(job)).isEqualTo(directCount);
  }

  private static int countFirstPartitions(Job job) {
    JobRunner.resolveBatches(job, 0);
    return ((ExchangeSink) new JobStages(job).readDecision(0).plan().sink()).partitionCount();
  }

  @Test
  void mergeReplacesLostProducersAndThenReleasesThem() {
    addInputs(30_000, 6);
    String sql = "SELECT k, string_agg(text, '') AS texts FROM events GROUP BY k";
    Job job = openJob(fixture.createRequest(sql), ALWAYS_MERGED_SCALE);
    try (BatchRunner runner = new BatchRunner(job, directory)) {
      JobRunner.runBatches(runner, JobRunner.resolveBatches(job, 0));
      deleteObject(job, 2);
      List<Integer> mergeIndexes = JobRunner.resolveBatches(job, 1);
      // The first attempt pauses before its record, and so becomes a zombie.
      int zombieIndex = mergeIndexes.get(0);
      runner.runBatch(zombieIndex, () -> JobRunner.runBatches(runner, mergeIndexes));

      assertThat(new ExchangeReleaser(job, stage -> stage == 1).releaseStages(stage -> stage <= 1))
          .containsExactly(0);
      JobRunner.runBatches(runner, List.of(zombieIndex));
      deleteObject(job, mergeIndexes.get(1));
      JobRunner.runBatches(runner, JobRunner.resolveBatches(job, 2));
    }
    new Committer(job).commitJob();

    fixture.assertSameRows(job.getTable(), sql);
  }

  @Test
  void batchCountsFollowTheSlotsAtTheTimeOfTheDecision() {
    addInputs(30_000, 6);
    Job job = openJob(fixture.createRequest("SELECT median(v) AS m FROM events GROUP BY text"), 1);
    try (BatchRunner runner = new BatchRunner(job, directory)) {
      JobRunner.runBatches(runner, JobRunner.resolveBatches(job, 0));
    }
    assertThat(new StageResolver(job, () -> 12).resolveStage(1)).isEqualTo(12);
  }

  private void deleteObject(Job job, int batchIndex) {
    fixture
        .getStore()
        .deleteObjects(
            List.of(job.findFragment(batchIndex, null).orElseThrow().files().get(0).location()));
  }

  private void addInputs(int rowCount, int fileCount) {
    fixture.addInput("events", EVENTS_SQL.formatted(rowCount), fileCount);
    fixture.addInput(
        "keys",
        "SELECT (hash(range) % 1200)::INT AS k, 'name' || range % 40 AS name FROM range(700)",
        3);
  }

  private Job openJob(QueryRequest request, long sizeScale) {
    System.setProperty(SizingSettings.SIZE_SCALE_PROPERTY, String.valueOf(sizeScale));
    return fixture.openJob(request);
  }

  private static List<Integer> listMergeStages(Job job) {
    List<StagePlan> stages = QueryPlan.of(job).stages();
    return IntStream.range(0, stages.size())
        .filter(index -> stages.get(index).kind() == StageKind.MERGE)
        .boxed()
        .toList();
  }

  private static int countBatches(Job job, int stageIndex) {
    return job.findBatchCount(stageIndex).orElseThrow();
  }
}
