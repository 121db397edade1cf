package dev.stagewrite.systemtests.commands;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stagewrite.cli.demo.Workload;
import dev.stagewrite.core.storage.LocalObjectStore;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Environment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** Runs jobs with a heap of 256 MB, whose first 30 of 4,096 rows have a string of 8 MB. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class LargeStringTest {
  private static final String TEXT_SQL =
      "repeat(md5(event_id::VARCHAR), if(event_id < 30, 250000, 1))";
  private static final String ROWS_SQL = "SELECT event_id, " + TEXT_SQL + " AS text FROM events";
  private Installation installation;

  @BeforeAll
  void unpackArchive(@TempDir Path directory) throws Exception {
    installation = new Installation(directory);
    Workload.generateInputs(
        Environment.of(new LocalObjectStore()), Location.of(directory), 2, 2048);
  }

  @Test
  void writesAdjacentLargeStrings() throws Exception {
    runJob("--table adjacent", ROWS_SQL);
    assertThat(countRows("adjacent", "text = " + TEXT_SQL)).isEqualTo(4096);
  }

  @Test
  void writesLargeStringToEachPartition() throws Exception {
    JsonNode result =
        runJob("--table partitioned --partition-by event_id", ROWS_SQL + " WHERE event_id < 30");
    assertThat(result.get("fileCount").intValue()).isEqualTo(30);
  }

  @Test
  void exchangesAdjacentLargeStrings() throws Exception {
    JsonNode result =
        runJob(
            "--table exchanged",
            "SELECT event_id, md5(first(text) OVER (PARTITION BY hash(event_id))) AS digest FROM ("
                + ROWS_SQL
                + ")");
    assertThat(result.get("batchCount").intValue()).isGreaterThan(2);
    assertThat(countRows("exchanged", "digest = md5(" + TEXT_SQL + ")")).isEqualTo(4096);
  }

  @Test
  void refusesRowAboveQuarterOfHeap() throws Exception {
    Installation.Outcome outcome =
        runCommand(
            "--table huge",
            "SELECT repeat('x', 128000000 + event_id) AS text FROM events WHERE event_id = 1");

    assertThat(outcome.exitCode()).as(outcome.errors()).isEqualTo(7);
    assertThat(outcome.errors()).contains("a quarter of the heap");
  }

  @Test
  void readsLongCsvRowsInConcurrentBatches(@TempDir Path directory) throws Exception {
    Path feed = directory.resolve("feed.csv");
    Files.writeString(feed, "id,a,b,c,d,e,f,g,h,i,j,k,l,m,n\n");
    for (int id = 0; id < 6; id++) {
      Files.writeString(feed, id + ("," + "x".repeat(2_000_000)).repeat(14) + "\n", APPEND);
    }
    List<String> command =
        new ArrayList<>(
            List.of("env", "STAGEWRITE_JAVA_OPTIONS=-XX:MaxRAM=2g -XX:ActiveProcessorCount=32"));
    command.addAll(List.of("bin/stagewrite run --output json --table long".split(" ")));
    command.addAll(List.of("--input", "feed=" + feed, "--sql", "SELECT id FROM feed"));

    assertThat(installation.runProgram(command).parseJson().get("rowCount").intValue())
        .isEqualTo(6);
  }

  private JsonNode runJob(String options, String sql) throws Exception {
    return runCommand(options, sql).parseJson();
  }

  private Installation.Outcome runCommand(String options, String sql) throws Exception {
    String words =
        "env STAGEWRITE_JAVA_OPTIONS=-Xmx256m bin/stagewrite run --output json --slots 1 --batch-size 0 --input events=events "
            + options;
    List<String> command = new ArrayList<>(List.of(words.split(" ")));
    command.addAll(List.of("--sql", sql));
    return installation.runProgram(command);
  }

  private int countRows(String table, String condition) throws Exception {
    return installation
        .runCommand(
            "query --table " + table, "--sql", "SELECT count(*) AS n FROM t WHERE " + condition)
        .parseJson()
        .at("/rows/0/n")
        .asInt();
  }
}
