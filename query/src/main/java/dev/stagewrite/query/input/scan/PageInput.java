package dev.stagewrite.query.input.scan;

import io.airlift.compress.Decompressor;
import io.airlift.compress.MalformedInputException;
import io.airlift.compress.lz4.Lz4Decompressor;
import io.airlift.compress.snappy.SnappyDecompressor;
import java.io.EOFException;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.util.Arrays;
import java.util.Set;
import org.apache.parquet.format.CompressionCodec;
import org.jspecify.annotations.Nullable;

/**
 * The uncompressed bytes of one page after another. Where the codec allows it, they are produced on
 * demand, so that a large page needs no large buffer and is decoded from the CPU cache.
 */
final class PageInput implements AutoCloseable {
  static final Set<CompressionCodec> CODECS =
      Set.of(
          CompressionCodec.UNCOMPRESSED,
          CompressionCodec.ZSTD,
          CompressionCodec.SNAPPY,
          CompressionCodec.LZ4_RAW);

  /** Lets decoders load whole words at the end of the content. */
  private static final int PADDING_BYTES = 16;

  private static final int MINIMUM_READ_BYTES = 16 << 10;
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final FileChannel channel;
  private byte[] bytes = new byte[PADDING_BYTES];
  private int position;
  private int limit;

  /** The bytes of the page that follow {@link #limit}. */
  private int pendingBytes;

  private long fileOffset;
  private @Nullable ZstdStream stream;

  PageInput(FileChannel channel) {
    this.channel = channel;
  }

  static long getLong(byte[] bytes, int offset) {
    return (long) LONGS.get(bytes, offset);
  }

  static void readFully(FileChannel channel, long offset, ByteBuffer target) throws IOException {
    long endOffset = offset + target.remaining();
    while (target.hasRemaining()) {
      if (channel.read(target, endOffset - target.remaining()) < 0) {
        throw new EOFException("a page extends past the file");
      }
    }
  }

  /** Starts reading the {@code storedBytes} at {@code offset}, which hold {@code sizeBytes}. */
  void openRange(long offset, int storedBytes, int sizeBytes, CompressionCodec codec)
      throws IOException {
    finishPage();
    if (storedBytes < 0
        || sizeBytes < 0
        || (codec == CompressionCodec.UNCOMPRESSED && storedBytes != sizeBytes)) {
      throw new IOException("a page of " + storedBytes + " bytes states a size of " + sizeBytes);
    }
    position = 0;
    limit = 0;
    fileOffset = offset;
    pendingBytes = sizeBytes;
    switch (sizeBytes == 0 ? CompressionCodec.UNCOMPRESSED : codec) {
      case ZSTD -> stream = ZstdStream.openRange(offset, storedBytes);
      case SNAPPY -> decompressPage(new SnappyDecompressor(), storedBytes);
      case LZ4_RAW -> decompressPage(new Lz4Decompressor(), storedBytes);
      default -> {}
    }
  }

  /**
   * Starts reading a copy of the next {@code length} bytes of {@code source}, and skips them there.
   */
  void openCopy(PageInput source, int length) throws IOException {
    int offset = source.consumeBytes(length);
    reserveCapacity(length);
    System.arraycopy(source.bytes, offset, bytes, 0, length);
    position = 0;
    limit = length;
    pendingBytes = 0;
  }

  private void decompressPage(Decompressor decompressor, int storedBytes) throws IOException {
    if (storedBytes > 2L * pendingBytes + MINIMUM_READ_BYTES) {
      throw new IOException("a page of " + storedBytes + " bytes states a size of " + pendingBytes);
    }
    int inputOffset = pendingBytes + PADDING_BYTES;
    reserveCapacity(inputOffset + storedBytes);
    readFully(channel, fileOffset, ByteBuffer.wrap(bytes, inputOffset, storedBytes));
    try {
      limit = decompressor.decompress(bytes, inputOffset, storedBytes, bytes, 0, pendingBytes);
    } catch (MalformedInputException | IllegalArgumentException e) {
      throw new IOException("a compressed page is malformed: " + e.getMessage(), e);
    }
    if (limit != pendingBytes) {
      throw new IOException("a page has " + limit + " bytes; its header states " + pendingBytes);
    }
    pendingBytes = 0;
  }

  private void reserveCapacity(int sizeBytes) {
    if (sizeBytes + PADDING_BYTES > bytes.length) {
      bytes = Arrays.copyOf(bytes, sizeBytes + sizeBytes / 4 + PADDING_BYTES);
    }
  }

  /** Returns the buffer. Loading more bytes may replace it, but keeps all offsets valid. */
  byte[] getBytes() {
    return bytes;
  }

  int getPosition() {
    return position;
  }

  void setPosition(int position) {
    this.position = position;
  }

  /** Returns the offset at which the loaded bytes end. */
  int getLimit() {
    return limit;
  }

  int countRemainingBytes() {
    return limit - position + pendingBytes;
  }

  /** Loads at least {@code length} bytes from the position. */
  void requireBytes(long length) throws IOException {
    if (length < 0 || length > limit - position) {
      loadBytes(length);
    }
  }

  private void loadBytes(long length) throws IOException {
    if (length < 0 || length > countRemainingBytes()) {
      throw new IOException(
          "a page has " + countRemainingBytes() + " bytes left, but its values need " + length);
    }
    int count =
        Math.min(pendingBytes, Math.max(MINIMUM_READ_BYTES, (int) length - (limit - position)));
    reserveCapacity(limit + count);
    if (stream == null) {
      readFully(channel, fileOffset, ByteBuffer.wrap(bytes, limit, count));
      fileOffset += count;
    } else {
      stream.readBytes(channel, bytes, limit, count);
      if (count == pendingBytes) {
        stream.checkEnd(channel);
        close();
      }
    }
    limit += count;
    pendingBytes -= count;
  }

  /** Loads and skips {@code length} bytes, and returns the offset of the first. */
  int consumeBytes(long length) throws IOException {
    requireBytes(length);
    position += (int) length;
    return position - (int) length;
  }

  /** Reads a little-endian number of 0 to 4 bytes. */
  int readInteger(int length) throws IOException {
    int offset = consumeBytes(length);
    return (int) (getLong(bytes, offset) & ((1L << (8 * length)) - 1));
  }

  long readVarint() throws IOException {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      int offset = consumeBytes(1);
      value |= (bytes[offset] & 0x7fL) << shift;
      if (bytes[offset] >= 0) {
        return value;
      }
    }
    throw new IOException("a variable-length integer has more than 10 bytes");
  }

  /** Frees the bytes before the position, which invalidates all offsets. */
  void discardConsumedBytes() {
    if (pendingBytes > 0 && position >= MINIMUM_READ_BYTES) {
      System.arraycopy(bytes, position, bytes, 0, limit - position);
      limit -= position;
      position = 0;
    }
  }

  /** Decompresses the rest of the page, because damage to its start may show only at its end. */
  void finishPage() throws IOException {
    while (stream != null) {
      position = 0;
      limit = 0;
      loadBytes(1);
    }
  }

  @Override
  public void close() {
    if (stream != null) {
      stream.close();
      stream = null;
    }
  }
}
