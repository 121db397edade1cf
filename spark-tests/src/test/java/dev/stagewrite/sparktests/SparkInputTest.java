package dev.stagewrite.sparktests;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A job reads the rows that Spark reads from files and tables that Spark wrote. */
final class SparkInputTest {
  private static final Path LAUNCHER =
      Path.of(System.getProperty("stagewrite.project-directory"), "bin/stagewrite");

  @TempDir private static Path directory;
  private static SparkSession spark;

  @BeforeAll
  static void startSpark() {
    spark =
        TestSessions.configureSession("local[2]", directory)
            .config("spark.sql.session.timeZone", "Asia/Singapore")
            .getOrCreate();
  }

  @AfterAll
  static void stopSpark() {
    spark.stop();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void readsMergeOnReadTable(int formatVersion) throws Exception {
    String table = "default_iceberg.db.v" + formatVersion;
    spark.sql(
        """
        CREATE TABLE %s USING iceberg PARTITIONED BY (bucket(3, id))
        TBLPROPERTIES ('format-version' = '%s', 'write.delete.mode' = 'merge-on-read', 'write.update.mode' = 'merge-on-read')
        AS SELECT id, 'n' || id AS name, array(named_struct('x', id)) AS items FROM range(5000)"""
            .formatted(table, formatVersion));
    spark.sql("DELETE FROM " + table + " WHERE id % 7 = 0");
    spark.sql("UPDATE " + table + " SET name = NULL WHERE id % 5 = 0");
    spark.sql("DELETE FROM " + table + " WHERE id % 10 = 0");
    assertThat(spark.table(table + ".delete_files").count()).isPositive();
    assertCopy(directory.resolve("iceberg-warehouse/db/v" + formatVersion), spark.table(table));
  }

  @Test
  void readsInt96AndLegacyCalendar() throws Exception {
    spark.conf().set("spark.sql.parquet.datetimeRebaseModeInWrite", "LEGACY");
    spark.conf().set("spark.sql.parquet.int96RebaseModeInWrite", "LEGACY");
    Dataset<Row> rows =
        spark.sql(
            """
            SELECT timestamp(text) AS instant, map(1, array(date(text))) AS days, month(text) + 0L AS month
            FROM VALUES ('0001-01-01 00:00:00'), ('1500-02-28 23:00:00'), ('1899-12-30 12:00:00'), ('9999-12-31 01:02:03.456789') AS t(text)""");
    Path input = directory.resolve("legacy");
    rows.write().partitionBy("month").parquet(input.toString());
    assertCopy(input, rows);
  }

  private static void assertCopy(Path input, Dataset<Row> expected) throws Exception {
    Path table = directory.resolve("copy-" + input.getFileName());
    Path logFile = directory.resolve("run.log");
    int exitCode =
        new ProcessBuilder(
                LAUNCHER.toString(),
                "run",
                "--sql=FROM t",
                "--input=t=" + input,
                "--table=" + table)
            .redirectErrorStream(true)
            .redirectOutput(logFile.toFile())
            .start()
            .waitFor();
    assertThat(exitCode).as("%s", Files.readString(logFile)).isZero();
    assertThat(TestSessions.collectSortedJson(TestSessions.readTable(spark, table)))
        .isEqualTo(TestSessions.collectSortedJson(expected));
  }
}
