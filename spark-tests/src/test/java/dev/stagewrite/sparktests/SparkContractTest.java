package dev.stagewrite.sparktests;

import static dev.stagewrite.sparktests.TestSessions.collectSortedJson;
import static dev.stagewrite.sparktests.TestSessions.configureSession;
import static dev.stagewrite.sparktests.TestSessions.createWriter;
import static dev.stagewrite.sparktests.TestSessions.readMetadataTable;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stagewrite.spark.task.StoreSettings;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Partition values that Iceberg's own transforms get wrong, and the executors' settings. */
final class SparkContractTest {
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
