package dev.stagewrite.cli.job;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stagewrite.cli.CommandOutput;
import dev.stagewrite.cli.Main;
import dev.stagewrite.core.StagewriteException;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jline.terminal.Terminal;
import org.jline.terminal.impl.DumbTerminal;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SqlCommandTest {

  @TempDir Path directory;

  private int runCommand(String... arguments) {
    return Main.runCommand(
        Stream.concat(Stream.of(arguments), Stream.of("--warehouse", directory.toString()))
            .toArray(String[]::new));
  }

  private String captureSql(String sql, String format) {
    return CommandOutput.captureText(() -> runCommand("sql", "--sql", sql, "--output", format));
  }

  @Test
  void printsTheLastResultAsRunAndQueryDo() {
    String rows =
        "SELECT 1 AS id, 'a,\"b\"' AS note UNION ALL SELECT 2, '' UNION ALL SELECT 3, NULL";
    JsonNode report =
        CommandOutput.captureJson(
            () ->
                runCommand(
                    "sql",
                    "--job-id",
                    "load",
                    "--output",
                    "json",
                    "--sql",
                    "SELECT 1; CREATE TABLE a.t AS " + rows));
    assertThat(
            runCommand(
                "run", "--sql", "FROM a.t", "--table", directory.resolve("a/copy").toString()))
        .isZero();
    String join = "SELECT id, copy.note FROM a.t JOIN a.copy USING (id) ORDER BY id";

    assertThat(
            Stream.of("jobId", "status", "version", "rowCount")
                .map(name -> report.get(name).asText()))
        .containsExactly("load-2", "committed", "1", "3");
    assertThat(captureSql(join, "json"))
        .isEqualTo(
            CommandOutput.captureText(
                () ->
                    runCommand(
                        "query",
                        "--table",
                        directory.resolve("a/t").toString(),
                        "--sql",
                        join,
                        "--output",
                        "json")));
    assertThat(captureSql("SELECT 0; " + join, "csv"))
        .isEqualTo("id,note\n1,\"a,\"\"b\"\"\"\n2,\"\"\n3,\n");
    assertThat(captureSql("SELECT 10 AS n, NULL AS m; DROP TABLE a.copy", "text"))
        .isEqualTo("n   m\n10  NULL\n(1 row)\nmessage: Table a.copy was dropped\n");
    assertThat(captureSql("FROM range(10001)", "csv").lines()).hasSize(10_002);
    assertThat(runCommand("sql", "--sql", "SELECT missing; DROP TABLE a.t")).isEqualTo(2);
    assertThat(captureSql("SHOW SCHEMAS", "csv")).isEqualTo("name\na\n");
  }

  @Test
  void shellReadsUpToEachSemicolonAndContinuesAfterAFailure() throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    String input =
        "SELECT ';\n' != '\\';\nFROM missing\n;\n-- comment\nSELECT 3;\nexit\nSELECT 4;\n";
    List<String> scripts = new ArrayList<>();
    try (Terminal terminal =
        new DumbTerminal(
            "test", "dumb", new ByteArrayInputStream(input.getBytes(UTF_8)), output, UTF_8)) {
      SqlShell.runShell(
          terminal,
          directory.resolve("history"),
          null,
          (script, listener) -> {
            scripts.add(script);
            if (script.contains("missing")) {
              throw StagewriteException.ofInvalidInput("No such table");
            }
          });
    }

    assertThat(scripts).containsExactly("SELECT ';\n' != '\\';", "FROM missing\n;", "SELECT 3;");
    assertThat(output.toString(UTF_8)).contains("error: No such table");
  }
}
