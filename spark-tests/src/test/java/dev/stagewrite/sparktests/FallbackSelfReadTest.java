package dev.stagewrite.sparktests;

import static dev.stagewrite.sparktests.TestSessions.configureSession;
import static dev.stagewrite.sparktests.TestSessions.createWriter;
import static dev.stagewrite.sparktests.TestSessions.readPointer;
import static dev.stagewrite.sparktests.TestSessions.readTable;
import static dev.stagewrite.sparktests.TestSessions.runOnOtherThread;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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

  private Dataset<Row> runSql(String sql) {
    readTable(spark, table).createOrReplaceTempView("target");
    return spark.sql(sql);
  }

  private void appendId(long id) {
    createWriter(spark.range(id, id + 1).toDF(), "append").save(table.toString());
  }

  private void overwriteTable(Dataset<Row> rows) {
    createWriter(rows, "overwrite").save(table.toString());
  }
}
