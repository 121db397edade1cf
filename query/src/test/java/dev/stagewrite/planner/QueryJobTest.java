package dev.stagewrite.planner;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.core.ErrorCode;
import dev.stagewrite.core.Parallelism;
import dev.stagewrite.core.StagewriteException;
import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.storage.InterceptingObjectStore;
import dev.stagewrite.core.storage.InterceptingObjectStore.Operation;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.storage.ObjectStore;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.executor.Batch;
import dev.stagewrite.executor.BatchRunner;
import dev.stagewrite.plan.QueryPlan;
import dev.stagewrite.plan.ReadMode;
import dev.stagewrite.plan.ScanSource;
import dev.stagewrite.plan.StagePlan;
import dev.stagewrite.plan.StageSummary;
import dev.stagewrite.planner.request.QueryRequest;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Clock;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class QueryJobTest {
  @TempDir private Path directory;
  private QueryFixture fixture;

  @BeforeEach
  void openFixture() throws SQLException {
    fixture = new QueryFixture(directory);
    fixture.addInput(
        "e",
        "SELECT v % 10 AS k, v, TIMESTAMPTZ '2027-01-07 20:00:00+00' AS t FROM range(3000) t(v)",
        3);
    fixture.addInput("r", "SELECT k, k * 2 AS w FROM range(5) t(k)", 2);
  }

  @AfterEach
  void closeFixture() throws SQLException {
    fixture.close();
  }

  @Test
  void jobWithIcebergInputCommitsWhileListingsFail() {
    QueryRequest first = fixture.createRequest("FROM e");
    fixture.runAndCompare(first, 1);
    Environment environment =
        Environment.of(
            new InterceptingObjectStore() {
              @Override
              protected <T> T intercept(
                  Operation operation, Location location, Function<ObjectStore, T> request) {
                if (operation == Operation.LIST) {
                  throw StagewriteException.of(
                      ErrorCode.STORE_UNAVAILABLE, "LIST of %s fails", location);
                }
                return request.apply(fixture.getStore());
              }
            });
    String sql = "SELECT k, count(*) AS n FROM e GROUP BY k";
    QueryRequest request =
        QueryRequest.of("second", first.table(), sql, Map.of("e", List.of(first.table())))
            .withBatchSizeBytes(0L);
    Job job = requireNonNull(new QueryPlanner(environment).openJob(request).job());
    assertThat(job.getPlan().readsTable()).isTrue();
    fixture.runJob(job, 1);
    fixture.assertSameRows(job.getTable(), sql);
  }

  @Test
  void everyBatchHasTheTimeAndTimeZoneOfTheJob() {
    Environment base = fixture.getEnvironment();
    Environment past =
        new Environment(
            base.store(),
            Clock.fixed(Instant.parse("2020-02-29T23:30:00Z"), ZoneOffset.UTC),
            base.sleeper(),
            base.random(),
            base.parallelism());
    QueryRequest request =
        fixture
            .createRequest(
                "SELECT now() AS at_time, current_date AS on_day, t::DATE AS event_day FROM e")
            .withTimeZone("Asia/Tokyo");
    new QueryPlanner(past).openJob(request);
    Job job = fixture.openJob(request);
    fixture.runJob(job, 1);
    fixture.assertSameRows(
        job.getTable(),
        "SELECT TIMESTAMPTZ '2020-02-29 23:30:00+00', DATE '2020-03-01', DATE '2027-01-08' FROM e");
  }

  @Test
  void explainsWithoutWriting() {
    int objectCount = fixture.getStore().getObjects().size();
    QueryExplanation explanation =
        new QueryPlanner(fixture.getEnvironment(), 2)
            .explainQuery(
                fixture.createRequest("SELECT k, max(w) AS w FROM e JOIN r USING (k) GROUP BY k;"));
    assertThat(explanation.stages())
        .extracting(StageSummary::description)
        .containsExactly("scan e, scan r, inner join, aggregate", "aggregate");
    assertThat(explanation.stages()).extracting(StageSummary::batchCount).containsExactly(3, null);
    assertThat(explanation.stages().get(1).dependencies()).containsExactly(0);
    assertThat(explanation.schema())
        .containsExactly(
            new QueryExplanation.OutputColumn("k", "long"),
            new QueryExplanation.OutputColumn("w", "long"));
    assertThat(explanation.columnsRead())
        .isEqualTo(Map.of("e", Set.of("k"), "r", Set.of("k", "w")));
    assertThat(fixture.getStore().getObjects()).hasSize(objectCount);
  }

  @Test
  void refusesInputsThatOneBatchCannotRead() {
    QueryPlanner planner = new QueryPlanner(fixture.getEnvironment(), 1, 200);
    assertThatThrownBy(
            () ->
                planner.openJob(
                    fixture.createRequest("SELECT list(k) OVER (ORDER BY v) AS n FROM e")))
        .hasMessageContainingAll("window without PARTITION BY", "limit is 200 B")
        .isInstanceOfSatisfying(
            StagewriteException.class,
            e -> assertThat(e.getCode()).isEqualTo(ErrorCode.INVALID_INPUT));
    assertThatThrownBy(
            () ->
                planner.openJob(
                    fixture.createRequest("FROM e JOIN r USING (k)").withSplitInput("r")))
        .hasMessageContainingAll("input 'e'", "limit is 200 B");
    assertThat(planner.explainQuery(fixture.createRequest("FROM e JOIN r USING (k)")).batchCount())
        .isEqualTo(3);
  }

  @Test
  void splitsOnlyTheRequestedInput() {
    QueryPlan plan =
        fixture.runAndCompare(
            fixture.createRequest("FROM r LEFT JOIN e USING (k)").withSplitInput("r"), 1);
    assertThat(plan.stages()).hasSize(1);
    assertThat(plan.stages().get(0).listScans())
        .filteredOn(scan -> scan.inputName().equals("e"))
        .extracting(ScanSource::mode)
        .containsExactly(ReadMode.WHOLE);
    assertThatThrownBy(() -> fixture.openJob(fixture.createRequest("FROM e").withSplitInput("r")))
        .hasMessageContaining("Cannot split input 'r'");
  }

  @Test
  void longInListsBecomeJoins() {
    String numbers =
        IntStream.range(-5, 2000)
            .mapToObj(number -> String.valueOf(3 * number))
            .collect(Collectors.joining(", "));
    String texts = "'it''s', '\"$1\\', " + numbers.replaceAll("-?[0-9]+", "'$0'");
    for (String condition :
        List.of("v IN (" + numbers + ")", "nullif(v, 1)::VARCHAR NOT IN (" + texts + ")")) {
      QueryPlan plan = fixture.runAndCompare(fixture.createRequest("FROM e WHERE " + condition), 1);
      assertThat(plan.stages())
          .singleElement()
          .extracting(StagePlan::description)
          .asString()
          .endsWith("join");
    }
    fixture.runAndCompare(
        fixture.createRequest(
            "FROM e WHERE list_filter([v], lambda x: x IN (" + numbers + ")) = []"),
        1);
  }

  @Test
  void emptyResultsArePublished() {
    for (String sql :
        List.of(
            "FROM e WHERE v < 0",
            "SELECT k, max(v) AS v FROM e WHERE v % 2 = 2 GROUP BY k",
            "SELECT k, max(v) AS v FROM e WHERE v < 0 GROUP BY k",
            "SELECT count(*) AS n FROM e WHERE v < 0")) {
      fixture.runAndCompare(fixture.createRequest(sql), 1);
    }
  }

  @Test
  void cancelInterruptsTheQueryAndStagesNothing() {
    Job job =
        fixture.openJob(
            fixture.createRequest(
                "SELECT v, n FROM e, range(1000000000000) t(n) WHERE hash(v, n) = 0"));
    try (BatchRunner runner = new BatchRunner(job, directory);
        Batch batch = runner.createBatch(0)) {
      batch.fetchInput();
      CompletableFuture.delayedExecutor(300, TimeUnit.MILLISECONDS).execute(batch::cancel);
      assertThatThrownBy(batch::computeResult).hasMessageContaining("cancelled");
      assertThatThrownBy(() -> batch.stageResult(() -> {})).hasMessageContaining("cancelled");
    }
    assertThat(job.findFragment(0, null)).isEmpty();
  }

  @Test
  void failedBatchCannotBeStagedAndLeavesTheRunnerUsable() {
    Job job =
        fixture.openJob(
            fixture.createRequest(
                "SELECT CASE WHEN v = 5 THEN error('bad row') ELSE v END AS v FROM e"));
    try (BatchRunner runner = new BatchRunner(job, directory);
        Batch batch = runner.createBatch(0)) {
      batch.fetchInput();
      assertThatThrownBy(batch::computeResult)
          .hasMessageContainingAll("Batch 0", "000.parquet", "bad row");
      assertThatThrownBy(() -> batch.stageResult(() -> {}))
          .isInstanceOf(IllegalStateException.class);
      assertThat(
              runner
                  .runBatch(1, () -> assertThat(job.findFragment(1, null)).isEmpty())
                  .orElseThrow()
                  .sumRowCounts())
          .isEqualTo(1000);
    }
  }

  @Test
  void volatileValuesDifferBetweenBatches() {
    Job job = fixture.openJob(fixture.createRequest("SELECT uuid() AS id FROM e"));
    for (int index = 0; index < 3; index++) {
      try (BatchRunner runner = new BatchRunner(job, directory)) {
        runner.runBatch(index, () -> {});
      }
    }
    new Committer(job).commitJob();
    Location table = job.getTable().getLayout().root();
    Job countJob =
        fixture.openJob(
            QueryRequest.of(
                "count",
                table,
                "SELECT count(DISTINCT id) AS n FROM ids",
                Map.of("ids", List.of(table))));
    fixture.runJob(countJob, 1);
    fixture.assertSameRows(countJob.getTable(), "SELECT 3000");
  }

  @Test
  void keepsRowsOfAFilterWhoseZoneOffsetHasSeconds() {
    fixture.addInput(
        "old",
        "SELECT v % 2 AS k, TIMESTAMPTZ '1971-01-01 00:00:00+00' AS t FROM range(10) t(v)",
        2);
    fixture.runAndCompare(
        fixture
            .createRequest(
                "SELECT k, count(*) AS n FROM old WHERE t = '1971-01-01 00:00:00+00' GROUP BY k")
            .withTimeZone("Africa/Monrovia"),
        1);
  }

  @Test
  void plansDeeplyNestedQueryOnTheProductsThreads() throws Exception {
    QueryRequest request =
        fixture.createRequest(
            IntStream.range(0, 300)
                .mapToObj(index -> ", c" + (index + 1) + " AS (FROM c" + index + ")")
                .collect(Collectors.joining("", "WITH c0 AS (FROM r)", " FROM c300")));
    FutureTask<QueryExplanation> task =
        new FutureTask<>(() -> new QueryPlanner(fixture.getEnvironment()).explainQuery(request));
    Parallelism.createThreadFactory("deep-query").newThread(task).start();
    assertThat(task.get().stages()).extracting(StageSummary::description).containsExactly("scan r");
  }
}
