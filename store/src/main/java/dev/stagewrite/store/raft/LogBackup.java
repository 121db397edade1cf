package dev.stagewrite.store.raft;

import dev.stagewrite.store.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Hard links to the files of a log, which exist while Ratis opens it. Ratis takes a failed listing
 * or {@code stat} for a missing or empty file, and then formats the directory or deletes the open
 * segment. No setting disables that.
 */
final class LogBackup {
  private final Path replicaDirectory;
  private final Path segmentDirectory;
  private final Path directory;

  /** Holds the links while they are incomplete. */
  private final Path partialDirectory;

  LogBackup(Path replicaDirectory, Path segmentDirectory) {
    this.replicaDirectory = replicaDirectory;
    this.segmentDirectory = segmentDirectory;
    directory = replicaDirectory.resolve("log-backup");
    partialDirectory = replicaDirectory.resolve("log-backup.partial");
  }

  /** Undoes the changes of an open that failed or was interrupted. */
  void restoreLog() throws IOException {
    DurableFiles.deleteTree(partialDirectory);
    if (!DurableFiles.listDirectory(replicaDirectory).contains(directory)) {
      return;
    }
    // A longer log has lost nothing: Ratis can add one entry before an incomplete log is noticed.
    // An earlier release, which ignores the backup, may have added acknowledged ones.
    if (TornLogTail.findLastIndex(segmentDirectory) > TornLogTail.findLastIndex(directory)) {
      deleteBackup();
    } else {
      DurableFiles.deleteTree(segmentDirectory);
      DurableFiles.createDirectory(segmentDirectory);
      DurableFiles.movePath(directory, segmentDirectory);
      DurableFiles.syncPath(replicaDirectory);
    }
  }

  void createBackup() throws IOException {
    Files.createDirectory(partialDirectory);
    for (Path file : DurableFiles.listDirectory(segmentDirectory)) {
      if (!file.toString().endsWith(".tmp")) {
        Files.createLink(partialDirectory.resolve(file.getFileName()), file);
      }
    }
    DurableFiles.syncPath(partialDirectory);
    DurableFiles.movePath(partialDirectory, directory);
  }

  /** Must return before the replica acknowledges an entry. */
  void deleteBackup() throws IOException {
    DurableFiles.movePath(directory, partialDirectory);
    DurableFiles.deleteTree(partialDirectory);
  }
}
