package dev.stagewrite.store.body;

import dev.stagewrite.store.backend.CachePolicy;
import dev.stagewrite.store.backend.WriteHints;
import dev.stagewrite.store.chunk.ByteBuffers;
import dev.stagewrite.store.disk.DataDirectory;
import dev.stagewrite.store.state.BodyId;
import io.vertx.core.buffer.Buffer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;

/**
 * A copy of a body that is being written. Methods block. Closing it deletes the file unless it was
 * published.
 */
final class PartialFile implements AutoCloseable {
  /** Bounds the duration of the final fsync. */
  private static final long SYNC_INTERVAL_BYTES = 128L << 20;

  /** Larger writes cost the kernel more in page allocation; see journal/store-cpu.md. */
  private static final int WRITE_BYTES = 128 * 1024;

  private final BodyFiles files;
  private final DataDirectory directory;
  private final BodyId body;
  private final Path path;
  private final FileChannel channel;
  private final boolean usesDirectIo;
  private final BlockChecksums checksums;
  private final Buffer receivedTrailer = Buffer.buffer();
  private @Nullable DirectWriter directWriter;
  private long writtenBytes;
  private long syncedBytes;
  private long allocatedBytes;

  PartialFile(BodyFiles files, DataDirectory directory, BodyId body, WriteHints hints)
      throws IOException {
    this.files = files;
    this.directory = directory;
    this.body = body;
    checksums = new BlockChecksums(body);
    usesDirectIo = hints.cachePolicy() == CachePolicy.BYPASS && files.supportsDirectIo();
    path = files.reservePartialFile(body);
    try {
      directory.allocateSpace(body.sizeBytes(), hints.usesReserve());
      allocatedBytes = body.sizeBytes();
      channel = FileChannel.open(path, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
    } catch (IOException | RuntimeException e) {
      directory.releaseSpace(allocatedBytes);
      files.deletePartialFile(path);
      throw e;
    }
  }

  private void releaseSpace(long sizeBytes) {
    allocatedBytes -= sizeBytes;
    directory.releaseSpace(sizeBytes);
  }

  void writeBytes(ByteBuffer source) throws IOException {
    long fileSizeBytes = BlockChecksums.computeFileSize(body);
    if (source.remaining() > fileSizeBytes - writtenBytes) {
      throw new IOException(
          "received more than " + fileSizeBytes + " bytes of body " + body.toName());
    }
    int valueBytes =
        (int) Math.max(0, Math.min(source.remaining(), body.sizeBytes() - writtenBytes));
    checksums.addData(source.slice(source.position(), valueBytes));
    receivedTrailer.appendBuffer(
        ByteBuffers.wrapBytes(source.duplicate().position(source.position() + valueBytes)));
    if (usesDirectIo) {
      if (directWriter == null) {
        directWriter = new DirectWriter(path, System::nanoTime);
      }
      writtenBytes += directWriter.writePrefix(source, writtenBytes);
    }
    int end = source.limit();
    while (source.position() < end) {
      writtenBytes +=
          channel.write(source.limit(Math.min(end, source.position() + WRITE_BYTES)), writtenBytes);
    }
    releaseSpace(valueBytes);
    if (!body.hasSingleCopy() && writtenBytes - syncedBytes >= SYNC_INTERVAL_BYTES) {
      channel.force(false);
      syncedBytes = writtenBytes;
    }
  }

  void publishFile() throws IOException {
    if (writtenBytes != BlockChecksums.computeFileSize(body)) {
      throw new IOException(
          "received "
              + writtenBytes
              + " of "
              + BlockChecksums.computeFileSize(body)
              + " bytes of body "
              + body.toName());
    }
    if (!checksums.finishTrailer().equals(ByteBuffers.viewBytes(receivedTrailer))) {
      throw new IOException("body " + body.toName() + " was damaged in transit");
    }
    if (!body.hasSingleCopy()) {
      channel.force(false);
    }
    files.publishFile(path, body);
    if (usesDirectIo) {
      files.getUncachedBodies().addBody(body);
    }
  }

  @Override
  public void close() throws IOException {
    releaseSpace(allocatedBytes);
    try (channel) {
      if (directWriter != null) {
        directWriter.close();
      }
    }
    files.deletePartialFile(path);
  }
}
