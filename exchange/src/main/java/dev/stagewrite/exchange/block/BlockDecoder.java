package dev.stagewrite.exchange.block;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Fills the chunks of one thread of a scan. */
final class BlockDecoder implements ChunkFiller, AutoCloseable {
  /** A chunk takes no further block once its values have this size. */
  private static final int MAXIMUM_CHUNK_BYTES = 4 << 20;

  private final BlockReader reader;
  private final List<ColumnBuffer> columns;

  /** The vector of each column in a chunk, or -1 if the query does not read it. */
  private final int[] vectorIndexes;

  private final CodecContext context = new CodecContext();
  private final BlockOutput block = new BlockOutput();

  BlockDecoder(
      BlockReader reader,
      List<ColumnBuffer> columns,
      List<Integer> projection,
      @Nullable AllocationProbe probe) {
    this.vectorIndexes = IntStream.range(0, columns.size()).map(projection::indexOf).toArray();
    if (Arrays.stream(vectorIndexes).filter(index -> index >= 0).count() != projection.size()) {
      throw new IllegalStateException("Cannot return the columns " + projection);
    }
    this.reader = reader;
    this.columns = columns;
    context.setProbe(probe);
  }

  @Override
  public ChunkFiller selectThreadFiller(Object threadKey) {
    return reader.getDecoder(threadKey);
  }

  @Override
  public int fillChunk(IntFunction<ByteBuffer> vectors) throws IOException {
    int rowCount = 0;
    long sizeBytes = 0;
    while (sizeBytes < MAXIMUM_CHUNK_BYTES) {
      int blockRowCount = reader.readBlock(block, BlockWriter.MAXIMUM_BLOCK_ROW_COUNT - rowCount);
      if (blockRowCount == 0) {
        break;
      }
      BlockInput input = new BlockInput(block.getBytes(), 0);
      rowCount += blockRowCount;
      sizeBytes = 0;
      for (int index = 0; index < columns.size(); index++) {
        int length = (int) input.readVarint();
        if (vectorIndexes[index] < 0) {
          input.skipBytes(length);
        } else {
          columns.get(index).decodeRows(input, blockRowCount, context);
          sizeBytes += columns.get(index).getSizeBytes();
        }
      }
    }
    context.releaseMemory();
    for (int index = 0; index < columns.size(); index++) {
      ColumnBuffer column = columns.get(index);
      if (vectorIndexes[index] >= 0) {
        column.fillVector(vectors.apply(vectorIndexes[index]), rowCount, null, context);
      }
      column.clear();
    }
    return rowCount;
  }

  @Override
  public void close() {
    context.close();
  }
}
