package dev.stagewrite.parquet.scan;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.util.Arrays;
import org.apache.parquet.format.CompressionCodec;
import org.jspecify.annotations.Nullable;

/**
 * The uncompressed bytes of one page after another. They are copied to the heap piece by piece, so
 * that decoders work on an array with bounds checks, and a large page needs no large array.
 */
final class PageInput implements AutoCloseable {
  /** Lets decoders load whole words at the end of the content. */
  private static final int PADDING_BYTES = 16;

  private static final int MINIMUM_READ_BYTES = 16 << 10;
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final FileChannel channel;
  private final ByteBuffer mapping;
  private final PageDecompressor decompressor;
  private byte[] bytes = new byte[PADDING_BYTES];
  private int position;
  private int limit;

  /** The bytes of the page that follow {@link #limit}, if there are any. */
  private @Nullable NativeBuffer pending;

  PageInput(FileChannel channel, ByteBuffer mapping, PageDecompressor decompressor) {
    this.channel = channel;
    this.mapping = mapping;
    this.decompressor = decompressor;
  }

  static long getLong(byte[] bytes, int offset) {
    return (long) LONGS.get(bytes, offset);
  }

  /** Starts reading the {@code storedBytes} at {@code offset}, which hold {@code sizeBytes}. */
  void openRange(long offset, int storedBytes, int sizeBytes, CompressionCodec codec)
      throws IOException {
    close();
    position = 0;
    limit = 0;
    pending = decompressor.decompressRange(channel, mapping, offset, storedBytes, sizeBytes, codec);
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
  }

  private void reserveCapacity(int sizeBytes) throws OversizedValuesException {
    if (sizeBytes > ScanFile.MAXIMUM_BLOCK_BYTES) {
      throw new OversizedValuesException(sizeBytes, ScanFile.MAXIMUM_BLOCK_BYTES);
    }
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
    return limit - position + (pending == null ? 0 : pending.bytes().remaining());
  }

  /** Loads at least {@code length} bytes from the position. */
  void requireBytes(long length) throws IOException {
    if (length < 0 || length > limit - position) {
      loadBytes(length);
    }
  }

  void checkRemainingBytes(long length) throws IOException {
    if (length < 0 || length > countRemainingBytes()) {
      throw new IOException(
          "a page has " + countRemainingBytes() + " bytes left, but its values need " + length);
    }
  }

  private void loadBytes(long length) throws IOException {
    checkRemainingBytes(length);
    ByteBuffer source = requireNonNull(pending).bytes();
    int count =
        Math.min(
            source.remaining(), Math.max(MINIMUM_READ_BYTES, (int) length - (limit - position)));
    reserveCapacity(limit + count);
    source.get(bytes, limit, count);
    limit += count;
    if (!source.hasRemaining()) {
      close();
    }
  }

  /** Reads {@code count} little-endian words, where possible without a copy in the buffer. */
  void readLongs(long[] target, int count) throws IOException {
    int length = Long.BYTES * count;
    ByteBuffer source;
    if (pending != null && length <= countRemainingBytes()) {
      pending.bytes().position(pending.bytes().position() - (limit - position));
      limit = position;
      source = pending.bytes().slice();
      pending.bytes().position(pending.bytes().position() + length);
    } else {
      int offset = consumeBytes(length);
      source = ByteBuffer.wrap(bytes, offset, length);
    }
    source.order(ByteOrder.LITTLE_ENDIAN).asLongBuffer().get(target, 0, count);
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
    if (pending != null && position >= MINIMUM_READ_BYTES) {
      System.arraycopy(bytes, position, bytes, 0, limit - position);
      limit -= position;
      position = 0;
    }
  }

  @Override
  public void close() {
    if (pending != null) {
      decompressor.releaseBuffer(pending);
      pending = null;
    }
  }
}
