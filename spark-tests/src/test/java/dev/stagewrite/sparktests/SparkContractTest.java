package dev.stagewrite.sparktests;

import static dev.stagewrite.sparktests.TaskFaults.addFault;
import static dev.stagewrite.sparktests.TestSessions.collectSortedJson;
import static dev.stagewrite.sparktests.TestSessions.configureSession;
import static dev.stagewrite.sparktests.TestSessions.countFiles;
import static dev.stagewrite.sparktests.TestSessions.createWriter;
import static dev.stagewrite.sparktests.TestSessions.readMetadataTable;
import static dev.stagewrite.sparktests.TestSessions.readTable;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.spark.task.StoreSettings;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.spark.SparkEnv;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.api.java.UDF0;
import org.apache.spark.sql.functions;
import org.apache.spark.sql.types.DataTypes;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import scala.jdk.javaapi.CollectionConverters;

/** Cases in which Spark's scheduler or Iceberg's transforms alone would publish wrong rows. */
final class SparkContractTest {
  private static final AtomicLong NEXT_SHUFFLE_KEY = new AtomicLong();
  private static SparkSession rootSession;
  private final SparkSession spark = rootSession.newSession();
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
  void refusesTwoStageAttemptsOverAShuffleThatWasPlannedWithoutChecksums() {
    Dataset<Row> rows = spark.range(0, 2000, 1, 2).toDF();
    Dataset<Row> shuffled =
        rows.repartition(
            4,
            functions
                .udf((UDF0<Long>) () -> NEXT_SHUFFLE_KEY.getAndIncrement(), DataTypes.LongType)
                .asNondeterministic()
                .apply());
    Dataset<Row> planned = spark.createDataFrame(shuffled.javaRDD(), shuffled.schema());
    assertThatThrownBy(() -> writeWithFetchFailure(planned))
        .hasStackTraceContaining("has results of stage attempts 0 and 1");
    // The refused write's remaining tasks still write files, and this job runs after them.
    spark.range(1).collectAsList();
    assertThat(table.resolve("metadata/version-hint.text")).doesNotExist();
  }

  @Test
  void acceptsTwoStageAttemptsIfTheLastShuffleHasChecksums() {
    Dataset<Row> rows = spark.range(0, 2000, 1, 2).toDF().repartition(3, functions.col("id"));
    writeWithFetchFailure(
        spark.createDataFrame(rows.javaRDD(), rows.schema()).repartition(4, functions.col("id")));
    assertThat(countFiles(table.resolve("_jobs"), "3-[0-9a-f-]{36}-[1-9]")).isPositive();
    assertThat(collectSortedJson(readTable(spark, table))).isEqualTo(collectSortedJson(rows));
  }

  private void writeWithFetchFailure(Dataset<Row> rows) {
    Dataset<Row> faulty =
        addFault(
            rows,
            context -> {
              for (File file :
                  CollectionConverters.asJava(
                      SparkEnv.get().blockManager().diskBlockManager().getAllFiles())) {
                if (context.partitionId() == 0 && file.getName().startsWith("shuffle_")) {
                  Files.deleteIfExists(file.toPath());
                }
              }
            });
    createWriter(faulty, "append").save(table.toString());
  }

  @Test
  void assignsTimestampsBefore1970ToTheDayOfTheSpecification() {
    createWriter(spark.sql("SELECT TIMESTAMP '1969-12-31 00:00:00.999999' AS time"), "append")
        .option("partition-by", "day(time)")
        .save(table.toString());
    assertThat(collectSortedJson(readMetadataTable(spark, table, "files").select("partition.*")))
        .containsExactly("{\"time_day\":\"1969-12-31\"}");
  }

  @Test
  void refusesValueWhoseTruncationOverflows() {
    assertThatThrownBy(
            () ->
                createWriter(spark.sql("SELECT INT(-2147483648) AS id"), "append")
                    .option("partition-by", "truncate(10, id)")
                    .save(table.toString()))
        .hasStackTraceContaining("Column 'id' has the value -2147483648");
  }

  /** Compares settings only; no request is sent. */
  @Test
  void sendsEveryEndpointAndRegionVariableButNoCredentialToExecutors() {
    Map<String, String> expected =
        Map.of("AWS_ENDPOINT_URL_S3", "http://127.0.0.1:1", "AWS_DEFAULT_REGION", "eu-west-1");
    Map<String, String> variables = new HashMap<>(expected);
    variables.put("AWS_SECRET_ACCESS_KEY", "secret");
    assertThat(StoreSettings.fromOptions(Map.of(), variables).overrides()).isEqualTo(expected);
  }
}
