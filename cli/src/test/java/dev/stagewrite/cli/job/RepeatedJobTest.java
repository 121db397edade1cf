package dev.stagewrite.cli.job;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stagewrite.cli.Main;
import dev.stagewrite.core.Json;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Repeats commands under one job id while the input changes. */
class RepeatedJobTest {
  @TempDir private Path directory;

  @Test
  void refusesReplacedInputUntilRestart() throws IOException {
    writeRates("a.csv", "A,1");
    runJob(0, "earlier");
    assertThat(runJob(0, "nightly", "--no-commit").get("status").asText()).isEqualTo("staged");
    writeRates("a.csv", "A,22\nB,33");
    JsonNode error = runJob(2, "nightly");
    assertThat(error.get("message").asText()).contains("a.csv", "replaced", "--restart");
    assertThat(error.get("isRetryable").asBoolean(true)).isFalse();

    JsonNode report = runJob(0, "nightly", "--restart");
    assertThat(report.get("isAlreadyCommitted").asBoolean(true)).isFalse();
    assertThat(report.get("removedRowCount").asInt()).isEqualTo(1);
    assertThat(sumRates()).isEqualTo(55);

    writeRates("a.csv", "A,444");
    assertThat(List.of(runJob(2, "nightly"), runJob(2, "nightly", "--restart")))
        .allSatisfy(
            refusal -> assertThat(refusal.get("message").asText()).contains("a.csv", "version 2"));
    assertThat(runCommand(0, "job", "commit", "--job-id=nightly").get("version").asInt())
        .isEqualTo(2);

    writeRates("a.csv", "A,22\nB,33");
    assertThat(
            List.of(
                runJob(0, "nightly"),
                runJob(0, "nightly", "--restart"),
                runCommand(0, "job", "commit", "--job-id=nightly")))
        .allSatisfy(
            repeated -> {
              assertThat(repeated.get("isAlreadyCommitted").asBoolean()).isTrue();
              assertThat(repeated.get("version").asInt()).isEqualTo(2);
            });
    assertThat(sumRates()).isEqualTo(55);
  }

  @Test
  void resumesAndReportsAddedFile() throws IOException {
    writeRates("a.csv", "A,1");
    runJob(0, "nightly", "--no-commit");
    writeRates("b.csv", "B,20");
    assertThat(runJob(0, "nightly").at("/warnings/0").asText()).contains("b.csv", "--restart");
    assertThat(sumRates()).isEqualTo(1);
  }

  @Test
  void reportsPermanentFailuresAsJson() throws IOException {
    writeRates("a.csv", "A,99999");
    assertThat(runJob(7, "nightly").get("code").asText()).isEqualTo("DATA_ERROR");
    runCommand(0, "job", "abort", "--job-id=nightly");
    assertThat(runJob(7, "nightly", "--restart").get("code").asText()).isEqualTo("JOB_ABORTED");
    assertThat(runJob(2, "nightly", "--priority=high").get("code").asText())
        .isEqualTo("INVALID_INPUT");
  }

  private void writeRates(String name, String rows) throws IOException {
    Files.writeString(
        Files.createDirectories(directory.resolve("rates")).resolve(name),
        "lane,rate\n" + rows + "\n");
  }

  private int sumRates() {
    return runCommand(0, "query", "--sql=SELECT sum(rate)::INT AS total FROM t")
        .at("/rows/0/total")
        .asInt();
  }

  private JsonNode runJob(int expectedExitCode, String jobId, String... options) {
    return runCommand(
        expectedExitCode,
        Stream.concat(
                Stream.of(
                    "run",
                    "--slots=1",
                    "--job-id=" + jobId,
                    "--input=rates=" + directory.resolve("rates"),
                    "--sql=SELECT lane, rate::SMALLINT AS rate FROM rates"),
                Stream.of(options))
            .toArray(String[]::new));
  }

  /** Returns the last line of standard output, or of standard error if the command failed. */
  private JsonNode runCommand(int expectedExitCode, String... arguments) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    ByteArrayOutputStream errors = new ByteArrayOutputStream();
    PrintStream standardOutput = System.out;
    PrintStream standardError = System.err;
    System.setOut(new PrintStream(output, true, UTF_8));
    System.setErr(new PrintStream(errors, true, UTF_8));
    try {
      int exitCode =
          Main.runCommand(
              Stream.concat(
                      Stream.of(arguments),
                      Stream.of("--table=" + directory.resolve("table"), "--output", "json"))
                  .toArray(String[]::new));
      assertThat(exitCode).as(errors.toString(UTF_8)).isEqualTo(expectedExitCode);
    } finally {
      System.setOut(standardOutput);
      System.setErr(standardError);
    }
    List<String> lines = (expectedExitCode == 0 ? output : errors).toString(UTF_8).lines().toList();
    return Json.decodeValue(lines.get(lines.size() - 1).getBytes(UTF_8), JsonNode.class);
  }
}
