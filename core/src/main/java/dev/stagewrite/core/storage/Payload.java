package dev.stagewrite.core.storage;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.WritableByteChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.zip.CRC32C;

/**
 * The immutable content of a write. It can be read any number of times, so a write can be resent.
 */
public final class Payload {
  private final List<ByteBuffer> buffers;
  private final long sizeBytes;
  private final int crc32c;
  private final Set<Hint> hints;

  /** How a store may treat an object. A store may ignore any hint. */
  private enum Hint {
    /** The object is not read soon, so it need not stay in memory. */
    BYPASS_CACHE,
    /** The write is a step towards deleting data, so it may use the reserve of a full store. */
    USE_RESERVE,
    ALLOW_ABANDONMENT
  }

  private Payload(List<ByteBuffer> buffers) {
    this.buffers = buffers.stream().map(ByteBuffer::duplicate).toList();
    this.sizeBytes = buffers.stream().mapToLong(ByteBuffer::remaining).sum();
    CRC32C checksum = new CRC32C();
    buffers.forEach(buffer -> checksum.update(buffer.duplicate()));
    this.crc32c = (int) checksum.getValue();
    this.hints = Set.of();
  }

  private Payload(Payload content, Hint hint) {
    this.buffers = content.buffers;
    this.sizeBytes = content.sizeBytes;
    this.crc32c = content.crc32c;
    this.hints = EnumSet.of(hint, content.hints.toArray(Hint[]::new));
  }

  /** Wraps an array, which the caller must not modify afterwards. */
  public static Payload of(byte[] content) {
    return of(List.of(ByteBuffer.wrap(content)));
  }

  /** Wraps the remaining bytes of heap, direct or mapped buffers, without copying them. */
  public static Payload of(List<ByteBuffer> buffers) {
    return new Payload(buffers);
  }

  /** Maps a local file, which must not change while the payload is in use. */
  public static Payload ofFile(Path path) {
    long maximumMappingBytes = 1 << 30;
    try (FileChannel channel = FileChannel.open(path)) {
      List<ByteBuffer> buffers = new ArrayList<>();
      for (long offset = 0; offset < channel.size(); offset += maximumMappingBytes) {
        buffers.add(
            channel.map(
                FileChannel.MapMode.READ_ONLY,
                offset,
                Math.min(maximumMappingBytes, channel.size() - offset)));
      }
      return new Payload(buffers);
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot read " + path, e);
    }
  }

  /** Returns the same content with the hint that the store need not keep it in memory. */
  public Payload withCacheBypass() {
    return new Payload(this, Hint.BYPASS_CACHE);
  }

  /** Returns the same content with the hint that a full store should still accept it. */
  public Payload withReserveAccess() {
    return new Payload(this, Hint.USE_RESERVE);
  }

  /**
   * Returns the same content for a write that the caller can repeat under another name. If its node
   * is full or much slower than the others, {@link ObjectStore#putObject} returns empty.
   */
  public Payload withAbandonment() {
    return new Payload(this, Hint.ALLOW_ABANDONMENT);
  }

  boolean allowsAbandonment() {
    return hints.contains(Hint.ALLOW_ABANDONMENT);
  }

  public boolean bypassesCache() {
    return hints.contains(Hint.BYPASS_CACHE);
  }

  public boolean hasReserveAccess() {
    return hints.contains(Hint.USE_RESERVE);
  }

  public long getSizeBytes() {
    return sizeBytes;
  }

  public int getCrc32c() {
    return crc32c;
  }

  /** Returns new views of the content, in order. */
  public List<ByteBuffer> getBuffers() {
    return buffers.stream().map(ByteBuffer::duplicate).toList();
  }

  /** Returns at most {@code length} bytes from {@code offset}, without copying them. */
  public Payload slice(long offset, long length) {
    List<ByteBuffer> slices = new ArrayList<>();
    long bufferOffset = 0;
    for (ByteBuffer buffer : buffers) {
      long start = Math.max(0, offset - bufferOffset);
      long end = Math.min(buffer.remaining(), offset + length - bufferOffset);
      if (start < end) {
        slices.add(buffer.slice(buffer.position() + (int) start, (int) (end - start)));
      }
      bufferOffset += buffer.remaining();
    }
    return new Payload(slices);
  }

  /** Returns a new stream over the content. */
  public InputStream openStream() {
    return new org.apache.avro.util.ByteBufferInputStream(getBuffers());
  }

  /**
   * Writes the content in small steps, because the JDK copies a heap buffer whole for each call.
   */
  public void writeTo(WritableByteChannel channel) throws IOException {
    for (ByteBuffer buffer : getBuffers()) {
      for (int end = buffer.limit(); buffer.position() < end; ) {
        channel.write(
            buffer.limit(buffer.position() + Math.min(end - buffer.position(), 256 << 10)));
      }
    }
  }
}
