package dev.stagewrite.sparktests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.apache.spark.SparkContext;
import org.apache.spark.api.java.function.VoidFunction2;
import org.apache.spark.sql.DataFrameWriter;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.streaming.Trigger;

/** Creates Spark sessions, and reads tables with Iceberg's own Spark runtime. */
final class TestSessions {
  private TestSessions() {}

  static SparkSession.Builder configureSession(String master, Path directory) {
    return SparkSession.builder()
        .master(master)
        .config("spark.ui.enabled", false)
        .config("spark.driver.host", "127.0.0.1")
        .config("spark.sql.shuffle.partitions", 2)
        .config("spark.sql.session.timeZone", "UTC")
        .config("spark.sql.datetime.java8API.enabled", true)
        .config("spark.local.dir", directory.resolve("spark-local").toString())
        .config("spark.sql.warehouse.dir", directory.resolve("spark-warehouse").toString())
        .config("spark.sql.catalog.default_iceberg", "org.apache.iceberg.spark.SparkCatalog")
        .config("spark.sql.catalog.default_iceberg.type", "hadoop")
        .config(
            "spark.sql.catalog.default_iceberg.warehouse",
            directory.resolve("iceberg-warehouse").toString());
  }

  /** An append gets a unique job id, which the caller may replace. */
  static DataFrameWriter<Row> createWriter(Dataset<Row> rows, String mode) {
    DataFrameWriter<Row> writer = rows.write().format("stagewrite").mode(mode);
    return mode.equals("append") ? writer.option("job-id", UUID.randomUUID().toString()) : writer;
  }

  static String readPointer(Path table) {
    try {
      return Files.readString(table.resolve("metadata/version-hint.text"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static Dataset<Row> readTable(SparkSession spark, Path table) {
    return spark.read().format("iceberg").load(getMetadataFile(table));
  }

  /** Reads one of Iceberg's metadata tables, such as {@code files}. */
  static Dataset<Row> readMetadataTable(SparkSession spark, Path table, String name) {
    return spark.read().format("iceberg").load(getMetadataFile(table) + "#" + name);
  }

  static List<String> collectSortedJson(Dataset<Row> rows) {
    return rows.toJSON().collectAsList().stream().sorted().toList();
  }

  /** Counts the files below {@code directory} whose names match {@code pattern}. */
  static long countFiles(Path directory, String pattern) {
    File[] children = directory.toFile().listFiles();
    return children == null
        ? 0
        : Stream.of(children)
            .mapToLong(
                child ->
                    child.isDirectory()
                        ? countFiles(child.toPath(), pattern)
                        : child.getName().matches(pattern) ? 1 : 0)
            .sum();
  }

  /** Waits even if the thread is interrupted, as a task that cannot be killed does. */
  static void waitUntil(BooleanSupplier condition) {
    Instant deadline = Instant.now().plus(Duration.ofMinutes(5));
    while (!condition.getAsBoolean()) {
      if (Instant.now().isAfter(deadline)) {
        throw new AssertionError("The condition did not hold within 5 minutes");
      }
      LockSupport.parkNanos(20_000_000);
      Thread.interrupted();
    }
    Thread.interrupted();
  }

  static String getMetadataFile(Path table) {
    return table.resolve("metadata/" + readPointer(table) + ".metadata.json").toString();
  }

  /** Runs a command of {@code bin/stagewrite} on {@code table}, in another process. */
  static void runCommand(Path table, String... arguments) throws Exception {
    List<String> command = new ArrayList<>(List.of(arguments));
    command.add(0, System.getProperty("stagewrite.project-directory") + "/bin/stagewrite");
    command.add("--table=" + table);
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as("%s", output).isZero();
  }

  /** Passes the available micro-batches of {@code rows} to {@code writer}. */
  static void runStream(
      Dataset<Row> rows, Path checkpoint, VoidFunction2<Dataset<Row>, Long> writer)
      throws Exception {
    rows.writeStream()
        .foreachBatch(writer)
        .option("checkpointLocation", checkpoint.toString())
        .trigger(Trigger.AvailableNow())
        .start()
        .awaitTermination();
  }

  /** Like a thread of a pool, it has none of the caller's local properties. */
  static void runOnOtherThread(Runnable action) {
    CompletableFuture.runAsync(
            () -> {
              SparkContext.getOrCreate().setLocalProperties(new Properties());
              action.run();
            },
            task -> new Thread(task).start())
        .join();
  }
}
