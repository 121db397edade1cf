package dev.stagewrite.store.raft;

import dev.stagewrite.store.disk.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * A lower bound of a single node's last log index, which exposes a log that has lost its end. An
 * index is synced after its entry is durable, and before it is acknowledged. The file holds the
 * index and its complement.
 */
final class AppliedIndexFile implements AutoCloseable {
  private static final int FILE_BYTES = 2 * Long.BYTES;
  private final Path path;
  private final FileChannel channel;
  private long recordedIndex = -1;

  AppliedIndexFile(Path replicaDirectory) throws IOException {
    path = replicaDirectory.resolve("applied-index");
    channel =
        FileChannel.open(
            path, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
    DurableFiles.syncPath(replicaDirectory);
    ByteBuffer content = ByteBuffer.allocate(FILE_BYTES);
    if (channel.read(content, 0) == FILE_BYTES
        && content.getLong(0) == ~content.getLong(Long.BYTES)) {
      recordedIndex = content.getLong(0);
    }
  }

  /** Throws if a log that ends at {@code lastIndex} lacks an entry that was applied. */
  synchronized void requireComplete(long lastIndex) throws IOException {
    if (lastIndex < recordedIndex) {
      throw new IOException(
          "the log ends at index %d, but %s shows that index %d was applied"
              .formatted(lastIndex, path, recordedIndex));
    }
  }

  synchronized void recordIndex(long index) {
    if (index > recordedIndex) {
      try {
        channel.write(ByteBuffer.allocate(FILE_BYTES).putLong(index).putLong(~index).flip(), 0);
        channel.force(false);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      recordedIndex = index;
    }
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
