package dev.stagewrite.parquet.scan;

import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import dev.stagewrite.parquet.ChannelReads;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import org.apache.parquet.format.CompressionCodec;
import org.xerial.snappy.Snappy;

/**
 * Decompresses whole pages into native buffers, which it reuses until it is closed. Decompressing
 * the columns in alternating pieces would evict each one's match window from the CPU cache.
 */
final class PageDecompressor implements AutoCloseable {
  static final Set<CompressionCodec> CODECS =
      Set.of(CompressionCodec.UNCOMPRESSED, CompressionCodec.ZSTD, CompressionCodec.SNAPPY);

  private final ZstdDecompressCtx zstdContext = new ZstdDecompressCtx();

  /** In ascending order of capacity. */
  private final List<NativeBuffer> idleBuffers = new ArrayList<>();

  /**
   * Decompresses the {@code storedBytes} at {@code offset} to exactly {@code sizeBytes}. They are
   * read from {@code channel} unless {@code mapping}, a prefix of the same file, holds them. The
   * caller passes the result to {@link #releaseBuffer}.
   */
  NativeBuffer decompressRange(
      FileChannel channel,
      ByteBuffer mapping,
      long offset,
      int storedBytes,
      int sizeBytes,
      CompressionCodec codec)
      throws IOException {
    if (storedBytes < 0 || sizeBytes < 0) {
      throw new IOException("a page of " + storedBytes + " bytes states a size of " + sizeBytes);
    }
    if (offset + storedBytes <= mapping.capacity()) {
      return decompressPage(codec, mapping.slice((int) offset, storedBytes), sizeBytes);
    }
    NativeBuffer input = acquireBuffer(storedBytes);
    try {
      while (input.bytes().hasRemaining()) {
        if (ChannelReads.readBytes(channel, input.bytes(), offset + input.bytes().position()) < 0) {
          throw new EOFException("a page extends past the file");
        }
      }
      return decompressPage(codec, input.bytes().flip(), sizeBytes);
    } finally {
      releaseBuffer(input);
    }
  }

  private NativeBuffer decompressPage(CompressionCodec codec, ByteBuffer input, int sizeBytes)
      throws IOException {
    NativeBuffer output = acquireBuffer(sizeBytes);
    try {
      int actualBytes = sizeBytes == 0 ? 0 : decompressBytes(codec, input, output.bytes());
      if (actualBytes != sizeBytes) {
        throw new IOException(
            "a page has " + actualBytes + " bytes; its header states " + sizeBytes);
      }
      output.bytes().rewind();
      return output;
    } catch (IOException | RuntimeException e) {
      releaseBuffer(output);
      throw e;
    }
  }

  private int decompressBytes(CompressionCodec codec, ByteBuffer input, ByteBuffer output)
      throws IOException {
    try {
      switch (codec) {
        case ZSTD -> zstdContext.decompress(output, input);
        case SNAPPY -> {
          // The library does not check that its output fits.
          int length = Snappy.uncompressedLength(input);
          return length == output.limit() ? Snappy.uncompress(input, output) : length;
        }
        default -> {
          return input.limit() == output.limit() ? output.put(input).position() : input.limit();
        }
      }
      return output.position();
    } catch (ZstdException | IOException e) {
      throw new IOException("a " + codec + " page is malformed: " + e.getMessage(), e);
    }
  }

  /** Takes the smallest idle buffer that fits, or else replaces the largest. */
  private NativeBuffer acquireBuffer(int sizeBytes) {
    int index = 0;
    while (index < idleBuffers.size() && idleBuffers.get(index).bytes().capacity() < sizeBytes) {
      index++;
    }
    boolean isFound = index < idleBuffers.size();
    if (!isFound && index > 0) {
      idleBuffers.remove(index - 1).freeMemory();
    }
    NativeBuffer buffer =
        isFound
            ? idleBuffers.remove(index)
            : NativeBuffer.allocateBuffer(sizeBytes + sizeBytes / 4);
    buffer.bytes().clear().limit(sizeBytes);
    return buffer;
  }

  void releaseBuffer(NativeBuffer buffer) {
    idleBuffers.add(buffer);
    idleBuffers.sort(Comparator.comparingInt(idle -> idle.bytes().capacity()));
  }

  @Override
  public void close() {
    idleBuffers.forEach(NativeBuffer::freeMemory);
    idleBuffers.clear();
    zstdContext.close();
  }
}
