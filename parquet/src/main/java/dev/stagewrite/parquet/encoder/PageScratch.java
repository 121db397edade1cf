package dev.stagewrite.parquet.encoder;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import java.nio.ByteBuffer;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentLinkedDeque;

/**
 * The buffers and the zstd context with which one thread encodes pages. Instances are pooled, since
 * a tiny batch cannot amortize them.
 */
final class PageScratch implements AutoCloseable {
  private static final int MAXIMUM_POOLED_BYTES = 16 << 20;
  private static final Deque<PageScratch> POOL = new ConcurrentLinkedDeque<>();

  private final ZstdCompressCtx context = new ZstdCompressCtx();
  private final ByteSink page = new ByteSink();
  private final Map<Integer, Compressors> compressorsByColumn = new HashMap<>();
  private long[] numbers = new long[0];
  private final ValueBuffer sharedNumbers = new ValueBuffer(false);
  private final ValueBuffer sharedStrings = new ValueBuffer(true);
  // zstd-jni pins heap arrays, which blocks garbage collection in every thread; copying is cheaper.
  private ByteBuffer input = ByteBuffer.allocateDirect(0);
  private ByteBuffer output = ByteBuffer.allocateDirect(0);

  /** The zstd parameters of a page, cheapest first; 0 is the level's default. */
  enum Effort {
    /** Almost no search for matches, and no entropy coding. */
    COPY(-10_000, 7, 6),
    /** Entropy coding, and the matches that a table of 64 entries finds; best for most numbers. */
    ADJACENT_MATCHES(1, 7, 6),
    /** A table that fits the L1 cache; best for codes and text with a fixed structure. */
    NEAR_MATCHES(1, 7, 10),
    /** Level 1. */
    FAR_MATCHES(1, 0, 0),
    /** Matches of 4 bytes, as among timestamps of whole seconds. */
    SHORT_MATCHES(1, 4, 10);

    private final int level;
    private final int minimumMatchBytes;
    private final int hashLog;

    Effort(int level, int minimumMatchBytes, int hashLog) {
      this.level = level;
      this.minimumMatchBytes = minimumMatchBytes;
      this.hashLog = hashLog;
    }
  }

  /** The compressors of one column, which all partitions and row groups share. */
  record Compressors(PageCompressor values, PageCompressor ids, PageCompressor dictionary) {}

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

  /** Returns the emptied buffer of a column that is written and flushed before the next. */
  ValueBuffer getSharedValues(boolean isBinary) {
    ValueBuffer values = isBinary ? sharedStrings : sharedNumbers;
    values.clear();
    return values;
  }

  int getPageSizeBytes() {
    return page.getSize();
  }

  Compressors getCompressors(LeafColumn column) {
    return compressorsByColumn.computeIfAbsent(
        column.index(),
        unused ->
            new Compressors(
                new PageCompressor(this), new PageCompressor(this), new PageCompressor(this)));
  }

  /** Returns the page as a zstd frame. */
  byte[] compressPage(Effort effort) {
    byte[] frame = new byte[compressPrefix(effort, page.getSize())];
    output.get(0, frame);
    return frame;
  }

  /** Compresses the first {@code size} bytes of the page, and returns the size of the frame. */
  int compressPrefix(Effort effort, int size) {
    if (input.capacity() < size || output.capacity() == 0) {
      input = ByteBuffer.allocateDirect(Math.max(size + size / 2, 1 << 18));
      output = ByteBuffer.allocateDirect(Math.toIntExact(Zstd.compressBound(input.capacity())));
    }
    input.put(0, page.getBytes(), 0, size);
    context.setLevel(effort.level).setMinMatch(effort.minimumMatchBytes).setHashLog(effort.hashLog);
    return context.compressDirectByteBuffer(output, 0, output.capacity(), input, 0, size);
  }

  @Override
  public void close() {
    compressorsByColumn.clear();
    if (input.capacity() + 8L * numbers.length + sharedStrings.getCapacityBytes()
        <= MAXIMUM_POOLED_BYTES) {
      POOL.addFirst(this);
    } else {
      context.close();
    }
  }
}
