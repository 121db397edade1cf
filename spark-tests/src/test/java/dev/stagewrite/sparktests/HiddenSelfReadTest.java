package dev.stagewrite.sparktests;

import static dev.stagewrite.sparktests.TestSessions.configureSession;
import static dev.stagewrite.sparktests.TestSessions.createWriter;
import static dev.stagewrite.sparktests.TestSessions.readMetadataTable;
import static dev.stagewrite.sparktests.TestSessions.readPointer;
import static dev.stagewrite.sparktests.TestSessions.readTable;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.function.IntConsumer;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An overwrite whose plan has no scan of the current table must not replace a later commit. */
final class HiddenSelfReadTest {
  private static SparkSession spark;
  @TempDir private Path table;

  @BeforeAll
  static void startSession(@TempDir Path directory) {
    spark = configureSession("local[1]", directory).getOrCreate();
    spark.sparkContext().setCheckpointDir(directory.resolve("checkpoints").toString());
  }

  @AfterAll
  static void stopSession() {
    spark.stop();
  }

  @BeforeEach
  void createTable() {
    appendId(0);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "collect",
        "cachedCollect",
        "rddCollect",
        "fileCollect",
        "rdd",
        "fileRdd",
        "checkpoint",
        "lazyCheckpoint",
        "nestedCheckpoint",
        "files",
        "timeTravel"
      })
  void keepsALaterAppend(String form) {
    Dataset<Row> outdated = readIndirectly(form);
    appendId(1);
    Dataset<Row> rows = form.equals("timeTravel") ? readVersion(1) : outdated;
    assertThatThrownBy(() -> overwriteTable(rows)).hasMessageContaining("base-version=2");
    assertThat(readPointer(table)).startsWith("00002");
    overwriteTable(readIndirectly(form));
    assertThat(readTable(spark, table).count()).isEqualTo(2);
  }

  @Test
  void attributesACheckpointToItsOwnExecution() {
    Dataset<Row> outdated = readTable(spark, table).localCheckpoint();
    Dataset<Row> independent = spark.range(5).toDF().localCheckpoint();
    appendId(1);
    readTable(spark, table).localCheckpoint();
    assertThatThrownBy(() -> overwriteTable(outdated)).hasMessageContaining("base-version=2");
    appendId(2);
    overwriteTable(independent);
  }

  @Test
  void acceptsIndependentWritesAndADeclaredBase() {
    Dataset<Row> collected = collectRows(readTable(spark, table));
    appendId(1);
    createWriter(collected, "append").save(table.toString());
    overwriteTable(readTable(spark, table).union(collected));
    overwriteTable(spark.range(5).toDF());
    createWriter(collected, "overwrite").option("base-version", 5).save(table.toString());
    assertThat(readPointer(table)).startsWith("00006");
  }

  @Test
  void acceptsSeveralOverwritesFromOneRead() {
    Dataset<Row> collected = collectRows(readTable(spark, table));
    overwriteTable(collected);
    overwriteTable(collected);
    appendId(1);
    assertThatThrownBy(() -> overwriteTable(collected)).hasMessageContaining("base-version=4");
  }

  @Test
  void refusesADynamicOverwriteOnlyOfAChangedPartition() {
    createWriter(spark.range(2).toDF(), "overwrite").partitionBy("id").save(table.toString());
    Dataset<Row> collected = collectRows(readTable(spark, table));
    appendId(1);
    IntConsumer overwritePartition =
        id ->
            createWriter(collected.where("id = " + id), "overwrite")
                .option("partitionOverwriteMode", "dynamic")
                .save(table.toString());
    overwritePartition.accept(0);
    assertThatThrownBy(() -> overwritePartition.accept(1)).hasMessageContaining("base-version=4");
  }

  private Dataset<Row> readIndirectly(String form) {
    Dataset<Row> current = readTable(spark, table);
    return switch (form) {
      case "collect" -> collectRows(current);
      case "cachedCollect" -> collectRows(current.distinct().cache());
      case "rddCollect" -> spark.createDataFrame(current.javaRDD().collect(), current.schema());
      case "fileCollect" -> collectRows(readFiles());
      case "rdd" -> spark.createDataFrame(current.distinct().javaRDD(), current.schema());
      case "fileRdd" -> spark.createDataFrame(readFiles().javaRDD(), current.schema());
      case "checkpoint" -> current.checkpoint();
      case "lazyCheckpoint" -> current.localCheckpoint(false);
      case "nestedCheckpoint" -> current.localCheckpoint().distinct().localCheckpoint();
      case "files" -> readFiles();
      default -> readVersion(Integer.parseInt(readPointer(table).substring(0, 5)));
    };
  }

  private Dataset<Row> readVersion(int version) {
    long snapshotId =
        readMetadataTable(spark, table, "snapshots")
            .orderBy("committed_at")
            .select("snapshot_id")
            .collectAsList()
            .get(version - 1)
            .getLong(0);
    return spark
        .read()
        .format("iceberg")
        .option("versionAsOf", snapshotId)
        .load(TestSessions.getMetadataFile(table));
  }

  private Dataset<Row> readFiles() {
    return spark
        .read()
        .parquet(
            readMetadataTable(spark, table, "files").select("file_path").collectAsList().stream()
                .map(row -> row.getString(0))
                .toArray(String[]::new));
  }

  private static Dataset<Row> collectRows(Dataset<Row> rows) {
    return spark.createDataFrame(rows.collectAsList(), rows.schema());
  }

  private void appendId(long id) {
    createWriter(spark.range(id, id + 1).toDF(), "append").save(table.toString());
  }

  private void overwriteTable(Dataset<Row> rows) {
    createWriter(rows, "overwrite").save(table.toString());
  }
}
