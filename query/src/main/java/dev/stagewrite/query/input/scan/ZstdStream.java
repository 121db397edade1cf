package dev.stagewrite.query.input.scan;

import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.Deque;
import java.util.Objects;
import java.util.concurrent.LinkedBlockingDeque;

/**
 * Decompresses a range of a file piece by piece. It uses direct buffers, because zstd-jni's own
 * streams pin heap arrays and so block garbage collection. Instances are pooled.
 */
final class ZstdStream implements AutoCloseable {
  private static final int BUFFER_BYTES = 64 << 10;
  private static final Deque<ZstdStream> POOL =
      new LinkedBlockingDeque<>(12 * Runtime.getRuntime().availableProcessors());

  private final ZstdDecompressCtx context = new ZstdDecompressCtx();
  private final ByteBuffer input = ByteBuffer.allocateDirect(BUFFER_BYTES);
  private final ByteBuffer output = ByteBuffer.allocateDirect(BUFFER_BYTES);
  private long nextOffset;
  private long endOffset;
  private boolean isFrameComplete;

  private ZstdStream() {}

  static ZstdStream openRange(long offset, int length) {
    ZstdStream stream = Objects.requireNonNullElseGet(POOL.pollFirst(), ZstdStream::new);
    stream.context.reset();
    stream.input.limit(0);
    stream.nextOffset = offset;
    stream.endOffset = offset + length;
    stream.isFrameComplete = false;
    return stream;
  }

  void readBytes(FileChannel channel, byte[] target, int offset, int length) throws IOException {
    for (int copiedBytes = 0; copiedBytes < length; copiedBytes += output.position()) {
      decompressPiece(channel, Math.min(BUFFER_BYTES, length - copiedBytes));
      output.get(0, target, offset + copiedBytes, output.position());
    }
  }

  /** Checks that the content ends here, and its checksum if it has one. */
  void checkEnd(FileChannel channel) throws IOException {
    while (!isFrameComplete || input.hasRemaining() || nextOffset < endOffset) {
      decompressPiece(channel, 1);
      if (output.position() > 0) {
        throw new IOException("a zstd page is longer than its header states");
      }
    }
  }

  private void decompressPiece(FileChannel channel, int maximumLength) throws IOException {
    if (!input.hasRemaining() && nextOffset < endOffset) {
      input.clear().limit((int) Math.min(BUFFER_BYTES, endOffset - nextOffset));
      PageInput.readFully(channel, nextOffset, input);
      nextOffset += input.flip().limit();
    }
    boolean hasInput = input.hasRemaining();
    try {
      isFrameComplete =
          context.decompressDirectByteBufferStream(output.clear().limit(maximumLength), input);
    } catch (ZstdException e) {
      throw new IOException("a zstd page is malformed: " + e.getMessage(), e);
    }
    if (!hasInput && output.position() == 0) {
      throw new IOException("a zstd page is shorter than its header states");
    }
  }

  @Override
  public void close() {
    if (!POOL.offerFirst(this)) {
      context.close();
    }
  }
}
