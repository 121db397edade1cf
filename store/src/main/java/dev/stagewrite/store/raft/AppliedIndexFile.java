package dev.stagewrite.store.raft;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * A lower bound of a single node's last log index, which exposes a log that has lost its end. The
 * file is never synced: an index is written after its entry is durable, and an earlier one is still
 * a lower bound. It holds the index and its complement.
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
    ByteBuffer content = ByteBuffer.allocate(FILE_BYTES);
    if (channel.read(content, 0) == FILE_BYTES
        && content.getLong(0) == ~content.getLong(Long.BYTES)) {
      recordedIndex = content.getLong(0);
    }
  }

  /** Throws if more than the last entry, which counts as a torn append, is missing from the log. */
  synchronized void requireComplete(long lastIndex) throws IOException {
    if (lastIndex < recordedIndex - 1) {
      throw new IOException(
          "the log ends at index %d, but %s shows that index %d was applied"
              .formatted(lastIndex, path, recordedIndex));
    }
  }

  synchronized void recordIndex(long index) {
    if (index > recordedIndex) {
      try {
        channel.write(ByteBuffer.allocate(FILE_BYTES).putLong(index).putLong(~index).flip(), 0);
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
