package dev.stagewrite.store.raft;

import static java.util.Objects.requireNonNull;

import dev.stagewrite.store.disk.DurableFiles;
import dev.stagewrite.store.state.Database;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.SnapshotRetentionPolicy;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.impl.FileListSnapshotInfo;
import org.jspecify.annotations.Nullable;

/** Keeps snapshots as RocksDB checkpoints in directories named {@code <term>_<index>}. */
final class SnapshotStorage implements StateMachineStorage {
  private static final Pattern NAME = Pattern.compile("(\\d+)_(\\d+)");
  private final Path directory;
  private final Path transferDirectory;
  private volatile @Nullable SnapshotInfo latest;

  /** The last snapshot whose table files have the same names as those of the database. */
  private volatile @Nullable Path databaseBase;

  private String transferId = "";
  private int nextChunkIndex;

  SnapshotStorage(Path replicaDirectory) {
    directory = replicaDirectory.resolve("snapshots");
    transferDirectory = replicaDirectory.resolve("transfers");
  }

  @Override
  public void init(RaftStorage storage) throws IOException {
    DurableFiles.syncPath(DurableFiles.createDirectory(directory));
    deleteTransfers();
  }

  /**
   * Returns the index of the newest snapshot on disk, or -1. Ratis removes the old snapshots before
   * it renames a received one, so this first completes an installation that ended between the two.
   */
  long recoverLatestIndex() throws IOException {
    if (Files.notExists(directory) && !Files.notExists(transferDirectory)) {
      for (Path transfer : DurableFiles.listDirectory(transferDirectory)) {
        DurableFiles.movePath(transfer, directory);
      }
    }
    DurableFiles.createDirectory(directory);
    loadLatestSnapshot();
    SnapshotInfo snapshot = latest;
    if (snapshot != null) {
      // Ratis gives the old snapshots this name, and ignores a failure to delete them.
      for (Path path : DurableFiles.listDirectory(requireNonNull(directory.getParent()))) {
        if (String.valueOf(path.getFileName()).startsWith("snapshots.tmp")) {
          DurableFiles.deleteTree(path);
        }
      }
    }
    return snapshot == null ? -1 : snapshot.getIndex();
  }

  @Override
  public void format() {}

  @Override
  public File getSnapshotDir() {
    return directory.toFile();
  }

  @Override
  public File getTmpDir() {
    return transferDirectory.toFile();
  }

  @Override
  public @Nullable SnapshotInfo getLatestSnapshot() {
    return latest;
  }

  /** Makes the newest snapshot on disk the latest, and returns its directory. */
  synchronized @Nullable Path loadLatestSnapshot() throws IOException {
    Path newest = null;
    SnapshotInfo snapshot = null;
    for (Path path : DurableFiles.listDirectory(directory)) {
      Matcher name = NAME.matcher(path.getFileName().toString());
      if (name.matches()
          && (snapshot == null || Long.parseLong(name.group(2)) > snapshot.getIndex())) {
        newest = path;
        // Ratis adds a digest file beside each file that it receives.
        List<FileInfo> files =
            DurableFiles.listDirectory(path).stream()
                .filter(file -> !file.toString().endsWith(".md5"))
                .map(file -> new FileInfo(file, null))
                .toList();
        snapshot =
            new FileListSnapshotInfo(
                files, Long.parseLong(name.group(1)), Long.parseLong(name.group(2)));
      }
    }
    latest = snapshot;
    return newest;
  }

  /** Verifies the newest snapshot on disk, from which the database is then opened. */
  @Nullable Path loadVerifiedSnapshot() throws IOException {
    Path snapshot = loadLatestSnapshot();
    if (snapshot != null) {
      SnapshotChecksums.verifyFiles(snapshot);
    }
    databaseBase = snapshot;
    return snapshot;
  }

  /** Reads every file of {@code snapshot}, and throws if one is damaged. */
  void verifySnapshot(SnapshotInfo snapshot) throws IOException {
    Path path = getPath(snapshot.getTermIndex());
    SnapshotChecksums.verifyFiles(path);
    // A table file may have been damaged before its checksum was recorded.
    Database.verifyCheckpoint(path, true);
  }

  long measureSnapshot(SnapshotInfo snapshot) throws IOException {
    return DurableFiles.measureTree(getPath(snapshot.getTermIndex()));
  }

  void writeSnapshot(Database database, TermIndex applied) throws IOException {
    Path target = getPath(applied);
    if (!DurableFiles.listDirectory(directory).contains(target)) {
      Path temporary = target.resolveSibling(target.getFileName() + ".partial");
      DurableFiles.deleteTree(temporary);
      database.writeCheckpoint(temporary);
      SnapshotChecksums.recordFiles(temporary, databaseBase);
      DurableFiles.movePath(temporary, target);
      databaseBase = target;
    }
    loadLatestSnapshot();
  }

  @Override
  public void cleanupOldSnapshots(SnapshotRetentionPolicy policy) throws IOException {
    long latestIndex = requireNonNull(latest).getIndex();
    for (Path path : DurableFiles.listDirectory(directory)) {
      // A snapshot with a higher index has just been received.
      Matcher name = NAME.matcher(path.getFileName().toString());
      if (!name.matches() || Long.parseLong(name.group(2)) < latestIndex) {
        DurableFiles.deleteTree(path);
      }
    }
  }

  /**
   * Starts a transfer at chunk 0, and throws for any other chunk that does not continue it. Ratis
   * checks only the index, so a delayed chunk of another transfer could publish a partial snapshot.
   */
  void acceptChunk(String requestId, int chunkIndex) throws IOException {
    if (chunkIndex == 0) {
      transferId = requestId;
      deleteTransfers();
    } else if (!requestId.equals(transferId) || chunkIndex != nextChunkIndex) {
      throw new IOException(
          "received chunk %d of transfer '%s'; expected chunk %d of '%s'"
              .formatted(chunkIndex, requestId, nextChunkIndex, transferId));
    }
    nextChunkIndex = chunkIndex + 1;
  }

  /** Verifies a received snapshot and makes it durable; Ratis deletes the log without doing so. */
  void syncTransfers() throws IOException {
    for (Path transfer : DurableFiles.listDirectory(transferDirectory)) {
      for (Path snapshot : DurableFiles.listDirectory(transfer)) {
        SnapshotChecksums.verifyFiles(snapshot);
      }
    }
    DurableFiles.syncTree(transferDirectory);
  }

  /**
   * Makes the snapshot that Ratis has just moved into place durable and visible, before it is
   * acknowledged.
   */
  void completeTransfer() throws IOException {
    DurableFiles.syncPath(requireNonNull(directory.getParent()));
    loadLatestSnapshot();
  }

  /** Deletes the remains of interrupted transfers. */
  void deleteTransfers() throws IOException {
    DurableFiles.deleteTree(transferDirectory);
    DurableFiles.createDirectory(transferDirectory);
  }

  private Path getPath(TermIndex termIndex) {
    return directory.resolve(termIndex.getTerm() + "_" + termIndex.getIndex());
  }
}
