package dev.stagewrite.sparktests;

import static dev.stagewrite.sparktests.TaskFaults.addFault;
import static dev.stagewrite.sparktests.TaskFaults.claimMarker;
import static dev.stagewrite.sparktests.TestSessions.collectSortedJson;
import static dev.stagewrite.sparktests.TestSessions.configureSession;
import static dev.stagewrite.sparktests.TestSessions.countFiles;
import static dev.stagewrite.sparktests.TestSessions.createWriter;
import static dev.stagewrite.sparktests.TestSessions.readPointer;
import static dev.stagewrite.sparktests.TestSessions.readTable;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
  @ValueSource(
      strings = {
        "union",
        "rdd",
        "shuffle",
        "cache",
        "join",
        "commonTable",
        "subquery",
        "cartesian",
        "outerLoop",
        "rddUnion",
        "lateCheckpoint"
      })
  void refusesSeveralReadersOfAPersistedRdd(String form) {
    JavaRDD<Row> base = createFlaggedRows();
    JavaRDD<Row> half = base.filter(row -> row.getBoolean(1));
    Dataset<Row> others = toDataFrame(base).where("NOT flag");
    others.createOrReplaceTempView("others");
    Dataset<Row> query =
        switch (form) {
          case "union" -> toDataFrame(half).union(others);
          case "rdd" -> toDataFrame(half.coalesce(1).cache()).union(others);
          case "shuffle" -> toDataFrame(half.repartition(2)).union(others);
          case "cache" -> toDataFrame(half).cache().union(others);
          case "join" -> others.join(toDataFrame(half).select("id"), "id");
          case "commonTable" ->
              spark.sql(
                  "WITH a AS (SELECT * FROM others) SELECT * FROM a UNION ALL SELECT * FROM a");
          case "subquery" -> others.where("id < (SELECT count(*) FROM others)");
          case "cartesian" ->
              others.crossJoin(spark.range(0, 2, 1, 2).toDF("copy").hint("shuffle_replicate_nl"));
          case "outerLoop" ->
              others.join(spark.range(2).toDF("copy"), functions.expr("id < copy"), "full");
          case "rddUnion" -> toDataFrame(half.union(base));
          default -> {
            base.count();
            base.rdd().localCheckpoint();
            yield toDataFrame(half).union(others);
          }
        };
    assertThatThrownBy(() -> assertPublished(query))
        .hasMessageContainingAll("more than once", "localCheckpoint()");
    assertThat(table.resolve("data")).doesNotExist();
  }

  @Test
  void acceptsOneReaderOfAPersistedRddInJoinsAndBehindACache() {
    JavaRDD<Row> base = createFlaggedRows();
    base.count();
    removePartition(base.id());
    toDataFrame(base).createOrReplaceTempView("base");
    assertPublished(
        spark.sql(
            "WITH a AS (SELECT * FROM base) SELECT a.* FROM a JOIN range(2000) USING (id) CROSS JOIN range(1)"));
    assertPublished(uniteHalves(toDataFrame(base).cache()));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acceptsSeveralReadersOfACheckpointUntilItIsLost(boolean isEager) {
    Dataset<Row> query = uniteHalves(toDataFrame(createFlaggedRows()).localCheckpoint(isEager));
    int checkpointId = getLastPersistedId();
    assertPublished(query);
    removePartition(checkpointId);
    assertThatThrownBy(() -> assertPublished(query)).hasStackTraceContaining("Checkpoint block");
    assertThat(readPointer(table)).startsWith("00001");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "lost",
        "recomputed",
        "lostDuringWrite",
        "nestedInFirstWrite",
        "nestedInSecondWrite"
      })
  void refusesARecomputedCacheThatATableHolds(String fault, @TempDir Path directory) {
    Dataset<Row> base = createFlaggedCache();
    int baseId = getLastPersistedId();
    assertPublished(fault.equals("nestedInFirstWrite") ? base.where("id >= 0").cache() : base);
    List<String> intactRows = collectSortedJson(base.where("id >= 1000"));
    Dataset<Row> query =
        switch (fault) {
          case "lostDuringWrite" ->
              addLoss(base.where("flag"), baseId, directory).union(base.where("NOT flag"));
          case "nestedInSecondWrite" -> base.where("id >= 0").cache();
          default -> base;
        };
    if (!fault.equals("lostDuringWrite")) {
      removePartition(baseId);
    }
    if (fault.equals("recomputed")) {
      base.count();
    }
    assertRefused(query);
    assertThat(collectSortedJson(base.where("id >= 1000"))).isEqualTo(intactRows);
    assertThat(readPointer(table)).startsWith("00001");
    assertPublished(base.unpersist().cache());
  }

  @Test
  void refusesACacheThatWasRecomputedBelowAPublishedCache() {
    Dataset<Row> base = createFlaggedCache();
    int baseId = getLastPersistedId();
    Dataset<Row> outer = base.where("id >= 0").cache();
    outer.count();
    removePartition(baseId);
    base.count();
    assertPublished(outer);
    assertRefused(base);
  }

  @Test
  void keepsAPublishedCacheAndItsInputWhenAnotherCacheIsLost(@TempDir Path directory) {
    Dataset<Row> input = spark.range(0, 2000, 1, 3).toDF().cache();
    Dataset<Row> published = addFlag(input).cache();
    assertPublished(published);
    List<String> expected = collectSortedJson(readTable(spark, table));
    Dataset<Row> other = createFlaggedCache();
    Dataset<Row> ids =
        addLoss(other.where("flag"), getLastPersistedId(), directory)
            .union(other.where("NOT flag"));
    assertPublished(published.join(ids.select("id"), "id"));
    assertThat(countFiles(table.resolve("_jobs"), "plan")).isEqualTo(3);
    assertThat(collectSortedJson(readTable(spark, table))).isEqualTo(expected);
  }

  @Test
  void acceptsARecomputedCacheThatIsReproducible() {
    Dataset<Row> base = spark.range(0, 2000, 1, 2).selectExpr("id", "id % 2 = 0 AS flag").cache();
    assertPublished(base);
    removePartition(getLastPersistedId());
    assertPublished(uniteHalves(toDataFrame(base.javaRDD())));
  }

  @ParameterizedTest
  @ValueSource(strings = {"intact", "lost", "recomputed", "lostDuringWrite"})
  void refusesACacheAndItsRddOnlyAfterALoss(String fault, @TempDir Path directory) {
    Dataset<Row> base = createFlaggedCache();
    int baseId = getLastPersistedId();
    Dataset<Row> flagged = toDataFrame(base.where("flag").javaRDD().cache());
    flagged.count();
    if (fault.equals("intact")) {
      assertPublished(flagged.union(base.where("NOT flag")));
      return;
    }
    if (fault.equals("lostDuringWrite")) {
      flagged = addLoss(flagged, baseId, directory);
    } else {
      removePartition(baseId);
    }
    if (fault.equals("recomputed")) {
      base.count();
    }
    assertRefused(flagged.union(base.where("NOT flag")));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT explode((SELECT collect_list(id) FROM flags WHERE flag)), true",
        "SELECT /*+ BROADCAST(flags) */ * FROM range(2000) JOIN flags USING (id) WHERE flag"
      })
  void refusesALostCacheWhoseRowsAnRddHoldsOutsideItsLineage(String sql) {
    Dataset<Row> base = createFlaggedCache();
    int baseId = getLastPersistedId();
    base.createOrReplaceTempView("flags");
    Dataset<Row> flagged = toDataFrame(spark.sql(sql).javaRDD());
    removePartition(baseId);
    assertRefused(flagged.union(base.where("NOT flag")));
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
  void refusesTwoComputationsOfACacheAndItsCheckpoint() {
    Dataset<Row> base = createFlaggedCache();
    int baseId = getLastPersistedId();
    Dataset<Row> query = base.where("flag").localCheckpoint().union(base.where("NOT flag"));
    removePartition(baseId);

    assertRefused(query);

    base.unpersist().cache();
    assertPublished(base.where("flag").localCheckpoint().union(base.where("NOT flag")));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesALostCacheBelowAnotherCacheAndBehindACheckpoint(boolean isLost) {
    Dataset<Row> base = createFlaggedCache();
    int baseId = getLastPersistedId();
    Dataset<Row> query = base.where("flag").localCheckpoint().union(base.where("NOT flag").cache());

    if (isLost) {
      removePartition(baseId);
      assertRefused(query);
    } else {
      assertPublished(query);
      assertPublished(query);
    }
  }

  @Test
  void refusesAPersistedRddThatALaterCheckpointMayHold() {
    Dataset<Row> earlier = spark.range(2000).toDF().localCheckpoint();
    Dataset<Row> base = toDataFrame(createFlaggedRows());
    Dataset<Row> query = base.where("flag").localCheckpoint().union(base.where("NOT flag"));

    assertThatThrownBy(() -> assertPublished(query))
        .hasMessageContainingAll("later checkpoint", "localCheckpoint()");

    assertPublished(base.join(earlier, "id"));
    Dataset<Row> stable = base.localCheckpoint();
    assertPublished(stable.where("flag").localCheckpoint().union(stable.where("NOT flag")));
  }

  @Test
  void knownIssueCheckpointAndItsClearedCacheAreOneComputation(@TempDir Path directory) {
    Dataset<Row> base = createFlaggedCache();
    Dataset<Row> flagged = base.where("flag").localCheckpoint();
    Dataset<Row> other = addFlag(spark.range(0, 2000, 1, 2).toDF()).cache();
    other.count();
    // This loss makes the connector clear both caches.
    Dataset<Row> ids =
        addLoss(other.where("flag"), getLastPersistedId(), directory)
            .union(other.where("NOT flag"));
    assertPublished(base.join(ids.select("id"), "id"));

    createWriter(flagged.union(base.where("NOT flag")), "overwrite").save(table.toString());

    Row counts = readTable(spark, table).selectExpr("count(*)", "count(DISTINCT id)").first();
    assertThatThrownBy(() -> assertThat(counts).hasToString("[2000,2000]"))
        .isInstanceOf(AssertionError.class);
  }

  @Test
  void knownIssueBroadcastAndItsSourceAreOneComputation() {
    Dataset<Row> base = toDataFrame(createFlaggedRows());
    int baseId = getLastPersistedId();
    Dataset<Row> flagged = broadcastIntoRdd(base.where("flag"));
    removePartition(baseId);

    createWriter(flagged.union(base.where("NOT flag")), "overwrite").save(table.toString());

    Row counts = readTable(spark, table).selectExpr("count(*)", "count(DISTINCT id)").first();
    assertThatThrownBy(() -> assertThat(counts).hasToString("[2000,2000]"))
        .isInstanceOf(AssertionError.class);
  }

  private static Dataset<Row> createFlaggedCache() {
    Dataset<Row> base = addFlag(spark.range(0, 2000, 1, 2).toDF()).cache();
    base.count();
    return base;
  }

  private static Dataset<Row> addFlag(Dataset<Row> rows) {
    UDF0<Boolean> drawFlag = () -> ThreadLocalRandom.current().nextBoolean();
    return rows.withColumn(
        "flag", functions.udf(drawFlag, DataTypes.BooleanType).asNondeterministic().apply());
  }

  private static Dataset<Row> uniteHalves(Dataset<Row> rows) {
    return rows.where("flag").union(rows.where("NOT flag"));
  }

  /** The first task that reads {@code rows} removes a partition of the RDD {@code rddId}. */
  private static Dataset<Row> addLoss(Dataset<Row> rows, int rddId, Path markerDirectory) {
    String marker = markerDirectory.resolve("evicted").toString();
    return addFault(
        rows,
        context -> {
          if (claimMarker(marker)) {
            removePartition(rddId);
          }
        });
  }

  private void assertRefused(Dataset<Row> query) {
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(() -> createWriter(query, "overwrite").save(table.toString()))
          .hasMessageContainingAll("more than once", "unpersist()");
    }
  }

  private static int getLastPersistedId() {
    return Collections.max(
        JavaSparkContext.fromSparkContext(spark.sparkContext()).getPersistentRDDs().keySet());
  }

  private static Dataset<Row> broadcastIntoRdd(Dataset<Row> rows) {
    return toDataFrame(spark.range(2000).join(functions.broadcast(rows), "id").javaRDD());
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
