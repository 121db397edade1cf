package dev.stagewrite.store.body;

import static dev.stagewrite.store.chunk.ChunkPool.ALIGNMENT_BYTES;

import com.sun.nio.file.ExtendedOpenOption;
import dev.stagewrite.store.chunk.ChunkPool;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Writes the aligned parts of a file without the page cache. Such writes need an fsync like any
 * other. Methods block.
 */
final class DirectWriter implements AutoCloseable {
  private static final long MINIMUM_BYTES_PER_MILLISECOND = 32_000;
  private static final long DELAY_MARGIN_MILLIS = 250;

  private final FileChannel channel;
  private final LongSupplier nanoClock;
  private long blockedNanos;
  private boolean isTooSlow;

  DirectWriter(Path path, LongSupplier nanoClock) throws IOException {
    channel = FileChannel.open(path, StandardOpenOption.WRITE, ExtendedOpenOption.DIRECT);
    this.nanoClock = nanoClock;
  }

  /** Returns whether the file system of {@code directory} accepts direct writes of chunks. */
  static boolean isSupported(Path directory) throws IOException {
    Path probe = directory.resolve("direct-io-probe");
    try (DirectWriter writer = new DirectWriter(Files.createFile(probe), System::nanoTime)) {
      return writer.writePrefix(ChunkPool.allocateAligned(ALIGNMENT_BYTES), 0) > 0;
    } catch (IOException | UnsupportedOperationException e) {
      return false;
    } finally {
      Files.deleteIfExists(probe);
    }
  }

  /** Returns the time that direct writes of {@code sizeBytes} may take on a healthy disk. */
  static long computeAllowedMillis(long sizeBytes) {
    return sizeBytes / MINIMUM_BYTES_PER_MILLISECOND;
  }

  /**
   * Writes as much of {@code source} as its alignment allows, and returns that byte count. Writes
   * nothing once the disk has been too slow, so that the page cache absorbs the rest of the file
   * before {@link BodyUpload} would drop this replica.
   */
  int writePrefix(ByteBuffer source, long offset) throws IOException {
    int length = source.remaining() - source.remaining() % ALIGNMENT_BYTES;
    if (isTooSlow
        || length == 0
        || !source.isDirect()
        || source.alignmentOffset(source.position(), ALIGNMENT_BYTES) != 0
        || offset % ALIGNMENT_BYTES != 0) {
      return 0;
    }
    long startNanos = nanoClock.getAsLong();
    int writtenBytes = channel.write(source.slice(source.position(), length), offset);
    source.position(source.position() + writtenBytes);
    blockedNanos += nanoClock.getAsLong() - startNanos;
    isTooSlow =
        TimeUnit.NANOSECONDS.toMillis(blockedNanos)
            > DELAY_MARGIN_MILLIS + computeAllowedMillis(offset + writtenBytes);
    return writtenBytes;
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
