package dev.stagewrite.sparktests;

import static dev.stagewrite.sparktests.TestSessions.configureSession;
import static dev.stagewrite.sparktests.TestSessions.createWriter;
import static dev.stagewrite.sparktests.TestSessions.readTable;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.apache.spark.sql.Encoders;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A task keeps the order of its rows, also if they exceed Spark's execution memory. */
final class SpillOrderTest {
  @Test
  void keepsRowOrderAcrossSpills(@TempDir Path table, @TempDir Path directory) throws IOException {
    try (SparkSession spark =
        configureSession("local[1]", directory)
            .config("spark.memory.fraction", 0.01)
            .config("spark.buffer.pageSize", "256k")
            .getOrCreate()) {
      createWriter(
              spark
                  .range(0, 60_000, 1, 1)
                  .selectExpr("id", "id % 40 AS depot", "repeat('x', 800) AS note"),
              "overwrite")
          .partitionBy("depot")
          .save(table.toString());
      assertThat(
              readTable(spark, table)
                  .where("depot = 30")
                  .select("id")
                  .as(Encoders.LONG())
                  .collectAsList())
          .hasSize(1500)
          .isSorted();
    }
  }
}
