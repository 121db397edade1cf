package dev.stagewrite.sparktests;

import static dev.stagewrite.sparktests.TaskFaults.addFault;
import static dev.stagewrite.sparktests.TaskFaults.claimMarker;
import static dev.stagewrite.sparktests.TestSessions.configureSession;
import static dev.stagewrite.sparktests.TestSessions.countFiles;
import static dev.stagewrite.sparktests.TestSessions.createWriter;
import static dev.stagewrite.sparktests.TestSessions.readTable;
import static org.apache.spark.sql.functions.broadcast;
import static org.apache.spark.sql.functions.col;
import static org.apache.spark.sql.functions.udf;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.spark.MapOutputTrackerMaster;
import org.apache.spark.SparkContext;
import org.apache.spark.SparkEnv;
import org.apache.spark.sql.Column;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.api.java.UDF0;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.storage.RDDBlockId;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import scala.jdk.javaapi.CollectionConverters;

/** Loses map outputs while one task at a time runs, so that Spark computes them again. */
final class ShuffleRecomputationTest {
  private static final AtomicLong NEXT_SHUFFLE_KEY = new AtomicLong();
  private static SparkSession rootSession;
  private final SparkSession spark = rootSession.newSession();
  private final Dataset<Row> rows = spark.range(0, 2000, 1, 1).toDF();
  private final int firstShuffleId = spark.sparkContext().newShuffleId() + 1;
  @TempDir private Path table;

  @BeforeAll
  static void startSession(@TempDir Path directory) {
    rootSession = configureSession("local[1]", directory).getOrCreate();
  }

  @AfterAll
  static void stopSession() {
    rootSession.stop();
  }

  @Test
  void repeatsPartialRerunOfTheWritingStage() {
    assertPublished(addOutputLoss(shuffleWithoutChecksums(createChangingKey()), 0));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void repeatsPartialRerunOfAnEarlierStage(boolean isAdaptive) {
    spark.conf().set("spark.sql.adaptive.enabled", isAdaptive);
    assertPublished(
        addOutputLoss(shuffleWithoutChecksums(createChangingKey()), 0).repartition(1, col("id")));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void refusesPartialRerunOfABroadcast(boolean isAdaptive) {
    spark.conf().set("spark.sql.adaptive.enabled", isAdaptive);
    assertRefused(
        rows.join(broadcast(addOutputLoss(shuffleWithoutChecksums(createChangingKey()), 0)), "id"));
  }

  @Test
  void refusesPartialRerunInASubquery() {
    assertRefused(filterBySubquery("id FROM ids ORDER BY id DESC LIMIT 1"));
  }

  @Test
  void repeatsPartialRerunOfASubqueryStage() {
    assertPublished(filterBySubquery("count(DISTINCT id) FROM ids"));
  }

  private Dataset<Row> filterBySubquery(String subquery) {
    addOutputLoss(shuffleWithoutChecksums(createChangingKey()), 0).createOrReplaceTempView("ids");
    return rows.where("id <= (SELECT " + subquery + ")");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void recomputesCacheWithPartitionsOfTwoComputations(boolean hasChecksums) {
    spark
        .conf()
        .set("spark.sql.shuffle.orderIndependentChecksum.enableFullRetryOnMismatch", hasChecksums);
    Dataset<Row> cached = rows.repartition(4, createChangingKey()).cache();
    assertThat(cached.collectAsList()).hasSize(2000);
    unregisterMapOutputs(firstShuffleId);
    for (Object id : CollectionConverters.asJava(spark.sparkContext().getPersistentRDDs().keys())) {
      SparkEnv.get().blockManager().removeBlock(new RDDBlockId((Integer) id, 0), true);
    }
    assertPublished(cached);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void acceptsCachesBroadcastsAndSubqueriesWithoutLoss(
      boolean isAdaptive, @TempDir Path directory) {
    spark.conf().set("spark.sql.adaptive.enabled", isAdaptive);
    String input = directory.resolve("input").toString();
    rows.selectExpr("id", "id % 2 AS parity").write().partitionBy("parity").parquet(input);
    spark.read().parquet(input).createOrReplaceTempView("facts");
    shuffleWithoutChecksums(createChangingKey()).cache().createOrReplaceTempView("ids");
    assertPublished(
        spark.sql(
            """
            SELECT /*+ BROADCAST(ids) */ facts.id FROM facts JOIN ids ON parity = ids.id
            WHERE ids.id < 5 AND facts.id <= (SELECT max(id) FROM ids)
              AND facts.id IN (SELECT id FROM ids LIMIT 2000) AND EXISTS (SELECT 1 FROM ids)
            """));
  }

  @Test
  void refusesAfterFourInconsistentExecutions() {
    int shuffleId = firstShuffleId;
    assertRefused(
        addFault(
            shuffleWithoutChecksums(createChangingKey()),
            context -> {
              if (context.partitionId() == 0 && context.stageAttemptNumber() == 0) {
                unregisterMapOutputs(shuffleId);
              }
            }));
    assertThat(countFiles(table.resolve("_jobs"), "plan")).isEqualTo(4);
  }

  @Test
  void publishesOneComputationOfACachedKey() {
    Dataset<Row> cached = spark.range(0, 2000, 1, 2).withColumn("key", createChangingKey()).cache();
    String marker = table.resolve("lost").toString();
    assertPublished(
        addFault(
            cached.join(broadcast(cached.select("key")), "key"),
            context -> {
              if (claimMarker(marker)) {
                for (Object id :
                    CollectionConverters.asJava(
                        SparkContext.getOrCreate().getPersistentRDDs().keys())) {
                  SparkEnv.get().blockManager().removeBlock(new RDDBlockId((Integer) id, 1), true);
                }
              }
            }));
    assertThat(countFiles(table.resolve("_jobs"), "plan")).isEqualTo(2);
  }

  @Test
  void acceptsShuffleThatChangedBeforeAnyTaskReadIt() {
    Dataset<Row> shuffled = shuffleWithoutChecksums(createChangingKey());
    unregisterMapOutputs(firstShuffleId);
    assertPublished(shuffled);
  }

  @Test
  void acceptsEarlierStageThatSparkReranCompletely() {
    assertPublished(
        addOutputLoss(rows.repartition(4, createChangingKey()), 1).repartition(3, col("id")));
  }

  @Test
  void acceptsCompleteRerunWhoseOutputsStayedTheSame() {
    Dataset<Row> shuffled = rows.withColumn("key", createChangingKey()).repartition(4, col("id"));
    assertPublished(addOutputLoss(shuffled, 1).select("id").repartition(3, col("id")));
  }

  @Test
  void acceptsTwoStageAttemptsIfTheLastShuffleHasChecksums() {
    assertPublished(
        addFault(
            shuffleWithoutChecksums(col("id")).repartition(4, col("id")),
            context -> {
              if (context.partitionId() == 0) {
                deleteShuffleFiles();
              }
            }));
    assertThat(countFiles(table.resolve("_jobs"), "plan")).isEqualTo(1);
  }

  /** {@code javaRDD} plans the shuffle before the connector enables checksums. */
  private Dataset<Row> shuffleWithoutChecksums(Column key) {
    return spark.createDataFrame(rows.repartition(4, key).javaRDD(), rows.schema());
  }

  private static Column createChangingKey() {
    return udf((UDF0<Long>) () -> NEXT_SHUFFLE_KEY.getAndIncrement(), DataTypes.LongType)
        .asNondeterministic()
        .apply();
  }

  /** Loses the first shuffle's outputs once the task of {@code partitionIndex} has read them. */
  private Dataset<Row> addOutputLoss(Dataset<Row> shuffled, int partitionIndex) {
    int shuffleId = firstShuffleId;
    String marker = table.resolve("lost").toString();
    return addFault(
        shuffled,
        context -> {
          if (context.partitionId() == partitionIndex && claimMarker(marker)) {
            unregisterMapOutputs(shuffleId);
          }
        });
  }

  /** Does for one shuffle what the scheduler does when it loses an executor. */
  private static void unregisterMapOutputs(int shuffleId) {
    ((MapOutputTrackerMaster) SparkEnv.get().mapOutputTracker())
        .unregisterAllMapAndMergeOutput(shuffleId);
  }

  private static void deleteShuffleFiles() throws IOException {
    for (File file :
        CollectionConverters.asJava(
            SparkEnv.get().blockManager().diskBlockManager().getAllFiles())) {
      if (file.getName().startsWith("shuffle_")) {
        Files.deleteIfExists(file.toPath());
      }
    }
  }

  private void assertPublished(Dataset<Row> query) {
    createWriter(query, "overwrite").save(table.toString());
    assertThat(readTable(spark, table).selectExpr("count(*)", "count(DISTINCT id)").first())
        .hasToString("[2000,2000]");
  }

  private void assertRefused(Dataset<Row> query) {
    assertThatThrownBy(() -> assertPublished(query))
        .hasStackTraceContaining("may overlap or omit rows");
    assertThat(table.resolve("metadata/version-hint.text")).doesNotExist();
  }
}
