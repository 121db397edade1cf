package dev.stagewrite.sparktests;

import static dev.stagewrite.sparktests.TestSessions.collectSortedJson;
import static dev.stagewrite.sparktests.TestSessions.configureSession;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.apache.spark.sql.Encoders;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A cluster and Spark write the same merge-on-read tables of Iceberg's own REST catalog server. */
final class SharedCatalogTest {
  private static final Path PROJECT_DIRECTORY =
      Path.of(System.getProperty("stagewrite.project-directory"));
  private static final String TABLE_OPTION = "--table=iceberg://lake/billing/invoices";
  private final Map<String, String> variables = new HashMap<>();
  @TempDir private Path directory;
  private Process catalog;
  private JsonNode cluster;
  private SparkSession spark;

  private record Command(Process process, Path logFile) {
    void awaitSuccess() throws Exception {
      assertThat(process.waitFor()).as("%s", Files.readString(logFile)).isZero();
    }
  }

  @BeforeEach
  void startServers() throws Exception {
    Path coreDirectory = PROJECT_DIRECTORY.resolve("core/target");
    catalog =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:TieredStopAtLevel=1",
                "-cp",
                String.join(
                    File.pathSeparator,
                    coreDirectory + "/classes",
                    coreDirectory + "/test-classes",
                    Files.readString(coreDirectory.resolve("test-class-path.txt"))),
                "dev.stagewrite.core.testing.TestCatalog",
                directory.toString())
            .redirectError(directory.resolve("catalog.log").toFile())
            .start();
    variables.put("STAGEWRITE_CATALOGS", directory + "/catalogs.properties");
    Command start =
        startCommand(
            "cluster",
            "start",
            "--directory=" + directory + "/cluster",
            "--stores=1",
            "--coordinators=2",
            "--workers=1");
    spark =
        configureSession("local[2]", directory)
            .config(
                "spark.sql.extensions",
                "org.apache.iceberg.spark.extensions.IcebergSparkSessionExtensions")
            .config("spark.sql.defaultCatalog", "lake")
            .config("spark.sql.catalog.lake", "org.apache.iceberg.spark.SparkCatalog")
            .config("spark.sql.catalog.lake.type", "rest")
            .config("spark.sql.catalog.lake.cache-enabled", false)
            .config("spark.sql.catalog.lake.uri", catalog.inputReader().readLine())
            .getOrCreate();
    start.awaitSuccess();
    cluster = new ObjectMapper().readTree(directory.resolve("cluster/cluster.json").toFile());
    cluster
        .get("variables")
        .properties()
        .forEach(entry -> variables.put(entry.getKey(), entry.getValue().textValue()));
  }

  @AfterEach
  void stopServers() throws Exception {
    catalog.destroy();
    runCommand("cluster", "stop", "--directory=" + directory + "/cluster");
    spark.close();
  }

  @Test
  void sharesTableWithSparkThroughCoordinatorFailure() throws Exception {
    createTable("events", 2, "range(100, 1000, 1, 6)");
    createTable("invoices", 3, "range(0, 100, 1, 2)");
    Command append =
        startCommand(
            "run",
            TABLE_OPTION,
            "--job-id=nightly",
            "--mode=append",
            "--input=events=iceberg://lake/billing/events",
            "--sql=FROM events",
            "--batch-size=0",
            "--inject-replays=0.5",
            "--inject-delays=1",
            "--injected-delay=3s");
    killActiveCoordinator(append);
    spark.sql("INSERT INTO billing.invoices VALUES (1001, 1001)");
    append.awaitSuccess();
    assertRows("SELECT id, id AS amount FROM range(1002) WHERE id % 10 <> 0");

    runCommand(
        "run",
        TABLE_OPTION,
        "--job-id=late",
        "--mode=upsert",
        "--key=id",
        "--sql=SELECT 7::BIGINT AS id, 0::BIGINT AS amount");
    String correctedRows =
        "SELECT id, if(id = 7, 0, id) AS amount FROM range(1002) WHERE id % 10 <> 0";
    assertRows(correctedRows);
    spark.sql("DELETE FROM billing.invoices WHERE id = 501");
    runCommand("delete", TABLE_OPTION, "--where=id = 502");
    assertThat(spark.table("billing.invoices.delete_files").count()).isPositive();
    Command verification = startCommand("verify", TABLE_OPTION, "--output=json");
    verification.awaitSuccess();
    assertThat(verification.logFile()).content().containsPattern("\"rowCount\" ?: ?899,");
    runCommand("compact", TABLE_OPTION);
    runCommand("gc", TABLE_OPTION);
    assertRows(correctedRows + " AND id NOT IN (501, 502)");
    assertThat(spark.table("billing.invoices.delete_files").count()).isZero();
    runCommand("verify", TABLE_OPTION);

    spark.sql(
        "CALL system.rewrite_data_files(table => 'billing.invoices', options => map('rewrite-all', 'true'))");
    runCommand("run", TABLE_OPTION, "--sql=SELECT 'Oslo' AS port", "--partition-by=port");
    runCommand("history", TABLE_OPTION);
    assertRows("SELECT 'Oslo' AS port");
    checkDeletionVectors();
  }

  /** The table has Spark's position deletes of format version 2, which a vector must include. */
  private void checkDeletionVectors() throws Exception {
    String tableOption = "--table=iceberg://lake/billing/events";
    spark.sql("ALTER TABLE billing.events SET TBLPROPERTIES ('format-version' = '3')");
    runCommand("delete", tableOption, "--where=id = 101");
    spark.sql("DELETE FROM billing.events WHERE id = 102");
    runCommand("delete", tableOption, "--where=id IN (103, 999)");

    assertThat(spark.sql("SELECT id FROM billing.events").as(Encoders.LONG()).collectAsList())
        .containsExactlyInAnyOrderElementsOf(
            LongStream.range(104, 999).filter(id -> id % 10 != 0).boxed().toList());
    assertThat(spark.table("billing.events.delete_files").where("file_format = 'PUFFIN'").count())
        .isEqualTo(2);
    assertThat(spark.table("billing.events.all_data_files").select("file_path").distinct().count())
        .isEqualTo(6);
  }

  private void createTable(String name, int formatVersion, String source) {
    spark.sql(
        "CREATE TABLE billing.%s USING iceberg TBLPROPERTIES ('format-version' = '%d', 'write.delete.mode' = 'merge-on-read') AS SELECT id, id AS amount FROM %s"
            .formatted(name, formatVersion, source));
    spark.sql("DELETE FROM billing." + name + " WHERE id % 10 = 0");
  }

  private void killActiveCoordinator(Command job) throws Exception {
    while (job.process().isAlive()) {
      for (JsonNode node : cluster.get("nodes")) {
        if (node.get("role").asText().equals("coordinator")
            && Files.readString(directory.resolve("cluster/" + node.get("name").asText() + ".log"))
                .contains("runs with batchCount")) {
          assertThat(ProcessHandle.of(node.get("pid").asLong()).orElseThrow().destroyForcibly())
              .isTrue();
          return;
        }
      }
      Thread.sleep(20);
    }
    throw new AssertionError("The job ended early: " + Files.readString(job.logFile()));
  }

  private void assertRows(String expectedSql) {
    assertThat(collectSortedJson(spark.table("billing.invoices")))
        .isEqualTo(collectSortedJson(spark.sql(expectedSql)));
    assertThat(spark.sql("SELECT count(DISTINCT _row_id) FROM billing.invoices").first().getLong(0))
        .isEqualTo(spark.sql(expectedSql).count());
  }

  private void runCommand(String... arguments) throws Exception {
    startCommand(arguments).awaitSuccess();
  }

  private Command startCommand(String... arguments) throws Exception {
    List<String> command = new ArrayList<>(List.of(arguments));
    command.add(0, PROJECT_DIRECTORY.resolve("bin/stagewrite").toString());
    Path logFile = Files.createTempFile(directory, "command-", ".log");
    ProcessBuilder builder =
        new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(logFile.toFile());
    builder.environment().putAll(variables);
    return new Command(builder.start(), logFile);
  }
}
