package dev.stagewrite.sparktests;

import static dev.stagewrite.sparktests.TestSessions.configureSession;
import static dev.stagewrite.sparktests.TestSessions.createWriter;
import static dev.stagewrite.sparktests.TestSessions.readTable;
import static dev.stagewrite.sparktests.TestSessions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.core.maintenance.VersionManager;
import dev.stagewrite.core.storage.LocalObjectStore;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.Table;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.spark.api.java.function.MapFunction;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Encoders;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A retry under a job id either has its rows in the table, or fails. */
final class DriverRetryTest {
  private static final Set<Long> STARTED_IDS = ConcurrentHashMap.newKeySet();
  private static final Set<Long> RELEASED_IDS = ConcurrentHashMap.newKeySet();
  private static SparkSession spark;
  @TempDir private Path table;

  @BeforeAll
  static void startSession(@TempDir Path directory) {
    spark = configureSession("local[2]", directory).getOrCreate();
  }

  @AfterAll
  static void stopSession() {
    spark.stop();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void retryFencesADriverInItsShuffleStage(boolean hasRetryShuffle) {
    STARTED_IDS.clear();
    RELEASED_IDS.clear();
    CompletableFuture<Void> earlier = startAppend(1, true);
    CompletableFuture<Void> retry = startAppend(2, hasRetryShuffle);

    RELEASED_IDS.add(1L);
    waitUntil(earlier::isDone);
    RELEASED_IDS.add(2L);
    retry.join();

    assertThatThrownBy(earlier::join).hasStackTraceContaining("another driver reopened the job");
    assertThat(readTable(spark, table).as(Encoders.LONG()).collectAsList()).containsExactly(2L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"compare", "skip"})
  void retryOfARolledBackJobFails(String policy) {
    createWriter(spark.range(1).toDF(), "append").save(table.toString());
    appendRows(spark.range(1, 2).toDF(), policy);
    new VersionManager(Table.at(Environment.of(new LocalObjectStore()), Location.of(table)))
        .rollBack(1, /* isDryRun= */ false);

    assertThatThrownBy(() -> appendRows(spark.range(1, 2).toDF(), policy))
        .hasMessageContaining("a rollback has undone its version 2");
  }

  /** Returns once the write's first task is waiting for the release of {@code id}. */
  private CompletableFuture<Void> startAppend(long id, boolean hasShuffle) {
    MapFunction<Long, Long> awaitRelease =
        value -> {
          STARTED_IDS.add(value);
          waitUntil(() -> RELEASED_IDS.contains(value));
          return value;
        };
    Dataset<Row> rows = spark.range(id, id + 1, 1, 1).map(awaitRelease, Encoders.LONG()).toDF();
    CompletableFuture<Void> write =
        CompletableFuture.runAsync(
            () -> appendRows(hasShuffle ? rows.repartition(2) : rows, "skip"),
            task -> new Thread(task).start());
    waitUntil(() -> STARTED_IDS.contains(id) || write.isDone());
    return write;
  }

  private void appendRows(Dataset<Row> rows, String policy) {
    createWriter(rows, "append")
        .option("job-id", "nightly")
        .option("if-committed", policy)
        .save(table.toString());
  }
}
