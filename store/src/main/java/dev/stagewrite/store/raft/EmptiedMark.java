package dev.stagewrite.store.raft;

import dev.stagewrite.store.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * A file that shows that a replica may lack entries which it once acknowledged. It exists from an
 * open that finds no entry until the replica has caught up, also across restarts.
 */
final class EmptiedMark {
  private final Path path;
  private volatile boolean isSet;

  EmptiedMark(Path replicaDirectory, boolean isReplicaEmpty) throws IOException {
    path = replicaDirectory.resolve("emptied");
    if (isReplicaEmpty) {
      DurableFiles.writeFile(path, "");
    }
    isSet = DurableFiles.listDirectory(replicaDirectory).contains(path);
  }

  boolean isSet() {
    return isSet;
  }

  void clearMark() throws IOException {
    if (isSet) {
      Files.deleteIfExists(path);
      DurableFiles.syncPath(path.resolveSibling("."));
      isSet = false;
    }
  }
}
