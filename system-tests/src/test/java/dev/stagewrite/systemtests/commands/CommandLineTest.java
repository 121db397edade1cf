package dev.stagewrite.systemtests.commands;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stagewrite.cli.demo.Workload;
import dev.stagewrite.cli.local.JvmOptions;
import dev.stagewrite.cli.local.LocalCluster;
import dev.stagewrite.cli.local.Node;
import dev.stagewrite.core.storage.LocalObjectStore;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.systemtests.commands.Installation.Outcome;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** Runs the documented commands from the unpacked archive. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class CommandLineTest {
  private static final String SQL = "SELECT event_id, 'é' AS mark FROM events";
  private Path directory;
  private Installation installation;

  @BeforeAll
  void unpackArchive(@TempDir Path parent) throws Exception {
    directory = Files.createDirectory(parent.resolve("with space"));
    installation = new Installation(directory);
    Workload.generateInputs(Environment.of(new LocalObjectStore()), Location.of(directory), 3, 100);
  }

  @Test
  void runsDemo() throws Exception {
    JsonNode report = installation.runCommand("demo --rows-per-file 2000").parseJson();
    assertThat(report.at("/versions/1/batchCount").intValue()).isEqualTo(50);
    assertThat(report.at("/versions/1/replayCount").intValue()).isGreaterThanOrEqualTo(2);
    assertThat(report.at("/versions/1/zombieWriteCount").intValue()).isOne();
    assertThat(report.at("/verification/rowChecksum"))
        .isEqualTo(report.at("/verification/rerun/rowChecksum"));
    assertThat(report.at("/verification/rowCount").longValue()).isPositive();
  }

  @Test
  void collectsOnlyTableThatHasVersionOrJob() throws Exception {
    assertRefusal(installation.runCommand("gc --table uncommitted"), 2, "No table at");
    assertRefusal(
        installation.runCommand("gc --table uncommitted --job-id first"), 2, "has no job");

    installation
        .runCommand("run --no-commit --table uncommitted --job-id first", "--sql", "SELECT 1 AS id")
        .parseJson();

    assertThat(
            installation
                .runCommand("gc --table uncommitted")
                .parseJson()
                .at("/activeJobs/0")
                .asText())
        .isEqualTo("first");
  }

  @Test
  void reportsEachRefusalWithItsExitCode() throws Exception {
    String job = " --table steps --job-id first";
    assertThat(
            installation
                .runCommand("job open --input events=events --batch-size 0" + job, "--sql", SQL)
                .parseJson()
                .get("batchCount")
                .intValue())
        .isEqualTo(3);
    installation.runCommand("job run-batch --index 0-1" + job).parseJson();
    assertRefusal(installation.runCommand("job commit" + job), 3, "not staged: 2");
    assertRefusal(installation.runCommand("job run-batch --index 3" + job), 2, "batchCount=3");
    installation.runCommand("job run-batch --index 1-2" + job).parseJson();
    installation
        .runCommand(
            "run --input events=events --table steps", "--sql", SQL + " WHERE event_id < 10")
        .parseJson();
    assertRefusal(installation.runCommand("job commit" + job), 4, "--base-version 1");
    assertThat(
            installation
                .runCommand("job commit --base-version 1" + job)
                .parseJson()
                .get("rowCount")
                .longValue())
        .isEqualTo(300);
    assertThat(
            installation
                .runCommand("job run-batch --index 0" + job)
                .parseJson()
                .get("version")
                .longValue())
        .isEqualTo(2);
    assertRefusal(installation.runCommand("job abort" + job), 1, "committed as version 2");
    assertThat(
            installation
                .runCommand("query --table steps", "--sql", "SELECT DISTINCT mark FROM t")
                .parseJson()
                .at("/rows/0/mark")
                .textValue())
        .isEqualTo("é");
    assertThat(
            installation
                .runCommand("verify --rerun --table steps")
                .parseJson()
                .get("rowCount")
                .longValue())
        .isEqualTo(300);
  }

  @Test
  void runsStoredCheckAtLaterCommit() throws Exception {
    String job = " --table checked --job-id first";
    assertRefusal(
        installation.runCommand(
            "run --no-commit --input events=events" + job,
            "--sql",
            SQL,
            "--check",
            "FROM t WHERE event_id = 7"),
        6,
        "event_id = 7");
    assertRefusal(installation.runCommand("job commit" + job), 6, "event_id = 7");
    assertThat(installation.runCommand("job abort" + job).parseJson().get("status").textValue())
        .isEqualToIgnoringCase("aborted");
    assertRefusal(installation.runCommand("history --table checked"), 2, "No table");
  }

  @Test
  void profileOfResumedJobMarksLowerBoundsOnlyIfMeasurementsAreLost() throws Exception {
    assertThat(profileResumedJob("resumed", false)).contains(" 300 ").doesNotContain(">=");
    assertThat(profileResumedJob("unmeasured", true)).contains(">=300");
  }

  private String profileResumedJob(String table, boolean losesStatistics) throws Exception {
    String job = " --table " + table + " --job-id first";
    String run = "run --input events=events" + job;
    installation.runCommand(run + " --no-commit", "--sql", SQL).parseJson();
    if (losesStatistics) {
      installation.runProgram(List.of("find", table, "-name", "statistics", "-delete"));
    }
    installation.runCommand(run, "--sql", SQL).parseJson();
    return installation
        .runProgram(List.of(("bin/stagewrite job profile" + job).split(" ")))
        .output();
  }

  @Test
  void publishesFilesOfAnotherProgram() throws Exception {
    String job = " --table imported --job-id first";
    installation
        .runCommand("job open --batch-count 2 --schema-from events/000000.parquet" + job)
        .parseJson();
    assertRefusal(
        installation.runCommand("job stage --index 0 rates.parquet" + job), 2, "rates.parquet");
    installation
        .runCommand("job stage --index 0 events/000000.parquet events/000001.parquet" + job)
        .parseJson();
    installation.runCommand("job stage --index 1 --empty" + job).parseJson();
    assertRefusal(
        installation.runCommand("job stage --index 0 events/000002.parquet" + job),
        2,
        "is staged with 200 rows, but these files have 100");
    installation
        .runCommand("job stage --index 0 events/000001.parquet events/000000.parquet" + job)
        .parseJson();
    assertThat(installation.runCommand("job commit" + job).parseJson().get("rowCount").longValue())
        .isEqualTo(200);
  }

  @Test
  void runsParallelShellExampleTwice() throws Exception {
    List<String> command =
        List.of(
            "examples/parallel-shell.sh",
            "grouped",
            "nightly",
            "--mode",
            "append",
            "--input",
            "events=events",
            "--batch-size",
            "0",
            "--sql",
            "SELECT event_type, count(*) AS n FROM events GROUP BY ALL");
    for (int runIndex = 0; runIndex < 2; runIndex++) {
      Installation.Outcome outcome = installation.runProgram(command);
      assertThat(outcome.output()).as(outcome.errors()).contains("version: 1");
    }
    assertThat(
            installation
                .runCommand("query --table grouped", "--sql", "SELECT sum(n)::INT AS n FROM t")
                .parseJson()
                .at("/rows/0/n")
                .asInt())
        .isEqualTo(300);
  }

  @Test
  void reportsRollbackWhenJobIsRepeated() throws Exception {
    String run = "run --input events=events --table undone --job-id ";
    installation.runCommand(run + "first", "--sql", SQL).parseJson();
    installation.runCommand(run + "second", "--sql", SQL).parseJson();
    installation.runCommand("rollback --table undone --version 1").parseJson();
    assertThat(
            installation
                .runCommand(run + "second", "--sql", SQL)
                .parseJson()
                .get("status")
                .textValue())
        .isEqualTo("rolled_back");
    assertThat(
            installation
                .runCommand(run + "first", "--sql", SQL)
                .parseJson()
                .get("status")
                .textValue())
        .isEqualTo("committed");
  }

  /** The client of a cluster starts with a reduced class path. */
  @Test
  void runsEveryKindOfRequestAsClientOfCluster() throws Exception {
    installation
        .runCommand("cluster start --directory cluster --stores 1 --coordinators 1 --workers 1")
        .parseJson();
    try {
      String options =
          "--mode append --job-id first --partition-by 'bucket(2, event_id)' --batch-size 1MB --target-file-size 1MB --split-input events --time-zone Asia/Tokyo --check 'FROM t WHERE event_id IS NULL'";
      assertThat(runClient(options + " --dry-run").parseJson().at("/schema/0/name").asText())
          .isEqualTo("event_id");
      Outcome committed = runClient(options);
      assertThat(committed.parseJson().get("rowCount").intValue()).isEqualTo(300);
      assertThat(committed.errors()).contains("client.jsa");
      assertRefusal(runClient("--partition-by absent"), 2, "absent");
      assertRefusal(runClient("--check 'FROM t'"), 6, "FROM t");
      assertRefusal(runClient("--property 'stagewrite.check.none=FROM t'"), 6, "FROM t");
      for (Node node : LocalCluster.open(directory.resolve("cluster")).getNodes("worker")) {
        long enginePid =
            ProcessHandle.of(node.pid()).orElseThrow().children().findFirst().orElseThrow().pid();
        assertThat(Files.readString(Path.of("/proc/" + enginePid + "/maps")))
            .contains("/libduckdb_java.so_", "/libsnappyjava.so");
      }
      assertThat(runClient("--help").output()).contains("Example:");
    } finally {
      installation.runCommand("cluster stop --directory cluster");
    }
  }

  private Outcome runClient(String options) throws Exception {
    return runShell(
        "source cluster/cluster.env && STAGEWRITE_JAVA_OPTIONS='-XX:+PrintCommandLineFlags -Xshare:on' bin/stagewrite run --sql 'SELECT event_id FROM events' --input events=events --table s3://warehouse/lines --output json "
            + options);
  }

  @Test
  void tunesStoreJvmUnlessUserSelectsCollector() throws Exception {
    String command =
        "STAGEWRITE_JAVA_OPTIONS='-XX:+PrintCommandLineFlags %s' bin/stagewrite store --help";
    assertThat(runShell(command.formatted("")).errors()).contains(JvmOptions.STORE);
    Outcome overridden = runShell(command.formatted("-XX:+UseSerialGC"));
    assertThat(overridden.exitCode()).as(overridden.errors()).isZero();
    assertThat(overridden.errors()).doesNotContain(JvmOptions.STORE);
  }

  private Outcome runShell(String command) throws Exception {
    return installation.runProgram(List.of("bash", "-c", command));
  }

  private static void assertRefusal(
      Installation.Outcome outcome, int expectedExitCode, String expectedText) {
    assertThat(outcome.errors()).contains(expectedText);
    assertThat(outcome.exitCode()).isEqualTo(expectedExitCode);
  }
}
