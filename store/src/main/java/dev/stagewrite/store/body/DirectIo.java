package dev.stagewrite.store.body;

import com.sun.nio.file.ExtendedOpenOption;
import dev.stagewrite.store.chunk.ChunkPool;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** Writes files without the page cache. Such writes need an fsync like any other. */
final class DirectIo {
  private DirectIo() {}

  /** Returns whether the file system of {@code directory} accepts direct writes of chunks. */
  static boolean isSupported(Path directory) throws IOException {
    Path probe = directory.resolve("direct-io-probe");
    try (FileChannel channel = openFile(Files.createFile(probe))) {
      writeAlignedPrefix(channel, ChunkPool.allocateAligned(ChunkPool.ALIGNMENT_BYTES), 0);
      return true;
    } catch (IOException | UnsupportedOperationException e) {
      return false;
    } finally {
      Files.deleteIfExists(probe);
    }
  }

  static FileChannel openFile(Path path) throws IOException {
    return FileChannel.open(path, StandardOpenOption.WRITE, ExtendedOpenOption.DIRECT);
  }

  /** Writes as much of {@code source} as its alignment allows, and returns that byte count. */
  static int writeAlignedPrefix(FileChannel channel, ByteBuffer source, long offset)
      throws IOException {
    int length = source.remaining() - source.remaining() % ChunkPool.ALIGNMENT_BYTES;
    if (length == 0
        || !source.isDirect()
        || source.alignmentOffset(source.position(), ChunkPool.ALIGNMENT_BYTES) != 0
        || offset % ChunkPool.ALIGNMENT_BYTES != 0) {
      return 0;
    }
    int writtenBytes = channel.write(source.slice(source.position(), length), offset);
    source.position(source.position() + writtenBytes);
    return writtenBytes;
  }
}
