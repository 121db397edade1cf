package dev.stagewrite.query.exchange.block;

import dev.stagewrite.query.engine.NativeFunction;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * One scan of a {@link BlockFile}. Several threads may fill chunks at once, each with other blocks.
 */
final class BlockReader implements AutoCloseable {
  private static final int READ_BYTES = 256 << 10;

  /** A chunk takes no further block once its values have this size. */
  private static final int MAXIMUM_CHUNK_BYTES = 4 << 20;

  private final RowType rowType;
  private final DataInputStream stream;
  private final Queue<Decoder> idleDecoders = new ConcurrentLinkedQueue<>();
  private long remainingBytes;
  private int nextLength;

  /** The row count of the block whose header was read; 0 if there is none. */
  private int nextRowCount;

  private final class Decoder {
    final List<ColumnBuffer> columns = rowType.createBuffers();
    final CodecContext context = new CodecContext();
    final BlockOutput block = new BlockOutput();
  }

  BlockReader(RowType rowType, BlockFile file) throws IOException {
    this.rowType = rowType;
    this.remainingBytes = file.sizeBytes();
    Path path = file.path();
    this.stream =
        new DataInputStream(
            path == null
                ? InputStream.nullInputStream()
                : new BufferedInputStream(
                    Files.newInputStream(path), (int) Math.min(READ_BYTES, remainingBytes)));
  }

  /** Fills {@code chunk} with the next blocks, and returns its row count, which is 0 at the end. */
  int fillChunk(ByteBuffer chunk) throws IOException {
    Decoder decoder = Objects.requireNonNullElseGet(idleDecoders.poll(), Decoder::new);
    try {
      int rowCount = 0;
      long sizeBytes = 0;
      while (sizeBytes < MAXIMUM_CHUNK_BYTES) {
        int blockRowCount =
            readBlock(decoder.block, BlockWriter.MAXIMUM_BLOCK_ROW_COUNT - rowCount);
        if (blockRowCount == 0) {
          break;
        }
        BlockInput input = new BlockInput(decoder.block.getBytes(), 0);
        rowCount += blockRowCount;
        sizeBytes = 0;
        for (ColumnBuffer column : decoder.columns) {
          column.decodeRows(input, blockRowCount, decoder.context);
          sizeBytes += column.getSizeBytes();
        }
      }
      for (int index = 0; index < decoder.columns.size(); index++) {
        ColumnBuffer column = decoder.columns.get(index);
        column.fillVector(
            NativeFunction.DATA_CHUNK_GET_VECTOR.callForBuffer(chunk, (long) index),
            rowCount,
            null,
            decoder.context);
        column.clear();
      }
      return rowCount;
    } finally {
      idleDecoders.add(decoder);
    }
  }

  /**
   * Reads the next block unless it has more than {@code maximumRowCount} rows, and returns its row
   * count or 0.
   */
  private synchronized int readBlock(BlockOutput target, int maximumRowCount) throws IOException {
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
    idleDecoders.forEach(decoder -> decoder.context.close());
    try {
      stream.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
