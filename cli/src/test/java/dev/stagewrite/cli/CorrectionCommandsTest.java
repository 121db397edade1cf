package dev.stagewrite.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stagewrite.core.storage.LocalObjectStore;
import dev.stagewrite.core.storage.Location;
import dev.stagewrite.core.table.Environment;
import dev.stagewrite.core.table.Table;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.apache.iceberg.TableMetadata;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the commands that correct, copy, repair and drop a local table in this process. */
class CorrectionCommandsTest {
  @TempDir private Path directory;

  @Test
  void correctsMovesAndRepairsTable() throws IOException {
    runCommand(
        "t",
        "run",
        "--sql=SELECT range AS \"id, local\", 'eu' AS region, 0 AS amount FROM range(5)");
    runCommand(
        "t",
        "run",
        "--sql=SELECT 1 AS \"id, local\", 'eu' AS region, 7 AS amount",
        "--mode=upsert",
        "--key=\"id, local\", region");
    runCommand(
        "t",
        "run",
        "--sql=SELECT 9 AS \"id, local\", 'us' AS region, 8 AS amount",
        "--where=\"id, local\" > 2");
    assertThat(
            runCommand("t", "delete", "--where=amount = $amount", "--parameter=amount=0")
                .get("removedRowCount")
                .intValue())
        .isEqualTo(2);
    assertThat(runCommand("t", "compact").get("fileCount").intValue()).isEqualTo(1);
    runCommand("t", "copy", "--to=" + directory.resolve("moved"));
    runCommand("t", "drop", "--yes");
    assertThat(directory.resolve("t").toFile().list())
        .containsExactlyInAnyOrder("_dropped", ".stagewrite-lock");
    Files.delete(directory.resolve("moved/metadata/version-hint.text"));
    assertThat(Main.runCommand("history", "--table=" + directory.resolve("moved"))).isEqualTo(7);
    runCommand("moved", "repair");
    assertThat(
            runCommand("moved", "query", "--sql=FROM t ORDER BY 1")
                .get("rows")
                .findValuesAsText("amount"))
        .containsExactly("7", "8");
  }

  @Test
  void stagedFileKeepsNanosecondsInVersion3() {
    runCommand(
        "source",
        "run",
        "--sql=SELECT make_timestamp_ns(1001) AS seen_at",
        "--property=format-version=3");
    String file =
        Location.parse(runCommand("source", "files").at("/files/0/location").textValue())
            .toPath()
            .toString();
    runCommand(
        "t",
        "job",
        "open",
        "--job-id=import",
        "--batch-count=1",
        "--schema-from=" + file,
        "--property=format-version=3");
    runCommand("t", "job", "stage", "--job-id=import", "--index=0", file);
    runCommand("t", "job", "commit", "--job-id=import");
    assertThat(
            runCommand("t", "query", "--sql=SELECT epoch_ns(seen_at) AS nanoseconds FROM t")
                .at("/rows/0/nanoseconds")
                .intValue())
        .isEqualTo(1001);
  }

  private JsonNode runCommand(String tableName, String... arguments) {
    return CommandOutput.captureJson(
        () ->
            Main.runCommand(
                Stream.concat(
                        Stream.of(arguments),
                        Stream.of("--table=" + directory.resolve(tableName), "--output=json"))
                    .toArray(String[]::new)));
  }

  @Test
  void listsFilesOfVersionBeforePartitionColumnWasWidened() {
    runCommand("t", "run", "--sql=SELECT 7 AS night", "--partition-by=night");
    runCommand("t", "run", "--sql=SELECT 8::BIGINT AS night", "--mode=append", "--job-id=second");

    assertThat(runCommand("t", "files", "--version=1").findValuesAsText("partition"))
        .containsExactly("night=7");
    runCommand("t", "run", "--sql=SELECT 'x' AS night", "--partition-by=night");
    assertThat(runCommand("t", "files", "--version=2").findValuesAsText("partition"))
        .containsExactlyInAnyOrder("night_1000=7", "night_1000=8");
  }

  @Test
  void rollbackRestoresLayoutOfRetypedColumns() {
    runCommand(
        "t",
        "run",
        "--sql=SELECT 1 AS customer, 2 AS day",
        "--sort-by=customer",
        "--partition-by=day");
    TableMetadata first = loadMetadata();
    runCommand("t", "run", "--sql=SELECT '1' AS customer, '2' AS day", "--partition-by=day");
    TableMetadata second = loadMetadata();

    for (TableMetadata expected : List.of(first, second, first)) {
      runCommand("t", "rollback", "--version=" + expected.lastSequenceNumber());
      assertThat(loadMetadata().sortOrder()).isEqualTo(expected.sortOrder());
      assertThat(loadMetadata().spec()).isEqualTo(expected.spec());
    }
  }

  private TableMetadata loadMetadata() {
    return Table.at(Environment.of(new LocalObjectStore()), Location.of(directory.resolve("t")))
        .loadHead()
        .metadata();
  }
}
