package dev.stagewrite.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StageReplayTest {
  @TempDir Path directory;

  @Test
  void replayReportsWhetherItsRowsAreTheStagedOnes() {
    String first = writeFile("first", "[1, 2]");
    String reordered = writeFile("reordered", "[2, 1]");
    String other = writeFile("other", "[1, 3]");
    runJobCommand("open", "--batch-count=2", "--schema-from=" + first);
    assertThat(runJobCommand("stage", "--index=0", first).get("areFilesUsed")).hasToString("true");
    runJobCommand("stage", "--index=1", other);
    assertReplay(reordered, "true");
    assertReplay(other, "false");
    runJobCommand("commit");
    assertReplay(reordered, "true");
    assertReplay(other, "false");
    assertReplay("--empty", "false");
    assertThat(runJobCommand("stage", "--index=0", first + ".deleted").hasNonNull("hasSameRows"))
        .isFalse();
  }

  private void assertReplay(String file, String expectedHasSameRows) {
    JsonNode result = runJobCommand("stage", "--index=0", file);
    assertThat(result.get("areFilesUsed")).hasToString("false");
    assertThat(result.get("hasSameRows")).hasToString(expectedHasSameRows);
  }

  private String writeFile(String name, String ids) {
    Path file = directory.resolve(name + ".parquet");
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement()) {
      statement.execute("COPY (SELECT unnest(%s) AS id) TO '%s'".formatted(ids, file));
    } catch (SQLException e) {
      throw new IllegalStateException(e);
    }
    return file.toString();
  }

  private JsonNode runJobCommand(String command, String... arguments) {
    return CommandOutput.captureJson(
        () ->
            Main.runCommand(
                Stream.concat(
                        Stream.of(
                            "job",
                            command,
                            "--output=json",
                            "--job-id=import",
                            "--table=" + directory.resolve("t")),
                        Stream.of(arguments))
                    .toArray(String[]::new)));
  }
}
