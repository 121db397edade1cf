package dev.stagewrite.executor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.core.commit.Committer;
import dev.stagewrite.core.exchange.ExchangeDirectory;
import dev.stagewrite.core.exchange.ExchangeMode;
import dev.stagewrite.core.exchange.ExchangeSettings;
import dev.stagewrite.core.exchange.ExchangeStorage;
import dev.stagewrite.core.exchange.WorkerAddress;
import dev.stagewrite.core.job.Job;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.engine.Engine;
import dev.stagewrite.engine.EngineSettings;
import dev.stagewrite.engine.MemoryPool;
import dev.stagewrite.plan.ExchangeSink;
import dev.stagewrite.plan.ExchangeSource;
import dev.stagewrite.plan.HeapJoin;
import dev.stagewrite.plan.QueryPlan;
import dev.stagewrite.plan.ReadMode;
import dev.stagewrite.plan.Reproducibility;
import dev.stagewrite.plan.SizingSettings;
import dev.stagewrite.plan.StageHints;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs batches that exceed the memory of their slot, or can use several. */
class BatchMemoryTest {
  private static final long SLOT_BYTES = 64L << 20;

  @TempDir private Path directory;
  private GraphFixture fixture;

  @BeforeEach
  void createFixture() {
    fixture = new GraphFixture(directory);
  }

  /**
   * Runs {@code sql} as one batch over the rows of {@code rowsSql}, and returns the settings of its
   * engines.
   */
  private List<EngineSettings> runStage(String rowsSql, String sql, ReadMode mode, long slotBytes) {
    int rows = fixture.addStage(rowsSql, List.of("k"));
    int result =
        fixture.addStage(
            sql,
            List.of(),
            Reproducibility.SAME_ROWS,
            StageHints.NONE,
            new ExchangeSource("x", rows, mode));
    Job job = fixture.openJob(new SizingSettings(1, Long.MAX_VALUE, 0), true);
    try (BatchRunner runner = new BatchRunner(job, directory)) {
      JobRunner.runBatches(runner, List.of(0));
    }
    List<EngineSettings> usedSettings = new ArrayList<>();
    try (BatchRunner runner =
        new BatchRunner(
            job,
            EngineSettings.of(directory, 1).withMemoryLimitBytes(slotBytes),
            new EngineCache(
                0,
                settings -> {
                  usedSettings.add(settings);
                  return new Engine(settings);
                }),
            new MemoryPool(8))) {
      JobRunner.runBatches(runner, JobRunner.resolveBatches(job, result));
    }
    new Committer(job).commitJob();
    fixture.assertExpectedRows();
    return usedSettings;
  }

  @Test
  void evictsExchangeDataWhenABatchCannotSpill() throws IOException {
    int rows =
        fixture.addStage(
            "SELECT range AS k, repeat(md5(range::VARCHAR), 8) AS v FROM range(400000)",
            List.of("k"));
    int result =
        fixture.addStage(
            "SELECT max(n) AS n, max(w) AS w FROM (SELECT row_number() OVER (ORDER BY v) AS n, v AS w FROM x)",
            List.of(),
            Reproducibility.SAME_ROWS,
            StageHints.NONE,
            new ExchangeSource("x", rows, ReadMode.WHOLE));
    Job opened = fixture.openJob(new SizingSettings(1, Long.MAX_VALUE, 0), true);
    ExchangeStorage storage =
        ExchangeStorage.fromVariables(
            new ExchangeSettings(
                ExchangeMode.WORKERS,
                Files.createDirectory(directory.resolve("exchange")).toString(),
                new WorkerAddress(false, "127.0.0.1", 1, "0")),
            Map.of("STAGEWRITE_TOKEN", "test-token"));
    Table table = opened.getTable();
    Job job =
        Job.load(
            Table.at(table.getEnvironment().withExchange(storage), table.getLocation()),
            opened.getId());
    ExchangeDirectory disk = storage.findDirectory().orElseThrow();
    AtomicInteger fullDiskCount = new AtomicInteger();
    // The disk has no space for spilling while it holds exchange data.
    Function<EngineSettings, Engine> engineFactory =
        settings -> {
          boolean isFull =
              Stream.of(disk.getRoot().toFile().listFiles())
                  .flatMap(stage -> disk.listObjects(stage.toPath()).stream())
                  .anyMatch(disk::hasFile);
          fullDiskCount.addAndGet(isFull ? 1 : 0);
          return new Engine(isFull ? settings.withSpillLimitBytes(1) : settings);
        };

    for (int stageIndex : List.of(rows, result)) {
      // The producer must keep its object on the disk, however little of that is free.
      long allowanceBytes = stageIndex == rows ? Long.MAX_VALUE / 2 : 0;
      disk.addReservedBytes(-allowanceBytes);
      try (BatchRunner runner =
          new BatchRunner(
              job,
              EngineSettings.of(directory, 1).withMemoryLimitBytes(SLOT_BYTES),
              new EngineCache(0, engineFactory),
              new MemoryPool(1))) {
        JobRunner.runBatches(runner, JobRunner.resolveBatches(job, stageIndex));
      }
      disk.addReservedBytes(allowanceBytes);
    }

    new Committer(job).commitJob();
    fixture.assertExpectedRows();
    assertThat(fullDiskCount).hasValue(1);

    assertThat(disk.hasReservedSpace()).isTrue();
  }

  @Test
  void reservationsLeaveOneShareAndNeverExceedThePool() {
    MemoryPool pool = new MemoryPool(4);
    Runnable failOnWait =
        () -> {
          throw new IllegalStateException("The reservation waits");
        };
    try (MemoryPool.Reservation large = pool.reserveMaximum(failOnWait);
        MemoryPool.Reservation spare = pool.reserveShare(failOnWait)) {
      assertThat(large.getShareCount() + spare.getShareCount())
          .isEqualTo(MemoryPool.countShares(4));
      assertThatThrownBy(() -> pool.reserveShare(failOnWait)).hasMessageContaining("waits");
    }
    assertThat(pool.reserveMaximum(failOnWait).getShareCount()).isEqualTo(4);
  }

  @Test
  void dividesAPartitionOfManyKeys() {
    assertThat(
            runStage(
                "SELECT range % 1000 AS k, repeat(md5(range::VARCHAR), 40) AS v FROM range(40000)",
                "SELECT k, list(v ORDER BY v)[7] AS v, median(v) AS m FROM x GROUP BY k",
                ReadMode.PARTITIONED,
                SLOT_BYTES))
        .extracting(EngineSettings::memoryLimitBytes)
        .containsExactly(SLOT_BYTES, SLOT_BYTES);
  }

  @Test
  void largePartitionsAreRefinedIntoPassesThatKeepTheOrderOfEachKey() {
    int rows =
        fixture.addStage(
            "SELECT hash(range % 1200000) AS k, range AS v FROM range(2400000)", List.of("k"));
    // The base of the row ordinals differs between passes.
    fixture.addStage(
        "SELECT getvariable('stagewrite_ordinal_base')::VARCHAR AS pass, count(*) AS key_count, count_if(b - a = 1200000)::BIGINT AS ordered_count FROM (SELECT first(v) AS a, last(v) AS b FROM x GROUP BY k)",
        List.of(),
        new ExchangeSource("x", rows, ReadMode.PARTITIONED));
    Job job = fixture.openJob(new SizingSettings(1, Long.MAX_VALUE, 0, 10), true);
    JobRunner.runJob(job, directory, 1);

    assertThat(((ExchangeSink) QueryPlan.of(job).stages().get(rows).sink()).partitionCount())
        .isEqualTo(4);
    assertThat(
            fixture.queryTable(
                "SELECT concat_ws(' ', count(DISTINCT pass), sum(key_count), sum(ordered_count)) FROM t"))
        .containsExactly("24 1200000 1200000");
  }

  @ParameterizedTest
  @CsvSource({"true, 4", "false, 24"})
  void refinesThePartitionsOfAHeapJoinUnlessItIsStreamed(
      boolean isStreamed, int expectedPassCount) {
    int probe = fixture.addStage("SELECT range AS k FROM range(2400000)", List.of("k"));
    int build = fixture.addStage("SELECT range * 100 AS k FROM range(1000)", List.of("k"));
    // Each pass returns one row.
    String sql = "SELECT count(*) AS row_count FROM x JOIN y USING (k)";
    HeapJoin join =
        new HeapJoin(
            "joined",
            new HeapJoin.Side("x", "k", Map.of("k", "k"), true, false),
            new HeapJoin.Side("y", "k", Map.of(), true, false),
            List.of("k"),
            false,
            isStreamed,
            Map.of(sql, "SELECT count(*) AS row_count FROM joined"));
    fixture.addStage(
        sql,
        List.of(),
        Reproducibility.NONE,
        new StageHints(List.of(), List.of(), null, join, null, null),
        new ExchangeSource("x", probe, ReadMode.PARTITIONED),
        new ExchangeSource("y", build, ReadMode.PARTITIONED));
    JobRunner.runJob(
        fixture.openJob(new SizingSettings(1, Long.MAX_VALUE, 0, 10), true), directory, 1);

    assertThat(fixture.queryTable("SELECT concat_ws(' ', count(*), sum(row_count)) FROM t"))
        .containsExactly(expectedPassCount + " 1000");
  }

  @Test
  void givesAHotKeyTheMemoryOfIdleSlots() {
    assertThat(
            runStage(
                "SELECT 1 AS k, repeat(range::VARCHAR, 30) AS v FROM range(400000)",
                "SELECT k, list(v ORDER BY v)[1234] AS v, median(len(v)) AS m FROM x GROUP BY k",
                ReadMode.PARTITIONED,
                SLOT_BYTES))
        .extracting(EngineSettings::memoryLimitBytes)
        .endsWith(8 * SLOT_BYTES);
  }

  @Test
  void readsStringsOf10MegabytesOneAtATime() {
    assertThat(
            runStage(
                "SELECT range AS k, repeat(md5(range::VARCHAR), 320000) AS v FROM range(12)",
                "SELECT k, md5(v) AS v FROM x",
                ReadMode.PARTITIONED,
                SLOT_BYTES))
        .hasSize(1);
  }

  @Test
  void largeStageOfOneBatchUsesIdleCores() {
    assertThat(
            runStage(
                "SELECT range AS k FROM range(2000000)",
                "SELECT count(DISTINCT k) AS n, median(k) AS m FROM x",
                ReadMode.WHOLE,
                1L << 30))
        .extracting(EngineSettings::threadCount)
        .containsExactly(4);
  }
}
