package dev.stagewrite.sparktests;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stagewrite.core.StagewriteException;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.nio.file.Path;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.spark.sql.DataFrameWriter;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;

/**
 * The Spark application of the promise check's load. Each input line is a write: table, job id,
 * write mode, base version and SQL, separated by tabs. Each output line is empty for a success, or
 * has an error code, a tab and a message.
 */
public final class LoadApplication {
  private LoadApplication() {}

  /** Takes a scratch directory, whose subdirectory {@code events} holds the input. */
  public static void main(String[] arguments) {
    Path directory = Path.of(arguments[0]);
    SparkSession spark = TestSessions.configureSession("local[2,4]", directory).getOrCreate();
    spark.read().parquet(directory.resolve("events").toString()).createOrReplaceTempView("events");
    new BufferedReader(new InputStreamReader(System.in, UTF_8))
        .lines()
        .map(line -> runWrite(spark, line.split("\t", -1)))
        .forEach(System.out::println);
    spark.stop();
  }

  private static String runWrite(SparkSession spark, String[] fields) {
    String mode = fields[2];
    try {
      DataFrameWriter<Row> writer =
          spark.sql(fields[4]).write().format("stagewrite").option("job-id", fields[1]);
      if (mode.equals("append")) {
        writer.mode("append");
      } else {
        writer
            .mode("overwrite")
            .option("partitionOverwriteMode", mode.equals("overwrite") ? "static" : "dynamic")
            .option("base-version", fields[3]);
      }
      writer.partitionBy("region").save(fields[0]);
      return "";
    } catch (Exception e) {
      Throwable cause =
          ExceptionUtils.getThrowableList(e).stream()
              .filter(StagewriteException.class::isInstance)
              .findFirst()
              .orElse(e);
      return StagewriteException.getCodeOf(cause) + "\t" + cause.toString().replaceAll("\\s+", " ");
    }
  }
}
