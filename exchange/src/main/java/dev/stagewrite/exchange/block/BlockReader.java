package dev.stagewrite.exchange.block;

import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * One scan of a {@link BlockFile}. Several threads may fill chunks at once, each with other blocks.
 */
final class BlockReader implements AutoCloseable {
  private final RowType rowType;
  private final List<Integer> projection;
  private final @Nullable AllocationProbe probe;
  private final DataInputStream stream;
  private final Map<Object, BlockDecoder> decoders = new ConcurrentHashMap<>();
  private long remainingBytes;
  private int nextLength;

  /** The row count of the block whose header was read; 0 if there is none. */
  private int nextRowCount;

  BlockReader(
      RowType rowType, BlockFile file, List<Integer> projection, @Nullable AllocationProbe probe)
      throws IOException {
    this.probe = probe;
    this.rowType = rowType;
    this.projection = projection;
    this.remainingBytes = file.sumSizeBytes();
    this.stream = file.openStream();
  }

  /** Returns the decoder of the thread that {@code threadKey} identifies. */
  BlockDecoder getDecoder(Object threadKey) {
    return decoders.computeIfAbsent(
        threadKey, unused -> new BlockDecoder(this, rowType.createBuffers(), projection, probe));
  }

  /**
   * Reads the next block unless it has more than {@code maximumRowCount} rows, and returns its row
   * count or 0.
   */
  synchronized int readBlock(BlockOutput target, int maximumRowCount) throws IOException {
    if (nextRowCount == 0 && remainingBytes > 0) {
      nextLength = Integer.reverseBytes(stream.readInt());
      nextRowCount = Integer.reverseBytes(stream.readInt());
      remainingBytes -= BlockWriter.HEADER_BYTES + nextLength;
    }
    int rowCount = nextRowCount;
    if (rowCount == 0 || rowCount > maximumRowCount) {
      return 0;
    }
    stream.readFully(target.reserveBytes(nextLength), 0, nextLength);
    nextRowCount = 0;
    return rowCount;
  }

  @Override
  public void close() {
    decoders.values().forEach(BlockDecoder::close);
    try {
      stream.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
