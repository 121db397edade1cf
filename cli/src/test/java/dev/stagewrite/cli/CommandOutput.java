package dev.stagewrite.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stagewrite.core.Json;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.function.IntSupplier;

/** Captures what a command prints. */
public final class CommandOutput {
  private CommandOutput() {}

  /** Asserts that {@code command} returns exit code 0, and parses its standard output. */
  public static JsonNode captureJson(IntSupplier command) {
    return Json.decodeValue(captureText(command).getBytes(UTF_8), JsonNode.class);
  }

  /** Returns the standard output of {@code command}, which must succeed. */
  public static String captureText(IntSupplier command) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    PrintStream standardOutput = System.out;
    System.setOut(new PrintStream(output, true, UTF_8));
    try {
      assertThat(command.getAsInt()).isZero();
    } finally {
      System.setOut(standardOutput);
    }
    return output.toString(UTF_8);
  }
}
