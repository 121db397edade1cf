package dev.stagewrite.sparktests;

import static dev.stagewrite.sparktests.TestSessions.configureSession;
import static dev.stagewrite.sparktests.TestSessions.createWriter;
import static dev.stagewrite.sparktests.TestSessions.expectFailure;
import static dev.stagewrite.sparktests.TestSessions.readTable;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.spark.SparkEnv;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.RowFactory;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.api.java.UDF0;
import org.apache.spark.sql.functions;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.storage.RDDBlockId;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The first write of an application whose status store has dropped the earlier stages. */
final class MissingHistoryTest {
  private static final int RETAINED_STAGE_COUNT = 5;
  private SparkSession spark;
  private JavaRDD<Row> base;
  @TempDir private Path table;

  @BeforeEach
  void startSession(@TempDir Path directory) {
    spark =
        configureSession("local[1]", directory)
            .config("spark.ui.retainedStages", RETAINED_STAGE_COUNT)
            .getOrCreate();
    base =
        spark
            .range(0, 2000, 1, 2)
            .javaRDD()
            .map(id -> RowFactory.create(id, ThreadLocalRandom.current().nextBoolean()))
            .cache();
  }

  @AfterEach
  void stopSession() {
    spark.stop();
  }

  @Test
  void keepsACacheOfAPartlyComputedRdd(@TempDir Path dimension, @TempDir Path facts) {
    UDF0<Long> drawKey = () -> ThreadLocalRandom.current().nextLong();
    Dataset<Row> keyed =
        toDataFrame(base)
            .withColumn("key", functions.udf(drawKey, DataTypes.LongType).apply())
            .cache();
    keyed.first();
    evictStages();
    assertPublished(toDataFrame(base).join(spark.range(2000), "id"));
    createWriter(keyed, "overwrite").save(dimension.toString());
    createWriter(keyed.join(spark.range(2000), "id"), "overwrite").save(facts.toString());
    assertThat(readTable(spark, facts).except(readTable(spark, dimension)).count()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"rdd", "shuffle", "dataFrame", "broadcast"})
  void discardsWhatWasDerivedFromALostPartition(String kind) {
    JavaRDD<Row> half = base.filter(row -> row.getBoolean(1));
    Dataset<Row> flagged =
        switch (kind) {
          case "rdd" -> toDataFrame(half.cache());
          case "shuffle" -> toDataFrame(half.repartition(2));
          case "dataFrame" -> toDataFrame(half).cache();
          default -> spark.range(2000).join(functions.broadcast(toDataFrame(half)), "id").cache();
        };
    flagged.count();
    removePartition();
    evictStages();
    assertPublished(flagged.union(toDataFrame(base).where("NOT flag")));
  }

  /** Expected to fail: Spark's state equals that of an RDD that was computed once. */
  @Test
  void discardsWhatWasDerivedFromARecomputedPartition() {
    JavaRDD<Row> half = base.filter(row -> row.getBoolean(1)).cache();
    half.count();
    removePartition();
    base.count();
    expectFailure(
        () -> assertPublished(toDataFrame(half).union(toDataFrame(base).where("NOT flag"))));
  }

  private void evictStages() {
    for (int index = 0; index < 4 * RETAINED_STAGE_COUNT; index++) {
      spark.range(1).javaRDD().count();
    }
  }

  private void removePartition() {
    SparkEnv.get().blockManager().removeBlock(new RDDBlockId(base.id(), 0), true);
  }

  private Dataset<Row> toDataFrame(JavaRDD<Row> rows) {
    return spark.createDataFrame(rows, StructType.fromDDL("id BIGINT, flag BOOLEAN"));
  }

  private void assertPublished(Dataset<Row> query) {
    createWriter(query, "overwrite").save(table.toString());
    assertThat(readTable(spark, table).selectExpr("count(*)", "count(DISTINCT id)").first())
        .hasToString("[2000,2000]");
  }
}
