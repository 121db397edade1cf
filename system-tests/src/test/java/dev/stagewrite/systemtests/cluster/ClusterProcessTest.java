package dev.stagewrite.systemtests.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stagewrite.cli.local.ClusterSize;
import dev.stagewrite.cli.local.JavaProcesses;
import dev.stagewrite.cli.local.LocalCluster;
import dev.stagewrite.cli.local.Node;
import dev.stagewrite.cluster.api.JobKey;
import dev.stagewrite.cluster.api.JobProgress;
import dev.stagewrite.cluster.api.JobSubmission;
import dev.stagewrite.cluster.http.CoordinatorClient;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.Sleeper;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.Table;
import dev.stagewrite.planner.request.QueryRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.catalog.SessionCatalog;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.data.IcebergGenerics;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.rest.HTTPClient;
import org.apache.iceberg.rest.RESTSessionCatalog;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Coordinators, workers and clients as real processes. */
class ClusterProcessTest {
  private static final int FILE_COUNT = 300;
  @TempDir static Path directory;
  private static LocalCluster cluster;
  private static Environment environment;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = LocalCluster.start(directory.resolve("cluster"), new ClusterSize(1, 2, 3, 1));
    environment = Environment.fromVariables(cluster.getVariables());
    Files.createDirectories(directory.resolve("events"));
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement()) {
      for (int index = 0; index < FILE_COUNT; index++) {
        statement.execute(
            String.format(
                "COPY (SELECT %d::BIGINT AS id) TO '%s/events/%d.parquet'",
                index, directory, index));
      }
    }
  }

  @AfterAll
  static void stopCluster() {
    if (cluster != null) {
      cluster.close();
    }
  }

  private static Process startCommand(String... arguments) throws IOException {
    return JavaProcesses.prepareCommand(
            List.of("-Xmx256m"), List.of(arguments), cluster.getVariables())
        .redirectError(ProcessBuilder.Redirect.appendTo(directory.resolve("client.log").toFile()))
        .start();
  }

  private static JsonNode readOutput(Process process) throws Exception {
    byte[] output = process.getInputStream().readAllBytes();
    assertThat(process.waitFor()).as(Files.readString(directory.resolve("client.log"))).isZero();
    return Json.MAPPER.readTree(output);
  }

  private static List<Node> findCoordinators(String role) {
    return cluster.getNodes("coordinator").stream()
        .filter(
            node -> {
              JsonNode health = cluster.getAdminClient().readStatus(node).health();
              return health != null && health.path("role").asText().equals(role);
            })
        .toList();
  }

  /** Reads the ids of a version with Iceberg's REST client. */
  private static List<Long> readIds(Node coordinator, String name, long version)
      throws IOException {
    try (RESTSessionCatalog catalog =
        new RESTSessionCatalog(
            properties -> HTTPClient.builder(properties).uri(coordinator.endpoint()).build(),
            (context, properties) ->
                Table.at(environment, Location.parse("s3://warehouse")).getFileIo())) {
      catalog.initialize(
          "stagewrite",
          Map.of(
              "uri",
              coordinator.endpoint(),
              "token",
              cluster.getVariables().get("STAGEWRITE_READ_TOKEN"),
              "rest.auth.type",
              "oauth2",
              "token-refresh-enabled",
              "false"));
      org.apache.iceberg.Table table =
          catalog.loadTable(
              SessionCatalog.SessionContext.createEmpty(), TableIdentifier.parse(name));
      List<Long> ids = new ArrayList<>();
      for (Snapshot snapshot : table.snapshots()) {
        if (snapshot.sequenceNumber() == version) {
          try (CloseableIterable<Record> records =
              IcebergGenerics.read(table).useSnapshot(snapshot.snapshotId()).build()) {
            records.forEach(record -> ids.add((Long) record.getField("id")));
          }
        }
      }
      return ids.stream().sorted().toList();
    }
  }

  @Test
  void jobSurvivesLossOfItsClientItsCoordinatorAndTwoWorkers() throws Exception {
    String[] runArguments = {
      "run",
      "--sql",
      "SELECT id FROM events",
      "--input",
      "events=" + directory.resolve("events"),
      "--table",
      "s3://warehouse/survivor",
      "--job-id",
      "nightly",
      "--batch-size",
      "0",
      "--inject-replays",
      "0.04",
      "--inject-delays",
      "1",
      "--injected-delay",
      "1500ms",
      "--output",
      "json"
    };
    Process killedClient = startCommand(runArguments);
    CoordinatorClient observer =
        CoordinatorClient.fromVariables(cluster.getVariables()).orElseThrow();
    JobKey key = new JobKey(Location.parse("s3://warehouse/survivor"), "nightly");
    for (JobProgress progress = observer.awaitProgress(key);
        progress.stagedBatchCount() == 0 || progress.phase() == JobProgress.Phase.PLANNING;
        progress = observer.awaitProgress(key)) {
      assertThat(killedClient.isAlive())
          .as(Files.readString(directory.resolve("client.log")))
          .isTrue();
      Sleeper.SYSTEM.sleep(Duration.ofMillis(20));
    }
    killedClient.destroyForcibly();
    findCoordinators("active").forEach(node -> node.findProcess().orElseThrow().destroyForcibly());
    cluster.getNodes("worker").get(0).findProcess().orElseThrow().destroyForcibly();
    Node drainedWorker = cluster.getNodes("worker").get(1);
    drainedWorker.findProcess().orElseThrow().destroy();

    JsonNode followed =
        readOutput(
            startCommand(
                "job",
                "follow",
                "--table",
                "s3://warehouse/survivor",
                "--job-id",
                "nightly",
                "--output",
                "json"));
    JsonNode repeated = readOutput(startCommand(runArguments));

    assertThat(List.of(followed, repeated))
        .allSatisfy(
            report ->
                assertThat(List.of(report.get("version").asInt(), report.get("rowCount").asInt()))
                    .containsExactly(1, FILE_COUNT));
    assertThat(readIds(findCoordinators("active").get(0), "default.survivor", 1))
        .isEqualTo(LongStream.range(0, FILE_COUNT).boxed().toList());
    drainedWorker.findProcess().ifPresent(process -> process.onExit().join());
    assertThat(Path.of(drainedWorker.dataDirectory()))
        .isDirectoryNotContaining("glob:**/stagewrite-scratch-*");
    cluster.startMissingNodes();
    try (Stream<Path> entries =
        Files.list(Path.of(cluster.getNodes("worker").get(0).dataDirectory()))) {
      assertThat(
              entries.filter(
                  path ->
                      Files.isDirectory(path)
                          && path.getFileName().toString().startsWith("stagewrite-scratch-")))
          .as("scratch directories after a restart")
          .hasSize(1);
    }
  }

  @Test
  void readersSeeEveryVersionThroughTheCatalogOfStandby() throws Exception {
    CoordinatorClient client =
        CoordinatorClient.fromVariables(cluster.getVariables()).orElseThrow();
    for (int limit : List.of(2, 3)) {
      client.runJob(
          JobSubmission.of(
              QueryRequest.of(
                  "below-" + limit,
                  Location.parse("s3://warehouse/billing/lines"),
                  "SELECT id FROM events WHERE id < " + limit,
                  Map.of("events", List.of(Location.of(directory.resolve("events")))))),
          progress -> {});
    }
    Node standby = findCoordinators("standby").get(0);
    assertThat(readIds(standby, "billing.lines", 1)).containsExactly(0L, 1L);
    assertThat(readIds(standby, "billing.lines", 2)).containsExactly(0L, 1L, 2L);

    String python = System.getenv("STAGEWRITE_PYTHON");
    assumeTrue(python != null, "STAGEWRITE_PYTHON is not set");
    ProcessBuilder reader =
        new ProcessBuilder(
            python,
            Path.of(
                    System.getProperty("stagewrite.project-directory"),
                    "system-tests/src/test/python/read_catalog.py")
                .toString(),
            standby.endpoint(),
            "billing.lines");
    reader.environment().putAll(cluster.getVariables());
    assertThat(readOutput(reader.redirectError(directory.resolve("client.log").toFile()).start()))
        .isEqualTo(
            Json.MAPPER.readTree(
                """
        {"tables": ["billing.lines"], "current": [0, 1, 2], "first": [0, 1], "polars": [0, 1, 2], "duckdb": [0, 1, 2], "isReadOnly": true}"""));
  }
}
