package dev.stagewrite.sparktests;

import static dev.stagewrite.sparktests.TestSessions.configureSession;
import static dev.stagewrite.sparktests.TestSessions.createWriter;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Spark has only microseconds, so the command line creates and reads the table. */
final class NanosecondColumnTest {
  @TempDir private Path table;
  @TempDir private Path directory;

  @Test
  void scalesValuesAndPartitionsAndRefusesAnOverflow() throws Exception {
    runSql(
        "run",
        "SELECT time, [time] AS times FROM (SELECT '2027-01-08 06:00:00'::TIMESTAMP_NS AS time)",
        "--property=format-version=3",
        "--partition-by=day(time)",
        "--slots=1");
    String sql = "SELECT time, array(time) AS times FROM (SELECT TIMESTAMP_NTZ '%s' AS time)";
    try (SparkSession spark = configureSession("local[1]", directory).getOrCreate()) {
      createWriter(spark.sql(sql.formatted("2027-01-08 09:30:00.000001")), "overwrite")
          .option("partitionOverwriteMode", "dynamic")
          .save(table.toString());
      assertThatThrownBy(
              () ->
                  createWriter(spark.sql(sql.formatted("9999-12-31")), "append")
                      .save(table.toString()))
          .hasStackTraceContaining("Column 'time' has the value 9999-12-31");
    }
    assertThat(
            runSql("query", "SELECT count(*) || ' ' || min(time) || ' ' || min(times[1]) FROM t"))
        .contains("1 2027-01-08 09:30:00.000001 2027-01-08 09:30:00.000001");
  }

  private String runSql(String command, String sql, String... options) throws Exception {
    Path output = directory.resolve("output");
    ProcessBuilder builder =
        new ProcessBuilder(
            System.getProperty("stagewrite.project-directory") + "/bin/stagewrite",
            command,
            "--table=" + table,
            "--sql=" + sql);
    builder.command().addAll(List.of(options));
    int exitCode =
        builder.redirectErrorStream(true).redirectOutput(output.toFile()).start().waitFor();
    assertThat(exitCode).as("%s", Files.readString(output)).isZero();
    return Files.readString(output);
  }
}
