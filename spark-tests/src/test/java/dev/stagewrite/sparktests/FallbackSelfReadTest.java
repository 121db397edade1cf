package dev.stagewrite.sparktests;

import static dev.stagewrite.sparktests.TestSessions.configureSession;
import static dev.stagewrite.sparktests.TestSessions.createWriter;
import static dev.stagewrite.sparktests.TestSessions.expectFailure;
import static dev.stagewrite.sparktests.TestSessions.readMetadataTable;
import static dev.stagewrite.sparktests.TestSessions.readPointer;
import static dev.stagewrite.sparktests.TestSessions.readTable;
import static dev.stagewrite.sparktests.TestSessions.runOnOtherThread;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.nio.file.Path;
import java.util.function.Supplier;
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

/** An overwrite from a SQL script or under a plan text setting must not replace a later commit. */
final class FallbackSelfReadTest {
  private static SparkSession spark;
  @TempDir private Path table;
  @TempDir private Path inputDirectory;

  @BeforeAll
  static void startSession(@TempDir Path directory) {
    spark = configureSession("local[1]", directory).getOrCreate();
  }

  @AfterAll
  static void stopSession() {
    spark.stop();
  }

  @BeforeEach
  void createTable() {
    appendId(0);
  }

  @Test
  void keepsAnotherThreadsAppendAfterASqlScript() {
    Dataset<Row> outdated = runSql("BEGIN SELECT id FROM target; END");
    runOnOtherThread(() -> appendId(1));
    assertThatThrownBy(() -> overwriteTable(outdated)).hasMessageContaining("base-version=2");
    overwriteTable(runSql("BEGIN SELECT id FROM target; END"));
    assertThat(readTable(spark, table).count()).isEqualTo(2);
    appendId(2);
    overwriteTable(spark.sql("VALUES (7L) AS t(id)"));
  }

  @Test
  void acceptsLocalRowsAfterSqlStatementsThatReturnedNone() {
    String insert =
        "INSERT OVERWRITE DIRECTORY '"
            + inputDirectory
            + "/copy' USING parquet SELECT id FROM target";
    runSql(insert);
    runSql("BEGIN " + insert + " GROUP BY id; END");
    runSql("CACHE TABLE target");
    runOnOtherThread(() -> appendId(1));
    overwriteTable(runSql("BEGIN SELECT 7L AS id; END"));
    assertThat(readPointer(table)).startsWith("00003");
  }

  @Test
  void dynamicOverwriteWithBaseVersionDoesNotRenewAnEarlierRead() {
    table = inputDirectory.resolve("partitioned");
    createWriter(spark.range(1).toDF(), "append")
        .option("partition-by", "id")
        .save(table.toString());
    Dataset<Row> outdated = readTable(spark, table).localCheckpoint();
    runSql("BEGIN SELECT id FROM target; END");
    runOnOtherThread(() -> appendId(1));
    createWriter(spark.sql("VALUES (7L) AS t(id)"), "overwrite")
        .option("partitionOverwriteMode", "dynamic")
        .option("base-version", 2)
        .save(table.toString());
    assertThatThrownBy(() -> overwriteTable(outdated)).hasMessageContaining("base-version=3");
  }

  /** Expected to fail: the dynamic overwrite counts as the successor of both versions. */
  @Test
  void dynamicOverwriteOfTwoVersionsDoesNotRenewTheOlderRead() {
    table = inputDirectory.resolve("partitioned");
    createWriter(spark.range(1).toDF(), "append")
        .option("partition-by", "id")
        .save(table.toString());
    Dataset<Row> outdated = readTable(spark, table).localCheckpoint();
    runOnOtherThread(() -> appendId(1));
    createWriter(outdated.selectExpr("id + 7 AS id").except(readTable(spark, table)), "overwrite")
        .option("partitionOverwriteMode", "dynamic")
        .save(table.toString());
    Throwable refusal = catchThrowable(() -> overwriteTable(outdated));
    expectFailure(() -> assertThat(refusal).isNotNull());
  }

  private Dataset<Row> runSql(String sql) {
    readTable(spark, table).createOrReplaceTempView("target");
    return spark.sql(sql);
  }

  @ParameterizedTest
  @ValueSource(strings = {"spark.sql.maxPlanStringLength", "spark.sql.ui.explainMode"})
  void keepsAnotherThreadsAppendAfterACollectWithAPlanSetting(String key) {
    Supplier<Dataset<Row>> reader =
        () ->
            key.endsWith("explainMode")
                ? collectWithSetting(readFiles(), key, "extended")
                : collectWithSetting(readTable(spark, table), key, "0");
    // Keeps the path in the plan for any length of java.io.tmpdir.
    spark.conf().set("spark.sql.maxMetadataStringLength", 1000);
    try {
      Dataset<Row> outdated = reader.get();
      runOnOtherThread(() -> appendId(1));
      assertThatThrownBy(() -> overwriteTable(outdated)).hasMessageContaining("base-version=2");
      overwriteTable(reader.get());
    } finally {
      spark.conf().unset("spark.sql.maxMetadataStringLength");
    }
    assertThat(readTable(spark, table).count()).isEqualTo(2);
    appendId(2);
    overwriteTable(spark.sql("VALUES (7L) AS t(id)"));
  }

  /** Expected to fail: neither the recorded plan nor the stage graph has the path. */
  @Test
  void keepsALaterAppendAfterAFileCollectWithATruncatedPlan() {
    Dataset<Row> outdated = collectWithSetting(readFiles(), "spark.sql.maxPlanStringLength", "0");
    runOnOtherThread(() -> appendId(1));
    Throwable refusal = catchThrowable(() -> overwriteTable(outdated));
    expectFailure(() -> assertThat(refusal).isNotNull());
  }

  private static Dataset<Row> collectWithSetting(Dataset<Row> rows, String key, String value) {
    spark.conf().set(key, value);
    try {
      return collectRows(rows);
    } finally {
      spark.conf().unset(key);
    }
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
