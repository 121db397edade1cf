package dev.stagewrite.store.raft;

import dev.stagewrite.store.disk.DamagedFileException;
import dev.stagewrite.store.disk.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * A lower bound of a replica's last log index, which exposes a log that has lost its end. An index
 * is recorded after its entry is durable and committed. A single node syncs it before the entry is
 * acknowledged. The file holds the index and its complement.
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
    try {
      DurableFiles.syncPath(replicaDirectory);
      ByteBuffer content = ByteBuffer.allocate(FILE_BYTES);
      if (channel.read(content, 0) == FILE_BYTES
          && content.getLong(0) == ~content.getLong(Long.BYTES)) {
        recordedIndex = content.getLong(0);
      }
    } catch (IOException e) {
      channel.close();
      throw e;
    }
  }

  /** Throws if a log that ends at {@code lastIndex} lacks an entry that was applied. */
  synchronized void requireComplete(long lastIndex) throws IOException {
    if (lastIndex < recordedIndex) {
      throw new DamagedFileException(
          "the log ends at index %d, but %s shows that index %d was applied"
              .formatted(lastIndex, path, recordedIndex));
    }
  }

  /** Records {@code index} durably. */
  synchronized void recordIndex(long index) {
    if (index > recordedIndex) {
      try {
        writeIndex(index);
        channel.force(false);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  /** Does not sync the file: an earlier index is a lower bound too. */
  synchronized void writeIndex(long index) throws IOException {
    if (index > recordedIndex) {
      channel.write(ByteBuffer.allocate(FILE_BYTES).putLong(index).putLong(~index).flip(), 0);
      recordedIndex = index;
    }
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
