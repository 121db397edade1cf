package dev.stagewrite.sparktests;

import static dev.stagewrite.sparktests.TestSessions.collectSortedJson;
import static dev.stagewrite.sparktests.TestSessions.readTable;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The comparison of a cache's copies must not depend on the session's serializer. */
final class KryoCacheTest {
  @TempDir private Path table;
  @TempDir private Path markerDirectory;

  @Test
  void writesACacheThatTwoExecutorsFilled(@TempDir Path directory) throws IOException {
    System.setProperty("spark.serializer", "org.apache.spark.serializer.KryoSerializer");
    try (StandaloneCluster cluster = new StandaloneCluster(directory)) {
      SparkSession spark = cluster.getSession();
      cluster.prepareStages(false);
      assertThat(spark.conf().get("spark.serializer")).endsWith("KryoSerializer");
      Dataset<Row> keys =
          ExecutorFaultTest.cacheOnBothExecutors(spark.range(0, 10, 1, 1).toDF(), markerDirectory);
      TestSessions.createWriter(keys, "overwrite").save(table.toString());
      assertThat(collectSortedJson(readTable(spark, table)))
          .hasSize(10)
          .isEqualTo(collectSortedJson(keys));
    } finally {
      System.clearProperty("spark.serializer");
    }
  }
}
