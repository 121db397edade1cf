package dev.stagewrite.sparktests;

import static dev.stagewrite.sparktests.TestSessions.configureSession;
import static dev.stagewrite.sparktests.TestSessions.createWriter;
import static dev.stagewrite.sparktests.TestSessions.readTable;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.spark.SparkEnv;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.api.java.UDF0;
import org.apache.spark.sql.functions;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.storage.RDDBlockId;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Shows known issues with RDDs that derive from a DataFrame. */
final class DerivedRddKnownIssuesTest {
  @TempDir private Path table;
  @TempDir private Path directory;

  @Test
  void isExpectedToFailToPublishOneComputationOfACacheAndItsRdd() throws IOException {
    try (SparkSession spark = configureSession("local[1]", directory).getOrCreate()) {
      UDF0<Boolean> drawFlag = () -> ThreadLocalRandom.current().nextBoolean();
      Dataset<Row> base =
          spark
              .range(0, 2000, 1, 2)
              .withColumn(
                  "flag",
                  functions.udf(drawFlag, DataTypes.BooleanType).asNondeterministic().apply())
              .cache();
      base.count();
      int baseId =
          Collections.max(
              JavaSparkContext.fromSparkContext(spark.sparkContext()).getPersistentRDDs().keySet());
      Dataset<Row> flagged =
          spark.createDataFrame(base.where("flag").javaRDD().cache(), base.schema());
      flagged.count();
      SparkEnv.get().blockManager().removeBlock(new RDDBlockId(baseId, 0), true);
      createWriter(flagged.union(base.where("NOT flag")), "overwrite").save(table.toString());
      Row counts = readTable(spark, table).selectExpr("count(*)", "count(DISTINCT id)").first();
      assertExpectedFailure(() -> assertThat(counts).hasToString("[2000,2000]"));
    }
  }

  @Test
  void isExpectedToFailToRefuseAnotherRddOfAMicroBatch() throws IOException {
    try (SparkSession spark = configureSession("local[1]", directory).getOrCreate()) {
      // A stream sets these properties on the thread of foreachBatch.
      spark.sparkContext().setLocalProperty("sql.streaming.queryId", "stream");
      spark.sparkContext().setLocalProperty("streaming.sql.batchId", "0");
      appendCheckpoint(spark.range(0, 5).toDF());
      Throwable refusal = catchThrowable(() -> appendCheckpoint(spark.range(5, 10).toDF()));
      assertExpectedFailure(() -> assertThat(refusal).isNotNull());
    }
  }

  private void appendCheckpoint(Dataset<Row> rows) {
    createWriter(rows.localCheckpoint(), "append")
        .option("job-id", "stream-0")
        .save(table.toString());
  }

  private static void assertExpectedFailure(ThrowingCallable assertion) {
    assertThatThrownBy(assertion)
        .as("The issue is fixed: make the assertion directly")
        .isInstanceOf(AssertionError.class);
  }
}
