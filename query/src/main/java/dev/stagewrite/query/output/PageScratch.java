package dev.stagewrite.query.output;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Deque;
import java.util.HexFormat;
import java.util.Objects;
import java.util.concurrent.ConcurrentLinkedDeque;

/**
 * The buffers and the zstd context with which one thread encodes pages. Instances are pooled, since
 * a tiny batch cannot amortize them.
 */
final class PageScratch implements AutoCloseable {
  private static final int MAXIMUM_POOLED_BYTES = 16 << 20;
  private static final int RAW_BLOCK_BYTES = 128 << 10;
  private static final int LAST_BLOCK_FLAG = 1;

  /** The magic number, the flag for a 4-byte content size, and a window of one block. */
  private static final byte[] RAW_FRAME_HEADER = HexFormat.of().parseHex("28b52ffd" + "80" + "38");

  private static final Deque<PageScratch> POOL = new ConcurrentLinkedDeque<>();

  private final ZstdCompressCtx context = new ZstdCompressCtx();
  private final ByteSink page = new ByteSink();
  private long[] numbers = new long[0];
  // zstd-jni pins heap arrays, which blocks garbage collection in every thread; copying is cheaper.
  private ByteBuffer input = ByteBuffer.allocateDirect(0);
  private ByteBuffer output = ByteBuffer.allocateDirect(0);

  /** The zstd parameters of a page; 0 is the level's default. */
  enum Effort {
    /** No compression. */
    COPY(0, 0),
    /** Entropy coding, and only the long matches that a table of 64 entries finds. */
    ENTROPY(7, 6),
    /** Level 1. */
    MATCHES(0, 0);

    private final int minimumMatchBytes;
    private final int hashLog;

    Effort(int minimumMatchBytes, int hashLog) {
      this.minimumMatchBytes = minimumMatchBytes;
      this.hashLog = hashLog;
    }
  }

  private PageScratch() {}

  static PageScratch acquireScratch() {
    return Objects.requireNonNullElseGet(POOL.pollFirst(), PageScratch::new);
  }

  /** Returns the emptied buffer of the page's uncompressed content. */
  ByteSink startPage() {
    page.setSize(0);
    return page;
  }

  /** Returns an array of at least {@code count} elements, valid until the next call. */
  long[] reserveNumbers(int count) {
    if (numbers.length < count) {
      numbers = new long[Math.max(count, 2 * numbers.length)];
    }
    return numbers;
  }

  /** Returns the page as a zstd frame. */
  byte[] compressPage(Effort effort) {
    int size = page.getSize();
    if (effort == Effort.COPY) {
      return createRawFrame(page.getBytes(), size);
    }
    if (input.capacity() < size || output.capacity() == 0) {
      input = ByteBuffer.allocateDirect(Math.max(size + size / 2, 1 << 18));
      output = ByteBuffer.allocateDirect(Math.toIntExact(Zstd.compressBound(input.capacity())));
    }
    input.put(0, page.getBytes(), 0, size);
    context.setLevel(1).setMinMatch(effort.minimumMatchBytes).setHashLog(effort.hashLog);
    byte[] frame =
        new byte[context.compressDirectByteBuffer(output, 0, output.capacity(), input, 0, size)];
    output.get(0, frame);
    return frame;
  }

  /** Returns a frame of raw blocks (RFC 8878). The library would copy the bytes three times. */
  private static byte[] createRawFrame(byte[] content, int size) {
    int blockCount = size / RAW_BLOCK_BYTES + 1;
    ByteBuffer frame =
        ByteBuffer.allocate(RAW_FRAME_HEADER.length + Integer.BYTES + 3 * blockCount + size)
            .order(ByteOrder.LITTLE_ENDIAN)
            .put(RAW_FRAME_HEADER)
            .putInt(size);
    for (int offset = 0; offset <= size; offset += RAW_BLOCK_BYTES) {
      int length = Math.min(RAW_BLOCK_BYTES, size - offset);
      int header = (length << 3) | (length < RAW_BLOCK_BYTES ? LAST_BLOCK_FLAG : 0);
      frame.putShort((short) header).put((byte) (header >>> 16)).put(content, offset, length);
    }
    return frame.array();
  }

  @Override
  public void close() {
    if (input.capacity() + 8L * numbers.length <= MAXIMUM_POOLED_BYTES) {
      POOL.addFirst(this);
    } else {
      context.close();
    }
  }
}
