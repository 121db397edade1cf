package dev.stagewrite.sparktests;

import static dev.stagewrite.sparktests.TestSessions.collectSortedJson;
import static dev.stagewrite.sparktests.TestSessions.configureSession;
import static dev.stagewrite.sparktests.TestSessions.createWriter;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.spark.sql.DataFrameWriter;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Writes to the bundled store, loses the driver, and reads through the coordinator's REST catalog.
 */
final class StoreAndCatalogTest {
  private static final String TABLE = "s3://warehouse/billing/invoices";
  private static final Path PROJECT_DIRECTORY =
      Path.of(System.getProperty("stagewrite.project-directory"));
  private final Map<String, String> variables = new HashMap<>();
  @TempDir private Path directory;

  @BeforeEach
  void startCluster() throws Exception {
    runCommandLine(
        "cluster",
        "start",
        "--directory",
        directory + "/cluster",
        "--stores",
        "1",
        "--coordinators",
        "1",
        "--workers",
        "1");
    new ObjectMapper()
        .readTree(directory.resolve("cluster/cluster.json").toFile())
        .get("variables")
        .properties()
        .forEach(entry -> variables.put(entry.getKey(), entry.getValue().textValue()));
  }

  @AfterEach
  void stopCluster() throws Exception {
    runCommandLine("cluster", "stop", "--directory", directory + "/cluster");
  }

  @Test
  void rerunsALostDriverWithAnotherLayoutAndReadsEveryVersion() throws Exception {
    submitHaltingDriver();
    try (SparkSession spark = createSession()) {
      assertRows(spark, "", 200);
      for (int runIndex = 0; runIndex < 2; runIndex++) {
        createWriter(HaltingDriver.createRows(spark, 200, 1000).repartition(3), "append")
            .option("job-id", "nightly")
            .save(TABLE);
      }
      runCommandLine("gc", "--table", TABLE);
      assertRows(spark, "", 1000);
      List<Row> snapshots =
          spark
              .sql(
                  "SELECT snapshot_id, unix_micros(committed_at) FROM stagewrite.billing.invoices.snapshots ORDER BY committed_at")
              .collectAsList();
      assertThat(snapshots).hasSize(3);
      assertRows(spark, "VERSION AS OF " + snapshots.get(0).getLong(0), 100);
      assertRows(
          spark, "TIMESTAMP AS OF timestamp_micros(" + snapshots.get(1).getLong(1) + ")", 200);
      assertThat(spark.sql("SHOW TABLES IN stagewrite.billing").first().getString(1))
          .isEqualTo("invoices");
      assertAppendFollowsSortOrder(spark);
    }
  }

  private void assertAppendFollowsSortOrder(SparkSession spark) throws Exception {

    runCommandLine(
        "run",
        "--sql",
        "SELECT 0::BIGINT AS id WHERE false",
        "--sort-by",
        "id DESC",
        "--table",
        TABLE + "_sorted");
    createWriter(spark.range(0, 3, 1, 1).toDF(), "append").save(TABLE + "_sorted");
    assertThat(spark.table("stagewrite.billing.invoices_sorted").collectAsList())
        .hasToString("[[2], [1], [0]]");
  }

  @Test
  void refusesWriteThatReadsAnOutdatedVersionOfItsTable() throws Exception {
    try (SparkSession spark = createSession()) {
      // Iceberg's default, with which a session keeps the version that it loaded first.
      spark.conf().set("spark.sql.catalog.stagewrite.cache-enabled", "true");
      spark.conf().set("spark.sql.catalog.stagewrite.cache.expiration-interval-ms", "-1");
      String name = "stagewrite.billing.invoices";
      createWriter(HaltingDriver.createRows(spark, 0, 10), "append").save(TABLE);
      Dataset<Row> outdatedRows = spark.table(name);
      Dataset<Row> cachedRows = outdatedRows.where("id > 0").cache();
      assertThat(cachedRows.count()).isEqualTo(9);
      long firstSnapshotId = spark.table(name + ".snapshots").first().getAs("snapshot_id");
      createWriter(HaltingDriver.createRows(spark, 10, 20), "append").save(TABLE);

      Dataset<Row> absentRows =
          HaltingDriver.createRows(spark, 0, 20).where("id > (SELECT max(id) FROM " + name + ")");
      for (DataFrameWriter<Row> writer :
          List.of(
              createWriter(outdatedRows, "overwrite"),
              createWriter(cachedRows, "overwrite"),
              createWriter(absentRows, "append"))) {
        assertThatThrownBy(() -> writer.save(TABLE))
            .hasMessageContaining("reads snapshots [" + firstSnapshotId);
      }

      spark.sql("REFRESH TABLE " + name);
      createWriter(spark.table(name), "overwrite").save(TABLE);
      spark.sql("REFRESH TABLE " + name);
      assertRows(spark, "", 20);

      DataFrameWriter<Row> restoringWriter =
          createWriter(
              spark.sql("SELECT * FROM " + name + " VERSION AS OF " + firstSnapshotId),
              "overwrite");
      assertThatThrownBy(() -> restoringWriter.save(TABLE)).hasMessageContaining("base-version=3");
      restoringWriter.option("base-version", 3).save(TABLE);
      spark.sql("REFRESH TABLE " + name);
      assertRows(spark, "", 10);
    }
  }

  private static void assertRows(SparkSession spark, String timeTravel, long expectedRowCount) {
    assertThat(
            collectSortedJson(spark.sql("SELECT * FROM stagewrite.billing.invoices " + timeTravel)))
        .isEqualTo(collectSortedJson(HaltingDriver.createRows(spark, 0, expectedRowCount)));
  }

  /** Uses the settings that docs/spark.md shows. */
  private SparkSession createSession() {
    SparkSession.Builder builder =
        configureSession("local[2]", directory)
            .config("spark.sql.catalog.stagewrite", "org.apache.iceberg.spark.SparkCatalog");
    Map.of(
            "type",
            "rest",
            "uri",
            variables.get("STAGEWRITE_COORDINATORS"),
            "token",
            variables.get("STAGEWRITE_READ_TOKEN"),
            "cache-enabled",
            "false",
            "io-impl",
            "org.apache.iceberg.aws.s3.S3FileIO",
            "s3.path-style-access",
            "true",
            "client.region",
            "us-east-1")
        .forEach((name, value) -> builder.config("spark.sql.catalog.stagewrite." + name, value));
    Map.of(
            "s3.endpoint",
            "AWS_ENDPOINT_URL",
            "s3.access-key-id",
            "AWS_ACCESS_KEY_ID",
            "s3.secret-access-key",
            "AWS_SECRET_ACCESS_KEY")
        .forEach(
            (name, variable) ->
                builder
                    .config("spark.sql.catalog.stagewrite." + name, variables.get(variable))
                    .config("spark.datasource.stagewrite." + name, variables.get(variable)));
    return builder.getOrCreate();
  }

  /**
   * Loads the connector by {@code --jars}, in a child class loader and without Iceberg's runtime.
   */
  private void submitHaltingDriver() throws Exception {
    Map<Boolean, List<String>> jars =
        Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
            .filter(path -> !Path.of(path).getFileName().toString().startsWith("iceberg-"))
            .collect(
                Collectors.partitioningBy(
                    path ->
                        Path.of(path).getFileName().toString().startsWith("stagewrite-spark-")));
    runProcess(
        HaltingDriver.EXIT_CODE,
        List.of(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-Xmx768m",
            "-XX:TieredStopAtLevel=1",
            "-Djava.io.tmpdir=" + directory,
            "--add-opens=java.base/sun.nio.ch=ALL-UNNAMED",
            "-cp",
            String.join(File.pathSeparator, jars.get(false)),
            "org.apache.spark.deploy.SparkSubmit",
            "--jars",
            String.join(",", jars.get(true)),
            "--class",
            HaltingDriver.class.getName(),
            "spark-internal",
            directory.toString(),
            TABLE));
  }

  private void runCommandLine(String... arguments) throws Exception {
    runProcess(
        0,
        Stream.concat(
                Stream.of(PROJECT_DIRECTORY.resolve("bin/stagewrite").toString()),
                Stream.of(arguments))
            .toList());
  }

  private void runProcess(int expectedExitCode, List<String> command) throws Exception {
    Path logFile = Files.createTempFile(directory, "process-", ".log");
    ProcessBuilder builder =
        new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(logFile.toFile());
    builder.environment().putAll(variables);
    int exitCode = builder.start().waitFor();
    assertThat(exitCode).as("%s", Files.readString(logFile)).isEqualTo(expectedExitCode);
  }
}
