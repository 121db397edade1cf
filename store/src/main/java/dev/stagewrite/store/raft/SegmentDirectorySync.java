package dev.stagewrite.store.raft;

import dev.stagewrite.store.disk.DurableFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import org.jspecify.annotations.Nullable;

/**
 * Makes the directory entry of each new log segment durable. Ratis syncs only a segment's content,
 * so a power loss could otherwise remove a file of acknowledged entries.
 */
final class SegmentDirectorySync implements AutoCloseable {
  /** The open channel prevents a later segment of the same name from reusing the file key. */
  private record Segment(Path path, @Nullable Object fileKey, FileChannel channel) {}

  private final Path directory;
  private @Nullable Segment synced;

  SegmentDirectorySync(Path directory) {
    this.directory = directory;
  }

  static boolean isOpenSegment(Path path) {
    return String.valueOf(path.getFileName()).startsWith("log_inprogress_");
  }

  /** Syncs the directory if its open segment has changed, and returns whether it did. */
  synchronized boolean syncNewSegment() throws IOException {
    if (synced != null && isUnchanged(synced)) {
      return false;
    }
    if (synced != null) {
      // Ratis ignores a failed fsync when it closes a segment. Linux reports it to each descriptor.
      synced.channel().force(false);
    }
    close();
    DurableFiles.syncPath(directory);
    for (Path path : DurableFiles.listDirectory(directory)) {
      if (isOpenSegment(path)) {
        synced = new Segment(path, readFileKey(path), FileChannel.open(path));
        break;
      }
    }
    return true;
  }

  private static boolean isUnchanged(Segment segment) throws IOException {
    Object fileKey = readFileKey(segment.path());
    return fileKey != null && fileKey.equals(segment.fileKey());
  }

  private static @Nullable Object readFileKey(Path path) throws IOException {
    try {
      return Files.readAttributes(path, BasicFileAttributes.class).fileKey();
    } catch (NoSuchFileException e) {
      return null;
    }
  }

  @Override
  public synchronized void close() throws IOException {
    if (synced != null) {
      synced.channel().close();
      synced = null;
    }
  }
}
