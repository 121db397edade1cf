package dev.stagewrite.store.raft;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;

/**
 * Ratis cannot open an intact log without the file of its term and vote, which it empties on a full
 * disk. A lost vote is a rollback, which the {@link RecoveryGate} makes safe.
 */
final class VoteFile {
  private static final Pattern CONTENT =
      Pattern.compile("(?:#.*\\n|votedFor=\\w*\\n)*term=\\d{1,18}\\n(?:votedFor=\\w*\\n)?");

  private VoteFile() {}

  /**
   * Gives a missing or malformed vote file in {@code directory} its initial content. The caller
   * syncs it.
   */
  static void resetIfUnreadable(Path directory) throws IOException {
    Path path = directory.resolve("raft-meta");
    if (Files.notExists(path) || !CONTENT.matcher(Files.readString(path, ISO_8859_1)).matches()) {
      Files.writeString(path, "term=0\nvotedFor=\n");
    }
  }
}
