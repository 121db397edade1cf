package dev.stagewrite.sparktests;

import static dev.stagewrite.sparktests.TestSessions.configureSession;
import static dev.stagewrite.sparktests.TestSessions.createWriter;
import static dev.stagewrite.sparktests.TestSessions.readTable;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.nio.file.Path;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Shows a known issue: the connector cannot see a read of its table through {@code collect()}. */
final class HiddenSelfReadTest {
  @Test
  void isExpectedToFailToKeepALaterAppend(@TempDir Path table, @TempDir Path directory)
      throws IOException {
    try (SparkSession spark = configureSession("local[1]", directory).getOrCreate()) {
      createWriter(spark.range(1).toDF(), "append").save(table.toString());
      Dataset<Row> current = readTable(spark, table);
      Dataset<Row> collected = spark.createDataFrame(current.collectAsList(), current.schema());
      createWriter(spark.range(1, 2).toDF(), "append").save(table.toString());
      Throwable refusal =
          catchThrowable(() -> createWriter(collected, "overwrite").save(table.toString()));
      assertThatThrownBy(() -> assertThat(refusal).isNotNull())
          .as("The issue is fixed: assert the refusal directly")
          .isInstanceOf(AssertionError.class);
    }
  }
}
