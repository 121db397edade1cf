package dev.stagewrite.systemtests.promises;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;

/** Runs the system's programs that inject faults. */
final class Commands {
  private Commands() {}

  /** Returns the output of {@code command}, which must exit with code 0. */
  static String runCommand(String input, String... command) {
    try {
      Process child = new ProcessBuilder(command).redirectErrorStream(true).start();
      try (OutputStream stream = child.getOutputStream()) {
        stream.write(input.getBytes(UTF_8));
      }
      String output = new String(child.getInputStream().readAllBytes(), UTF_8);
      assertThat(child.onExit().join().exitValue()).as("%s: %s", List.of(command), output).isZero();
      return output;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
