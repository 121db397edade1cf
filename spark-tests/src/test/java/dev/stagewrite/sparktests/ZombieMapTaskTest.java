package dev.stagewrite.sparktests;

import static dev.stagewrite.sparktests.TaskFaults.addFault;
import static dev.stagewrite.sparktests.TaskFaults.claimMarker;
import static dev.stagewrite.sparktests.TestSessions.configureSession;
import static dev.stagewrite.sparktests.TestSessions.countFiles;
import static dev.stagewrite.sparktests.TestSessions.createWriter;
import static dev.stagewrite.sparktests.TestSessions.readTable;
import static dev.stagewrite.sparktests.TestSessions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.spark.MapOutputTrackerMaster;
import org.apache.spark.SparkEnv;
import org.apache.spark.shuffle.FetchFailedException;
import org.apache.spark.sql.Column;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.api.java.UDF0;
import org.apache.spark.sql.functions;
import org.apache.spark.sql.types.DataTypes;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A map task of a failed stage attempt replaces its output while the write tasks run. */
final class ZombieMapTaskTest {
  @TempDir private Path table;
  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void repeatsTheWrite(boolean hasChecksums) throws IOException {
    try (SparkSession spark =
        configureSession("local[2]", directory)
            .config("spark.sql.adaptive.enabled", false)
            .config("spark.sql.shuffle.orderIndependentChecksum.enabled", hasChecksums)
            .config(
                "spark.sql.shuffle.orderIndependentChecksum.enableFullRetryOnMismatch",
                hasChecksums)
            .getOrCreate()) {
      createWriter(createRows(spark, directory.toString()), "overwrite").save(table.toString());
      assertThat(readTable(spark, table).selectExpr("count(*)", "count(DISTINCT id)").first())
          .hasToString("[2000,2000]");
      assertThat(countFiles(table.resolve("_jobs"), "plan")).isEqualTo(2);
    }
  }

  private static Dataset<Row> createRows(SparkSession spark, String markers) {
    Dataset<Row> mapped =
        addFault(
            spark.range(0, 2000, 1, 2).toDF().repartition(2, functions.col("id")),
            context -> {
              if (context.partitionId() == 0 && claimMarker(markers + "/zombie")) {
                waitUntil(() -> new File(markers, "writing").exists());
              } else if (context.partitionId() == 1 && claimMarker(markers + "/failed")) {
                waitUntil(() -> new File(markers, "zombie").exists());
                // The constructor marks the task as failed by a fetch.
                throw new IOException(
                    new FetchFailedException(null, 0, -1, -1, 1, "Injected", null));
              }
            });
    UDF0<Long> drawKey = () -> ThreadLocalRandom.current().nextLong();
    Column key = functions.udf(drawKey, DataTypes.LongType).asNondeterministic().apply();
    return addFault(
        mapped.repartition(4, key),
        context -> {
          if (context.partitionId() == 0 && !new File(markers, "writing").exists()) {
            long firstTaskId = getWritingTaskId();
            claimMarker(markers + "/writing");
            waitUntil(() -> getWritingTaskId() != firstTaskId);
          }
        });
  }

  /** Returns the task that wrote the first output of the second shuffle. */
  private static long getWritingTaskId() {
    return ((MapOutputTrackerMaster) SparkEnv.get().mapOutputTracker())
        .shuffleStatuses()
        .apply(1)
        .withMapStatuses(outputs -> outputs[0].mapId());
  }
}
