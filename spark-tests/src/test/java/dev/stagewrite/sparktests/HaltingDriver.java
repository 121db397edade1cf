package dev.stagewrite.sparktests;

import java.nio.file.Path;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;

/**
 * A Spark application that appends two versions, then dies with three of five partitions of a third
 * staged.
 */
public final class HaltingDriver {
  static final int EXIT_CODE = 137;

  private HaltingDriver() {}

  /** Takes a scratch directory and the table's location. */
  public static void main(String[] arguments) {
    SparkSession spark =
        TestSessions.configureSession("local[1]", Path.of(arguments[0])).getOrCreate();
    TestSessions.createWriter(createRows(spark, 0, 100), "append")
        .partitionBy("region")
        .save(arguments[1]);
    TestSessions.createWriter(createRows(spark, 100, 200), "append").save(arguments[1]);
    Dataset<Row> rows =
        TaskFaults.addFault(
            createRows(spark, 200, 1000).repartition(5),
            context -> {
              if (context.partitionId() == 3) {
                Runtime.getRuntime().halt(EXIT_CODE);
              }
            });
    TestSessions.createWriter(rows, "append").option("job-id", "nightly").save(arguments[1]);
  }

  static Dataset<Row> createRows(SparkSession spark, long firstId, long endId) {
    return spark
        .range(firstId, endId, 1, 1)
        .selectExpr("id", "concat('region-', id % 2) AS region");
  }
}
