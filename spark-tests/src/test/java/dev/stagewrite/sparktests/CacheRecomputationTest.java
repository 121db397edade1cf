package dev.stagewrite.sparktests;

import static dev.stagewrite.sparktests.TaskFaults.addFault;
import static dev.stagewrite.sparktests.TaskFaults.claimMarker;
import static dev.stagewrite.sparktests.TestSessions.collectSortedJson;
import static dev.stagewrite.sparktests.TestSessions.configureSession;
import static dev.stagewrite.sparktests.TestSessions.createWriter;
import static dev.stagewrite.sparktests.TestSessions.expectFailure;
import static dev.stagewrite.sparktests.TestSessions.readTable;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.spark.SparkEnv;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.RowFactory;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.api.java.UDF0;
import org.apache.spark.sql.functions;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.storage.RDDBlockId;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Splits a cache by a random flag, and loses one of its partitions between the two halves. */
final class CacheRecomputationTest {
  private static SparkSession spark;
  @TempDir private Path table;

  @BeforeAll
  static void startSession(@TempDir Path directory) {
    spark = configureSession("local[1]", directory).getOrCreate();
  }

  @AfterAll
  static void stopSession() {
    spark.stop();
  }

  @Test
  void recomputesCachesOfANestedDataFrame() {
    UDF0<Boolean> drawFlag = () -> ThreadLocalRandom.current().nextBoolean();
    Dataset<Row> base =
        spark
            .range(0, 2000, 1, 2)
            .withColumn(
                "flag", functions.udf(drawFlag, DataTypes.BooleanType).asNondeterministic().apply())
            .cache();
    base.count();
    int baseId =
        Collections.max(
            JavaSparkContext.fromSparkContext(spark.sparkContext()).getPersistentRDDs().keySet());
    Dataset<Row> flagged = base.where("flag").cache();
    Dataset<Row> unusedHalf = base.where("flag AND id >= 0").cache();
    flagged.count();
    removePartition(baseId);
    Dataset<Row> others = base.where("NOT flag").cache();
    assertPublished(flagged.union(others));
    // A cache that was not in the query must still read the base.
    assertPublished(unusedHalf.union(others));
  }

  @ParameterizedTest
  @ValueSource(strings = {"rdd", "shuffle", "dataFrame"})
  void discardsWhatWasDerivedFromALostRddPartition(String kind) {
    JavaRDD<Row> base = createFlaggedRows();
    JavaRDD<Row> half = base.filter(row -> row.getBoolean(1));
    Dataset<Row> flagged =
        switch (kind) {
          case "rdd" -> toDataFrame(half.cache());
          case "shuffle" -> toDataFrame(half.repartition(2));
          default -> toDataFrame(half).cache();
        };
    flagged.count();
    removePartition(base.id());
    assertPublished(flagged.union(toDataFrame(base).where("NOT flag")));
  }

  @Test
  void repeatsTheWriteAfterAnEviction() {
    JavaRDD<Row> base = createFlaggedRows();
    int baseId = base.id();
    String marker = table.resolve("evicted").toString();
    Dataset<Row> flagged =
        addFault(
            toDataFrame(base).where("flag"),
            context -> {
              if (claimMarker(marker)) {
                removePartition(baseId);
              }
            });
    assertPublished(flagged.union(toDataFrame(base).where("NOT flag")));
    assertThat(base.getStorageLevel().useDisk()).isTrue();
  }

  @Test
  void addsTheDiskToAnRddWithoutRepeatingTheQuery(@TempDir Path directory) {
    String marker = directory.resolve("evicted").toString();
    int[] baseId = new int[1];
    JavaRDD<Row> base =
        spark
            .range(0, 2000, 1, 2)
            .javaRDD()
            .map(
                id -> {
                  // The second partition evicts the first one.
                  if (id == 1000 && claimMarker(marker)) {
                    removePartition(baseId[0]);
                  }
                  return drawRow(id);
                })
            .cache();
    baseId[0] = base.id();
    // A query with observe has only one execution.
    assertPublished(
        toDataFrame(base)
            .where("flag")
            .union(toDataFrame(base).where("NOT flag"))
            .observe("metrics", functions.count("*")));
    assertThat(base.getStorageLevel().useDisk()).isTrue();
  }

  @Test
  void refusesToDiscardACompleteNondeterministicCache() {
    JavaRDD<Row> base = createFlaggedRows();
    UDF0<Long> drawKey = () -> ThreadLocalRandom.current().nextLong();
    Dataset<Row> keyed =
        toDataFrame(base)
            .withColumn(
                "key", functions.udf(drawKey, DataTypes.LongType).asNondeterministic().apply())
            .cache();
    List<String> expected = collectSortedJson(keyed);
    removePartition(base.id());
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(() -> assertPublished(keyed.join(spark.range(2000), "id")))
          .hasMessageContaining("unpersist()");
    }
    assertThat(collectSortedJson(keyed)).isEqualTo(expected);
    assertPublished(keyed.unpersist().cache().join(spark.range(2000), "id"));
  }

  @Test
  void keepsDerivedRddsWithoutALoss() {
    JavaRDD<Row> base = createFlaggedRows();
    JavaRDD<Row> redrawn =
        base.filter(row -> row.getBoolean(1)).map(row -> drawRow(row.getLong(0))).cache();
    Dataset<Row> rows = toDataFrame(redrawn).union(toDataFrame(base).where("NOT flag"));
    List<String> expected = collectSortedJson(rows);
    assertPublished(rows);
    assertThat(collectSortedJson(readTable(spark, table))).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsACacheThatWasFilledAfterItsRdd(
      boolean isPlannedEarly, @TempDir Path dimension, @TempDir Path facts) {
    Dataset<Row> base = toDataFrame(createFlaggedRows());
    UDF0<Long> drawKey = () -> ThreadLocalRandom.current().nextLong();
    Dataset<Row> keyed =
        base.withColumn(
                "key", functions.udf(drawKey, DataTypes.LongType).asNondeterministic().apply())
            .cache();
    if (isPlannedEarly) {
      keyed.javaRDD();
    }
    assertPublished(base.join(spark.range(2000), "id"));
    createWriter(keyed, "overwrite").save(dimension.toString());
    createWriter(keyed.join(spark.range(2000), "id"), "overwrite").save(facts.toString());
    assertThat(readTable(spark, facts).except(readTable(spark, dimension)).count()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void discardsACacheThatWasFilledFromAnOutdatedRdd(boolean isShuffled) {
    JavaRDD<Row> base = createFlaggedRows();
    JavaRDD<Row> half = base.filter(row -> row.getBoolean(1));
    JavaRDD<Row> outdated = isShuffled ? half.repartition(2) : half.cache();
    Dataset<Row> flagged = toDataFrame(outdated).cache();
    Dataset<Row> others = toDataFrame(base).where("NOT flag");
    outdated.count();
    removePartition(base.id());
    assertPublished(others.union(toDataFrame(base).where("flag")));
    flagged.count();
    assertPublished(flagged.union(others));
  }

  @Test
  void keepsACacheOfAPartlyComputedRdd(@TempDir Path dimension, @TempDir Path facts) {
    Dataset<Row> base = toDataFrame(createFlaggedRows());
    UDF0<Long> drawKey = () -> ThreadLocalRandom.current().nextLong();
    Dataset<Row> keyed =
        base.withColumn("key", functions.udf(drawKey, DataTypes.LongType).apply()).cache();
    keyed.first();
    assertPublished(base.join(spark.range(2000), "id"));
    createWriter(keyed, "overwrite").save(dimension.toString());
    createWriter(keyed.join(spark.range(2000), "id"), "overwrite").save(facts.toString());
    assertThat(readTable(spark, facts).except(readTable(spark, dimension)).count()).isZero();
  }

  /** Expected to fail: these rows have no lineage, and Spark keeps no record of the loss. */
  @ParameterizedTest
  @ValueSource(strings = {"collect", "checkpoint"})
  void publishesOneComputationBehindMaterializedRows(String form) {
    JavaRDD<Row> base = createFlaggedRows();
    Dataset<Row> half = toDataFrame(base).where("flag");
    Dataset<Row> flagged =
        form.equals("collect")
            ? spark.createDataFrame(half.collectAsList(), half.schema())
            : half.localCheckpoint();
    removePartition(base.id());
    expectFailure(() -> assertPublished(flagged.union(toDataFrame(base).where("NOT flag"))));
  }

  @ParameterizedTest
  @CsvSource({
    "lost,false",
    "recomputed,false",
    "lostDuringWrite,false",
    "lost,true",
    "recomputed,true",
    "lostDuringWrite,true"
  })
  void refusesTwoComputationsOfACacheAndItsBroadcast(
      String fault, boolean isReadByRdd, @TempDir Path directory) {
    Dataset<Row> base = createFlaggedCache();
    int baseId = getLastPersistedId();
    Dataset<Row> flagged = broadcastIntoRdd(base.where("flag"));
    Dataset<Row> others =
        isReadByRdd ? toDataFrame(base.where("NOT flag").javaRDD()) : base.where("NOT flag");
    assertPublished(flagged.union(others));
    String marker = directory.resolve("evicted").toString();
    if (fault.equals("lostDuringWrite")) {
      others =
          addFault(
              others,
              context -> {
                // The task of one partition removes the other one before it is read.
                if (claimMarker(marker)) {
                  removePartition(baseId);
                  SparkEnv.get().blockManager().removeBlock(new RDDBlockId(baseId, 1), true);
                }
              });
    } else {
      removePartition(baseId);
    }
    if (fault.equals("recomputed")) {
      base.count();
    }
    Dataset<Row> query = flagged.union(others);
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(() -> createWriter(query, "overwrite").save(table.toString()))
          .hasMessageContaining("unpersist()");
    }
    assertThat(TestSessions.readPointer(table)).startsWith("00001");
    base.unpersist().cache();
    assertPublished(broadcastIntoRdd(base.where("flag")).union(base.where("NOT flag")));
  }

  @Test
  void publishesALostCacheThatWasBroadcastAfterAnRddWasCreated() {
    Dataset<Row> base = createFlaggedCache();
    int baseId = getLastPersistedId();
    base.collectAsList();
    Dataset<Row> independent = broadcastIntoRdd(spark.range(1000).selectExpr("id", "true AS flag"));
    spark.range(2000).join(functions.broadcast(base), "id").count();
    removePartition(baseId);
    assertPublished(independent.union(base.where("id >= 1000")));
  }

  /** Expected to fail: Spark does not record which jobs computed a subquery. */
  @Test
  void publishesOneComputationOfACacheAndASubqueryBehindAnRdd() {
    Dataset<Row> base = createFlaggedCache();
    int baseId = getLastPersistedId();
    base.createOrReplaceTempView("flags");
    Dataset<Row> flagged =
        toDataFrame(
            spark
                .sql("SELECT explode((SELECT collect_list(id) FROM flags WHERE flag)), true")
                .javaRDD());
    removePartition(baseId);
    expectFailure(() -> assertPublished(flagged.union(base.where("NOT flag"))));
  }

  /** Expected to fail: the cache is in no lineage, and Spark does not record a broadcast's RDD. */
  @Test
  void publishesOneComputationOfTwoBroadcastsBehindRdds() {
    Dataset<Row> base = createFlaggedCache();
    int baseId = getLastPersistedId();
    Dataset<Row> flagged = broadcastIntoRdd(base.where("flag"));
    removePartition(baseId);
    expectFailure(() -> assertPublished(flagged.union(broadcastIntoRdd(base.where("NOT flag")))));
  }

  @Test
  void acceptsTheRddOfACacheThatOnlyACountHasBroadcast() {
    Dataset<Row> base = createFlaggedCache();
    int baseId = getLastPersistedId();
    spark.range(10).join(functions.broadcast(base), "id").count();
    removePartition(baseId);
    assertPublished(toDataFrame(base.javaRDD()));
  }

  /** Expected to fail: an RDD can share the plan of a collected DataFrame, and its broadcasts. */
  @Test
  void acceptsTheRddOfACacheThatOnlyACollectHasBroadcast() {
    Dataset<Row> base = createFlaggedCache();
    int baseId = getLastPersistedId();
    spark.range(10).join(functions.broadcast(base), "id").collectAsList();
    removePartition(baseId);
    Throwable refusal = catchThrowable(() -> assertPublished(toDataFrame(base.javaRDD())));
    expectFailure(() -> assertThat(refusal).isNull());
    assertThat(refusal).hasMessageContaining("fill it with count()");
  }

  private static Dataset<Row> createFlaggedCache() {
    UDF0<Boolean> drawFlag = () -> ThreadLocalRandom.current().nextBoolean();
    Dataset<Row> base =
        spark
            .range(0, 2000, 1, 2)
            .withColumn(
                "flag", functions.udf(drawFlag, DataTypes.BooleanType).asNondeterministic().apply())
            .cache();
    base.count();
    return base;
  }

  private static int getLastPersistedId() {
    return Collections.max(
        JavaSparkContext.fromSparkContext(spark.sparkContext()).getPersistentRDDs().keySet());
  }

  private static Dataset<Row> broadcastIntoRdd(Dataset<Row> rows) {
    return toDataFrame(spark.range(2000).join(functions.broadcast(rows), "id").javaRDD());
  }

  @Test
  void discardsACoalescedRddOfALostPartition() {
    JavaRDD<Row> base = createFlaggedRows();
    JavaRDD<Row> half = base.filter(row -> row.getBoolean(1)).coalesce(1).cache();
    half.count();
    SparkEnv.get().blockManager().removeBlock(new RDDBlockId(base.id(), 1), true);
    assertPublished(toDataFrame(half).union(toDataFrame(base).where("NOT flag")));
  }

  @ParameterizedTest
  @ValueSource(strings = {"lost", "recomputed", "lostDuringWrite"})
  void publishesOneComputationOfACacheAndItsRdd(String fault, @TempDir Path directory) {
    UDF0<Boolean> drawFlag = () -> ThreadLocalRandom.current().nextBoolean();
    Dataset<Row> base =
        spark
            .range(0, 2000, 1, 2)
            .withColumn(
                "flag", functions.udf(drawFlag, DataTypes.BooleanType).asNondeterministic().apply())
            .cache();
    base.count();
    int baseId =
        Collections.max(
            JavaSparkContext.fromSparkContext(spark.sparkContext()).getPersistentRDDs().keySet());
    Dataset<Row> flagged = toDataFrame(base.where("flag").javaRDD().cache());
    flagged.count();
    String marker = directory.resolve("evicted").toString();
    if (fault.equals("lostDuringWrite")) {
      flagged =
          addFault(
              flagged,
              context -> {
                if (claimMarker(marker)) {
                  removePartition(baseId);
                }
              });
    } else {
      removePartition(baseId);
    }
    if (fault.equals("recomputed")) {
      base.count();
    }
    assertPublished(flagged.union(base.where("NOT flag")));
  }

  private static JavaRDD<Row> createFlaggedRows() {
    return spark.range(0, 2000, 1, 2).javaRDD().map(CacheRecomputationTest::drawRow).cache();
  }

  private static Row drawRow(long id) {
    return RowFactory.create(id, ThreadLocalRandom.current().nextBoolean());
  }

  private static Dataset<Row> toDataFrame(JavaRDD<Row> rows) {
    return spark.createDataFrame(rows, StructType.fromDDL("id BIGINT, flag BOOLEAN"));
  }

  private static void removePartition(int rddId) {
    SparkEnv.get().blockManager().removeBlock(new RDDBlockId(rddId, 0), true);
  }

  private void assertPublished(Dataset<Row> query) {
    createWriter(query, "overwrite").save(table.toString());
    assertThat(readTable(spark, table).selectExpr("count(*)", "count(DISTINCT id)").first())
        .hasToString("[2000,2000]");
  }
}
