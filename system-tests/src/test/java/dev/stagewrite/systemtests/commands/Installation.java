package dev.stagewrite.systemtests.commands;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stagewrite.core.Json;
import dev.stagewrite.core.Release;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The distribution archive, unpacked outside the checkout, and a way to run its programs as a user
 * does.
 */
final class Installation {
  private static final Path ARCHIVE =
      Path.of(
          System.getProperty("stagewrite.project-directory"),
          "cli/target/stagewrite-" + Release.readVersion() + ".tar.gz");
  private final Path directory;

  /** The exit code and both output streams of one command. */
  record Outcome(int exitCode, String output, String errors) {
    /** Returns the one JSON document of a successful command. */
    JsonNode parseJson() {
      assertThat(exitCode).as(errors).isZero();
      return Json.decodeValue(output.getBytes(UTF_8), JsonNode.class);
    }
  }

  Installation(Path directory) throws IOException, InterruptedException {
    this.directory = directory;
    assumeTrue(Files.exists(ARCHIVE), "The archive is built by -Pdistribution");
    assertThat(
            runProgram(List.of("tar", "-xzf", ARCHIVE.toString(), "--strip-components=1"))
                .exitCode())
        .isZero();
  }

  /**
   * Runs {@code bin/stagewrite}, with the words of {@code command} followed by {@code
   * verbatimArguments}.
   */
  Outcome runCommand(String command, String... verbatimArguments)
      throws IOException, InterruptedException {
    return runProgram(
        Stream.concat(
                Stream.of(("bin/stagewrite " + command + " --output json").split(" ")),
                Stream.of(verbatimArguments))
            .toList());
  }

  Outcome runProgram(List<String> command) throws IOException, InterruptedException {
    Path output = Files.createTempFile(directory, "output", ".txt");
    Path errors = Files.createTempFile(directory, "errors", ".txt");
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectOutput(output.toFile())
            .redirectError(errors.toFile());
    builder
        .environment()
        .putAll(
            Map.of(
                "STAGEWRITE_CACHE",
                directory.resolve("cache").toString(),
                "JAVA_HOME",
                System.getProperty("java.home"),
                "LC_ALL",
                "C"));
    return new Outcome(
        builder.start().waitFor(), Files.readString(output), Files.readString(errors));
  }
}
