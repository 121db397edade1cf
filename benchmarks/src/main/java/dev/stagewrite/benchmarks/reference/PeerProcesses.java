package dev.stagewrite.benchmarks.reference;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Builds peers, and preserves the log of one that failed. */
public final class PeerProcesses {
  /** The peers' Maven projects and settings. */
  public static final Path PEER_DIRECTORY = Path.of("benchmarks/peers").toAbsolutePath();

  private static final Pattern ERROR_PATTERN = Pattern.compile("(Exception|Error)\\b|SIG[A-Z]+ ");

  private PeerProcesses() {}

  /** Runs the Maven wrapper of the working directory. */
  public static void runMaven(String... arguments) throws IOException, InterruptedException {
    List<String> command =
        Stream.concat(Stream.of("./mvnw", "-B", "-q"), Stream.of(arguments)).toList();
    if (new ProcessBuilder(command).inheritIO().start().waitFor() != 0) {
      throw new IOException("The build failed: " + command);
    }
  }

  /**
   * Copies {@code BENCHMARK/PEER/logFile} to a sibling of {@code BENCHMARK}, which is deleted at
   * exit. Returns a message with the copy's path and its first error.
   */
  public static String preserveLog(Path logFile) throws IOException {
    Path peerDirectory = requireNonNull(logFile.getParent());
    Path copy =
        requireNonNull(peerDirectory.getParent())
            .resolveSibling(peerDirectory.getFileName() + ".log");
    Files.copy(logFile, copy, StandardCopyOption.REPLACE_EXISTING);
    try (Stream<String> lines = Files.lines(copy, ISO_8859_1)) {
      return "its log is "
          + copy
          + lines
              .filter(ERROR_PATTERN.asPredicate())
              .findFirst()
              .map(line -> ": " + line)
              .orElse("");
    }
  }
}
