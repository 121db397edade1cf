package dev.stagewrite.store.raft;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * On a full disk, Ratis replaces the file of its term and vote with an empty one, and then cannot
 * open its intact log. A lost vote is a rollback, which the {@link RecoveryGate} makes safe.
 */
final class VoteFile {
  private VoteFile() {}

  /** Gives an empty vote file in {@code directory} its initial content. The caller syncs it. */
  static void resetIfEmpty(Path directory) throws IOException {
    Path path = directory.resolve("raft-meta");
    if (Files.exists(path) && Files.size(path) == 0) {
      Files.writeString(path, "term=0\nvotedFor=\n");
    }
  }
}
